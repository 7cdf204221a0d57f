// The checkers prune their searches. On small random histories, their verdicts must equal those of
// a search that tries every subset of the unknown outcomes in every order.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/checkers/catalog_model.h"
#include "simulation/checkers/table_history.h"
#include "simulation/runtime/seeded_random.h"

namespace nyala::simulation {
namespace {

constexpr int kHistoryCount = 5000;
constexpr int kOperationCount = 7;

bool MustPrecede(const OrderConstraints& earlier, const OrderConstraints& later) {
  if (earlier.end_time < later.start_time) return true;
  if (earlier.sequence_id != 0 && earlier.sequence_id == later.sequence_id) {
    return earlier.sequence_number < later.sequence_number;
  }
  if (!later.snapshot_timestamp) return false;
  return (earlier.write_timestamp && earlier.write_timestamp <= later.snapshot_timestamp) ||
         (earlier.snapshot_timestamp && earlier.snapshot_timestamp < later.snapshot_timestamp);
}

template <typename State, typename Operation>
// NOLINTNEXTLINE(misc-no-recursion): the depth is at most the number of operations.
bool HasValidOrder(const State& state, const std::vector<Operation>& operations) {
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& first = operations[index];
    std::vector<Operation> others = operations;
    others.erase(others.begin() + static_cast<ptrdiff_t>(index));
    // An unknown outcome that had to come earlier had no effect.
    const auto precedes = [&](const Operation& each) {
      return MustPrecede(each.order, first.order);
    };
    std::erase_if(others, [&](const Operation& each) {
      return each.order.is_outcome_unknown && precedes(each);
    });
    State next_state = state;
    if (std::ranges::none_of(others, precedes) && first.Apply(next_state) &&
        HasValidOrder(next_state, others)) {
      return true;
    }
  }
  return std::ranges::all_of(operations,
                             [](const Operation& each) { return each.order.is_outcome_unknown; });
}

OrderConstraints GenerateInterval(SeededRandom& random, int index, bool may_be_unknown) {
  const Duration start_time = index * 1s;
  if (may_be_unknown && random.GenerateBool()) {
    return {.start_time = start_time, .is_outcome_unknown = true};
  }
  return {start_time, start_time + random.GenerateDuration(100ms, 5s)};
}

// Reads return any earlier state, so many histories are valid and many are not.
std::vector<KeyOperation> GenerateKeyHistory(SeededRandom& random) {
  using Kind = KeyOperation::Kind;
  std::vector<KeyOperation> operations;
  std::vector<KeyState> states(1);
  for (int index = 1; index <= kOperationCount; ++index) {
    const auto kind = static_cast<Kind>(random.GenerateBelow(static_cast<size_t>(Kind::kAlter)));
    KeyOperation& operation = operations.emplace_back(KeyOperation{.kind = kind});
    operation.order = GenerateInterval(random, index, !operation.IsReadOnly());
    OrderConstraints& order = operation.order;
    const Timestamp timestamp = index + random.GenerateBelow(3);
    if (operation.IsReadOnly()) {
      const std::optional<RowCells>& row = random.ChooseElement(states).row;
      operation.outcome = row ? operation.outcome : KeyOperation::Outcome::kKeyNotFound;
      operation.cells = row.value_or(RowCells());
      operation.columns.set(kTagColumn).set(kCounterColumn);
      if (kind == Kind::kScan)
        order = {.end_time = order.end_time, .snapshot_timestamp = timestamp};
      continue;
    }
    const ValueColumn column = kind == Kind::kIncrement ? kCounterColumn : kTagColumn;
    operation.columns.set(column);
    operation.cells[column] = index;
    order.sequence_id = random.GenerateBelow(3);
    order.sequence_number = index;
    if (!order.is_outcome_unknown) order.write_timestamp = timestamp;
    KeyState state = states.back();
    if (operation.Apply(state)) {
      states.push_back(state);
    } else if (!order.is_outcome_unknown) {
      operation.outcome = kind == Kind::kInsert ? KeyOperation::Outcome::kKeyExists
                                                : KeyOperation::Outcome::kKeyNotFound;
    }
  }
  return operations;
}

std::vector<CatalogOperation> GenerateCatalogHistory(SeededRandom& random) {
  using Kind = CatalogOperation::Kind;
  std::vector<CatalogOperation> operations;
  std::vector<CatalogState> states(1);
  for (int index = 1; index <= kOperationCount; ++index) {
    const auto kind = static_cast<Kind>(random.GenerateBelow(static_cast<size_t>(Kind::kOpen)));
    CatalogOperation operation{.order = GenerateInterval(random, index, kind != Kind::kList),
                               .kind = kind,
                               .name = random.GenerateBool() ? "a" : "b"};
    CatalogState state = random.ChooseElement(states);
    if (kind == Kind::kList) operation.result = state;
    if (kind == Kind::kCreate || kind == Kind::kAlter) operation.token = index;
    if (kind == Kind::kAlter) {
      if (state.tables.empty()) continue;
      // An alteration needs a handle, which a client has only from an answer about that table.
      operation.creation_token = state.tables.begin()->second.creation_token;
      operations.push_back({.order = {index * 1s - 500ms, index * 1s - 1ms}, .result = state});
      if (random.GenerateBool()) operation.name.clear();
    }
    state = states.back();
    if (operation.Apply(state)) {
      states.push_back(state);
    } else if (!operation.order.is_outcome_unknown && kind != Kind::kList) {
      operation.is_not_found = kind != Kind::kCreate;
    }
    operations.push_back(operation);
  }
  return operations;
}

TEST(ExhaustiveSearchTest, KeyCheckerGivesTheSameVerdicts) {
  int valid_count = 0;
  for (int seed = 1; seed <= kHistoryCount; ++seed) {
    SeededRandom random(seed);
    const std::vector<KeyOperation> operations = GenerateKeyHistory(random);
    TableHistory history(1);
    for (const KeyOperation& operation : operations) history.AddOperation(0, operation);
    const bool is_valid = HasValidOrder(KeyState(), operations);
    ASSERT_EQ(history.Check().ok(), is_valid) << "seed " << seed << ": " << history.Check();
    valid_count += is_valid ? 1 : 0;
  }
  EXPECT_GT(std::min(valid_count, kHistoryCount - valid_count), kHistoryCount / 20);
}

TEST(ExhaustiveSearchTest, CatalogCheckerGivesTheSameVerdicts) {
  int valid_count = 0;
  for (int seed = 1; seed <= kHistoryCount; ++seed) {
    SeededRandom random(seed);
    const std::vector<CatalogOperation> operations = GenerateCatalogHistory(random);
    const absl::Status status = CheckCatalogHistory(operations);
    const bool is_valid = HasValidOrder(CatalogState(), operations);
    ASSERT_EQ(status.ok(), is_valid) << "seed " << seed << ": " << status;
    valid_count += is_valid ? 1 : 0;
  }
  EXPECT_GT(std::min(valid_count, kHistoryCount - valid_count), kHistoryCount / 20);
}

}  // namespace
}  // namespace nyala::simulation
