// The server-wide half of exactly-once writes: each writer's watermark, and the retry floor.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/ids.h"
#include "base/units.h"
#include "tserver/tablet_command.h"

namespace nyala::tserver {

// Invariant: once IsExpired() is true for a write, it stays true, and no leader on this server
// executes that write. Only then may a tablet drop the write's retry record.
//
// Servers need not agree on this state, because replicas apply the leader's decisions.
class WriterRegistry {
 public:
  // Of one writer's retry records in all tablets.
  struct RecordTotals {
    int64_t byte_count = 0;
    uint64_t max_sequence_number = 0;
  };
  using RecordTotalsByWriter = absl::flat_hash_map<WriterId, RecordTotals>;

  // Whether the write is below its writer's watermark or below the retry floor.
  bool IsExpired(WriterId writer_id, uint64_t sequence_number, Timestamp issue_timestamp) const;

  bool HasWriter(WriterId writer_id) const { return writers_.contains(writer_id); }

  // Called for each retry record that a tablet gains, and for a watermark without a write.
  void NoteWrite(const WriteIdentity& identity);

  // Forgets each writer without a write for `lifetime`, and raises the retry floor above its
  // writes. A writer's idle time counts from the first call after its last write.
  void ExpireWriters(MonotonicTime now, Duration lifetime);

  // Expires at least `byte_count` bytes of the records in `totals` by raising their writers'
  // watermarks, which affects no other writer. The highest product of size and age goes first.
  // Spares the writers whose last write is less than `min_age` old, at `now` and at `timestamp`.
  void ExpireLargestRecords(const RecordTotalsByWriter& totals, int64_t byte_count,
                            MonotonicTime now, Timestamp timestamp, Duration min_age);

  // A packed record names its writer by a small number, which is never reused. It is 0 for a writer
  // that has been forgotten.
  uint64_t AddPackedRecord(WriterId writer_id, uint64_t sequence_number);
  void RemovePackedRecord(uint64_t writer_number);
  // Returns 0 if the writer has no packed record at or above its watermark.
  uint64_t FindWriterNumber(WriterId writer_id) const;
  // Returns the writer's ID, watermark and highest issue timestamp, or zeros if it was forgotten.
  WriteIdentity FindPackedWriter(uint64_t writer_number) const;
  // Adds the packed records to `totals`. Returns the bytes of those that only await a compaction.
  int64_t AddPackedTotals(RecordTotalsByWriter& totals) const;

  std::string Encode() const;
  absl::Status Merge(std::string_view bytes);

  Timestamp retry_floor() const { return retry_floor_; }
  void RaiseRetryFloor(Timestamp timestamp);

  // Changes whenever IsExpired() may have become true for another write.
  uint64_t change_count() const { return change_count_; }

  // Of the writers, and of the retry records of all tablets.
  int64_t GetMemoryBytes() const;
  int64_t GetExcessBytes() const { return GetMemoryBytes() - budget_bytes_; }
  void SetBudgetBytes(int64_t byte_count) { budget_bytes_ = byte_count; }
  int64_t GetWriterBytes() const;
  void AddRecordBytes(int64_t byte_count) { record_bytes_ += byte_count; }
  size_t GetWriterCount() const { return writers_.size(); }

 private:
  struct Writer {
    uint64_t watermark = 0;
    // At least the issue timestamp of every record, and of every write below `watermark`.
    Timestamp max_issue_timestamp = 0;
    MonotonicTime idle_since = MonotonicTime::max();
    uint64_t number = 0;  // Nonzero while it has packed records.
  };

  struct PackedWriter {
    WriterId writer_id;
    int64_t record_count = 0;
    uint64_t max_sequence_number = 0;
  };

  absl::flat_hash_map<WriterId, Writer> writers_;
  absl::flat_hash_map<uint64_t, PackedWriter> packed_writers_;  // By number. All are in `writers_`.
  uint64_t last_writer_number_ = 0;
  int64_t packed_record_count_ = 0;
  int64_t budget_bytes_ = INT64_MAX;
  Timestamp retry_floor_ = 0;
  uint64_t change_count_ = 0;
  int64_t record_bytes_ = 0;
};

}  // namespace nyala::tserver
