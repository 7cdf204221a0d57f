// A row value holds the value columns of one row in one schema version:
//   null bitmap | fixed-width cells | uint32 end offset of each string | string contents
// A null cell is all zeros or empty, so equal rows have equal bytes. The value of a table without
// value columns is empty.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "base/coding.h"
#include "schema/schema.h"

namespace nyala::schema {

inline bool TestBit(const char* bitmap, size_t index) {
  return ((static_cast<uint8_t>(bitmap[index / 8]) >> (index % 8)) & 1) != 0;
}

inline void SetBit(char* bitmap, size_t index) {
  bitmap[index / 8] = static_cast<char>(bitmap[index / 8] | (1 << (index % 8)));
}

// Reads a valid row value in constant time per column. Key columns are not in it.
class RowView {
 public:
  RowView(const Schema& schema, std::string_view value) : schema_(schema), data_(value.data()) {}

  bool IsNull(const ColumnSlot& slot) const { return TestBit(data_, slot.position); }

  // Returns the offsets of the cell's start and end. Reads only the first Schema::fixed_bytes().
  std::pair<size_t, size_t> GetByteRange(const ColumnSlot& slot) const {
    if (slot.width != 0) return {slot.offset, slot.offset + slot.width};
    const size_t start = slot.offset == schema_.end_offsets_start()
                             ? schema_.fixed_bytes()
                             : LoadFixed<uint32_t>(data_ + slot.offset - sizeof(uint32_t));
    return {start, LoadFixed<uint32_t>(data_ + slot.offset)};
  }

  std::string_view GetBytes(const ColumnSlot& slot) const {
    const auto [start, end] = GetByteRange(slot);
    return {data_ + start, end - start};
  }

  Cell GetCell(size_t column_index) const {
    const ColumnSlot& slot = schema_.slot(column_index);
    return IsNull(slot) ? Cell::MakeNull() : Cell::FromBytes(GetBytes(slot));
  }

 private:
  const Schema& schema_;
  const char* data_;
};

// Whether `value` stands for a deleted row of a table with a version column. The bit after those of
// the columns says so.
inline bool IsDeletedValue(const Schema& schema, std::string_view value) {
  return schema.version_column_index() && !value.empty() &&
         TestBit(value.data(), schema.value_column_indexes().size());
}

inline void MarkValueDeleted(const Schema& schema, char* value) {
  SetBit(value, schema.value_column_indexes().size());
}

// `cells` has one element per column index; only the value columns are read, and their sizes must
// be right. An absent cell is stored as zeros and is not null. `output` must not hold the cells.
void AppendRowValue(const Schema& schema, std::span<const Cell> cells, std::string& output);

// The two halves of AppendRowValue(), for a caller that needs the size first.
size_t GetRowValueSize(const Schema& schema, std::span<const Cell> cells);
void StoreRowValue(const Schema& schema, std::span<const Cell> cells, char* target);

// Checks only what makes a RowView of `value` safe to read.
bool HasValidLayout(const Schema& schema, std::string_view value);

// Checks an untrusted row value completely.
absl::Status ValidateRowValue(const Schema& schema, std::string_view value);

absl::Status CheckRowValueSize(size_t size);

// Returns one Value per column index. Gives InvalidArgument if `key` or `value` is malformed.
absl::StatusOr<std::vector<Value>> DecodeRow(const Schema& schema, std::string_view key,
                                             std::string_view value);

// Converts row values from a schema version to the same or a later one, by column ID. Both schemas
// must outlive it.
class RowConverter {
 public:
  RowConverter(const Schema& source, const Schema& target);

  void AppendConverted(std::string_view source_value, std::string& output);

 private:
  const Schema& source_;
  const Schema& target_;
  std::vector<std::pair<size_t, size_t>> shared_columns_;  // (source index, target index)
  std::vector<Cell> cells_;
};

}  // namespace nyala::schema
