// Slow links, slow disks and dead peers cost time, but no elections and no repeated work.
#include <gtest/gtest.h>

#include "replication/proto_conversion.h"
#include "replication/transport/handshake.h"
#include "rpc/frame_connection.h"
#include "unit/replication/list_cluster.h"
#include "unit/replication/scenario_steps.h"
#include "wal/log_format.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;

TEST(ProgressTest, EntriesLargerThanTheWindowReachAFollowerThatKeepsLosingItsConnection) {
  ListCluster cluster(3, {.peer_window_bytes = 64});
  cluster.CreateTablets(2);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.AppendToAll(40);
  cluster.GetNode(2).Start();
  // Each reset makes the leader send entries again that the follower may have.
  for (int round = 0; round < 20; ++round) {
    cluster.world().RunFor(15ms);
    cluster.world().network().ResetConnections("server2");
  }
  EXPECT_TRUE(WaitForConvergence(cluster, 5s));
  EXPECT_EQ(cluster.GetCounter("copies_started_total"), 0);
}

TEST(ProgressTest, FollowerThatSyncsNothingIsSentOneWindowAndNothingTwice) {
  constexpr size_t kWindowEntryCount = 20;
  ListCluster cluster(3, {.disk_stall_timeout = 1h, .peer_window_bytes = kWindowEntryCount * 200});
  cluster.CreateTablets(1);
  cluster.world().RunFor(1s);
  cluster.GetNode(2).SetDiskHanging(true);
  cluster.AppendToAll(100);
  cluster.world().RunFor(20s);
  const LogIndex received_index = GetReplica(cluster, 2).group().log().last_index();
  EXPECT_GT(received_index, kWindowEntryCount / 2);
  EXPECT_LE(received_index, kWindowEntryCount + 2);

  cluster.GetNode(2).SetDiskHanging(false);
  const LogIndex last_index = GetReplica(cluster, 0).group().log().last_index();
  ASSERT_TRUE(WaitForConvergence(cluster));
  EXPECT_EQ(cluster.GetCounter("entries_read_from_log_total"), last_index - received_index);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 1);
}

TEST(ProgressTest, SlowDisksAndAFollowerThatResumesDeposeNoLeader) {
  constexpr int kTabletCount = 20;
  constexpr int kSeedCount = 100;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ListCluster cluster(3, {}, seed);
    cluster.CreateTablets(kTabletCount);
    for (size_t server = 0; server < 3; ++server) {
      cluster.GetNode(server).executor().SetMaxWorkDelay(400ms);
    }
    cluster.GetNode(1).Pause();
    cluster.AppendToAll(10);
    cluster.GetNode(1).Resume();
    cluster.AppendToAll(10);
    ASSERT_TRUE(WaitForConvergence(cluster));
    EXPECT_EQ(cluster.GetCounter("elections_started_total"), kTabletCount);

    cluster.GetNode(0).Crash(CrashKind::kKill);
    ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.HasAllLeaders(); }, 10s));
    cluster.AppendToAll(10);
    EXPECT_EQ(cluster.GetCounter("elections_started_total"), 2 * kTabletCount);
  }
}

TEST(ProgressTest, GroupsSleepDespiteADeadFollowerWhoseReturnWritesOnlyToThoseThatLag) {
  ListCluster cluster(3);
  cluster.CreateTablets(100);
  cluster.world().RunFor(1s);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  ASSERT_TRUE(cluster.GetLeader(kTablet).Propose(SharedBuffer("command")).ok());
  cluster.world().RunFor(3s);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    EXPECT_EQ(GetReplica(cluster, 0, tablet_id).group().deadline(), raft::kNoDeadline);
    EXPECT_EQ(GetReplica(cluster, 1, tablet_id).group().deadline(), raft::kNoDeadline);
  }

  cluster.GetNode(2).Start();
  cluster.world().RunFor(3s);
  EXPECT_TRUE(cluster.HasConverged());
  EXPECT_EQ(cluster.GetCounter("entries_read_from_log_total"), 1);
  EXPECT_EQ(cluster.GetCounter("elections_started_total"), 100);
}

// The deletion records alone are too few bytes to make the next release due.
TEST(ProgressTest, IdleServerReleasesTheLogOfDeletedReplicas) {
  constexpr uint64_t kFileBytes = 16 * kKiB;
  ListCluster cluster(3, {.log_file_bytes = kFileBytes});
  cluster.CreateTablets(400);
  cluster.AppendToAll(2);
  cluster.world().RunFor(5s);
  const Metric& retained_bytes = cluster.GetNode(0).metrics().GetMetric("wal_retained_bytes");
  ASSERT_GT(retained_bytes.value(), 8 * kFileBytes);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    for (size_t server = 0; server < 3; ++server) {
      cluster.GetHost(server).DeleteDroppedReplica(tablet_id);
    }
  }
  cluster.world().RunFor(5s);
  EXPECT_LT(retained_bytes.value(), 8 * kFileBytes);
}

TEST(ProgressTest, SpareLogFilesAreAFractionOfTheLogLimit) {
  constexpr uint64_t kFileBytes = 16 * kKiB;
  ListCluster cluster(3, {.log_file_bytes = kFileBytes, .max_log_bytes = 48 * kFileBytes});
  cluster.CreateTablets(1);
  // The lagging follower pins the log, and its return releases many files at once.
  cluster.GetNode(2).Crash(CrashKind::kKill);
  const auto write_files = [&](int file_count) {
    const Metric& synced_bytes = cluster.GetNode(0).metrics().GetMetric("wal_synced_bytes_total");
    const int64_t end_bytes = synced_bytes.value() + file_count * int64_t{kFileBytes};
    while (synced_bytes.value() < end_bytes) {
      cluster.AppendToAll(10);
      cluster.world().RunFor(20ms);
    }
  };
  write_files(40);
  cluster.GetNode(2).Start();
  ASSERT_TRUE(WaitForConvergence(cluster));
  write_files(4);
  cluster.world().RunFor(5s);
  ASSERT_GT(cluster.GetCounter("wal_removed_files_total"), 0);
  // The first batch of a used file starts with the salt of its header.
  const auto is_spare = [](const auto& file) {
    const auto& [path, bytes] = file;
    return path.ends_with(".wal") && bytes.substr(wal::kFileHeaderBytes, 8) != bytes.substr(24, 8);
  };
  constexpr int kMaxSpareCount = 48 / 6;
  EXPECT_LE(std::ranges::count_if(cluster.GetNode(0).disk().SaveImage().files, is_spare),
            kMaxSpareCount);
}

TEST(ProgressTest, AbandonedDialDoesNotReplaceAConnectionThatIsHeard) {
  ListCluster cluster(3);
  cluster.CreateTablets(1);
  const Host& dialer = cluster.GetHost(1);
  proto::PeerHello hello;
  hello.set_max_feature_level(kLatestFeatureLevel);
  hello.set_cluster_id(dialer.GetClusterId().value());
  *hello.mutable_sender() = MakeServerAddress(dialer.GetServerId(), "server1:7000");
  hello.set_recipient_id(cluster.GetHost(0).GetServerId().value());
  *hello.mutable_boot_history() = dialer.GetBootHistory();
  cluster.AppendToAll(1);

  const Runtime& runtime = cluster.GetNode(1).runtime();
  const auto connection =
      rpc::FrameConnection::Create(runtime, runtime.network.Connect("server0:7000"));
  bool is_closed = false;
  connection->SetCallbacks(
      {.on_frame = [](auto, const auto&) { FAIL() << "the dial was answered"; },
       .on_closed = [&](const auto&) { is_closed = true; }});
  connection->QueueFrame(rpc::FrameType::kPeerHello, {SharedBuffer(hello.SerializeAsString())});
  connection->Flush();
  EXPECT_TRUE(cluster.world().RunUntil([&] { return is_closed; }));
}

}  // namespace
}  // namespace nyala::replication
