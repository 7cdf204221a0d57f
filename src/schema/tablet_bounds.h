// The rows that belong to a tablet. See journal/decisions/tablet-lookup.md.
#pragma once

#include "schema/key_encoding.h"
#include "schema/partition_schema.h"

namespace nyala::schema {

// The rows whose partition key is in `partition` and whose encoded primary key is in
// `primary_keys`. The default value contains every row. A tablet's bounds never change.
struct TabletBounds {
  // The range keys of `partition`, which must be unbounded or within one hash bucket.
  KeyRange GetRange() const { return PartitionSchema::GetRange(partition.lower, partition.upper); }

  KeyRange partition;
  KeyRange primary_keys;
};

}  // namespace nyala::schema
