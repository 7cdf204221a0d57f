// The rows that belong to a tablet. See journal/decisions/tablet-lookup.md.
#pragma once

#include <algorithm>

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

}  // namespace nyala::schema
