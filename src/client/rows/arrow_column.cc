#include "client/rows/arrow_column.h"

#include <array>
#include <cmath>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/check.h"
#include "base/coding.h"
#include "schema/row.h"

namespace nyala::client {
namespace {

using Kind = SourceValue::Kind;
using Layout = ArrowType::Layout;

constexpr size_t kViewBytes = 16;
constexpr size_t kMaxInlineViewBytes = 12;

struct KnownFormat {
  std::string_view format;  // A timestamp's is followed by its time zone.
  Layout layout;
  Kind kind;
  size_t width;
  TypeKind column_kind;
  bool has_cell_layout;
  int64_t nanos_per_unit = 1;
};

// The first format of each column kind is the one that is exported.
constexpr auto kKnownFormats = std::to_array<KnownFormat>({
    {"b", Layout::kBits, Kind::kBool, 0, TypeKind::kBool, false},
    {"c", Layout::kFixed, Kind::kExact, 1, TypeKind::kInt8, true},
    {"s", Layout::kFixed, Kind::kExact, 2, TypeKind::kInt16, true},
    {"i", Layout::kFixed, Kind::kExact, 4, TypeKind::kInt32, true},
    {"l", Layout::kFixed, Kind::kExact, 8, TypeKind::kInt64, true},
    {"C", Layout::kFixed, Kind::kExact, 1, TypeKind::kInt16, false},
    {"S", Layout::kFixed, Kind::kExact, 2, TypeKind::kInt32, false},
    {"I", Layout::kFixed, Kind::kExact, 4, TypeKind::kInt64, false},
    {"L", Layout::kFixed, Kind::kExact, 8, TypeKind::kInt64, false},
    {"f", Layout::kFixed, Kind::kFloat, 4, TypeKind::kFloat32, true},
    {"g", Layout::kFixed, Kind::kFloat, 8, TypeKind::kFloat64, true},
    {"u", Layout::kOffsets32, Kind::kBytes, 0, TypeKind::kString, true},
    {"U", Layout::kOffsets64, Kind::kBytes, 0, TypeKind::kString, true},
    {"vu", Layout::kViews, Kind::kBytes, 0, TypeKind::kString, true},
    {"z", Layout::kOffsets32, Kind::kBytes, 0, TypeKind::kBinary, true},
    {"Z", Layout::kOffsets64, Kind::kBytes, 0, TypeKind::kBinary, true},
    {"vz", Layout::kViews, Kind::kBytes, 0, TypeKind::kBinary, true},
    {"tdD", Layout::kFixed, Kind::kInstant, 4, TypeKind::kDate, true, SourceValue::kNanosPerDay},
    {"tdm", Layout::kFixed, Kind::kInstant, 8, TypeKind::kDate, false, 1'000'000},
    {"tsu:", Layout::kFixed, Kind::kInstant, 8, TypeKind::kTimestamp, true, 1000},
    {"tss:", Layout::kFixed, Kind::kInstant, 8, TypeKind::kTimestamp, false, 1'000'000'000},
    {"tsm:", Layout::kFixed, Kind::kInstant, 8, TypeKind::kTimestamp, false, 1'000'000},
    {"tsn:", Layout::kFixed, Kind::kInstant, 8, TypeKind::kTimestamp, false, 1},
});

// Parses "precision,scale" or "precision,scale,bit width".
bool ParseDecimal(const std::string& parameters, ArrowType& type) {
  const std::vector<std::string> parts = absl::StrSplit(parameters, ',');
  int precision = 0;
  size_t bit_width = 128;
  if (parts.size() < 2 || !absl::SimpleAtoi(parts[0], &precision) ||
      !absl::SimpleAtoi(parts[1], &type.scale) ||
      (parts.size() > 2 && !absl::SimpleAtoi(parts[2], &bit_width))) {
    return false;
  }
  type.width = bit_width / 8;
  if (type.scale >= 0 && type.scale <= precision && precision <= schema::kMaxDecimalPrecision) {
    type.column_type = DataType{TypeKind::kDecimal128, static_cast<uint8_t>(precision),
                                static_cast<uint8_t>(type.scale)};
    type.has_cell_layout = bit_width == 128;
  }
  return bit_width == 32 || bit_width == 64 || bit_width == 128;
}

schema::Int128 LoadInteger(std::string_view bytes, bool is_unsigned) {
  schema::Int128 number = !is_unsigned && static_cast<int8_t>(bytes.back()) < 0 ? -1 : 0;
  std::memcpy(&number, bytes.data(), bytes.size());
  return number;
}

}  // namespace

absl::StatusOr<ArrowType> ArrowType::Parse(std::string_view format) {
  ArrowType type{.format = std::string(format)};
  for (const KnownFormat& known : kKnownFormats) {
    const bool has_zone = known.column_kind == TypeKind::kTimestamp;
    if (has_zone ? !format.starts_with(known.format) : format != known.format) continue;
    type.layout = known.layout;
    type.kind = known.kind;
    type.width = known.width;
    type.is_unsigned = known.kind == Kind::kExact && !known.has_cell_layout;
    type.nanos_per_unit = known.nanos_per_unit;
    type.column_type =
        DataType{.kind = known.column_kind, .time_zone = type.format.substr(known.format.size())};
    type.has_cell_layout = known.has_cell_layout;
    return type;
  }
  if (format == "n") {
    type.layout = Layout::kNull;
    return type;
  }
  if (format.starts_with("d:") && ParseDecimal(type.format.substr(2), type)) return type;
  if (format.starts_with("w:") && absl::SimpleAtoi(type.format.substr(2), &type.width)) {
    type.kind = Kind::kBytes;
    type.column_type = DataType{TypeKind::kBinary};
    type.has_cell_layout = true;
    return type;
  }
  return absl::InvalidArgumentError(absl::StrCat(
      "the Arrow type with format '", type.format,
      "' is not supported; use a bool, integer, float32, float64, string, binary, date, timestamp "
      "or decimal128 type"));
}

std::string GetArrowFormat(const DataType& type) {
  for (const KnownFormat& known : kKnownFormats) {
    if (known.column_kind == type.kind) return std::string(known.format) + type.time_zone;
  }
  return absl::StrCat("d:", type.precision, ",", type.scale);
}

absl::StatusOr<ArrowField> ArrowField::Parse(const ArrowSchema& schema) {
  ArrowField field;
  NYALA_ASSIGN_OR_RETURN(field.type, ArrowType::Parse(schema.format));
  if (schema.dictionary == nullptr) return field;
  if (field.type.kind != Kind::kExact || field.type.layout != Layout::kFixed ||
      schema.dictionary->dictionary != nullptr) {
    return absl::InvalidArgumentError("this dictionary encoding is not supported");
  }
  field.index_type = std::move(field.type);
  NYALA_ASSIGN_OR_RETURN(field.type, ArrowType::Parse(schema.dictionary->format));
  return field;
}

absl::StatusOr<ArrowBuffers> ArrowBuffers::Create(const ArrowType& type, const ArrowArray& array,
                                                  int64_t parent_offset, int64_t length) {
  ArrowBuffers buffers;
  buffers.offset = array.offset + parent_offset;
  buffers.length = length;
  if (type.layout == Layout::kNull) return buffers;
  const bool has_offsets = type.layout != Layout::kFixed && type.layout != Layout::kBits;
  if (array.n_buffers < (has_offsets ? 3 : 2) || array.length < parent_offset + length) {
    return absl::InvalidArgumentError(
        absl::StrCat("the Arrow array does not fit its format '", type.format, "'"));
  }
  if (array.null_count != 0) buffers.validity = static_cast<const uint8_t*>(array.buffers[0]);
  if (has_offsets) buffers.offsets = array.buffers[1];
  buffers.values = static_cast<const char*>(array.buffers[has_offsets ? 2 : 1]);
  buffers.view_buffers = array.buffers + 2;
  return buffers;
}

std::string_view ArrowBuffers::GetUncommonBytes(const ArrowType& type, size_t buffer_index) const {
  if (type.layout == Layout::kOffsets64) {
    const auto* starts = static_cast<const int64_t*>(offsets) + buffer_index;
    return {values + starts[0], static_cast<size_t>(starts[1] - starts[0])};
  }
  // A view is its size, then either the contents or a prefix, a buffer index and an offset.
  const char* view = static_cast<const char*>(offsets) + buffer_index * kViewBytes;
  const size_t size = LoadFixed<uint32_t>(view);
  if (size <= kMaxInlineViewBytes) return {view + 4, size};
  const auto* buffer = static_cast<const char*>(view_buffers[LoadFixed<uint32_t>(view + 8)]);
  return {buffer + LoadFixed<uint32_t>(view + 12), size};
}

SourceValue ArrowBuffers::GetValue(const ArrowType& type, size_t index) const {
  SourceValue value{.kind = type.kind, .scale = type.scale};
  if (type.kind == Kind::kBool) {
    value.number = schema::TestBit(values, offset + index) ? 1 : 0;
    return value;
  }
  value.bytes = GetBytes(type, index);
  if (type.kind == Kind::kFloat) {
    value.floating_point = type.width == sizeof(float) ? LoadFixed<float>(value.bytes.data())
                                                       : LoadFixed<double>(value.bytes.data());
  } else if (type.kind != Kind::kBytes) {
    value.number = LoadInteger(value.bytes, type.is_unsigned) * type.nanos_per_unit;
  }
  return value;
}

}  // namespace nyala::client
