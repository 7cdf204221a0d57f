// Iterates over the readable keys of one live segment that may be damaged.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "schema/schema.h"
#include "storage/scan/salvage_scan.h"
#include "storage/segment/segment_reader.h"

namespace nyala::storage {

// Damage gives no error. If it hides keys, their range and count are added to `result`. If it hides
// only cells, their rows are unreadable. All constructor arguments must outlive the cursor.
class SalvageCursor {
 public:
  SalvageCursor(const schema::Schema& schema, const Segment& segment, SegmentCaches& caches,
                SalvageScanResult& result);

  absl::Status SeekToFirstKey();
  absl::Status SeekToNextKey();
  bool has_key() const { return row_ < row_states_.size(); }

  // Whether an unreadable part of the segment may have `key`, which lies between the cursor's
  // previous key and its current one.
  bool MayHideKey(std::string_view key) const {
    return hidden_range_ && hidden_range_->Contains(key);
  }

  // These require has_key().
  std::string_view GetKey() const { return keys_.GetEntry(row_); }
  bool IsRowReadable() const { return row_states_[row_] != RowState::kUnreadable; }
  // Adds the current row, which is unreadable, to `result`.
  void ReportUnreadableRow();
  // Returns the row value of a readable row, or nullopt for a delete without a version. It is valid
  // until the next call.
  std::optional<std::string_view> AssembleValue();

 private:
  enum class RowState : uint8_t { kLive, kTombstone, kUnreadable };

  struct Page {
    uint32_t first_row = 0;
    ColumnVector cells{false};
  };

  struct ColumnPages {
    size_t column_index = 0;
    uint32_t position = 0;    // In the segment's columns.
    std::vector<Page> pages;  // Of the current block.
    std::array<char, sizeof(schema::Int128)> integer_cell{};
  };

  absl::Status LoadIndex();
  absl::Status LoadNextReadableBlock();
  absl::Status LoadBlock(const BlockEntry& block);  // Gives DataLoss if its keys are unreadable.
  absl::Status LoadPage(uint32_t position, const PageEntry& entry, ColumnVector& cells);

  const schema::Schema& schema_;
  SegmentReader reader_;
  SalvageScanResult& result_;
  std::vector<ColumnPages> columns_;  // The value columns that the segment stores.
  size_t next_block_index_ = 0;
  ColumnVector keys_{false};
  std::vector<RowState> row_states_;  // Of the current block.
  uint32_t row_ = 0;
  std::optional<ClosedKeyRange> hidden_range_;
  // The index in `result_.damaged_ranges` of the range that the next unreadable row extends.
  std::optional<size_t> open_range_index_;
  std::vector<schema::Cell> cells_;
  std::string value_;
};

}  // namespace nyala::storage
