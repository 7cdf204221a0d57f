#include "simulation/cluster/workload_table.h"

#include <algorithm>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/coding.h"

namespace nyala::simulation {
namespace {

std::string EncodeInt64(int64_t value) {
  std::string bytes;
  AppendFixed(bytes, value);
  return bytes;
}

}  // namespace

WorkloadTable::WorkloadTable(std::string name, uint32_t replication_factor, SeededRandom& random)
    : range_count_(random.GenerateLogUniform(1, 8)),
      max_payload_bytes_(random.GenerateLogUniform(8, 1 * kKiB)),
      has_alterations_(random.GenerateBool(40)),
      history_(key_count()) {
  definition_.name = std::move(name);
  definition_.columns = {
      {.name = "id"},
      {.name = "tag"},
      {.name = "label", .type = {TypeKind::kString}},
      {.name = "counter", .is_nullable = false, .default_bytes = EncodeInt64(0)},
      {.name = "payload", .type = {TypeKind::kString}},
  };
  definition_.primary_key = {"id", "label"};
  definition_.replication_factor = replication_factor;
  if (random.GenerateBool(60)) {
    definition_.hash_columns = {random.GenerateBool() ? "id" : "label"};
    definition_.hash_bucket_count = random.GenerateInRange(2, 4);
  }
  if (has_alterations_ || random.GenerateBool()) {
    definition_.range_columns = {"id"};
    definition_.range_bounds = {{int64_t{0}}, {static_cast<int64_t>(key_count())}};
    for (size_t key = kRangeKeyCount; key < key_count(); key += kRangeKeyCount) {
      definition_.range_splits.push_back({static_cast<int64_t>(key)});
    }
  }
  if (random.GenerateBool(30)) definition_.history_retention = random.GenerateDuration(1s, 20s);
}

size_t WorkloadTable::GenerateKey(SeededRandom& random) const {
  if (random.GenerateBool(70)) return random.GenerateBelow(key_count());
  return random.GenerateBelow(4) * (key_count() / 4);
}

PrimaryKey WorkloadTable::MakePrimaryKey(size_t key) {
  return {static_cast<int64_t>(key), absl::StrCat("label", key % 7)};
}

Value WorkloadTable::EncodeCell(ValueColumn column, std::optional<int64_t> cell) const {
  if (!cell) return {};
  return column == kPayloadColumn ? Value(MakePayload(*cell)) : Value(*cell);
}

absl::StatusOr<WorkloadTable::ReturnedRow> WorkloadTable::DecodeRow(std::span<const Column> columns,
                                                                    const Row& values) const {
  ReturnedRow row;
  for (size_t index = 0; index < columns.size(); ++index) {
    const std::string& column_name = columns[index].name;
    const Value& value = values.at(index);
    bool is_valid = true;
    if (column_name == "id") {
      row.key = std::get<int64_t>(value);
      is_valid = row.key < key_count();
    } else if (column_name == "label") {
      is_valid = value == MakePrimaryKey(row.key)[1];
    } else {
      const auto column = static_cast<ValueColumn>(
          std::ranges::find(kValueColumnNames, column_name) - kValueColumnNames.begin());
      row.columns.set(column);
      if (const auto* number = std::get_if<int64_t>(&value)) row.cells[column] = *number;
      if (const auto* text = std::get_if<std::string>(&value)) {
        is_valid = absl::SimpleAtoi(text->substr(0, text->find(':')), &row.cells[column].emplace());
      }
      is_valid = is_valid && value == EncodeCell(column, row.cells[column]);
    }
    if (!is_valid) {
      return absl::InternalError(absl::StrCat("key ", row.key, " of table ", name(),
                                              " has a damaged value in column ", column_name));
    }
  }
  return row;
}

Column WorkloadTable::MakeExtraColumn(int64_t generation) {
  return {.name = kValueColumnNames[kExtraColumn], .default_bytes = EncodeInt64(generation)};
}

int64_t WorkloadTable::GetExtraGeneration(std::span<const Column> columns) {
  const auto column = std::ranges::find(columns, kValueColumnNames[kExtraColumn], &Column::name);
  if (column == columns.end() || !column->default_bytes) return 0;
  return LoadFixed<int64_t>(column->default_bytes->data());
}

std::string WorkloadTable::MakePayload(int64_t number) const {
  SeededRandom random(number);
  std::string payload = absl::StrCat(number, ":");
  const size_t size = random.GenerateLogUniform(1, max_payload_bytes_);
  while (payload.size() < size) absl::StrAppend(&payload, random.GenerateUint64());
  return payload;
}

}  // namespace nyala::simulation
