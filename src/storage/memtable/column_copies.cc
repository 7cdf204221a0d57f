#include "storage/memtable/column_copies.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/encoding/page_encoding.h"
#include "storage/memtable/row_transposer.h"

namespace nyala::storage {
namespace {

size_t CountCopiedColumns(const schema::Schema& schema) {
  return std::min(schema.column_count(), ColumnCopies::kMaxColumnCount);
}

void NarrowVector(ColumnVector& vector) {
  if (vector.is_integer) return vector.NarrowCodesOrFractions();
  if (auto dictionary = BuildStringDictionary(vector, vector.bytes.size() / 2)) {
    dictionary->nulls = std::move(vector.nulls);
    vector = *std::move(dictionary);
    vector.NarrowCodes();
  }
}

}  // namespace

ColumnCopies::SizeBound ColumnCopies::ComputeSizeBound(const schema::Schema& schema) {
  SizeBound bound;
  for (size_t index = 0; index < CountCopiedColumns(schema); ++index) {
    const bool is_integer = IsStoredAsInteger(schema.column(index).type);
    bound.fixed_bytes += is_integer ? sizeof(int64_t) : sizeof(uint32_t);
    bound.string_bytes += is_integer ? 0 : kMaxStringBytes;
  }
  return bound;
}

ColumnCopies::ColumnCopies(const schema::Schema& schema, uint32_t block_row_count)
    : schema_(schema),
      column_count_(CountCopiedColumns(schema)),
      block_row_count_(block_row_count) {}

void ColumnCopies::AddVersions(VersionSpan versions) {
  const uint32_t first_row = row_count_ % block_row_count_;
  const size_t end_row = first_row + versions.size();
  if (row_count_ == 0) copies_.reserve(column_count_);
  for (size_t index = 0; first_row == 0 && index < column_count_; ++index) {
    copies_.emplace_back(ColumnCopy{ColumnVector(IsStoredAsInteger(schema_.column(index).type))});
  }
  row_count_ += versions.size();

  for (size_t index = 0; index < column_count_; ++index) {
    std::optional<ColumnCopy>& copy = copies_[copies_.size() - column_count_ + index];
    if (!copy) continue;
    ColumnVector& vector = copy->vector;
    if (!vector.is_integer && vector.bytes.size() + MeasureStringBytes(schema_, index, versions) >
                                  end_row * kMaxStringBytes) {
      copy.reset();
      continue;
    }
    // Capacities that are powers of two end at the size of a block.
    if (vector.is_integer) {
      const size_t capacity = std::min(std::bit_ceil(row_count_), block_row_count_);
      vector.codes.Reserve(capacity * sizeof(int64_t));
    }
    TransposeColumn(schema_, index, versions, vector);
    copy->range.Include(ValueRange::Compute(vector, schema_.column(index).type.kind, first_row));
    if (end_row == block_row_count_) NarrowVector(vector);
  }
}

std::optional<ValueRange> ColumnCopies::FindValueRange(size_t column_index) const {
  ValueRange range;
  for (size_t block_index = 0; block_index < copies_.size() / column_count_; ++block_index) {
    const ColumnCopy* copy = FindCopy(block_index, column_index);
    if (copy == nullptr) return std::nullopt;
    range.Include(copy->range);
  }
  return range;
}

}  // namespace nyala::storage
