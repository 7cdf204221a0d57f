#include "storage/scan/version_reader.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "storage/memtable/row_transposer.h"

namespace nyala::storage {

const ColumnCopy* VersionReader::FindCopy(const VersionBlock& block,
                                          const schema::Column& column) const {
  const std::optional<size_t> column_index = schema_.FindColumnById(column.id);
  return column_index ? block.FindCopy(*column_index) : nullptr;
}

void VersionReader::PrefetchCopies(const VersionBlock& block) const {
  for (const ColumnFilter& filter : context_.filters) {
    const ColumnCopy* copy = FindCopy(block, filter.column());
    if (copy != nullptr) PrefetchLargeArray(copy->vector.codes.data(), copy->vector.codes.size());
  }
}

void VersionReader::PrefetchSelectedRows(const VersionBlock& block) const {
  for (const schema::Column* column : context_.projection) {
    const ColumnCopy* copy = FindCopy(block, *column);
    if (copy == nullptr) continue;
    for (const uint32_t row : context_.selected_rows) copy->vector.PrefetchRow(row);
  }
}

void VersionReader::SelectMatchingRows(const VersionBlock& block) {
  context_.selected_rows.Clear();
  absl::InlinedVector<std::pair<size_t, const ColumnFilter*>, 4> uncopied_filters;
  for (const ColumnFilter& filter : context_.filters) {
    const std::optional<size_t> column_index = schema_.FindColumnById(filter.column().id);
    if (!column_index) {
      if (!filter.MatchesDefault()) return;
    } else if (const ColumnCopy* copy = block.FindCopy(*column_index)) {
      const RangeMatch match = filter.MatchRange(copy->range);
      if (match == RangeMatch::kNoRows) return;
      if (match == RangeMatch::kSomeRows) filter.FilterRows(copy->vector, context_.mask);
    } else {
      uncopied_filters.emplace_back(*column_index, &filter);
    }
  }
  ListSelectedRows(context_.mask, 0, context_.selected_rows);
  for (const auto& [column_index, filter] : uncopied_filters) {
    RemoveUnmatchedRows(block, column_index, *filter);
  }
}

void VersionReader::RemoveUnmatchedRows(const VersionBlock& block, size_t column_index,
                                        const ColumnFilter& filter) {
  PodBuffer<uint32_t>& rows = context_.selected_rows;
  PodBuffer<uint8_t>& mask = context_.mask;
  mask.Resize(rows.size());
  std::ranges::fill(mask, 1);
  for (size_t begin = 0; begin < rows.size(); begin += batch_row_count_) {
    const size_t count = std::min(rows.size() - begin, batch_row_count_);
    const VersionSpan versions = GatherVersions(block, {rows.data() + begin, count});
    filter.FilterRows(TransposeRows(versions, column_index), {mask.data() + begin, count});
  }
  KeepIf(rows, [next = mask.data()](uint32_t /*row*/) mutable { return *next++ != 0; });
}

size_t VersionReader::MeasureProjectedBytes(const VersionBlock& block,
                                            std::span<const uint32_t> rows) {
  size_t byte_count = 0;
  for (const schema::Column* column : context_.projection) {
    const size_t width = schema::GetFixedWidth(column->type.kind);
    byte_count += rows.size() * (width != 0 ? width : sizeof(int32_t));
    if (width != 0) continue;
    const std::optional<size_t> column_index = schema_.FindColumnById(column->id);
    byte_count += column_index
                      ? MeasureStringBytes(schema_, *column_index, GatherVersions(block, rows))
                      : rows.size() * column->GetDefaultCell().bytes.size();
  }
  return byte_count;
}

VersionSpan VersionReader::GatherVersions(const VersionBlock& block,
                                          std::span<const uint32_t> rows) {
  gathered_versions_.Resize(rows.size());
  std::ranges::transform(rows, gathered_versions_.data(),
                         [versions = block.versions](uint32_t row) { return versions[row]; });
  return gathered_versions_;
}

const ColumnVector& VersionReader::TransposeRows(VersionSpan versions, size_t column_index) {
  context_.vector.Clear();
  context_.vector.is_integer = IsStoredAsInteger(schema_.column(column_index).type);
  TransposeColumn(schema_, column_index, versions, context_.vector);
  return context_.vector;
}

void VersionReader::ProjectRows(const VersionBlock& block, std::span<const uint32_t> rows) {
  const auto has_copy = [&](const schema::Column* column) {
    return FindCopy(block, *column) != nullptr;
  };
  const size_t max_count =
      std::ranges::all_of(context_.projection, has_copy) ? rows.size() : batch_row_count_;
  for (size_t begin = 0; begin < rows.size() && !context_.CheckOverflow(); begin += max_count) {
    context_.selected_rows.Clear();
    context_.selected_rows.AppendAll(rows.subspan(begin, std::min(rows.size() - begin, max_count)));
    ProjectSelectedRows(block);
  }
}

void VersionReader::ProjectSelectedRows(const VersionBlock& block) {
  PodBuffer<uint32_t>& rows = context_.selected_rows;
  RowSink& sink = context_.sink;
  const size_t column_count = context_.projection.size();
  for (size_t output_column = 0; output_column < column_count; ++output_column) {
    if (!context_.ApplySinkFilter(output_column, rows)) return;
    const auto column_index = schema_.FindColumnById(context_.projection[output_column]->id);
    if (!column_index) {
      context_.AppendDefaultCells(output_column, rows.size());
    } else if (const ColumnCopy* copy = block.FindCopy(*column_index)) {
      const bool is_consecutive = rows[rows.size() - 1] - rows[0] == rows.size() - 1;
      sink.AppendCells(output_column, copy->vector, {rows, 0, is_consecutive});
    } else {
      sink.AppendCells(output_column, TransposeRows(GatherVersions(block, rows), *column_index),
                       context_.SelectLeadingRows(rows.size()));
    }
  }
  if (sink.NeedsKeys()) {
    context_.vector.Clear();
    context_.vector.is_integer = false;
    TransposeKeys(GatherVersions(block, rows), context_.vector);
    sink.AppendCells(column_count, context_.vector, context_.SelectLeadingRows(rows.size()));
  }
  sink.AddRows(rows.size());
}

}  // namespace nyala::storage
