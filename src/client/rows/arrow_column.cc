#include "client/rows/arrow_column.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>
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
    {"e", Layout::kFixed, Kind::kFloat, 2, TypeKind::kFloat32, false},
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

// The prefixes of the formats that no column can hold, with their names.
constexpr auto kUnsupportedFormats = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"+l", "list"},
    {"+L", "list"},
    {"+v", "list view"},
    {"+w", "fixed-size list"},
    {"+s", "struct"},
    {"+m", "map"},
    {"+u", "union"},
    {"tt", "time of day"},
    {"tD", "duration"},
    {"ti", "interval"},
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
  // A column's scale is from 0 to its precision, and Arrow's can be outside that range.
  const int64_t column_scale = std::max(type.scale, 0);
  const int64_t column_precision = std::max(column_scale, precision + column_scale - type.scale);
  if (column_precision <= schema::kMaxDecimalPrecision) {
    type.column_type = DataType{TypeKind::kDecimal128, static_cast<uint8_t>(column_precision),
                                static_cast<uint8_t>(column_scale)};
    type.has_cell_layout = bit_width == 128;
  }
  return bit_width == 32 || bit_width == 64 || bit_width == 128 || bit_width == 256;
}

// IEEE 754 binary16: a sign bit, 5 bits of exponent and 10 of fraction.
double DecodeFloat16(uint16_t bits) {
  const int exponent = (bits >> 10) & 0x1f;
  const int fraction = bits & 0x3ff;
  if (exponent == 0x1f && fraction != 0) return std::numeric_limits<double>::quiet_NaN();
  double magnitude = std::numeric_limits<double>::infinity();
  if (exponent != 0x1f)
    magnitude = std::ldexp(fraction + (exponent == 0 ? 0 : 0x400), std::max(exponent, 1) - 25);
  return (bits >> 15) != 0 ? -magnitude : magnitude;
}

double LoadFloat(std::string_view bytes) {
  if (bytes.size() == sizeof(uint16_t)) return DecodeFloat16(LoadFixed<uint16_t>(bytes.data()));
  return bytes.size() == sizeof(float) ? LoadFixed<float>(bytes.data())
                                       : LoadFixed<double>(bytes.data());
}

schema::Int128 LoadInteger(std::string_view bytes, bool is_unsigned) {
  schema::Int128 number = !is_unsigned && static_cast<int8_t>(bytes.back()) < 0 ? -1 : 0;
  std::memcpy(&number, bytes.data(), bytes.size());
  return number;
}

// Returns the index of the first run that ends after `logical_index`.
size_t FindRun(const ArrowType& type, const ArrowBuffers& run_ends, size_t logical_index) {
  size_t lower = 0;
  for (size_t upper = run_ends.length; lower < upper;) {
    const size_t middle = (lower + upper) / 2;
    if (run_ends.GetValue(type, middle).number > static_cast<schema::Int128>(logical_index)) {
      upper = middle;
    } else {
      lower = middle + 1;
    }
  }
  return lower;
}

// Returns an empty string for a type that is no extension.
std::string_view GetExtensionName(const ArrowSchema& schema) {
  const char* cursor = schema.metadata;
  if (cursor == nullptr) return {};
  const auto read_size = [&] {
    return LoadFixed<uint32_t>(std::exchange(cursor, cursor + sizeof(uint32_t)));
  };
  const auto read_string = [&] {
    const uint32_t size = read_size();
    return std::string_view(std::exchange(cursor, cursor + size), size);
  };
  for (uint32_t pair_count = read_size(); pair_count > 0; --pair_count) {
    const std::string_view key = read_string();
    const std::string_view value = read_string();
    if (key == "ARROW:extension:name") return value;
  }
  return {};
}

constexpr std::string_view kUuidExtensionName = "arrow.uuid";

// Storage of a fixed width may hold a code for the value, such as a period's number.
absl::Status CheckExtension(const ArrowSchema& schema, const ArrowType& storage_type) {
  const std::string_view name = GetExtensionName(schema);
  if (name.empty() || name == kUuidExtensionName || storage_type.layout != Layout::kFixed) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the Arrow extension type '", std::string(name),
                   "' is not supported; convert its values to a plain type"));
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
  std::string name = absl::StrCat("with the format string '", type.format, "'");
  for (const auto& [prefix, known_name] : kUnsupportedFormats) {
    if (format.starts_with(prefix)) name = known_name;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the Arrow type ", name,
                   " is not supported; use a bool, integer, float, string, binary, date, timestamp "
                   "or decimal type"));
}

std::string ArrowType::FormatName() const {
  if (is_unsigned) return absl::StrCat("uint", 8 * width);
  if (column_type) return schema::FormatType(*column_type);
  return layout == Layout::kNull ? "null" : "decimal of more than 38 digits";
}

std::string GetArrowFormat(const DataType& type) {
  for (const KnownFormat& known : kKnownFormats) {
    if (known.column_kind == type.kind) return std::string(known.format) + type.time_zone;
  }
  return absl::StrCat("d:", type.precision, ",", type.scale);
}

absl::StatusOr<ArrowField> ArrowField::Parse(const ArrowSchema& schema) {
  ArrowField field;
  const ArrowSchema* values = &schema;
  while (values->dictionary != nullptr || std::string_view(values->format) == "+r") {
    const bool is_dictionary = values->dictionary != nullptr;
    if (!is_dictionary && values->n_children != 2)
      return absl::InvalidArgumentError("a run-end encoded Arrow type must have two children");
    ArrowEncoding& encoding = field.encodings.emplace_back();
    encoding.kind = is_dictionary ? ArrowEncoding::Kind::kDictionary : ArrowEncoding::Kind::kRunEnd;
    NYALA_ASSIGN_OR_RETURN(
        encoding.index_type,
        ArrowType::Parse((is_dictionary ? values : values->children[0])->format));
    if (encoding.index_type.kind != Kind::kExact || encoding.index_type.layout != Layout::kFixed)
      return absl::InvalidArgumentError("dictionary indexes and run ends must be integers");
    values = is_dictionary ? values->dictionary : values->children[1];
  }
  NYALA_ASSIGN_OR_RETURN(field.type, ArrowType::Parse(values->format));
  NYALA_RETURN_IF_ERROR(CheckExtension(schema, field.type));
  NYALA_RETURN_IF_ERROR(CheckExtension(*values, field.type));
  field.is_uuid = GetExtensionName(*values) == kUuidExtensionName;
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
        absl::StrCat("the Arrow array does not have the buffers or the length of its type, ",
                     type.FormatName()));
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
    value.floating_point = LoadFloat(value.bytes);
  } else if (type.kind != Kind::kBytes) {
    constexpr size_t kLowBytes = sizeof(schema::Int128);
    value.number =
        LoadInteger(value.bytes.substr(0, kLowBytes), type.is_unsigned) * type.nanos_per_unit;
    if (type.width > kLowBytes &&
        LoadInteger(value.bytes.substr(kLowBytes), false) != value.number >> 127)
      value.kind = Kind::kWideDecimal;
  }
  return value;
}

absl::StatusOr<ArrowColumn> ArrowColumn::Create(const ArrowField& field, const ArrowArray& array,
                                                int64_t parent_offset, int64_t length) {
  ArrowColumn column;
  const ArrowArray* values = &array;
  for (const ArrowEncoding& encoding : field.encodings) {
    Indexes& indexes = column.indexes.emplace_back();
    if (encoding.kind == ArrowEncoding::Kind::kDictionary) {
      if (values->dictionary == nullptr)
        return absl::InvalidArgumentError("the dictionary is missing");
      NYALA_ASSIGN_OR_RETURN(indexes.buffers, ArrowBuffers::Create(encoding.index_type, *values,
                                                                   parent_offset, length));
      values = values->dictionary;
    } else {
      if (values->n_children != 2)
        return absl::InvalidArgumentError("the run ends or the run values are missing");
      const ArrowArray& run_ends = *values->children[0];
      NYALA_ASSIGN_OR_RETURN(
          indexes.buffers, ArrowBuffers::Create(encoding.index_type, run_ends, 0, run_ends.length));
      indexes.logical_offset = values->offset + parent_offset;
      values = values->children[1];
    }
    parent_offset = 0;
    length = values->length;
    indexes.value_count = length;
  }
  NYALA_ASSIGN_OR_RETURN(column.values,
                         ArrowBuffers::Create(field.type, *values, parent_offset, length));
  return column;
}

absl::StatusOr<std::optional<size_t>> ArrowColumn::ResolveIndex(const ArrowField& field,
                                                                size_t index) const {
  for (size_t level = 0; level < indexes.size(); ++level) {
    const ArrowEncoding& encoding = field.encodings[level];
    const ArrowBuffers& buffers = indexes[level].buffers;
    if (encoding.kind == ArrowEncoding::Kind::kRunEnd) {
      index = FindRun(encoding.index_type, buffers, indexes[level].logical_offset + index);
    } else if (buffers.IsNull(index)) {
      return std::nullopt;
    } else {
      index = static_cast<size_t>(buffers.GetValue(encoding.index_type, index).number);
    }
    if (index >= indexes[level].value_count)
      return absl::InvalidArgumentError("the dictionary index or the run is out of range");
  }
  return index;
}

}  // namespace nyala::client
