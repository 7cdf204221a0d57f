// Scenarios on simulated hosts. All durations are simulated time.
#include <gtest/gtest.h>

#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;

HostOptions MakeSmallLogOptions() {
  return {.log_file_bytes = 4 * kKiB, .max_log_bytes = 32 * kKiB, .copy_chunk_bytes = 1 * kKiB};
}

std::vector<std::string> ListFiles(ListCluster& cluster, size_t server, const std::string& path) {
  return cluster.GetNode(server).disk().ListDirectory(path).value();
}

TEST(HostTest, IdleGroupsNeitherSyncNorElect) {
  ListCluster cluster(3);
  cluster.CreateTablets(300, /*spreads_leaders=*/true);
  cluster.world().RunFor(3s);
  const uint64_t sync_count = cluster.GetNode(0).disk().sync_count();
  cluster.world().RunFor(120s);
  EXPECT_EQ(cluster.GetNode(0).disk().sync_count(), sync_count);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 300);
  EXPECT_EQ(cluster.GetNode(0).metrics().GetMetric("elections_won_total").value(), 100);
}

TEST(HostTest, IdlePeerIsNotSuspectedInABriefPauseButSoonAfterALoss) {
  ListCluster cluster(3);
  cluster.CreateTablets(20);
  cluster.world().RunFor(10s);
  // The pauses begin in each part of the idle heartbeat interval.
  for (int index = 0; index < 20; ++index) {
    cluster.GetNode(0).Pause(/*freeze_clock=*/false);
    cluster.world().RunFor(280ms);
    cluster.GetNode(0).Resume();
    cluster.world().RunFor(730ms);
  }
  EXPECT_EQ(cluster.GetCounter("peer_suspicions_total"), 0);
  cluster.GetNode(0).Pause(/*freeze_clock=*/false);
  EXPECT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 600ms));
}

TEST(HostTest, ElectionsAfterAKillShareSyncsAndNeedNoTimeout) {
  ListCluster cluster(3);
  cluster.CreateTablets(300);
  cluster.world().RunFor(1s);
  const uint64_t sync_count = cluster.GetNode(1).disk().sync_count();
  cluster.GetNode(0).Crash(CrashKind::kKill);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 100ms));
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 600);
  EXPECT_LT(cluster.GetNode(1).disk().sync_count() - sync_count, 10);
}

TEST(HostTest, SilentLeaderIsReplacedAndCannotConfirmReadsAfterResuming) {
  ListCluster cluster(3);
  cluster.CreateTablets(20);
  cluster.GetNode(0).Pause(/*freeze_clock=*/true);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 600ms));
  cluster.AppendToAll(20);
  cluster.world().RunFor(15s);

  cluster.GetNode(0).Resume();
  Replica& deposed = *cluster.GetHost(0).FindReplica(kTablet);
  ASSERT_TRUE(deposed.IsReadyLeader());
  std::optional<absl::Status> outcome;
  deposed.ConfirmRead([&](const absl::StatusOr<LogIndex>& index) { outcome = index.status(); });
  ASSERT_TRUE(WaitForConvergence(cluster, 3s));
  EXPECT_TRUE(absl::IsUnavailable(outcome.value()));
  EXPECT_GT(cluster.GetCounter("entries_read_from_log_total"), 0);
  EXPECT_EQ(cluster.GetCounter("copies_started_total"), 0);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 40);
}

TEST(HostTest, FollowerWithLateTimersDoesNotDelayTheReplacementOfASilentLeader) {
  for (const size_t late_server : {1, 2}) {
    ListCluster cluster(3);
    cluster.CreateTablets(20);
    cluster.GetNode(0).Pause();
    for (Duration elapsed{}; elapsed < 800ms; elapsed += 80ms) {
      cluster.GetNode(late_server).Pause();
      cluster.world().RunFor(75ms);
      cluster.GetNode(late_server).Resume();
      cluster.world().RunFor(5ms);
    }
    EXPECT_TRUE(cluster.HasAllLeaders(0)) << "late_server " << late_server;
  }
}

TEST(HostTest, LeaderThatOnlyOneFollowerCannotHearIsNotSuspectedByTheOther) {
  ListCluster cluster(3);
  cluster.CreateTablets(20);
  cluster.world().network().SetLinkBlocked(cluster.GetNode(0).name(), cluster.GetNode(1).name(),
                                           true);
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.GetHost(1).ListSuspectPeers().size(), 1);
  EXPECT_TRUE(cluster.GetHost(2).ListSuspectPeers().empty());
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 20);
}

TEST(HostTest, LeaderWithAHungDiskIsReplaced) {
  ListCluster cluster(3);
  cluster.CreateTablets(5);
  cluster.GetNode(0).SetDiskHanging(true);
  cluster.AppendToAll(1);
  cluster.world().RunFor(4500ms);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 5);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(0); }, 1s));
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 10);
  cluster.GetNode(0).SetDiskHanging(false);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

TEST(HostTest, LaterLeaderWritesAboveAFenceAfterEveryServerLosesPower) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  const ServerId lost_id = cluster.GetHost(0).GetServerId();
  const Timestamp fence = cluster.GetHost(0).GetHybridClock().GetTimestamp() + Duration(9s).count();
  bool is_fenced = false;
  cluster.GetLeader(kTablet).FenceTimestamp(fence,
                                            [&](const auto& index) { is_fenced = index.ok(); });
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_fenced; }));
  for (size_t server = 0; server < 3; ++server)
    cluster.GetNode(server).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(1).Start();
  cluster.GetNode(2).Start();
  for (const size_t server : {1, 2}) cluster.GetHost(server).DeclareServerLost(lost_id);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 5s));
  EXPECT_GT(cluster.GetLeader(kTablet).Propose(SharedBuffer("late"))->timestamp, fence);
}

TEST(HostTest, OneClockThatJumpsForwardDoesNotMoveTimestamps) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  cluster.GetNode(0).clock().SetWallSkew(24h);
  cluster.world().RunFor(1s);
  EXPECT_LT(cluster.GetLeader(kTablet).Propose(SharedBuffer("command"))->timestamp,
            cluster.GetNode(1).clock().GetWallTimeNanos() + Duration(1s).count());
}

TEST(HostTest, LogStaysBoundedWithADeadFollowerWhichThenGetsACopy) {
  ListCluster cluster(3, MakeSmallLogOptions());
  cluster.CreateTablets(2);
  cluster.GetNode(2).Crash(CrashKind::kPowerLoss);
  cluster.AppendToAll(1000);
  EXPECT_GT(cluster.GetCounter("log_releases_total"), 0);
  cluster.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 2);

  for (size_t server = 0; server < 3; ++server) {
    cluster.GetNode(server).Crash(CrashKind::kPowerLoss);
    cluster.GetNode(server).Start();
  }
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.FindList(2, kTablet)->commands().size(), 1000);
}

TEST(HostTest, ReplacementsOfManyTabletsShareCopies) {
  ListCluster cluster(4);
  cluster.CreateTablets(200, /*spreads_leaders=*/true);
  cluster.AppendToAll(2);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    ASSERT_TRUE(cluster.ReplaceReplica(tablet_id, cluster.GetHost(0).GetServerId(), 3).ok());
  }
  ASSERT_TRUE(
      cluster.world().RunUntil([&] { return cluster.GetHost(0).ListTablets().empty(); }, 3s));
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("copies_installed_total"), 200);
  EXPECT_LT(cluster.GetCounter("copies_started_total"), 20);
  cluster.world().RunFor(1s);
  EXPECT_TRUE(ListFiles(cluster, 0, "/data/current/extents").empty());
}

TEST(HostTest, CopiesKeepToTheByteRate) {
  ListCluster cluster(4, {.copy_bytes_per_second = 20 * kKiB, .copy_chunk_bytes = 1 * kKiB});
  cluster.CreateTablets(10);
  cluster.AppendToAll(50);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    ASSERT_TRUE(cluster.ReplaceReplica(tablet_id, cluster.GetHost(2).GetServerId(), 3).ok());
  }
  cluster.world().RunFor(2s);
  EXPECT_NEAR(cluster.GetCounter("copy_bytes_received_total"), 40 * kKiB, 4 * kKiB);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.GetHost(2).ListTablets().empty(); }));
}

TEST(HostTest, DeletedReplicaIsNotCreatedAgainInTheSameBoot) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  const proto::Configuration first =
      cluster.GetLeader(kTablet).GetStatus().committed_configuration();
  cluster.GetHost(2).DeleteExcludedReplica(kTablet, first);
  ASSERT_NE(cluster.FindList(2, kTablet), nullptr);

  cluster.GetHost(2).DeleteDroppedReplica(kTablet);
  ASSERT_TRUE(cluster.GetHost(2).CreateReplica(kTablet, first, {}).ok());
  cluster.AppendToAll(1);
  cluster.world().RunFor(10s);
  EXPECT_EQ(cluster.FindList(2, kTablet), nullptr);
}

void CreateTabletWithExtent(ListCluster& cluster) {
  cluster.CreateTablets(1);
  cluster.AppendToAll(5);
  cluster.GetLeader(kTablet).RequestCheckpoint();
  cluster.world().RunFor(1s);
}

TEST(HostTest, ScrubFindsADamagedExtentAndTheReplicaIsRestored) {
  ListCluster cluster(3);
  CreateTabletWithExtent(cluster);
  const std::vector<std::string> damaged = ListFiles(cluster, 0, "/data/current/extents");
  ASSERT_EQ(damaged.size(), 1);
  const uint64_t offset = cluster.FindList(0, kTablet)->extents().front()->location().offset;
  cluster.GetNode(0).disk().FlipBit("/data/current/extents/" + damaged[0], 8 * offset);

  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 1);
  EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 1);
  EXPECT_TRUE(cluster.HasAllLeaders(0));
  EXPECT_NE(ListFiles(cluster, 0, "/data/current/extents"), damaged);
  EXPECT_TRUE(cluster.HasConverged());
}

TEST(HostTest, ScrubTakesOnlyDataLossForCorruption) {
  ListCluster cluster(3);
  CreateTabletWithExtent(cluster);

  cluster.GetNode(0).disk().SetReadStatus(absl::ResourceExhaustedError("too many open files"));
  cluster.world().RunFor(5s);
  EXPECT_GT(cluster.GetCounter("scrub_read_failures_total"), 0);
  EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 0);

  cluster.GetNode(0).disk().SetReadStatus(absl::DataLossError("medium error"));
  cluster.world().RunFor(5s);
  EXPECT_GT(cluster.GetCounter("corrupt_replicas_total"), 0);
}

TEST(HostTest, RestoredDiskRejoinsAsANewServerAndNeverVotes) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  const ServerId old_server_id = cluster.GetHost(1).GetServerId();
  const simulation::DiskImage image = cluster.GetNode(1).disk().SaveImage();
  // Only servers 0 and 1 get the command, so 1 and 2 could elect a leader that lacks it.
  cluster.world().network().SetLinkBlocked("server0", "server2", true);
  cluster.AppendToAll(1);
  cluster.world().RunFor(200ms);
  cluster.GetNode(0).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(1).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(1).disk().RestoreImage(image);
  cluster.GetNode(1).Start();

  cluster.world().RunFor(10s);
  EXPECT_NE(cluster.GetHost(1).GetServerId(), old_server_id);
  EXPECT_EQ(cluster.FindLeader(kTablet), std::nullopt);
  EXPECT_EQ(ListFiles(cluster, 1, "/data").size(), 2);
}

proto::RecoverReplicasResponse::TabletResult RecoverOnServerZero(
    ListCluster& cluster, const std::vector<ServerId>& lost_ids) {
  proto::RecoverReplicasRequest request;
  request.add_tablet_ids(kTablet.value());
  for (const ServerId server_id : lost_ids) request.add_lost_server_ids(server_id.value());
  std::optional<proto::RecoverReplicasResponse> response;
  cluster.GetRpcClient(0).Call<proto::RecoverReplicasResponse>(
      {.address = "server0:7000"}, proto::METHOD_RECOVER_REPLICAS, request, {},
      [&](const auto& reply) { response = reply.value().message; });
  EXPECT_TRUE(cluster.world().RunUntil([&] { return response.has_value(); }));
  return response.value().results(0);
}

TEST(HostTest, ForcedRecoveryKeepsTheSurvivorsLogAndFencesTheOldMembers) {
  ListCluster cluster(4);
  cluster.CreateTablets(1);
  cluster.AppendToAll(3);
  const std::vector lost_ids = {cluster.GetHost(1).GetServerId(), cluster.GetHost(2).GetServerId()};
  EXPECT_NE(RecoverOnServerZero(cluster, lost_ids).refusal(), "");

  cluster.GetNode(1).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(2).Crash(CrashKind::kPowerLoss);
  // Another leader may have acknowledged writes between this timestamp and that of the tail.
  const Timestamp timestamp = cluster.GetLeader(kTablet).GetAppliedTimestamp();
  ASSERT_GT(cluster.GetLeader(kTablet).Propose(SharedBuffer("tail"))->timestamp, timestamp);
  cluster.world().RunFor(2s);
  EXPECT_NE(RecoverOnServerZero(cluster, {lost_ids[0]}).refusal(), "");
  const auto result = RecoverOnServerZero(cluster, lost_ids);
  EXPECT_EQ(result.refusal(), "");
  EXPECT_EQ(result.last_timestamp(), timestamp);
  EXPECT_EQ(result.uncommitted_entry_count(), 1);

  cluster.GetNode(0).Crash(CrashKind::kPowerLoss);
  for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).Start();
  cluster.world().RunFor(2s);
  EXPECT_EQ(cluster.GetCounter("data_directories_discarded_total"), 2);
  for (const size_t target : {1, 3}) {
    ASSERT_TRUE(cluster.ReplaceReplica(kTablet, ServerId(), target).ok());
    cluster.world().RunFor(2s);
  }
  ASSERT_TRUE(cluster.HasConverged());
  EXPECT_EQ(cluster.FindList(3, kTablet)->commands().size(), 4);

  ASSERT_TRUE(cluster.GetHost(2).HasQuarantinedData());
  Quarantine& quarantine = cluster.GetHost(2).GetQuarantine();
  quarantine.RemoveDirectory(std::string(quarantine.GetDirectories().front().name()));
  cluster.world().RunFor(1s);
  EXPECT_EQ(ListFiles(cluster, 2, "/data"), std::vector<std::string>{"current"});
}

TEST(HostTest, ForcedRecoveryKeepsASurvivorWhoseLogEndsWithItsOwnRemoval) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.AppendToAll(3);
  cluster.world().RunFor(1s);
  const std::vector lost_ids = {cluster.GetHost(1).GetServerId(), cluster.GetHost(2).GetServerId()};
  raft::Group& group = GetReplica(cluster, 0).GetGroupForInput();
  ASSERT_TRUE(group.ReplaceReplica(0, group.self().server_id, ServerId(), false).ok());
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return !group.GetActiveConfiguration().Contains(group.self()); }));
  cluster.GetNode(1).Crash(CrashKind::kPowerLoss);
  cluster.GetNode(2).Crash(CrashKind::kPowerLoss);
  cluster.world().RunFor(2s);

  EXPECT_EQ(RecoverOnServerZero(cluster, lost_ids).refusal(), "");
  cluster.world().RunFor(2s);
  ASSERT_NE(cluster.FindList(0, kTablet), nullptr);
  EXPECT_EQ(cluster.FindList(0, kTablet)->commands().size(), 3);
  EXPECT_EQ(cluster.FindLeader(kTablet), 0);
}

TEST(HostTest, FollowersLearnTheAddressOfALearnerFromTheLog) {
  ListCluster cluster(4);
  cluster.CreateTablets(1);
  const ServerId learner_id = cluster.GetHost(3).GetServerId();
  cluster.world().network().Partition({"server3"});
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, cluster.GetHost(2).GetServerId(), 3).ok());
  cluster.world().RunFor(1s);
  EXPECT_EQ(cluster.GetHost(1).GetServerAddress(learner_id), "server3:7000");
}

TEST(HostTest, HandOverMovesEveryLeadership) {
  ListCluster cluster(3);
  cluster.CreateTablets(50);
  cluster.world().RunFor(1s);
  bool is_done = false;
  cluster.GetHost(0).HandOverLeaderships([&] { is_done = true; });
  ASSERT_TRUE(cluster.world().RunUntil([&] { return is_done && cluster.HasAllLeaders(0); }, 100ms));
}

}  // namespace
}  // namespace nyala::replication
