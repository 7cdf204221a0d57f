#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

void CutLink(TestCluster& cluster, const TestServer& first, const TestServer& second) {
  cluster.world.network().SetLinkBlocked(first.node.name(), second.node.name(), true);
  cluster.world.network().SetLinkBlocked(second.node.name(), first.node.name(), true);
}

// The parameter says whether the tablet server is also cut off from the other masters.
class CutLinkTest : public ::testing::TestWithParam<bool> {};

TEST_P(CutLinkTest, DdlAndRepairContinue) {
  TestCluster cluster(5, 1, {.repair_delay = 10s});
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 20)).value();
  const TestServer& leader = cluster.WaitForLeaderMaster();
  for (const TestServer& master : cluster.masters) {
    if (GetParam() || &master == &leader) CutLink(cluster, master, cluster.tservers[0]);
  }
  ASSERT_GT(cluster.CountLeaderships(cluster.tservers[0]), 0);

  proto::AlterTableRequest request;
  request.set_table_id(table.table_id());
  request.set_schema_alteration(EncodeColumnAddition("note"));
  EXPECT_EQ(cluster.AlterTable(request).status(), absl::OkStatus());
  EXPECT_EQ(cluster.CreateTable(MakeCreateRequest("b", 10)).status(), absl::OkStatus());
  cluster.tservers[1].node.Crash(simulation::CrashKind::kKill);
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(30); }));
  EXPECT_EQ(cluster.DropTable("a"), absl::OkStatus());
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(10); }));
}

INSTANTIATE_TEST_SUITE_P(Masters, CutLinkTest, ::testing::Bool());

}  // namespace
}  // namespace nyala::master
