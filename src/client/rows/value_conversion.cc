#include "client/rows/value_conversion.h"

#include <cmath>
#include <limits>
#include <optional>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/coding.h"
#include "schema/value_text.h"

namespace nyala::client {
namespace {

using schema::Int128;
using Kind = SourceValue::Kind;

constexpr double kMaxExactMagnitude = 1e38;  // Below the range of Int128.

// Returns the unscaled value at `scale`, unless that loses digits or overflows.
std::optional<Int128> Rescale(const SourceValue& value, int scale) {
  Int128 number = value.number;
  if (value.kind == Kind::kFloat) {
    const double real = value.floating_point;
    if (std::trunc(real) != real || std::abs(real) > kMaxExactMagnitude) return std::nullopt;
    number = static_cast<Int128>(real);
  }
  for (int current = value.scale; current < scale && number != 0; ++current) {
    if (__builtin_mul_overflow(number, 10, &number)) return std::nullopt;
  }
  for (int current = value.scale; current > scale && number != 0; --current) {
    if (number % 10 != 0) return std::nullopt;
    number /= 10;
  }
  return number;
}

std::optional<Int128> DivideExactly(Int128 number, int64_t divisor) {
  return number % divisor == 0 ? std::optional(number / divisor) : std::nullopt;
}

template <typename Float>
bool StoreFloat(const SourceValue& value, CellStorage& storage) {
  Float result = 0;
  if (value.kind == Kind::kFloat) {
    const double real = value.floating_point;
    if (std::isfinite(real) && std::abs(real) > std::numeric_limits<Float>::max()) return false;
    result = static_cast<Float>(real);
    if (result != real && !std::isnan(real)) return false;
  } else {
    const std::optional<Int128> number = Rescale(value, 0);
    if (!number) return false;
    result = static_cast<Float>(*number);
    if (std::abs(result) > kMaxExactMagnitude || static_cast<Int128>(result) != *number)
      return false;
  }
  StoreFixed(storage.data(), result);
  return true;
}

bool StoreInteger(std::optional<Int128> number, size_t width, CellStorage& storage) {
  if (!number) return false;
  const Int128 sign_bits = *number >> (8 * width - 1);
  StoreFixed(storage.data(), *number);
  return sign_bits == 0 || sign_bits == -1;
}

bool StoreCell(const SourceValue& value, const DataType& target, CellStorage& storage) {
  const size_t width = schema::GetFixedWidth(target.kind);
  switch (target.kind) {
    case TypeKind::kFloat32:
      return StoreFloat<float>(value, storage);
    case TypeKind::kFloat64:
      return StoreFloat<double>(value, storage);
    case TypeKind::kDate:
      return StoreInteger(DivideExactly(value.number, SourceValue::kNanosPerDay), width, storage);
    case TypeKind::kTimestamp:
      return StoreInteger(DivideExactly(value.number, SourceValue::kNanosPerMicro), width, storage);
    default:
      return StoreInteger(Rescale(value, target.scale), width, storage);
  }
}

std::string FormatValue(const SourceValue& value) {
  switch (value.kind) {
    case Kind::kBool:
      return value.number != 0 ? "true" : "false";
    case Kind::kExact:
      return schema::FormatDecimal(value.number, value.scale);
    case Kind::kFloat:
      return absl::StrFormat("%.17g", value.floating_point);
    case Kind::kInstant:
      return schema::FormatInstant(value.number);
    case Kind::kWideDecimal:
      return "a decimal of more than 38 digits";
    case Kind::kBytes:
      break;
  }
  return absl::StrCat("a string of ", value.bytes.size(), " bytes");
}

}  // namespace

SourceValue SourceValue::FromCell(const DataType& type, std::string_view bytes) {
  SourceValue value;
  schema::VisitPhysicalType(type.kind, [&]<typename T>(T /*unused*/) {
    if constexpr (std::is_same_v<T, std::string_view>) {
      value = {.kind = Kind::kBytes, .bytes = bytes};
    } else if constexpr (std::is_floating_point_v<T>) {
      value = {.kind = Kind::kFloat, .floating_point = LoadFixed<T>(bytes.data())};
    } else {
      value = {.kind = Kind::kExact, .number = LoadFixed<T>(bytes.data()), .scale = type.scale};
    }
  });
  if (type.kind == TypeKind::kBool) value.kind = Kind::kBool;
  if (type.kind == TypeKind::kDate || type.kind == TypeKind::kTimestamp) {
    value.kind = Kind::kInstant;
    value.number *= type.kind == TypeKind::kDate ? kNanosPerDay : kNanosPerMicro;
  }
  return value;
}

bool IsConvertible(Kind source, TypeKind target) {
  switch (target) {
    case TypeKind::kBool:
      return source == Kind::kBool;
    case TypeKind::kString:
    case TypeKind::kBinary:
      return source == Kind::kBytes;
    case TypeKind::kDate:
    case TypeKind::kTimestamp:
      return source == Kind::kInstant;
    default:
      return source == Kind::kExact || source == Kind::kFloat;
  }
}

bool AreZonesCompatible(std::string_view left, std::string_view right) {
  if (left.empty() == right.empty()) return true;
  const std::string_view zone = left.empty() ? right : left;
  return zone == "UTC" || zone == "Etc/UTC" || zone == "+00:00";
}

absl::StatusOr<std::string_view> ConvertValue(const SourceValue& value, const DataType& target,
                                              CellStorage& storage) {
  if (IsConvertible(value.kind, target.kind)) {
    if (value.kind == Kind::kBytes) return value.bytes;
    if (StoreCell(value, target, storage)) {
      return std::string_view(storage.data(), schema::GetFixedWidth(target.kind));
    }
  }
  return absl::InvalidArgumentError(absl::StrCat(
      FormatValue(value), " cannot be stored exactly as ", schema::FormatType(target)));
}

}  // namespace nyala::client
