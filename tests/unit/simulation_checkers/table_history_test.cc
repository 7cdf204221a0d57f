// Each promise has a history that breaks it, and a similar one that keeps it.
#include "simulation/checkers/table_history.h"

#include <gtest/gtest.h>

namespace nyala::simulation {
namespace {

using Kind = KeyOperation::Kind;
using Outcome = KeyOperation::Outcome;

constexpr OrderConstraints kUnknownFromTime3 = {.start_time = 3s, .is_outcome_unknown = true};

KeyOperation MakeOperation(Kind kind, int64_t counter, OrderConstraints order) {
  KeyOperation operation{.order = order, .kind = kind};
  operation.columns.set(kCounterColumn);
  operation.cells[kCounterColumn] = counter;
  return operation;
}

KeyOperation MakeScan(int64_t counter, Timestamp timestamp) {
  return MakeOperation(Kind::kScan, counter, {.end_time = 100s, .snapshot_timestamp = timestamp});
}

// The history starts with an upsert of counter 1 at timestamp 10, which ends at time 2.
bool IsValid(const std::vector<KeyOperation>& operations) {
  TableHistory history(1);
  history.AddOperation(0, MakeOperation(Kind::kUpsert, 1,
                                        {.start_time = 1s, .end_time = 2s, .write_timestamp = 10}));
  for (const KeyOperation& operation : operations) history.AddOperation(0, operation);
  return history.Check().ok();
}

TEST(TableHistoryTest, DetectsLostWrite) {
  EXPECT_TRUE(IsValid({{.order = {0s, 3s}, .outcome = Outcome::kKeyNotFound}}));
  EXPECT_FALSE(IsValid({{.order = {3s, 4s}, .outcome = Outcome::kKeyNotFound}}));
}

TEST(TableHistoryTest, DetectsReadThatGoesBack) {
  const KeyOperation write = MakeOperation(Kind::kUpdate, 2, kUnknownFromTime3);
  EXPECT_TRUE(IsValid(
      {write, MakeOperation(Kind::kGet, 1, {4s, 5s}), MakeOperation(Kind::kGet, 2, {6s, 7s})}));
  EXPECT_FALSE(IsValid(
      {write, MakeOperation(Kind::kGet, 2, {4s, 5s}), MakeOperation(Kind::kGet, 1, {6s, 7s})}));
}

TEST(TableHistoryTest, DetectsIncrementThatAppliesTwice) {
  const KeyOperation increment = MakeOperation(Kind::kIncrement, 5, kUnknownFromTime3);
  EXPECT_TRUE(IsValid({increment, MakeOperation(Kind::kGet, 1, {4s, 5s})}));
  EXPECT_TRUE(IsValid({increment, MakeOperation(Kind::kGet, 6, {4s, 5s})}));
  EXPECT_FALSE(IsValid({increment, MakeOperation(Kind::kGet, 11, {4s, 5s})}));
}

TEST(TableHistoryTest, DetectsReorderedWritesOfOneClient) {
  const auto make_write = [](int64_t number) {
    return MakeOperation(Kind::kUpsert, number,
                         {.start_time = 3s,
                          .end_time = 4s,
                          .sequence_id = 1,
                          .sequence_number = static_cast<uint64_t>(number)});
  };
  EXPECT_TRUE(IsValid({make_write(2), make_write(3), MakeOperation(Kind::kGet, 3, {5s, 6s})}));
  EXPECT_FALSE(IsValid({make_write(2), make_write(3), MakeOperation(Kind::kGet, 2, {5s, 6s})}));
}

TEST(TableHistoryTest, DetectsUnknownWriteThatAppliesAfterItsSuccessor) {
  const KeyOperation unknown = MakeOperation(
      Kind::kUpsert, 2,
      {.start_time = 3s, .is_outcome_unknown = true, .sequence_id = 1, .sequence_number = 1});
  const KeyOperation successor =
      MakeOperation(Kind::kIncrement, 10,
                    {.start_time = 4s, .end_time = 5s, .sequence_id = 1, .sequence_number = 2});
  for (const int64_t counter : {2, 11, 12}) {
    EXPECT_EQ(IsValid({unknown, successor, MakeOperation(Kind::kGet, counter, {6s, 7s})}),
              counter != 2);
  }
}

TEST(TableHistoryTest, FindsTheFewAppliedWritesAmongManyUnknownOnes) {
  std::vector<KeyOperation> operations = {MakeOperation(Kind::kGet, 1 + 2 + (1 << 29), {4s, 5s})};
  for (uint64_t index = 1; index <= 40; ++index) {
    operations.push_back(MakeOperation(Kind::kIncrement, int64_t{1} << index,
                                       {.start_time = 3s,
                                        .is_outcome_unknown = true,
                                        .sequence_id = 1 + index % 4,
                                        .sequence_number = index}));
  }
  EXPECT_TRUE(IsValid(operations));
}

TEST(TableHistoryTest, DetectsSnapshotThatMissesItsWrite) {
  const KeyOperation write =
      MakeOperation(Kind::kUpdate, 2, {.start_time = 3s, .end_time = 4s, .write_timestamp = 20});
  EXPECT_TRUE(IsValid({write, MakeScan(1, 19)}));
  EXPECT_FALSE(IsValid({write, MakeScan(1, 20)}));
}

TEST(TableHistoryTest, DetectsSnapshotsOutOfTimestampOrder) {
  const KeyOperation write = MakeOperation(Kind::kUpdate, 2, kUnknownFromTime3);
  EXPECT_TRUE(IsValid({write, MakeScan(1, 15), MakeScan(2, 16)}));
  EXPECT_FALSE(IsValid({write, MakeScan(2, 15), MakeScan(1, 16)}));
}

TEST(TableHistoryTest, DetectsWriteToDroppedRange) {
  for (const Duration write_start_time : {1s, 3s}) {
    TableHistory history(1);
    history.BeginAlteration(1s, 0, {false});
    history.EndAlteration(2s, /*was_applied=*/true);
    history.AddOperation(0, MakeOperation(Kind::kUpsert, 1, {write_start_time, 4s}));
    EXPECT_EQ(history.Check().ok(), write_start_time == 1s);
  }
}

}  // namespace
}  // namespace nyala::simulation
