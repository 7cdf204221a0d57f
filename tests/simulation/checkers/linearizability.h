// Searches for an order of a history's operations that a sequential model allows.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/status.h"
#include "absl/strings/str_cat.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala::simulation {

// What is known about the position of an operation in the order.
struct OrderConstraints {
  // An operation precedes every operation that starts after it ended.
  Duration start_time = Duration::min();
  Duration end_time = Duration::max();
  // The operation may or may not have taken effect.
  bool is_outcome_unknown = false;
  // A write precedes every snapshot read at or above its timestamp.
  std::optional<Timestamp> write_timestamp;
  // Snapshot reads are in timestamp order.
  std::optional<Timestamp> snapshot_timestamp;
  // Operations with the same nonzero ID are in the order of their `sequence_number`.
  uint64_t sequence_id = 0;
  uint64_t sequence_number = 0;
};

std::string FormatConstraints(const OrderConstraints& constraints);

// A depth-first search that remembers the visited pairs of a state and a set of ordered operations
// (Wing and Gong's algorithm with Lowe's cache). `State` is hashable and has Format(). `Operation`
// has the member `order` (OrderConstraints) and these methods:
//   bool IsReadOnly() const;
//   bool Apply(State& state) const;  // False if `state` cannot explain the operation's result.
//   std::string Format() const;
template <typename State, typename Operation>
class LinearizabilityChecker {
 public:
  explicit LinearizabilityChecker(std::vector<const Operation*> operations)
      : operations_(std::move(operations)) {}

  // A search that exceeds its step limit is an error too.
  absl::Status Check(const State& initial_state) {
    // Trying operations in the order of their ends finds the usual order without backtracking.
    std::ranges::stable_sort(operations_, {},
                             [](const Operation* operation) { return operation->order.end_time; });
    smallest_remainder_ = operations_;
    furthest_state_ = initial_state;
    if (Search(initial_state, operations_)) return absl::OkStatus();

    std::string message = absl::StrCat(
        visited_.size() > kMaxStepCount ? "the search exceeded its limit" : "no valid order exists",
        "; the longest valid prefix ends in state ", furthest_state_.Format(), "\n  history:");
    const Duration stuck_time = smallest_remainder_.front()->order.end_time;
    for (const Operation* operation : operations_) {
      const bool is_ordered = std::ranges::count(smallest_remainder_, operation) == 0;
      if (!is_ordered && operation->order.start_time > stuck_time) continue;
      absl::StrAppend(&message, "\n  ", is_ordered ? "ordered   " : "unordered ",
                      FormatConstraints(operation->order), " ", operation->Format());
    }
    return absl::InternalError(message);
  }

 private:
  using OperationList = std::vector<const Operation*>;

  static constexpr size_t kMaxStepCount = 300'000;

  // Returns the operations of `remainder` that no other one of it must precede.
  static OperationList ListMinimalOperations(const OperationList& remainder) {
    Timestamp min_write_timestamp = std::numeric_limits<Timestamp>::max();
    Timestamp min_snapshot_timestamp = std::numeric_limits<Timestamp>::max();
    OperationList started;
    for (const Operation* operation : remainder) {
      const OrderConstraints& order = operation->order;
      if (order.start_time <= remainder.front()->order.end_time) started.push_back(operation);
      min_write_timestamp =
          std::min(min_write_timestamp, order.write_timestamp.value_or(min_write_timestamp));
      min_snapshot_timestamp = std::min(min_snapshot_timestamp,
                                        order.snapshot_timestamp.value_or(min_snapshot_timestamp));
    }
    OperationList minimal;
    for (const Operation* operation : started) {
      const OrderConstraints& order = operation->order;
      if (order.snapshot_timestamp && (*order.snapshot_timestamp >= min_write_timestamp ||
                                       *order.snapshot_timestamp > min_snapshot_timestamp)) {
        continue;
      }
      const auto precedes = [&](const Operation* other) {
        return other->order.sequence_id == order.sequence_id &&
               other->order.sequence_number < order.sequence_number;
      };
      if (order.sequence_id == 0 || std::ranges::none_of(started, precedes)) {
        minimal.push_back(operation);
      }
    }
    return minimal;
  }

  // Ordering a read as soon as `state` explains it never excludes a solution. Returns the minimal
  // operations of what then remains.
  static OperationList RemoveExplainedReads(State state, OperationList& remainder) {
    while (!remainder.empty()) {
      OperationList minimal = ListMinimalOperations(remainder);
      const size_t previous_size = remainder.size();
      for (const Operation* operation : minimal) {
        if (operation->IsReadOnly() && operation->Apply(state)) std::erase(remainder, operation);
      }
      if (remainder.size() == previous_size) return minimal;
    }
    return {};
  }

  // NOLINTNEXTLINE(misc-no-recursion): the depth is at most the number of writes.
  bool Search(const State& state, OperationList remainder) {
    const OperationList minimal = RemoveExplainedReads(state, remainder);
    if (std::ranges::all_of(remainder, [](const Operation* operation) {
          return operation->order.is_outcome_unknown;
        })) {
      return true;
    }
    if (visited_.size() > kMaxStepCount) return false;
    if (!visited_.emplace(state, absl::Hash<OperationList>()(remainder)).second) return false;
    if (remainder.size() < smallest_remainder_.size()) {
      smallest_remainder_ = remainder;
      furthest_state_ = state;
    }
    for (const Operation* operation : minimal) {
      if (operation->IsReadOnly()) continue;
      OperationList next_remainder = remainder;
      std::erase(next_remainder, operation);
      State next_state = state;
      const bool is_explained = operation->Apply(next_state);
      const bool is_optional = operation->order.is_outcome_unknown;
      // An optional operation must be skipped explicitly only if another one waits for it.
      const bool is_awaited = is_optional && operation->order.sequence_id != 0 &&
                              std::ranges::any_of(next_remainder, [&](const Operation* other) {
                                return other->order.sequence_id == operation->order.sequence_id;
                              });
      if (is_awaited && Search(state, next_remainder)) return true;
      if (is_explained && (!is_optional || next_state != state) &&
          Search(next_state, std::move(next_remainder))) {
        return true;
      }
    }
    return false;
  }

  OperationList operations_;
  absl::flat_hash_set<std::pair<State, size_t>> visited_;
  OperationList smallest_remainder_;
  State furthest_state_;
};

}  // namespace nyala::simulation
