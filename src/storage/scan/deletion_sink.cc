#include "storage/scan/deletion_sink.h"

namespace nyala::storage {

DeletionSink::DeletionSink(const schema::Schema& schema,
                           std::span<const schema::Column* const> projection)
    : projection_(projection), rows_(std::make_unique<VectorSink>(projection, true)) {
  const auto column_index = schema.version_column_index();
  for (size_t index = 0; column_index && index < projection.size(); ++index) {
    if (projection[index]->id == schema.column(*column_index).id) version_index_ = index;
  }
}

void DeletionSink::AddRows(size_t row_count) {
  rows_->AddRows(row_count);
  if (rows_->GetByteCount() > 2 * distinct_bytes_) RemoveSupersededRows();
}

void DeletionSink::Clear() {
  rows_->Clear();
  distinct_bytes_ = 0;
}

const VectorSink& DeletionSink::RemoveSupersededRows() {
  const std::vector<ColumnVector>& columns = rows_->columns();
  const ColumnVector& keys = columns.back();
  std::vector<uint32_t> kept_rows;
  for (const uint32_t row : rows_->SortRows()) {
    if (kept_rows.empty() || keys.GetEntry(kept_rows.back()) != keys.GetEntry(row)) {
      kept_rows.push_back(row);
    } else if (HasLowerVersion(kept_rows.back(), row)) {
      kept_rows.back() = row;
    }
  }
  // The promotion of a standby table erases keys with tombstones that have no version.
  if (version_index_) {
    std::erase_if(kept_rows, [&](uint32_t row) { return columns[*version_index_].IsNull(row); });
  }
  if (kept_rows.size() < rows_->row_count()) {
    auto distinct_rows = std::make_unique<VectorSink>(projection_, true);
    for (size_t column = 0; column < columns.size(); ++column) {
      distinct_rows->AppendCells(column, columns[column], {kept_rows});
    }
    distinct_rows->AddRows(kept_rows.size());
    rows_ = std::move(distinct_rows);
  }
  distinct_bytes_ = rows_->GetByteCount();
  return *rows_;
}

bool DeletionSink::HasLowerVersion(uint32_t row, uint32_t other_row) const {
  if (!version_index_) return false;
  const ColumnVector& versions = rows_->columns()[*version_index_];
  if (versions.IsNull(row) || versions.IsNull(other_row)) return versions.IsNull(row);
  if (versions.is_integer) return versions.GetInteger(row) < versions.GetInteger(other_row);
  return schema::CompareCells(projection_[*version_index_]->type.kind, versions.GetEntry(row),
                              versions.GetEntry(other_row)) < 0;
}

}  // namespace nyala::storage
