// The fence against the writes of superseded task attempts.
#include "base/task_attempt.h"

#include "absl/strings/match.h"
#include "gtest/gtest-spi.h"
#include "tserver/write/attempt_records.h"
#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using testing::HasSubstr;

TaskAttempt MakeSharedAttempt(Timestamp start_timestamp, Timestamp confirmation_timestamp = 0) {
  return {.job_id = TaskAttempt::kSharedJobId,
          .scheduler_id = start_timestamp,
          .start_timestamp = start_timestamp,
          .confirmation_timestamp = confirmation_timestamp};
}

class TaskAttemptTest : public SimulatedClusterFixture {
 protected:
  TestClient& OpenAttemptClient(const TaskAttempt& attempt) {
    TestClient& writer = OpenOtherClient();
    writer.core().SetTaskAttempt(attempt);
    return writer;
  }

  static absl::Status RecordAttempt(TestClient& writer, bool in_all_ranges) {
    return writer.Run<absl::Status>([&](auto on_done) {
      writer.core().RecordTaskAttempt(writer.table(), in_all_ranges, 60s, on_done);
    });
  }

  static void ExpectRefusal(TestClient& writer) {
    const WriteResult result = writer.Write(Operation::kUpsert, {{1, -1}});
    EXPECT_EQ(result.outcome, WriteOutcome::kNotApplied);
    EXPECT_THAT(std::string(result.status.message()), HasSubstr("is superseded"));
  }

  void SetLinksBlocked(const TestClient& sender, bool is_blocked) {
    for (int index = 0; index < 5; ++index) {
      world().network().SetLinkBlocked(sender.name(), absl::StrCat("tserver", index), is_blocked);
    }
  }
};

TEST_F(TaskAttemptTest, DelayedWriteOfAnEarlierAttemptIsRefused) {
  CreateTable(DefineHashTable(1));
  TestClient& first = OpenAttemptClient({.job_id = 7});
  EXPECT_THAT(first.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  SetLinksBlocked(first, true);
  const auto delayed_write = first.StartWrite(Operation::kUpsert, MakeRows({{1, 2}}));
  TestClient& second = OpenAttemptClient({.job_id = 7, .attempt_number = 1});
  EXPECT_THAT(second.Write(Operation::kUpsert, {{1, 2}}), IsOk());
  EXPECT_THAT(client().Write(Operation::kUpsert, {{1, 3}}), IsOk());
  SetLinksBlocked(first, false);
  EXPECT_EQ(delayed_write.Await(world()).outcome, WriteOutcome::kNotApplied);
  EXPECT_EQ(client().GetAmount(1), 3);
}

TEST_F(TaskAttemptTest, ChildrenOfASplitRefuseAnEarlierAttempt) {
  CreateTable(DefineHashTable(1));
  TestClient& first = OpenAttemptClient({.job_id = 7});
  TestClient& second = OpenAttemptClient({.job_id = 7, .attempt_number = 1});
  EXPECT_THAT(second.Write(Operation::kUpsert, {{1, 2}}), IsOk());
  ASSERT_THAT(client().SplitTablets({1, 2}), IsOk());
  ExpectRefusal(first);
  EXPECT_EQ(client().GetAmount(1), 2);
  EXPECT_THAT(second.Write(Operation::kUpsert, {{1, 3}}), IsOk());
}

// An expected failure: see journal/decisions/superseded-attempts.md.
TEST_F(TaskAttemptTest, KnownIssueDelayedWriteOfFailedJobOverwritesLaterJob) {
  CreateTable(DefineHashTable(1));
  TestClient& failed_job = OpenAttemptClient({.job_id = 7});
  ASSERT_THAT(failed_job.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  SetLinksBlocked(failed_job, true);
  const auto delayed_write = failed_job.StartWrite(Operation::kUpsert, MakeRows({{1, 2}}));
  ASSERT_THAT(OpenAttemptClient({.job_id = 8}).Write(Operation::kUpsert, {{1, 3}}), IsOk());
  ASSERT_EQ(client().GetAmount(1), 3);
  SetLinksBlocked(failed_job, false);
  delayed_write.Await(world());
  const auto final_amount = client().GetAmount(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(final_amount, 3), "final_amount");
}

TEST_F(TaskAttemptTest, WriteBehindTheSuccessorsProposalIsRefused) {
  CreateTable(DefineHashTable(1));
  TestClient& first = OpenAttemptClient({.job_id = 7});
  TestClient& second = OpenOtherClient();
  EXPECT_THAT(first.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  EXPECT_THAT(second.Write(Operation::kUpsert, {{2, 1}}), IsOk());
  second.core().SetTaskAttempt({.job_id = 7, .attempt_number = 1});
  const auto set_disks_hanging = [&](bool is_hanging) {
    for (int index = 0; index < 5; ++index) {
      GetNode(absl::StrCat("tserver", index)).SetDiskHanging(is_hanging);
    }
  };
  set_disks_hanging(true);
  const auto new_write = second.StartWrite(Operation::kUpsert, MakeRows({{1, 3}}));
  world().RunFor(20ms);
  const auto old_write = first.StartWrite(Operation::kUpsert, MakeRows({{1, 2}}));
  world().RunFor(20ms);
  ASSERT_FALSE(new_write.is_ready());
  set_disks_hanging(false);
  EXPECT_THAT(new_write.Await(world()), IsOk());
  EXPECT_EQ(old_write.Await(world()).outcome, WriteOutcome::kNotApplied);
  EXPECT_EQ(client().GetAmount(1), 3);
}

TEST_F(TaskAttemptTest, OtherTasksAndJobsContinue) {
  CreateTable(DefineHashTable(1));
  TestClient& retry = OpenAttemptClient({.job_id = 7, .start_timestamp = 20, .attempt_number = 1});
  TestClient& other_task = OpenAttemptClient({.job_id = 7, .start_timestamp = 10, .task_index = 1});
  TestClient& other_job = OpenAttemptClient({.job_id = 8, .start_timestamp = 10});
  for (TestClient* writer : {&retry, &other_task, &other_job, &retry}) {
    EXPECT_THAT(writer->Write(Operation::kUpsert, {{1, 1}}), IsOk());
  }
}

TEST_F(TaskAttemptTest, LaterSchedulerSupersedesEveryTaskAlsoOnANewLeader) {
  CreateTable(DefineHashTable(1));
  TestClient& old_task =
      OpenAttemptClient({.job_id = 7, .start_timestamp = 10, .task_index = 3, .attempt_number = 5});
  TestClient& new_task = OpenAttemptClient({.job_id = 7, .scheduler_id = 1, .start_timestamp = 20});
  EXPECT_THAT(old_task.Write(Operation::kUpsert, {{1, 1}}), IsOk());
  EXPECT_THAT(new_task.Write(Operation::kUpsert, {{1, 2}}), IsOk());
  ExpectRefusal(old_task);
  GetNode(LocateId(1).leader_address).Crash(simulation::CrashKind::kKill);
  ExpectRefusal(old_task);
  EXPECT_EQ(client().GetAmount(1), 2);
}

TEST(AttemptRecordsTest, DropsRecordsByAgeAndByCount) {
  constexpr Timestamp kDayNanos = Duration(24h).count();
  tserver::AttemptRecords records;
  records.AddRecord({.job_id = 11, .attempt_number = 1}, 0);
  records.AddRecord({.job_id = 12, .attempt_number = 1}, 7 * kDayNanos);
  EXPECT_TRUE(records.IsSuperseded({.job_id = 11}));
  records.AddRecord({.job_id = 3, .attempt_number = 1}, 8 * kDayNanos);
  EXPECT_FALSE(records.IsSuperseded({.job_id = 11}));
  for (uint64_t index = 1; index < tserver::AttemptRecords::kMaxRecordCount; ++index) {
    records.AddRecord({.job_id = 4, .task_index = index, .attempt_number = 1}, 8 * kDayNanos);
  }
  EXPECT_FALSE(records.IsSuperseded({.job_id = 12}));
  EXPECT_TRUE(records.IsSuperseded({.job_id = 3}));
}

TEST(AttemptRecordsTest, RetriesOfOtherJobsEvictNeitherTheSharedFenceNorProgress) {
  constexpr Timestamp kYearNanos = Duration(365 * 24h).count();
  tserver::AttemptRecords records;
  records.AddRecord({.job_id = TaskAttempt::kProgressJobId, .attempt_number = 1}, 0);
  records.AddRecord(MakeSharedAttempt(20), kYearNanos);
  for (uint64_t index = 0; index <= tserver::AttemptRecords::kMaxRecordCount; ++index) {
    records.AddRecord({.job_id = 4, .task_index = index, .attempt_number = 1}, kYearNanos);
  }
  EXPECT_TRUE(records.IsSuperseded({.job_id = TaskAttempt::kProgressJobId}));
  EXPECT_TRUE(records.IsSuperseded(MakeSharedAttempt(10)));
}

TEST_F(TaskAttemptTest, ConfirmedAttemptPassesOnlyTheSchedulersBeforeItsConfirmation) {
  CreateTable(DefineRangeTable());
  TestClient& ended_job = OpenAttemptClient(MakeSharedAttempt(5));
  TestClient& second_job = OpenAttemptClient(MakeSharedAttempt(20));
  TestClient& confirmed_job = OpenAttemptClient(MakeSharedAttempt(10, 30));
  EXPECT_THAT(second_job.Write(Operation::kUpsert, {{150, 1}}), IsOk());
  EXPECT_THAT(confirmed_job.Write(Operation::kUpsert, {{1, 2}, {150, 2}}), IsOk());
  ExpectRefusal(ended_job);
  EXPECT_THAT(second_job.Write(Operation::kUpsert, {{150, 3}}), IsOk());
  EXPECT_THAT(OpenAttemptClient(MakeSharedAttempt(30)).Write(Operation::kUpsert, {{1, 4}}), IsOk());
  second_job.core().SetTaskAttempt(MakeSharedAttempt(20, 40));
  EXPECT_THAT(second_job.Write(Operation::kUpsert, {{1, 5}}), IsOk());
  ExpectRefusal(confirmed_job);
}

TEST_F(TaskAttemptTest, AttemptWithoutRowsIsFoundAfterChangesOfTheTable) {
  CreateTable(DefineRangeTable());
  TestClient& first = OpenAttemptClient({.job_id = 7, .attempt_number = 1});
  TestClient& second = OpenAttemptClient({.job_id = 7, .attempt_number = 2});
  EXPECT_THAT(RecordAttempt(first, /*in_all_ranges=*/true), IsOk());
  ASSERT_THAT(client().SplitTablets({150}), IsOk());
  EXPECT_THAT(RecordAttempt(second, /*in_all_ranges=*/false), IsOk());
  ASSERT_THAT(client().SplitTablets({120}), IsOk());
  GetNode(LocateId(110).leader_address).Crash(simulation::CrashKind::kKill);
  EXPECT_THAT(std::string(RecordAttempt(first, /*in_all_ranges=*/true).message()),
              HasSubstr("is superseded"));
  EXPECT_THAT(RecordAttempt(second, /*in_all_ranges=*/true), IsOk());
  SetLinksBlocked(second, true);
  EXPECT_TRUE(absl::IsUnavailable(RecordAttempt(second, /*in_all_ranges=*/false)));
}

class ProgressRecordTest : public TaskAttemptTest {
 protected:
  TestClient& OpenProgressClient(uint64_t sequence_number) {
    return OpenAttemptClient(
        {.job_id = TaskAttempt::kProgressJobId, .attempt_number = sequence_number});
  }

  // Records a checkpoint, and drops all ranges but the first.
  bool IsOlderCheckpointRefusedAfterDrops(int dropped_count) {
    TableDefinition definition = DefineHashTable(1);
    definition.range_columns = {"id"};
    for (int64_t index = 0; index <= dropped_count; ++index) {
      definition.ranges.push_back(MakeRange(index, index + 1));
    }
    CreateTable(definition);
    EXPECT_THAT(RecordAttempt(OpenProgressClient(2), /*in_all_ranges=*/false), IsOk());
    definition.ranges.erase(definition.ranges.begin());
    EXPECT_THAT(client().AlterTable({.drop_ranges = definition.ranges}), IsOk());
    return absl::StrContains(RecordAttempt(OpenProgressClient(1), /*in_all_ranges=*/true).message(),
                             "is superseded");
  }
};

TEST_F(ProgressRecordTest, RecordOutlastsTheDropOfTheLastRanges) {
  EXPECT_TRUE(IsOlderCheckpointRefusedAfterDrops(15));
}

// A known issue: only the last 16 ranges have the record.
TEST_F(ProgressRecordTest, RecordOutlastsTheDropOfManyRanges) {
  const bool is_refused = IsOlderCheckpointRefusedAfterDrops(16);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

TEST_F(ProgressRecordTest, OnlyTheLastRangeMustBeAvailable) {
  TableDefinition definition = DefineRangeTable();
  definition.hash_columns.clear();
  definition.hash_bucket_count = 0;
  definition.replication_factor = 1;
  CreateTable(definition);
  TestClient& writer = OpenProgressClient(2);
  simulation::SimulatedNode& first_server = GetNode(LocateId(0).leader_address);
  simulation::SimulatedNode& last_server = GetNode(LocateId(100).leader_address);
  ASSERT_NE(&first_server, &last_server);
  first_server.Crash(simulation::CrashKind::kKill);
  const Duration start_time = world().now();
  EXPECT_THAT(RecordAttempt(writer, /*in_all_ranges=*/false), IsOk());
  EXPECT_LT(world().now() - start_time, 2s);
  EXPECT_TRUE(absl::IsUnavailable(RecordAttempt(writer, /*in_all_ranges=*/true)));

  first_server.Start();
  last_server.Crash(simulation::CrashKind::kKill);
  EXPECT_TRUE(absl::IsUnavailable(RecordAttempt(writer, /*in_all_ranges=*/false)));
  last_server.Start();
  EXPECT_THAT(RecordAttempt(writer, /*in_all_ranges=*/true), IsOk());
}

TEST_F(TaskAttemptTest, RefusalOfOneTabletIsNoInvalidValue) {
  CreateTable(DefineRangeTable());
  TestClient& first = OpenAttemptClient({.job_id = 7});
  TestClient& second = OpenAttemptClient({.job_id = 7, .attempt_number = 1});
  EXPECT_THAT(second.Write(Operation::kUpsert, {{150, 2}}), IsOk());
  const WriteResult result = first.Write(Operation::kUpsert, {{7, 1}, {150, 1}});
  ASSERT_EQ(result.row_errors.size(), 1);
  EXPECT_EQ(result.row_errors[0].index, 1);
  EXPECT_EQ(result.row_errors[0].code, RowError::Code::kNotWritten);
}

}  // namespace
}  // namespace nyala::client
