// What a host must remember across a restart: votes, clocks, witnessed positions and extents.
#include <gtest/gtest.h>

#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;

// Writes checkpoints until every earlier record has left the logs of servers 0, 1 and 2.
void ReleaseEarlierRecords(ListCluster& cluster) {
  cluster.world().RunFor(1s);
  for (int round = 0; round < 100; ++round) {
    for (size_t server = 0; server < 3; ++server) GetReplica(cluster, server).RequestCheckpoint();
    cluster.world().RunFor(20ms);
  }
  ASSERT_GT(cluster.GetCounter("log_releases_total"), 6);
}

TEST(DurabilityTest, VoteSurvivesAPowerLossInItsRecordAndInACheckpoint) {
  ListCluster cluster(3, {.log_file_bytes = 1 * kKiB});
  // Without server 2, the leader needs the vote of server 1.
  cluster.world().network().Partition({"server2"});
  cluster.CreateTablets(1);
  cluster.world().network().Heal();
  cluster.world().RunFor(3s);
  for (const bool is_released : {false, true}) {
    if (is_released) ReleaseEarlierRecords(cluster);
    const raft::HardState expected = GetReplica(cluster, 1).group().hard_state();
    ASSERT_TRUE(expected.has_voted);
    RestartAfterPowerLoss(cluster, {1});
    EXPECT_EQ(GetReplica(cluster, 1).group().term(), expected.term);
    EXPECT_TRUE(GetReplica(cluster, 1).group().hard_state().has_voted);
  }
}

TEST(DurabilityTest, TimestampsRiseAfterARestartWithNoEntryInTheLogAndEarlierClocks) {
  ListCluster cluster(3, {.log_file_bytes = 1 * kKiB});
  cluster.CreateTablets(1);
  const Timestamp timestamp = cluster.GetLeader(kTablet).Propose(SharedBuffer("first"))->timestamp;
  ReleaseEarlierRecords(cluster);
  for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).clock().SetWallSkew(-1h);
  RestartAfterPowerLoss(cluster, {0, 1, 2});
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }));
  EXPECT_GT(cluster.GetLeader(kTablet).Propose(SharedBuffer("second"))->timestamp, timestamp);
}

TEST(DurabilityTest, FenceIsNotConfirmedBeforeItsClockBoundIsSynced) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.GetNode(1).SetDiskHanging(true);
  bool is_fenced = false;
  cluster.GetLeader(kTablet).FenceTimestamp(
      cluster.GetHost(0).GetHybridClock().GetTimestamp() + Duration(9s).count(),
      [&](const auto& index) { is_fenced = index.ok(); });
  cluster.world().RunFor(500ms);
  EXPECT_FALSE(is_fenced);
  cluster.GetNode(1).SetDiskHanging(false);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return is_fenced; }, 1s));
}

TEST(DurabilityTest, FenceWithinTheClockBoundWaitsForAnUncommittedCommand) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  Replica& leader = cluster.GetLeader(kTablet);
  int fence_count = 0;
  const auto count_fence = [&](const auto& index) { fence_count += index.ok() ? 1 : 0; };
  leader.FenceTimestamp(cluster.GetHost(0).GetHybridClock().GetTimestamp(), count_fence);
  cluster.world().RunFor(100ms);

  for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).SetDiskHanging(true);
  leader.FenceTimestamp(leader.Propose(SharedBuffer("command"))->timestamp, count_fence);
  cluster.world().RunFor(100ms);
  EXPECT_EQ(fence_count, 1);
  for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).SetDiskHanging(false);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return fence_count == 2; }));
  EXPECT_EQ(cluster.FindList(0, kTablet)->commands().size(), 1);
}

TEST(DurabilityTest, LeaderThatMissedAFenceLearnsItFromItsVoter) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  cluster.world().network().SetLinkBlocked("server0", "server1", true);
  const Timestamp fence = cluster.GetHost(0).GetHybridClock().GetTimestamp() + Duration(9s).count();
  bool is_fenced = false;
  cluster.GetLeader(kTablet).FenceTimestamp(fence,
                                            [&](const auto& index) { is_fenced = index.ok(); });
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_fenced; }));
  cluster.GetNode(0).Crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.FindLeader(kTablet) == 1; }, 5s));
  EXPECT_GT(cluster.GetLeader(kTablet).Propose(SharedBuffer("late"))->timestamp, fence);
}

TEST(DurabilityTest, RestartedWitnessKeepsARestoredDiskFromEverServing) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  const ServerId old_server_id = cluster.GetHost(1).GetServerId();
  const simulation::DiskImage image = cluster.GetNode(1).disk().SaveImage();
  cluster.AppendToAll(1);
  cluster.world().RunFor(2s);
  cluster.GetNode(1).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(1).disk().RestoreImage(image);
  RestartAfterPowerLoss(cluster, {0, 2});
  cluster.world().RunFor(2s);

  cluster.GetNode(1).Start();
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return cluster.GetNode(1).is_running() && cluster.GetHost(1).IsActive(); }));
  EXPECT_NE(cluster.GetHost(1).GetServerId(), old_server_id);
}

TEST(DurabilityTest, EmptyDiskAtTheOldAddressHelpsNoStaleReplicaToWin) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.AppendToAll(1);
  cluster.GetNode(0).Crash(CrashKind::kKill);
  cluster.GetNode(1).Crash(CrashKind::kKill);
  cluster.GetNode(1).disk().Wipe();
  cluster.GetNode(1).Start();
  cluster.GetNode(2).Start();
  EXPECT_FALSE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));

  cluster.GetNode(0).Start();
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.FindList(2, kTablet)->commands().size(), 1);
}

// Runs `start_step` on server 1, whose replica has an extent, and crashes that server before each
// of the file operations that follow. A checkpoint whose extents are gone would make it restart as
// a new server.
void CrashBeforeEachFileOperation(absl::FunctionRef<void(ListCluster&)> start_step,
                                  absl::FunctionRef<void(ListCluster&)> check_outcome) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    bool has_crashed = true;
    for (uint64_t operation_count = 1; has_crashed; ++operation_count) {
      SCOPED_TRACE(absl::StrCat("seed ", seed, ", operation ", operation_count));
      ListCluster cluster(3, {}, seed);
      // Without server 2, the leader needs the vote of server 1.
      cluster.world().network().Partition({"server2"});
      cluster.CreateTablets(1);
      cluster.AppendToAll(3);
      cluster.world().RunFor(200ms);
      GetReplica(cluster, 1).RequestCheckpoint();
      cluster.world().RunFor(1s);
      const ServerId server_id = cluster.GetHost(1).GetServerId();

      simulation::SimulatedNode& node = cluster.GetNode(1);
      node.CrashBeforeFileOperation(operation_count,
                                    seed % 2 == 0 ? CrashKind::kKill : CrashKind::kPowerLoss);
      start_step(cluster);
      has_crashed = cluster.world().RunUntil([&] { return !node.is_running(); }, 2s);
      node.disk().RunBeforeOperation(1, nullptr);
      if (has_crashed) node.Start();
      ASSERT_EQ(cluster.GetHost(1).GetServerId(), server_id);
      check_outcome(cluster);
    }
  }
}

TEST(DurabilityTest, CopyInPlaceKeepsTheOldDataAndTheVoteUntilItIsDurable) {
  CrashBeforeEachFileOperation(
      [](ListCluster& cluster) {
        GetReplica(cluster, 1).ReportCorruption(absl::DataLossError("injected"));
      },
      [](ListCluster& cluster) {
        EXPECT_TRUE(GetReplica(cluster, 1).group().hard_state().has_voted);
        EXPECT_EQ(cluster.FindList(1, kTablet)->commands().size(), 3);
      });
}

TEST(DurabilityTest, DeletedReplicaKeepsItsExtentsUntilTheDeletionIsDurable) {
  CrashBeforeEachFileOperation(
      [](ListCluster& cluster) { cluster.GetHost(1).DeleteDroppedReplica(kTablet); },
      [](ListCluster& cluster) {
        const ListStateMachine* list = cluster.FindList(1, kTablet);
        EXPECT_TRUE(list == nullptr || list->commands().size() == 3);
      });
}

}  // namespace
}  // namespace nyala::replication
