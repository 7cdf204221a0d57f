// Retries, across every event that could lose a retry record.
#include <numeric>

#include "base/release.h"
#include "proto/tserver_admin.pb.h"
#include "schema/schema_alteration.h"
#include "unit/tserver/tserver_fixture.h"

namespace nyala::tserver {
namespace {

class ExactlyOnceTest : public TserverFixture {
 protected:
  // Applies an increment that also has a row error.
  void WriteIncrement() {
    StartCluster();
    WriteRows(EncodeRow(Operation::kInsert, 1, 0));
    write_ = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1) + EncodeRow(Operation::kDelete, 9));
    outcome_ = SendWrite(write_);
    ASSERT_EQ(outcome_.row_errors_size(), 1);
  }

  void ExpectOriginalOutcome() {
    EXPECT_EQ(SendWrite(write_).SerializeAsString(), outcome_.SerializeAsString());
  }

  void ExpectExpired() {
    const WriteResult result = SendWrite(write_);
    EXPECT_EQ(result.error().code(), TabletError::RETRY_RECORD_EXPIRED);
    EXPECT_EQ(GetRow(1), "1,none");
  }

  WriteMessage write_;
  WriteResult outcome_;
};

TEST_F(ExactlyOnceTest, RecoveryOfTheMastersEndsTheNewWritesOfRelease03) {
  WriteIncrement();
  GetHost(WaitForLeader()).RaiseMasterEpoch(1);
  ExpectOriginalOutcome();
  WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  const WriteResult refusal = SendWrite(write);
  EXPECT_EQ(refusal.error().code(), TabletError::INVALID_REQUEST);
  EXPECT_TRUE(refusal.was_not_logged());
  write.request.set_accepts_encoded_row_errors(true);
  EXPECT_FALSE(SendWrite(write).has_error());
  EXPECT_EQ(GetRow(1), "2,none");
}

TEST_F(ExactlyOnceTest, RetryGetsTheOriginalOutcomeAfterFailoverReplayAndCheckpoint) {
  WriteIncrement();
  ExpectOriginalOutcome();
  const int leader = WaitForLeader();
  nodes_[leader]->Crash(simulation::CrashKind::kKill);
  ExpectOriginalOutcome();
  nodes_[leader]->Start();
  RestartAllServers();
  ExpectOriginalOutcome();
  CheckpointAllReplicas();
  RestartAllServers();
  ExpectOriginalOutcome();
  EXPECT_EQ(GetRow(1), "1,none");
}

TEST_F(ExactlyOnceTest, RetryOfAnUncommittedWriteJoinsIt) {
  WriteIncrement();
  const int leader = WaitForLeader();
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  const auto first_call = StartWrite(leader, write);
  const auto second_call = StartWrite(leader, write);
  EXPECT_EQ(WaitForResult(first_call).timestamp(), WaitForResult(second_call).timestamp());
  EXPECT_EQ(GetMetric(leader, "duplicate_writes_in_log_total"), 1);
  EXPECT_EQ(GetRow(1), "2,none");
}

TEST_F(ExactlyOnceTest, AttemptsThatWaitForOneSegmentReadAreAppliedOnce) {
  WriteIncrement();
  CheckpointAllReplicas();
  const int leader = WaitForLeader();
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  const auto first_call = StartWrite(leader, write);
  const auto second_call = StartWrite(leader, write);
  EXPECT_EQ(WaitForResult(first_call).timestamp(), WaitForResult(second_call).timestamp());
  EXPECT_GT(GetMetric(leader, "segment_lookup_keys_total"), 0);
  EXPECT_EQ(GetRow(1), "2,none");
}

TEST_F(ExactlyOnceTest, NewLeaderFindsAWriteThatItsPredecessorNeverAcknowledged) {
  WriteIncrement();
  const int leader = WaitForLeader();
  const WriteMessage write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1));
  for (const simulation::SimulatedNode* node : nodes_) {
    world_.network().SetLinkBlocked(node->name(), nodes_[leader]->name(), true);
  }
  EXPECT_EQ(WaitForResult(StartWrite(leader, write)).error().code(), TabletError::NOT_LEADER);
  const int new_leader = WaitForLeader(leader);
  EXPECT_FALSE(SendWrite(write).has_error());
  EXPECT_EQ(GetMetric(new_leader, "duplicate_writes_applied_total"), 1);
  EXPECT_EQ(GetRow(1), "2,none");
}

TEST_F(ExactlyOnceTest, DelayedAttemptNeverOverwritesALaterWrite) {
  WriteIncrement();
  const WriteMessage delayed_write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 100, "old"));
  WriteMessage later_write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 200, "new"));
  later_write.request.set_watermark(delayed_write.request.watermark());
  const auto later_call = StartWrite(WaitForLeader(), later_write);
  EXPECT_EQ(SendWrite(delayed_write).error().code(), TabletError::RETRY_RECORD_EXPIRED);
  EXPECT_FALSE(WaitForResult(later_call).has_error());
  EXPECT_EQ(SendWrite(delayed_write).error().code(), TabletError::RETRY_RECORD_EXPIRED);
  EXPECT_EQ(GetRow(1), "200,new");
}

TEST_F(ExactlyOnceTest, WatermarkFromAnotherTabletReplacesTheRecordDurably) {
  WriteIncrement();
  constexpr TabletId kOtherTabletId{3};
  for (int server = 0; server < kServerCount; ++server) {
    WaitForCall(StartCall<proto::CreateReplicasResponse>(
        server, proto::METHOD_CREATE_REPLICAS, MakeCreateRequest(server, kOtherTabletId)));
  }
  world_.RunFor(2s);
  WriteMessage other_write = MakeWrite(EncodeRow(Operation::kInsert, 1, 0));
  other_write.request.mutable_writes(0)->set_tablet_id(kOtherTabletId.value());
  for (int server = 0; server < kServerCount; ++server) StartWrite(server, other_write);
  world_.RunFor(5s);
  EXPECT_EQ(GetMetric(0, "retry_records"), 1);
  CheckpointAllReplicas();
  // Without the other tablet's log, only the stored watermark remembers the write.
  for (int server = 0; server < kServerCount; ++server) {
    GetHost(server).DeleteDroppedReplica(kOtherTabletId);
  }
  world_.RunFor(1s);
  RestartAllServers();
  ExpectExpired();
}

TEST_F(ExactlyOnceTest, RetryFloorReplacesTheRecordDurablyEvenIfClocksGoBack) {
  options_.retry_record_lifetime = 10s;
  WriteIncrement();
  world_.RunFor(9s);
  ExpectOriginalOutcome();
  world_.RunFor(4s);
  EXPECT_EQ(GetMetric(0, "retry_records"), 0);
  EXPECT_EQ(GetMetric(0, "retry_writers"), 0);
  ExpectExpired();
  CheckpointAllReplicas();
  for (simulation::SimulatedNode* node : nodes_) node->clock().SetWallSkew(-1h);
  RestartAllServers();
  ExpectExpired();
  EXPECT_FALSE(WriteRows(EncodeRow(Operation::kIncrement, 1, 1)).has_error());
}

TEST_F(ExactlyOnceTest, RecordArrivesWithACopy) {
  WriteIncrement();
  const int follower = (WaitForLeader() + 1) % kServerCount;
  CheckpointAllReplicas();
  GetHost(follower).FindReplica(kTabletId)->ReportCorruption(absl::DataLossError("injected"));
  ASSERT_TRUE(world_.RunUntil([&] { return GetMetric(follower, "copies_installed_total") > 0; }));
  world_.RunFor(1s);
  proto::TransferLeadershipRequest request;
  auto& transfer = *request.add_transfers();
  transfer.set_tablet_id(kTabletId.value());
  transfer.set_new_leader_id(GetHost(follower).GetServerId().value());
  StartCall<proto::TransferLeadershipResponse>(WaitForLeader(), proto::METHOD_TRANSFER_LEADERSHIP,
                                               request);
  world_.RunFor(1s);
  ASSERT_EQ(WaitForLeader(), follower);
  ExpectOriginalOutcome();
  ExpectEqualChecksums(1);
}

TEST_F(ExactlyOnceTest, DuplicateCheckPrecedesSchemaAndSealChecks) {
  WriteIncrement();
  const WriteMessage unsent_write = MakeWrite(EncodeRow(Operation::kIncrement, 1, 1), 2);
  WaitForResult(StartAlteration(*schema::SchemaAlteration{{}, {}, {{"added"}}}.ApplyTo(*schema_)));
  ExpectOriginalOutcome();
  EXPECT_EQ(SendWrite(unsent_write).error().code(), TabletError::SCHEMA_OUTDATED);
  WaitForResult(StartAlteration(nullptr));
  ExpectOriginalOutcome();
  EXPECT_EQ(SendWrite(unsent_write).error().code(), TabletError::TABLET_DROPPED);
}

TEST_F(ExactlyOnceTest, RejectedRowsDoNotFillTheBudgetOfRetryRecords) {
  options_.memory_limit_bytes = 2 * kMiB;  // A budget of 51 KiB.
  StartCluster();
  for (int server = 0; server < kServerCount; ++server) {
    GetHost(server).RaiseFeatureLevel(kFencingFeatureLevel);
  }
  WriteRows(EncodeRow(Operation::kInsert, 0, std::numeric_limits<int32_t>::max()));
  std::string rows;
  for (int64_t id = 1; id <= 3000; ++id) {
    rows += EncodeRow(Operation::kUpsert, id) + EncodeRow(Operation::kIncrement, 0, id);
  }
  write_ = MakeWrite(rows);
  outcome_ = SendWrite(write_);
  ASSERT_EQ(outcome_.row_errors_size(), 6000);
  EXPECT_EQ(outcome_.row_errors(5999).message(), "column 'count': the increment overflows int32");
  EXPECT_FALSE(SendWrite(MakeWrite(EncodeRow(Operation::kInsert, 1, 0), 2)).has_error());
  CheckpointAllReplicas();
  RestartAllServers();
  world_.RunFor(1min);
  ExpectOriginalOutcome();
  write_.request.set_accepts_encoded_row_errors(true);
  EXPECT_LT(SendWrite(write_).ByteSizeLong(), 20 * kKiB);
}

TEST_F(ExactlyOnceTest, RecordsOverTheBudgetExpireOnlyForTheLargestWriters) {
  options_.memory_limit_bytes = 2 * kMiB;
  StartCluster();
  std::string rows = EncodeRow(Operation::kIncrement, 2, 1);
  for (int64_t id = 10; id < 800; ++id) rows += EncodeRow(Operation::kUpsert, id);
  WriteRows(EncodeRow(Operation::kInsert, 2, 0));
  write_ = MakeWrite(EncodeRow(Operation::kDelete, 9));
  outcome_ = SendWrite(write_);
  const WriteMessage large_write = MakeWrite(rows, /*writer_id=*/2);
  const WriteResult large_outcome = SendWrite(large_write);
  world_.RunFor(20s);
  EXPECT_EQ(SendWrite(large_write).SerializeAsString(), large_outcome.SerializeAsString());
  world_.RunFor(40s);
  ExpectOriginalOutcome();
  CheckpointAllReplicas();
  RestartAllServers();
  EXPECT_EQ(SendWrite(large_write).error().code(), TabletError::RETRY_RECORD_EXPIRED);
  EXPECT_EQ(GetRow(2), "1,none");
}

// 40 writers leave a record in each of 60 tablets: at full size, almost four times the budget.
TEST_F(ExactlyOnceTest, RecordsOfVanishedWritersArePackedAndLastTheirLifetime) {
  options_.memory_limit_bytes = 2 * kMiB;
  StartCluster();
  std::vector<uint64_t> tablet_ids(60);
  std::iota(tablet_ids.begin(), tablet_ids.end(), 100);
  for (const uint64_t tablet_id : tablet_ids) {
    for (int server = 0; server < kServerCount; ++server) {
      WaitForCall(StartCall<proto::CreateReplicasResponse>(
          server, proto::METHOD_CREATE_REPLICAS, MakeCreateRequest(server, TabletId(tablet_id))));
    }
  }
  const auto send_to_leader = [&](const WriteMessage& write) {
    WriteResult result;
    for (int server = 0; server < kServerCount; ++server) {
      result = WaitForResult(StartWrite(server, write));
      if (!result.has_error() || result.error().code() != TabletError::NOT_LEADER) break;
    }
    return result;
  };
  std::vector<std::pair<WriteMessage, Timestamp>> writes;
  for (uint64_t writer_id = 1; writer_id <= 40; ++writer_id) {
    world_.RunFor(500ms);
    for (const uint64_t tablet_id : tablet_ids) {
      WriteMessage write = MakeWrite(EncodeRow(Operation::kUpsert, 1, 0), writer_id);
      write.request.set_watermark(1);
      write.request.mutable_writes(0)->set_tablet_id(tablet_id);
      const WriteResult result = send_to_leader(write);
      ASSERT_FALSE(result.has_error()) << result.error().message();
      writes.emplace_back(std::move(write), result.timestamp());
    }
  }
  const auto expect_original_outcomes = [&] {
    world_.RunFor(2min);
    for (const auto& [write, timestamp] : writes) {
      ASSERT_EQ(send_to_leader(write).timestamp(), timestamp);
    }
  };
  expect_original_outcomes();
  RestartAllServers();
  expect_original_outcomes();

  // A later write of a writer supersedes its packed record.
  const WriteMessage superseded = writes.back().first;
  WriteMessage& later = writes.back().first;
  later.request.mutable_writes(0)->set_sequence_number(1'000'000);
  writes.back().second = send_to_leader(later).timestamp();
  CheckpointAllReplicas();
  RestartAllServers();
  expect_original_outcomes();
  EXPECT_EQ(send_to_leader(superseded).error().code(), TabletError::RETRY_RECORD_EXPIRED);
  EXPECT_EQ(GetMetric(0, "retry_budget_exceeded_total"), 0);

  world_.RunFor(10min);
  EXPECT_EQ(GetMetric(0, "retry_records"), 0);
  EXPECT_EQ(send_to_leader(writes[0].first).error().code(), TabletError::RETRY_RECORD_EXPIRED);
}

TEST_F(ExactlyOnceTest, WatermarkWithoutAWriteReplacesTheRecordDurably) {
  options_.retry_record_lifetime = 20s;
  WriteIncrement();
  WriteMessage watermark = MakeWrite("");
  watermark.request.mutable_header()->set_observed_timestamp(outcome_.timestamp());
  watermark.request.clear_writes();
  for (int server = 0; server < kServerCount; ++server) WaitForCall(StartWrite(server, watermark));
  world_.RunFor(3s);
  for (int server = 0; server < kServerCount; ++server) {
    EXPECT_EQ(GetMetric(server, "retry_records"), 0);
  }
  CheckpointAllReplicas();
  RestartAllServers();
  ExpectExpired();
  world_.RunFor(30s);
  EXPECT_EQ(GetMetric(0, "retry_writers"), 0);
  ExpectExpired();
}

TEST_F(ExactlyOnceTest, VanishedWritersCostBoundedMemory) {
  options_.memory_limit_bytes = 512 * kKiB;
  StartCluster();
  int accepted_count = 0;
  for (uint64_t writer_id = 1; writer_id <= 3000; ++writer_id) {
    const WriteResult result = SendWrite(MakeWrite(EncodeRow(Operation::kDelete, 1), writer_id));
    accepted_count += result.has_error() ? 0 : 1;
    world_.RunFor(50ms);
    ASSERT_LT(GetMetric(0, "retry_records"), 200);
  }
  EXPECT_GT(accepted_count, 600);
}

}  // namespace
}  // namespace nyala::tserver
