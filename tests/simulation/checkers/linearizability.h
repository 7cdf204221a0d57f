// Searches for an order of a history's operations that a sequential model allows.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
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
  // The operations of this sequence have unknown outcomes and equivalent effects, and start in
  // their order. An order that skips one can use it in place of the next, so none is skipped.
  bool is_interchangeable = false;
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
    furthest_remainder_ = operations_;
    furthest_state_ = initial_state;
    if (Search(initial_state, operations_)) return absl::OkStatus();
    // Few unknown outcomes are needed to explain most histories, and their subsets are many. So the
    // search is breadth-first in the number of those that take effect.
    for (; !deferred_nodes_.empty() && step_count_ <= kMaxStepCount; deferred_nodes_.pop_front()) {
      const DeferredNode& node = deferred_nodes_.front();
      const OperationList remainder = DecodeRemainder(node.is_remaining);
      if (SearchSuccessors(node.state, remainder, ListMinimalOperations(remainder),
                           /*is_outcome_unknown=*/true)) {
        return absl::OkStatus();
      }
    }

    std::string message = absl::StrCat(
        step_count_ > kMaxStepCount ? "the search exceeded its limit" : "no valid order exists",
        "; the longest valid prefix ends in state ", furthest_state_.Format(), "\n  history:");
    const Duration stuck_time = furthest_remainder_.front()->order.end_time;
    for (const Operation* operation : operations_) {
      const bool is_ordered = std::ranges::count(furthest_remainder_, operation) == 0;
      if (!is_ordered && operation->order.start_time > stuck_time) continue;
      absl::StrAppend(&message, "\n  ", is_ordered ? "ordered   " : "unordered ",
                      FormatConstraints(operation->order), " ", operation->Format());
    }
    return absl::InternalError(message);
  }

 private:
  using OperationList = std::vector<const Operation*>;

  struct DeferredNode {
    State state;
    std::vector<bool> is_remaining;  // By index in `operations_`.
  };

  static constexpr size_t kMaxStepCount = 300'000;

  // Returns the operations of `remainder` that no other one with a known outcome must precede.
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
        return (order.is_interchangeable || !other->order.is_outcome_unknown) &&
               PrecedesInSequence(*other, *operation);
      };
      if (order.sequence_id == 0 || std::ranges::none_of(started, precedes)) {
        minimal.push_back(operation);
      }
    }
    return minimal;
  }

  static bool PrecedesInSequence(const Operation& earlier, const Operation& later) {
    return later.order.sequence_id != 0 && earlier.order.sequence_id == later.order.sequence_id &&
           earlier.order.sequence_number < later.order.sequence_number;
  }

  // Ordering a read as soon as `state` explains it never excludes a solution, unless that skips an
  // unknown outcome. Returns the minimal operations of what then remains.
  static OperationList RemoveExplainedReads(State state, OperationList& remainder) {
    while (!remainder.empty()) {
      OperationList minimal = ListMinimalOperations(remainder);
      const size_t previous_size = remainder.size();
      for (const Operation* operation : minimal) {
        if (!operation->IsReadOnly() || !operation->Apply(state)) continue;
        if (operation->order.sequence_id == 0 ||
            std::ranges::none_of(remainder, [&](const Operation* other) {
              return PrecedesInSequence(*other, *operation);
            })) {
          std::erase(remainder, operation);
        }
      }
      if (remainder.size() == previous_size) return minimal;
    }
    return {};
  }

  static bool IsOutcomeUnknown(const Operation* operation) {
    return operation->order.is_outcome_unknown;
  }

  std::vector<bool> EncodeRemainder(const OperationList& remainder) const {
    std::vector<bool> is_remaining(operations_.size());
    auto next = remainder.begin();
    for (size_t index = 0; next != remainder.end(); ++index) {
      is_remaining[index] = operations_[index] == *next;
      if (is_remaining[index]) ++next;
    }
    return is_remaining;
  }

  OperationList DecodeRemainder(const std::vector<bool>& is_remaining) const {
    OperationList remainder;
    for (size_t index = 0; index < operations_.size(); ++index) {
      if (is_remaining[index]) remainder.push_back(operations_[index]);
    }
    return remainder;
  }

  // Returns false if an earlier visit had the same state and required operations, and at least the
  // same unknown outcomes left. Those are optional, so that visit covers every order of this one.
  bool RecordVisit(const State& state, const OperationList& remainder) {
    OperationList required;
    OperationList optional;
    for (const Operation* operation : remainder) {
      (IsOutcomeUnknown(operation) ? optional : required).push_back(operation);
    }
    std::ranges::sort(optional);
    std::vector<OperationList>& visits = visits_[{state, absl::Hash<OperationList>()(required)}];
    for (const OperationList& visit : visits) {
      if (std::ranges::includes(visit, optional)) return false;
    }
    visits.push_back(std::move(optional));
    return true;
  }

  // Orders operations with known outcomes, and defers each node at which another one could follow.
  // NOLINTNEXTLINE(misc-no-recursion): the depth is at most the number of operations.
  bool Search(const State& state, OperationList remainder) {
    const OperationList minimal = RemoveExplainedReads(state, remainder);
    if (std::ranges::all_of(remainder, IsOutcomeUnknown)) return true;
    if (step_count_ > kMaxStepCount || !RecordVisit(state, remainder)) return false;
    ++step_count_;
    if (furthest_remainder_.front()->order.end_time <= remainder.front()->order.end_time) {
      furthest_remainder_ = remainder;
      furthest_state_ = state;
    }
    if (SearchSuccessors(state, remainder, minimal, /*is_outcome_unknown=*/false)) return true;
    if (std::ranges::any_of(minimal, IsOutcomeUnknown)) {
      deferred_nodes_.push_back({state, EncodeRemainder(remainder)});
    }
    return false;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  bool SearchSuccessors(const State& state, const OperationList& remainder,
                        const OperationList& minimal, bool is_outcome_unknown) {
    for (const Operation* operation : minimal) {
      if (IsOutcomeUnknown(operation) != is_outcome_unknown) continue;
      State next_state = state;
      if (!operation->Apply(next_state) || (is_outcome_unknown && next_state == state)) continue;
      // The unknown outcomes that precede `operation` in its sequence had no effect.
      OperationList next_remainder = remainder;
      std::erase_if(next_remainder, [&](const Operation* other) {
        return other == operation || PrecedesInSequence(*other, *operation);
      });
      if (Search(next_state, std::move(next_remainder))) return true;
    }
    return false;
  }

  OperationList operations_;
  absl::flat_hash_map<std::pair<State, size_t>, std::vector<OperationList>> visits_;
  std::deque<DeferredNode> deferred_nodes_;
  size_t step_count_ = 0;
  OperationList furthest_remainder_;
  State furthest_state_;
};

}  // namespace nyala::simulation
