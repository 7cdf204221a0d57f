// Finding leaders while servers and masters fail. Times are simulated, so the bounds are exact.
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;

class RoutingTest : public SimulatedClusterFixture {
 protected:
  // Returns how long a write to every tablet takes.
  Duration TimeWrite(TestClient& writer) {
    const Duration start = world().now();
    EXPECT_THAT(writer.Write(Operation::kIncrement, MakePairs(0, 500, 1)), IsOk());
    return world().now() - start;
  }

  int64_t FindIdWithOtherLeader(int64_t id) {
    const std::string leader = LocateId(id).leader_address;
    while (LocateId(id).leader_address == leader) ++id;
    return id;
  }

  void SetUp() override {
    SimulatedClusterFixture::SetUp();
    CreateTable(DefineHashTable(40), MakePairs(0, 500));
    world().RunFor(5s);
    TimeWrite(client());
  }
};

TEST_F(RoutingTest, OutageAfterAKillIsOneElection) {
  const std::string leader = LocateId(0).leader_address;
  const int64_t lookup_count = client().GetCounter("location_lookups_total");
  GetNode(leader).Crash(CrashKind::kKill);
  EXPECT_LT(TimeWrite(client()), 100ms);
  EXPECT_EQ(client().GetCounter("location_lookups_total"), lookup_count);
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 500, 2));
}

TEST_F(RoutingTest, OutageAfterAPauseIsTheDetectionTimeAndNeedsNoMaster) {
  simulation::SimulatedNode& leader = GetNode(LocateId(0).leader_address);
  TestClient& stale = OpenOtherClient();
  const int64_t master_request_count = client().GetCounter("master_requests_total");
  leader.Pause();
  EXPECT_LT(TimeWrite(client()), 600ms);
  EXPECT_LT(TimeWrite(client()), 50ms);
  world().RunFor(15s);
  leader.Resume();
  EXPECT_EQ(stale.GetAmount(0), 3);
  world().RunFor(10s);
  EXPECT_LT(TimeWrite(client()), 50ms);
  EXPECT_EQ(client().GetCounter("master_requests_total"), master_request_count);
}

TEST_F(RoutingTest, CallWaitsOnlyOnceForASilentMaster) {
  // The pauses begin in each part of the masters' heartbeat interval.
  for (int index = 0; index < 8; ++index) {
    simulation::SimulatedNode& leader = GetNode(client().CheckCluster().status.leader_master);
    world().RunFor(10s + index * 25ms);
    const Duration start = world().now();
    leader.Pause();
    EXPECT_TRUE(client().OpenTable().ok());
    EXPECT_LT((world().now() - start) / 1ms, 700);
    world().RunFor(5s);
    leader.Resume();
  }
}

TEST_F(RoutingTest, ClientLearnsOfASilentServerFromAnyOther) {
  const std::string leader = LocateId(0).leader_address;
  const int64_t other_id = FindIdWithOtherLeader(0);
  TestClient& light = OpenOtherClient();
  GetNode(leader).Crash(CrashKind::kPowerLoss);
  world().RunFor(600ms);
  const Duration start = world().now();
  EXPECT_EQ(light.GetAmount(other_id), 1);
  EXPECT_EQ(light.GetAmount(0), 1);
  EXPECT_LT(world().now() - start, 20ms);
}

class DirectHeartbeatRoutingTest : public RoutingTest {
  bool ShouldRelayHeartbeats() const override { return false; }
};

TEST_F(DirectHeartbeatRoutingTest, WrongSuspicionHintCostsOnlyARoundTrip) {
  const std::string victim = GetNode(LocateId(0).leader_address).name();
  const int64_t other_id = FindIdWithOtherLeader(0);
  for (int index = 0; index < 3; ++index) {
    world().network().SetLinkBlocked(victim, absl::StrCat("master", index), true);
  }
  for (int round = 0; round < 5; ++round) {
    world().RunFor(2s);
    const Duration start = world().now();
    EXPECT_EQ(client().GetAmount(other_id), 1);
    EXPECT_EQ(client().GetAmount(0), 1);
    EXPECT_LT(world().now() - start, 20ms);
  }
  EXPECT_GT(client().GetCounter("suspicion_hints_applied_total"), 0);
}

TEST_F(RoutingTest, LeadershipsMoveBackToASuspectServerWithoutAStall) {
  simulation::SimulatedNode& node = GetNode(LocateId(0).leader_address);
  node.Crash(CrashKind::kKill);
  TimeWrite(client());
  node.Start();
  std::vector<PrimaryKey> keys;
  keys.reserve(100);
  for (int64_t id = 0; id < 100; ++id) keys.push_back({id});
  for (const Duration end = world().now() + 5s; world().now() < end;) {
    // Overlapping calls, so that some are in progress when their leader steps down.
    std::vector<Pending<absl::StatusOr<GetResult>>> reads(10);
    for (const auto& read : reads) {
      client().core().GetRows(client().table(), keys, 100ms, read.MakeCallback());
      world().RunFor(400us);
    }
    ASSERT_LT(TimeWrite(client()), 100ms);
    for (const auto& read : reads) ASSERT_THAT(read.Await(world()), IsOk());
  }
  EXPECT_GT(std::ranges::count(client().ListTablets(), node.name() + ":7051",
                               &TabletLocation::leader_address),
            0);
}

TEST_F(RoutingTest, ClockThatJumpedAndWasForgottenDoesNotStopAClient) {
  simulation::SimulatedNode& node = GetNode(LocateId(0).leader_address);
  world().network().Partition({node.name(), client().name()});
  world().network().SetLinkBlocked(node.name(), client().name(), false);
  world().network().SetLinkBlocked(client().name(), node.name(), false);
  node.Crash(CrashKind::kKill);
  node.clock().SetWallSkew(1h);
  node.Start();
  EXPECT_THAT(client().GetRows({0}, 3s), HasError(StatusCode::kUnavailable, "timed out"));
  node.Crash(CrashKind::kPowerLoss);
  node.clock().SetWallSkew(0s);
  world().network().Heal();
  EXPECT_LT(TimeWrite(client()), 1s);
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 500, 2));
}

TEST_F(RoutingTest, ConnectionResetDoesNotWaitForAnElection) {
  const auto write = client().StartWrite(Operation::kIncrement, MakeRows(MakePairs(0, 500, 1)));
  world().RunFor(200us);
  const Duration start = world().now();
  world().network().ResetConnections(client().name(), /*percent=*/50);
  EXPECT_THAT(write.Await(world()), IsOk());
  EXPECT_LT(world().now() - start, 100ms);
}

TEST_F(RoutingTest, UnreachableLeaderIsCalledThroughARelayUntilItsLinkHeals) {
  simulation::SimulatedNode& leader = GetNode(LocateId(0).leader_address);
  world().network().SetLinkBlocked(client().name(), leader.name(), true);
  EXPECT_LT(TimeWrite(client()), 100ms);
  EXPECT_LT(TimeWrite(client()), 20ms);
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 500, 3));
  EXPECT_EQ(client().GetCounter("relays_selected_total"), 1);
  world().network().Heal();
  const auto write_for_five_seconds = [&] {
    for (int count = 0; count < 50; ++count) world().RunFor(100ms - TimeWrite(client()));
  };
  write_for_five_seconds();
  const int64_t probe_count = client().GetCounter("server_probes_total");
  write_for_five_seconds();
  EXPECT_EQ(client().GetCounter("server_probes_total"), probe_count);
  EXPECT_EQ(leader.metrics().GetMetric("server_degradations_total").value(), 0);
}

// Pauses around the suspicion timeout end while the elections run, so the old leader wins some.
TEST_F(RoutingTest, HedgeIsNotHeldForALeaderThatIsElectedAgain) {
  for (int index = 0; index < 40; ++index) {
    simulation::SimulatedNode& leader = GetNode(LocateId(index).leader_address);
    for (int count = 0; count < 5; ++count) world().RunFor(50ms - TimeWrite(client()));
    const auto write = client().StartWrite(Operation::kUpsert, MakeRows(MakePairs(0, 500)), 400ms);
    leader.Pause();
    world().RunFor(25ms + index * 500us);
    leader.Resume();
    ASSERT_THAT(write.Await(world()), IsOk()) << index;
    world().RunFor(20s);
  }
}

TEST_F(RoutingTest, HedgeLeavesAVoterThatHasBeenRemoved) {
  TestClient& stale = OpenOtherClient();
  const TabletLocation tablet = LocateId(0);
  const std::string& first_follower =
      tablet.voter_addresses[tablet.voter_addresses[0] == tablet.leader_address ? 1 : 0];
  GetNode(first_follower).Pause();
  world().RunFor(kRepairDelay + 10s);
  GetNode(first_follower).Resume();
  world().RunFor(2s);
  TimeWrite(client());
  GetNode(tablet.leader_address).Crash(CrashKind::kPowerLoss);
  world().RunFor(2s);
  EXPECT_LT(TimeWrite(stale), 200ms);
}

TEST_F(RoutingTest, UnavailableTabletCostsFewRequests) {
  const TabletLocation tablet = LocateId(0);
  const std::string& follower =
      tablet.voter_addresses[tablet.voter_addresses[0] == tablet.leader_address ? 1 : 0];
  world().network().Partition({GetNode(tablet.leader_address).name()});
  world().network().Partition({GetNode(follower).name()});
  const int64_t request_count = client().GetCounter("tserver_requests_total");
  EXPECT_THAT(client().GetRows({0}, 20s), HasError(StatusCode::kUnavailable, "timed out"));
  EXPECT_LT(client().GetCounter("tserver_requests_total") - request_count, 30);
  world().network().Heal();
  EXPECT_LT(TimeWrite(client()), 1s);
}

TEST_F(RoutingTest, CachedTabletsWorkWithEveryMasterDown) {
  TestClient& other = OpenOtherClient();
  const std::string leader = LocateId(0).leader_address;
  CrashMasters();
  GetNode(leader).Crash(CrashKind::kKill);
  TimeWrite(other);
  EXPECT_EQ(other.GetAmount(0), 2);
  EXPECT_EQ(other.ScanSorted().value(), MakePairs(0, 500, 2));
  EXPECT_THAT(other.OpenTable(), HasError(StatusCode::kUnavailable, "master0:7051"));
}

TEST_F(RoutingTest, MasterWithoutAMajorityStillGivesLocations) {
  TestClient& other = OpenOtherClient({.lookup_tablet_count = 3});
  GetNode(master_addresses()[0]).Crash(CrashKind::kKill);
  GetNode(master_addresses()[1]).Crash(CrashKind::kKill);
  TimeWrite(other);
}

TEST_F(RoutingTest, ConcurrentMissesShareLookups) {
  TestClient& other = OpenOtherClient({.lookup_tablet_count = 20});
  std::vector<Pending<absl::StatusOr<GetResult>>> reads(500);
  for (int64_t id = 0; id < 500; ++id) {
    other.core().GetRows(other.table(), {{id}}, 60s, reads[id].MakeCallback());
  }
  for (const auto& read : reads) EXPECT_TRUE(read.Await(world()).value().rows[0].has_value());
  EXPECT_LE(other.GetCounter("location_lookups_total"), 6);
}

TEST_F(RoutingTest, EveryMasterServesLookups) {
  for (int index = 0; index < 20; ++index) OpenOtherClient();
  for (const std::string& address : master_addresses()) {
    EXPECT_GT(GetNode(address).metrics().GetMetric("master_location_requests_total").value(), 1);
  }
}

TEST_F(RoutingTest, OpeningPrefetchesEveryPage) {
  TableDefinition definition = DefineHashTable(130);
  definition.name = "wide";
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  CrashMasters();
  EXPECT_THAT(client().Write(Operation::kInsert, MakePairs(0, 2000), 5s), IsOk());
}

TEST_F(RoutingTest, ClientOfOneRangeLooksUpOnlyItsGroupOfRanges) {
  TableDefinition definition = DefineRangeTable();
  definition.name = "hourly";
  definition.hash_bucket_count = 8;
  definition.range_bounds = MakeRange(0, 2000);
  definition.range_splits.clear();
  for (int64_t id = 100; id < 2000; id += 100) definition.range_splits.push_back({id});
  ASSERT_THAT(client().CreateTable(definition), IsOk());
  TestClient& writer = AddClient({.lookup_tablet_count = 64});
  ASSERT_THAT(writer.OpenTable("hourly"), IsOk());
  ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(1900, 2000)), IsOk());
  EXPECT_EQ(writer.GetCounter("location_lookups_total"), 1);
  ASSERT_THAT(writer.Write(Operation::kInsert, MakePairs(500, 600)), IsOk());
  EXPECT_EQ(writer.GetCounter("location_lookups_total"), 2);
  EXPECT_EQ(writer.ScanSorted().value().size(), 200);
  EXPECT_EQ(writer.GetCounter("location_lookups_total"), 10);
}

TEST_F(RoutingTest, ScanNeedsNoSecondConfirmationRound) {
  EXPECT_EQ(client().ScanSorted().value(), MakePairs(0, 500, 1));
  for (int64_t id = 0; id < 40; ++id) {
    Metrics& metrics = GetNode(LocateId(id).leader_address).metrics();
    EXPECT_EQ(metrics.GetMetric("scan_tablet_fences_total").value(), 0);
  }
}

TEST_F(RoutingTest, FindsATabletWhoseCachedReplicasAreAllGone) {
  TestClient& stale = OpenOtherClient();
  for (const std::string& address : LocateId(0).voter_addresses) {
    simulation::SimulatedNode& node = GetNode(address);
    node.Crash(CrashKind::kKill);
    node.disk().Wipe();
    node.Start();
    world().RunFor(20s);
  }
  EXPECT_EQ(stale.GetAmount(0), 1);
}

TEST_F(RoutingTest, DdlSurvivesTheLossOfTheLeaderMaster) {
  const ClusterHealth health = client().CheckCluster();
  Pending<absl::Status> alteration;
  client().core().AlterTable(client().table(), {.columns = {.add_columns = {MakeColumn("extra")}}},
                             60s, alteration.MakeCallback());
  world().RunFor(2ms);
  GetNode(health.status.leader_master).Crash(CrashKind::kPowerLoss);
  EXPECT_THAT(alteration.Await(world()), IsOk());
  EXPECT_EQ(client().table().GetDescription()->schema->column_count(), 3);
}

}  // namespace
}  // namespace nyala::client
