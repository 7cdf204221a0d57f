// Cluster initialization and the cluster check.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class ClusterInitTest : public SimulatedClusterFixture {
 protected:
  void SetUp() override {
    StartServers();
    AddClient();
  }

  absl::StatusOr<uint64_t> Initialize() {
    return client().Run<absl::StatusOr<uint64_t>>(
        [&](auto on_done) { client().core().InitializeCluster(5s, on_done); });
  }
};

TEST_F(ClusterInitTest, NeedsEveryMasterAndIsIdempotent) {
  EXPECT_THAT(client().OpenTable(), HasError(StatusCode::kFailedPrecondition, "cluster init"));
  GetNode(master_addresses()[2]).Crash(CrashKind::kKill);
  EXPECT_THAT(Initialize(), HasError(StatusCode::kUnavailable, "master2:7051"));
  GetNode(master_addresses()[2]).Start();
  const uint64_t cluster_id = Initialize().value();
  EXPECT_EQ(Initialize().value(), cluster_id);
  EXPECT_THAT(client().OpenTable(), HasError(StatusCode::kNotFound, "events"));
}

TEST_F(ClusterInitTest, SilentMasterMayBelongToACluster) {
  GetNode(master_addresses()[2]).Pause();
  EXPECT_THAT(client().OpenTable(), HasError(StatusCode::kUnavailable, "no leader"));
}

using ClusterCheckTest = SimulatedClusterFixture;

TEST_F(ClusterCheckTest, ReportsFullMastersRightAfterTheirRestart) {
  for (int round = 0; round < 5; ++round) {
    CrashMasters();
    for (const std::string& address : master_addresses()) {
      simulation::SimulatedNode& node = GetNode(address);
      if (address != master_addresses()[0]) {
        node.disk().SetCapacity(node.disk().GetUsedBytes() + 1 * kMiB);
      }
      node.Start();
    }
    const Duration end_time = world().now() + 3s;
    while (world().now() < end_time) ASSERT_FALSE(client().CheckCluster().is_healthy);
    EXPECT_THAT(client().CheckCluster().problems, testing::Contains(HasSubstr("is full")).Times(2));
  }
}

TEST_F(ClusterCheckTest, PassesUnderWriteLoad) {
  CreateTable(DefineHashTable(60), MakePairs(0, 500));
  TestClient& writer = OpenOtherClient();
  Pending<ClusterHealth> check;
  client().core().CheckCluster({.verify_checksums = true}, check.MakeCallback());
  while (!check.is_ready()) {
    writer.StartWrite(Operation::kIncrement, MakeRows(MakePairs(0, 500, 1)));
    world().RunFor(500us);
  }
  const ClusterHealth health = check.Await(world());
  EXPECT_TRUE(health.is_healthy);
  EXPECT_EQ(health.tablet_count, 60);
  EXPECT_THAT(health.status.tservers, Each(Field(&TabletServerStatus::replica_count, 36)));
}

TEST_F(ClusterCheckTest, MovesAndLeadershipTransfersAreOnlyRebalancing) {
  CreateTable(DefineHashTable(300), MakePairs(0, 500));
  ASSERT_TRUE(client().CheckCluster().is_healthy);
  client().core().SetServerMode("tserver0:7051", ServerMode::kDraining, 20s, [](const auto&) {});
  ClusterHealth health;
  do {
    health = client().Run<ClusterHealth>(
        [&](auto on_done) { client().core().CheckCluster({}, on_done); });
    ASSERT_LE(health.state, HealthState::kRebalancing) << health.problems.at(0);
  } while (std::ranges::none_of(health.status.tservers,
                                [](const auto& server) { return server.replica_count == 0; }));
}

// Has more servers than the check asks at a time.
class LargeClusterCheckTest : public SimulatedClusterFixture {
 protected:
  LargeClusterCheckTest() : SimulatedClusterFixture(/*tserver_count=*/50) {}
};

TEST_F(LargeClusterCheckTest, ReportsADeadServerButNotTheElectionsDuringTheSurvey) {
  CreateTable(DefineHashTable(200), MakePairs(0, 100));
  GetNode(LocateId(1).leader_address).Crash(CrashKind::kPowerLoss);
  const ClusterHealth health = client().CheckCluster();
  EXPECT_FALSE(health.is_healthy);
  EXPECT_EQ(health.unavailable_count, 0);
  EXPECT_NEAR(health.under_replicated_count, 12, 2);
}

TEST_F(ClusterCheckTest, NamesTheTabletsOfADeadServerUntilTheyAreRepaired) {
  CreateTable(DefineHashTable(10), MakePairs(0, 100));
  GetNode("tserver0").Crash(CrashKind::kKill);
  world().RunFor(500ms);
  const ClusterHealth health = client().CheckCluster();
  EXPECT_FALSE(health.is_healthy);
  EXPECT_EQ(health.under_replicated_count, 6);
  EXPECT_THAT(health.unhealthy_tablets, Each(Field(&ClusterHealth::UnhealthyTablet::reason,
                                                   "tserver0:7051 does not answer")));
  world().RunFor(kRepairDelay + 10s);
  EXPECT_TRUE(client().CheckCluster().is_healthy);
}

TEST_F(ClusterCheckTest, IgnoresATableThatIsDroppedDuringTheCheck) {
  CreateTable(DefineHashTable(10));
  TestClient& other_client = OpenOtherClient();
  // The survey waits for this server, and then finds its tablets under-replicated.
  GetNode("tserver0").Pause();
  world().RunFor(3s);
  Pending<ClusterHealth> check;
  client().core().CheckCluster({.verify_checksums = true}, check.MakeCallback());
  world().RunFor(50ms);
  ASSERT_TRUE(other_client.DropTable().ok());
  ASSERT_FALSE(check.is_ready());
  const ClusterHealth health = check.Await(world());
  EXPECT_EQ(health.tablet_count, 10);
  EXPECT_EQ(health.under_replicated_count, 0);
  // The paused server is still a witness. Once it is replaced, the check passes.
  for (const HealthFinding& finding : health.findings) {
    EXPECT_THAT(finding.kind, testing::AnyOf("unreachable_server", "changing_witnesses"));
  }
  world().RunFor(10s);
  EXPECT_TRUE(client().CheckCluster().is_healthy);
}

TEST_F(ClusterCheckTest, NamesTheSurvivorOfAnUnavailableTablet) {
  CreateTable(DefineHashTable(1));
  const std::vector<std::string> voters = LocateId(0).voter_addresses;
  GetNode(voters[0]).Crash(CrashKind::kKill);
  GetNode(voters[1]).Crash(CrashKind::kKill);
  const ClusterHealth health = client().CheckCluster();
  EXPECT_EQ(health.unavailable_count, 1);
  EXPECT_THAT(health.unhealthy_tablets.at(0).reason, HasSubstr("live replicas: " + voters[2]));
}

TEST_F(ClusterCheckTest, ReportsMasters) {
  GetNode(master_addresses()[1]).Crash(CrashKind::kKill);
  EXPECT_THAT(client().CheckCluster().problems, ElementsAre(HasSubstr("master1:7051")));
  CrashMasters();
  const ClusterHealth health = client().CheckCluster();
  EXPECT_FALSE(health.is_healthy);
  EXPECT_THAT(health.problems, ElementsAre(HasSubstr("no leader among the masters")));
}

}  // namespace
}  // namespace nyala::client
