#include "schema/change_columns.h"

#include <utility>

#include "base/checksum.h"
#include "base/coding.h"
#include "schema/key_encoding.h"

namespace nyala::schema {
namespace {

// The first and the last hash of one of `count` equal intervals, as in AssignBucket().
std::pair<uint64_t, uint64_t> GetHashInterval(uint64_t index, uint64_t count) {
  const auto get_first = [&](uint64_t number) { return ((number << 32) + count - 1) / count; };
  return {get_first(index), get_first(index + 1) - 1};
}

}  // namespace

std::vector<Column> ListChangeColumns(const Schema& schema) {
  std::vector<Column> columns = schema.columns();
  for (const uint32_t index : schema.value_column_indexes()) columns[index].is_nullable = true;
  columns.push_back({kChangeTimestampColumnName, {TypeKind::kInt64}, false});
  columns.push_back({kChangeDeletionColumnName, {TypeKind::kBool}, false});
  return columns;
}

std::vector<TypeKind> ListChangeTypes(const Schema& schema) {
  std::vector<TypeKind> types;
  types.reserve(schema.column_count() + 2);
  for (const Column& column : schema.columns()) types.push_back(column.type.kind);
  types.insert(types.end(), {TypeKind::kInt64, TypeKind::kBool});
  return types;
}

bool ConsumerShare::OverlapsBucket(uint32_t bucket, uint32_t bucket_count) const {
  const auto [first, last] = GetHashInterval(index, count);
  const auto [bucket_first, bucket_last] = GetHashInterval(bucket, bucket_count);
  return first <= bucket_last && bucket_first <= last;
}

bool ConsumerShare::ContainsBucket(uint32_t bucket, uint32_t bucket_count) const {
  const auto [first, last] = GetHashInterval(index, count);
  const auto [bucket_first, bucket_last] = GetHashInterval(bucket, bucket_count);
  return first <= bucket_first && bucket_last <= last;
}

bool ConsumerShare::ContainsKey(const Schema& schema, const PartitionSchema& partition_schema,
                                std::string_view key, std::string& scratch) const {
  const uint64_t hash =
      partition_schema.has_hash_columns() && partition_schema.ComputeHashedKey(schema, key, scratch)
          ? LoadFixed<uint32_t>(scratch.data())
          : ComputeChecksum(GetAtomicKeyPrefix(schema, key)) >> 32;
  return hash * count >> 32 == index;
}

}  // namespace nyala::schema
