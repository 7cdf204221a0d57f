// The replicas that a server has deleted lately, so that delayed commands do not create them again.
#pragma once

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "runtime/runtime.h"

namespace nyala::replication {

// A restart forgets all tombstones, so no safety depends on an old one.
class ReplicaTombstones {
 public:
  static constexpr Duration kLifetime = 24h;

  // Covers the replicas of `tablet_id` up to `added_index`.
  void AddTombstone(TabletId tablet_id, LogIndex added_index, MonotonicTime now) {
    Tombstone& tombstone = tombstones_[tablet_id];
    tombstone = {std::max(tombstone.added_index, added_index), now + kLifetime};
  }

  bool Contains(TabletId tablet_id, LogIndex added_index) const {
    const auto found = tombstones_.find(tablet_id);
    return found != tombstones_.end() && added_index <= found->second.added_index;
  }

  void RemoveExpiredTombstones(MonotonicTime now, absl::FunctionRef<bool(TabletId)> is_needed) {
    const size_t removed_count = absl::erase_if(tombstones_, [&](const auto& entry) {
      return entry.second.expiry_time <= now && !is_needed(entry.first);
    });
    if (removed_count > 0) tombstones_.rehash(0);
  }

 private:
  struct Tombstone {
    LogIndex added_index = 0;
    MonotonicTime expiry_time;
  };

  absl::flat_hash_map<TabletId, Tombstone> tombstones_;
};

}  // namespace nyala::replication
