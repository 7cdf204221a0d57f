#include "schema/write_batch.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/key_encoding.h"
#include "schema/row.h"
#include "schema/row_condition.h"
#include "schema/value_text.h"

namespace nyala::schema {
namespace {

using RowHeader = std::array<char, 1 + 2 * kMaxVarintBytes>;

bool HasValue(const Schema& schema, Operation operation) {
  return operation != Operation::kDelete || schema.version_column_index();
}

// Returns the size of the header.
size_t StoreRowHeader(Operation operation, bool is_partial, size_t key_size, size_t value_size,
                      RowHeader& header) {
  header[0] = static_cast<char>(static_cast<uint8_t>(operation) |
                                (is_partial ? WriteBatchReader::kPartialFlag : 0));
  return StoreVarint(StoreVarint(header.data() + 1, key_size), value_size) - header.data();
}

absl::Status ValidateIncrementCell(const Column& column, bool is_null) {
  if (column.is_version) return MakeColumnError(column, "the version column cannot be incremented");
  if (!IsInteger(column.type.kind)) {
    return MakeColumnError(
        column, "increment needs an integer column, but its type is " + FormatType(column.type));
  }
  return is_null ? MakeColumnError(column, "an increment cannot be null") : absl::OkStatus();
}

absl::Status ValidateValueCells(const Schema& schema, Operation operation,
                                std::span<const Cell> cells) {
  for (const uint32_t index : schema.value_column_indexes()) {
    const Cell& cell = cells[index];
    if (cell.is_absent()) continue;
    const Column& column = schema.column(index);
    if (operation == Operation::kIncrement) {
      NYALA_RETURN_IF_ERROR(ValidateIncrementCell(column, cell.is_null()));
    }
    if (cell.is_null() || cell.bytes.size() != schema.slot(index).width ||
        HasInvalidCells(column.type.kind)) {
      NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, cell));
    }
  }
  return absl::OkStatus();
}

// `batch` ends with the row's key, which starts at `row_start`. Inserts the header before the key,
// and appends the value. Returns the key.
std::string_view FinishRow(const Schema& schema, Operation operation, std::span<const Cell> cells,
                           size_t value_size, size_t row_start, std::string& batch) {
  const std::vector<uint32_t>& indexes = schema.value_column_indexes();
  const bool has_value = HasValue(schema, operation);
  const bool is_partial = has_value && std::ranges::any_of(indexes, [&](uint32_t index) {
                            return cells[index].is_absent();
                          });
  const size_t key_size = batch.size() - row_start;
  const size_t presence_size = is_partial ? schema.bitmap_bytes() : 0;
  RowHeader header;
  const size_t header_size = StoreRowHeader(operation, is_partial, key_size, value_size, header);
  batch.resize(batch.size() + header_size + presence_size + value_size);

  char* key = batch.data() + row_start + header_size;
  std::copy_backward(key - header_size, key - header_size + key_size, key + key_size);
  std::memcpy(batch.data() + row_start, header.data(), header_size);
  char* presence = key + key_size;
  std::memset(presence, 0, presence_size);
  for (size_t position = 0; is_partial && position < indexes.size(); ++position) {
    if (!cells[indexes[position]].is_absent()) SetBit(presence, position);
  }
  if (has_value) StoreRowValue(schema, cells, presence + presence_size);
  return {key, key_size};
}

}  // namespace

absl::StatusOr<std::string_view> AppendWriteRow(const Schema& schema, Operation operation,
                                                std::span<const Cell> cells, std::string& batch,
                                                std::string_view condition) {
  size_t value_size = 0;
  if (HasValue(schema, operation)) {
    NYALA_RETURN_IF_ERROR(ValidateValueCells(schema, operation, cells));
    value_size = GetRowValueSize(schema, cells);
    NYALA_RETURN_IF_ERROR(CheckRowValueSize(value_size));
  }
  const size_t row_start = batch.size();
  NYALA_RETURN_IF_ERROR(AppendKey(schema, cells, batch));
  const std::string_view key = FinishRow(schema, operation, cells, value_size, row_start, batch);
  if (condition.empty()) return key;
  const size_t key_start = key.data() - batch.data();
  batch[row_start] = static_cast<char>(batch[row_start] | WriteBatchReader::kConditionFlag);
  AppendLengthPrefixed(batch, condition);
  return std::string_view(batch).substr(key_start, key.size());
}

void AppendEncodedRow(Operation operation, std::string_view key, std::string_view presence,
                      std::string_view value, std::string& batch) {
  RowHeader header;
  batch.append(header.data(),
               StoreRowHeader(operation, !presence.empty(), key.size(), value.size(), header));
  batch.append(key).append(presence).append(value);
}

absl::Status ValidateGroup(const Schema& schema, const WriteRow& group) {
  if (schema.atomic_key_column_count() == 0) {
    return absl::InvalidArgumentError(
        "an atomic write needs a table that was created with atomic_key_columns");
  }
  if (group.value.size() > kMaxGroupBytes) {
    return absl::InvalidArgumentError(absl::StrCat("the atomic write has ", group.value.size(),
                                                   " bytes, more than the limit of ",
                                                   kMaxGroupBytes));
  }
  const std::string_view prefix = GetAtomicKeyPrefix(schema, group.key);
  WriteBatchReader reader(schema, group.value);
  WriteRow row;
  for (size_t row_index = 0; reader.ReadRow(row); ++row_index) {
    if (row.key.starts_with(prefix)) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "the rows of an atomic write must have equal atomic_key_columns, but row 0 has ",
        FormatKey(schema, prefix), " and row ", row_index, " has ",
        FormatKey(schema, GetAtomicKeyPrefix(schema, row.key))));
  }
  return absl::OkStatus();
}

absl::Status ValidateWriteValue(const Schema& schema, const WriteRow& row) {
  if (!row.condition.empty()) NYALA_RETURN_IF_ERROR(ValidateCondition(schema, row.condition));
  if (!HasValue(schema, row.operation)) {
    if (row.value.empty() && row.presence.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError("a delete cannot have a row value");
  }
  NYALA_RETURN_IF_ERROR(ValidateRowValue(schema, row.value));
  if (row.operation != Operation::kIncrement) return absl::OkStatus();
  const RowView view(schema, row.value);
  for (const uint32_t index : schema.value_column_indexes()) {
    const ColumnSlot& slot = schema.slot(index);
    if (!row.IsPresent(slot)) continue;
    NYALA_RETURN_IF_ERROR(ValidateIncrementCell(schema.column(index), view.IsNull(slot)));
  }
  return absl::OkStatus();
}

}  // namespace nyala::schema
