// Damage to a server's files costs only what it touched.
#include <gtest/gtest.h>

#include "unit/replication/list_cluster.h"

namespace nyala::replication {
namespace {

using simulation::CrashKind;

constexpr const char* kExtentDirectory = "/data/current/extents";

// Gives each of the tablets its own extent file on server 0.
void CreateTabletsWithExtents(ListCluster& cluster, uint64_t tablet_count) {
  cluster.CreateTablets(tablet_count);
  cluster.AppendToAll(3);
  for (const TabletId tablet_id : cluster.tablet_ids()) {
    cluster.GetHost(0).FindReplica(tablet_id)->RequestCheckpoint();
    cluster.world().RunFor(1s);
  }
}

TEST(DamageTest, ExtentFilesWithoutALogAreQuarantined) {
  ListCluster cluster(3);
  CreateTabletsWithExtents(cluster, 2);
  simulation::SimulatedNode& node = cluster.GetNode(0);
  ASSERT_TRUE(node.disk().Remove("/data/current/log").ok());
  node.Crash(CrashKind::kKill);
  node.Start();
  cluster.world().RunFor(5s);
  EXPECT_TRUE(node.disk().ListDirectory(kExtentDirectory)->empty());
  const auto& directories = cluster.GetHost(0).GetQuarantine().GetDirectories();
  ASSERT_EQ(directories.size(), 1);
  EXPECT_EQ(node.disk().ListDirectory("/data/" + directories[0].name() + "/extents")->size(), 2);
}

TEST(DamageTest, RunningLeaderReplacesItsDamagedLogByCheckpoints) {
  ListCluster cluster(3);
  cluster.CreateTablets(3);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.AppendToAll(200);
  simulation::SimulatedNode& leader = cluster.GetNode(0);
  const uint64_t end_position = cluster.GetHost(0).GetBootHistory().positions(0).offset();
  for (uint64_t position = 600; position < end_position / 2; ++position) {
    leader.disk().FlipBit("/data/current/log/000000000001.wal", 8 * position);
  }
  cluster.GetNode(2).Start();
  cluster.world().RunFor(10s);
  EXPECT_GT(cluster.GetCounter("damaged_log_reads_total"), 0);
  EXPECT_TRUE(cluster.HasConverged());

  leader.Crash(CrashKind::kPowerLoss);
  leader.Start();
  cluster.world().RunFor(5s);
  EXPECT_TRUE(cluster.HasConverged());
  EXPECT_FALSE(cluster.GetHost(0).HasQuarantinedData());
}

TEST(DamageTest, LeaderWithoutDescriptorsReadsItsLogLater) {
  ListCluster cluster(3);
  cluster.CreateTablets(3);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.AppendToAll(200);
  simulation::SimulatedNode& leader = cluster.GetNode(0);
  leader.disk().SetDescriptorsExhausted(true);
  cluster.GetNode(2).Start();
  cluster.world().RunFor(5s);
  ASSERT_TRUE(leader.is_running()) << leader.termination_reason();
  EXPECT_FALSE(cluster.HasConverged());
  EXPECT_LE(cluster.GetCounter("log_read_retries_total"), 50);

  leader.disk().SetDescriptorsExhausted(false);
  cluster.world().RunFor(1s);
  EXPECT_TRUE(cluster.HasConverged());
  EXPECT_EQ(cluster.GetCounter("copies_started_total"), 0);
}

TEST(DamageTest, CheckpointsEndWhileACopyPinsADamagedLog) {
  // One checkpoint of every tablet exceeds a log file, and so makes the next release due.
  ListCluster cluster(
      5, {.log_file_bytes = 1 * kKiB, .copy_bytes_per_second = 1, .copy_chunk_bytes = 1});
  cluster.CreateTablets(30);
  cluster.CreateTablet({0, 1, 3});
  cluster.world().RunFor(1s);
  cluster.AppendToAll(1);
  ASSERT_TRUE(
      cluster.ReplaceReplica(cluster.tablet_ids().back(), cluster.GetHost(3).GetServerId(), 4)
          .ok());
  cluster.world().RunFor(1s);
  cluster.GetNode(2).Crash(CrashKind::kKill);
  cluster.AppendToAll(10);
  auto& disk = cluster.GetNode(0).disk();
  for (const auto& [path, bytes] : disk.SaveImage().files) {
    if (!path.ends_with(".wal")) continue;
    for (uint64_t position = 600; position < bytes.size(); position += 16)
      disk.FlipBit(path, 8 * position);
  }
  cluster.GetNode(2).Start();
  cluster.world().RunFor(5s);
  ASSERT_GT(cluster.GetCounter("damaged_log_reads_total"), 0);
  const int64_t synced_bytes = cluster.GetCounter("wal_synced_bytes_total");
  cluster.world().RunFor(2s);
  EXPECT_LT(cluster.GetCounter("wal_synced_bytes_total") - synced_bytes, 100 * kKiB);
}

}  // namespace
}  // namespace nyala::replication
