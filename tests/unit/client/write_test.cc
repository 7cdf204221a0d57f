// Row errors, order per key, and exactly-once writes across timeouts.
#include <ctime>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using absl::StatusCode;
using simulation::CrashKind;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class WriteTest : public SimulatedClusterFixture {};

TEST_F(WriteTest, ResolvedWriteToManyTabletsLeavesNoRetryRecords) {
  CreateTable(DefineHashTable(100), MakePairs(0, 1000));
  world().RunFor(5s);
  for (int index = 0; index < 5; ++index) {
    Metrics& metrics = GetNode(absl::StrCat("tserver", index, ":7050")).metrics();
    EXPECT_EQ(metrics.GetMetric("retry_records").value(), 0);
  }
}

TEST_F(WriteTest, AppliesEveryOperation) {
  CreateTable(DefineHashTable(), MakePairs(0, 5, 10));
  EXPECT_THAT(client().Write(Operation::kUpdate, {{1, 11}}), IsOk());
  EXPECT_THAT(client().Write(Operation::kIncrement, {{2, 5}, {2, 5}}), IsOk());
  EXPECT_THAT(client().Write(Operation::kDelete, {{3, 0}}), IsOk());
  const WriteResult last = client().Write(Operation::kUpsert, {{4, 14}, {5, 15}});
  EXPECT_EQ(client().ScanSorted({.timestamp = last.timestamp}).value(),
            (Pairs{{0, 10}, {1, 11}, {2, 20}, {4, 14}, {5, 15}}));
}

// The processor time of starting the writes is the reference, so the machine's speed cancels out.
TEST_F(WriteTest, TimeoutsOfWritesThatShareABatchTakeLinearTime) {
  constexpr int64_t kWriteCount = 60'000;
  CreateTable(DefineRangeTable(), {{1, 0}});
  SetRepliesBlocked(client(), true);
  const RowBatch rows = MakeRows({{1, 1}});
  std::vector<Pending<WriteResult>> writes;
  const std::clock_t start_time = std::clock();
  writes.reserve(kWriteCount);
  for (int64_t index = 0; index < kWriteCount; ++index) {
    writes.push_back(client().StartWrite(Operation::kUpsert, rows, 100ms));
  }
  const std::clock_t timeout_start_time = std::clock();
  EXPECT_EQ(writes.front().Await(world()).outcome, WriteOutcome::kUnknown);
  writes.back().Await(world());
  EXPECT_LT(std::clock() - timeout_start_time, 10 * (timeout_start_time - start_time));
}

TEST_F(WriteTest, ReportsRowErrorsByTheCallersIndexes) {
  CreateTable(DefineRangeTable(), {{7, 0}, {150, 0}});
  RowBatchBuilder rows({"id", "amount"});
  rows.AddRow({int64_t{150}, int64_t{1}}).AddRow({int64_t{8}, int64_t{1}});
  rows.AddRow({int64_t{9}, std::string("text")}).AddRow({int64_t{900}, int64_t{1}});
  rows.AddRow({int64_t{7}, int64_t{1}}).AddRow({Value{}, int64_t{1}});
  const WriteResult result = client().StartWrite(Operation::kInsert, rows.Finish()).Await(world());

  const auto is_error = [](size_t index, RowError::Code code, const std::string& message_part) {
    return AllOf(Field(&RowError::index, index), Field(&RowError::code, code),
                 Field(&RowError::message, HasSubstr(message_part)));
  };
  EXPECT_EQ(result.outcome, WriteOutcome::kRowErrors);
  EXPECT_THAT(result.row_errors,
              ElementsAre(is_error(0, RowError::Code::kKeyExists, "(id=150) already exists"),
                          is_error(2, RowError::Code::kInvalidValue, "column 'amount'"),
                          is_error(3, RowError::Code::kNoRange, "(id=900)"),
                          is_error(4, RowError::Code::kKeyExists, "(id=7)"),
                          is_error(5, RowError::Code::kInvalidValue, "column 'id'")));
  EXPECT_EQ(client().GetAmount(8), 1);
}

TEST_F(WriteTest, CoalescedWritesKeepTheirOwnRowErrors) {
  CreateTable(DefineHashTable(1));
  const auto first = client().StartWrite(Operation::kInsert, MakeRows({{1, 1}, {2, 1}}));
  const auto second = client().StartWrite(Operation::kInsert, MakeRows({{3, 2}, {1, 2}}));
  EXPECT_THAT(first.Await(world()), IsOk());
  EXPECT_THAT(second.Await(world()).row_errors, ElementsAre(Field(&RowError::index, 1)));
}

TEST_F(WriteTest, SendsOneRequestPerServer) {
  CreateTable(DefineHashTable(120), {{0, 0}});
  const int64_t request_count = client().GetCounter("tserver_requests_total");
  EXPECT_THAT(client().Write(Operation::kUpsert, MakePairs(0, 2000)), IsOk());
  EXPECT_EQ(client().GetCounter("tserver_requests_total") - request_count, 5);
}

TEST_F(WriteTest, SplitsALargeBatchAndKeepsItsOrder) {
  CreateTable(DefineHashTable(3));
  TestClient& other =
      OpenOtherClient({.max_batch_bytes = 200, .max_request_bytes = 300, .max_server_bytes = 300});
  Pairs pairs;
  for (int64_t index = 0; index < 1000; ++index) pairs.emplace_back(index % 10, index / 10);
  EXPECT_THAT(other.Write(Operation::kUpsert, pairs), IsOk());
  EXPECT_GT(other.GetCounter("tserver_requests_total"), 100);
  EXPECT_EQ(other.ScanSorted().value(), MakePairs(0, 10, 99));
}

TEST_F(WriteTest, PipelinedWritesKeepTheirOrderAcrossConnectionResets) {
  CreateTable(DefineHashTable(), MakePairs(0, 20));
  std::vector<Pending<WriteResult>> writes;
  for (int64_t round = 1; round <= 100; ++round) {
    writes.push_back(client().StartWrite(Operation::kUpsert, MakeRows(MakePairs(0, 10, round))));
    writes.push_back(client().StartWrite(Operation::kIncrement, MakeRows(MakePairs(0, 20, 1))));
    world().RunFor(700us);
    if (round % 7 == 0) world().network().ResetConnections(client().name());
  }
  for (const auto& write : writes) EXPECT_THAT(write.Await(world()), IsOk());
  Pairs expected = MakePairs(0, 10, 101);
  std::ranges::copy(MakePairs(10, 20, 100), std::back_inserter(expected));
  EXPECT_EQ(client().ScanSorted().value(), expected);
}

// The retry of an applied insert is not a duplicate key.
TEST_F(WriteTest, RetryAfterALostReplyGivesTheOriginalResult) {
  CreateTable(DefineHashTable(1), {{0, 0}});
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown = client().Write(Operation::kInsert, {{1, 5}, {0, 5}}, 2s);
  ASSERT_EQ(unknown.outcome, WriteOutcome::kUnknown);
  EXPECT_THAT(unknown.status.message(), HasSubstr("table 'events'"));
  EXPECT_EQ(observer.GetAmount(1), 5);
  const WriteResult later = observer.Write(Operation::kIncrement, {{1, 1}});
  EXPECT_EQ(client().RetryWrite(unknown, 1s).outcome, WriteOutcome::kUnknown);

  SetRepliesBlocked(client(), false);
  const WriteResult result = client().RetryWrite(unknown);
  EXPECT_THAT(result.row_errors, ElementsAre(Field(&RowError::index, 1)));
  EXPECT_LT(result.timestamp, later.timestamp);
  EXPECT_EQ(client().RetryWrite(unknown).timestamp, result.timestamp);
  EXPECT_EQ(observer.GetAmount(1), 6);
  EXPECT_THAT(observer.RetryWrite(unknown),
              HasError(StatusCode::kInvalidArgument, "another client"));
}

TEST_F(WriteTest, LaterWritesWaitBehindATimedOutWrite) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  world().network().Partition({client().name()});
  ASSERT_EQ(client().Write(Operation::kUpsert, {{1, 10}}, 100ms).outcome, WriteOutcome::kUnknown);
  const auto later = client().StartWrite(Operation::kIncrement, MakeRows({{1, 1}}));
  world().RunFor(3s);
  world().network().Heal();
  EXPECT_THAT(later.Await(world()), IsOk());
  EXPECT_EQ(client().GetAmount(1), 11);
}

TEST_F(WriteTest, WithdrawsAWriteThatWasNeverSent) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  world().network().Partition({client().name()});
  const WriteResult sent = client().Write(Operation::kIncrement, {{1, 1}}, 100ms);
  const WriteResult queued = client().Write(Operation::kIncrement, {{1, 100}}, 1s);
  EXPECT_EQ(queued.outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(queued, HasError(StatusCode::kUnavailable, "is not applied"));
  world().network().Heal();
  EXPECT_THAT(client().RetryWrite(sent), IsOk());
  world().RunFor(5s);
  EXPECT_EQ(client().GetAmount(1), 1);
}

TEST_F(WriteTest, TabletWithoutAMajorityRefusesWritesAndBlocksNoOther) {
  CreateTable(DefineHashTable(40), MakePairs(0, 200));
  const TabletLocation tablet = LocateId(0);
  int64_t healthy_id = 1;
  while (std::ranges::count(LocateId(healthy_id).voter_addresses, tablet.voter_addresses[0]) != 0) {
    ++healthy_id;
  }
  GetNode(tablet.voter_addresses[0]).Crash(CrashKind::kKill);
  GetNode(tablet.voter_addresses[1]).Crash(CrashKind::kKill);
  const WriteResult refused = client().Write(Operation::kUpsert, {{0, 1}}, 3s);
  EXPECT_THAT(refused.outcome, testing::AnyOf(WriteOutcome::kUnknown, WriteOutcome::kNotApplied));
  EXPECT_THAT(client().Write(Operation::kUpsert, {{healthy_id, 1}}, 1s), IsOk());
  EXPECT_THAT(client().GetRows({0}, 2s), HasError(StatusCode::kUnavailable, "table 'events'"));
}

TEST_F(WriteTest, RetryThatOutlivesItsRecordIsNotAppliedAgain) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  SetRepliesBlocked(client(), true);
  const WriteResult unknown = client().Write(Operation::kIncrement, {{1, 1}}, 1s);
  world().network().Partition({client().name()});
  world().RunFor(3 * kRetryRecordLifetime);
  world().network().Heal();
  EXPECT_THAT(client().RetryWrite(unknown).outcome,
              testing::AnyOf(WriteOutcome::kUnknown, WriteOutcome::kApplied));
  EXPECT_THAT(client().Write(Operation::kIncrement, {{1, 10}}), IsOk());
  EXPECT_EQ(client().GetAmount(1), 11);
}

TEST_F(WriteTest, IdleClientRenewsItsIssueTimestamp) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  world().RunFor(3 * kRetryRecordLifetime);
  EXPECT_THAT(client().Write(Operation::kIncrement, {{1, 1}}), IsOk());
  EXPECT_EQ(client().GetCounter("batches_issued_again_total"), 0);
}

TEST_F(WriteTest, UnresolvedWritesExpire) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  TestClient& other = OpenOtherClient({.unresolved_write_lifetime = 10s});
  ASSERT_THAT(other.Write(Operation::kIncrement, {{1, 1}}), IsOk());
  world().network().Partition({other.name()});
  const WriteResult unknown = other.Write(Operation::kIncrement, {{1, 1}}, 1s);
  EXPECT_TRUE(unknown.can_retry);
  const WriteResult expired = other.RetryWrite(unknown);
  EXPECT_THAT(expired, HasError(StatusCode::kDeadlineExceeded, "has expired"));
  EXPECT_FALSE(expired.can_retry);
}

}  // namespace
}  // namespace nyala::client
