#include "unit/schema/generators.h"

#include <limits>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"

namespace nyala::schema {
namespace {

template <typename T>
T ChooseElement(std::initializer_list<T> elements) {
  return std::data(elements)[GenerateIndex(elements.size())];
}

}  // namespace

size_t GenerateIndex(size_t bound) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(0, bound));
}

DataType GenerateType(bool is_key) {
  DataType type{static_cast<TypeKind>(1 + GenerateIndex(12))};
  if (is_key && IsFloatingPoint(type.kind)) type.kind = TypeKind::kBinary;
  if (type.kind == TypeKind::kDecimal128) type = {type.kind, kMaxDecimalPrecision, 2};
  if (type.kind == TypeKind::kTimestamp) type.time_zone = ChooseElement({"", "Europe/Paris"});
  return type;
}

Value GenerateValue(const DataType& type) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  if (type.kind == TypeKind::kBool) return GenerateIndex(2) == 1;
  if (IsFloatingPoint(type.kind)) {
    return ChooseElement(
        {-kInfinity, -1.5, -0.0, 0.0, 2.25, kInfinity, std::numeric_limits<double>::quiet_NaN()});
  }
  if (type.kind == TypeKind::kDecimal128) {
    return ChooseElement<Int128>({-(Int128{1} << 120), -256, -1, 0, 1, 255, Int128{1} << 64});
  }
  const size_t width = GetFixedWidth(type.kind);
  if (width != 0) {
    const int64_t maximum = std::numeric_limits<int64_t>::max() >> (64 - 8 * width);
    return ChooseElement<int64_t>({-maximum - 1, -maximum, -1, 0, 1, maximum / 3, maximum});
  }
  const char* high_character = type.kind == TypeKind::kString ? "\u00e9" : "\xff";
  std::string text;
  for (size_t length = GenerateIndex(4); length > 0; --length) {
    text += ChooseElement<std::string>({std::string(1, '\0'), "\1", "a", high_character});
  }
  return text;
}

Column GenerateColumn(std::string name, bool is_key) {
  Column column{std::move(name), GenerateType(is_key), GenerateIndex(2) == 1};
  if (!is_key && GenerateIndex(2) == 1) {
    column.default_bytes = *EncodeCell(column.type, GenerateValue(column.type));
  }
  return column;
}

SchemaRef GenerateSchema() {
  const size_t key_count = 1 + GenerateIndex(3);
  const size_t column_count = key_count + GenerateIndex(11);
  std::vector<Column> columns;
  std::vector<std::string> primary_key;
  for (size_t index = 0; index < column_count; ++index) {
    const Column column = GenerateColumn(absl::StrCat("column", index), index < key_count);
    if (index < key_count) primary_key.push_back(column.name);
    columns.insert(columns.begin() + static_cast<ptrdiff_t>(GenerateIndex(index + 1)), column);
  }
  return *Schema::Create(columns, primary_key);
}

std::vector<Value> GenerateRow(const Schema& schema) {
  std::vector<Value> row;
  for (const Column& column : schema.columns()) {
    const bool is_null = column.is_nullable && GenerateIndex(3) == 0;
    row.push_back(is_null ? Value() : GenerateValue(column.type));
  }
  return row;
}

void SetValues(const std::vector<Value>& row, RowBuilder& builder) {
  for (size_t index = 0; index < row.size(); ++index) {
    RC_ASSERT(builder.SetValue(index, row[index]).ok());
  }
}

std::vector<std::string> FormatRow(const Schema& schema, const std::vector<Value>& row) {
  std::vector<std::string> cells;
  cells.reserve(row.size());
  for (size_t index = 0; index < row.size(); ++index) {
    cells.push_back(
        std::holds_alternative<std::monostate>(row[index])
            ? "null"
            : absl::BytesToHexString(*EncodeCell(schema.column(index).type, row[index])));
  }
  return cells;
}

}  // namespace nyala::schema
