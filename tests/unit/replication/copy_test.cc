// Copies, and the deletions that follow them.
#include <gtest/gtest.h>

#include "proto/replica_storage.pb.h"
#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;

// A copy of 50 commands takes 5 s.
HostOptions MakeSlowCopyOptions() {
  return {.copy_bytes_per_second = 2 * kKiB, .copy_chunk_bytes = 512};
}

void StartMoves(ListCluster& cluster, size_t old_server, size_t new_server) {
  const ServerId old_server_id = cluster.GetHost(old_server).GetServerId();
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    ASSERT_TRUE(cluster.ReplaceReplica(tablet_id, old_server_id, new_server).ok());
  }
}

// Proposes incompressible commands of 1 KiB, which are stored only in the log and in extents.
void AppendToExtents(ListCluster& cluster, TabletId tablet_id, uint64_t byte_count) {
  for (uint64_t proposed_bytes = 0; proposed_bytes < byte_count; proposed_bytes += kKiB) {
    std::string command(kKiB, '\0');
    for (char& byte : command) byte = static_cast<char>(cluster.world().random().GenerateUint64());
    ASSERT_TRUE(cluster.GetLeader(tablet_id).Propose(SharedBuffer("<extent only>" + command)).ok());
    cluster.world().RunFor(10ms);
  }
}

TEST(CopyTest, QueuedCopiesRunOneAtATimeAndOutlastTheLearnerTimeout) {
  HostOptions options = MakeSlowCopyOptions();
  options.max_concurrent_copies = 1;
  options.max_tablets_per_copy = 1;
  options.group.learner_timeout = 2s;
  ListCluster cluster(4, options);
  cluster.CreateTablets(16);
  cluster.AppendToAll(50);
  StartMoves(cluster, 2, 3);
  while (!cluster.GetHost(2).ListTablets().empty()) {
    cluster.world().RunFor(500ms);
    ASSERT_LT(cluster.world().now(), 120s);
    ASSERT_LE(cluster.GetCounter("copies_started_total"),
              cluster.GetCounter("copies_installed_total") + 1);
  }
  EXPECT_GT(cluster.world().now(), 60s);
  EXPECT_EQ(cluster.GetCounter("copies_started_total"), 16);
  EXPECT_EQ(cluster.GetCounter("replacements_cancelled_total"), 0);
}

TEST(CopyTest, ReplicaThatIsReadableAgainAppliesAfterItsCopyWasPostponed) {
  HostOptions options = MakeSlowCopyOptions();
  options.max_concurrent_copies = 1;
  options.max_bytes_per_copy = 1;
  ListCluster cluster(3, options);
  cluster.CreateTablets(3);
  cluster.AppendToAll(100);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    for (size_t server = 0; server < cluster.server_count(); ++server) {
      cluster.GetHost(server).FindReplica(tablet_id)->RequestCheckpoint();
    }
  }
  cluster.world().RunFor(2s);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    cluster.GetHost(1).FindReplica(tablet_id)->ReportCorruption(absl::DataLossError("injected"));
  }
  cluster.world().RunFor(8s);
  ASSERT_EQ(cluster.GetCounter("cleared_corruptions_total"), 3);
  cluster.AppendToAll(1);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

TEST(CopyTest, IdleServerCopiesSmallTabletsWithoutPauses) {
  ListCluster cluster(4, {});
  cluster.CreateTablets(250);
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(500ms);
  EXPECT_EQ(cluster.GetCounter("copies_installed_total"), 250);
  EXPECT_TRUE(WaitForConvergence(cluster, 1s));
}

TEST(CopyTest, SaturatedServerWithLongRoundTripsKeepsItsShareOfCopies) {
  ListCluster cluster(4, {});
  cluster.CreateTablets(250);
  cluster.GetNode(3).executor().SetBusyPercent(100);
  for (size_t server = 0; server < 3; ++server) {
    cluster.world().network().SetLinkImpairment(cluster.GetNode(server).name(),
                                                cluster.GetNode(3).name(), {.delay = 100ms});
  }
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(2s);
  EXPECT_EQ(cluster.GetCounter("copies_installed_total"), 250);
}

// Offers 200 kB/s of writes until the replica on server 2 has moved over a link of 100 kB/s.
void MoveUnderWritesThatAreFasterThanTheLink(ListCluster& cluster, Duration timeout,
                                             const std::string& prefix = "") {
  const TabletId tablet_id = cluster.tablet_ids().front();
  cluster.GetNode(3).SetCapacity({.link = {.per_mib = 10s}});
  StartMoves(cluster, 2, 3);
  while (!cluster.GetHost(2).ListTablets().empty()) {
    ASSERT_LT(cluster.world().now(), timeout);
    if (cluster.HasAllLeaders() && !cluster.GetLeader(tablet_id).IsThrottled()) {
      std::string command = prefix;
      while (command.size() < 200)
        absl::StrAppend(&command, cluster.world().random().GenerateUint64());
      ASSERT_TRUE(cluster.GetLeader(tablet_id).Propose(SharedBuffer(command)).ok());
    }
    cluster.world().RunFor(1ms);
  }
}

TEST(CopyTest, LearnerCatchesUpWithWritesThatAreFasterThanItsLink) {
  ListCluster cluster(4, {.peer_window_bytes = 4 * kKiB});
  cluster.CreateTablets(1);
  ASSERT_NO_FATAL_FAILURE(MoveUnderWritesThatAreFasterThanTheLink(cluster, 60s));
  EXPECT_GT(cluster.GetCounter("catch_up_throttled_rounds_total"), 0);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

// The leader applies further entries during each read of its log.
TEST(CopyTest, CatchUpReadsNoEntryThatIsAppliedDuringItsLastRead) {
  ListCluster cluster(4, MakeSlowCopyOptions());
  cluster.CreateTablets(1);
  cluster.AppendToAll(10);
  StartMoves(cluster, 2, 3);
  const simulation::SimulatedWorld& world = cluster.world();
  cluster.GetNode(0).executor().SetMaxWorkDelay(50ms);
  int read_count = 0;
  for (int64_t entry_count = 0; !cluster.GetHost(2).ListTablets().empty();) {
    ASSERT_LT(world.now(), 30s);
    ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer("<extent only>")).ok());
    cluster.world().RunFor(1ms);
    const int64_t total_count = cluster.GetCounter("entries_read_from_log_total");
    if (std::exchange(entry_count, total_count) != total_count) ++read_count;
  }
  EXPECT_EQ(read_count, 1);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

HostOptions MakeRepeatedCopyOptions(uint64_t max_log_bytes) {
  return {.log_file_bytes = 8 * kKiB,
          .max_log_bytes = max_log_bytes,
          .peer_window_bytes = 4 * kKiB,
          .copy_chunk_bytes = 4 * kKiB,
          .max_bytes_per_copy = 16 * kKiB};
}

void ExpectRepeatedCopiesToGain(ListCluster& cluster, Duration timeout, const std::string& prefix) {
  ASSERT_NO_FATAL_FAILURE(MoveUnderWritesThatAreFasterThanTheLink(cluster, timeout, prefix));
  EXPECT_GT(cluster.GetCounter("copies_installed_in_place_total"), 0);
  EXPECT_GT(cluster.GetCounter("copy_throttled_chunks_total"), 0);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

TEST(CopyTest, RepeatedCopiesGainOnWritesThatOutrunTheLog) {
  ListCluster cluster(4, MakeRepeatedCopyOptions(1 * kMiB));
  cluster.CreateTablets(1);
  const std::string prefix = "<extent only>";
  ASSERT_TRUE(
      cluster.GetLeader(kTablet).Propose(SharedBuffer(prefix + std::string(kMiB, 'x'))).ok());
  cluster.AppendToAll(1);
  ExpectRepeatedCopiesToGain(cluster, 200s, prefix);
}

// The state of a list grows with each command, and exceeds what the link carries in an RPC timeout.
TEST(CopyTest, CopyOfAGrowingStateGainsOnTheWrites) {
  ListCluster cluster(4, MakeRepeatedCopyOptions(64 * kKiB));
  cluster.CreateTablets(1);
  cluster.AppendToAll(1000);
  ASSERT_NO_FATAL_FAILURE(MoveUnderWritesThatAreFasterThanTheLink(cluster, 60s));
  EXPECT_EQ(cluster.GetCounter("copy_failures_total"), 0);
  EXPECT_GT(cluster.GetCounter("catch_up_throttled_rounds_total"), 0);
  EXPECT_TRUE(WaitForConvergence(cluster));
}

// A tablet of 40 extents, whose copy to server 3 takes 10 s and has received most of them.
class InterruptedCopyTest : public testing::Test {
 protected:
  static constexpr int64_t kExtentBytes = 16 * kKiB;
  static constexpr int64_t kTabletBytes = 40 * kExtentBytes;

  void SetUp() override {
    cluster_.CreateTablets(1);
    for (int64_t bytes = 0; bytes < kTabletBytes; bytes += kExtentBytes) {
      std::string command = absl::StrCat("<extent only>", bytes);
      command.resize(kExtentBytes);
      ASSERT_TRUE(cluster_.GetLeader(kTablet).Propose(SharedBuffer(command)).ok());
      cluster_.world().RunFor(300ms);
      for (size_t server = 0; server < 3; ++server)
        GetReplica(cluster_, server).RequestCheckpoint();
      cluster_.world().RunFor(100ms);
    }
    StartMoves(cluster_, 2, 3);
    ASSERT_TRUE(
        cluster_.world().RunUntil([&] { return GetReceivedBytes() > kTabletBytes * 3 / 4; }));
  }

  int64_t GetReceivedBytes() { return cluster_.GetCounter("copy_bytes_received_total"); }

  void WaitForMove() {
    ASSERT_TRUE(
        cluster_.world().RunUntil([&] { return cluster_.FindList(3, kTablet) != nullptr; }, 30s));
    EXPECT_EQ(cluster_.GetCounter("replacements_cancelled_total"), 0);
    std::string bytes;
    for (const storage::ExtentRef& extent : cluster_.FindList(3, kTablet)->extents()) {
      std::string extent_bytes(extent->location().size, '\0');
      ASSERT_TRUE(extent->Read(0, extent_bytes, CacheMode::kRandom).ok());
      EXPECT_TRUE(extent_bytes.starts_with(absl::StrCat("<extent only>", bytes.size())));
      bytes += extent_bytes;
    }
    EXPECT_EQ(std::ssize(bytes), kTabletBytes);
  }

  ListCluster cluster_{5,
                       {.copy_bytes_per_second = 64 * kKiB,
                        .copy_chunk_bytes = 4 * kKiB,
                        .max_bytes_per_copy = 8 * kKiB}};
};

TEST_F(InterruptedCopyTest, ResumesWithinAnExtentAfterAPartition) {
  cluster_.world().network().Partition({"server3"});
  cluster_.world().RunFor(3s);
  cluster_.world().network().Heal();
  ASSERT_NO_FATAL_FAILURE(WaitForMove());
  EXPECT_EQ(GetReceivedBytes(), kTabletBytes);
}

TEST_F(InterruptedCopyTest, ResumesAfterARestartOfAllSources) {
  RestartAfterPowerLoss(cluster_, {0, 1, 2});
  ASSERT_NO_FATAL_FAILURE(WaitForMove());
  EXPECT_GT(cluster_.GetCounter("copy_failures_total"), 0);
  EXPECT_LT(GetReceivedBytes(), kTabletBytes + 3 * kExtentBytes);
  ASSERT_TRUE(WaitForConvergence(cluster_));
  RestartAfterPowerLoss(cluster_, {3});
  EXPECT_TRUE(WaitForConvergence(cluster_));
  EXPECT_EQ(cluster_.GetCounter("corrupt_replicas_total"), 0);
}

TEST_F(InterruptedCopyTest, TakesAnotherSourceIfTheFirstDoesNotReturn) {
  cluster_.GetNode(2).Crash(CrashKind::kPowerLoss);
  ASSERT_NO_FATAL_FAILURE(WaitForMove());
  EXPECT_GT(cluster_.GetCounter("copy_failures_total"), 0);
}

TEST(CopyTest, WritesToAnotherTabletDoNotMakeACopyRepeat) {
  HostOptions options = MakeSlowCopyOptions();
  options.log_file_bytes = 8 * kKiB;
  options.max_log_bytes = 128 * kKiB;
  ListCluster cluster(4, options);
  cluster.CreateTablets(2);
  cluster.AppendToAll(50);
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, cluster.GetHost(2).GetServerId(), 3).ok());
  while (cluster.GetHost(2).FindReplica(kTablet) != nullptr) {
    ASSERT_LT(cluster.world().now(), 30s);
    std::string command = "<extent only>";
    while (command.size() < 32 * kKiB) {
      absl::StrAppend(&command, cluster.world().random().GenerateUint64());
    }
    ASSERT_TRUE(cluster.GetLeader(TabletId(2)).Propose(SharedBuffer(command)).ok());
    cluster.AppendToAll(1);
    cluster.world().RunFor(100ms);
  }
  EXPECT_EQ(cluster.GetCounter("copies_installed_total"), 1);
}

TEST(CopyTest, LaggingReplicaGetsOnlyTheExtentsThatItLacks) {
  ListCluster cluster(4, {.log_file_bytes = 8 * kKiB, .max_retained_entry_count = 4});
  cluster.CreateTablets(1);
  cluster.AppendToAll(2000);
  const ServerId lost_server_id = cluster.GetHost(2).GetServerId();
  cluster.GetNode(2).Crash(CrashKind::kKill);
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, lost_server_id, 3).ok());
  ASSERT_TRUE(WaitForConvergence(cluster));
  // With two of four servers down, the witnesses would have no quorum.
  cluster.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster));
  const int64_t whole_bytes = cluster.GetCounter("copy_bytes_received_total");
  cluster.GetNode(3).Pause();
  cluster.AppendToAll(400);
  cluster.world().RunFor(5s);
  cluster.GetNode(3).Resume();
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 1);
  EXPECT_LT(cluster.GetCounter("copy_bytes_received_total") - whole_bytes, whole_bytes / 4);
}

TEST(CopyTest, SourceWithoutAFreeSlotRefusesAtOnceAndIsAskedAgain) {
  HostOptions options = MakeSlowCopyOptions();
  options.max_concurrent_copies = 1;
  options.group.learner_timeout = 2s;
  ListCluster cluster(6, options);
  cluster.CreateTablets(3);
  cluster.AppendToAll(50);
  const ServerId lost_server_id = cluster.GetHost(2).GetServerId();
  cluster.GetNode(2).Crash(CrashKind::kKill);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    ASSERT_TRUE(cluster.ReplaceReplica(tablet_id, lost_server_id, 2 + tablet_id.value()).ok());
  }
  cluster.world().RunFor(3s);
  // The leader is the only source that the three receivers know.
  EXPECT_GT(cluster.GetCounter("copies_started_total"), 3);
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("copy_failures_total"), 0);
  EXPECT_EQ(cluster.GetCounter("replacements_cancelled_total"), 0);
}

TEST(CopyTest, IsOneCutAndInvisibleUntilCompleteWhileTheSourceWritesAndElects) {
  ListCluster cluster(4, MakeSlowCopyOptions());
  cluster.CreateTablets(1);
  cluster.AppendToAll(50);
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(1s);
  ASSERT_GT(cluster.GetCounter("copy_bytes_received_total"), 0);
  ASSERT_TRUE(GetReplica(cluster, 0)
                  .GetGroupForInput()
                  .TransferLeadership(cluster.GetHost(1).GetServerId()));
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(0); }));
  for (int round = 0; round < 10; ++round) {
    cluster.AppendToAll(1);
    for (size_t server = 0; server < 3; ++server) GetReplica(cluster, server).RequestCheckpoint();
    cluster.world().RunFor(100ms);
    ASSERT_EQ(cluster.FindList(3, kTablet), nullptr);
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.FindList(3, kTablet) != nullptr; }));
  EXPECT_EQ(cluster.FindList(3, kTablet)->commands().size(), 50);
  ASSERT_TRUE(WaitForConvergence(cluster));
  RestartAfterPowerLoss(cluster, {3});
  EXPECT_EQ(cluster.FindList(3, kTablet)->commands().size(), 60);
  EXPECT_EQ(cluster.GetCounter("copies_started_total"), 1);
}

TEST(CopyTest, SeveralChunksShareARoundTrip) {
  constexpr int kChunkCount = 1024;
  constexpr Duration kLatency = 10ms;
  ListCluster cluster(4, {.copy_chunk_bytes = 1 * kKiB});
  cluster.CreateTablets(1);
  const std::string command(kChunkCount * kKiB, 'x');
  ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer(command)).ok());
  cluster.world().RunFor(1s);
  cluster.world().network().options().min_latency = kLatency;
  cluster.world().network().options().max_latency = kLatency;
  const Duration start_time = cluster.world().now();
  StartMoves(cluster, 2, 3);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.FindList(3, kTablet) != nullptr; }));
  EXPECT_EQ(cluster.FindList(3, kTablet)->commands().front(), command);
  EXPECT_LT(cluster.world().now() - start_time, kChunkCount * 2 * kLatency / 4);
}

TEST(CopyTest, StuckCopyPinsTheLogOnlyUpToTwiceItsLimit) {
  constexpr uint64_t kMaxLogBytes = 64 * kKiB;
  ListCluster cluster(4, {.log_file_bytes = 4 * kKiB,
                          .max_log_bytes = kMaxLogBytes,
                          .copy_bytes_per_second = 1,
                          .copy_chunk_bytes = 1});
  cluster.CreateTablets(1);
  cluster.AppendToAll(1);
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(1s);
  const raft::Log& log = GetReplica(cluster, 0).group().log();
  const LogIndex pinned_index = log.base_index();
  AppendToExtents(cluster, kTablet, kMaxLogBytes * 3 / 2);
  EXPECT_EQ(log.base_index(), pinned_index);
  AppendToExtents(cluster, kTablet, kMaxLogBytes);
  EXPECT_GT(log.base_index(), pinned_index);
  EXPECT_EQ(cluster.FindList(3, kTablet), nullptr);
}

TEST(CopyTest, CopyPinsNoEntryThatOnlyTheLostVoterNeeds) {
  constexpr uint64_t kMaxLogBytes = 64 * kKiB;
  ListCluster cluster(4, {.log_file_bytes = 4 * kKiB,
                          .max_log_bytes = kMaxLogBytes,
                          .copy_bytes_per_second = 2 * kKiB,
                          .copy_chunk_bytes = 512});
  cluster.CreateTablets(1);
  const ServerId lost_id = cluster.GetHost(2).GetServerId();
  cluster.GetNode(2).Pause();
  const raft::Group& group = GetReplica(cluster, 0).group();
  AppendToExtents(cluster, kTablet, kMaxLogBytes / 2);
  const LogIndex last_missed_index = group.log().last_index();
  ASSERT_LT(group.log().base_index(), last_missed_index / 2);

  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, lost_id, 3).ok());
  cluster.world().RunFor(1s);
  AppendToExtents(cluster, kTablet, kMaxLogBytes * 5 / 4);
  ASSERT_TRUE(group.HasCopyInProgress());
  EXPECT_EQ(group.log().base_index(), last_missed_index);

  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return cluster.GetCounter("replacements_finished_total") == 1; }));
  EXPECT_EQ(cluster.GetCounter("copies_installed_total"), 1);
}

// Returns the number of copies that are installed up to that of the last of nine tablets. The
// others have 8 KiB each, and each copy has one tablet.
int64_t CountCopiesUntilLastTablet(uint64_t last_tablet_bytes) {
  ListCluster cluster(4, {.copy_bytes_per_second = 16 * kKiB,
                          .max_concurrent_copies = 1,
                          .max_bytes_per_copy = 4 * kKiB});
  cluster.CreateTablets(9);
  const TabletId last_tablet_id = cluster.tablet_ids().back();
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    AppendToExtents(cluster, tablet_id, tablet_id == last_tablet_id ? last_tablet_bytes : 8 * kKiB);
    cluster.world().RunFor(1s);
    for (size_t server = 0; server < 3; ++server) {
      cluster.GetHost(server).FindReplica(tablet_id)->RequestCheckpoint();
    }
  }
  cluster.world().RunFor(1s);
  StartMoves(cluster, 2, 3);
  EXPECT_TRUE(
      cluster.world().RunUntil([&] { return cluster.FindList(3, last_tablet_id) != nullptr; }));
  const int64_t copy_count = cluster.GetCounter("copies_installed_total");
  EXPECT_TRUE(WaitForConvergence(cluster));
  return copy_count;
}

TEST(CopyTest, TabletThatIsLargerThanAllOthersTogetherIsCopiedFirst) {
  EXPECT_EQ(CountCopiesUntilLastTablet(80 * kKiB), 1);
  EXPECT_EQ(CountCopiesUntilLastTablet(20 * kKiB), 7);
}

TEST(CopyTest, StuckCopyPinsOtherRecordsOnlyWhileTheDiskHasSpareSpace) {
  ListCluster cluster(4, {.log_file_bytes = 4 * kKiB,
                          .max_log_bytes = 64 * kKiB,
                          .copy_bytes_per_second = 1,
                          .copy_chunk_bytes = 1});
  cluster.CreateTablets(1);
  cluster.AppendToAll(1);
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(1s);
  const auto log_checkpoints = [&] {
    const auto& synced_bytes = cluster.GetNode(0).metrics().GetMetric("wal_synced_bytes_total");
    const int64_t end_bytes = synced_bytes.value() + int64_t{256} * 1024;
    while (synced_bytes.value() < end_bytes && cluster.world().now() < 10min) {
      GetReplica(cluster, 0).RequestCheckpoint();
      cluster.world().RunFor(10ms);
    }
  };
  const raft::Log& log = GetReplica(cluster, 0).group().log();
  const LogIndex pinned_index = log.base_index();
  log_checkpoints();
  EXPECT_EQ(log.base_index(), pinned_index);
  for (uint64_t capacity = 1 * kGiB; cluster.GetHost(0).GetSpaceStatus().spare_bytes > 0;) {
    cluster.GetNode(0).disk().SetCapacity(capacity -= capacity / 16);
    cluster.world().RunFor(1s);
  }
  log_checkpoints();
  ASSERT_TRUE(GetReplica(cluster, 0).group().HasCopyInProgress());
  EXPECT_GT(log.base_index(), pinned_index);
}

TEST(CopyTest, CopyThatExceedsTheFreeSpaceWaitsWithoutFillingTheDisk) {
  ListCluster cluster(4);
  cluster.CreateTablets(2);
  cluster.AppendToAll(5);
  for (int command = 0; command < 12; ++command) {
    ASSERT_TRUE(
        cluster.GetLeader(TabletId(2)).Propose(SharedBuffer(std::string(2 * kMiB, 'x'))).ok());
  }
  cluster.GetNode(3).disk().SetCapacity(20 * kMiB);
  cluster.world().RunFor(2s);
  StartMoves(cluster, 2, 3);
  cluster.world().RunFor(9s);
  EXPECT_GT(cluster.GetCounter("copies_refused_for_disk_space_total"), 0);
  EXPECT_LE(cluster.GetCounter("copies_started_total"), 5);
  EXPECT_LT(cluster.GetCounter("copy_bytes_received_total"), kMiB);
  EXPECT_EQ(cluster.GetCounter("disk_full_periods_total"), 0);
  EXPECT_NE(cluster.FindList(3, kTablet), nullptr);

  cluster.GetNode(3).disk().SetCapacity(simulation::SimulatedDisk::kDefaultCapacityBytes);
  EXPECT_TRUE(
      cluster.world().RunUntil([&] { return cluster.FindList(2, TabletId(2)) == nullptr; }));
  EXPECT_TRUE(WaitForConvergence(cluster));
}

// Server 2 lags, and has space for its copy only without its stale extent.
class CopyInPlaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kStateBytes = 2 * kMiB;

  CopyInPlaceTest() {
    cluster_.CreateTablets(1);
    AppendToExtents(cluster_, kTablet, kStateBytes);
    GetReplica(cluster_, 2).RequestCheckpoint();
    cluster_.world().RunFor(1s);
    simulation::SimulatedNode& node = cluster_.GetNode(2);
    node.Crash(CrashKind::kKill);
    EXPECT_TRUE(
        cluster_.GetLeader(kTablet).Propose(SharedBuffer(std::string(kCompactCommand))).ok());
    AppendToExtents(cluster_, kTablet, kStateBytes);
    node.disk().SetCapacity(node.disk().GetUsedBytes() + kStateBytes / 2);
    node.Start();
  }

  ListCluster cluster_{
      5,
      {.log_file_bytes = 32 * kKiB,
       .max_log_bytes = 256 * kKiB,
       .space = {.min_reserve_bytes = 64 * kKiB, .min_available_bytes = 64 * kKiB}}};
};

TEST_F(CopyInPlaceTest, TakesTheSpaceOfTheStaleExtents) {
  cluster_.world().RunFor(15s);
  EXPECT_GT(cluster_.GetCounter("copies_refused_for_disk_space_total"), 0);
  EXPECT_EQ(cluster_.GetCounter("stale_replicas_emptied_total"), 0);
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return GetReplica(cluster_, 2).is_corrupt(); }, 60s));
  cluster_.world().RunFor(100ms);
  RestartAfterPowerLoss(cluster_, {2});
  EXPECT_TRUE(GetReplica(cluster_, 2).is_corrupt());
  EXPECT_TRUE(WaitForConvergence(cluster_));
  EXPECT_FALSE(GetReplica(cluster_, 2).is_corrupt());
}

TEST_F(CopyInPlaceTest, KeepsTheStaleExtentsWithoutAnIntactMajority) {
  cluster_.world().RunFor(5s);
  cluster_.GetNode(1).Crash(CrashKind::kKill);
  cluster_.world().RunFor(120s);
  EXPECT_EQ(cluster_.GetCounter("stale_replicas_emptied_total"), 0);
  cluster_.GetNode(1).Start();
  EXPECT_TRUE(WaitForConvergence(cluster_, 60s));
}

TEST_F(CopyInPlaceTest, KeepsTheStaleExtentsIfTheCopyWouldStillNotFit) {
  cluster_.GetNode(2).Crash(CrashKind::kKill);
  AppendToExtents(cluster_, kTablet, kStateBytes);
  cluster_.GetNode(2).Start();
  cluster_.world().RunFor(120s);
  EXPECT_EQ(cluster_.GetCounter("stale_replicas_emptied_total"), 0);
}

TEST(CopyTest, AbortedCopyRemovesOnlyItsOwnFile) {
  ListCluster cluster(4, {.copy_bytes_per_second = 1 * kMiB});
  cluster.CreateTablets(2);
  cluster.AppendToAll(5);
  ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer(std::string(5 * kMiB, 'x'))).ok());
  ASSERT_TRUE(MoveReplica(cluster, 2, 3, TabletId(2)));
  const auto list_extent_files = [&] {
    return cluster.GetNode(3).disk().ListDirectory("/data/current/extents").value();
  };
  const std::vector<std::string> expected_files = list_extent_files();
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, cluster.GetHost(2).GetServerId(), 3).ok());
  ASSERT_TRUE(cluster.world().RunUntil([&] { return list_extent_files() != expected_files; }));

  for (size_t server = 0; server < 3; ++server) cluster.GetNode(server).Crash(CrashKind::kKill);
  cluster.world().RunFor(5s);
  EXPECT_EQ(cluster.FindList(3, kTablet), nullptr);
  EXPECT_EQ(list_extent_files(), expected_files);
  RestartAfterPowerLoss(cluster, {0, 1, 2, 3});
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.FindList(2, kTablet) == nullptr; }));
  EXPECT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 0);
}

TEST(CopyTest, DamagedExtentIsRefusedAndOnlyItsSourceIsRestored) {
  // After its first round, the scrub sleeps for hours.
  ListCluster cluster(4, {.scrub_bytes_per_second = 1});
  cluster.CreateTablets(1);
  cluster.AppendToAll(5);
  cluster.world().RunFor(200ms);
  GetReplica(cluster, 1).RequestCheckpoint();
  cluster.world().RunFor(3s);
  const std::string directory = "/data/current/extents";
  simulation::SimulatedDisk& disk = cluster.GetNode(1).disk();
  disk.FlipBit(directory + "/" + disk.ListDirectory(directory)->front(),
               8 * cluster.FindList(1, kTablet)->extents().front()->location().offset);

  // Server 1 is the only follower that can be the source.
  cluster.GetHost(3).SetServerAddress(cluster.GetHost(1).GetServerId(), "server1:7000");
  const ServerId lost_server_id = cluster.GetHost(2).GetServerId();
  cluster.GetNode(2).Crash(CrashKind::kKill);
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, lost_server_id, 3).ok());
  ASSERT_TRUE(WaitForConvergence(cluster));
  cluster.world().RunFor(2s);
  EXPECT_EQ(cluster.GetCounter("copy_checksum_failures_total"), 1);
  EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 1);
  for (const size_t server : {1, 3}) {
    const storage::ExtentRef extent = cluster.FindList(server, kTablet)->extents().front();
    char first_byte = 0;
    ASSERT_TRUE(extent->Read(0, {&first_byte, 1}, CacheMode::kRandom).ok());
    EXPECT_EQ(first_byte, cluster.FindList(0, kTablet)->commands().front().front());
  }
}

// The source would otherwise refuse all copies, although it may be the only current replica.
TEST(CopyTest, ChecksumFailureOfAnEarlierCopySparesARestoredSource) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  cluster.AppendToAll(5);
  const rpc::CallOptions source{.address = "server1:7000"};
  const auto begin_copy = [&] {
    proto::BeginCopyRequest request;
    request.add_tablets()->set_tablet_id(kTablet.value());
    uint64_t copy_id = 0;
    cluster.GetRpcClient(2).Call<proto::BeginCopyResponse>(
        source, proto::METHOD_BEGIN_COPY, request, {},
        [&](const auto& reply) { copy_id = reply.value().message.copy_id(); });
    EXPECT_TRUE(cluster.world().RunUntil([&] { return copy_id != 0; }));
    return copy_id;
  };
  cluster.world().RunFor(200ms);
  for (const uint64_t copy_id : {begin_copy(), begin_copy()}) {
    proto::EndCopyRequest request;
    request.set_copy_id(copy_id);
    request.add_corrupt_tablet_ids(kTablet.value());
    cluster.GetRpcClient(2).Call<proto::EndCopyResponse>(source, proto::METHOD_END_COPY, request,
                                                         {}, [](const auto& /*reply*/) {});
    cluster.world().RunFor(1s);
    EXPECT_EQ(cluster.GetCounter("corrupt_replicas_total"), 1);
    EXPECT_EQ(cluster.GetCounter("copies_installed_in_place_total"), 1);
  }
}

// The tombstone of a removed replica ends with the boot, so such an order could revive it.
TEST(CopyTest, OrderForAnotherBootCreatesNoReplica) {
  ListCluster cluster(4);
  cluster.CreateTablets(2);
  ASSERT_TRUE(MoveReplica(cluster, 2, 3, TabletId(2)));
  const BootId earlier_boot_id = cluster.GetHost(3).GetBootId();
  RestartAfterPowerLoss(cluster, {3});
  cluster.world().RunFor(3s);

  // The leader hears only the notices that the test delivers.
  cluster.world().network().SetLinkBlocked("server3", "server0", true);
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, cluster.GetHost(2).GetServerId(), 3).ok());
  const raft::ReplicaId learner =
      GetReplica(cluster, 0).group().GetActiveConfiguration().FindLearner()->id;
  for (const BootId boot_id : {earlier_boot_id, cluster.GetHost(3).GetBootId()}) {
    ASSERT_EQ(cluster.FindList(3, kTablet), nullptr);
    raft::Group& group = GetReplica(cluster, 0).GetGroupForInput();
    group.Receive(learner, group.term(), raft::MissingReplicaNotice{boot_id});
    cluster.world().RunFor(120ms);
  }
  EXPECT_NE(cluster.FindList(3, kTablet), nullptr);
}

TEST(DeletionTest, RemovedServersHelpAStaleMemberToFormNoSecondGroup) {
  ListCluster cluster(6);
  cluster.CreateTablets(1);
  const ServerId stale_server_id = cluster.GetHost(2).GetServerId();
  cluster.GetNode(2).Crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(cluster.ReplaceReplica(kTablet, stale_server_id, 3).ok());
  cluster.world().RunFor(3s);
  ASSERT_TRUE(MoveReplica(cluster, 1, 4));
  ASSERT_TRUE(MoveReplica(cluster, 0, 5));
  cluster.AppendToAll(1);

  // The restart also ends the tombstones of servers 0 and 1.
  cluster.world().RunFor(1s);
  cluster.world().network().Partition({"server0", "server1", "server2"});
  RestartAfterPowerLoss(cluster, {0, 1, 2});
  EXPECT_FALSE(cluster.world().RunUntil([&] {
    return GetReplica(cluster, 2).group().is_leader() || cluster.FindList(0, kTablet) != nullptr ||
           cluster.FindList(1, kTablet) != nullptr;
  }));
}

TEST(DeletionTest, DelayedDeletionSparesAReplicaThatWasAddedAgain) {
  ListCluster cluster(4);
  cluster.CreateTablets(1);
  ASSERT_TRUE(MoveReplica(cluster, 2, 3));
  const proto::Configuration proof =
      cluster.GetLeader(kTablet).GetStatus().committed_configuration();
  ASSERT_TRUE(MoveReplica(cluster, 3, 2));
  cluster.GetHost(2).DeleteExcludedReplica(kTablet, proof);
  EXPECT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("replicas_deleted_total"), 2);
}

}  // namespace
}  // namespace nyala::replication
