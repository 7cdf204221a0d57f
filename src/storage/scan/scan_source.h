// One segment or memtable, as a scan sees it.
#pragma once

#include <functional>
#include <limits>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "base/ids.h"
#include "storage/scan/column_filter.h"
#include "storage/scan/row_sink.h"

namespace nyala::storage {

// What the sources of one scan page share.
struct ScanContext {
  // Selects `row_count` rows from the first, of a vector of any length.
  RowSelection SelectLeadingRows(size_t row_count) {
    while (leading_rows.size() < row_count) leading_rows.Append(leading_rows.size());
    return {.rows = {leading_rows.data(), row_count}, .is_consecutive = true};
  }

  // Sets `has_overflowed` unless the sink has room for `byte_count` more. Returns that flag.
  bool CheckOverflow(size_t byte_count = 0) {
    return has_overflowed |= sink.GetByteCount() + byte_count > max_sink_bytes;
  }

  // Like CheckOverflow(), for copies of a default. Those take no space in a block, so the block's
  // size does not bound them.
  bool CheckDefaultOverflow(size_t byte_count) {
    default_bytes += byte_count;
    if (default_bytes > max_default_bytes) {
      // A query's sink keeps few of its cells.
      default_bytes = std::min<uint64_t>(default_bytes, sink.GetByteCount() + byte_count);
      has_overflowed |= default_bytes > max_default_bytes;
    }
    return has_overflowed;
  }

  void AppendDefaultCells(size_t output_column, size_t row_count) {
    const schema::Column& column = *projection[output_column];
    const size_t cell_bytes = std::max(column.GetDefaultCell().bytes.size(), sizeof(int64_t));
    if (CheckDefaultOverflow(row_count * cell_bytes)) return;
    sink.AppendCells(output_column, ColumnVector::MakeDefault(column, row_count),
                     SelectLeadingRows(row_count));
  }

  // Called before each column is projected. `rows` has an element for each selected row, and loses
  // those that the sink rejects. Returns whether any remain.
  template <typename Row>
  bool ApplySinkFilter(size_t output_column, PodBuffer<Row>& rows) {
    if (output_column == 0 || output_column != sink.GetFilterColumnCount()) return true;
    size_t count = 0;
    for (const uint32_t index : sink.SelectRows(rows.size())) rows[count++] = rows[index];
    rows.Resize(count);
    return count != 0;
  }

  bool IsInChangeInterval(Timestamp time) const { return time > change_start && time <= timestamp; }

  // For a segment or block. A change may precede `min_timestamp`, as the first version of a key.
  bool MaySelectRows(Timestamp min_timestamp, Timestamp max_timestamp) const {
    return max_timestamp > change_start && (selects_every_change || min_timestamp <= timestamp);
  }

  Timestamp timestamp;
  std::span<const schema::Column* const> projection;
  std::span<const ColumnFilter> filters;
  std::string_view start_key;
  RowSink& sink;
  // Unless it is zero, only rows that were written after it are selected.
  Timestamp change_start = 0;
  // Selects instead at least one row or tombstone, visible or not, of each key that changed.
  bool selects_every_change = false;
  // Selects instead the tombstones that are the last version of their key at `timestamp`.
  bool selects_only_tombstones = false;
  const std::function<bool()>* should_end_page = nullptr;  // See ScanPageRequest.
  // The page has at most twice its requested size, or one row, even if that takes a second pass.
  bool has_strict_size = false;
  uint64_t examined_row_count = 0;
  uint64_t default_bytes = 0;  // The part of the sink that CheckDefaultOverflow() has counted.
  uint64_t max_default_bytes = std::numeric_limits<uint64_t>::max();
  uint64_t max_sink_bytes = std::numeric_limits<uint64_t>::max();
  bool has_overflowed = false;   // The sink's contents are then incomplete.
  bool needs_key_order = false;  // Memtables are scanned through their sorted index.

  // Scratch space.
  PodBuffer<uint8_t> mask;
  PodBuffer<uint32_t> selected_rows;
  PodBuffer<uint32_t> leading_rows;
  ColumnVector vector{true};
};

// A sequence of blocks in key order, from the first that reaches the scan's start key. The rows
// that are visible at one timestamp in all sources of a tablet have distinct keys.
class ScanSource {
 public:
  virtual ~ScanSource() = default;

  // The methods below require a current block.
  virtual bool HasBlock() const = 0;
  // The keys stay valid until the second call of ScanBlock().
  virtual std::string_view GetFirstKey() const = 0;
  virtual std::string_view GetLastKey() const = 0;

  // Gives the sink the block's visible, matching rows in [start key, `end_key`), and moves to the
  // next block. An empty `end_key` is unbounded.
  virtual absl::Status ScanBlock(std::string_view end_key) = 0;
};

}  // namespace nyala::storage
