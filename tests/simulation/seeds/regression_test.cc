// The scenarios of seeds that once failed, written out because a seed shifts with every change to
// the product. journal/bugs/simulation-findings.md has the causes.
#include <gtest/gtest.h>

#include "simulation/cluster/workloads.h"

namespace nyala::simulation {
namespace {

Scenario MakeScenario() {
  Scenario scenario;
  scenario.master.host.log_file_bytes = scenario.tserver.host.log_file_bytes = 16 * kKiB;
  return scenario;
}

struct TestCluster {
  TestCluster(uint64_t seed, Scenario initial_scenario)
      : context(seed, std::nullopt), scenario(std::move(initial_scenario)) {}

  void WipeTabletServer(size_t index) {
    SimulatedServer& server = *cluster.tservers().at(index);
    server.has_lost_data = true;
    server.node.Crash(CrashKind::kKill);
    server.node.disk().Wipe();
  }

  void LoseTabletServer(size_t index) {
    SimulatedServer& server = *cluster.tservers().at(index);
    server.is_lost = true;
    ++server.restart_block_count;
    server.node.Crash(CrashKind::kKill);
  }

  // The operator acts after 30 s.
  void ExpectAssistedStart(const SimulatedServer& server) {
    ASSERT_EQ(context.RunFor(25s), absl::OkStatus());
    EXPECT_FALSE(server.GetHost()->IsActive());
    ASSERT_EQ(context.RunFor(15s), absl::OkStatus());
    EXPECT_TRUE(server.GetHost()->IsActive()) << server.GetHost()->DescribeInactivity();
  }

  absl::Status WaitUntilFullyReplicated() {
    return context.PollUntilOk([this] { return cluster.CheckFullyReplicated(); }, 100ms, 3min);
  }

  SimulationContext context;
  Scenario scenario;
  SimulatedCluster cluster{context, scenario};
  Workloads workloads{context, cluster};
};

TEST(RegressionTest, TableCreatedDuringPartitionSurvivesOneLostDisk) {
  TestCluster test(/*seed=*/1, MakeScenario());
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  test.context.world().network().Partition({"tserver0"});
  const TableDefinition definition{.name = "table",
                                   .columns = {{.name = "id"}},
                                   .primary_key = {"id"},
                                   .hash_columns = {"id"},
                                   .hash_bucket_count = 16};
  const auto table = test.context.WaitForResult<absl::StatusOr<client::TableHandleRef>>(
      "CreateTable", [&](auto on_done) {
        test.workloads.GetFirstCore().CreateTable(definition, kDefaultTimeout, on_done);
      });
  ASSERT_EQ(table.status(), absl::OkStatus());

  test.WipeTabletServer(1);
  ASSERT_EQ(test.context.RunFor(1s), absl::OkStatus());
  test.context.world().network().Heal();
  EXPECT_EQ(test.WaitUntilFullyReplicated(), absl::OkStatus());
}

TEST(RegressionTest, SlowCopyCatchesUpUnderLoadDespiteTheEntryLimit) {
  Scenario scenario = MakeScenario();
  scenario.tserver_count = 3;
  scenario.fault_phase_duration = 2s;  // Sets the request rate.
  scenario.network.max_latency = 10ms;
  scenario.tserver.host.max_retained_entry_count = 4;
  scenario.tserver.host.copy_chunk_bytes = 256;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestCluster test(seed, scenario);
    ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
    ASSERT_EQ(test.workloads.CreateTables(), absl::OkStatus());
    test.workloads.Start();
    ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
    test.WipeTabletServer(0);
    EXPECT_EQ(test.WaitUntilFullyReplicated(), absl::OkStatus()) << "seed " << seed;
  }
}

// The server stays live and its log works, but it can neither read nor create an extent file.
TEST(RegressionTest, VoterWhoseCopyKeepsFailingIsReplaced) {
  Scenario scenario = MakeScenario();
  scenario.tserver_count = 4;
  scenario.master.replica_balance_delay = 1h;
  scenario.tserver.storage.max_memtable_version_count = 4;
  scenario.tserver.host.max_retained_entry_count = 4;
  for (const bool is_lagging : {false, true}) {
    SCOPED_TRACE(is_lagging ? "lagging voter" : "corrupt voter");
    TestCluster test(/*seed=*/1, scenario);
    ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
    ASSERT_EQ(test.workloads.CreateTables(), absl::OkStatus());
    SimulatedServer& server = *test.cluster.tservers().front();
    const size_t initial_count = server.GetHost()->ListTablets().size();
    server.has_lost_data = true;
    if (is_lagging) test.context.world().network().Partition({"tserver0"});
    test.workloads.Start();
    ASSERT_EQ(test.context.RunFor(15s), absl::OkStatus());
    ASSERT_EQ(test.workloads.Stop(), absl::OkStatus());
    ASSERT_EQ(server.node.disk().Rename("/data/current/extents", "/data/moved"), absl::OkStatus());
    if (!is_lagging) {
      for (const TabletId tablet_id : server.GetHost()->ListTablets()) {
        server.GetHost()->FindReplica(tablet_id)->ReportCorruption(absl::DataLossError("injected"));
      }
    }
    test.context.world().network().Heal();
    ASSERT_EQ(test.context.RunFor(1min), absl::OkStatus());

    EXPECT_LT(server.GetHost()->ListTablets().size(), initial_count);
    const auto health = test.context.WaitForResult<absl::StatusOr<ClusterHealth>>(
        "CheckCluster",
        [&](auto on_done) { test.workloads.GetFirstCore().CheckCluster({}, on_done); });
    // No balancing moves a remaining replica, and the verdict must report it if its flush fails.
    std::vector<std::string> expected_problems;
    if (server.node.metrics().GetMetric("disk_is_full").value() != 0) {
      EXPECT_FALSE(server.GetHost()->ListTablets().empty());
      expected_problems.emplace_back("the disk of tablet server tserver0:7050 is full");
    }
    EXPECT_EQ(health.value().problems, expected_problems);
    EXPECT_EQ(health.value().is_healthy, expected_problems.empty());
  }
}

// The two remaining witnesses cannot tell this state from a rollback of the starting server.
TEST(RegressionTest, StartWithALostAndAReplacedWitnessOfFourNeedsTheOperator) {
  TestCluster test(/*seed=*/1, MakeScenario());
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  ASSERT_EQ(test.workloads.CreateTables(), absl::OkStatus());
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  SimulatedServer& server = *test.cluster.tservers().at(1);
  ASSERT_EQ(server.node.metrics().GetMetric("witnesses").value(), 4);

  test.LoseTabletServer(3);
  test.WipeTabletServer(0);
  server.node.Crash(CrashKind::kKill);
  test.ExpectAssistedStart(server);
}

TEST(RegressionTest, SoleMasterWithALostAndAReplacedWitnessOfFourNeedsTheOperator) {
  Scenario scenario = MakeScenario();
  scenario.master_count = 1;
  TestCluster test(/*seed=*/1, scenario);
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  SimulatedServer& server = *test.cluster.masters().front();
  ASSERT_EQ(server.node.metrics().GetMetric("witnesses").value(), 4);

  test.LoseTabletServer(3);
  test.WipeTabletServer(0);
  server.node.Crash(CrashKind::kKill);
  test.ExpectAssistedStart(server);
}

// The starting server does not name a witness that the masters have removed.
TEST(RegressionTest, StartWithALostAndABannedWitnessOfFourNeedsTheOperator) {
  Scenario scenario = MakeScenario();
  scenario.tserver_count = 5;
  scenario.location_count = 3;
  TestCluster test(/*seed=*/1, scenario);
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  SimulatedServer& server = *test.cluster.tservers().at(3);
  ASSERT_EQ(server.node.metrics().GetMetric("witnesses").value(), 4);

  ++server.restart_block_count;
  server.node.Crash(CrashKind::kKill);
  test.WipeTabletServer(0);
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  test.LoseTabletServer(1);
  --server.restart_block_count;
  ASSERT_EQ(test.context.RunFor(2s), absl::OkStatus());
  ASSERT_EQ(server.GetHost()->DescribeInactivity().find("tserver0"), std::string::npos);
  test.ExpectAssistedStart(server);
}

TEST(RegressionTest, StartWithALostAndAStoppedWitnessOfFourWaitsForTheStoppedOne) {
  TestCluster test(/*seed=*/1, MakeScenario());
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  SimulatedServer& server = *test.cluster.tservers().at(1);
  ASSERT_EQ(server.node.metrics().GetMetric("witnesses").value(), 4);
  test.LoseTabletServer(3);
  ++test.cluster.tservers().at(0)->restart_block_count;
  for (SimulatedServer* other : test.cluster.servers()) other->node.Crash(CrashKind::kPowerLoss);
  ASSERT_EQ(test.context.RunFor(20s), absl::OkStatus());
  EXPECT_FALSE(server.GetHost()->IsActive());
  --test.cluster.tservers().at(0)->restart_block_count;
  ASSERT_EQ(test.context.RunFor(10s), absl::OkStatus());
  EXPECT_TRUE(server.GetHost()->IsActive()) << server.GetHost()->DescribeInactivity();
}

TEST(RegressionTest, RunningServerThatLosesThreeWitnessesOfFiveNeedsTheOperator) {
  Scenario scenario = MakeScenario();
  scenario.tserver_count = 6;
  TestCluster test(/*seed=*/1, scenario);
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  ASSERT_EQ(test.context.RunFor(15s), absl::OkStatus());
  SimulatedServer& server = *test.cluster.tservers().back();
  for (size_t index = 0; index < 3; ++index) test.LoseTabletServer(index);

  ASSERT_EQ(test.context.RunFor(1min), absl::OkStatus());
  EXPECT_NE(server.GetHost()->GetServerInfo().missing_witnesses(), "");
  test.cluster.ExpectLostWitnessQuorum();
  ASSERT_EQ(test.context.RunFor(1min), absl::OkStatus());
  EXPECT_TRUE(server.GetHost()->IsActive()) << server.GetHost()->DescribeInactivity();
  EXPECT_EQ(server.GetHost()->GetServerInfo().missing_witnesses(), "");
}

TEST(RegressionTest, RestartsDoNotGrowTheLogBeyondItsLimit) {
  Scenario scenario = MakeScenario();
  scenario.master_count = 1;
  scenario.master.host.max_log_bytes = scenario.tserver.host.max_log_bytes = 512 * kKiB;
  TestCluster test(/*seed=*/1, scenario);
  ASSERT_EQ(test.workloads.InitializeCluster(), absl::OkStatus());
  for (int restart_count = 0; restart_count < 150; ++restart_count) {
    for (SimulatedServer* server : test.cluster.servers()) server->node.Crash(CrashKind::kKill);
    ASSERT_EQ(test.context.RunFor(200ms), absl::OkStatus());
  }
  EXPECT_EQ(test.cluster.CheckEmpty(), absl::OkStatus());
}

}  // namespace
}  // namespace nyala::simulation
