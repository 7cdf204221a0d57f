#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "diagnosis/health_summary.h"
#include "proto/activity.pb.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"

namespace nyala::master {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

void LinkFailure(TestCluster& cluster, const TestServer& first, const TestServer& second) {
  cluster.world.network().SetLinkBlocked(first.node.name(), second.node.name(), true);
  cluster.world.network().SetLinkBlocked(second.node.name(), first.node.name(), true);
}

// The parameter says whether the tablet server is also cut off from the other masters.
class LinkFailureTest : public ::testing::TestWithParam<bool> {};

TEST_P(LinkFailureTest, DdlAndRepairContinue) {
  TestCluster cluster(5, 1, {.repair_delay = 10s});
  cluster.InitializeCluster();
  const proto::TableInfo table = cluster.CreateTable(MakeCreateRequest("a", 20)).value();
  const TestServer& leader = cluster.WaitForLeaderMaster();
  for (const TestServer& master : cluster.masters) {
    if (GetParam() || &master == &leader) LinkFailure(cluster, master, cluster.tservers[0]);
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

INSTANTIATE_TEST_SUITE_P(Masters, LinkFailureTest, ::testing::Bool());

// Tablet servers 0 and 1 cannot reach each other.
void CreateTableAndFailLink(TestCluster& cluster) {
  cluster.InitializeCluster();
  ASSERT_EQ(cluster.CreateTable(MakeCreateRequest("a", 48)).status(), absl::OkStatus());
  cluster.world.RunFor(5s);
  LinkFailure(cluster, cluster.tservers[0], cluster.tservers[1]);
}

TEST(BlockedLeaderTest, VoterThatReachesTheOnlyTargetLeadsTheRepair) {
  TestCluster cluster(4, 1, {.repair_delay = 10s});
  CreateTableAndFailLink(cluster);
  cluster.tservers[3].node.Crash(simulation::CrashKind::kKill);
  // Only the tablets of server 2 have a connected majority.
  EXPECT_TRUE(cluster.PollUntil([&] {
    return std::ranges::all_of(cluster.tservers[2].GetHost().ListTablets(), [&](TabletId id) {
      return cluster.tservers[0].GetHost().FindReplica(id) != nullptr &&
             cluster.tservers[1].GetHost().FindReplica(id) != nullptr;
    });
  }));
}

TEST(BlockedLeaderTest, VoterThatReachesBothOthersKeepsTheLeaderships) {
  TestCluster cluster(3, 1, {.repair_delay = 10s});
  CreateTableAndFailLink(cluster);
  EXPECT_TRUE(
      cluster.PollUntil([&] { return cluster.CountLeaderships(cluster.tservers[2]) == 48; }));
  cluster.world.RunFor(5s);
  const auto transfer_count = cluster.SumMetric("master_requested_transfers_total");
  cluster.world.RunFor(60s);
  EXPECT_EQ(cluster.SumMetric("master_requested_transfers_total"), transfer_count);
  EXPECT_EQ(cluster.GetClusterStatus().under_replicated_count(), 0);
}

TEST(BlockedLeaderTest, BlockedReasonNamesTheNetworkIfNoOtherVoterMayLead) {
  TestCluster cluster(4, 1, {.repair_delay = 10s});
  CreateTableAndFailLink(cluster);
  proto::SetServerModeRequest request;
  request.set_address(cluster.tservers[2].GetAddress());
  request.set_mode(proto::SERVER_MODE_MAINTENANCE);
  ASSERT_EQ(cluster.CallLeader<proto::SetServerModeResponse>(proto::METHOD_SET_SERVER_MODE, request)
                .status(),
            absl::OkStatus());
  cluster.tservers[3].node.Crash(simulation::CrashKind::kKill);
  cluster.world.RunFor(30s);
  EXPECT_THAT(cluster.GetClusterStatus().repair_blocked_reason(),
              testing::HasSubstr("their leaders cannot reach any tablet server"));
}

class PartialPartitionTest : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster_.InitializeCluster();
    ASSERT_EQ(cluster_.CreateTable(MakeCreateRequest("a", 20)).status(), absl::OkStatus());
    cluster_.world.RunFor(5s);
  }

  void IsolateFromTabletServers(const TestServer& server) {
    for (const TestServer& other : cluster_.tservers) {
      if (&other != &server) LinkFailure(cluster_, server, other);
    }
  }

  // The leader master's own verdict, as on its page and in its metrics.
  std::vector<std::string> ListFindings() {
    std::vector<std::string> lines;
    for (const HealthFinding& finding :
         diagnosis::AssessCluster(cluster_.GetClusterStatus()).ListFindings()) {
      lines.push_back(finding.kind + ": " + finding.message);
    }
    return lines;
  }

  TestCluster cluster_{6, 1, {.repair_delay = 10s}};
};

TEST_F(PartialPartitionTest, LeaderMasterThatReachesNoTabletServerUsesTheOtherMasters) {
  const TestServer& leader = cluster_.WaitForLeaderMaster();
  IsolateFromTabletServers(leader);
  cluster_.world.RunFor(10s);
  EXPECT_EQ(cluster_.CreateTable(MakeCreateRequest("b", 10)).status(), absl::OkStatus());
  cluster_.tservers[1].node.Crash(simulation::CrashKind::kKill);
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.HasHealthyTablets(30); }));
  EXPECT_EQ(cluster_.GetClusterStatus().unavailable_count(), 0);
}

TEST_F(PartialPartitionTest, CancellationOfAScanReachesServersWithoutADirectLink) {
  IsolateFromTabletServers(cluster_.WaitForLeaderMaster());
  cluster_.world.RunFor(10s);
  const auto cancel_scan = [&] {
    return cluster_
        .CallServer<proto::CancelScanResponse>(cluster_.WaitForLeaderMaster(),
                                               proto::METHOD_CANCEL_SCAN,
                                               proto::CancelScanRequest(), 30s)
        .status()
        .code();
  };
  EXPECT_EQ(cancel_scan(), absl::StatusCode::kUnavailable);
  cluster_.world.RunFor(5s);
  EXPECT_EQ(cancel_scan(), absl::StatusCode::kNotFound);
}

TEST_F(PartialPartitionTest, ServerThatReachesOnlyTheMastersIsReportedAndReplaced) {
  const TestServer& isolated = cluster_.tservers[0];
  IsolateFromTabletServers(isolated);
  cluster_.world.RunFor(7s);
  const std::vector<std::string> findings = ListFindings();
  EXPECT_THAT(findings, Contains(StartsWith("under_replicated_tablets")));
  EXPECT_THAT(findings, Contains(StartsWith("unreachable_server: tablet server " +
                                            isolated.GetAddress() + " runs, but is cut off")));
  EXPECT_EQ(cluster_.SumMetric("master_requested_repairs_total"), 0);
  EXPECT_TRUE(cluster_.PollUntil([&] { return isolated.GetHost().ListTablets().empty(); }));
  EXPECT_EQ(cluster_.GetClusterStatus().under_replicated_count(), 0);
}

TEST_F(PartialPartitionTest, LinkThatReturnsWithinTheRepairDelayCausesNoRepair) {
  IsolateFromTabletServers(cluster_.tservers[0]);
  cluster_.world.RunFor(7s);
  for (const TestServer& other : cluster_.tservers) {
    cluster_.world.network().SetLinkBlocked(other.node.name(), cluster_.tservers[0].node.name(),
                                            false);
    cluster_.world.network().SetLinkBlocked(cluster_.tservers[0].node.name(), other.node.name(),
                                            false);
  }
  cluster_.world.RunFor(20s);
  EXPECT_THAT(ListFindings(), IsEmpty());
  EXPECT_EQ(cluster_.SumMetric("master_requested_repairs_total"), 0);
}

TEST_F(PartialPartitionTest, ServerWithoutAWitnessQuorumIsNamedUntilItsWitnessesReturn) {
  for (size_t index = 1; index < cluster_.tservers.size(); ++index) {
    cluster_.tservers[index].node.Pause();
  }
  cluster_.world.RunFor(15s);
  const std::string prefix =
      "missing_witnesses: tablet server " + cluster_.tservers[0].GetAddress();
  EXPECT_THAT(ListFindings(), Contains(StartsWith(prefix)));
  for (TestServer& server : cluster_.tservers) server.node.Resume();
  cluster_.world.RunFor(15s);
  EXPECT_THAT(ListFindings(), Not(Contains(StartsWith(prefix))));
}

TEST_F(PartialPartitionTest, ServerWhoseStartWaitsForSilentPeersIsNamed) {
  for (TestServer& server : cluster_.tservers) server.node.Crash(simulation::CrashKind::kPowerLoss);
  for (size_t index = 2; index < cluster_.tservers.size(); ++index)
    cluster_.tservers[index].node.Start();
  cluster_.world.RunFor(15s);
  const std::vector<std::string> findings = ListFindings();
  int inactive_count = 0;
  for (size_t index = 2; index < cluster_.tservers.size(); ++index) {
    const TestServer& server = cluster_.tservers[index];
    if (server.GetHost().IsActive()) continue;
    ++inactive_count;
    EXPECT_THAT(findings,
                Contains(StartsWith("missing_witnesses: tablet server " + server.GetAddress())));
  }
  EXPECT_GT(inactive_count, 0);
}

TEST_F(PartialPartitionTest, TabletWhoseReplicasAreAllCorruptIsUnavailable) {
  const TabletId tablet_id = cluster_.tservers[0].GetHost().ListTablets().front();
  for (const TestServer& server : cluster_.tservers) {
    if (replication::Replica* replica = server.GetHost().FindReplica(tablet_id)) {
      replica->ReportCorruption(absl::UnimplementedError("injected"));
    }
  }
  cluster_.world.RunFor(7s);
  EXPECT_THAT(ListFindings(), ElementsAre("unavailable_tablets: 1 tablet is unavailable"));
}

}  // namespace
}  // namespace nyala::master
