// Column types, and the two forms of a value: Cell (physical bytes) and Value (owning, typed).
#pragma once

#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>
#include <variant>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "base/units.h"

namespace nyala::schema {

__extension__ using Int128 = __int128;

inline constexpr size_t kMaxCellBytes = 16 * kMiB;
inline constexpr uint8_t kMaxDecimalPrecision = 38;

// The numbers are part of the stored formats.
enum class TypeKind : uint8_t {
  kBool = 1,  // One byte, 0 or 1.
  kInt8 = 2,
  kInt16 = 3,
  kInt32 = 4,
  kInt64 = 5,
  kFloat32 = 6,
  kFloat64 = 7,
  kString = 8,  // Valid UTF-8.
  kBinary = 9,
  kDate = 10,        // int32 days since the Unix epoch.
  kTimestamp = 11,   // int64 microseconds since the Unix epoch.
  kDecimal128 = 12,  // The unscaled Int128.
};

struct DataType {
  TypeKind kind = TypeKind::kInt64;
  uint8_t precision = 0;  // kDecimal128 only.
  uint8_t scale = 0;      // kDecimal128 only.
  std::string time_zone;  // kTimestamp only. Empty for none.

  friend bool operator==(const DataType&, const DataType&) = default;
};

// The size of a cell of `kind`, or 0 for kString and kBinary.
constexpr size_t GetFixedWidth(TypeKind kind) {
  switch (kind) {
    case TypeKind::kBool:
    case TypeKind::kInt8:
      return 1;
    case TypeKind::kInt16:
      return 2;
    case TypeKind::kInt32:
    case TypeKind::kFloat32:
    case TypeKind::kDate:
      return 4;
    case TypeKind::kInt64:
    case TypeKind::kFloat64:
    case TypeKind::kTimestamp:
      return 8;
    case TypeKind::kDecimal128:
      return 16;
    case TypeKind::kString:
    case TypeKind::kBinary:
      break;
  }
  return 0;
}

constexpr bool IsInteger(TypeKind kind) {
  return kind >= TypeKind::kInt8 && kind <= TypeKind::kInt64;
}
constexpr bool IsFloatingPoint(TypeKind kind) {
  return kind == TypeKind::kFloat32 || kind == TypeKind::kFloat64;
}

// Whether ValidateCell() can reject a cell that has the right size.
constexpr bool HasInvalidCells(TypeKind kind) {
  return kind == TypeKind::kString || kind == TypeKind::kBool || kind == TypeKind::kDecimal128;
}

// Calls `visitor` with a default value of the physical type of `kind`: int8_t (also for kBool),
// int16_t, int32_t, int64_t, Int128, float, double or std::string_view.
template <typename Visitor>
decltype(auto) VisitPhysicalType(TypeKind kind, Visitor&& visitor) {
  if (kind == TypeKind::kFloat32) return visitor(float{});
  if (kind == TypeKind::kFloat64) return visitor(double{});
  switch (GetFixedWidth(kind)) {
    case 1:
      return visitor(int8_t{});
    case 2:
      return visitor(int16_t{});
    case 4:
      return visitor(int32_t{});
    case 8:
      return visitor(int64_t{});
    case 16:
      return visitor(Int128{});
    default:
      return visitor(std::string_view{});
  }
}

// One column of one row, not owned. The bytes are little-endian and GetFixedWidth() long, or the
// contents of a string. They may be unaligned.
struct Cell {
  enum class State : uint8_t { kAbsent, kNull, kValue };  // kAbsent: left out of a write.

  static constexpr Cell MakeNull() { return {{}, State::kNull}; }
  static constexpr Cell FromBytes(std::string_view bytes) { return {bytes, State::kValue}; }

  bool is_absent() const { return state == State::kAbsent; }
  bool is_null() const { return state == State::kNull; }
  bool has_value() const { return state == State::kValue; }

  std::string_view bytes;
  State state = State::kAbsent;
};

// std::monostate is null. int64_t serves the integers, kDate and kTimestamp; double both
// floating-point types; std::string kString and kBinary; Int128 kDecimal128.
struct Value : std::variant<std::monostate, bool, int64_t, double, std::string, Int128> {
  using variant::variant;

  // The base class would find an int ambiguous between int64_t and Int128.
  template <std::same_as<int> Integer>
  Value(Integer number) : variant(int64_t{number}) {}  // NOLINT(google-explicit-constructor)
};

absl::Status ValidateType(const DataType& type);

// Such as "int32", "timestamp[UTC]" or "decimal128(12, 2)".
std::string FormatType(const DataType& type);

// Checks the size, UTF-8, the range of a bool and the precision of a decimal.
absl::Status ValidateCell(const DataType& type, std::string_view bytes);

// Returns the bytes of a cell. Gives InvalidArgument if `value` is null, has another type or is out
// of range. An int64_t is also accepted for a floating-point type.
absl::StatusOr<std::string> EncodeCell(const DataType& type, const Value& value);
Value DecodeCell(TypeKind kind, Cell cell);

// Negative, zero or positive. Floating-point cells have a total order here, in which -0.0 equals
// 0.0 and NaN is above everything else.
int CompareCells(TypeKind kind, std::string_view left, std::string_view right);

bool IsValidUtf8(std::string_view bytes);

}  // namespace nyala::schema
