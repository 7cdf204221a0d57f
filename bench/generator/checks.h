// Compares the store's answers with the ledgers.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "generator/run_context.h"

namespace nyala::bench {

// `minimum` is the key's confirmed version from before the read was sent. Confirms the version
// that was read, so that a later read cannot return an older one.
void CheckPointRead(TableState& table, RowId id, RowVersion minimum, const BatchView& row,
                    ViolationLog& violations);

// Checks an analyst's scan of the time ranges from `first_range` on. Construct it before the scan
// starts.
class RecentScanCheck {
 public:
  RecentScanCheck(const TableState& table, uint32_t first_range, ViolationLog& violations);

  int64_t min_event_time() const { return min_event_time_; }
  // A scan at this timestamp, or without one, must include every write that Finish() requires.
  uint64_t max_write_timestamp() const { return max_write_timestamp_; }

  void CheckBatch(const BatchView& batch);
  // Checks that the scan returned each matching row that was acknowledged before it, once.
  void Finish();

  // Of every row that the scan returned.
  RowSetDigest digest() const { return digest_; }

 private:
  const TableState& table_;
  ViolationLog& violations_;
  int64_t min_event_time_;
  std::vector<ResolvedPrefix> prefixes_;  // By owner; empty for an owner in another process.
  uint64_t max_write_timestamp_ = 0;
  RowSetDigest expected_;
  RowSetDigest acknowledged_;
  RowSetDigest digest_;
};

// Checks a scan of all rows and columns against the ledgers of every process, after the traffic
// has stopped. Uses one bit per row.
class FullTableCheck {
 public:
  FullTableCheck(const TableState& table, ViolationLog& violations);

  void CheckBatch(const BatchView& batch);
  // Checks that no acknowledged row was missing.
  void Finish();

  uint64_t row_count() const { return row_count_; }

 private:
  void CheckRow(const BatchView& batch, size_t row_index);

  const TableState& table_;
  ViolationLog& violations_;
  std::vector<std::vector<bool>> is_seen_;  // By owner and index.
  uint64_t row_count_ = 0;
};

}  // namespace nyala::bench
