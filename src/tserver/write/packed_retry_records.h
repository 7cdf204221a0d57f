// One tablet's retry records at about a tenth of their size, for a server over its budget.
#pragma once

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tserver/write/retry_records.h"
#include "tserver/write/writer_registry.h"

namespace nyala::tserver {

// Holds no row errors. A record's issue timestamp becomes the highest of its writer, which can only
// delay its expiry. A lookup takes linear time, but only for a writer with unexpired packed
// records.
class PackedRetryRecords {
 public:
  explicit PackedRetryRecords(WriterRegistry& writers) : writers_(writers) {}
  PackedRetryRecords(const PackedRetryRecords&) = delete;
  PackedRetryRecords& operator=(const PackedRetryRecords&) = delete;
  ~PackedRetryRecords();

  struct Entry {
    uint64_t writer_number = 0;  // From WriterRegistry::AddPackedRecord().
    uint64_t sequence_number = 0;
    Timestamp timestamp = 0;
  };

  // Each entry supersedes the earlier ones of its writer.
  void AddEntries(std::vector<Entry> entries);

  // The result is valid until the next call.
  const RetryRecord* FindRecord(WriterId writer_id);

  // Visits the last record of each writer, unless it has expired.
  void VisitRecords(absl::FunctionRef<void(WriterId, RetryRecord)> visitor) const;

  // Drops the expired and the superseded records.
  void Compact();

  size_t size() const { return entry_count_; }

 private:
  void VisitEntries(absl::FunctionRef<void(const Entry&)> visitor) const;
  // Passes the other entries to `on_obsolete`.
  std::vector<Entry> ListCurrentEntries(absl::FunctionRef<void(const Entry&)> on_obsolete) const;

  WriterRegistry& writers_;
  // Three varints per entry: its writer number and timestamp as differences from those of the
  // previous entry, and its sequence number.
  std::string bytes_;
  Entry last_entry_;
  size_t entry_count_ = 0;
  int64_t counted_bytes_ = 0;  // In `writers_`.
  RetryRecord found_record_;
};

}  // namespace nyala::tserver
