#include "unit/storage/random_data.h"

#include <algorithm>
#include <limits>

#include "absl/strings/str_cat.h"
#include "schema/schema_alteration.h"

namespace nyala::storage {
namespace {

using schema::TypeKind;

template <typename T>
std::string EncodeFixed(T value) {
  std::string bytes;
  AppendFixed(bytes, value);
  return bytes;
}

template <typename T>
T GenerateFloat(SeededRandom& random) {
  using Limits = std::numeric_limits<T>;
  const T magnitudes[] = {0,
                          1,
                          Limits::infinity(),
                          Limits::quiet_NaN(),
                          Limits::denorm_min(),
                          Limits::max(),
                          static_cast<T>(random.GenerateBelow(1000)) / 7};
  const T magnitude = random.ChooseElement(magnitudes);
  return random.GenerateBool() ? magnitude : -magnitude;
}

template <typename T>
T GenerateInteger(SeededRandom& random) {
  if (random.GenerateBool(10)) {
    return random.GenerateBool() ? std::numeric_limits<T>::min() : std::numeric_limits<T>::max();
  }
  if (random.GenerateBool(60))
    return static_cast<T>(static_cast<int>(random.GenerateBelow(12)) - 4);
  return static_cast<T>(static_cast<int64_t>(random.GenerateUint64()) >> random.GenerateBelow(64));
}

std::string GenerateString(SeededRandom& random) {
  constexpr std::string_view kAlphabet("\0\1ab\x7f", 5);
  // The longer prefixes exceed the bytes that value ranges and padded copies cover.
  constexpr size_t kPrefixSizes[] = {0, 0, 0, 7, 15, 16, 31, 40};
  std::string string(random.ChooseElement(kPrefixSizes), 'a');
  for (size_t count = random.GenerateBelow(random.GenerateBool(3) ? 600 : 4); count > 0; --count) {
    string.push_back(random.ChooseElement(kAlphabet));
  }
  return string;
}

schema::Column GenerateColumn(SeededRandom& random, std::string name, bool is_key) {
  schema::Column column{std::move(name), GenerateType(random, is_key), random.GenerateBool()};
  if (!is_key && (!column.is_nullable || random.GenerateBool())) {
    column.default_bytes = GenerateCellBytes(random, column.type);
  }
  return column;
}

}  // namespace

schema::DataType GenerateType(SeededRandom& random, bool is_key) {
  schema::DataType type;
  do {
    type.kind = static_cast<TypeKind>(random.GenerateInRange(1, 12));
  } while (is_key && schema::IsFloatingPoint(type.kind));
  if (type.kind == TypeKind::kDecimal128) type.precision = random.GenerateBool() ? 18 : 38;
  return type;
}

schema::SchemaRef GenerateSchema(SeededRandom& random) {
  std::vector<schema::Column> columns;
  std::vector<std::string> primary_key;
  const size_t key_count = random.GenerateInRange(1, 3);
  // A memtable has no columnar copies of the last columns of a wide schema.
  const size_t column_count = key_count + random.GenerateBelow(random.GenerateBool(15) ? 24 : 10);
  for (size_t index = 0; index < column_count; ++index) {
    const std::string name = absl::StrCat("column", index + 1);
    if (index < key_count) primary_key.push_back(name);
    columns.insert(columns.begin() + random.GenerateBelow(index + 1),
                   GenerateColumn(random, name, index < key_count));
  }
  return schema::Schema::Create(std::move(columns), primary_key).value();
}

schema::SchemaRef GenerateNextSchema(SeededRandom& random, const schema::Schema& schema) {
  schema::SchemaAlteration alteration;
  if (!schema.value_column_indexes().empty() && random.GenerateBool()) {
    alteration.drop_columns.push_back(
        schema.column(random.ChooseElement(schema.value_column_indexes())).name);
  }
  if (alteration.empty() || random.GenerateBool()) {
    alteration.add_columns.push_back(
        GenerateColumn(random, absl::StrCat("column", schema.next_column_id()), false));
  }
  return alteration.ApplyTo(schema).value();
}

std::string GenerateCellBytes(SeededRandom& random, const schema::DataType& type) {
  if (type.kind == TypeKind::kBool) return EncodeFixed(random.GenerateBool());
  return schema::VisitPhysicalType(type.kind, [&]<typename T>(T) {
    if constexpr (std::is_same_v<T, std::string_view>) {
      std::string string = GenerateString(random);
      if (type.kind == TypeKind::kBinary) std::ranges::replace(string, '\x7f', '\xff');
      return string;
    } else if constexpr (std::is_floating_point_v<T>) {
      return EncodeFixed(GenerateFloat<T>(random));
    } else if constexpr (std::is_same_v<T, schema::Int128>) {
      const T value = GenerateInteger<int64_t>(random) % 999'999'999'999'999'999;
      return EncodeFixed(type.precision == 38 && random.GenerateBool() ? value * value * 7 : value);
    } else {
      return EncodeFixed(GenerateInteger<T>(random));
    }
  });
}

CellBytes GenerateCell(SeededRandom& random, const schema::Column& column,
                       uint64_t sequence_number) {
  if (column.is_nullable && random.GenerateBool(column.id % 5 == 0 ? 97 : 15)) return std::nullopt;
  if (column.id % 3 == 0) return GenerateCellBytes(random, column.type);
  const uint64_t value_index = column.id % 3 == 1 ? random.GenerateBelow(4) : sequence_number / 100;
  SeededRandom repeatable(value_index * 1000 + column.id);
  return GenerateCellBytes(repeatable, column.type);
}

schema::Predicate GeneratePredicate(SeededRandom& random, const schema::Column& column) {
  const int kind_count = schema::IsFloatingPoint(column.type.kind) ? 11 : 9;
  schema::Predicate predicate{
      column.id, static_cast<schema::PredicateKind>(random.GenerateInRange(1, kind_count))};
  size_t operand_count = schema::IsComparison(predicate.kind) ? 1 : 0;
  if (predicate.kind == schema::PredicateKind::kIn) {
    operand_count = random.GenerateLogUniform(1, 64) - 1;
    predicate.list_has_null = random.GenerateBool(25);
  }
  while (predicate.operands.size() < operand_count) {
    const CellBytes cell = GenerateCell(random, column, random.GenerateBelow(1000));
    predicate.operands.push_back(cell.value_or(GenerateCellBytes(random, column.type)));
  }
  std::ranges::sort(predicate.operands);
  predicate.operands.erase(std::unique(predicate.operands.begin(), predicate.operands.end()),
                           predicate.operands.end());
  return predicate;
}

schema::ScanSpec GenerateScanSpec(SeededRandom& random, const schema::Schema& schema) {
  schema::ScanSpec spec;
  const uint64_t projected_percent = random.GenerateBelow(150);
  for (const schema::Column& column : schema.columns()) {
    if (!random.GenerateBool(projected_percent)) continue;
    spec.projection.insert(
        spec.projection.begin() + random.GenerateBelow(spec.projection.size() + 1), column.id);
  }
  for (size_t count = random.GenerateBelow(3); count > 0; --count) {
    spec.predicates.push_back(GeneratePredicate(random, random.ChooseElement(schema.columns())));
  }
  return spec;
}

}  // namespace nyala::storage
