// Everything that clients sent to one table and got back.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "absl/status/status.h"
#include "simulation/checkers/row_model.h"

namespace nyala::simulation {

// Keys are the integers from 0 to `key_count` - 1. At first, ranges cover all of them, and the
// table has no `extra` column.
class TableHistory {
 public:
  // The reference stays valid, so that the caller can fill in the result later.
  using OperationSlot = std::optional<KeyOperation>;

  explicit TableHistory(size_t key_count) : operations_by_key_(key_count) {}

  // The caller empties the slot of an operation that certainly had no effect.
  OperationSlot& AddOperation(size_t key, const KeyOperation& operation) {
    return operations_by_key_[key].emplace_back(operation);
  }

  // Of the acknowledged writes to `key`.
  std::set<Timestamp> ListWriteTimestamps(size_t key) const;

  // Alterations run one at a time. `has_range` has an element for each key.
  void BeginAlteration(Duration time, int64_t extra_generation, std::vector<bool> has_range);
  void EndAlteration(Duration time, bool was_applied);

  // Whether `extra` may have had `generation` at some time between `start_time` and now.
  bool MayHaveHadGeneration(int64_t generation, Duration start_time) const;

  // The cell that the last recorded operation has written or read. The row may have another.
  std::optional<int64_t> FindRecentCell(size_t key, ValueColumn column) const;

  // Checks that the operations on each key are linearizable, that each snapshot includes the writes
  // at or below its timestamp, and that each client's writes applied in order and once.
  absl::Status Check() const;

 private:
  struct Alteration {
    Duration start_time;
    Duration end_time;
    int64_t extra_generation;
    std::vector<bool> has_range;
  };

  std::vector<std::deque<OperationSlot>> operations_by_key_;
  std::vector<Alteration> alterations_;
};

}  // namespace nyala::simulation
