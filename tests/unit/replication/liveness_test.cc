// Failure detection between simulated hosts. All durations are simulated time.
#include <gtest/gtest.h>

#include "rpc/frame_connection.h"
#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"
#include "unit/timing_dependent_check.h"

namespace nyala::replication {
namespace {

// Proposes a command to every tablet that has a leader, every 20 ms.
void RunWithTraffic(ListCluster& cluster, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
    for (const TabletId tablet_id : cluster.tablet_ids()) {
      if (!cluster.FindLeader(tablet_id)) continue;
      ASSERT_TRUE(cluster.GetLeader(tablet_id).Propose(SharedBuffer("command")).ok());
    }
    cluster.world().RunFor(20ms);
  }
}

// Server 0 leads one tablet with each of the pairs 1 and 2, 3 and 4, and so on. With `step` 1, also
// with 2 and 3.
void CreateTabletsAroundServerZero(ListCluster& cluster, size_t step) {
  for (size_t server = 1; server + 1 < cluster.server_count(); server += step) {
    cluster.CreateTablet({0, server, server + 1});
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }));
}

bool WaitForNewLeaders(ListCluster& cluster, Duration timeout) {
  return cluster.world().RunUntil([&] { return cluster.HasAllLeaders(/*excluded_server=*/0); },
                                  timeout);
}

void SetRoundTripOf30To60Milliseconds(ListCluster& cluster) {
  cluster.world().network().options().min_latency = 15ms;
  cluster.world().network().options().max_latency = 30ms;
}

void PauseServer(ListCluster& cluster, size_t server, Duration duration) {
  cluster.GetNode(server).Pause();
  cluster.world().RunFor(duration);
  cluster.GetNode(server).Resume();
}

void ExpectReplacementOfSilentLeaderWithTraffic(Duration timeout) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    ListCluster cluster(6, {}, seed);
    CreateTabletsAroundServerZero(cluster, 1);
    RunWithTraffic(cluster, 1s);
    cluster.GetNode(0).Pause();
    EXPECT_TRUE(WaitForNewLeaders(cluster, timeout)) << "seed " << seed;
  }
}

TEST(LivenessTest, SilentLeaderWithTrafficIsReplacedWithin65Milliseconds) {
  ExpectReplacementOfSilentLeaderWithTraffic(65ms);
}

TEST(LivenessTest, KnownIssueSilentLeaderWithTrafficIsNotReplacedWithin55Milliseconds) {
  RunTimingDependentCheck([] { ExpectReplacementOfSilentLeaderWithTraffic(55ms); });
}

TEST(LivenessTest, FollowersThatNoMonitorCanTellUseTheirSlowHeartbeat) {
  ListCluster cluster(13);
  CreateTabletsAroundServerZero(cluster, 2);
  RunWithTraffic(cluster, 1s);
  cluster.GetNode(0).Pause();
  EXPECT_TRUE(WaitForNewLeaders(cluster, 550ms));
}

TEST(LivenessTest, ProbeByOneFollowerReplacesAnIdleSilentLeader) {
  for (const size_t follower : {1, 2}) {
    ListCluster cluster(3);
    cluster.CreateTablets(5);
    cluster.world().RunFor(5s);
    GetReplica(cluster, follower).ProbeLeader();
    cluster.world().RunFor(5s);
    ASSERT_EQ(cluster.GetCounter("peer_suspicions_total"), 0);
    cluster.GetNode(0).Pause();
    GetReplica(cluster, follower).ProbeLeader();
    EXPECT_TRUE(WaitForNewLeaders(cluster, 55ms)) << "follower " << follower;
  }
}

TEST(LivenessTest, SuspectedFollowersCauseNoElectionAndMissNoEntry) {
  ListCluster cluster(3);
  cluster.CreateTablets(5);
  RunWithTraffic(cluster, 1s);
  cluster.GetNode(1).Pause();
  RunWithTraffic(cluster, 100ms);
  cluster.GetNode(2).Pause();
  RunWithTraffic(cluster, 100ms);
  ASSERT_EQ(cluster.GetHost(0).ListSuspectPeers().size(), 2);
  for (const size_t server : {1, 2}) cluster.GetNode(server).Resume();
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 5);
  EXPECT_EQ(cluster.GetCounter("entries_read_from_log_total"), 0);
}

TEST(LivenessTest, PauseOfAllServersCausesNoSuspicion) {
  ListCluster cluster(3);
  cluster.CreateTablets(5);
  for (const Duration pause : {25ms, 50ms, 200ms, 5000ms}) {
    RunWithTraffic(cluster, 5s);
    for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).Pause();
    cluster.world().RunFor(pause);
    for (size_t server = 0; server < 3; ++server) {
      cluster.GetNode(server).Resume();
      cluster.world().RunFor(5ms);
    }
  }
  cluster.world().RunFor(1s);
  EXPECT_EQ(cluster.GetCounter("peer_suspicions_total"), 0);
}

TEST(LivenessTest, RepeatedPausesRaiseOnlyTheTimeoutOfThatServer) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  const auto count_suspicions = [&](int pause_count) {
    const int64_t initial_count = cluster.GetCounter("peer_suspicions_total");
    for (int index = 0; index < pause_count; ++index) {
      PauseServer(cluster, 2, 150ms);
      RunWithTraffic(cluster, 1s);
    }
    return cluster.GetCounter("peer_suspicions_total") - initial_count;
  };
  EXPECT_GT(count_suspicions(5), 0);
  EXPECT_EQ(count_suspicions(30), 0);
  cluster.GetNode(0).Pause();
  EXPECT_TRUE(WaitForNewLeaders(cluster, 55ms));
}

TEST(LivenessTest, RoundTripOf30MillisecondsWithJitterCausesNoSuspicion) {
  ListCluster cluster(6);
  SetRoundTripOf30To60Milliseconds(cluster);
  CreateTabletsAroundServerZero(cluster, 1);
  for (int round = 0; round < 100; ++round) {
    RunWithTraffic(cluster, 300ms);
    GetReplica(cluster, 1).ProbeLeader();
  }
  EXPECT_EQ(cluster.GetCounter("peer_suspicions_total"), 0);
  const int64_t election_count = cluster.GetCounter("elections_started_total");
  cluster.GetNode(0).Pause();
  EXPECT_TRUE(WaitForNewLeaders(cluster, 600ms));
  EXPECT_LE(cluster.GetCounter("elections_started_total") - election_count,
            cluster.tablet_ids().size());
}

TEST(LivenessTest, PastPeriodOfLongRoundTripsDoesNotDelayRedials) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  simulation::SimulatedNetwork& network = cluster.world().network();
  simulation::SimulatedNode& node = cluster.GetNode(2);
  const simulation::NetworkOptions original_options = network.options();
  network.options().min_latency = network.options().max_latency = 600ms;
  network.ResetConnections(node.name());
  cluster.world().RunFor(30s);
  network.options() = original_options;
  cluster.world().RunFor(10s);

  // The next process of server 2 accepts connections and never answers.
  int dial_count = 0;
  const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
    node.Own(rpc::FrameConnection::Create(node.runtime(), std::move(stream)))
        .SetCallbacks({.on_frame =
                           [&](rpc::FrameType type, const SharedBuffer&) {
                             if (type == rpc::FrameType::kPeerHello) ++dial_count;
                           },
                       .on_closed = [](const absl::Status&) {}});
  };
  node.Crash(simulation::CrashKind::kKill);
  node.SetProgram(
      [&] { node.Own(node.runtime().network.Listen("server2:7000", accept_stream).value()); });
  node.Start();
  cluster.world().RunFor(30s);
  EXPECT_GE(dial_count, 2 * 15) << "each of the two peers must redial at least every 2 s";
}

// Retries and the second rank's pre-vote come before the first rank's election can end.
TEST(LivenessTest, CrossingPreVotesOnSlowLinksCostNoElectionTimeout) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    ListCluster cluster(6, {}, seed);
    SetRoundTripOf30To60Milliseconds(cluster);
    CreateTabletsAroundServerZero(cluster, 1);
    RunWithTraffic(cluster, 5s);
    cluster.GetNode(0).Pause();
    EXPECT_TRUE(WaitForNewLeaders(cluster, 600ms)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace nyala::replication
