// The replicas of split children that a server has deleted. A replica of the parent must not create
// one again, since it would lack its votes and entries. See journal/decisions/tablet-split.md.
#pragma once

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "proto/replica_storage.pb.h"

namespace nyala::replication {

class ChildTombstones {
 public:
  static constexpr size_t kMaxTombstoneCount = 1024;

  // Also true for a tablet that is no younger than one whose tombstone has been evicted.
  bool MayContain(TabletId tablet_id, Timestamp creation_timestamp) const {
    return creation_timestamp <= max_evicted_timestamp_ || timestamps_.contains(tablet_id);
  }

  // Evicts the tombstones of the oldest tablets beyond kMaxTombstoneCount.
  void MergeRecord(const proto::HostRecord& record);
  void AddToRecord(proto::HostRecord& record) const;

 private:
  absl::btree_map<TabletId, Timestamp> timestamps_;
  Timestamp max_evicted_timestamp_ = 0;
};

}  // namespace nyala::replication
