#include "storage/memtable/row_transposer.h"

#include <optional>

#include "schema/key_encoding.h"
#include "schema/row.h"

namespace nyala::storage {
namespace {

constexpr size_t kPrefetchDistance = 32;
constexpr size_t kStringPrefetchDistance = 8;
constexpr char kPaddedEmptyString[kPaddingBytes] = {};

// Calls visit(index) for each row, after it has prefetched get_address(row) of a later one.
template <typename GetAddress, typename Visit>
void VisitWithPrefetch(VersionSpan rows, GetAddress get_address, Visit visit) {
  for (size_t index = 0; index < std::min(kPrefetchDistance, rows.size()); ++index) {
    __builtin_prefetch(get_address(*rows[index]));
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (index + kPrefetchDistance < rows.size()) {
      __builtin_prefetch(get_address(*rows[index + kPrefetchDistance]));
    }
    visit(index);
  }
}

// The address may be invalid; it is only prefetched.
const void* AddOffset(const void* pointer, size_t offset) {
  return reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(pointer) + offset);
}

template <typename T>
int64_t LoadStoredInteger(const char* cell) {
  if constexpr (std::is_same_v<T, float>) {
    return FlipFloatBits(LoadFixed<int32_t>(cell));
  } else if constexpr (std::is_same_v<T, double>) {
    return FlipFloatBits(LoadFixed<int64_t>(cell));
  } else if constexpr (sizeof(T) > sizeof(int64_t)) {
    return LoadFixed<int64_t>(cell);
  } else {
    return LoadFixed<T>(cell);
  }
}

// Does not read the value itself, if its fixed-width part has a copy.
std::string_view GetString(const schema::Schema& schema, schema::ColumnSlot slot,
                           const Version& row) {
  if (row.value == nullptr) return kPaddedEmptyString;
  const auto [start, end] =
      schema::RowView(schema, {row.GetFixedCells(), schema.fixed_bytes()}).GetByteRange(slot);
  return {row.value + start, end - start};
}

void TransposeValueColumn(const schema::Schema& schema, size_t column_index, VersionSpan rows,
                          ColumnVector& output) {
  const schema::ColumnSlot slot = schema.slot(column_index);
  const bool is_nullable = schema.column(column_index).is_nullable;
  const size_t first_row = output.row_count;
  const auto get_address = [&](const Version& row) {
    return AddOffset(row.GetFixedCells(), slot.offset);
  };
  if (output.is_integer) {
    int64_t* values = output.ExtendIntegers(rows.size());
    schema::VisitPhysicalType(schema.column(column_index).type.kind, [&]<typename T>(T) {
      VisitWithPrefetch(rows, get_address, [&](size_t index) {
        const char* value = rows[index]->GetFixedCells();
        values[index] = value == nullptr ? 0 : LoadStoredInteger<T>(value + slot.offset);
      });
    });
  } else {
    PodBuffer<std::string_view> strings(rows.size());
    VisitWithPrefetch(rows, get_address, [&](size_t index) {
      strings[index] = GetString(schema, slot, *rows[index]);
    });
    output.AppendPaddedStrings(rows.size(), [&](size_t index) {
      const std::string_view later =
          strings[std::min(index + kStringPrefetchDistance, rows.size() - 1)];
      PrefetchBytes(later.data(), later.size());
      return strings[index];
    });
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    const char* value = rows[index]->GetFixedCells();
    if (value == nullptr || (is_nullable && schema::TestBit(value, slot.position))) {
      output.MarkNull(first_row + index);
    }
  }
}

// Returns where the part of the key column at `position` starts, if that is the same in all keys.
std::optional<size_t> GetFixedKeyOffset(const schema::Schema& schema, size_t position) {
  size_t offset = 0;
  for (size_t earlier = 0; earlier < position; ++earlier) {
    const size_t width = schema.slot(schema.key_column_indexes()[earlier]).width;
    if (width == 0) return std::nullopt;
    offset += width;
  }
  return offset;
}

// The inverse of schema::AppendKeyPart() for `width` of at most eight bytes.
int64_t DecodeIntegerPart(const char* part, size_t width) {
  constexpr uint64_t kSignBit = uint64_t{1} << 63;
  uint64_t bits = 0;
  if (width == sizeof(bits)) {
    bits = LoadFixed<uint64_t>(part);
  } else if (width == sizeof(uint32_t)) {
    bits = LoadFixed<uint32_t>(part);
  } else {
    std::memcpy(&bits, part, width);
  }
  return static_cast<int64_t>(__builtin_bswap64(bits) ^ kSignBit) >> (64 - 8 * width);
}

void TransposeKeyColumn(const schema::Schema& schema, size_t column_index, VersionSpan rows,
                        ColumnVector& output) {
  const schema::ColumnSlot slot = schema.slot(column_index);
  const schema::TypeKind kind = schema.column(column_index).type.kind;
  const std::optional<size_t> offset = GetFixedKeyOffset(schema, slot.position);
  const auto get_address = [&](const Version& row) {
    return AddOffset(&row + 1, offset.value_or(0));
  };
  if (offset && slot.width != 0 && slot.width <= sizeof(int64_t)) {
    int64_t* values = output.ExtendIntegers(rows.size());
    VisitWithPrefetch(rows, get_address, [&](size_t index) {
      values[index] = DecodeIntegerPart(rows[index]->key().data() + *offset, slot.width);
    });
    return;
  }
  const bool is_last = slot.position + 1U == schema.key_column_indexes().size();
  schema::KeyParts parts;
  std::string scratch;
  VisitWithPrefetch(rows, get_address, [&](size_t index) {
    const std::string_view key = rows[index]->key();
    if (offset && is_last) {
      parts[slot.position] = key.substr(*offset);
    } else {
      schema::SplitKey(schema, key, parts);
    }
    const std::string_view cell = schema::DecodeKeyPart(kind, parts[slot.position], scratch);
    if (output.is_integer) {
      *output.ExtendIntegers(1) = ConvertCellToInteger(kind, cell);
    } else {
      output.AppendString(cell);
    }
  });
}

}  // namespace

void TransposeColumn(const schema::Schema& schema, size_t column_index, VersionSpan rows,
                     ColumnVector& output) {
  if (schema.slot(column_index).is_key) {
    TransposeKeyColumn(schema, column_index, rows, output);
  } else {
    TransposeValueColumn(schema, column_index, rows, output);
  }
}

size_t MeasureStringBytes(const schema::Schema& schema, size_t column_index, VersionSpan rows) {
  const schema::ColumnSlot slot = schema.slot(column_index);
  size_t byte_count = 0;
  for (const Version* row : rows) {
    byte_count += slot.is_key ? row->key_size : GetString(schema, slot, *row).size();
  }
  if (!slot.is_key) return byte_count;
  for (const uint32_t other_index : schema.key_column_indexes()) {
    if (other_index != column_index) byte_count -= rows.size() * schema.slot(other_index).width;
  }
  return byte_count;
}

void TransposeKeys(VersionSpan rows, ColumnVector& output) {
  VisitWithPrefetch(
      rows, [](const Version& row) { return &row; },
      [&](size_t index) { output.AppendString(rows[index]->key()); });
}

}  // namespace nyala::storage
