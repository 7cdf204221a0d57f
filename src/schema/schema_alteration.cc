#include "schema/schema_alteration.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"

namespace nyala::schema {
namespace {

constexpr uint8_t kFormatVersion = 1;

size_t ReadColumnCount(ByteReader& reader) {
  const size_t count = reader.ReadCount();
  if (count <= kMaxColumnCount) return count;
  reader.MarkFailed();
  return 0;
}

// Finds the column `name`, and records that the alteration has changed it.
absl::StatusOr<size_t> ClaimColumn(const Schema& schema, const std::string& name,
                                   std::vector<bool>& is_changed) {
  const std::optional<size_t> index = schema.FindColumnByName(name);
  if (!index) return absl::InvalidArgumentError(absl::StrCat("column '", name, "' does not exist"));
  if (is_changed[*index]) {
    return MakeColumnError(schema.column(*index), "the column is dropped or renamed twice");
  }
  is_changed[*index] = true;
  return *index;
}

}  // namespace

std::string SchemaAlteration::Encode() const {
  std::string bytes;
  if (empty()) return bytes;
  AppendVarint(bytes, kFormatVersion, drop_columns.size());
  for (const std::string& name : drop_columns) AppendLengthPrefixed(bytes, name);
  AppendVarint(bytes, rename_columns.size());
  for (const auto& [old_name, new_name] : rename_columns) {
    AppendLengthPrefixed(bytes, old_name);
    AppendLengthPrefixed(bytes, new_name);
  }
  AppendVarint(bytes, add_columns.size());
  for (const Column& column : add_columns) AppendColumn(bytes, column);
  return bytes;
}

absl::StatusOr<SchemaAlteration> SchemaAlteration::Decode(std::string_view bytes) {
  SchemaAlteration alteration;
  if (bytes.empty()) return alteration;
  ByteReader reader(bytes);
  if (reader.ReadVarint() != kFormatVersion) reader.MarkFailed();
  alteration.drop_columns.resize(ReadColumnCount(reader));
  for (std::string& name : alteration.drop_columns) name = reader.ReadLengthPrefixed();
  alteration.rename_columns.resize(ReadColumnCount(reader));
  for (auto& [old_name, new_name] : alteration.rename_columns) {
    old_name = reader.ReadLengthPrefixed();
    new_name = reader.ReadLengthPrefixed();
  }
  alteration.add_columns.resize(ReadColumnCount(reader));
  for (Column& column : alteration.add_columns) column = ReadColumn(reader);
  if (!reader.ok() || !reader.empty()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the schema alteration is malformed, or has more than ", kMaxColumnCount, " columns"));
  }
  return alteration;
}

absl::StatusOr<SchemaRef> SchemaAlteration::ApplyTo(const Schema& schema,
                                                    uint32_t first_unused_number) const {
  std::vector<Column> columns = schema.columns();
  std::vector<bool> is_changed(columns.size());
  for (const std::string& name : drop_columns) {
    NYALA_ASSIGN_OR_RETURN(const size_t index, ClaimColumn(schema, name, is_changed));
    if (schema.slot(index).is_key) {
      return MakeColumnError(columns[index], "a primary key column cannot be dropped");
    }
    if (columns[index].is_version) {
      return MakeColumnError(columns[index], "the version column cannot be dropped");
    }
    columns[index].id = 0;
  }
  for (const auto& [old_name, new_name] : rename_columns) {
    NYALA_ASSIGN_OR_RETURN(const size_t index, ClaimColumn(schema, old_name, is_changed));
    columns[index].name = new_name;
  }
  std::erase_if(columns, [](const Column& column) { return column.id == 0; });

  ColumnId next_column_id = std::max(schema.next_column_id(), first_unused_number);
  for (Column column : add_columns) {
    if (column.GetDefaultCell().is_absent()) {
      return MakeColumnError(column, "an added column must be nullable or have a default");
    }
    column.id = next_column_id++;
    column.is_version = false;
    column.is_atomic_key = false;
    columns.push_back(std::move(column));
  }
  return CreateLaterVersion(schema, std::max(schema.version() + 1, first_unused_number),
                            next_column_id, std::move(columns), schema.is_read_only());
}

absl::StatusOr<SchemaRef> CreateLaterVersion(const Schema& schema, SchemaVersion version,
                                             ColumnId next_column_id, std::vector<Column> columns,
                                             bool is_read_only) {
  std::vector<ColumnId> key_column_ids;
  for (const uint32_t index : schema.key_column_indexes()) {
    key_column_ids.push_back(schema.column(index).id);
  }
  return Schema::CreateVersion(version, next_column_id, std::move(columns), key_column_ids,
                               is_read_only);
}

}  // namespace nyala::schema
