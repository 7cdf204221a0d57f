// Messages and work follow servers and changes, not tablets. Machines pay for each task and packet.
#include <gtest/gtest.h>

#include "replication/scaled_timeouts.h"
#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"
#include "unit/timing_dependent_check.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using simulation::MachineCapacity;

class ScaleTest : public testing::Test {
 protected:
  static constexpr int64_t kServerCount = 30;
  static constexpr int64_t kTabletCount = 150 * kServerCount;

  explicit ScaleTest(MasterOptions options = {.max_peer_count = 12},
                     tserver::TabletServerOptions server_options = {})
      : cluster_(kServerCount, 1, std::move(options), std::move(server_options)) {
    for (TestServer& master : cluster_.masters) master.node.SetCapacity(capacity_);
    ApplyServerCapacity();
    cluster_.InitializeCluster();
    cluster_.world.RunFor(2s);
  }

  void ApplyServerCapacity() {
    for (TestServer& server : cluster_.tservers) server.node.SetCapacity(capacity_);
  }

  void CreateTable() {
    ASSERT_EQ(cluster_.CreateTable(MakeCreateRequest("events", kTabletCount)).status(),
              absl::OkStatus());
  }

  bool HasHealthyStatus() {
    const proto::GetClusterStatusResponse status = cluster_.GetClusterStatus();
    return status.under_replicated_count() + status.unavailable_count() == 0 &&
           cluster_.HasHealthyTablets(kTabletCount);
  }

  // Limits each link to 500 packets per second, and loses one server.
  void ExpectRepairOnSlowLinks() {
    capacity_.link.per_operation = 2ms;
    ApplyServerCapacity();
    cluster_.tservers[0].node.Crash(CrashKind::kPowerLoss);
    cluster_.world.RunFor(12s);
    EXPECT_TRUE(cluster_.PollUntil([&] { return HasHealthyStatus(); }, 20s));
    const int64_t lost_replica_count = 3 * kTabletCount / kServerCount;
    EXPECT_LE(cluster_.SumMetric("master_requested_repairs_total"), lost_replica_count * 11 / 10);
  }

  MachineCapacity capacity_ = MachineCapacity::CreateTypical();
  TestCluster cluster_;
};

TEST_F(ScaleTest, CreationTakesAFewCallsPerServerAndLeavesLeadersBalanced) {
  const int64_t request_count = cluster_.SumMetric("rpc_requests_total");
  const int64_t election_count = cluster_.SumMetric("elections_started_total");
  CreateTable();
  EXPECT_LE(cluster_.SumMetric("rpc_requests_total") - request_count, 60 * kServerCount);
  EXPECT_EQ(cluster_.SumMetric("master_creation_rounds_total"), 1);

  cluster_.world.RunFor(5s);
  EXPECT_EQ(cluster_.SumMetric("elections_started_total") - election_count, kTabletCount);
  for (const TestServer& server : cluster_.tservers) {
    EXPECT_EQ(cluster_.CountLeaderships(server), kTabletCount / kServerCount);
  }
}

TEST_F(ScaleTest, NewLeaderMasterFinishesACreationInOneRound) {
  TestServer& leader = cluster_.WaitForLeaderMaster();
  proto::CreateTableRequest request = MakeCreateRequest("events", kTabletCount);
  request.set_request_id(1);
  ASSERT_FALSE(
      cluster_
          .CallServer<proto::CreateTableResponse>(leader, proto::METHOD_CREATE_TABLE, request, 10ms)
          .ok());
  cluster_.WaitUntil([&] { return !cluster_.tservers[0].GetHost().ListTablets().empty(); });
  leader.node.Crash(CrashKind::kKill);

  ASSERT_EQ(cluster_.CreateTable(request).status(), absl::OkStatus());
  EXPECT_EQ(cluster_.SumMetric("master_creation_rounds_total"), 2);
  EXPECT_TRUE(cluster_.HasHealthyTablets(kTabletCount));
}

TEST_F(ScaleTest, PowerLossOfEverythingCostsOneFullReportPerServerAndMaster) {
  CreateTable();
  const int64_t report_count = cluster_.SumMetric("master_full_reports_total");
  for (auto* servers : {&cluster_.masters, &cluster_.tservers}) {
    for (TestServer& server : *servers) server.node.Crash(CrashKind::kPowerLoss);
  }
  for (auto* servers : {&cluster_.masters, &cluster_.tservers}) {
    for (TestServer& server : *servers) server.node.Start();
  }
  cluster_.world.RunFor(4s);
  EXPECT_TRUE(HasHealthyStatus());
  EXPECT_EQ(cluster_.SumMetric("master_full_reports_total") - report_count, 3 * kServerCount);
}

// Hundreds of servers share the packet rate of one machine, and use `--heartbeat-interval 1s`.
class PackedScaleTest : public ScaleTest {
 protected:
  PackedScaleTest()
      : ScaleTest({.heartbeat_interval = 2s, .repair_delay = 10s, .liveness_timeout = 8s},
                  {.host = MakeHostOptions(), .master_heartbeat_interval = 2s}) {}

  static replication::HostOptions MakeHostOptions() {
    replication::HostOptions options{.heartbeat_interval = 1s,
                                     .suspicion_timeout = 200ms,
                                     .max_suspicion_timeout = 6s,
                                     .down_timeout = 3s};
    replication::ScaleGroupTimeouts(options);
    return options;
  }
};

TEST_F(PackedScaleTest, RepairConvergesOnLinksOfFiveHundredPacketsPerSecond) {
  CreateTable();
  ExpectRepairOnSlowLinks();
}

TEST_F(ScaleTest, KnownIssueDefaultHeartbeatsDelayRepairOnLinksOfFiveHundredPacketsPerSecond) {
  CreateTable();
  RunTimingDependentCheck([&] { ExpectRepairOnSlowLinks(); });
}

TEST_F(ScaleTest, FullReportLeadsToTheDeletionOfDroppedReplicas) {
  CreateTable();
  TestServer& server = cluster_.tservers[0];
  server.node.Crash(CrashKind::kKill);
  ASSERT_EQ(cluster_.DropTable("events"), absl::OkStatus());
  server.node.Start();
  EXPECT_FALSE(server.GetHost().ListTablets().empty());
  EXPECT_TRUE(cluster_.PollUntil([&] { return server.GetHost().ListTablets().empty(); }, 10s));
}

// The masters pay for each call as on real machines, where the reports of a large repair saturated
// the leader's loop. See journal/decisions/zone-repair.md.
TEST(ZoneRepairTest, MasterWorksInBatchesAndDoesNotLimitTheRepair) {
  constexpr int64_t kServerCount = 60;
  constexpr int64_t kTabletCount = 400 * kServerCount;
  TestCluster cluster(0, 1, {.repair_delay = 3s});
  for (int64_t index = 0; index < kServerCount; ++index) {
    TestServer& server = cluster.AddTabletServer();
    server.location = absl::StrCat("zone", index % 5);
    server.node.Crash(CrashKind::kKill);
    server.node.Start();
  }
  cluster.InitializeCluster();
  ASSERT_EQ(cluster.CreateTable(MakeCreateRequest("events", kTabletCount)).status(),
            absl::OkStatus());
  cluster.world.RunFor(1s);
  cluster.world.network().options().min_latency = 1500us;
  cluster.world.network().options().max_latency = 3ms;
  for (TestServer& master : cluster.masters) master.node.SetCapacity({.socket_call = {200us}});
  int64_t lost_replica_count = 0;
  for (TestServer& server : cluster.tservers) {
    if (server.location != "zone0") continue;
    lost_replica_count += std::ssize(server.GetHost().ListTablets());
    server.node.Crash(CrashKind::kPowerLoss);
  }

  Metrics& metrics = cluster.WaitForLeaderMaster().node.metrics();
  cluster.WaitUntil(
      [&] { return metrics.GetMetric("master_requested_repairs_total").value() > 0; });
  const Duration start_time = cluster.world.now();
  const int64_t initial_request_count = metrics.GetMetric("rpc_requests_total").value();
  ASSERT_TRUE(cluster.PollUntil(
      [&] { return cluster.SumMetric("replacements_finished_total") >= lost_replica_count; }));
  EXPECT_LT((cluster.world.now() - start_time) / 1ms, 1000);
  EXPECT_LT(metrics.GetMetric("rpc_requests_total").value() - initial_request_count, 1000);
  EXPECT_LT(cluster.SumMetric("copies_started_total"), lost_replica_count * 2 / 3);
  EXPECT_EQ(cluster.SumMetric("master_requested_repairs_total"), lost_replica_count);
}

TEST(DirectoryTest, ServerOfALargeClusterLearnsASampleOfAddressesAndThoseThatMoved) {
  constexpr int64_t kServerCount = 200;
  TestCluster cluster(kServerCount);
  cluster.InitializeCluster();
  const TestServer& added = cluster.AddTabletServer();
  cluster.world.RunFor(2s);
  const int64_t known_count = std::ranges::count_if(cluster.tservers, [&](const auto& server) {
    return !added.GetHost().GetServerAddress(server.GetHost().GetServerId()).empty();
  });
  EXPECT_GT(known_count, 32);
  EXPECT_LT(known_count, kServerCount / 2);
  EXPECT_TRUE(added.GetHost().IsActive());

  for (TestServer& server : cluster.tservers) {
    const ServerId server_id = server.GetHost().GetServerId();
    if (!added.GetHost().GetServerAddress(server_id).empty()) continue;
    server.node.Crash(CrashKind::kKill);
    server.port = 2;
    server.node.Start();
    cluster.world.RunFor(2s);
    EXPECT_EQ(added.GetHost().GetServerAddress(server_id), server.GetAddress());
    break;
  }
}

}  // namespace
}  // namespace nyala::master
