// The per-tablet half of exactly-once writes: the outcome of each writer's latest applied write.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "base/coding.h"
#include "tserver/tablet_command.h"
#include "tserver/write/writer_registry.h"

namespace nyala::tserver {

class PackedRetryRecords;

struct RetryRecord {
  uint64_t sequence_number = 0;
  Timestamp issue_timestamp = 0;
  Timestamp timestamp = 0;
  std::unique_ptr<const std::string> row_errors;  // Null if there are none.

  std::string_view GetRowErrors() const { return row_errors ? *row_errors : std::string_view(); }
};

// Invariant: every applied write has a record, or its writer has a record with a higher sequence
// number, or `writers` reports it as expired.
class RetryRecords {
 public:
  explicit RetryRecords(WriterRegistry& writers);
  RetryRecords(const RetryRecords&) = delete;
  RetryRecords& operator=(const RetryRecords&) = delete;
  ~RetryRecords();

  // The result is valid until the next call of any method.
  const RetryRecord* FindRecord(WriterId writer_id) const;
  void PrefetchRecord(WriterId writer_id) const { records_.prefetch(writer_id); }

  // Replaces the writer's record.
  void AddRecord(const WriteIdentity& identity, Timestamp timestamp, std::string_view row_errors);

  // Drops the records of expired writes, and returns the memory if none is left.
  void Compact();

  // Packs the records without row errors. Compact() leaves packed records to the slower method
  // below.
  void PackRecords();
  void CompactPackedRecords();

  // Leaves out the packed records, which the WriterRegistry counts itself.
  void AddToTotals(WriterRegistry::RecordTotalsByWriter& totals) const;

  void AppendTo(std::string& output) const;
  void ReadFrom(ByteReader& reader);

  size_t size() const;

 private:
  static constexpr size_t kMinPruneSize = 7;  // The capacity of a small hash table.

  void DropExpiredRecords();

  WriterRegistry& writers_;
  absl::flat_hash_map<WriterId, RetryRecord> records_;
  std::unique_ptr<PackedRetryRecords> packed_records_;  // Older than `records_`. Usually null.
  size_t prune_size_ = kMinPruneSize;  // Twice the live size, so pruning is amortized O(1).
};

}  // namespace nyala::tserver
