// The in-memory form of a column: a decoded page, or the input of the page encoder.
#pragma once

#include <bit>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>

#include "schema/column_batch.h"
#include "schema/schema.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

// Cells are stored either as 64-bit integers, in an order-preserving mapping, or as strings. Only
// strings, binaries and decimals of more than 18 digits are stored as strings.
bool IsStoredAsInteger(const schema::DataType& type);

// Maps the bits of a floating-point number to an integer, and back, such that
// -NaN < -inf < -0.0 < 0.0 < inf < NaN.
template <typename Bits>
constexpr Bits FlipFloatBits(Bits bits) {
  return bits < 0 ? bits ^ std::numeric_limits<Bits>::max() : bits;
}

// Returns the stored integer of the double `numerator / divisor`. It never falls as `numerator`
// rises.
inline int64_t ConvertFractionToInteger(int32_t numerator, double divisor) {
  return FlipFloatBits(std::bit_cast<int64_t>(numerator / divisor));
}

int64_t ConvertCellToInteger(schema::TypeKind kind, std::string_view cell_bytes);

// Writes GetFixedWidth(kind) bytes.
void ConvertIntegerToCell(schema::TypeKind kind, int64_t value, char* cell_bytes);

// Indexes of rows, from which `first_row` is subtracted to index a vector.
struct RowSelection {
  std::span<const uint32_t> rows;
  uint32_t first_row = 0;
  bool is_consecutive = false;
};

// A vector is "plain" if it has no dictionary and has not been narrowed. Only plain vectors grow.
struct ColumnVector {
  explicit ColumnVector(bool holds_integers) : is_integer(holds_integers) {}

  // Returns `row_count` rows with the default of `column`.
  static ColumnVector MakeDefault(const schema::Column& column, uint32_t row_count);

  bool IsNull(size_t row) const { return !nulls.empty() && nulls[row] != 0; }

  void PrefetchRow(size_t row) const {
    if (!codes.empty()) {
      __builtin_prefetch(codes.data() + row * code_width);
    } else {
      __builtin_prefetch(offsets.data() + row);
    }
  }

  // Calls `visitor` with a pointer to the codes, typed by their width.
  template <typename Visitor>
  decltype(auto) VisitCodes(Visitor&& visitor) const {
    switch (code_width) {
      case 1:
        return visitor(reinterpret_cast<const uint8_t*>(codes.data()));
      case 2:
        return visitor(reinterpret_cast<const uint16_t*>(codes.data()));
      case 4:
        return visitor(reinterpret_cast<const uint32_t*>(codes.data()));
      default:
        return visitor(reinterpret_cast<const uint64_t*>(codes.data()));
    }
  }

  int64_t GetInteger(size_t row) const {
    return DecodeInteger(VisitCodes([&](auto* typed) -> uint64_t { return typed[row]; }));
  }
  int64_t DecodeInteger(uint64_t code) const {
    const uint64_t sum = base + code;
    return divisor == 0 ? static_cast<int64_t>(sum)
                        : ConvertFractionToInteger(static_cast<int32_t>(sum), divisor);
  }

  size_t GetEntryCount() const { return offsets.empty() ? 0 : offsets.size() - 1; }
  std::string_view GetEntry(size_t entry) const {
    return {bytes.data() + offsets[entry], offsets[entry + 1] - offsets[entry]};
  }
  std::string_view GetString(size_t row) const {
    return GetEntry(has_dictionary ? GetInteger(row) : row);
  }

  // For sorted strings without a dictionary: the first row at or after `from` that is not below
  // `key`, or `row_count`. Costs the logarithm of the distance.
  uint32_t FindLowerBound(std::string_view key, uint32_t from = 0) const;

  // The methods that append are for plain vectors.
  std::span<const int64_t> GetPlainIntegers() const {
    return {reinterpret_cast<const int64_t*>(codes.data()), row_count};
  }
  int64_t* ExtendIntegers(size_t count) {
    ExtendRows(count);
    return reinterpret_cast<int64_t*>(codes.Extend(count * sizeof(int64_t)));
  }

  // Appends get_string(index) for each index below `count`. The strings are followed by
  // kPaddingBytes of readable memory.
  template <typename GetString>
  void AppendPaddedStrings(size_t count, GetString get_string) {
    ExtendRows(count);
    if (offsets.empty()) offsets.Append(0);
    uint32_t* ends = offsets.Extend(count);
    for (size_t index = 0; index < count; ++index) {
      const std::string_view string = get_string(index);
      CopyPadded(bytes.Extend(string.size()), string);
      ends[index] = static_cast<uint32_t>(bytes.size());
    }
  }
  void AppendString(std::string_view string);
  void AppendRows(const ColumnVector& source, RowSelection selection);

  // Counts `count` new rows, which are not null.
  void ExtendRows(size_t count) {
    row_count += count;
    if (!nulls.empty()) std::memset(nulls.Extend(count), 0, count);
  }
  void MarkNull(size_t row) {
    if (nulls.empty()) std::memset(nulls.Extend(row_count), 0, row_count);
    nulls[row] = 1;
  }

  // Makes the vector plain and empty, and keeps its allocations.
  void Clear();

  // Stores the codes in the fewest bytes, relative to `base`.
  void NarrowCodes();

  // Like NarrowCodes(). If the integers are those of doubles with few decimal places, which span
  // most of 64 bits, it stores their numerators instead.
  void NarrowCodesOrFractions();

  size_t GetByteCount() const { return codes.size() + offsets.size() * 4 + bytes.size(); }
  size_t GetAllocatedBytes() const;

  bool is_integer;
  bool has_dictionary = false;  // Strings only. Each row's integer is then the index of its entry.
  uint8_t code_width = sizeof(int64_t);
  uint32_t row_count = 0;
  uint64_t base = 0;     // A row's integer is `base` plus its code, modulo 2^64.
  uint32_t divisor = 0;  // If not zero, that sum is a numerator for ConvertFractionToInteger().
  PodBuffer<char> codes;
  PodBuffer<uint32_t> offsets;  // Zero, then the end of each entry in `bytes`.
  PodBuffer<char> bytes;
  PodBuffer<uint8_t> nulls;  // 0 or 1 for each row; empty if none is null. A null string is empty.
};

// Writes the selected rows of `source` as cells of `kind`, which has a fixed width and may be a
// wider integer than the vector's type. The cells of null rows are arbitrary.
void GatherFixedCells(const ColumnVector& source, RowSelection selection, schema::TypeKind kind,
                      char* target);

// Appends the selected rows of `source`, a vector of the builder's type, to `output`.
void GatherRows(const ColumnVector& source, RowSelection selection, schema::ColumnBuilder& output);

// Replaces `rows` with the indexes, plus `first_row`, of the bytes of `mask` that are 1.
void ListSelectedRows(std::span<const uint8_t> mask, uint32_t first_row, PodBuffer<uint32_t>& rows);

}  // namespace nyala::storage
