#include "client/rows/row_encoder.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "client/rows/value_format.h"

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

}  // namespace

std::shared_ptr<const EncodedRows> EncodedRows::Encode(TableDescriptionRef table,
                                                       Operation operation,
                                                       const RowSource& source) {
  auto rows = std::make_shared<EncodedRows>();
  rows->table_ = std::move(table);
  const size_t row_count = source.GetRowCount();
  if (row_count == 0) return rows;
  RowEncoder encoder(operation, *rows);
  rows->status_ = encoder.BindColumns(source);
  if (!rows->status_.ok()) return rows;

  const schema::Schema& schema = *rows->table_->schema;
  const size_t value_bytes = operation == Operation::kDelete ? 0 : schema.fixed_bytes();
  rows->bytes_.reserve(row_count * (EstimateKeyBytes(schema) + value_bytes) +
                       source.EstimateStringBytes());
  rows->hashed_keys_.reserve(row_count * (schema::kBucketBytes + sizeof(int64_t)));
  rows->offsets_.reserve(row_count + 1);
  rows->offsets_.emplace_back();
  source.EmitRows(encoder);
  return rows;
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
  return std::ranges::lower_bound(problems_, row_index, {}, &std::pair<size_t, std::string>::first)
      ->second;
}

RowEncoder::RowEncoder(Operation operation, EncodedRows& output)
    : operation_(operation),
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
    if (is_bound[index]) continue;
    return schema::MakeColumnError(schema_.column(index), "the rows lack this primary key column");
  }
  return absl::OkStatus();
}

void RowEncoder::AddRow() {
  const absl::StatusOr<std::string_view> key =
      schema::AppendWriteRow(schema_, operation_, cells_, output_.bytes_);
  if (!key.ok()) return AddInvalidRow(key.status());
  output_.table_->partition_schema.ComputeHashedKey(schema_, *key, hashed_key_);
  output_.hashed_keys_.append(hashed_key_);
  output_.offsets_.push_back({output_.bytes_.size(), output_.hashed_keys_.size()});
}

void RowEncoder::AddInvalidRow(const absl::Status& problem) {
  output_.problems_.emplace_back(output_.offsets_.size() - 1, problem.message());
  output_.offsets_.push_back({output_.bytes_.size(), output_.hashed_keys_.size()});
}

}  // namespace nyala::client
