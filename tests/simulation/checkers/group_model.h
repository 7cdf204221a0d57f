// The sequential specification of the rows that share an atomic key prefix.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "simulation/checkers/row_model.h"

namespace nyala::simulation {

inline constexpr size_t kGroupItemCount = 4;

struct GroupState {
  std::array<KeyState, kGroupItemCount> items;

  std::string Format() const;

  friend bool operator==(const GroupState&, const GroupState&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const GroupState& state) {
    return Hash::combine(std::move(hash), state.items);
  }
};

// Reads or writes that take effect at one instant, in order. If a write is rejected, it is the last
// step, and no step has an effect.
struct GroupOperation {
  struct Step {
    size_t item = 0;
    KeyOperation operation;  // Its `order` is unused.
  };

  bool IsReadOnly() const { return steps.back().operation.IsReadOnly(); }
  bool Apply(GroupState& state) const;
  std::string Format() const;

  OrderConstraints order;
  std::vector<Step> steps;
};

// The caller empties the element of an operation that certainly had no effect.
using GroupHistory = std::deque<std::optional<GroupOperation>>;

absl::Status CheckGroupHistory(const GroupHistory& history);

}  // namespace nyala::simulation
