// Evaluation of rows, validation and admission.
#include <gmock/gmock.h>

#include <limits>

#include "proto/tserver_write.pb.h"
#include "runtime/scheduler.h"
#include "simulation/runtime/seeded_random.h"
#include "tserver/memory_budget.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

using proto::RowError;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using WriteTest = TserverFixture;

std::vector<std::pair<uint32_t, RowError::Code>> ListRowErrors(const WriteResult& result) {
  std::vector<std::pair<uint32_t, RowError::Code>> errors;
  for (const RowError& error : result.row_errors()) {
    errors.emplace_back(error.row_index(), error.code());
  }
  return errors;
}

TEST_F(WriteTest, RowsOfOneBatchSeeEachOther) {
  StartCluster();
  const WriteResult result =
      WriteRows(EncodeRow(Operation::kUpdate, 1, 5) + EncodeRow(Operation::kInsert, 1, 10) +
                EncodeRow(Operation::kInsert, 1, 20) + EncodeRow(Operation::kIncrement, 1, 3) +
                EncodeRow(Operation::kUpsert, 2, 1, "a") + EncodeRow(Operation::kDelete, 2) +
                EncodeRow(Operation::kDelete, 2) + EncodeRow(Operation::kUpsert, 1, {}, "b"));
  EXPECT_THAT(ListRowErrors(result),
              ElementsAre(Pair(0, RowError::KEY_NOT_FOUND), Pair(2, RowError::KEY_EXISTS),
                          Pair(6, RowError::KEY_NOT_FOUND)));
  EXPECT_EQ(GetRow(1), "13,b");
  EXPECT_EQ(GetRow(2), "absent");
}

TEST_F(WriteTest, BadValuesAreRowErrorsAndOtherRowsAreApplied) {
  StartCluster();
  std::string invalid_utf8 = EncodeRow(Operation::kUpsert, 3, 1, "x");
  invalid_utf8.back() = '\xff';
  const WriteResult result = WriteRows(
      EncodeRow(Operation::kInsert, 1, std::numeric_limits<int32_t>::max()) +
      EncodeRow(Operation::kIncrement, 1, 1) + EncodeRow(Operation::kUpsert, 2, {}, "no count") +
      invalid_utf8 + EncodeRow(Operation::kUpsert, 4, 4, "d"));
  ASSERT_EQ(result.row_errors_size(), 3);
  EXPECT_THAT(result.row_errors(0).message(), HasSubstr("overflows int32"));
  EXPECT_THAT(result.row_errors(1).message(), HasSubstr("'count': a new row needs a value"));
  EXPECT_THAT(result.row_errors(2).message(), HasSubstr("'note': the value is not valid UTF-8"));
  EXPECT_EQ(GetRow(1), "2147483647,none");
  ExpectEqualChecksums(2);
}

TEST_F(WriteTest, LargeRequestsWaitForAdmissionWhileLogSyncsQueue) {
  options_.memory_limit_bytes = 1 * kGiB;
  StartCluster();
  const int leader = WaitForLeader();
  const std::string note(600 * kKiB, 'x');
  std::vector<CallRef<proto::WriteResponse>> calls;
  const auto start_write = [&](int64_t id, const std::string& value) {
    calls.push_back(StartWrite(leader, MakeWrite(EncodeRow(Operation::kUpsert, id, 1, value), id)));
  };
  const auto wait_for_writes = [&] {
    for (const auto& call : std::exchange(calls, {})) EXPECT_FALSE(WaitForResult(call).has_error());
  };
  // Returns how many of six large requests and a small one have waited.
  const auto count_delayed_requests = [&](int64_t first_id) {
    for (const auto& node : nodes_) node->SetDiskHanging(true);
    for (int64_t index = 0; index <= 6; ++index) {
      start_write(first_id + index, index < 6 ? note : "small");
    }
    world_.RunFor(50ms);
    const int64_t request_count = GetMetric(leader, "write_requests_delayed_total");
    for (const auto& node : nodes_) node->SetDiskHanging(false);
    wait_for_writes();
    return request_count;
  };
  EXPECT_EQ(count_delayed_requests(1), 0);
  nodes_[leader]->runtime().scheduler.RecordLogSync(2s, 2s, 4 * kKiB);
  EXPECT_EQ(count_delayed_requests(11), 4);
}

class MergeLimitTest : public TserverFixture {
 protected:
  // The value of any one row exceeds the limit.
  void SetUp() override {
    options_.max_merged_bytes = 100;
    StartCluster();
    std::string rows;
    for (int64_t id = 1; id <= 3; ++id) rows += EncodeRow(Operation::kUpsert, id, 0, note_);
    ASSERT_THAT(WriteRows(rows).row_errors(), testing::IsEmpty());
  }

  WriteMessage MakeResendableWrite(std::string rows, uint64_t writer_id = 1) {
    WriteMessage write = MakeWrite(std::move(rows), writer_id);
    write.request.set_resends_deferred_rows(true);
    return write;
  }

  const std::string note_ = std::string(200, 'x');
};

TEST_F(MergeLimitTest, DefersASuffixAndRepeatsThatOutcome) {
  const WriteMessage write = MakeResendableWrite(EncodeRow(Operation::kIncrement, 1, 1) +
                                                 EncodeRow(Operation::kIncrement, 2, 1) +
                                                 EncodeRow(Operation::kDelete, 3));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(ListRowErrors(SendWrite(write)),
                ElementsAre(Pair(1, RowError::DEFERRED), Pair(2, RowError::DEFERRED)));
    EXPECT_EQ(GetRow(1), "1," + note_);
    EXPECT_EQ(GetRow(2), "0," + note_);
    EXPECT_EQ(GetRow(3), "0," + note_);
    CheckpointAllReplicas();
    RestartAllServers();
  }
}

TEST_F(MergeLimitTest, EachWriteThatWaitsForASegmentAppliesItsFirstRow) {
  CheckpointAllReplicas();
  std::vector<WriteMessage> writes;
  for (int64_t id = 1; id <= 3; ++id) {
    writes.push_back(MakeResendableWrite(EncodeRow(Operation::kIncrement, id, 1), id + 1));
  }
  const int leader = WaitForLeader();
  std::vector<CallRef<proto::WriteResponse>> calls;
  calls.reserve(writes.size());
  for (const WriteMessage& write : writes) calls.push_back(StartWrite(leader, write));
  for (const auto& call : calls) EXPECT_EQ(WaitForResult(call).row_errors_size(), 0);
  for (int64_t id = 1; id <= 3; ++id) EXPECT_EQ(GetRow(id), "1," + note_);
}

TEST_F(MergeLimitTest, DoesNotApplyToAClientThatCannotResend) {
  CheckpointAllReplicas();
  const WriteResult result =
      WriteRows(EncodeRow(Operation::kIncrement, 1, 1) + EncodeRow(Operation::kIncrement, 2, 1));
  EXPECT_EQ(result.row_errors_size(), 0);
  EXPECT_EQ(GetRow(2), "1," + note_);
}

TEST_F(WriteTest, ManySmallIncrementsOfALargeRowAreRefusedPastTheMergeBudget) {
  constexpr int kWriterCount = 100;
  const std::string note(100 * kKiB, 'x');
  StartCluster();
  WriteRows(EncodeRow(Operation::kUpsert, 1, 0, note));
  CheckpointAllReplicas();
  const int leader = WaitForLeader();
  std::vector<WriteMessage> writes;
  std::vector<CallRef<proto::WriteResponse>> calls;
  for (int index = 0; index < kWriterCount; ++index) {
    writes.push_back(MakeWrite(EncodeRow(Operation::kIncrement, 1, 1), index + 2));
    calls.push_back(StartWrite(leader, writes.back()));
  }
  std::vector<WriteMessage> refused_writes;
  for (int index = 0; index < kWriterCount; ++index) {
    const WriteResult result = WaitForResult(calls[index]);
    if (!result.has_error()) continue;
    EXPECT_EQ(result.error().code(), TabletError::OVERLOADED);
    EXPECT_TRUE(result.was_not_logged());
    refused_writes.push_back(writes[index]);
  }
  // The budget holds about four rows.
  EXPECT_GT(refused_writes.size(), kWriterCount * 9 / 10);
  EXPECT_EQ(GetRow(1), absl::StrCat(kWriterCount - refused_writes.size(), ",", note));
  for (const WriteMessage& write : refused_writes) EXPECT_FALSE(SendWrite(write).has_error());
  EXPECT_EQ(GetRow(1), absl::StrCat(kWriterCount, ",", note));
}

TEST_F(WriteTest, MalformedOrMisroutedBatchAppliesNothing) {
  StartCluster();
  const std::string valid_row = EncodeRow(Operation::kUpsert, 1, 1, "a");
  for (const std::string& suffix : {valid_row.substr(0, 5), EncodeRow(Operation::kDelete, -1)}) {
    const WriteResult result = WriteRows(valid_row + suffix);
    EXPECT_EQ(result.error().code(), TabletError::INVALID_REQUEST);
    EXPECT_TRUE(result.was_not_logged());
  }
  WriteMessage write = MakeWrite(valid_row);
  write.rows.pop_back();
  EXPECT_TRUE(absl::IsInvalidArgument(WaitForCall(StartWrite(WaitForLeader(), write)).status));
  EXPECT_EQ(GetRow(1), "absent");
  EXPECT_EQ(GetRow(-1), "INVALID_REQUEST");
}

TEST_F(WriteTest, TimestampIsAboveTheClientsUnlessThatIsFarInTheFuture) {
  StartCluster();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  const Timestamp now = GetTimestamp(WaitForLeader());
  write.request.mutable_header()->set_observed_timestamp(now + Duration(1h).count());
  EXPECT_EQ(SendWrite(write).error().code(), TabletError::TIMESTAMP_IN_FUTURE);
  write.request.mutable_header()->set_observed_timestamp(now + Duration(2s).count());
  EXPECT_GT(SendWrite(write).timestamp(), now + Duration(2s).count());
}

// Rows move among proposals, memtables and segments while writes that read them are in progress.
TEST_F(WriteTest, ConcurrentWritesMatchAModelInTimestampOrder) {
  constexpr int kKeyCount = 12;
  StartCluster();
  const int leader = WaitForLeader();
  struct Row {
    Operation operation;
    int64_t id;
    int64_t count;
  };
  simulation::SeededRandom random(5);
  std::vector<std::pair<CallRef<proto::WriteResponse>, std::vector<Row>>> writes;
  for (uint64_t writer_id = 1; writer_id <= 3000; ++writer_id) {
    std::vector<Row> rows(1 + random.GenerateBelow(3));
    std::string batch;
    for (Row& row : rows) {
      row = {static_cast<Operation>(1 + random.GenerateBelow(5)),
             static_cast<int64_t>(random.GenerateBelow(kKeyCount)),
             static_cast<int64_t>(random.GenerateBelow(100))};
      const bool has_note = row.operation != Operation::kIncrement && random.GenerateBelow(2) == 0;
      batch += EncodeRow(row.operation, row.id, row.count,
                         has_note ? std::optional<std::string>("note") : std::nullopt);
    }
    writes.emplace_back(StartWrite(leader, MakeWrite(batch, 1 + writer_id)), rows);
    world_.RunFor(random.GenerateBelow(10) == 0 ? 20ms : random.AddJitter(200us));
    if (writer_id % 7 == 0) GetHost(leader).FindReplica(kTabletId)->RequestCheckpoint();
  }
  std::map<Timestamp, std::pair<WriteResult, std::vector<Row>>> outcomes;
  for (const auto& [call, rows] : writes) {
    const WriteResult result = WaitForResult(call);
    if (result.error().code() == TabletError::OVERLOADED) continue;
    ASSERT_EQ(result.error().message(), "");
    outcomes[result.timestamp()] = {result, rows};
  }
  CountsById counts;
  for (const auto& [timestamp, outcome] : outcomes) {
    std::vector<std::pair<uint32_t, RowError::Code>> errors;
    for (uint32_t index = 0; index < outcome.second.size(); ++index) {
      const auto [operation, id, count] = outcome.second[index];
      if (operation == Operation::kInsert && counts.contains(id)) {
        errors.emplace_back(index, RowError::KEY_EXISTS);
      } else if (operation > Operation::kUpsert && !counts.contains(id)) {
        errors.emplace_back(index, RowError::KEY_NOT_FOUND);
      } else if (operation == Operation::kDelete) {
        counts.erase(id);
      } else {
        counts[id] = count + (operation == Operation::kIncrement ? counts[id] : 0);
      }
    }
    ASSERT_EQ(ListRowErrors(outcome.first), errors) << "at timestamp " << timestamp;
  }
  EXPECT_GT(outcomes.size(), 2000);
  EXPECT_GT(GetMetric(leader, "segment_lookup_keys_total"), 50);
  EXPECT_EQ(ScanRows(outcomes.rbegin()->first).counts, counts);
  ExpectEqualChecksums(counts.size());
}

TEST_F(WriteTest, OneSlowTabletDelaysNoOtherResult) {
  StartCluster();
  const int leader = WaitForLeader();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  write.request.add_writes()->set_tablet_id(99);
  IsolateServer(leader);
  const auto call = StartWrite(leader, write);
  world_.RunFor(10ms);
  ASSERT_EQ(call->response.results_size(), 1);
  EXPECT_EQ(call->response.results(0).error().code(), TabletError::REPLICA_NOT_FOUND);

  const WriteResult result = WaitForCall(call).response.results(1);
  EXPECT_EQ(result.error().code(), TabletError::NOT_LEADER);
  EXPECT_FALSE(result.was_not_logged());
}

// While the disks hang, one large write fills the leader's budget for bytes in flight.
class AdmissionTest : public TserverFixture {
 protected:
  void SetUp() override {
    options_.host.disk_stall_timeout = 1min;
    // Otherwise most of these requests would wait in their sockets.
    options_.rpc_server.min_large_request_bytes = rpc::kMaxFrameBytes;
    StartCluster();
    leader_ = WaitForLeader();
    SetDisksHanging(true);
    StartSizedWrite(leader_, budget_bytes_);
  }

  void SetDisksHanging(bool is_hanging) {
    for (simulation::SimulatedNode* node : nodes_) node->SetDiskHanging(is_hanging);
  }

  // Returns once the request has arrived. A follower holds it, since it names the leader as
  // suspect.
  CallRef<proto::WriteResponse> StartSizedWrite(int server, size_t byte_count) {
    WriteMessage write =
        MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, std::string(byte_count, 'x')), ++writer_id_);
    write.request.mutable_header()->set_suspect_server_id(GetHost(leader_).GetServerId().value());
    CallRef<proto::WriteResponse> call = StartWrite(server, write);
    world_.RunFor(20ms);
    return call;
  }

  const size_t budget_bytes_ = GetWriteBudgetBytes(options_);
  int leader_ = 0;
  uint64_t writer_id_ = 0;
};

TEST_F(AdmissionTest, WriteWaitsForRoomAndASmallOneDoesNot) {
  const auto large_call = StartSizedWrite(leader_, budget_bytes_);
  const auto small_call = StartSizedWrite(leader_, 10);
  EXPECT_EQ(GetMetric(leader_, "write_requests_delayed_total"), 1);
  SetDisksHanging(false);
  EXPECT_FALSE(WaitForResult(large_call).has_error());
  EXPECT_FALSE(WaitForResult(small_call).has_error());
  EXPECT_LT(WaitForResult(small_call).timestamp(), WaitForResult(large_call).timestamp());
}

TEST_F(AdmissionTest, RefusedWritesAreToldToReturnOneAfterAnother) {
  const auto queued_call = StartSizedWrite(leader_, 3 * budget_bytes_);
  uint32_t previous_delay_ms = 0;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const WriteResult result = WaitForResult(StartSizedWrite(leader_, budget_bytes_ / 4));
    EXPECT_EQ(result.error().code(), TabletError::OVERLOADED);
    EXPECT_TRUE(result.was_not_logged());
    EXPECT_GT(result.error().retry_after_ms(), previous_delay_ms + 100);
    previous_delay_ms = result.error().retry_after_ms();
  }
  EXPECT_FALSE(queued_call->is_done);
  EXPECT_EQ(WaitForResult(queued_call).error().code(), TabletError::OVERLOADED);
}

TEST_F(AdmissionTest, RetryDisplacesALaterWrite) {
  const WriteMessage earlier_write = MakeWrite(
      EncodeRow(Operation::kUpsert, 2, 2, std::string(3 * budget_bytes_, 'x')), ++writer_id_);
  world_.RunFor(10ms);
  const auto later_call = StartSizedWrite(leader_, budget_bytes_);
  const auto earlier_call = StartWrite(leader_, earlier_write);
  EXPECT_EQ(WaitForResult(later_call).error().code(), TabletError::OVERLOADED);
  SetDisksHanging(false);
  EXPECT_FALSE(WaitForResult(earlier_call).has_error());
}

TEST_F(AdmissionTest, BusyServerStillSaysWhereTheLeaderIs) {
  const int follower = (leader_ + 1) % kServerCount;
  const auto held_call = StartSizedWrite(follower, budget_bytes_);
  const auto call = StartSizedWrite(follower, budget_bytes_);
  EXPECT_FALSE(held_call->is_done);
  ASSERT_TRUE(call->is_done);
  const TabletError error = WaitForResult(call).error();
  EXPECT_EQ(error.code(), TabletError::NOT_LEADER);
  EXPECT_EQ(error.hint().leader_id(), GetHost(leader_).GetServerId().value());
}

TEST_F(WriteTest, FollowersHoldARequestUntilTheElectionEnds) {
  StartCluster();
  const int old_leader = WaitForLeader();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  write.request.mutable_header()->set_suspect_server_id(GetHost(old_leader).GetServerId().value());
  nodes_[old_leader]->Crash(simulation::CrashKind::kPowerLoss);
  std::map<int, CallRef<proto::WriteResponse>> calls;
  for (const int offset : {1, 2}) {
    const int server = (old_leader + offset) % kServerCount;
    calls[server] = StartWrite(server, write);
  }
  const int new_leader = WaitForLeader();
  const Duration election_end = world_.now();
  for (const auto& [server, call] : calls) {
    const WriteResult result = WaitForResult(call);
    EXPECT_EQ(result.has_error(), server != new_leader);
    if (!result.has_error()) continue;
    EXPECT_EQ(result.error().hint().leader_id(), GetHost(new_leader).GetServerId().value());
  }
  EXPECT_LT(world_.now() - election_end, 20ms);
}

TEST_F(WriteTest, HeldRequestTimesOutIfTheSuspectStillLeads) {
  StartCluster();
  const int leader = WaitForLeader();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 1, "a"));
  write.request.mutable_header()->set_suspect_server_id(GetHost(leader).GetServerId().value());
  const Duration start = world_.now();
  const WriteResult result = WaitForResult(StartWrite((leader + 1) % kServerCount, write));
  EXPECT_EQ(result.error().code(), TabletError::NOT_LEADER);
  EXPECT_NEAR((world_.now() - start) / 1ms, options_.election_hold_timeout / 1ms, 50);
}

}  // namespace
}  // namespace nyala::tserver
