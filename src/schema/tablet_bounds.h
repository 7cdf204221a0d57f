// The rows that belong to a tablet. See journal/decisions/tablet-lookup.md.
#pragma once

#include <algorithm>

#include "base/checksum.h"
#include "schema/key_encoding.h"
#include "schema/partition_schema.h"

namespace nyala::schema {

inline KeyRange IntersectRanges(const KeyRange& left, const KeyRange& right) {
  const bool ends_with_left =
      !left.upper.empty() && (right.upper.empty() || left.upper < right.upper);
  return {std::max(left.lower, right.lower), ends_with_left ? left.upper : right.upper};
}

// The rows whose partition key is in `partition` and whose encoded primary key is in
// `primary_keys`. The default value contains every row. A tablet's bounds never change.
struct TabletBounds {
  // The range keys of `partition`, which must be unbounded or within one hash bucket.
  KeyRange GetRange() const { return PartitionSchema::GetRange(partition.lower, partition.upper); }

  KeyRange partition;
  KeyRange primary_keys;
};

// Identifies the rows of a tablet. Never returns 0.
inline uint64_t ComputeBoundsChecksum(uint64_t table_id, const KeyRange& partition,
                                      const KeyRange& primary_keys) {
  // A stored partition without an upper range key may end at the next bucket, or be unbounded.
  const std::string_view range_end =
      std::string_view(partition.upper).substr(std::min(partition.upper.size(), kBucketBytes));
  uint64_t checksum = ComputeChecksum(range_end, ComputeChecksum(partition.lower, table_id));
  checksum = ComputeChecksum(primary_keys.upper, ComputeChecksum(primary_keys.lower, checksum));
  return checksum | 1;
}

}  // namespace nyala::schema
