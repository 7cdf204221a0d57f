#include "storage/scan/salvage_cursor.h"

#include <algorithm>

#include "base/check.h"
#include "schema/row.h"

namespace nyala::storage {

SalvageCursor::SalvageCursor(const schema::Schema& schema, const Segment& segment,
                             SegmentCaches& caches, SalvageScanResult& result)
    : schema_(schema),
      reader_(SegmentReader::CreateForSinglePass(segment, caches)),
      result_(result) {
  reader_.TolerateDamagedChunks();
  for (const schema::Column& column : schema.columns()) cells_.push_back(column.GetDefaultCell());
}

absl::Status SalvageCursor::SeekToFirstKey() {
  absl::Status status = LoadIndex();
  if (status.ok()) return LoadNextReadableBlock();
  if (!absl::IsDataLoss(status)) return status;
  // Only the index has the bounds of the segment's keys.
  result_.damaged_ranges.push_back(hidden_range_.emplace());
  result_.unreadable_row_count += reader_.segment().summary.row_count;
  return absl::OkStatus();
}

absl::Status SalvageCursor::SeekToNextKey() {
  hidden_range_.reset();
  if (IsRowReadable()) open_range_index_.reset();
  ++row_;
  return has_key() ? absl::OkStatus() : LoadNextReadableBlock();
}

void SalvageCursor::ReportUnreadableRow() {
  if (!open_range_index_) {
    open_range_index_ = result_.damaged_ranges.size();
    result_.damaged_ranges.push_back({.first_key = std::string(GetKey())});
  }
  result_.damaged_ranges[*open_range_index_].last_key = GetKey();
  ++result_.unreadable_row_count;
}

std::optional<std::string_view> SalvageCursor::AssembleValue() {
  const bool is_tombstone = row_states_[row_] == RowState::kTombstone;
  if (is_tombstone && !schema_.version_column_index()) return std::nullopt;
  for (ColumnPages& column : columns_) {
    const Page& page = *(std::ranges::upper_bound(column.pages, row_, {}, &Page::first_row) - 1);
    const uint32_t row = row_ - page.first_row;
    const schema::TypeKind kind = schema_.column(column.column_index).type.kind;
    schema::Cell& cell = cells_[column.column_index];
    if (page.cells.IsNull(row)) {
      cell = schema::Cell::MakeNull();
    } else if (page.cells.is_integer) {
      ConvertIntegerToCell(kind, page.cells.GetInteger(row), column.integer_cell.data());
      cell = schema::Cell::FromBytes({column.integer_cell.data(), schema::GetFixedWidth(kind)});
    } else {
      cell = schema::Cell::FromBytes(page.cells.GetString(row));
    }
  }
  if (is_tombstone && cells_[*schema_.version_column_index()].is_null()) return std::nullopt;
  value_.clear();
  schema::AppendRowValue(schema_, cells_, value_);
  if (is_tombstone) schema::MarkValueDeleted(schema_, value_.data());
  return value_;
}

absl::Status SalvageCursor::LoadIndex() {
  NYALA_RETURN_IF_ERROR(reader_.LoadIndex());
  for (const uint32_t column_index : schema_.value_column_indexes()) {
    NYALA_ASSIGN_OR_RETURN(const auto position, reader_.FindColumn(schema_.column(column_index)));
    if (position) columns_.push_back({column_index, *position});
  }
  return absl::OkStatus();
}

absl::Status SalvageCursor::LoadNextReadableBlock() {
  row_ = 0;
  row_states_.clear();
  const std::vector<BlockEntry>& blocks = reader_.index().blocks;
  while (!has_key() && next_block_index_ < blocks.size()) {
    const BlockEntry& block = blocks[next_block_index_++];
    const SegmentClip* clip = reader_.segment().summary.clip.get();
    if (clip != nullptr && !clip->OverlapsKeys(block.first_key, block.last_key)) continue;
    if (const absl::Status status = LoadBlock(block); !absl::IsDataLoss(status)) {
      NYALA_RETURN_IF_ERROR(status);
      continue;
    }
    if (!hidden_range_) hidden_range_ = {.first_key = block.first_key};
    hidden_range_->last_key = block.last_key;
    result_.unreadable_row_count += block.row_count;
  }
  if (hidden_range_) result_.damaged_ranges.push_back(*hidden_range_);
  return absl::OkStatus();
}

absl::Status SalvageCursor::LoadBlock(const BlockEntry& block) {
  NYALA_ASSIGN_OR_RETURN(const BlockDirectory directory, reader_.ReadDirectory(block));
  NYALA_RETURN_IF_ERROR(reader_.ReadColumn(directory, kKeyColumn, keys_));
  row_states_.assign(block.row_count, RowState::kLive);
  if (block.has_tombstones) {
    ColumnVector flags(true);
    NYALA_RETURN_IF_ERROR(
        LoadPage(kTombstoneColumn, directory.GetPages(kTombstoneColumn)[0], flags));
    for (uint32_t row = 0; row < flags.row_count; ++row) {
      if (flags.GetInteger(row) != 0) row_states_[row] = RowState::kTombstone;
    }
  }
  for (ColumnPages& column : columns_) {
    column.pages.clear();
    for (const PageEntry& entry : directory.GetPages(column.position)) {
      column.pages.push_back({entry.first_row});
      NYALA_RETURN_IF_ERROR(LoadPage(column.position, entry, column.pages.back().cells));
    }
  }
  return absl::OkStatus();
}

// If the page is damaged, `cells` is left empty, and the rows that need it become unreadable.
absl::Status SalvageCursor::LoadPage(uint32_t position, const PageEntry& entry,
                                     ColumnVector& cells) {
  if (absl::Status status = reader_.ReadPage(position, entry, cells); !absl::IsDataLoss(status)) {
    return status;
  }
  cells.Clear();
  for (uint32_t row = entry.first_row; row < entry.first_row + entry.row_count; ++row) {
    if (row_states_[row] == RowState::kLive || schema_.version_column_index()) {
      row_states_[row] = RowState::kUnreadable;
    }
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
