// Maps primary keys to tablets. A partition key is a 4-byte big-endian hash bucket followed by the
// range key (the key parts of the range columns), so one bucket of one range is one interval of
// partition keys. Range keys and partition keys are the same in every schema version. A "hashed
// key" has 4 bytes of the hash in place of the bucket, and so is the same for every bucket count.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "schema/key_encoding.h"
#include "schema/predicate.h"

namespace nyala::schema {

inline constexpr uint32_t kMaxBucketCount = 1'000'000;
inline constexpr size_t kBucketBytes = 4;

// The partition key interval of one tablet.
KeyRange MakePartition(uint32_t bucket, const KeyRange& range);

// Immutable and thread-safe. Hash and range columns are primary key columns.
class PartitionSchema {
 public:
  // Without hash columns, `bucket_count` is 0 or 1. Without range columns, the only valid range is
  // the unbounded one.
  static absl::StatusOr<PartitionSchema> Create(const Schema& schema,
                                                const std::vector<std::string>& hash_columns,
                                                uint32_t bucket_count,
                                                const std::vector<std::string>& range_columns);

  std::string Encode() const;
  static absl::StatusOr<PartitionSchema> Decode(const Schema& schema, std::string_view bytes);

  absl::StatusOr<PartitionSchema> WithBucketCount(uint32_t bucket_count) const;

  uint32_t bucket_count() const { return bucket_count_; }  // At least 1.
  bool has_hash_columns() const { return !hash_positions_.empty(); }
  std::vector<uint32_t> GetHashColumnIndexes(const Schema& schema) const;
  std::vector<uint32_t> GetRangeColumnIndexes(const Schema& schema) const;

  // Replaces `partition_key`. The first form returns false if the encoded `key` is malformed.
  bool ComputePartitionKey(const Schema& schema, std::string_view key,
                           std::string& partition_key) const;
  void ComputePartitionKey(const KeyParts& parts, std::string& partition_key) const;

  // The two steps of ComputePartitionKey(), for a range with its own bucket count.
  bool ComputeHashedKey(const Schema& schema, std::string_view key, std::string& hashed_key) const;
  static void AssignBucket(uint32_t bucket_count, std::string& key);

  // `values` are for the range columns, or for a prefix of them. No values is unbounded.
  absl::StatusOr<std::string> EncodeRangeBound(const Schema& schema,
                                               std::span<const Value> values) const;
  absl::StatusOr<std::vector<Value>> DecodeRangeBound(const Schema& schema,
                                                      std::string_view bound) const;

  // Checks that both bounds decode, and that `range` is not empty.
  absl::Status ValidateRange(const Schema& schema, const KeyRange& range) const;

  // Returns the partition key interval of each tablet of `range`, in bucket order.
  static std::vector<KeyRange> ListPartitions(const KeyRange& range, uint32_t bucket_count);

  // The inverse of ListPartitions(), for the interval [start, end) of one tablet.
  static uint32_t GetBucket(std::string_view partition_start);
  static KeyRange GetRange(std::string_view partition_start, std::string_view partition_end);

  friend bool operator==(const PartitionSchema&, const PartitionSchema&) = default;

 private:
  absl::Status Validate(const Schema& schema) const;
  absl::Status ValidateBucketCount() const;
  void ComputeHashedKey(const KeyParts& parts, std::string& hashed_key) const;

  std::vector<uint32_t> hash_positions_;  // Among the key columns.
  uint32_t bucket_count_ = 1;
  std::vector<uint32_t> range_positions_;
};

// Tells which tablets can hold rows that satisfy valid `predicates`.
class PartitionPruner {
 public:
  PartitionPruner(const Schema& schema, const PartitionSchema& partition_schema,
                  std::span<const Predicate> predicates);

  bool MayMatchBucket(uint32_t bucket, uint32_t bucket_count) const;
  bool MayMatchRange(const KeyRange& range) const;

 private:
  std::optional<std::vector<uint64_t>> hashes_;  // Sorted. Unset allows every hash.
  KeyRange range_;
};

}  // namespace nyala::schema
