// Merges segments by key, holding one decoded block of each, and one large row of them all.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"
#include "storage/segment/version_filter.h"

namespace nyala::storage {

// Live inputs give one live segment, and history of the rows that they supersede. History inputs
// give history. Rows that ended at or before the history floor are left out.
class SegmentMerger {
 public:
  struct Settings {
    // No input has a later schema version. Columns are added and dropped to match it.
    const schema::Schema& schema;
    Timestamp history_floor = 0;
    bool keeps_tombstones = true;
    bool keeps_history_tombstones = false;
    // Release 0.3.0 reads such blocks, but without a bound on its memory.
    bool shares_defaults = false;
    // None, or one for each input. Pages of which it keeps no row may be damaged.
    std::span<const VersionFilter* const> filters;
    // The newest inputs, up to this total size, are each read with one request.
    uint64_t max_preloaded_bytes = 0;
    // Overrides `keeps_tombstones` for the tombstones up to it.
    Timestamp dropped_tombstone_timestamp = 0;
  };

  // `inputs` are of one kind, oldest first. The arguments must outlive the merger. The caller
  // starts both segments before the merge, and ends them after it.
  SegmentMerger(std::span<const SegmentRef> inputs, const Settings& settings, SegmentCaches& caches,
                SegmentWriter& live_writer, SegmentWriter& history_writer);
  ~SegmentMerger();

  // Merges at least one key, and stops after about `max_bytes` of decoded input. Blocks.
  absl::Status MergeRows(uint64_t max_bytes);

  bool is_complete() const { return is_started_ && heap_.empty(); }
  uint64_t merged_bytes() const { return merged_bytes_; }

 private:
  struct Cursor;
  class Output;

  absl::Status Start();
  // Both return false if they find no row that the cursor's filter keeps.
  absl::StatusOr<bool> LoadNextBlock(Cursor& cursor);
  absl::StatusOr<bool> LoadBlock(Cursor& cursor, const BlockEntry& block);
  absl::Status AdvanceTop();
  void SiftDown();
  absl::Status MergeLiveKey();
  absl::Status AppendRow(Output& output, Cursor& cursor, Timestamp span);
  absl::Status AppendHistory(Cursor& cursor, Timestamp end);

  const Settings settings_;
  const uint64_t min_large_row_bytes_;
  std::vector<Cursor> cursors_;
  std::vector<Cursor*> heap_;  // The top has the lowest key, and among those the oldest input.
  std::unique_ptr<Output> live_;
  std::unique_ptr<Output> history_;
  bool is_started_ = false;
  uint64_t merged_bytes_ = 0;
};

}  // namespace nyala::storage
