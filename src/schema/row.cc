#include "schema/row.h"

#include <cstring>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/key_encoding.h"

namespace nyala::schema {

size_t GetRowValueSize(const Schema& schema, std::span<const Cell> cells) {
  size_t size = schema.fixed_bytes();
  for (const uint32_t index : schema.value_column_indexes()) {
    if (schema.slot(index).width == 0 && cells[index].has_value()) {
      size += cells[index].bytes.size();
    }
  }
  return size;
}

void StoreRowValue(const Schema& schema, std::span<const Cell> cells, char* target) {
  std::memset(target, 0, schema.end_offsets_start());
  size_t end = schema.fixed_bytes();
  for (const uint32_t index : schema.value_column_indexes()) {
    const ColumnSlot& slot = schema.slot(index);
    const Cell& cell = cells[index];
    if (cell.is_null()) SetBit(target, slot.position);
    if (slot.width == 0) {
      if (cell.has_value()) end += cell.bytes.copy(target + end, cell.bytes.size());
      StoreFixed(target + slot.offset, static_cast<uint32_t>(end));
    } else if (cell.has_value() && slot.width == sizeof(uint64_t)) {
      std::memcpy(target + slot.offset, cell.bytes.data(), sizeof(uint64_t));
    } else if (cell.has_value()) {
      std::memcpy(target + slot.offset, cell.bytes.data(), slot.width);
    }
  }
}

void AppendRowValue(const Schema& schema, std::span<const Cell> cells, std::string& output) {
  const size_t start = output.size();
  output.resize(start + GetRowValueSize(schema, cells));
  StoreRowValue(schema, cells, output.data() + start);
}

bool HasValidLayout(const Schema& schema, std::string_view value) {
  size_t end = schema.fixed_bytes();
  if (value.size() < end) return false;
  for (size_t offset = schema.end_offsets_start(); offset < schema.fixed_bytes();
       offset += sizeof(uint32_t)) {
    const auto next_end = LoadFixed<uint32_t>(value.data() + offset);
    if (next_end < end) return false;
    end = next_end;
  }
  return end == value.size();
}

absl::Status CheckRowValueSize(size_t size) {
  if (size <= kMaxRowValueBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("the row has ", size, " bytes, more than the limit of ", kMaxRowValueBytes));
}

absl::Status ValidateRowValue(const Schema& schema, std::string_view value) {
  NYALA_RETURN_IF_ERROR(CheckRowValueSize(value.size()));
  const size_t used_bit_count = schema.value_column_indexes().size() % 8;
  if (!HasValidLayout(schema, value) ||
      ((used_bit_count != 0 || schema.version_column_index()) &&
       static_cast<uint8_t>(value[schema.bitmap_bytes() - 1]) >> used_bit_count != 0)) {
    return absl::InvalidArgumentError("the encoded row is malformed");
  }
  const RowView row(schema, value);
  for (const uint32_t index : schema.value_column_indexes()) {
    const ColumnSlot& slot = schema.slot(index);
    const Column& column = schema.column(index);
    if (row.IsNull(slot)) {
      NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, Cell::MakeNull()));
      const std::string_view bytes = row.GetBytes(slot);
      if (bytes.size() != slot.width || bytes.find_first_not_of('\0') != std::string_view::npos) {
        return MakeColumnError(column, "a null cell must be all zeros or empty");
      }
    } else if (slot.width == 0 || HasInvalidCells(column.type.kind)) {
      NYALA_RETURN_IF_ERROR(ValidateColumnCell(column, Cell::FromBytes(row.GetBytes(slot))));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Value>> DecodeRow(const Schema& schema, std::string_view key,
                                             std::string_view value) {
  KeyDecoder decoder(schema);
  if (!decoder.Decode(key) || !HasValidLayout(schema, value)) {
    return absl::InvalidArgumentError("the encoded row is malformed");
  }
  const RowView row(schema, value);
  std::vector<Value> values;
  values.reserve(schema.column_count());
  for (size_t index = 0; index < schema.column_count(); ++index) {
    const ColumnSlot& slot = schema.slot(index);
    const Cell cell =
        slot.is_key ? Cell::FromBytes(decoder.GetCellBytes(slot.position)) : row.GetCell(index);
    values.push_back(DecodeCell(schema.column(index).type.kind, cell));
  }
  return values;
}

RowConverter::RowConverter(const Schema& source, const Schema& target)
    : source_(source), target_(target), cells_(target.column_count()) {
  for (const uint32_t index : target.value_column_indexes()) {
    const Column& column = target.column(index);
    if (const std::optional<size_t> source_index = source.FindColumnById(column.id)) {
      shared_columns_.emplace_back(*source_index, index);
    } else {
      cells_[index] = column.GetDefaultCell();
    }
  }
}

void RowConverter::AppendConverted(std::string_view source_value, std::string& output) {
  const RowView row(source_, source_value);
  for (const auto& [source_index, target_index] : shared_columns_) {
    cells_[target_index] = row.GetCell(source_index);
  }
  const size_t start = output.size();
  AppendRowValue(target_, cells_, output);
  if (IsDeletedValue(source_, source_value)) MarkValueDeleted(target_, output.data() + start);
}

}  // namespace nyala::schema
