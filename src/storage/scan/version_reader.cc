#include "storage/scan/version_reader.h"

#include "storage/memtable/row_transposer.h"

namespace nyala::storage {

void VersionReader::SelectRows(std::span<const SortedVersion> versions, std::string_view end_key) {
  const Timestamp timestamp = context_.timestamp;
  const bool selects_every_change = context_.selects_every_change;
  rows_.Resize(versions.size());
  const SortedVersion** next = rows_.data();
  for (const SortedVersion& row : versions) {
    *next = &row;
    next += selects_every_change || row.IsVisibleAt(timestamp) ? 1 : 0;
  }
  rows_.Resize(next - rows_.data());
  if (context_.change_start != 0) {
    KeepIf(rows_,
           [&](const SortedVersion* row) { return context_.IsInChangeInterval(row->begin); });
  }
  if (end_key.empty()) return;
  KeepIf(rows_, [&](const SortedVersion* row) { return row->version->key() < end_key; });
}

void VersionReader::FilterRows() {
  if (context_.selects_every_change) return;
  for (const ColumnFilter& filter : context_.filters) {
    if (!rows_.empty()) RemoveUnmatchedRows(filter);
  }
  for (const MemtablePrefix& newer : memtables_.subspan(1)) {
    const auto locked = newer.memtable->LockVersionIndex(newer.version_count);
    KeepIf(rows_, [&](const SortedVersion* row) {
      const std::string_view key = row->version->key();
      return locked.index.FindFirstTimestamp(key, GetFingerprint(HashKey(key))) >
             context_.timestamp;
    });
  }
}

size_t VersionReader::MeasureProjectedBytes() {
  size_t byte_count = 0;
  for (const schema::Column* column : context_.projection) {
    if (const size_t width = schema::GetFixedWidth(column->type.kind); width != 0) {
      byte_count += rows_.size() * width;
    } else if (const auto column_index = schema_.FindColumnById(column->id)) {
      byte_count += TransposeSelectedRows(*column_index).GetByteCount();
    } else {
      byte_count += rows_.size() * (sizeof(int32_t) + column->GetDefaultCell().bytes.size());
    }
  }
  return byte_count;
}

const ColumnVector& VersionReader::TransposeSelectedRows(size_t column_index) {
  context_.vector.Clear();
  context_.vector.is_integer = IsStoredAsInteger(schema_.column(column_index).type);
  TransposeColumn(schema_, column_index, rows_, context_.vector);
  return context_.vector;
}

void VersionReader::RemoveUnmatchedRows(const ColumnFilter& filter) {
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

void VersionReader::ProjectRows() {
  if (rows_.empty()) return;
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
