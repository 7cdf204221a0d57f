// The apply pause of a corrupt replica ends before its copy does, if the tablet needs that.
#include <gtest/gtest.h>

#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

TEST(ApplyPauseTest, ClearedCorruptionResumesTheApplyDuringTheCopy) {
  ListCluster cluster(3, {.copy_bytes_per_second = 4 * kKiB, .copy_chunk_bytes = 4 * kKiB});
  cluster.CreateTablets(1);
  ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer(std::string(kMiB, 'x'))).ok());
  cluster.world().RunFor(1s);
  GetReplica(cluster, 1).ReportCorruption(absl::DataLossError("injected"));
  cluster.world().RunFor(500ms);
  cluster.AppendToAll(1);
  cluster.world().RunFor(500ms);
  ASSERT_EQ(cluster.FindList(1, kTablet)->commands().size(), 1);
  cluster.world().RunFor(3s);
  ASSERT_EQ(cluster.GetCounter("cleared_corruptions_total"), 1);
  ASSERT_EQ(cluster.GetCounter("copies_installed_total"), 0);
  EXPECT_EQ(cluster.FindList(1, kTablet)->commands().size(), 2);
}

TEST(ApplyPauseTest, ElectedReplicaResumesTheApply) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.AppendToAll(1);
  for (const size_t server : {1, 2}) GetReplica(cluster, server).SetApplyPaused(true);
  cluster.GetNode(0).Crash(simulation::CrashKind::kKill);
  cluster.world().RunFor(3s);
  EXPECT_TRUE(cluster.FindLeader(kTablet));
}

}  // namespace
}  // namespace nyala::replication
