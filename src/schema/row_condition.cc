#include "schema/row_condition.h"

#include <cmath>

#include "base/check.h"
#include "schema/row.h"

namespace nyala::schema {
namespace {

// Null is valid for every column, because it matches a row that does not exist.
absl::Status ValidateExpectedCell(const Column& column, Cell cell) {
  return cell.is_null() ? absl::OkStatus() : ValidateColumnCell(column, cell);
}

bool AreCellsEqual(TypeKind kind, Cell left, Cell right) {
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  if (!IsFloatingPoint(kind)) return left.bytes == right.bytes;
  const auto left_number = std::get<double>(DecodeCell(kind, left));
  const auto right_number = std::get<double>(DecodeCell(kind, right));
  return left_number == right_number || (std::isnan(left_number) && std::isnan(right_number));
}

}  // namespace

absl::Status AppendCondition(const Schema& schema, std::span<const Cell> cells,
                             std::string& output) {
  const size_t start = output.size();
  for (size_t index = 0; index < cells.size(); ++index) {
    const Cell& cell = cells[index];
    if (cell.is_absent()) continue;
    if (absl::Status status = ValidateExpectedCell(schema.column(index), cell); !status.ok()) {
      output.resize(start);
      return status;
    }
    AppendVarint(output, 2 * index + (cell.has_value() ? 1 : 0));
    if (cell.has_value()) AppendLengthPrefixed(output, cell.bytes);
  }
  if (output.size() == start) return absl::InvalidArgumentError("no column is named");
  absl::Status status = CheckRowValueSize(output.size() - start);
  if (!status.ok()) output.resize(start);
  return status;
}

absl::Status ValidateCondition(const Schema& schema, std::string_view condition) {
  for (ByteReader reader(condition); !reader.empty();) {
    const ConditionTerm term = ReadConditionTerm(reader);
    if (!reader.ok() || term.column_index >= schema.column_count()) {
      return absl::InvalidArgumentError("the encoded condition is malformed");
    }
    NYALA_RETURN_IF_ERROR(ValidateExpectedCell(schema.column(term.column_index), term.cell));
  }
  return absl::OkStatus();
}

bool MatchesCondition(const Schema& schema, std::string_view condition,
                      std::optional<std::string_view> value) {
  for (ByteReader reader(condition); !reader.empty();) {
    const auto [index, expected] = ReadConditionTerm(reader);
    const bool is_match = !value || schema.slot(index).is_key
                              ? expected.has_value() == value.has_value()
                              : AreCellsEqual(schema.column(index).type.kind, expected,
                                              RowView(schema, *value).GetCell(index));
    if (!is_match) return false;
  }
  return true;
}

}  // namespace nyala::schema
