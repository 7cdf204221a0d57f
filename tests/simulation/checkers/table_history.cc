#include "simulation/checkers/table_history.h"

#include <map>
#include <utility>

namespace nyala::simulation {
namespace {

// Tags and payloads are unique, so a write whose value was read took effect before that read ended.
void SettleObservedWrites(std::vector<KeyOperation>& operations) {
  for (const ValueColumn column : {kTagColumn, kPayloadColumn}) {
    std::map<std::optional<int64_t>, OrderConstraints*> unknown_writes;
    for (KeyOperation& operation : operations) {
      if (operation.order.is_outcome_unknown && operation.cells[column]) {
        unknown_writes.emplace(operation.cells[column], &operation.order);
      }
    }
    for (const KeyOperation& read : operations) {
      const auto write = unknown_writes.find(read.cells[column]);
      if (!read.IsRead() || write == unknown_writes.end()) continue;
      write->second->is_outcome_unknown = false;
      write->second->end_time = std::min(write->second->end_time, read.order.end_time);
    }
  }
}

}  // namespace

std::set<Timestamp> TableHistory::ListWriteTimestamps(size_t key) const {
  std::set<Timestamp> timestamps;
  for (const OperationSlot& slot : operations_by_key_[key]) {
    if (slot && slot->order.write_timestamp) timestamps.insert(*slot->order.write_timestamp);
  }
  return timestamps;
}

void TableHistory::BeginAlteration(Duration time, int64_t extra_generation,
                                   std::vector<bool> has_range) {
  alterations_.push_back({time, Duration::max(), extra_generation, std::move(has_range)});
}

void TableHistory::EndAlteration(Duration time, bool was_applied) {
  if (was_applied) {
    alterations_.back().end_time = time;
  } else {
    alterations_.pop_back();
  }
}

bool TableHistory::MayHaveHadGeneration(int64_t generation, Duration start_time) const {
  for (size_t index = alterations_.size(); index-- > 0;) {
    const Alteration& alteration = alterations_[index];
    if (alteration.extra_generation == generation) return true;
    if (alteration.end_time < start_time) return false;
  }
  return generation == 0;
}

std::optional<int64_t> TableHistory::FindRecentCell(size_t key, ValueColumn column) const {
  for (size_t index = operations_by_key_[key].size(); index-- > 0;) {
    const OperationSlot& slot = operations_by_key_[key][index];
    if (!slot || slot->outcome != KeyOperation::Outcome::kSuccess) continue;
    if (slot->kind == KeyOperation::Kind::kDelete || slot->columns[column])
      return slot->cells[column];
  }
  return std::nullopt;
}

absl::Status TableHistory::Check() const {
  for (size_t key = 0; key < operations_by_key_.size(); ++key) {
    std::vector<KeyOperation> operations;
    for (const OperationSlot& slot : operations_by_key_[key]) {
      if (slot) operations.push_back(*slot);
    }
    SettleObservedWrites(operations);
    for (const Alteration& alteration : alterations_) {
      operations.push_back({.order = {.start_time = alteration.start_time,
                                      .end_time = alteration.end_time,
                                      .is_outcome_unknown = alteration.end_time == Duration::max()},
                            .kind = KeyOperation::Kind::kAlter,
                            .extra_generation = alteration.extra_generation,
                            .has_range = alteration.has_range[key]});
    }
    std::vector<const KeyOperation*> pointers;
    pointers.reserve(operations.size());
    for (const KeyOperation& operation : operations) pointers.push_back(&operation);
    const absl::Status status =
        LinearizabilityChecker<KeyState, KeyOperation>(std::move(pointers)).Check({});
    if (!status.ok()) return absl::InternalError(absl::StrCat("key ", key, ": ", status.message()));
  }
  return absl::OkStatus();
}

}  // namespace nyala::simulation
