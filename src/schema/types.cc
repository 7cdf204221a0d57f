#include "schema/types.h"

#include <array>
#include <cmath>
#include <limits>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "base/coding.h"

namespace nyala::schema {
namespace {

constexpr size_t kMaxTimeZoneBytes = 256;

constexpr auto kPowersOfTen = [] {
  std::array<Int128, kMaxDecimalPrecision + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

template <typename T>
std::string EncodeFixed(T value) {
  std::string bytes;
  AppendFixed(bytes, value);
  return bytes;
}

absl::StatusOr<std::string> EncodeInteger(const DataType& type, int64_t value) {
  const size_t width = GetFixedWidth(type.kind);
  const int64_t maximum = std::numeric_limits<int64_t>::max() >> (64 - 8 * width);
  if (value > maximum || value < -maximum - 1) {
    return absl::InvalidArgumentError(
        absl::StrCat("value ", value, " is out of range for ", FormatType(type)));
  }
  return EncodeFixed(value).substr(0, width);
}

absl::StatusOr<std::string> EncodeFloatingPoint(const DataType& type, double value) {
  if (type.kind == TypeKind::kFloat64) return EncodeFixed(value);
  const auto narrowed = static_cast<float>(value);
  if (std::isinf(narrowed) && !std::isinf(value)) {
    return absl::InvalidArgumentError(
        absl::StrCat("value ", value, " is out of range for float32"));
  }
  return EncodeFixed(narrowed);
}

absl::StatusOr<std::string> EncodeUnvalidatedCell(const DataType& type, const Value& value) {
  const TypeKind kind = type.kind;
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    if (IsFloatingPoint(kind)) return EncodeFloatingPoint(type, static_cast<double>(*integer));
    if (IsInteger(kind) || kind == TypeKind::kDate || kind == TypeKind::kTimestamp) {
      return EncodeInteger(type, *integer);
    }
  } else if (const auto* boolean = std::get_if<bool>(&value)) {
    if (kind == TypeKind::kBool) return EncodeFixed<uint8_t>(*boolean ? 1 : 0);
  } else if (const auto* number = std::get_if<double>(&value)) {
    if (IsFloatingPoint(kind)) return EncodeFloatingPoint(type, *number);
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    if (GetFixedWidth(kind) == 0) return *text;
  } else if (const auto* decimal = std::get_if<Int128>(&value)) {
    if (kind == TypeKind::kDecimal128) return EncodeFixed(*decimal);
  }
  constexpr std::array kValueNames = {
      "null", "a bool", "an integer", "a floating-point number", "a string", "a decimal"};
  return absl::InvalidArgumentError(absl::StrCat("expected a value of type ", FormatType(type),
                                                 ", but got ", kValueNames[value.index()]));
}

// Returns the length of the multi-byte sequence at the start of `bytes`, or 0 if it is invalid.
// See table 3-7 of the Unicode Standard.
size_t GetUtf8SequenceLength(std::string_view bytes) {
  const auto lead = static_cast<uint8_t>(bytes[0]);
  if (lead < 0xc2 || lead > 0xf4) return 0;
  const size_t length = 2 + size_t{lead >= 0xe0} + size_t{lead >= 0xf0};
  if (bytes.size() < length) return 0;
  const auto second = static_cast<uint8_t>(bytes[1]);
  const bool is_overlong = (lead == 0xe0 && second < 0xa0) || (lead == 0xf0 && second < 0x90);
  const bool is_surrogate = lead == 0xed && second > 0x9f;
  const bool is_too_high = lead == 0xf4 && second > 0x8f;
  if (is_overlong || is_surrogate || is_too_high) return 0;
  for (size_t index = 1; index < length; ++index) {
    if ((static_cast<uint8_t>(bytes[index]) & 0xc0) != 0x80) return 0;
  }
  return length;
}

bool IsAscii(std::string_view bytes) {
  uint64_t bits = 0;
  if (bytes.size() < sizeof(bits)) {
    for (const char byte : bytes) bits |= static_cast<uint8_t>(byte);
  } else {
    const char* last = bytes.data() + bytes.size() - sizeof(bits);
    const char* next = bytes.data();
    for (; last - next >= 24; next += 32) {
      bits |= LoadFixed<uint64_t>(next) | LoadFixed<uint64_t>(next + 8) |
              LoadFixed<uint64_t>(next + 16) | LoadFixed<uint64_t>(next + 24);
    }
    for (; next < last; next += sizeof(bits)) bits |= LoadFixed<uint64_t>(next);
    bits |= LoadFixed<uint64_t>(last);
  }
  return (bits & 0x8080808080808080) == 0;
}

}  // namespace

bool IsValidUtf8(std::string_view bytes) {
  if (IsAscii(bytes)) return true;
  while (!bytes.empty()) {
    const size_t length = static_cast<uint8_t>(bytes[0]) < 0x80 ? 1 : GetUtf8SequenceLength(bytes);
    if (length == 0) return false;
    bytes.remove_prefix(length);
  }
  return true;
}

absl::Status ValidateType(const DataType& type) {
  if (type.kind < TypeKind::kBool || type.kind > TypeKind::kDecimal128) {
    return absl::InvalidArgumentError(absl::StrCat("unknown type ", static_cast<int>(type.kind)));
  }
  if (type.kind == TypeKind::kDecimal128) {
    if (type.precision < 1 || type.precision > kMaxDecimalPrecision ||
        type.scale > type.precision) {
      return absl::InvalidArgumentError(
          absl::StrCat(FormatType(type),
                       " needs a precision from 1 to 38, and a scale from 0 to the precision"));
    }
  } else if (type.precision != 0 || type.scale != 0) {
    return absl::InvalidArgumentError("only decimal128 has a precision and a scale");
  }
  if (!type.time_zone.empty() && type.kind != TypeKind::kTimestamp) {
    return absl::InvalidArgumentError("only timestamp has a time zone");
  }
  if (type.time_zone.size() > kMaxTimeZoneBytes || !IsValidUtf8(type.time_zone)) {
    return absl::InvalidArgumentError(
        absl::StrCat("a time zone must be UTF-8 of at most ", kMaxTimeZoneBytes, " bytes"));
  }
  return absl::OkStatus();
}

std::string FormatType(const DataType& type) {
  constexpr std::array kNames = {"unknown", "bool",      "int8",      "int16",  "int32",
                                 "int64",   "float32",   "float64",   "string", "binary",
                                 "date",    "timestamp", "decimal128"};
  const auto index = static_cast<size_t>(type.kind);
  std::string name = kNames[index < kNames.size() ? index : 0];
  if (type.kind == TypeKind::kDecimal128) {
    absl::StrAppend(&name, "(", int{type.precision}, ", ", int{type.scale}, ")");
  } else if (!type.time_zone.empty()) {
    absl::StrAppend(&name, "[", type.time_zone, "]");
  }
  return name;
}

absl::Status ValidateCell(const DataType& type, std::string_view bytes) {
  const size_t width = GetFixedWidth(type.kind);
  if (width != 0 && bytes.size() != width) {
    return absl::InvalidArgumentError(absl::StrCat("a value of type ", FormatType(type), " has ",
                                                   width, " bytes, not ", bytes.size()));
  }
  if (bytes.size() > kMaxCellBytes) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the value has ", bytes.size(), " bytes, more than the limit of ", kMaxCellBytes));
  }
  if (type.kind == TypeKind::kString && !IsValidUtf8(bytes)) {
    return absl::InvalidArgumentError("the value is not valid UTF-8");
  }
  if (type.kind == TypeKind::kBool && static_cast<uint8_t>(bytes[0]) > 1) {
    return absl::InvalidArgumentError("a bool must be 0 or 1");
  }
  if (type.kind == TypeKind::kDecimal128) {
    const auto value = LoadFixed<Int128>(bytes.data());
    if (value >= kPowersOfTen[type.precision] || value <= -kPowersOfTen[type.precision]) {
      return absl::InvalidArgumentError(
          absl::StrCat("the value has too many digits for ", FormatType(type)));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> EncodeCell(const DataType& type, const Value& value) {
  NYALA_RETURN_IF_ERROR(ValidateType(type));
  NYALA_ASSIGN_OR_RETURN(std::string bytes, EncodeUnvalidatedCell(type, value));
  NYALA_RETURN_IF_ERROR(ValidateCell(type, bytes));
  return bytes;
}

Value DecodeCell(TypeKind kind, Cell cell) {
  if (!cell.has_value()) return {};
  if (kind == TypeKind::kBool) return cell.bytes[0] != 0;
  return VisitPhysicalType(kind, [&]<typename T>(T) -> Value {
    if constexpr (std::is_same_v<T, std::string_view>) {
      return std::string(cell.bytes);
    } else if constexpr (std::is_same_v<T, Int128>) {
      return LoadFixed<T>(cell.bytes.data());
    } else if constexpr (std::is_floating_point_v<T>) {
      return double{LoadFixed<T>(cell.bytes.data())};
    } else {
      return int64_t{LoadFixed<T>(cell.bytes.data())};
    }
  });
}

int CompareCells(TypeKind kind, std::string_view left, std::string_view right) {
  return VisitPhysicalType(kind, [&]<typename T>(T) {
    if constexpr (std::is_same_v<T, std::string_view>) {
      return left.compare(right);
    } else {
      const auto left_value = LoadFixed<T>(left.data());
      const auto right_value = LoadFixed<T>(right.data());
      if constexpr (std::is_floating_point_v<T>) {
        if (std::isnan(left_value) || std::isnan(right_value)) {
          return int{std::isnan(left_value)} - int{std::isnan(right_value)};
        }
      }
      return int{left_value > right_value} - int{left_value < right_value};
    }
  });
}

}  // namespace nyala::schema
