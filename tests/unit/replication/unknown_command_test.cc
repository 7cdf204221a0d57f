#include <gtest/gtest.h>

#include "unit/replication/list_cluster.h"

namespace nyala::replication {
namespace {

TEST(UnknownCommandTest, FollowerKeepsRunningAndIsRestoredByACopy) {
  ListCluster cluster(3);
  cluster.CreateTablets(2);
  const TabletId tablet_id = cluster.tablet_ids()[0];
  const BootId boot_id = cluster.GetHost(2).GetBootId();
  dynamic_cast<ListStateMachine&>(cluster.GetHost(2).FindReplica(tablet_id)->GetStateMachine())
      .SetUnknownCommand("new kind");
  ASSERT_TRUE(cluster.GetLeader(tablet_id).Propose(SharedBuffer(std::string("new kind"))).ok());
  cluster.AppendToAll(3);

  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasConverged(); }, 30s));
  EXPECT_EQ(cluster.GetHost(2).GetBootId(), boot_id);
  EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 1);
  EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 1);
}

}  // namespace
}  // namespace nyala::replication
