#include "daemon/offline_documents.h"

#include <string>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "schema/key_encoding.h"
#include "schema/value_text.h"

namespace nyala::daemon {
namespace {

using Json = nlohmann::json;

Json ListColumnNames(const schema::Schema& schema, const std::vector<uint32_t>& column_indexes) {
  Json names = Json::array();
  for (const uint32_t index : column_indexes) names.push_back(schema.column(index).name);
  return names;
}

// `bound` starts with key parts of the columns with `column_indexes`. A shortened part is shown as
// bytes. Returns null for an empty bound.
Json FormatBound(const schema::Schema& schema, const std::vector<uint32_t>& column_indexes,
                 std::string_view bound) {
  if (bound.empty()) return nullptr;
  std::vector<std::string> texts;
  for (size_t position = 0; position < column_indexes.size() && !bound.empty(); ++position) {
    const schema::Column& column = schema.column(column_indexes[position]);
    const size_t size = schema::GetKeyPartSize(column.type.kind, bound);
    if (size == 0) {
      texts.push_back(
          absl::StrCat(column.name, "~", schema::FormatValue(column.type, std::string(bound))));
      break;
    }
    std::string scratch;
    const auto cell = schema::Cell::FromBytes(
        schema::DecodeKeyPart(column.type.kind, bound.substr(0, size), scratch));
    texts.push_back(
        absl::StrCat(column.name, "=",
                     schema::FormatValue(column.type, schema::DecodeCell(column.type.kind, cell))));
    bound.remove_prefix(size);
  }
  return absl::StrCat("(", absl::StrJoin(texts, ", "), ")");
}

}  // namespace

Json DescribeReplica(const tserver::OfflineTablet& tablet, const tserver::OfflineLogEnd& log_end) {
  const schema::Schema& schema = *tablet.table->schema();
  const schema::PartitionSchema& partition_schema = tablet.table->partition_schema();
  const std::vector<uint32_t> range_indexes = partition_schema.GetRangeColumnIndexes(schema);
  const schema::KeyRange range =
      schema::PartitionSchema::GetRange(tablet.partition.lower, tablet.partition.upper);
  Json column_names = Json::array();
  for (const schema::Column& column : schema.columns()) column_names.push_back(column.name);
  Json child_ids = Json::array();
  if (tablet.split) {
    for (const TabletId id : tserver::ListChildIds(tablet.split->message))
      child_ids.push_back(id.value());
  }
  return {{"table_id", tablet.table->table_id().value()},
          {"column_names", column_names},
          {"bucket", schema::PartitionSchema::GetBucket(tablet.partition.lower)},
          {"bucket_count", partition_schema.bucket_count()},
          {"range_start", FormatBound(schema, range_indexes, range.lower)},
          {"range_end", FormatBound(schema, range_indexes, range.upper)},
          {"key_start", FormatBound(schema, schema.key_column_indexes(), tablet.keys.lower)},
          {"key_end", FormatBound(schema, schema.key_column_indexes(), tablet.keys.upper)},
          {"is_dropped", tablet.lifecycle == tserver::TabletLifecycle::kSealed},
          {"child_tablet_ids", child_ids},
          {"has_released_rows", tablet.lifecycle == tserver::TabletLifecycle::kReleased},
          {"last_term", log_end.last_entry_id.term},
          {"last_index", log_end.last_entry_id.index},
          {"last_timestamp", log_end.last_timestamp},
          {"last_write_timestamp", tablet.last_write_timestamp},
          {"last_write_time", schema::FormatInstant(tablet.last_write_timestamp)},
          {"last_time", schema::FormatInstant(log_end.last_timestamp)},
          {"unconfirmed_command_count", log_end.unconfirmed_command_count},
          {"missing_entry_count", log_end.missing_entry_count},
          {"is_log_end_known", log_end.is_end_known}};
}

Json DescribeTable(const tserver::TableMetadata& table) {
  const schema::Schema& schema = *table.schema();
  Json columns = Json::array();
  for (const schema::Column& column : schema.columns()) {
    const auto& default_bytes = column.default_bytes;
    columns.push_back(
        {{"name", column.name},
         {"type", schema::FormatType(column.type)},
         {"nullable", column.is_nullable},
         {"default", default_bytes ? Json(absl::BytesToHexString(*default_bytes)) : Json()}});
  }
  const auto& version_index = schema.version_column_index();
  const schema::PartitionSchema& partition_schema = table.partition_schema();
  return {{"columns", columns},
          {"primary_key", ListColumnNames(schema, schema.key_column_indexes())},
          {"atomic_key_columns", schema.ListAtomicKeyColumnNames()},
          {"version_column", version_index ? Json(schema.column(*version_index).name) : Json()},
          {"hash_columns", ListColumnNames(schema, partition_schema.GetHashColumnIndexes(schema))},
          {"hash_buckets", partition_schema.bucket_count()},
          {"history_retention_seconds", table.GetHistoryRetention() / 1.0s}};
}

Json DescribeDamage(const schema::Schema& schema, const storage::SalvageScanResult& result) {
  Json ranges = Json::array();
  for (const auto& [first_key, last_key] : result.damaged_ranges) {
    ranges.push_back({{"first_key", FormatBound(schema, schema.key_column_indexes(), first_key)},
                      {"last_key", FormatBound(schema, schema.key_column_indexes(), last_key)},
                      {"encoded_first_key", absl::BytesToHexString(first_key)},
                      {"encoded_last_key", absl::BytesToHexString(last_key)}});
  }
  return {{"skipped_ranges", ranges},
          {"unreadable_row_count", result.unreadable_row_count},
          {"stale_row_count", result.stale_row_count}};
}

}  // namespace nyala::daemon
