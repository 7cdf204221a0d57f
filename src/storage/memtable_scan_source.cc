#include "storage/memtable_scan_source.h"

#include "storage/row_transposer.h"

namespace nyala::storage {

MemtableScanSource::MemtableScanSource(ScanContext& context,
                                       std::span<const MemtablePrefix> memtables,
                                       size_t block_row_count)
    : context_(context),
      schema_(*memtables[0].memtable->schema()),
      block_row_count_(block_row_count),
      index_(memtables[0].memtable->GetSortedVersions(memtables[0].version_count)),
      position_(index_->FindLowerBound(context.start_key)) {
  for (const MemtablePrefix& newer : memtables.subspan(1)) {
    newer_indexes_.push_back(newer.memtable->GetSortedVersions(newer.version_count));
  }
  for (const ColumnFilter& filter : context.filters) {
    const std::optional<size_t> column_index = schema_.FindColumnById(filter.column().id);
    std::shared_ptr<const ColumnVector> column;
    if (column_index && IsStoredAsInteger(filter.column().type)) {
      column = memtables[0].memtable->GetSortedColumn(*index_, *column_index);
    }
    if (column) {
      sorted_filters_.push_back({&filter, std::move(column)});
    } else {
      row_filters_.push_back(&filter);
    }
  }
}

absl::Status MemtableScanSource::ScanBlock(std::string_view end_key) {
  const bool cuts_end = !end_key.empty() && GetLastKey() >= end_key;
  SelectVisibleRows(position_,
                    cuts_end ? index_->FindLowerBound(end_key, position_) : GetBlockEnd());
  position_ = GetBlockEnd();
  for (const ColumnFilter* filter : row_filters_) {
    if (!rows_.empty()) RemoveUnmatchedRows(*filter);
  }
  for (const auto& newer : newer_indexes_) RemoveSupersededRows(*newer);
  if (!rows_.empty()) ProjectRows();
  return absl::OkStatus();
}

void MemtableScanSource::SelectVisibleRows(size_t begin, size_t end) {
  const Timestamp timestamp = context_.timestamp;
  context_.examined_row_count += end - begin;
  PodBuffer<uint8_t>& mask = context_.mask;
  mask.Resize(end - begin);
  std::ranges::fill(mask, 1);
  for (const auto& [filter, column] : sorted_filters_) {
    context_.vector.Clear();
    context_.vector.is_integer = true;
    context_.vector.AppendPlainIntegers(*column, begin, end);
    filter->FilterRows(context_.vector, mask);
  }
  ListSelectedRows(mask, begin, context_.selected_rows);
  rows_.Resize(context_.selected_rows.size());
  const SortedVersion** next = rows_.data();
  for (const uint32_t position : context_.selected_rows) {
    const SortedVersion& row = index_->versions[position];
    *next = &row;
    next += (row.begin <= timestamp) & (row.end > timestamp) & (row.value != nullptr);
  }
  rows_.Resize(next - rows_.data());
}

const ColumnVector& MemtableScanSource::TransposeSelectedRows(size_t column_index) {
  context_.vector.Clear();
  context_.vector.is_integer = IsStoredAsInteger(schema_.column(column_index).type);
  TransposeColumn(schema_, column_index, rows_, context_.vector);
  return context_.vector;
}

void MemtableScanSource::RemoveUnmatchedRows(const ColumnFilter& filter) {
  const std::optional<size_t> column_index = schema_.FindColumnById(filter.column().id);
  if (!column_index) {
    if (!filter.MatchesDefault()) rows_.Clear();
    return;
  }
  PodBuffer<uint8_t>& mask = context_.mask;
  mask.Resize(rows_.size());
  std::ranges::fill(mask, 1);
  filter.FilterRows(TransposeSelectedRows(*column_index), mask);
  ListSelectedRows(mask, 0, context_.selected_rows);
  size_t count = 0;
  for (const uint32_t row : context_.selected_rows) rows_[count++] = rows_[row];
  rows_.Resize(count);
}

void MemtableScanSource::RemoveSupersededRows(const Memtable::SortedIndex& newer) {
  size_t position = 0;
  size_t count = 0;
  for (const SortedVersion* row : rows_) {
    const std::string_view key = row->version->key();
    position = newer.FindLowerBound(key, position);
    const bool is_superseded = position < newer.versions.size() &&
                               newer.versions[position].begin <= context_.timestamp &&
                               newer.versions[position].version->key() == key;
    if (!is_superseded) rows_[count++] = row;
  }
  rows_.Resize(count);
}

void MemtableScanSource::ProjectRows() {
  const size_t column_count = context_.projection.size();
  for (size_t output_column = 0; output_column < column_count; ++output_column) {
    if (!context_.ApplySinkFilter(output_column, rows_)) return;
    const RowSelection selection = context_.SelectLeadingRows(rows_.size());
    if (const auto column_index = schema_.FindColumnById(context_.projection[output_column]->id)) {
      context_.sink.AppendCells(output_column, TransposeSelectedRows(*column_index), selection);
    } else {
      context_.AppendDefaultCells(output_column, rows_.size());
    }
  }
  if (context_.sink.NeedsKeys()) {
    context_.vector.Clear();
    context_.vector.is_integer = false;
    TransposeKeys(rows_, context_.vector);
    context_.sink.AppendCells(column_count, context_.vector,
                              context_.SelectLeadingRows(rows_.size()));
  }
  context_.sink.AddRows(rows_.size());
}

}  // namespace nyala::storage
