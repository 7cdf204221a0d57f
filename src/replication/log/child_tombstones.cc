#include "replication/log/child_tombstones.h"

#include <algorithm>

namespace nyala::replication {

void ChildTombstones::MergeRecord(const proto::HostRecord& record) {
  max_evicted_timestamp_ = std::max(max_evicted_timestamp_, record.max_evicted_child_timestamp());
  for (const proto::ChildTombstone& tombstone : record.child_tombstones()) {
    if (tombstone.creation_timestamp() <= max_evicted_timestamp_) continue;
    timestamps_.try_emplace(TabletId(tombstone.tablet_id()), tombstone.creation_timestamp());
    if (timestamps_.size() <= kMaxTombstoneCount) continue;
    const auto oldest = std::min_element(
        timestamps_.begin(), timestamps_.end(),
        [](const auto& left, const auto& right) { return left.second < right.second; });
    max_evicted_timestamp_ = std::max(max_evicted_timestamp_, oldest->second);
    timestamps_.erase(oldest);
  }
}

void ChildTombstones::AddToRecord(proto::HostRecord& record) const {
  record.set_max_evicted_child_timestamp(max_evicted_timestamp_);
  for (const auto& [tablet_id, timestamp] : timestamps_) {
    proto::ChildTombstone& tombstone = *record.add_child_tombstones();
    tombstone.set_tablet_id(tablet_id.value());
    tombstone.set_creation_timestamp(timestamp);
  }
}

}  // namespace nyala::replication
