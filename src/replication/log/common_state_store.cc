#include "replication/log/common_state_store.h"

#include <algorithm>

namespace nyala::replication {

CommonStateStore::CommonStateStore(SharedLog& log,
                                   const absl::btree_map<uint64_t, CommonStateRef>& recovered)
    : log_(log) {
  for (const auto& [id, state] : recovered)
    entries_[id] = {state, log.file_log().GetAppendedOffset()};
}

void CommonStateStore::StoreState(const CommonStateRef& state) {
  if (!entries_.contains(state->id)) AppendState(*state);
  entries_[state->id] = {state, log_.file_log().GetAppendedOffset()};
}

wal::RecordLocation CommonStateStore::AppendCheckpoint(proto::Checkpoint& checkpoint,
                                                       const CommonStateRef& state) {
  if (!state) return log_.AppendCheckpoint(checkpoint);
  StoreState(state);
  checkpoint.set_common_state_id(state->id);
  const wal::RecordLocation location = log_.AppendCheckpoint(checkpoint);
  entries_.at(state->id).last_use_offset = location.offset;
  return location;
}

CommonStateRef CommonStateStore::FindState(uint64_t id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.state;
}

void CommonStateStore::AppendAllStates() {
  const size_t removed_count = absl::erase_if(entries_, [&](const auto& entry) {
    return entry.second.last_use_offset < log_.file_log().GetStartOffset();
  });
  if (removed_count != 0) removed_end_offset_ = log_.file_log().GetAppendedOffset();
  for (const auto& [id, entry] : entries_) AppendState(*entry.state);
}

uint64_t CommonStateStore::CountBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, entry] : entries_) byte_count += entry.state->bytes.size();
  return byte_count;
}

bool CommonStateStore::MayHaveUnusedState() const {
  const wal::LogOffset start_offset = log_.file_log().GetStartOffset();
  return removed_end_offset_ > start_offset ||
         std::ranges::any_of(entries_, [&](const auto& entry) {
           return entry.second.last_use_offset < start_offset;
         });
}

void CommonStateStore::AppendState(const CommonState& state) {
  proto::HostRecord record;
  record.add_common_states(state.bytes);
  log_.AppendServerRecord(record);
}

}  // namespace nyala::replication
