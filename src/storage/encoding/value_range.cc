#include "storage/encoding/value_range.h"

#include <algorithm>
#include <limits>

#include "base/cpu_dispatch.h"

namespace nyala::storage {
namespace {

constexpr uint8_t kHasValue = 1;
constexpr uint8_t kHasNull = 2;
constexpr uint8_t kIsWide = 4;  // The bounds take 16 bytes each, instead of being varints.

NYALA_VECTORIZED ValueRange ComputeIntegerRange(const ColumnVector& vector, uint32_t first_row) {
  const std::span<const int64_t> values = vector.GetPlainIntegers();
  int64_t minimum = std::numeric_limits<int64_t>::max();
  int64_t maximum = std::numeric_limits<int64_t>::min();
  if (vector.nulls.empty()) {
    for (const int64_t value : values.subspan(first_row)) {
      minimum = std::min(minimum, value);
      maximum = std::max(maximum, value);
    }
  } else {
    for (size_t row = first_row; row < values.size(); ++row) {
      const bool is_null = vector.nulls[row] != 0;
      minimum = std::min(minimum, is_null ? std::numeric_limits<int64_t>::max() : values[row]);
      maximum = std::max(maximum, is_null ? std::numeric_limits<int64_t>::min() : values[row]);
    }
  }
  return {minimum, maximum, minimum <= maximum};
}

template <typename GetOrdinal>
ValueRange ComputeStringRange(const ColumnVector& vector, uint32_t row, GetOrdinal get_ordinal) {
  while (row < vector.row_count && vector.IsNull(row)) ++row;
  if (row == vector.row_count) return {};
  Ordinal minimum = get_ordinal(vector.GetString(row));
  Ordinal maximum = minimum;
  for (; row < vector.row_count; ++row) {
    if (vector.IsNull(row)) continue;
    const Ordinal ordinal = get_ordinal(vector.GetString(row));
    minimum = std::min(minimum, ordinal);
    maximum = std::max(maximum, ordinal);
  }
  return {minimum, maximum, true};
}

bool FitsInteger(Ordinal ordinal) { return ordinal == static_cast<int64_t>(ordinal); }

}  // namespace

Ordinal GetCellOrdinal(schema::TypeKind kind, std::string_view cell_bytes) {
  if (kind != schema::TypeKind::kDecimal128 && schema::GetFixedWidth(kind) != 0) {
    return ConvertCellToInteger(kind, cell_bytes);
  }
  char padded[sizeof(Ordinal)] = {};
  cell_bytes.copy(padded, sizeof(padded));
  if (kind == schema::TypeKind::kDecimal128) return LoadFixed<Ordinal>(padded);
  return GetPaddedStringOrdinal({padded, sizeof(padded)});
}

ValueRange ValueRange::Compute(const ColumnVector& vector, schema::TypeKind kind,
                               uint32_t first_row) {
  ValueRange range;
  if (vector.is_integer) {
    range = ComputeIntegerRange(vector, first_row);
  } else if (kind == schema::TypeKind::kDecimal128) {
    range = ComputeStringRange(vector, first_row,
                               [&](auto cell) { return GetCellOrdinal(kind, cell); });
  } else {
    range = ComputeStringRange(vector, first_row,
                               [](auto cell) { return GetPaddedStringOrdinal(cell); });
  }
  range.has_null = !vector.nulls.empty();
  return range;
}

ValueRange ValueRange::Read(ByteReader& reader) {
  const auto flags = reader.ReadFixed<uint8_t>();
  ValueRange range{.has_value = (flags & kHasValue) != 0, .has_null = (flags & kHasNull) != 0};
  if ((flags & kIsWide) != 0) {
    range.minimum = reader.ReadFixed<Ordinal>();
    range.maximum = reader.ReadFixed<Ordinal>();
  } else if (range.has_value) {
    range.minimum = static_cast<int64_t>(reader.ReadVarint());
    range.maximum = range.minimum + reader.ReadVarint();
  }
  return range;
}

void ValueRange::AppendTo(std::string& output) const {
  const bool is_wide = has_value && !(FitsInteger(minimum) && FitsInteger(maximum));
  output.push_back(static_cast<char>((has_value ? kHasValue : 0) | (has_null ? kHasNull : 0) |
                                     (is_wide ? kIsWide : 0)));
  if (is_wide) {
    AppendFixed(output, minimum);
    AppendFixed(output, maximum);
  } else if (has_value) {
    AppendVarint(output, minimum, maximum - minimum);
  }
}

void ValueRange::Include(const ValueRange& other) {
  has_null |= other.has_null;
  if (!other.has_value) return;
  minimum = has_value ? std::min(minimum, other.minimum) : other.minimum;
  maximum = has_value ? std::max(maximum, other.maximum) : other.maximum;
  has_value = true;
}

}  // namespace nyala::storage
