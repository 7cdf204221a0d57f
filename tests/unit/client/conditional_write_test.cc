// Conditional and atomic writes across failovers, splits and alterations.
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "unit/client/simulated_cluster_fixture.h"

namespace nyala::client {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::SizeIs;
using Code = RowError::Code;

auto IsRowError(size_t index, Code code) {
  return AllOf(Field(&RowError::index, index), Field(&RowError::code, code));
}

RowBatch MakeExpected(int64_t amount, std::string column = "amount") {
  return RowBatchBuilder({std::move(column)}).AddRow({amount}).Finish();
}

// The rows of `pairs` in the group `group`.
RowBatch MakeGroupRows(int64_t group, const Pairs& pairs) {
  RowBatchBuilder builder({"group", "id", "amount"});
  for (const auto& [id, amount] : pairs) builder.AddRow({group, id, amount});
  return builder.Finish();
}

class ConditionalWriteTest : public SimulatedClusterFixture {
 protected:
  void CreateGroupTable() {
    CreateTable({.name = "events",
                 .columns = {MakeColumn("id"), MakeColumn("amount"), MakeColumn("group")},
                 .primary_key = {"group", "id"},
                 .atomic_key_columns = {"group"}});
  }

  static Pending<WriteResult> StartWrite(TestClient& writer, std::shared_ptr<WriteOperation> write,
                                         Duration timeout = 60s) {
    Pending<WriteResult> pending;
    writer.core().Write(std::move(write), timeout, pending.MakeCallback());
    return pending;
  }

  WriteResult Write(RowOperation operation, Duration timeout = 60s) {
    return StartWrite(client(), PrepareWrite(client().table(), std::move(operation)), timeout)
        .Await(world());
  }

  WriteResult WriteAtomically(std::vector<RowOperation> operations, Duration timeout = 60s) {
    return StartWrite(client(), PrepareAtomicWrite(client().table(), std::move(operations)),
                      timeout)
        .Await(world());
  }

  // Replaces the only tablet's leader, splits the tablet at `key`, and retries.
  WriteResult RetryAfterFailoverAndSplit(TestClient& observer, const PrimaryKey& key,
                                         const WriteResult& unknown) {
    EXPECT_EQ(unknown.outcome, WriteOutcome::kUnknown);
    GetNode(observer.ListTablets().front().leader_address).Crash(simulation::CrashKind::kKill);
    EXPECT_THAT(observer.Run<absl::Status>([&](auto on_done) {
      observer.core().SplitTablets(observer.table(), {key}, 90s, on_done);
    }),
                IsOk());
    EXPECT_THAT(observer.ListTablets(), SizeIs(2));
    SetRepliesBlocked(client(), false);
    world().network().ResetConnections(client().name());
    return client().RetryWrite(unknown);
  }
};

TEST_F(ConditionalWriteTest, RetryGetsTheFirstOutcome) {
  CreateTable(DefineHashTable(1), {{1, 0}, {9, 7}});
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown =
      Write({Operation::kUpdate, MakeRows({{1, 5}, {9, 5}}), MakeExpected(0)}, 1s);
  // A second evaluation would now have the opposite result for both rows.
  ASSERT_THAT(observer.Write(Operation::kUpdate, {{9, 0}}), IsOk());
  EXPECT_THAT(RetryAfterFailoverAndSplit(observer, {5}, unknown).row_errors,
              ElementsAre(IsRowError(1, Code::kConditionFailed)));
  EXPECT_EQ(observer.ScanSorted().value(), (Pairs{{1, 5}, {9, 0}}));
}

TEST_F(ConditionalWriteTest, RetryGetsTheFirstIgnoredRows) {
  TableDefinition definition = DefineHashTable(1);
  definition.version_column = "amount";
  CreateTable(definition, {{1, 0}, {9, 7}});
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown = client().Write(Operation::kUpsert, {{1, 5}, {9, 5}}, 1s);
  ASSERT_THAT(observer.Write(Operation::kUpsert, {{1, 6}}), IsOk());
  const WriteResult result = RetryAfterFailoverAndSplit(observer, {5}, unknown);
  EXPECT_THAT(result, IsOk());
  EXPECT_THAT(result.ignored_rows, ElementsAre(1));
}

TEST_F(ConditionalWriteTest, RetryGetsTheFirstRejectionOfAGroup) {
  CreateGroupTable();
  ASSERT_THAT(Write({Operation::kInsert, MakeGroupRows(3, {{1, 7}})}), IsOk());
  TestClient& observer = OpenOtherClient();
  SetRepliesBlocked(client(), true);
  const WriteResult unknown =
      WriteAtomically({{Operation::kInsert, MakeGroupRows(3, {{0, 0}, {2, 0}})},
                       {Operation::kDelete, MakeGroupRows(3, {{1, 0}}), MakeExpected(0)}},
                      1s);
  ASSERT_THAT(observer.StartWrite(Operation::kUpdate, MakeGroupRows(3, {{1, 0}})).Await(world()),
              IsOk());
  EXPECT_THAT(RetryAfterFailoverAndSplit(observer, {3, 1}, unknown).row_errors,
              ElementsAre(IsRowError(0, Code::kNotWritten), IsRowError(1, Code::kNotWritten),
                          IsRowError(2, Code::kConditionFailed)));
  EXPECT_EQ(observer.ScanSorted().value(), (Pairs{{1, 0}}));
  EXPECT_EQ(observer.ListTablets().back().key_start, PrimaryKey{3});
}

TEST_F(ConditionalWriteTest, WorksWithoutAMaster) {
  CreateTable(DefineHashTable(1), {{1, 0}});
  CrashMasters();
  EXPECT_THAT(Write({Operation::kUpdate, MakeRows({{1, 5}}), MakeExpected(0)}), IsOk());
}

TEST_F(ConditionalWriteTest, ConditionOnADroppedColumnIsNotIgnored) {
  TableDefinition definition = DefineHashTable(1);
  definition.columns.push_back(MakeColumn("owner"));
  CreateTable(definition, {{1, 0}});
  ASSERT_THAT(OpenOtherClient().AlterTable({.columns = {.drop_columns = {"owner"}}}), IsOk());
  const WriteResult result =
      Write({Operation::kUpdate, MakeRows({{1, 5}}), MakeExpected(0, "owner")});
  EXPECT_EQ(result.outcome, WriteOutcome::kNotApplied);
  EXPECT_THAT(result, HasError(absl::StatusCode::kInvalidArgument, "no column 'owner'"));
  EXPECT_EQ(client().GetAmount(1), 0);
}

TEST_F(ConditionalWriteTest, GroupIsEncodedAgainOrRejectedAsAWhole) {
  CreateGroupTable();
  TestClient& administrator = OpenOtherClient();
  ASSERT_THAT(administrator.AlterTable({.columns = {.add_columns = {MakeColumn("note")}}}), IsOk());
  EXPECT_THAT(WriteAtomically({{Operation::kInsert, MakeGroupRows(3, {{0, 0}, {1, 0}})},
                               {Operation::kDelete, MakeGroupRows(3, {{1, 0}}), MakeExpected(0)}}),
              IsOk());
  ASSERT_THAT(administrator.AlterTable(
                  {.columns = {.drop_columns = {"amount"},
                               .add_columns = {MakeColumn("amount", TypeKind::kInt8)}}}),
              IsOk());
  EXPECT_THAT(
      WriteAtomically({{Operation::kInsert, MakeGroupRows(3, {{2, 1}, {3, 1000}})}}).row_errors,
      ElementsAre(IsRowError(0, Code::kNotWritten), IsRowError(1, Code::kInvalidValue)));
  EXPECT_EQ(client().ScanSorted({.columns = std::vector<std::string>{"id", "group"}}).value(),
            (Pairs{{0, 3}}));
}

}  // namespace
}  // namespace nyala::client
