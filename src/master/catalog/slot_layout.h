// Numbers the tablets of a table. A "slot" counts the hash buckets of all ranges in order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "proto/master.pb.h"

namespace nyala::master {

class SlotLayout {
 public:
  // Neighboring ranges with the same bucket count.
  struct Run {
    size_t first_range_index = 0;
    size_t end_range_index = 0;
    size_t first_slot = 0;
    uint32_t bucket_count = 0;
  };

  struct Partition {
    size_t range_index = 0;
    uint32_t bucket = 0;
  };

  SlotLayout() = default;
  explicit SlotLayout(const proto::TableInfo& info) {
    size_t range_index = 0;
    for (const proto::KeyRange& range : info.ranges()) {
      if (runs_.empty() || runs_.back().bucket_count != range.bucket_count()) {
        runs_.push_back({range_index, range_index, slot_count_, range.bucket_count()});
      }
      runs_.back().end_range_index = ++range_index;
      slot_count_ += range.bucket_count();
    }
  }

  const std::vector<Run>& runs() const { return runs_; }
  size_t slot_count() const { return slot_count_; }

  size_t GetSlot(Partition partition) const {
    const Run& run =
        *std::ranges::upper_bound(runs_, partition.range_index, {}, &Run::end_range_index);
    return run.first_slot + (partition.range_index - run.first_range_index) * run.bucket_count +
           partition.bucket;
  }

  Partition GetPartition(size_t slot) const {
    const Run& run = *std::prev(std::ranges::upper_bound(runs_, slot, {}, &Run::first_slot));
    const size_t offset = slot - run.first_slot;
    return {run.first_range_index + offset / run.bucket_count,
            static_cast<uint32_t>(offset % run.bucket_count)};
  }

 private:
  std::vector<Run> runs_;
  size_t slot_count_ = 0;
};

// Earlier releases stored one bucket count for the whole table, and a request may leave it out.
inline void SetMissingBucketCounts(uint32_t bucket_count, proto::TableInfo& info) {
  for (proto::KeyRange& range : *info.mutable_ranges()) {
    if (range.bucket_count() == 0) range.set_bucket_count(bucket_count);
  }
}

}  // namespace nyala::master
