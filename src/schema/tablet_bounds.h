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

// Identifies the rows of a child tablet. Returns 0 for a root, whose `primary_keys` are unbounded.
inline uint64_t ComputeBoundsChecksum(uint64_t table_id, const KeyRange& partition,
                                      const KeyRange& primary_keys) {
  if (primary_keys.lower.empty() && primary_keys.upper.empty()) return 0;
  uint64_t checksum = table_id;
  for (const KeyRange* range : {&partition, &primary_keys}) {
    checksum = ComputeChecksum(range->upper, ComputeChecksum(range->lower, checksum));
  }
  return checksum | 1;
}

}  // namespace nyala::schema
