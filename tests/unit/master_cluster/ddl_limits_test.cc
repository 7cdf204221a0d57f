#include <gtest/gtest.h>

#include "absl/strings/match.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

TEST(DdlLimitsTest, TableThatExceedsTheServersMemoryIsRefused) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  const absl::Status status = cluster.CreateTable(MakeCreateRequest("a", 1'000'000)).status();
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_TRUE(absl::StrContains(status.message(), "--memory-limit")) << status;
  EXPECT_EQ(cluster.GetClusterStatus().tablet_count(), 0);
}

TEST(DdlLimitsTest, StuckCreationIsBoundedReportedAndCanBeDropped) {
  TestCluster cluster(3);
  cluster.InitializeCluster();
  cluster.tservers[0].node.Crash(simulation::CrashKind::kPowerLoss);
  proto::CreateTableRequest request = MakeCreateRequest("a", 100'000);
  request.set_request_id(1);
  EXPECT_FALSE(
      cluster.CallLeader<proto::CreateTableResponse>(proto::METHOD_CREATE_TABLE, request, 3s).ok());
  const proto::GetClusterStatusResponse status = cluster.GetClusterStatus();
  EXPECT_LE(status.tablet_count(), 2048);
  ASSERT_EQ(status.delayed_operations_size(), 1);
  EXPECT_TRUE(absl::StrContains(status.delayed_operations(0), "creation of table 'a'"));

  EXPECT_EQ(cluster.DropTable("a"), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(cluster.GetTable("a").status()));
  EXPECT_EQ(cluster.CreateTable(request).status(), absl::OkStatus());
  EXPECT_TRUE(cluster.PollUntil([&] { return cluster.HasHealthyTablets(0); }));
  EXPECT_EQ(cluster.GetClusterStatus().delayed_operations_size(), 0);
}

}  // namespace
}  // namespace nyala::master
