#include "standby/row_slices.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "client/rows/row_encoder.h"

namespace nyala::standby {
namespace {

class SliceSource final : public client::RowSource {
 public:
  SliceSource(const schema::Schema& schema, std::vector<schema::ColumnId> column_ids,
              std::vector<RowSlice> slices)
      : column_ids_(std::move(column_ids)), slices_(std::move(slices)) {
    for (const Column& column : schema.columns()) names_.push_back(column.name);
    for (const RowSlice& slice : slices_) {
      row_count_ += slice.row_indexes.size();
      byte_count_ += slice.EstimateBytes();
    }
  }

  size_t GetRowCount() const override { return row_count_; }
  const std::vector<std::string>& GetColumnNames() const override { return names_; }
  absl::Status CheckColumnType(size_t /*source_index*/, const Column& /*column*/) const override {
    return absl::OkStatus();  // The type of a column ID never changes.
  }
  size_t EstimateStringBytes() const override { return byte_count_; }

  void EmitRows(client::RowEncoder& encoder) const override {
    for (const RowSlice& slice : slices_) EmitSlice(slice, encoder);
  }

 private:
  void EmitSlice(const RowSlice& slice, client::RowEncoder& encoder) const {
    std::vector<std::pair<const schema::ColumnData*, schema::Cell*>> inputs;
    for (const client::RowEncoder::Binding& binding : encoder.bindings()) {
      const auto column =
          std::ranges::find(*slice.columns, column_ids_[binding.source_index], &Column::id);
      if (column != slice.columns->end()) {
        inputs.emplace_back(&slice.batch.columns()[column - slice.columns->begin()], binding.cell);
      } else {
        *binding.cell =
            binding.column->is_version ? schema::Cell{} : binding.column->GetDefaultCell();
      }
    }
    for (const uint32_t row_index : slice.row_indexes) {
      for (const auto& [data, cell] : inputs) *cell = data->GetCell(row_index);
      const bool is_delete = slice.kind == RowSlice::Kind::kChanges
                                 ? slice.batch.columns().back().GetCell(row_index).bytes[0] != 0
                                 : slice.kind == RowSlice::Kind::kDeletes;
      is_delete ? encoder.AddLoggedDelete() : encoder.AddRow();
    }
  }

  const std::vector<schema::ColumnId> column_ids_;
  const std::vector<RowSlice> slices_;
  std::vector<std::string> names_;
  size_t row_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace

RowSlice RowSlice::SelectAllRows(Kind kind, ColumnsRef columns, ColumnBatch batch) {
  std::vector<uint32_t> row_indexes(batch.row_count());
  std::iota(row_indexes.begin(), row_indexes.end(), 0);
  return {kind, std::move(columns), std::move(batch), std::move(row_indexes)};
}

uint64_t RowSlice::EstimateBytes() const {
  return batch.buffer().size() * row_indexes.size() / std::max<size_t>(batch.row_count(), 1);
}

std::vector<std::string> ListDeleteColumns(const schema::Schema& schema) {
  std::vector<std::string> names;
  for (const uint32_t index : schema.key_column_indexes())
    names.push_back(schema.column(index).name);
  if (const auto index = schema.version_column_index()) names.push_back(schema.column(*index).name);
  return names;
}

RowBatch MakeReplicatedRows(const schema::Schema& schema, std::vector<schema::ColumnId> column_ids,
                            std::vector<RowSlice> slices) {
  return RowBatch(std::make_shared<SliceSource>(schema, std::move(column_ids), std::move(slices)));
}

}  // namespace nyala::standby
