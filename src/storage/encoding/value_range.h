// The minimum and maximum of a column, by which scans skip blocks and segments.
#pragma once

#include <bit>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "schema/types.h"
#include "storage/encoding/column_vector.h"

namespace nyala::storage {

// A cell's ordinal is its stored integer, the value of a wide decimal, or the first 16 bytes of a
// string. A lower cell never has a higher ordinal.
using Ordinal = schema::Int128;

// `string` is followed by kPaddingBytes of readable memory.
inline Ordinal GetPaddedStringOrdinal(std::string_view string) {
  __extension__ using Bits = unsigned __int128;
  Bits bits = Bits{__builtin_bswap64(LoadFixed<uint64_t>(string.data()))} << 64 |
              __builtin_bswap64(LoadFixed<uint64_t>(string.data() + 8));
  if (string.size() < sizeof(Bits)) bits &= ~(~Bits{0} >> (8 * string.size()));
  return static_cast<Ordinal>(bits ^ (Bits{1} << 127));
}

// For a decimal, this is its value even if it is stored as an integer.
Ordinal GetCellOrdinal(schema::TypeKind kind, std::string_view cell_bytes);

struct ValueRange {
  // `vector` has type `kind`, and has not been narrowed. Its values before `first_row` are ignored.
  static ValueRange Compute(const ColumnVector& vector, schema::TypeKind kind,
                            uint32_t first_row = 0);
  static ValueRange Read(ByteReader& reader);

  void AppendTo(std::string& output) const;
  void Include(const ValueRange& other);

  bool OverlapsValues(const ValueRange& other) const {
    return has_value && other.has_value && minimum <= other.maximum && other.minimum <= maximum;
  }

  Ordinal minimum = 0;  // Of the cells that are not null.
  Ordinal maximum = 0;
  bool has_value = false;
  bool has_null = false;
};

}  // namespace nyala::storage
