#include "client/rows/encoded_row_source.h"

#include <utility>

#include "absl/strings/str_cat.h"
#include "client/rows/value_conversion.h"
#include "schema/key_encoding.h"

namespace nyala::client {

absl::Status CheckReplacedColumn(const Column& former, const Column& column,
                                 bool has_exact_values) {
  if (former.type == column.type) return absl::OkStatus();
  // A cell does not tell which time zone its value had, or whether it stands for 0.1 or 1e23.
  const TypeKind kind = former.type.kind;
  const bool is_time = kind == TypeKind::kDate || kind == TypeKind::kTimestamp;
  const bool may_be_rounded = kind == TypeKind::kFloat32 || kind == TypeKind::kFloat64 ||
                              (kind == TypeKind::kDecimal128 && column.type.kind != kind);
  // The bytes may be those of a UUID, which a string column rejects.
  const bool may_be_uuid = kind == TypeKind::kBinary && column.type.kind == TypeKind::kString;
  if (!is_time && !may_be_uuid && (has_exact_values || !may_be_rounded)) return absl::OkStatus();
  return schema::MakeColumnError(
      column, absl::StrCat("its type is now ", schema::FormatType(column.type),
                           ", but the rows were converted to its former type ",
                           schema::FormatType(former.type), "; write them again"));
}

EncodedRowSource::EncodedRowSource(std::shared_ptr<const EncodedRows> rows, const RowSource& source)
    : rows_(std::move(rows)),
      row_count_(source.GetRowCount()),
      names_(source.GetColumnNames()),
      has_exact_values_(source.HasExactValues()) {}

size_t EncodedRowSource::GetColumnIndex(size_t source_index) const {
  return rows_->table().schema->FindColumnByName(names_[source_index]).value();
}

absl::Status EncodedRowSource::CheckColumnType(size_t source_index, const Column& column) const {
  const schema::Schema& schema = *rows_->table().schema;
  const size_t index = GetColumnIndex(source_index);
  // The rows are queued for the tablets of their first keys.
  if ((schema.slot(index).is_key || schema.column(index).is_version || column.is_version) &&
      schema.column(index).id != column.id) {
    return schema::MakeColumnError(
        column, "its name has passed to another column during the write; write the rows again");
  }
  return CheckReplacedColumn(schema.column(index), column, has_exact_values_);
}

void EncodedRowSource::EmitRows(RowEncoder& encoder) const {
  const schema::Schema& schema = *rows_->table().schema;
  const std::span<const RowEncoder::Binding> bindings = encoder.bindings();
  std::vector<size_t> column_indexes;
  for (const auto& binding : bindings)
    column_indexes.push_back(GetColumnIndex(binding.source_index));
  std::vector<CellStorage> storage(bindings.size());
  schema::KeyDecoder key(schema);
  for (size_t row_index = 0; row_index < row_count_; ++row_index) {
    schema::WriteRow row;
    if (!schema::WriteBatchReader(schema, rows_->GetRow(row_index)).ReadRow(row)) {
      encoder.AddInvalidRow(absl::InvalidArgumentError(rows_->GetRowProblem(row_index)));
      continue;
    }
    key.Decode(row.key);
    absl::Status status;
    for (size_t index = 0; index < bindings.size() && status.ok(); ++index) {
      const size_t column_index = column_indexes[index];
      const schema::ColumnSlot& slot = schema.slot(column_index);
      schema::Cell& cell = *bindings[index].cell = {};
      if (slot.is_key) {
        cell = schema::Cell::FromBytes(key.GetCellBytes(slot.position));
      } else if (!row.value.empty() && row.IsPresent(slot)) {
        cell = schema::RowView(schema, row.value).GetCell(column_index);
      }
      const DataType& type = schema.column(column_index).type;
      const Column& column = *bindings[index].column;
      if (type == column.type || !cell.has_value()) continue;
      const absl::StatusOr<std::string_view> bytes =
          ConvertValue(SourceValue::FromCell(type, cell.bytes), column.type, storage[index]);
      if (bytes.ok()) {
        cell = schema::Cell::FromBytes(*bytes);
      } else {
        status = schema::MakeColumnError(column, bytes.status().message());
      }
    }
    status.ok() ? encoder.AddRow() : encoder.AddInvalidRow(status);
  }
}

}  // namespace nyala::client
