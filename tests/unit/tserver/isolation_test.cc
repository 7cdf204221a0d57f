// The load or the stall of one tablet must not take a server's memory or loop from the others.
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "proto/tserver_admin.pb.h"
#include "proto/tserver_write.pb.h"
#include "tserver/memory_budget.h"
#include "tserver/write/lookup_indexer.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class IsolationTest : public TserverFixture {
 protected:
  static constexpr TabletId kOtherTabletId{3};
  static constexpr const char* kExtentDirectory = "/data/current/extents";
  static constexpr const char* kMovedDirectory = "/data/moved";

  IsolationTest() { options_.host.disk_stall_timeout = 1min; }

  void SetDisksHanging(bool is_hanging) {
    for (simulation::SimulatedNode* node : nodes_) node->SetDiskHanging(is_hanging);
  }

  // Returns its leader, which is not that of kTabletId.
  int CreateOtherTablet() {
    for (int server = 0; server < kServerCount; ++server) {
      WaitForCall(StartCall<proto::CreateReplicasResponse>(
          server, proto::METHOD_CREATE_REPLICAS, MakeCreateRequest(server, kOtherTabletId)));
    }
    world_.RunFor(2s);
    const int leader = (WaitForLeader() + 1) % kServerCount;
    TransferLeadership(kOtherTabletId, leader);
    world_.RunFor(2s);
    return leader;
  }

  void TransferLeadership(TabletId tablet_id, int leader) {
    proto::TransferLeadershipRequest request;
    auto& transfer = *request.add_transfers();
    transfer.set_tablet_id(tablet_id.value());
    transfer.set_new_leader_id(GetHost(leader).GetServerId().value());
    for (int server = 0; server < kServerCount; ++server) {
      StartCall<proto::TransferLeadershipResponse>(server, proto::METHOD_TRANSFER_LEADERSHIP,
                                                   request);
    }
  }

  // They compress to less than one window of flow control. The memtables' budget holds 12.
  void WriteCompressibleRows(int64_t row_count) {
    for (int64_t id = 0; id < row_count; ++id) {
      const std::string row = EncodeRow(Operation::kUpsert, id, id, std::string(100 * kKiB, 'x'));
      ASSERT_FALSE(WriteRows(row).has_error());
    }
  }

  // The flushes of `follower` fail, so that it has logged 80 rows but applied only some. The next
  // server stays down.
  void CreateBacklog(int follower) {
    nodes_[follower]->Crash(simulation::CrashKind::kKill);
    WriteCompressibleRows(80);
    nodes_[follower]->Start();
    ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(follower, "rows_applied_total") > 0; }));
    ASSERT_TRUE(nodes_[follower]->disk().Rename(kExtentDirectory, kMovedDirectory).ok());
    nodes_[(follower + 1) % kServerCount]->Crash(simulation::CrashKind::kKill);
    ASSERT_FALSE(WriteRows(EncodeRow(Operation::kIncrement, 1, 1)).has_error());
  }

  void ElectWithBacklog(int follower) {
    const int leader = WaitForLeader();
    ASSERT_NO_FATAL_FAILURE(CreateBacklog(follower));
    GetHost(leader).HandOverLeaderships([] {});
    world_.RunFor(500ms);
    ASSERT_FALSE(GetHost(leader).FindReplica(kTabletId)->IsReadyLeader());
  }
};

TEST_F(IsolationTest, WritesThatCannotCommitLeaveTheBudgetAndApplyOnce) {
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 1, 0));
  const int leader = WaitForLeader();
  SetDisksHanging(true);
  const std::string note(GetWriteBudgetBytes(options_), 'x');
  const WriteMessage write =
      MakeWrite(EncodeRow(Operation::kIncrement, 1, 1) + EncodeRow(Operation::kUpsert, 2, 2, note));
  const auto call = StartWrite(leader, write);
  world_.RunFor(5s);
  ASSERT_TRUE(call->is_done);
  EXPECT_EQ(WaitForResult(call).error().code(), TabletError::OVERLOADED);
  EXPECT_FALSE(WaitForResult(call).was_not_logged());
  EXPECT_EQ(SendWrite(write).error().code(), TabletError::OVERLOADED);
  EXPECT_EQ(GetMetric(leader, "write_requests_delayed_total"), 0);
  EXPECT_EQ(GetMetric(leader, "write_bytes_in_flight"), 0);
  SetDisksHanging(false);
  world_.RunFor(1s);
  EXPECT_FALSE(SendWrite(write).has_error());
  EXPECT_EQ(GetRow(1), "1,none");
  EXPECT_EQ(GetRow(2), "2," + note);
}

TEST_F(IsolationTest, FollowerBacklogLeavesMemoryForTheTabletsThatAServerLeads) {
  StartCluster();
  const int server = CreateOtherTablet();
  nodes_[server]->SetDiskHanging(true);
  WriteCompressibleRows(18);
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, std::string(20 * kKiB, 'x')));
  write.request.mutable_writes(0)->set_tablet_id(kOtherTabletId.value());
  ASSERT_TRUE(GetHost(server).FindReplica(kOtherTabletId)->IsReadyLeader());
  const auto call = StartWrite(server, write);
  world_.RunFor(20ms);
  EXPECT_EQ(GetMetric(server, "write_requests_delayed_total"), 0);
  nodes_[server]->SetDiskHanging(false);
  EXPECT_FALSE(WaitForResult(call).has_error());
}

TEST_F(IsolationTest, FollowerAppliesCompressedBacklogWithinItsMemoryBudget) {
  StartCluster();
  const int follower = (WaitForLeader() + 1) % kServerCount;
  nodes_[follower]->Crash(simulation::CrashKind::kKill);
  WriteCompressibleRows(80);
  nodes_[follower]->Start();
  int64_t max_row_count = 0;
  ASSERT_TRUE(world_.RunUntil([&] {
    if (GetMetric(follower, "storage_flush_jobs_total") > 0) return true;
    max_row_count = GetMetric(follower, "rows_applied_total");
    return false;
  }));
  EXPECT_LT(max_row_count, 20);
  // The remaining majority needs the follower.
  const int other_follower = (follower + 1) % kServerCount;
  nodes_[other_follower]->Crash(simulation::CrashKind::kKill);
  EXPECT_FALSE(WriteRows(EncodeRow(Operation::kIncrement, 1, 1)).has_error());
  nodes_[other_follower]->Start();
  world_.RunFor(2s);
  EXPECT_EQ(GetMetric(follower, "copies_installed_total"), 0);
  ExpectEqualChecksums(80);
}

TEST_F(IsolationTest, NewLeaderAppliesCompressedBacklogWithinTwiceItsMemoryBudget) {
  StartCluster();
  const int server = (WaitForLeader() + 1) % kServerCount;
  ASSERT_NO_FATAL_FAILURE(ElectWithBacklog(server));
  EXPECT_GT(GetMetric(server, "rows_applied_total"), 20);
  EXPECT_LT(GetMetric(server, "rows_applied_total"), 40);
  ASSERT_TRUE(nodes_[server]->disk().Rename(kMovedDirectory, kExtentDirectory).ok());
  // Without a successor, the leader must apply the backlog itself.
  world_.RunFor(5s);
  EXPECT_EQ(WaitForLeader(), server);
  nodes_[(server + 1) % kServerCount]->Start();
  world_.RunFor(5s);
  ExpectEqualChecksums(80);
}

TEST_F(IsolationTest, NewLeaderWithABacklogAndAFullDiskHandsOver) {
  StartCluster();
  const int server = (WaitForLeader() + 1) % kServerCount;
  ASSERT_NO_FATAL_FAILURE(ElectWithBacklog(server));
  nodes_[(server + 1) % kServerCount]->Start();
  world_.RunFor(10s);
  ASSERT_EQ(GetMetric(server, "disk_is_full"), 1);
  ASSERT_NE(WaitForLeader(), server);
  ASSERT_EQ(GetRow(79), "79," + std::string(100 * kKiB, 'x'));
  EXPECT_LT(GetMetric(server, "rows_applied_total"), 40);
}

TEST_F(IsolationTest, OnlyLeaderWithAFullDiskLeavesItsBacklogInTheLog) {
  StartCluster();
  const int server = (WaitForLeader() + 1) % kServerCount;
  ASSERT_NO_FATAL_FAILURE(ElectWithBacklog(server));
  world_.RunFor(10s);
  ASSERT_EQ(GetMetric(server, "disk_is_full"), 1);
  EXPECT_LT(GetMetric(server, "rows_applied_total"), 40);
  nodes_[(server + 1) % kServerCount]->Start();
  world_.RunFor(5s);
  EXPECT_EQ(GetRow(79), "79," + std::string(100 * kKiB, 'x'));
}

TEST_F(IsolationTest, RowThatDoesNotFitTheMemoryLimitIsRejectedAlone) {
  options_.max_row_bytes = 10 * kKiB;
  StartCluster();
  const std::string note(20 * kKiB, 'x');
  const WriteResult result = WriteRows(EncodeRow(Operation::kUpsert, 1, 1, note) +
                                       EncodeRow(Operation::kUpsert, 2, 2, "b"));
  ASSERT_FALSE(result.has_error());
  EXPECT_TRUE(absl::StrContains(result.SerializeAsString(), "--memory-limit"));
  EXPECT_EQ(GetRow(1), "absent");
  EXPECT_EQ(GetRow(2), "2,b");

  options_.max_row_bytes = 30 * kKiB;
  RestartAllServers();
  WriteRows(EncodeRow(Operation::kUpsert, 1, 1, note));
  options_.max_row_bytes = 10 * kKiB;
  RestartAllServers();
  WriteRows(EncodeRow(Operation::kIncrement, 1, 1));
  EXPECT_EQ(GetRow(1), "2," + note);
}

TEST_F(IsolationTest, NewLeaderAppliesUncompressedCommandsWhileAnotherBacklogWaits) {
  StartCluster();
  const int server = CreateOtherTablet();
  const int leader = WaitForLeader();
  TransferLeadership(kOtherTabletId, leader);
  world_.RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(CreateBacklog(server));
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1));
  write.request.mutable_writes(0)->set_tablet_id(kOtherTabletId.value());
  ASSERT_FALSE(WaitForResult(StartWrite(leader, write)).has_error());
  for (const TabletId tablet_id : {kTabletId, kOtherTabletId}) {
    TransferLeadership(tablet_id, server);
    world_.RunFor(200ms);
  }
  ASSERT_EQ(GetMetric(server, "disk_is_full"), 0);
  EXPECT_TRUE(GetHost(server).FindReplica(kOtherTabletId)->IsReadyLeader());
}

TEST_F(IsolationTest, TabletHasAReadyLeaderWhileACompressedBacklogWaitsForFlushes) {
  StartCluster();
  const int leader = WaitForLeader();
  const int server = (leader + 1) % kServerCount;
  ASSERT_NO_FATAL_FAILURE(CreateBacklog(server));
  TransferLeadership(kTabletId, server);
  world_.RunFor(500ms);
  ASSERT_TRUE(GetHost(leader).FindReplica(kTabletId)->IsReadyLeader());
  EXPECT_EQ(GetRow(79), "79," + std::string(100 * kKiB, 'x'));
}

TEST_F(IsolationTest, LeaderLogsNoWriteWhileItsMajorityWaitsForACopy) {
  options_.host.log_file_bytes = 1 * kKiB;
  options_.host.max_retained_entry_count = 0;
  StartCluster();
  const int leader = WaitForLeader();
  const int follower = (leader + 1) % kServerCount;
  nodes_[follower]->Crash(simulation::CrashKind::kKill);
  for (int64_t id = 0; id < 150; ++id) {
    WriteRows(EncodeRow(Operation::kUpsert, id, id));
    GetHost(leader).FindReplica(kTabletId)->RequestCheckpoint();
    world_.RunFor(100ms);
  }
  nodes_[follower]->Start();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetMetric(follower, "copy_bytes_received_total") > 0; }));
  nodes_[follower]->SetDiskHanging(true);
  nodes_[(leader + 2) % kServerCount]->Crash(simulation::CrashKind::kKill);
  world_.RunFor(1s);
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  const auto call = StartWrite(leader, write);
  world_.RunFor(20ms);
  ASSERT_TRUE(call->is_done);
  EXPECT_EQ(WaitForResult(call).error().code(), TabletError::OVERLOADED);
  EXPECT_TRUE(WaitForResult(call).was_not_logged());
  nodes_[follower]->SetDiskHanging(false);
  ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(follower, "copies_installed_total") > 0; }));
  world_.RunFor(2s);
  EXPECT_FALSE(SendWrite(write).has_error());
}

TEST_F(IsolationTest, BulkInsertsAreEvaluatedInSeveralIterationsAndSeeEachOther) {
  constexpr int64_t kWriterCount = 8;
  options_.memory_limit_bytes = 1 * kGiB;
  StartCluster();
  WriteRows(EncodeRow(Operation::kInsert, 0, 0));
  CheckpointAllReplicas();
  const int leader = WaitForLeader();
  // The first write reads the segment, and the others queue behind it.
  nodes_[leader]->SetDiskHanging(true);
  const std::string note(600 * kKiB, 'x');
  std::vector<CallRef<proto::WriteResponse>> calls;
  for (int64_t id = 1; id <= kWriterCount; ++id) {
    const std::string rows = EncodeRow(Operation::kInsert, id, id, note) +
                             EncodeRow(Operation::kInsert, 100, id) +
                             EncodeRow(Operation::kIncrement, 0, 1);
    calls.push_back(StartWrite(leader, MakeWrite(rows, id + 1)));
    world_.RunFor(20ms);
  }
  nodes_[leader]->SetDiskHanging(false);
  int error_count = 0;
  for (const auto& call : calls) error_count += WaitForResult(call).row_errors_size();
  EXPECT_GT(GetMetric(leader, "write_evaluations_deferred_total"), 0);
  EXPECT_EQ(error_count, kWriterCount - 1);
  EXPECT_EQ(GetRow(0), "8,none");
  EXPECT_EQ(GetRow(100), "1,none");
}

class FirstLookupTest : public IsolationTest {
 protected:
  static constexpr int64_t kRowCount = 4 * LookupIndexer::kMaxVersionsPerIteration;

  // Row N has the count N, in a memtable that no lookup has indexed.
  void SetUp() override {
    options_.memory_limit_bytes = 1 * kGiB;
    StartCluster();
    std::string rows;
    for (int64_t id = 0; id < kRowCount; ++id) rows += EncodeRow(Operation::kUpsert, id, id, "x");
    ASSERT_FALSE(WriteRows(rows).has_error());
  }
};

TEST_F(FirstLookupTest, GetWaitsForSeveralIterationsAndLaterOnesDoNot) {
  const int leader = WaitForLeader();
  EXPECT_EQ(GetRow(kRowCount - 1), absl::StrCat(kRowCount - 1, ",x"));
  const int64_t deferred_count = GetMetric(leader, "lookups_deferred_total");
  EXPECT_GT(deferred_count, 0);
  WriteRows(EncodeRow(Operation::kUpsert, 7, 8, "y"));
  EXPECT_EQ(GetRow(7), "8,y");
  EXPECT_EQ(GetMetric(leader, "lookups_deferred_total"), deferred_count);
}

TEST_F(FirstLookupTest, WritesOfANewLeaderWaitForSeveralIterationsInOrder) {
  const int old_leader = WaitForLeader();
  nodes_[old_leader]->Crash(simulation::CrashKind::kKill);
  const int leader = WaitForLeader(old_leader);
  const auto increment = StartWrite(leader, MakeWrite(EncodeRow(Operation::kIncrement, 5, 1), 2));
  const auto upsert = StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpsert, 5, 0, "y"), 3));
  EXPECT_EQ(WaitForResult(increment).row_errors_size(), 0);
  EXPECT_LT(WaitForResult(increment).timestamp(), WaitForResult(upsert).timestamp());
  EXPECT_EQ(GetMetric(leader, "lookups_deferred_total"), 1);
  EXPECT_EQ(GetRow(5), "0,y");
}

}  // namespace
}  // namespace nyala::tserver
