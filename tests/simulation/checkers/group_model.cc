#include "simulation/checkers/group_model.h"

#include <algorithm>
#include <map>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

// Tags are unique, so a write whose tag was read took effect before that read ended.
void SettleObservedWrites(std::vector<GroupOperation>& operations) {
  std::map<int64_t, OrderConstraints*> unknown_writes;
  for (GroupOperation& write : operations) {
    for (const auto& [item, step] : write.steps) {
      const std::optional<int64_t>& tag = step.cells[kTagColumn];
      if (write.order.is_outcome_unknown && tag) unknown_writes.emplace(*tag, &write.order);
    }
  }
  for (const GroupOperation& read : operations) {
    for (const auto& [item, step] : read.steps) {
      const auto write = unknown_writes.find(step.cells[kTagColumn].value_or(0));
      if (!step.IsRead() || write == unknown_writes.end()) continue;
      write->second->is_outcome_unknown = false;
      write->second->end_time = std::min(write->second->end_time, read.order.end_time);
    }
  }
}

}  // namespace

std::string GroupState::Format() const {
  std::string text;
  for (const KeyState& item : items) absl::StrAppend(&text, "[", item.Format(), "]");
  return text;
}

bool GroupOperation::Apply(GroupState& state) const {
  GroupState next_state = state;
  for (const auto& [item, operation] : steps) {
    if (!operation.Apply(next_state.items.at(item))) return false;
  }
  if (!IsReadOnly()) state = next_state;
  return true;
}

std::string GroupOperation::Format() const {
  std::string text;
  for (const auto& [item, operation] : steps) {
    absl::StrAppend(&text, "[item ", item, ": ", operation.Format(), "]");
  }
  return text;
}

absl::Status CheckGroupHistory(const GroupHistory& history) {
  std::vector<GroupOperation> operations;
  for (const std::optional<GroupOperation>& operation : history) {
    if (operation) operations.push_back(*operation);
  }
  SettleObservedWrites(operations);
  std::vector<const GroupOperation*> pointers;
  pointers.reserve(operations.size());
  for (const GroupOperation& operation : operations) pointers.push_back(&operation);
  return LinearizabilityChecker<GroupState, GroupOperation>(std::move(pointers)).Check({});
}

}  // namespace nyala::simulation
