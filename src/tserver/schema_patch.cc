#include "tserver/schema_patch.h"

#include <map>
#include <vector>

#include "schema/schema_alteration.h"

namespace nyala::tserver {
namespace {

// Among the dropped IDs, it inverts Schema::is_read_only(). No column has this ID.
constexpr schema::ColumnId kReadOnlyChangeId = 0;

}  // namespace

std::string EncodeSchemaPatch(const schema::Schema& earlier, const schema::Schema& later) {
  std::string dropped_ids;
  for (const schema::Column& column : earlier.columns()) {
    if (!later.FindColumnById(column.id)) AppendVarint(dropped_ids, column.id);
  }
  if (earlier.is_read_only() != later.is_read_only()) AppendVarint(dropped_ids, kReadOnlyChangeId);
  std::string patch;
  AppendVarint(patch, later.version(), later.next_column_id());
  AppendLengthPrefixed(patch, dropped_ids);
  for (const schema::Column& column : later.columns()) {
    const std::optional<size_t> index = earlier.FindColumnById(column.id);
    if (!index || earlier.column(*index) != column) AppendColumn(patch, column);
  }
  return patch;
}

absl::StatusOr<schema::SchemaRef> ApplySchemaPatch(const schema::Schema& earlier,
                                                   std::string_view patch) {
  ByteReader reader(patch);
  const auto version = static_cast<schema::SchemaVersion>(reader.ReadVarint());
  const auto next_column_id = static_cast<schema::ColumnId>(reader.ReadVarint());
  std::map<uint64_t, schema::Column> columns_by_id;
  for (const schema::Column& column : earlier.columns()) columns_by_id[column.id] = column;
  ByteReader dropped_ids(reader.ReadLengthPrefixed());
  bool is_read_only = earlier.is_read_only();
  while (dropped_ids.ok() && !dropped_ids.empty()) {
    const uint64_t id = dropped_ids.ReadVarint();
    if (id == kReadOnlyChangeId) is_read_only = !earlier.is_read_only();
    columns_by_id.erase(id);
  }
  while (reader.ok() && !reader.empty()) {
    const schema::Column column = schema::ReadColumn(reader);
    columns_by_id[column.id] = column;
  }
  if (!reader.ok() || !dropped_ids.ok()) return absl::DataLossError("a schema patch is malformed");

  std::vector<schema::Column> columns;
  columns.reserve(columns_by_id.size());
  for (auto& [id, column] : columns_by_id) columns.push_back(std::move(column));
  return schema::CreateLaterVersion(earlier, version, next_column_id, std::move(columns),
                                    is_read_only);
}

}  // namespace nyala::tserver
