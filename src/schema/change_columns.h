// The columns of a change stream's batches, and its division among consumers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "schema/partition_schema.h"
#include "schema/schema.h"

namespace nyala::schema {

inline constexpr char kChangeTimestampColumnName[] = "_timestamp";
inline constexpr char kChangeDeletionColumnName[] = "_is_deleted";

// The table's columns, with nullable value columns, and then the two above.
std::vector<Column> ListChangeColumns(const Schema& schema);
std::vector<TypeKind> ListChangeTypes(const Schema& schema);

// The keys of one of `count` consumers. They depend only on the key's hash, and so on no range,
// bucket count or split.
struct ConsumerShare {
  // Both are for a range with `bucket_count` hash buckets.
  bool OverlapsBucket(uint32_t bucket, uint32_t bucket_count) const;
  bool ContainsBucket(uint32_t bucket, uint32_t bucket_count) const;

  // `key` is a valid encoded key. `scratch` saves an allocation.
  bool ContainsKey(const Schema& schema, const PartitionSchema& partition_schema,
                   std::string_view key, std::string& scratch) const;

  uint32_t index = 0;  // Below `count`.
  uint32_t count = 1;
};

}  // namespace nyala::schema
