#include "client/rows/row_encoder.h"

#include <algorithm>
#include <limits>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "client/rows/value_format.h"
#include "schema/key_encoding.h"
#include "schema/row_condition.h"

namespace nyala::client {
namespace {

constexpr size_t kMaxRowCount = std::numeric_limits<uint32_t>::max();

// The header and the key of a row, without string contents; only an estimate.
size_t EstimateKeyBytes(const schema::Schema& schema) {
  size_t byte_count = 8 + schema.bitmap_bytes();
  for (const uint32_t index : schema.key_column_indexes())
    byte_count += schema.slot(index).width + 2;
  return byte_count;
}

absl::Status MakeExpectedValueError(absl::string_view problem) {
  return absl::InvalidArgumentError(absl::StrCat("the expected values: ", problem));
}

absl::Status CheckExpectedRows(Operation operation, size_t row_count, const RowSource& expected) {
  if (operation == Operation::kInsert) {
    return absl::InvalidArgumentError("an insert cannot have expected values");
  }
  if (expected.GetRowCount() != 1 && expected.GetRowCount() != row_count) {
    return absl::InvalidArgumentError(absl::StrCat("the write has ", row_count, " rows, but ",
                                                   expected.GetRowCount(),
                                                   " rows of expected values"));
  }
  if (row_count > 0 && expected.GetColumnNames().empty()) {
    return MakeExpectedValueError("no column is named");
  }
  return absl::OkStatus();
}

// Whether the expected values may be a whole row that the client read before a column was added.
bool IsRowOfEarlierSchema(const TableDescription& table, std::span<const schema::Cell> cells) {
  if (table.first_added_column_id == 0) return false;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (table.schema->column(index).id >= table.first_added_column_id) continue;
    if (table.schema->slot(index).is_key ? !cells[index].has_value() : cells[index].is_absent()) {
      return false;
    }
  }
  return true;
}

// A row that is older than a column has its default.
std::vector<schema::Cell> FillDefaults(const schema::Schema& schema,
                                       std::span<const schema::Cell> cells) {
  std::vector<schema::Cell> filled_cells(cells.begin(), cells.end());
  for (size_t index = 0; index < cells.size(); ++index) {
    if (cells[index].is_absent()) filled_cells[index] = schema.column(index).GetDefaultCell();
  }
  return filled_cells;
}

}  // namespace

std::shared_ptr<const EncodedRows> EncodedRows::Encode(TableDescriptionRef table,
                                                       Operation operation, const RowSource& source,
                                                       const RowSource* expected) {
  auto rows = std::make_shared<EncodedRows>();
  rows->table_ = std::move(table);
  const size_t row_count = source.GetRowCount();
  if (expected != nullptr) rows->status_ = CheckExpectedRows(operation, row_count, *expected);
  if (row_count == 0 || !rows->status_.ok()) return rows;
  std::optional<EncodedRows> conditions;
  if (expected != nullptr) conditions = EncodeConditions(rows->table_, *expected);
  RowEncoder encoder(operation, conditions ? &*conditions : nullptr, *rows);
  rows->status_ = encoder.BindColumns(source);
  if (conditions) rows->status_.Update(conditions->status_);
  if (!rows->status_.ok()) return rows;

  const schema::Schema& schema = *rows->table_->schema;
  const size_t value_bytes = operation == Operation::kDelete ? 0 : schema.fixed_bytes();
  const size_t condition_bytes =
      conditions ? conditions->byte_count() / conditions->row_count() + 2 : 0;
  rows->bytes_.reserve(row_count * (EstimateKeyBytes(schema) + value_bytes + condition_bytes) +
                       source.EstimateStringBytes());
  rows->hashed_keys_.reserve(row_count * (schema::kBucketBytes + sizeof(int64_t)));
  rows->offsets_.reserve(row_count + 1);
  rows->offsets_.emplace_back();
  source.EmitRows(encoder);
  return rows;
}

EncodedRows EncodedRows::EncodeConditions(TableDescriptionRef table, const RowSource& expected) {
  EncodedRows conditions;
  conditions.table_ = std::move(table);
  RowEncoder encoder(conditions);
  if (const absl::Status status = encoder.BindColumns(expected); !status.ok()) {
    conditions.status_ = MakeExpectedValueError(status.message());
    return conditions;
  }
  conditions.offsets_.reserve(expected.GetRowCount() + 1);
  conditions.offsets_.emplace_back();
  expected.EmitRows(encoder);
  if (conditions.row_count() == 1 && conditions.HasInvalidRows()) {
    conditions.status_ = MakeExpectedValueError(conditions.GetRowProblem(0));
  }
  return conditions;
}

std::shared_ptr<const EncodedRows> EncodedRows::EncodeGroup(
    TableDescriptionRef table, std::span<const EncodedRows* const> parts) {
  auto group = std::make_shared<EncodedRows>();
  group->table_ = std::move(table);
  const schema::Schema& schema = *group->table_->schema;
  std::string batch;
  size_t row_count = 0;
  for (const EncodedRows* part : parts) {
    group->status_.Update(part->status_);
    for (const auto& [row_index, problem] : part->problems_) {
      group->problems_.emplace_back(row_count + row_index, problem);
    }
    batch.append(part->bytes_);
    row_count += part->row_count();
  }
  if (group->HasInvalidRows()) batch.clear();
  schema::WriteRow first_row;
  schema::WriteBatchReader(schema, batch).ReadRow(first_row);
  group->status_.Update(schema::ValidateGroup(schema, {.key = first_row.key, .value = batch}));
  if (row_count == 0 || !group->status_.ok()) return group;
  if (!batch.empty()) {
    schema::AppendEncodedRow(schema::kGroupOperation, first_row.key, {}, batch, group->bytes_);
    group->table_->partition_schema.ComputeHashedKey(schema, first_row.key, group->hashed_keys_);
  }
  group->offsets_ = {{}, {group->bytes_.size(), group->hashed_keys_.size()}};
  return group;
}

std::string_view EncodedRows::GetPrimaryKey(size_t row_index) const {
  schema::WriteRow row;
  schema::WriteBatchReader(*table_->schema, GetRow(row_index)).ReadRow(row);
  return row.key;
}

std::string EncodedRows::FormatPrimaryKey(size_t row_index) const {
  return FormatKey(*table_->schema, GetPrimaryKey(row_index));
}

std::string EncodedRows::GetRowProblem(size_t row_index) const {
  if (!status_.ok()) return std::string(status_.message());
  return std::ranges::lower_bound(problems_, row_index, {}, &Problem::first)->second;
}

RowEncoder::RowEncoder(EncodedRows& conditions)
    : schema_(*conditions.table_->schema), output_(conditions), cells_(schema_.column_count()) {}

RowEncoder::RowEncoder(Operation operation, const EncodedRows* conditions, EncodedRows& output)
    : operation_(operation),
      conditions_(conditions),
      schema_(*output.table_->schema),
      output_(output),
      cells_(schema_.column_count()) {}

absl::Status RowEncoder::BindColumns(const RowSource& source) {
  if (source.GetRowCount() > kMaxRowCount) {
    return absl::InvalidArgumentError(absl::StrCat("a write has at most ", kMaxRowCount, " rows"));
  }
  const std::vector<std::string>& names = source.GetColumnNames();
  std::vector<bool> is_bound(schema_.column_count());
  bindings_.reserve(names.size());
  for (size_t source_index = 0; source_index < names.size(); ++source_index) {
    const std::optional<size_t> index = schema_.FindColumnByName(names[source_index]);
    if (!index) {
      return absl::InvalidArgumentError(
          absl::StrCat("there is no column '", names[source_index], "'"));
    }
    const Column& column = schema_.column(*index);
    if (is_bound[*index]) return schema::MakeColumnError(column, "the rows have it twice");
    is_bound[*index] = true;
    if (operation_ == Operation::kDelete && !schema_.slot(*index).is_key && !column.is_version)
      continue;
    NYALA_RETURN_IF_ERROR(source.CheckColumnType(source_index, column));
    bindings_.push_back({source_index, &column, &cells_[*index]});
  }
  for (const uint32_t index : schema_.key_column_indexes()) {
    if (is_bound[index] || !operation_) continue;
    return schema::MakeColumnError(schema_.column(index), "the rows lack this primary key column");
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> RowEncoder::GetCondition() const {
  const size_t index = conditions_->row_count() == 1 ? 0 : output_.row_count();
  const std::string_view condition = conditions_->GetRow(index);
  if (condition.empty()) return MakeExpectedValueError(conditions_->GetRowProblem(index));
  for (ByteReader reader(condition); !reader.empty();) {
    const auto [column_index, expected] = schema::ReadConditionTerm(reader);
    const schema::Cell& cell = cells_[column_index];
    if (schema_.slot(column_index).is_key && expected.has_value() && cell.has_value() &&
        expected.bytes != cell.bytes) {
      return schema::MakeColumnError(schema_.column(column_index),
                                     "the expected values have another primary key than the row");
    }
  }
  return condition;
}

void RowEncoder::AddRow() {
  if (!operation_) {
    const absl::Status status =
        IsRowOfEarlierSchema(*output_.table_, cells_)
            ? schema::AppendCondition(schema_, FillDefaults(schema_, cells_), output_.bytes_)
            : schema::AppendCondition(schema_, cells_, output_.bytes_);
    return status.ok() ? output_.offsets_.push_back({output_.bytes_.size()})
                       : AddInvalidRow(status);
  }
  std::string_view condition;
  if (conditions_ != nullptr) {
    const absl::StatusOr<std::string_view> result = GetCondition();
    if (!result.ok()) return AddInvalidRow(result.status());
    condition = *result;
  }
  const absl::StatusOr<std::string_view> key =
      schema::AppendWriteRow(schema_, *operation_, cells_, output_.bytes_, condition);
  if (!key.ok()) return AddInvalidRow(key.status());
  FinishRow(*key);
}

void RowEncoder::AddLoggedDelete() {
  std::string key;
  if (const absl::Status status = schema::AppendKey(schema_, cells_, key); !status.ok()) {
    return AddInvalidRow(status);
  }
  std::string value;
  if (const auto index = schema_.version_column_index(); index && cells_[*index].has_value()) {
    std::vector<schema::Cell> cells(cells_.size());
    cells[*index] = cells_[*index];
    schema::AppendRowValue(schema_, cells, value);
    schema::MarkValueDeleted(schema_, value.data());
  }
  schema::AppendEncodedRow(value.empty() ? Operation::kDelete : Operation::kUpsert, key, {}, value,
                           output_.bytes_);
  FinishRow(key);
}

void RowEncoder::FinishRow(std::string_view key) {
  output_.table_->partition_schema.ComputeHashedKey(schema_, key, hashed_key_);
  output_.hashed_keys_.append(hashed_key_);
  output_.offsets_.push_back({output_.bytes_.size(), output_.hashed_keys_.size()});
}

void RowEncoder::AddInvalidRow(const absl::Status& problem) {
  output_.problems_.emplace_back(output_.offsets_.size() - 1, problem.message());
  output_.offsets_.push_back({output_.bytes_.size(), output_.hashed_keys_.size()});
}

}  // namespace nyala::client
