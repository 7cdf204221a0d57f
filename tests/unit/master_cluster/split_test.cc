// How the masters drive splits: through failovers, beside DDL and repair, and to the deletion of
// the parents.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "proto/quarantine.pb.h"
#include "schema/schema.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;

constexpr Duration kParentRetention = 20s;

std::vector<int64_t> MakeIds(size_t count) {
  std::vector<int64_t> ids(count);
  std::iota(ids.begin(), ids.end(), 1);
  return ids;
}

// The table has one tablet in each of the ranges [0, 10) and [10, 20).
class MasterSplitTest : public ::testing::TestWithParam<int> {
 protected:
  MasterSplitTest() {
    cluster_.InitializeCluster();
    table_ = cluster_.CreateTable(MakeCreateRequest("a", 1, 2)).value();
  }

  absl::Status SplitTable(const std::vector<int64_t>& ids, int64_t time = 0) {
    return cluster_
        .CallLeader<proto::SplitTableResponse>(proto::METHOD_SPLIT_TABLE,
                                               MakeSplitRequest(table_.table_id(), ids, time))
        .status();
  }

  void StartSplit(const std::vector<int64_t>& ids, int64_t time = 0) {
    cluster_.StartCall(cluster_.WaitForLeaderMaster(), proto::METHOD_SPLIT_TABLE,
                       MakeSplitRequest(table_.table_id(), ids, time));
  }

  // Stops the first `count` voters of the first tablet.
  std::vector<TestServer*> CrashVoters(int count) {
    const proto::TabletLocation location = cluster_.ListLocations(table_)[0];
    std::vector<TestServer*> servers;
    for (TestServer& server : cluster_.tservers) {
      const auto first = location.voter_ids().begin();
      if (std::count(first, first + count, server.GetHost().GetServerId().value()) == 0) continue;
      server.node.Crash(CrashKind::kKill);
      servers.push_back(&server);
    }
    return servers;
  }

  std::vector<proto::DescribeTabletsResponse::Tablet> DescribeReplicas() {
    std::vector<proto::DescribeTabletsResponse::Tablet> replicas;
    for (const TestServer& server : cluster_.tservers) {
      if (!server.node.is_running()) continue;
      const auto response = cluster_.CallServer<proto::DescribeTabletsResponse>(
          server, proto::METHOD_DESCRIBE_TABLETS, proto::DescribeTabletsRequest());
      replicas.insert(replicas.end(), response->tablets().begin(), response->tablets().end());
    }
    return replicas;
  }

  int64_t CountReleasedReplicas() {
    return std::ranges::count_if(DescribeReplicas(),
                                 [](const auto& replica) { return replica.has_released_rows(); });
  }

  TestCluster cluster_{4, /*seed=*/1, {.split_parent_retention = kParentRetention}};
  proto::TableInfo table_;
};

INSTANTIATE_TEST_SUITE_P(Steps, MasterSplitTest, ::testing::Range(0, 8));

TEST_P(MasterSplitTest, SplitsSurviveTheLossOfTheLeaderAtAnyCommand) {
  int command_count = 0;
  cluster_.on_catalog_command = [&](TestServer& leader) {
    if (command_count++ != GetParam()) return;
    leader.node.runtime().executor.Post([&leader] { leader.node.Crash(CrashKind::kPowerLoss); });
  };
  ASSERT_EQ(SplitTable(MakeIds(15)), absl::OkStatus());
  EXPECT_GT(command_count, GetParam());
  EXPECT_THAT(cluster_.ListLocations(table_), SizeIs(17));
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(17); }));
}

TEST_P(MasterSplitTest, AlterationAndRangeDropReachTheChildrenOfConcurrentSplits) {
  StartSplit(MakeIds(30), /*time=*/0);
  StartSplit(MakeIds(30), /*time=*/10);
  cluster_.world.RunFor(GetParam() * 7ms);
  proto::AlterTableRequest alteration;
  alteration.set_table_id(table_.table_id());
  alteration.set_schema_alteration(EncodeColumnAddition("note"));
  *alteration.add_drop_ranges() = MakeTimeRange(0, 10);
  const auto schema = schema::Schema::Decode(cluster_.AlterTable(alteration).value().schema());
  for (const auto& replica : DescribeReplicas()) {
    const bool is_dropped = replica.partition_end().ends_with(MakeTimeRange(0, 10).upper());
    EXPECT_TRUE(
        replica.has_split() ||
        (is_dropped ? replica.is_sealed() : replica.schema_version() == (*schema)->version()))
        << replica.tablet_id();
  }
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(31); }));
}

TEST_P(MasterSplitTest, TableDropDuringSplitsLeavesNoReplica) {
  StartSplit(MakeIds(30));
  cluster_.world.RunFor(GetParam() * 7ms);
  ASSERT_EQ(cluster_.DropTable("a"), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(SplitTable({1})));
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(0); }, 5s));
}

TEST_F(MasterSplitTest, ThousandSplitsOfOneTabletAreIdempotentAndGetBalanced) {
  ASSERT_EQ(SplitTable(MakeIds(1000)), absl::OkStatus());
  ASSERT_EQ(SplitTable(MakeIds(1000)), absl::OkStatus());
  EXPECT_EQ(cluster_.SumMetric("master_published_splits_total"), 1000);
  EXPECT_EQ(cluster_.GetClusterStatus().unavailable_count(), 0);
  EXPECT_TRUE(cluster_.PollUntil([&] {
    return cluster_.HasHealthyTablets(1002) &&
           std::ranges::all_of(cluster_.tservers, [&](const TestServer& server) {
             return server.GetHost().ListTablets().size() > 700 &&
                    cluster_.CountLeaderships(server) > 200;
           });
  }));
}

TEST_F(MasterSplitTest, ParentKeepsItsRowsUntilItsDescendantsAreRepaired) {
  CrashVoters(1);
  ASSERT_EQ(SplitTable({1, 2, 3}), absl::OkStatus());
  cluster_.world.RunFor(25s);
  EXPECT_EQ(CountReleasedReplicas(), 0);
  EXPECT_TRUE(cluster_.PollUntil([&] { return CountReleasedReplicas() == 3 * 2; }, 20s));
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(5); }));
}

TEST_F(MasterSplitTest, WipedVoterOfAParentDoesNotBlockAStartWithoutMasters) {
  TestServer* wiped_server = CrashVoters(1).front();
  ASSERT_EQ(SplitTable({1}), absl::OkStatus());
  wiped_server->node.disk().Wipe();
  wiped_server->node.Start();
  ASSERT_TRUE(cluster_.PollUntil([&] { return CountReleasedReplicas() == 2; }));
  cluster_.world.RunFor(kParentRetention / 2);
  ASSERT_EQ(cluster_.GetClusterStatus().under_replicated_count(), 0);

  for (TestServer& master : cluster_.masters) master.node.Crash(CrashKind::kKill);
  for (TestServer& server : cluster_.tservers) {
    server.node.Crash(CrashKind::kKill);
    server.node.Start();
    EXPECT_TRUE(cluster_.PollUntil([&] { return server.GetHost().IsActive(); }, 20s))
        << server.node.name() << ": " << server.GetHost().DescribeInactivity();
  }
  EXPECT_EQ(CountReleasedReplicas(), 2);
}

TEST_F(MasterSplitTest, ParentKeepsItsRowsWhileAReportedChildReplicaIsUnsynced) {
  const proto::TabletLocation location = cluster_.ListLocations(table_)[0];
  std::vector<TestServer*> followers;
  for (TestServer& server : cluster_.tservers) {
    const replication::Replica* replica =
        server.GetHost().FindReplica(TabletId(location.tablet_id()));
    if (replica != nullptr && !replica->IsReadyLeader()) followers.push_back(&server);
  }
  ASSERT_THAT(followers, SizeIs(2));
  simulation::SimulatedNode& node = followers[0]->node;
  node.SetDiskHanging(true);
  ASSERT_EQ(SplitTable({1}), absl::OkStatus());
  cluster_.world.RunFor(2500ms);
  ASSERT_EQ(node.metrics().GetMetric("child_replicas_created_total").value(), 2);
  node.Crash(CrashKind::kPowerLoss);
  EXPECT_EQ(CountReleasedReplicas(), 0);

  // The children have a majority only if the restarted server creates them again.
  followers[1]->node.Crash(CrashKind::kPowerLoss);
  node.SetDiskHanging(false);
  node.Start();
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(3); }, 120s));
}

TEST_F(MasterSplitTest, SplitOfAnUnavailableTabletIsReportedAndFinishesLater) {
  const std::vector<TestServer*> servers = CrashVoters(2);
  StartSplit({1});
  cluster_.world.RunFor(15s);
  EXPECT_THAT(cluster_.GetClusterStatus().delayed_operations(),
              ElementsAre(HasSubstr("of table 'a' has not finished: it has no leader")));
  for (TestServer* server : servers) server->node.Start();
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(3); }));
}

TEST_F(MasterSplitTest, ClientWithoutSplitSupportGetsNoLocations) {
  ASSERT_EQ(SplitTable({1}), absl::OkStatus());
  cluster_.world.RunFor(1s);
  for (const bool allows_stale : {false, true}) {
    proto::GetLocationsRequest request;
    request.set_table_id(table_.table_id());
    request.set_allow_stale(allows_stale);
    const auto response =
        cluster_.CallLeader<proto::GetLocationsResponse>(proto::METHOD_GET_LOCATIONS, request);
    EXPECT_TRUE(absl::IsFailedPrecondition(response.status()));
  }
}

}  // namespace
}  // namespace nyala::master
