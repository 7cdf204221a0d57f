// Relates the root tablets of one version of a table to its partitions. A partition is one hash
// bucket of one range. A slot is an index into a list of the table's roots, which is ordered by
// range and then by bucket. See journal/decisions/tablet-lookup.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "proto/master.pb.h"
#include "schema/key_encoding.h"

namespace nyala::master {

struct TabletPosition {
  size_t slot = 0;
  int range_index = 0;
  uint32_t bucket = 0;
};

struct TabletPage {
  std::vector<TabletPosition> tablets;  // In partition key order.
  bool has_more = false;
};

class TabletLayout {
 public:
  TabletLayout() = default;
  explicit TabletLayout(const proto::TableInfo& info);

  size_t tablet_count() const { return tablet_count_; }

  // Whether every range has a tablet, and the table has `tablet_count`.
  bool IsConsistent(size_t tablet_count) const;

  TabletPosition GetPosition(size_t slot) const;

  // The elements of `tablets`, a contiguous list by slot, that belong to one range.
  template <typename Tablets>
  auto GetRangeTablets(Tablets& tablets, int range_index) const {
    const Run& run = GetRun(range_index);
    return std::span(&*tablets.begin() + run.GetFirstSlot(range_index), run.bucket_count);
  }

  // The first range, and each whose bucket count differs from that of the previous one.
  std::vector<int> ListBucketStepRanges() const;

  // The first `max_tablet_count` tablets that overlap both `partition_keys` and `range_keys`.
  // `info` must have the ranges that the constructor was given.
  TabletPage ListOverlappingTablets(const proto::TableInfo& info,
                                    const schema::KeyRange& partition_keys,
                                    const schema::KeyRange& range_keys,
                                    size_t max_tablet_count) const;

 private:
  // Neighboring ranges with the same bucket count.
  struct Run {
    size_t GetFirstSlot(int range_index) const {
      return first_slot + static_cast<size_t>(range_index - first_range_index) * bucket_count;
    }

    int first_range_index = 0;
    int end_range_index = 0;
    size_t first_slot = 0;
    uint32_t bucket_count = 0;
  };

  const Run& GetRun(int range_index) const;

  std::vector<Run> runs_;
  size_t tablet_count_ = 0;
};

// The number of ranges that end at or before `range_key`.
int CountRangesBelow(const proto::TableInfo& info, std::string_view range_key);

// Earlier releases stored one bucket count for the whole table, and a request may leave it out.
void SetMissingBucketCounts(uint32_t bucket_count, proto::TableInfo& info);

}  // namespace nyala::master
