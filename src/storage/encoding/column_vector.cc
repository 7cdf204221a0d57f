#include "storage/encoding/column_vector.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/coding.h"
#include "base/cpu_dispatch.h"

namespace nyala::storage {
namespace {

using schema::TypeKind;

constexpr uint8_t kMaxIntegerDecimalPrecision = 18;

// Writes the cell, of physical type `T`, whose stored integer is `value`.
template <typename T>
void StoreCell(char* target, uint64_t value) {
  if constexpr (std::is_same_v<T, float>) {
    StoreFixed(target, FlipFloatBits(static_cast<int32_t>(value)));
  } else if constexpr (std::is_same_v<T, double>) {
    StoreFixed(target, FlipFloatBits(static_cast<int64_t>(value)));
  } else if constexpr (!std::is_same_v<T, std::string_view>) {
    StoreFixed(target, static_cast<T>(static_cast<int64_t>(value)));
  }
}

// `decode` maps the sum of the base and a code to the row's integer.
template <typename T, typename Decode>
void GatherCodes(const ColumnVector& source, RowSelection selection, Decode decode,
                 char* __restrict target) {
  const uint64_t base = source.base;
  const size_t count = selection.rows.size();
  const uint32_t* __restrict rows = selection.rows.data();
  source.VisitCodes([&](const auto* __restrict codes) {
    if (selection.is_consecutive) {
      codes += rows[0] - selection.first_row;
      for (size_t index = 0; index < count; ++index) {
        StoreCell<T>(target + index * sizeof(T), decode(base + codes[index]));
      }
    } else {
      for (size_t index = 0; index < count; ++index) {
        StoreCell<T>(target + index * sizeof(T),
                     decode(base + codes[rows[index] - selection.first_row]));
      }
    }
  });
}

NYALA_VECTORIZED void GatherIntegers(const ColumnVector& source, RowSelection selection,
                                     TypeKind kind, char* __restrict target) {
  const auto decode_fraction = [divisor = static_cast<double>(source.divisor)](uint64_t numerator) {
    return ConvertFractionToInteger(static_cast<int32_t>(numerator), divisor);
  };
  schema::VisitPhysicalType(kind, [&]<typename T>(T) {
    if (source.divisor != 0) {
      GatherCodes<T>(source, selection, decode_fraction, target);
    } else {
      GatherCodes<T>(
          source, selection, [](uint64_t sum) { return sum; }, target);
    }
  });
}

// `get_entry` maps an index in `selection` to an entry of `source`.
template <typename GetEntry>
void GatherEntries(const ColumnVector& source, size_t count, GetEntry get_entry,
                   schema::ColumnBuilder& output) {
  const uint32_t* offsets = source.offsets.data();
  const char* bytes = source.bytes.data();
  char* ends = output.end_offsets().Extend(count * sizeof(int32_t));
  const size_t start = output.GetValueByteCount();
  size_t end = start;
  for (size_t index = 0; index < count; ++index) {
    const size_t entry = get_entry(index);
    __builtin_prefetch(bytes + offsets[entry]);
    end += offsets[entry + 1] - offsets[entry];
    StoreFixed(ends + index * sizeof(int32_t), static_cast<int32_t>(end));
  }
  char* target = output.values().Extend(end - start + kPaddingBytes);
  for (size_t index = 0; index < count; ++index) {
    const size_t entry = get_entry(index);
    const size_t size = offsets[entry + 1] - offsets[entry];
    CopyPadded(target, {bytes + offsets[entry], size});
    target += size;
  }
  output.values().Truncate(output.values().size() - kPaddingBytes);
}

void GatherStrings(const ColumnVector& source, RowSelection selection,
                   schema::ColumnBuilder& output) {
  const size_t count = selection.rows.size();
  const auto get_row = [rows = selection.rows.data(), first_row = selection.first_row](
                           size_t index) { return rows[index] - first_row; };
  if (source.has_dictionary) {
    source.VisitCodes([&, base = source.base](const auto* codes) {
      GatherEntries(
          source, count, [=](size_t index) { return base + codes[get_row(index)]; }, output);
    });
  } else if (selection.is_consecutive) {
    const uint32_t* offsets = source.offsets.data() + get_row(0);
    const uint32_t shift = static_cast<uint32_t>(output.GetValueByteCount()) - offsets[0];
    char* ends = output.end_offsets().Extend(count * sizeof(int32_t));
    for (size_t index = 0; index < count; ++index) {
      StoreFixed(ends + index * sizeof(int32_t), offsets[index + 1] + shift);
    }
    const size_t size = offsets[count] - offsets[0];
    std::copy_n(source.bytes.data() + offsets[0], size, output.values().Extend(size));
  } else {
    GatherEntries(source, count, get_row, output);
  }
}

void GatherWideDecimals(const ColumnVector& source, RowSelection selection, char* target) {
  for (const uint32_t row : selection.rows) {
    StoreFixed(target, schema::Int128{0});
    source.GetString(row - selection.first_row).copy(target, sizeof(schema::Int128));
    target += sizeof(schema::Int128);
  }
}

template <typename Code>
PodBuffer<char> SubtractBase(std::span<const int64_t> values, uint64_t base) {
  PodBuffer<char> bytes(values.size() * sizeof(Code));
  auto* __restrict codes = reinterpret_cast<Code*>(bytes.data());
  for (size_t row = 0; row < values.size(); ++row)
    codes[row] = static_cast<Code>(values[row] - base);
  return bytes;
}

NYALA_VECTORIZED void NarrowPlainCodes(ColumnVector& vector) {
  const std::span<const int64_t> values = vector.GetPlainIntegers();
  int64_t minimum = values[0];
  int64_t maximum = values[0];
  for (const int64_t value : values) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  const int bit_count = std::bit_width(static_cast<uint64_t>(maximum) - minimum);
  if (bit_count > 32) return;
  vector.base = minimum;
  vector.code_width = bit_count > 16 ? 4 : (bit_count > 8 ? 2 : 1);
  vector.codes = bit_count > 16  ? SubtractBase<uint32_t>(values, minimum)
                 : bit_count > 8 ? SubtractBase<uint16_t>(values, minimum)
                                 : SubtractBase<uint8_t>(values, minimum);
}

// Returns whether ConvertFractionToInteger() restores each of `values` from its numerator.
NYALA_VECTORIZED bool FindNumerators(std::span<const int64_t> values, double divisor,
                                     int64_t* __restrict numerators) {
  // Adding this rounds a small double to an integer, and leaves that in the low bits.
  constexpr double kRoundingOffset = 0x1.8p52;
  int64_t differences = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const auto number = std::bit_cast<double>(FlipFloatBits(values[index]));
    const auto numerator =
        static_cast<int32_t>(std::bit_cast<int64_t>(number * divisor + kRoundingOffset));
    numerators[index] = numerator;
    differences |= ConvertFractionToInteger(numerator, divisor) ^ values[index];
  }
  return differences == 0;
}

// For each byte, the positions of its set bits, and then zeros.
constexpr auto kSetBitPositions = [] {
  std::array<std::array<uint32_t, 8>, 256> table{};
  for (uint32_t bits = 0; bits < table.size(); ++bits) {
    for (uint32_t position = 0, count = 0; position < 8; ++position) {
      if ((bits >> position & 1) != 0) table[bits][count++] = position;
    }
  }
  return table;
}();

// Returns the number of rows. `rows` has space for `mask.size()`. A loop over the set bits would
// mispredict its end once per word, so this writes eight rows at a time and keeps the selected
// ones.
NYALA_VECTORIZED size_t WriteSelectedRows(std::span<const uint8_t> mask, uint32_t first_row,
                                          uint32_t* __restrict rows) {
  // The product moves bit 0 of each of eight bytes into the top byte.
  constexpr uint64_t kBitCollector = 0x0102040810204080;
  // The product sums eight bytes into the top byte.
  constexpr uint64_t kByteAdder = 0x0101010101010101;
  const auto* bytes = reinterpret_cast<const char*>(mask.data());
  size_t count = 0;
  uint32_t start = 0;
  for (; start + 8 <= mask.size(); start += 8) {
    const auto flags = LoadFixed<uint64_t>(bytes + start);
    using Lanes = uint32_t __attribute__((vector_size(32)));
    Lanes group;
    std::memcpy(&group, kSetBitPositions[flags * kBitCollector >> 56].data(), sizeof(group));
    group += first_row + start;
    std::memcpy(rows + count, &group, sizeof(group));
    count += flags * kByteAdder >> 56;
  }
  for (; start < mask.size(); ++start) {
    rows[count] = first_row + start;
    count += mask[start];
  }
  return count;
}

}  // namespace

bool IsStoredAsInteger(const schema::DataType& type) {
  if (type.kind == TypeKind::kDecimal128) return type.precision <= kMaxIntegerDecimalPrecision;
  return schema::GetFixedWidth(type.kind) != 0;
}

int64_t ConvertCellToInteger(TypeKind kind, std::string_view cell_bytes) {
  if (kind == TypeKind::kFloat32) return FlipFloatBits(LoadFixed<int32_t>(cell_bytes.data()));
  if (kind == TypeKind::kFloat64) return FlipFloatBits(LoadFixed<int64_t>(cell_bytes.data()));
  switch (cell_bytes.size()) {
    case 1:
      return LoadFixed<int8_t>(cell_bytes.data());
    case 2:
      return LoadFixed<int16_t>(cell_bytes.data());
    case 4:
      return LoadFixed<int32_t>(cell_bytes.data());
    default:
      return LoadFixed<int64_t>(cell_bytes.data());
  }
}

void ConvertIntegerToCell(TypeKind kind, int64_t value, char* cell_bytes) {
  schema::VisitPhysicalType(kind, [&]<typename T>(T) { StoreCell<T>(cell_bytes, value); });
}

ColumnVector ColumnVector::MakeDefault(const schema::Column& column, uint32_t row_count) {
  ColumnVector vector(IsStoredAsInteger(column.type));
  const schema::Cell cell = column.GetDefaultCell();
  int64_t value = 0;
  if (!vector.is_integer) {
    vector.AppendString(cell.bytes);
    vector.has_dictionary = true;
    vector.row_count = 0;
  } else if (cell.has_value()) {
    value = ConvertCellToInteger(column.type.kind, cell.bytes);
  }
  std::fill_n(vector.ExtendIntegers(row_count), row_count, value);
  if (!cell.has_value()) std::fill_n(vector.nulls.Extend(row_count), row_count, 1);
  return vector;
}

uint32_t ColumnVector::FindLowerBound(std::string_view key, uint32_t from) const {
  uint32_t step = 1;
  for (; from + step <= row_count && GetEntry(from + step - 1) < key; step *= 2) from += step;
  uint32_t end = std::min(from + step - 1, row_count);
  while (from < end) {
    const uint32_t middle = std::midpoint(from, end);
    if (GetEntry(middle) < key) {
      from = middle + 1;
    } else {
      end = middle;
    }
  }
  return from;
}

void ColumnVector::AppendString(std::string_view string) {
  ExtendRows(1);
  if (offsets.empty()) offsets.Append(0);
  bytes.AppendAll(string);
  offsets.Append(static_cast<uint32_t>(bytes.size()));
}

void ColumnVector::AppendRows(const ColumnVector& source, RowSelection selection) {
  const size_t count = selection.rows.size();
  const auto get_row = [&](size_t index) { return selection.rows[index] - selection.first_row; };
  if (is_integer) {
    GatherIntegers(source, selection, TypeKind::kInt64,
                   reinterpret_cast<char*>(ExtendIntegers(count)));
  } else {
    AppendPaddedStrings(count, [&](size_t index) { return source.GetString(get_row(index)); });
  }
  if (source.nulls.empty()) return;
  for (size_t index = 0; index < count; ++index) {
    if (source.nulls[get_row(index)] != 0) MarkNull(row_count - count + index);
  }
}

void ColumnVector::Clear() {
  has_dictionary = false;
  code_width = sizeof(int64_t);
  row_count = 0;
  base = 0;
  divisor = 0;
  codes.Clear();
  offsets.Clear();
  bytes.Clear();
  nulls.Clear();
}

void ColumnVector::NarrowCodes() {
  if (!codes.empty()) NarrowPlainCodes(*this);
}

void ColumnVector::NarrowCodesOrFractions() {
  constexpr uint32_t kMaxDivisor = 1'000'000;
  NarrowCodes();
  if (codes.empty() || code_width != sizeof(int64_t)) return;
  const std::span<const int64_t> values = GetPlainIntegers();
  std::array<int64_t, 16> sample_numerators{};
  const auto sample = values.first(std::min(values.size(), sample_numerators.size()));
  for (uint32_t candidate = 1; candidate <= kMaxDivisor; candidate *= 10) {
    if (!FindNumerators(sample, candidate, sample_numerators.data())) continue;
    PodBuffer<char> numerators(codes.size());
    if (!FindNumerators(values, candidate, reinterpret_cast<int64_t*>(numerators.data()))) continue;
    codes = std::move(numerators);
    divisor = candidate;
    return NarrowCodes();
  }
}

size_t ColumnVector::GetAllocatedBytes() const {
  return sizeof(*this) + codes.allocated_bytes() + offsets.allocated_bytes() +
         bytes.allocated_bytes() + nulls.allocated_bytes();
}

void GatherFixedCells(const ColumnVector& source, RowSelection selection, TypeKind kind,
                      char* target) {
  if (source.is_integer) return GatherIntegers(source, selection, kind, target);
  GatherWideDecimals(source, selection, target);
}

void GatherRows(const ColumnVector& source, RowSelection selection, schema::ColumnBuilder& output) {
  const size_t count = selection.rows.size();
  if (count == 0) return;
  const size_t width = schema::GetFixedWidth(output.kind());
  char* cells = width == 0 ? nullptr : output.values().Extend(count * width);
  if (width == 0) {
    GatherStrings(source, selection, output);
  } else {
    GatherFixedCells(source, selection, output.kind(), cells);
  }
  if (source.nulls.empty()) return;
  const size_t first_output_row = output.GetRowCount() - count;
  for (size_t index = 0; index < count; ++index) {
    if (source.nulls[selection.rows[index] - selection.first_row] == 0) continue;
    output.MarkNull(first_output_row + index);
    if (width != 0) std::memset(cells + index * width, 0, width);
  }
}

void ListSelectedRows(std::span<const uint8_t> mask, uint32_t first_row,
                      PodBuffer<uint32_t>& rows) {
  rows.Resize(mask.size());
  rows.Resize(WriteSelectedRows(mask, first_row, rows.data()));
}

}  // namespace nyala::storage
