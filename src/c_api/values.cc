#include "c_api/values.h"

#include "absl/strings/str_cat.h"
#include "client/rows/row_encoder.h"
#include "client/rows/value_conversion.h"

namespace nyala::c_api {
namespace {

using client::SourceValue;

static_assert(kNyalaBool == static_cast<int>(TypeKind::kBool) &&
              kNyalaDecimal == static_cast<int>(TypeKind::kDecimal128));

bool HasBytes(const NyalaValue& value) {
  return value.type == kNyalaString || value.type == kNyalaBinary || value.type == kNyalaDecimal ||
         value.type == kNyalaUnrepresentable;
}

absl::StatusOr<SourceValue> ReadValue(const NyalaValue& value) {
  using Kind = SourceValue::Kind;
  switch (value.type) {
    case kNyalaBool:
      return SourceValue{Kind::kBool, value.integer != 0 ? 1 : 0};
    case kNyalaInt8:
    case kNyalaInt16:
    case kNyalaInt32:
    case kNyalaInt64:
      return SourceValue{Kind::kExact, value.integer};
    case kNyalaFloat32:
    case kNyalaFloat64:
      return SourceValue{.kind = Kind::kFloat, .floating_point = value.real};
    case kNyalaString:
    case kNyalaBinary:
      return SourceValue{.kind = Kind::kBytes, .bytes = {value.bytes, value.size}};
    case kNyalaDate:
      return SourceValue{Kind::kInstant, schema::Int128{value.integer} * SourceValue::kNanosPerDay};
    case kNyalaTimestamp:
    case kNyalaInstant:
      return SourceValue{Kind::kInstant,
                         schema::Int128{value.integer} * SourceValue::kNanosPerMicro};
    case kNyalaDecimal:
      if (value.size != sizeof(schema::Int128) || value.scale < 0 ||
          value.scale > schema::kMaxDecimalPrecision) {
        return absl::InvalidArgumentError("a decimal must have 16 bytes and a scale from 0 to 38");
      }
      return SourceValue{Kind::kExact, LoadFixed<schema::Int128>(value.bytes), value.scale};
    case kNyalaUnrepresentable:
      return absl::InvalidArgumentError({value.bytes, value.size});
    default:
      return absl::InvalidArgumentError(absl::StrCat(value.type, " is not a NyalaType"));
  }
}

// The cell's bytes lie in `storage` or in `value`.
absl::StatusOr<schema::Cell> ConvertToCell(const NyalaValue& value, const DataType& type,
                                           client::CellStorage& storage) {
  if (value.type == kNyalaNull) return schema::Cell::MakeNull();
  NYALA_ASSIGN_OR_RETURN(const SourceValue source, ReadValue(value));
  const bool is_instant = value.type == kNyalaInstant;
  if (!IsConvertible(source.kind, type.kind) || is_instant == type.time_zone.empty()) {
    const DataType source_type =
        is_instant ? DataType{.kind = TypeKind::kTimestamp, .time_zone = "UTC"}
                   : DataType{static_cast<TypeKind>(value.type), schema::kMaxDecimalPrecision,
                              static_cast<uint8_t>(value.scale)};
    return absl::InvalidArgumentError(absl::StrCat("its type is ", schema::FormatType(type),
                                                   ", but the value has ",
                                                   schema::FormatType(source_type)));
  }
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ConvertValue(source, type, storage));
  return schema::Cell::FromBytes(bytes);
}

// The common cases, in which the value already holds the cell's bytes.
bool ReadCellDirectly(const NyalaValue& value, TypeKind kind, schema::Cell& cell) {
  if ((value.type == kNyalaString || value.type == kNyalaBinary) &&
      schema::GetFixedWidth(kind) == 0) {
    cell = schema::Cell::FromBytes({value.bytes, value.size});
    return true;
  }
  cell = schema::Cell::FromBytes({reinterpret_cast<const char*>(&value.integer), sizeof(int64_t)});
  return value.type == static_cast<int>(kind) &&
         (kind == TypeKind::kInt64 || kind == TypeKind::kFloat64);
}

class ValueRowSource final : public client::RowSource {
 public:
  ValueRowSource(std::vector<std::string> names, std::span<const NyalaValue> values)
      : names_(std::move(names)), values_(values.begin(), values.end()) {
    size_t byte_count = 0;
    for (const NyalaValue& value : values_) byte_count += HasBytes(value) ? value.size : 0;
    bytes_.reserve(byte_count);
    for (NyalaValue& value : values_) {
      if (!HasBytes(value)) continue;
      bytes_.append(std::exchange(value.bytes, bytes_.data() + bytes_.size()), value.size);
    }
  }

  size_t GetRowCount() const override { return values_.size() / names_.size(); }
  const std::vector<std::string>& GetColumnNames() const override { return names_; }
  size_t EstimateStringBytes() const override { return bytes_.size(); }

  // Each value is checked by itself.
  absl::Status CheckColumnType(size_t /*source_index*/, const Column& /*column*/) const override {
    return absl::OkStatus();
  }

  void EmitRows(client::RowEncoder& encoder) const override {
    std::vector<client::CellStorage> storage(names_.size());
    for (size_t start = 0; start < values_.size(); start += names_.size()) {
      absl::Status status;
      for (const auto& [index, column, cell] : encoder.bindings()) {
        if (ReadCellDirectly(values_[start + index], column->type.kind, *cell)) continue;
        const absl::StatusOr<schema::Cell> result =
            ConvertToCell(values_[start + index], column->type, storage[index]);
        if (result.ok()) {
          *cell = *result;
        } else {
          status.Update(schema::MakeColumnError(*column, result.status().message()));
        }
      }
      status.ok() ? encoder.AddRow() : encoder.AddInvalidRow(status);
    }
  }

 private:
  const std::vector<std::string> names_;
  std::vector<NyalaValue> values_;
  std::string bytes_;
};

}  // namespace

absl::StatusOr<Value> ImportValue(const NyalaValue& value, const Column& column) {
  client::CellStorage storage;
  const absl::StatusOr<schema::Cell> cell = ConvertToCell(value, column.type, storage);
  if (!cell.ok()) return schema::MakeColumnError(column, cell.status().message());
  return schema::DecodeCell(column.type.kind, *cell);
}

absl::StatusOr<std::vector<Value>> ImportValues(const NyalaList* list,
                                                const std::vector<Column>& columns) {
  if (GetValues(list).size() > columns.size()) {
    return absl::InvalidArgumentError(absl::StrCat("a key or a range bound has ", list->count,
                                                   " values for ", columns.size(), " columns"));
  }
  std::vector<Value> values;
  for (const NyalaValue& value : GetValues(list)) {
    NYALA_ASSIGN_OR_RETURN(Value imported, ImportValue(value, columns[values.size()]));
    values.push_back(std::move(imported));
  }
  return values;
}

std::vector<Column> SelectColumns(const schema::Schema& schema,
                                  const std::vector<uint32_t>& indexes) {
  std::vector<Column> columns;
  columns.reserve(indexes.size());
  for (const uint32_t index : indexes) columns.push_back(schema.column(index));
  return columns;
}

absl::StatusOr<RowBatch> ImportRows(std::vector<std::string> column_names, const NyalaList* list) {
  const std::span<const NyalaValue> values = GetValues(list);
  if (column_names.empty() || values.size() % column_names.size() != 0) {
    return absl::InvalidArgumentError(absl::StrCat(values.size(), " values are not whole rows of ",
                                                   column_names.size(), " columns"));
  }
  return RowBatch(std::make_shared<ValueRowSource>(std::move(column_names), values));
}

void OwnedList::AppendValue(const DataType& type, Value value) {
  NyalaValue& output = values_.emplace_back();
  values = values_.data();
  count = values_.size();
  if (std::holds_alternative<std::monostate>(value)) return;
  output.type = type.time_zone.empty() ? static_cast<int32_t>(type.kind) : kNyalaInstant;
  output.scale = type.scale;
  if (type.kind == TypeKind::kDecimal128) value = *schema::EncodeCell(type, value);
  if (auto* bytes = std::get_if<std::string>(&value)) {
    output.size = bytes->size();
    output.bytes = strings_.emplace_back(std::move(*bytes)).data();
  } else if (const auto* real = std::get_if<double>(&value)) {
    output.real = *real;
  } else if (const auto* flag = std::get_if<bool>(&value)) {
    output.integer = *flag ? 1 : 0;
  } else {
    output.integer = std::get<int64_t>(value);
  }
}

extern "C" void NyalaFreeList(NyalaList* list) { FreeHandle(static_cast<OwnedList*>(list)); }

}  // namespace nyala::c_api
