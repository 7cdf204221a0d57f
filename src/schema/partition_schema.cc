#include "schema/partition_schema.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/checksum.h"

namespace nyala::schema {
namespace {

constexpr uint8_t kFormatVersion = 1;
// Pruning gives up on hash columns whose values have more combinations than this.
constexpr size_t kMaxHashCombinationCount = 100'000;

absl::StatusOr<std::vector<uint32_t>> FindKeyPositions(const Schema& schema,
                                                       const std::vector<std::string>& names) {
  std::vector<uint32_t> positions;
  for (const std::string& name : names) {
    const std::optional<size_t> index = schema.FindColumnByName(name);
    if (!index || !schema.slot(*index).is_key) {
      return absl::InvalidArgumentError(
          absl::StrCat("partition column '", name, "' is not a primary key column"));
    }
    positions.push_back(schema.slot(*index).position);
  }
  return positions;
}

absl::Status ValidateKeyPositions(const Schema& schema, const std::vector<uint32_t>& positions) {
  std::set<uint32_t> seen_positions;
  for (const uint32_t position : positions) {
    if (position >= schema.key_column_indexes().size()) {
      return absl::InvalidArgumentError(absl::StrCat("the primary key has no column ", position));
    }
    if (schema.atomic_key_column_count() != 0 && position >= schema.atomic_key_column_count()) {
      return MakeColumnError(schema.column(schema.key_column_indexes()[position]),
                             "a hash or range column must be one of the atomic_key_columns, or the "
                             "rows of an atomic write could be in different tablets");
    }
    if (!seen_positions.insert(position).second) {
      return MakeColumnError(schema.column(schema.key_column_indexes()[position]),
                             "the column is listed twice among the hash or range columns");
    }
  }
  return absl::OkStatus();
}

std::vector<uint32_t> GetColumnIndexes(const Schema& schema, std::vector<uint32_t> positions) {
  for (uint32_t& position : positions) position = schema.key_column_indexes()[position];
  return positions;
}

std::vector<uint32_t> ReadKeyPositions(ByteReader& reader) {
  std::vector<uint32_t> positions(std::min(reader.ReadCount(), kMaxKeyColumnCount + 1));
  for (uint32_t& position : positions) position = reader.ReadFixed<uint8_t>();
  return positions;
}

uint32_t MapHashToBucket(uint64_t hash, uint32_t bucket_count) {
  return static_cast<uint32_t>(((hash >> 32) * bucket_count) >> 32);
}

std::string EncodeBucket(uint32_t bucket) {
  std::string bytes;
  AppendFixed(bytes, __builtin_bswap32(bucket));
  return bytes;
}

// Returns the shortest list of values that a predicate allows for `column`, or null.
const std::vector<std::string>* FindAllowedValues(const Column& column,
                                                  std::span<const Predicate> predicates) {
  const std::vector<std::string>* values = nullptr;
  for (const Predicate& predicate : predicates) {
    if (predicate.column_id == column.id &&
        (predicate.kind == PredicateKind::kEqual || predicate.kind == PredicateKind::kIn) &&
        (values == nullptr || predicate.operands.size() < values->size())) {
      values = &predicate.operands;
    }
  }
  return values;
}

// Returns the hash of every allowed combination of the hash columns, if they can be listed.
std::optional<std::vector<uint64_t>> ListAllowedHashes(const Schema& schema,
                                                       const std::vector<uint32_t>& column_indexes,
                                                       std::span<const Predicate> predicates) {
  std::vector<uint64_t> hashes = {0};
  for (const uint32_t index : column_indexes) {
    const Column& column = schema.column(index);
    const std::vector<std::string>* values = FindAllowedValues(column, predicates);
    if (values == nullptr || hashes.size() * values->size() > kMaxHashCombinationCount) {
      return std::nullopt;
    }
    std::vector<uint64_t> extended_hashes;
    for (const std::string& value : *values) {
      std::string part;
      AppendKeyPart(column.type.kind, value, part);
      for (const uint64_t hash : hashes) extended_hashes.push_back(ComputeChecksum(part, hash));
    }
    hashes = std::move(extended_hashes);
  }
  return hashes;
}

}  // namespace

KeyRange MakePartition(uint32_t bucket, const KeyRange& range) {
  return {EncodeBucket(bucket) + range.lower,
          range.upper.empty() ? EncodeBucket(bucket + 1) : EncodeBucket(bucket) + range.upper};
}

absl::StatusOr<PartitionSchema> PartitionSchema::Create(
    const Schema& schema, const std::vector<std::string>& hash_columns, uint32_t bucket_count,
    const std::vector<std::string>& range_columns) {
  PartitionSchema result;
  NYALA_ASSIGN_OR_RETURN(result.hash_positions_, FindKeyPositions(schema, hash_columns));
  NYALA_ASSIGN_OR_RETURN(result.range_positions_, FindKeyPositions(schema, range_columns));
  result.bucket_count_ = hash_columns.empty() && bucket_count == 0 ? 1 : bucket_count;
  NYALA_RETURN_IF_ERROR(result.Validate(schema));
  return result;
}

absl::Status PartitionSchema::Validate(const Schema& schema) const {
  NYALA_RETURN_IF_ERROR(ValidateKeyPositions(schema, hash_positions_));
  NYALA_RETURN_IF_ERROR(ValidateKeyPositions(schema, range_positions_));
  return ValidateBucketCount();
}

absl::StatusOr<PartitionSchema> PartitionSchema::WithBucketCount(uint32_t bucket_count) const {
  PartitionSchema result = *this;
  result.bucket_count_ = bucket_count;
  NYALA_RETURN_IF_ERROR(result.ValidateBucketCount());
  return result;
}

absl::Status PartitionSchema::ValidateBucketCount() const {
  if (bucket_count_ < 1 || bucket_count_ > kMaxBucketCount) {
    return absl::InvalidArgumentError(absl::StrCat("the number of hash buckets must be from 1 to ",
                                                   kMaxBucketCount, ", not ", bucket_count_));
  }
  if (hash_positions_.empty() && bucket_count_ > 1) {
    return absl::InvalidArgumentError(
        absl::StrCat(bucket_count_, " hash buckets need at least one hash column"));
  }
  return absl::OkStatus();
}

std::string PartitionSchema::Encode() const {
  std::string bytes;
  AppendVarint(bytes, kFormatVersion);
  AppendFixed(bytes, bucket_count_);
  for (const std::vector<uint32_t>* positions : {&hash_positions_, &range_positions_}) {
    AppendVarint(bytes, positions->size());
    for (const uint32_t position : *positions) AppendFixed(bytes, static_cast<uint8_t>(position));
  }
  return bytes;
}

absl::StatusOr<PartitionSchema> PartitionSchema::Decode(const Schema& schema,
                                                        std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadVarint() != kFormatVersion) reader.MarkFailed();
  PartitionSchema result;
  result.bucket_count_ = reader.ReadFixed<uint32_t>();
  result.hash_positions_ = ReadKeyPositions(reader);
  result.range_positions_ = ReadKeyPositions(reader);
  if (!reader.ok() || !reader.empty()) {
    return absl::InvalidArgumentError("malformed partition schema");
  }
  NYALA_RETURN_IF_ERROR(result.Validate(schema));
  return result;
}

std::vector<uint32_t> PartitionSchema::GetHashColumnIndexes(const Schema& schema) const {
  return GetColumnIndexes(schema, hash_positions_);
}

std::vector<uint32_t> PartitionSchema::GetRangeColumnIndexes(const Schema& schema) const {
  return GetColumnIndexes(schema, range_positions_);
}

void PartitionSchema::ComputeHashedKey(const KeyParts& parts, std::string& hashed_key) const {
  uint64_t hash = 0;
  for (const uint32_t position : hash_positions_) hash = ComputeChecksum(parts[position], hash);
  hashed_key.clear();
  AppendFixed(hashed_key, static_cast<uint32_t>(hash >> 32));
  for (const uint32_t position : range_positions_) hashed_key.append(parts[position]);
}

bool PartitionSchema::ComputeHashedKey(const Schema& schema, std::string_view key,
                                       std::string& hashed_key) const {
  KeyParts parts;
  if (!SplitKey(schema, key, parts)) return false;
  ComputeHashedKey(parts, hashed_key);
  return true;
}

void PartitionSchema::AssignBucket(uint32_t bucket_count, std::string& key) {
  const uint64_t hash = uint64_t{LoadFixed<uint32_t>(key.data())} << 32;
  StoreFixed(key.data(), __builtin_bswap32(MapHashToBucket(hash, bucket_count)));
}

bool PartitionSchema::ComputePartitionKey(const Schema& schema, std::string_view key,
                                          std::string& partition_key) const {
  if (!ComputeHashedKey(schema, key, partition_key)) return false;
  AssignBucket(bucket_count_, partition_key);
  return true;
}

void PartitionSchema::ComputePartitionKey(const KeyParts& parts, std::string& partition_key) const {
  ComputeHashedKey(parts, partition_key);
  AssignBucket(bucket_count_, partition_key);
}

absl::StatusOr<std::string> PartitionSchema::EncodeRangeBound(const Schema& schema,
                                                              std::span<const Value> values) const {
  if (values.size() > range_positions_.size()) {
    return absl::InvalidArgumentError(absl::StrCat("a range bound has ", values.size(),
                                                   " values, but the table has ",
                                                   range_positions_.size(), " range columns"));
  }
  std::string bound;
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = schema.column(schema.key_column_indexes()[range_positions_[index]]);
    const absl::StatusOr<std::string> bytes = EncodeCell(column.type, values[index]);
    if (!bytes.ok()) return MakeColumnError(column, bytes.status().message());
    AppendKeyPart(column.type.kind, *bytes, bound);
  }
  return bound;
}

absl::StatusOr<std::vector<Value>> PartitionSchema::DecodeRangeBound(const Schema& schema,
                                                                     std::string_view bound) const {
  std::vector<Value> values;
  std::string scratch;
  for (const uint32_t index : GetRangeColumnIndexes(schema)) {
    const Column& column = schema.column(index);
    const size_t size = GetKeyPartSize(column.type.kind, bound);
    if (size == 0) break;
    const Cell cell =
        Cell::FromBytes(DecodeKeyPart(column.type.kind, bound.substr(0, size), scratch));
    NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, cell));
    values.push_back(DecodeCell(column.type.kind, cell));
    bound.remove_prefix(size);
  }
  if (!bound.empty()) {
    return absl::InvalidArgumentError("a range bound does not match the table's range columns");
  }
  return values;
}

absl::Status PartitionSchema::ValidateRange(const Schema& schema, const KeyRange& range) const {
  if (std::max(range.lower.size(), range.upper.size()) > kMaxKeyBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("an encoded range bound has more than ", kMaxKeyBytes, " bytes"));
  }
  NYALA_RETURN_IF_ERROR(DecodeRangeBound(schema, range.lower).status());
  NYALA_RETURN_IF_ERROR(DecodeRangeBound(schema, range.upper).status());
  if (range.IsEmpty()) {
    return absl::InvalidArgumentError("the lower bound of a range must be below its upper bound");
  }
  return absl::OkStatus();
}

std::vector<KeyRange> PartitionSchema::ListPartitions(const KeyRange& range,
                                                      uint32_t bucket_count) {
  std::vector<KeyRange> partitions;
  partitions.reserve(bucket_count);
  for (uint32_t bucket = 0; bucket < bucket_count; ++bucket) {
    partitions.push_back(MakePartition(bucket, range));
  }
  return partitions;
}

uint32_t PartitionSchema::GetBucket(std::string_view partition_start) {
  return __builtin_bswap32(ByteReader(partition_start).ReadFixed<uint32_t>());
}

KeyRange PartitionSchema::GetRange(std::string_view partition_start,
                                   std::string_view partition_end) {
  const auto remove_bucket = [](std::string_view key) {
    return std::string(key.substr(std::min(key.size(), kBucketBytes)));
  };
  return {remove_bucket(partition_start), remove_bucket(partition_end)};
}

PartitionPruner::PartitionPruner(const Schema& schema, const PartitionSchema& partition_schema,
                                 std::span<const Predicate> predicates)
    : hashes_(ListAllowedHashes(schema, partition_schema.GetHashColumnIndexes(schema), predicates)),
      range_(DeriveKeyRange(schema, partition_schema.GetRangeColumnIndexes(schema), predicates)) {
  if (hashes_) std::ranges::sort(*hashes_);
}

bool PartitionPruner::MayMatchBucket(uint32_t bucket, uint32_t bucket_count) const {
  return !hashes_ || std::ranges::binary_search(*hashes_, bucket, {}, [&](uint64_t hash) {
    return MapHashToBucket(hash, bucket_count);
  });
}

bool PartitionPruner::MayMatchRange(const KeyRange& range) const {
  return !range_.IsEmpty() && (range.upper.empty() || range_.lower < range.upper) &&
         (range_.upper.empty() || range.lower < range_.upper);
}

}  // namespace nyala::schema
