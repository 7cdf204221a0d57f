// Losses of tablet servers during and after a change of a tablet's members.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/master/model/table_requests.h"
#include "unit/master_cluster/test_cluster.h"
#include "unit/recovery/retained_directories.h"

namespace nyala::master {
namespace {

using simulation::CrashKind;
using testing::HasSubstr;

constexpr TabletId kTabletId{2};
constexpr std::string_view kNoReplicaRefusal =
    "no replica was found; start every named server that still has its disk, and repeat the "
    "command. Only if that finds none, export any retained replica of it as docs/recovery.md "
    "describes, and drop its range or its table";

class LostMemberTest : public ::testing::Test {
 protected:
  // The only tablet is on the servers 0 to 2, and server 3 has no replica.
  LostMemberTest() {
    cluster_.InitializeCluster();
    creation_start_offset_ = GetLogOffset();
    EXPECT_TRUE(cluster_.CreateTable(MakeCreateRequest("a", 1)).ok());
    creation_end_offset_ = GetLogOffset();
    cluster_.AddTabletServer();
    cluster_.world.RunFor(5s);
  }

  void DrainFirstServer() {
    proto::SetServerModeRequest request;
    request.set_address(cluster_.tservers[0].GetAddress());
    request.set_mode(proto::SERVER_MODE_DRAINING);
    ASSERT_TRUE(
        cluster_.CallLeader<proto::SetServerModeResponse>(proto::METHOD_SET_SERVER_MODE, request)
            .ok());
  }

  // Returns the refusal.
  std::string RecoverTablet(const std::vector<int>& lost_indexes, bool accepts_loss = false) {
    cluster_.world.RunFor(5s);
    proto::RecoverTabletsRequest request;
    request.set_accepts_loss(accepts_loss);
    for (const int index : lost_indexes) {
      request.add_lost_addresses(cluster_.tservers[index].GetAddress());
    }
    return cluster_
        .CallLeader<proto::RecoverTabletsResponse>(proto::METHOD_RECOVER_TABLETS, request)
        .value()
        .tablets()
        .at(0)
        .refusal();
  }

  // Kills the servers 0 and 1. Server 2 cannot read the log records from the tablet's creation.
  void RestartWithUnreadableReplica() {
    simulation::SimulatedNode& node = cluster_.tservers[2].node;
    for (const int index : {0, 1, 2}) cluster_.tservers[index].node.Crash(CrashKind::kKill);
    node.disk().SetReadFault(
        [&node, this](const std::string& path, uint64_t offset, uint64_t size) {
          // A rebuilt log has the path of the old one.
          const bool is_rebuilt = path.starts_with("/data/current/log/") &&
                                  node.metrics().GetMetric("log_rebuilds_total").value() > 0;
          return !is_rebuilt && path.ends_with("01.wal") && offset < creation_end_offset_ &&
                 creation_start_offset_ < offset + size;
        });
    node.Start();
    cluster_.world.RunFor(1s);
    ASSERT_EQ(node.metrics().GetMetric("log_rebuilds_total").value(), 1);
    ASSERT_EQ(cluster_.tservers[2].GetHost().FindReplica(kTabletId), nullptr);
  }

  uint64_t GetLogOffset() {
    return cluster_.tservers[2].GetHost().GetBootHistory().positions(0).offset();
  }

  TestCluster cluster_{3};
  uint64_t creation_start_offset_ = 0;
  uint64_t creation_end_offset_ = 0;
};

TEST_F(LostMemberTest, TabletOfWhichOnlyALearnerRemainsCanBeDropped) {
  cluster_.tservers[3].node.SetDiskHanging(true);
  DrainFirstServer();
  ASSERT_TRUE(
      cluster_.PollUntil([&] { return cluster_.GetClusterStatus().pending_change_count() == 1; }));
  cluster_.world.RunFor(200ms);
  for (const int index : {0, 1, 2}) cluster_.tservers[index].node.Crash(CrashKind::kKill);
  cluster_.tservers[3].node.Crash(CrashKind::kPowerLoss);
  cluster_.tservers[3].node.SetDiskHanging(false);
  cluster_.tservers[3].node.Start();
  EXPECT_EQ(RecoverTablet({0, 1, 2}), kNoReplicaRefusal);
  EXPECT_EQ(cluster_.DropTable("a"), absl::OkStatus());
}

TEST_F(LostMemberTest, TabletWhoseRemainingVoterLacksItsReplicaCanBeDropped) {
  for (const int index : {0, 1}) cluster_.tservers[index].node.Crash(CrashKind::kKill);
  cluster_.world.RunFor(5s);
  cluster_.tservers[2].GetHost().DeleteDroppedReplica(kTabletId);
  EXPECT_EQ(RecoverTablet({0, 1}), kNoReplicaRefusal);
  EXPECT_EQ(cluster_.DropTable("a"), absl::OkStatus());
}

TEST_F(LostMemberTest, AbsentReplicaOfADamagedLogIsNotReportedAsLost) {
  ASSERT_NO_FATAL_FAILURE(RestartWithUnreadableReplica());
  EXPECT_THAT(RecoverTablet({0, 1}), HasSubstr("may be in the damaged log"));
  cluster_.tservers[2].node.disk().SetReadFault(nullptr);
  cluster_.world.RunFor(30s);
  EXPECT_EQ(RecoverTablet({0, 1}), "");
}

TEST_F(LostMemberTest, SurveyFromBeforeTheRestorationOfAReplicaIsNotUsed) {
  cluster_.tservers[1].GetHost().RejoinAsNewServer("test");
  ASSERT_NO_FATAL_FAILURE(RestartWithUnreadableReplica());
  simulation::SimulatedNode& quarantined_node = cluster_.tservers[1].node;
  quarantined_node.Start();
  cluster_.world.RunFor(15s);

  // Server 2 answers the survey and restarts, while the master waits for server 1.
  cluster_.world.events().ScheduleAfter(4900ms, [&] { quarantined_node.Pause(); });
  cluster_.world.events().ScheduleAfter(5200ms, [&] {
    simulation::SimulatedNode& node = cluster_.tservers[2].node;
    node.Crash(CrashKind::kKill);
    node.disk().SetReadFault(nullptr);
    node.Start();
  });
  cluster_.world.events().ScheduleAfter(6500ms, [&] { quarantined_node.Resume(); });
  EXPECT_THAT(RecoverTablet({0, 1}), HasSubstr("has restarted"));
  EXPECT_EQ(RecoverTablet({0, 1}), "");
}

TEST_F(LostMemberTest, UnreadableReplicaIsRetainedIfAnOlderCandidateReplacesIt) {
  cluster_.tservers[1].GetHost().RejoinAsNewServer("test");
  ASSERT_NO_FATAL_FAILURE(RestartWithUnreadableReplica());
  cluster_.tservers[1].node.Start();
  cluster_.world.RunFor(15s);
  for (int attempt = 0; attempt < 6; ++attempt) {
    ASSERT_THAT(RecoverTablet({0, 1}, /*accepts_loss=*/true), HasSubstr("read errors"));
  }
  EXPECT_EQ(RecoverTablet({0, 1}, /*accepts_loss=*/true), "");
  cluster_.world.RunFor(60s);
  simulation::SimulatedDisk& disk = cluster_.tservers[2].node.disk();
  disk.SetReadFault(nullptr);
  const std::string path = client::ListRetainedDirectories(disk).at(0);
  EXPECT_TRUE(client::ReadRetainedReplica(disk, path, kTabletId.value()).IsComplete());
}

TEST_F(LostMemberTest, TabletWhoseOnlyReplicaStaysUnreadableCanBeDropped) {
  ASSERT_NO_FATAL_FAILURE(RestartWithUnreadableReplica());
  EXPECT_THAT(RecoverTablet({0, 1}), HasSubstr("drop its range or its table"));
  EXPECT_EQ(cluster_.DropTable("a"), absl::OkStatus());
}

TEST_F(LostMemberTest, SurvivorThatMissedAChangeOfMembersIsRecovered) {
  cluster_.tservers[3].node.SetDiskHanging(true);
  DrainFirstServer();
  ASSERT_TRUE(
      cluster_.PollUntil([&] { return cluster_.GetClusterStatus().pending_change_count() == 1; }));
  cluster_.world.RunFor(200ms);
  cluster_.tservers[2].node.Crash(CrashKind::kKill);
  cluster_.tservers[3].node.SetDiskHanging(false);
  cluster_.WaitUntil(
      [&] { return cluster_.tservers[0].GetHost().FindReplica(kTabletId) == nullptr; }, 20s);
  cluster_.world.RunFor(1s);
  for (const int index : {1, 3}) cluster_.tservers[index].node.Crash(CrashKind::kKill);
  cluster_.tservers[2].node.Start();
  EXPECT_EQ(RecoverTablet({1, 3}), "");
  EXPECT_TRUE(cluster_.PollUntil([&] { return cluster_.FindLeader(kTabletId) != nullptr; }));
}

}  // namespace
}  // namespace nyala::master
