// What a tablet server concludes from its clock after a boot or a copy.
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using simulation::CrashKind;
using TabletClockTest = TserverFixture;

TEST_F(TabletClockTest, BootWithAFastClockDiscardsNoHistory) {
  heartbeat_response_.mutable_clock_estimate();
  StartCluster();
  const int server = WaitForLeader();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  WriteRows(EncodeRow(Operation::kUpdate, 1, 2));
  WriteRows(EncodeRow(Operation::kUpdate, 1, 3));
  for (simulation::SimulatedNode* node : nodes_) node->Crash(CrashKind::kKill);
  nodes_[server]->clock().SetWallSkew(48h);
  nodes_[server]->Start();
  GetHost(server).FindReplica(kTabletId)->RequestCheckpoint();
  world_.RunFor(5s);
  nodes_[server]->clock().SetWallSkew(0s);
  for (simulation::SimulatedNode* node : nodes_) {
    if (!node->is_running()) node->Start();
  }
  ASSERT_EQ(WaitForLeader(), server);
  const ScanResult scan = ScanRows(timestamp);
  EXPECT_EQ(scan.error, TabletError::UNSPECIFIED);
  EXPECT_EQ(scan.counts, (CountsById{{1, 1}}));
}

TEST_F(TabletClockTest, JumpOfAllClocksDiscardsNoHistoryAlsoAcrossRestarts) {
  StartCluster();
  WaitForLeader();
  const Timestamp timestamp = WriteRows(EncodeRow(Operation::kInsert, 1, 1)).timestamp();
  WriteRows(EncodeRow(Operation::kUpdate, 1, 2));
  for (simulation::SimulatedNode* node : nodes_) node->clock().SetWallSkew(48h);
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    world_.RunFor(10s);
    WaitForLeader();
    WriteRows(EncodeRow(Operation::kUpdate, 1, 3 + boot_index));
    CheckpointAllReplicas();
    const ScanResult scan = ScanRows(timestamp);
    ASSERT_EQ(scan.error, TabletError::UNSPECIFIED) << boot_index;
    EXPECT_EQ(scan.counts, (CountsById{{1, 1}}));
    for (simulation::SimulatedNode* node : nodes_) node->Crash(CrashKind::kKill);
    for (simulation::SimulatedNode* node : nodes_) node->Start();
  }
}

// A scan is planned from this timestamp, also before the new leader has applied another entry.
TEST_F(TabletClockTest, AppliedTimestampFollowsACopyInPlace) {
  options_.host.log_file_bytes = 4 * kKiB;
  options_.host.max_log_bytes = 32 * kKiB;
  StartCluster();
  const int follower = (WaitForLeader() + 1) % kServerCount;
  IsolateServer(follower);
  Timestamp timestamp = 0;
  for (int64_t id = 0; id < 200; ++id) {
    timestamp = WriteRows(EncodeRow(Operation::kInsert, id, 1, std::string(500, 'x'))).timestamp();
  }
  CheckpointAllReplicas();
  world_.network().Heal();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetMetric(follower, "copies_installed_in_place_total") > 0; }));
  EXPECT_GE(GetHost(follower).FindReplica(kTabletId)->GetAppliedTimestamp(), timestamp);
  EXPECT_GE(GetHost(follower).GetHybridClock().GetDurableTimestamp(), timestamp);
}

}  // namespace
}  // namespace nyala::tserver
