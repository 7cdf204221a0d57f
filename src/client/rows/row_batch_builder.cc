#include "base/check.h"
#include "client/rows/encoded_row_source.h"
#include "client/rows/row_encoder.h"
#include "client/rows/value_conversion.h"
#include "nyala/row_batch.h"

namespace nyala {
namespace {

using client::RowEncoder;
using BuiltRow = RowBatchBuilder::BuiltRow;

class BuiltRowSource : public client::RowSource {
 public:
  BuiltRowSource(std::vector<std::string> names, std::vector<Column> columns,
                 std::vector<BuiltRow> rows)
      : names_(std::move(names)), columns_(std::move(columns)), rows_(std::move(rows)) {}

  size_t GetRowCount() const override { return rows_.size(); }
  const std::vector<std::string>& GetColumnNames() const override { return names_; }
  size_t EstimateStringBytes() const override { return 0; }

  // Apart from this, each value is checked by itself.
  absl::Status CheckColumnType(size_t source_index, const Column& column) const override {
    if (columns_.empty()) return absl::OkStatus();
    const Column& source = columns_[source_index];
    if (source.id != 0 && source.id != column.id) {
      return client::CheckReplacedColumn(source, column, /*has_exact_values=*/false);
    }
    if (client::AreZonesCompatible(source.type.time_zone, column.type.time_zone)) {
      return absl::OkStatus();
    }
    return schema::MakeColumnError(
        column, absl::StrCat("its type is ", schema::FormatType(column.type),
                             ", but the rows have ", schema::FormatType(source.type)));
  }

  void EmitRows(RowEncoder& encoder) const override {
    std::vector<std::string> storage(names_.size());
    for (const BuiltRow& row : rows_) {
      absl::Status status = row.status;
      for (const RowEncoder::Binding& binding : encoder.bindings()) {
        if (!status.ok()) break;
        status = FillCell(binding, row.values[binding.source_index], storage[binding.source_index]);
        if (!status.ok()) status = schema::MakeColumnError(*binding.column, status.message());
      }
      status.ok() ? encoder.AddRow() : encoder.AddInvalidRow(status);
    }
  }

 private:
  absl::Status FillCell(const RowEncoder::Binding& binding, const std::optional<Value>& value,
                        std::string& storage) const {
    if (!value || std::holds_alternative<std::monostate>(*value)) {
      *binding.cell = value ? schema::Cell::MakeNull() : schema::Cell{};
      return absl::OkStatus();
    }
    const DataType& target = binding.column->type;
    const DataType& source = columns_.empty() ? target : columns_[binding.source_index].type;
    NYALA_ASSIGN_OR_RETURN(storage, schema::EncodeCell(source, *value));
    if (source != target) {
      client::CellStorage converted;
      NYALA_ASSIGN_OR_RETURN(
          const std::string_view bytes,
          client::ConvertValue(client::SourceValue::FromCell(source, storage), target, converted));
      storage = std::string(bytes);
    }
    *binding.cell = schema::Cell::FromBytes(storage);
    return absl::OkStatus();
  }

  const std::vector<std::string> names_;
  const std::vector<Column> columns_;
  const std::vector<BuiltRow> rows_;
};

}  // namespace

RowBatchBuilder RowBatchBuilder::CreateTyped(const std::vector<Column>& columns) {
  RowBatchBuilder builder({});
  for (const Column& column : columns) {
    builder.column_names_.push_back(column.name);
    builder.columns_.push_back({.name = column.name, .type = column.type, .id = column.id});
  }
  return builder;
}

RowBatchBuilder& RowBatchBuilder::AddRow(std::vector<std::optional<Value>> values) {
  if (values.size() != column_names_.size()) {
    return AddInvalidRow(absl::StrCat("the row has ", values.size(), " values for ",
                                      column_names_.size(), " columns"));
  }
  rows_.push_back({.values = std::move(values)});
  return *this;
}

RowBatchBuilder& RowBatchBuilder::AddInvalidRow(std::string message) {
  rows_.push_back({.status = absl::InvalidArgumentError(message)});
  return *this;
}

RowBatch RowBatchBuilder::Finish() {
  return RowBatch(
      std::make_shared<BuiltRowSource>(column_names_, columns_, std::exchange(rows_, {})));
}

}  // namespace nyala
