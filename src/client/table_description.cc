#include "client/table_description.h"

#include <algorithm>

#include "base/check.h"
#include "schema/pending_timestamp.h"

namespace nyala::client {
namespace {

using std::chrono::milliseconds;

absl::StatusOr<schema::KeyRange> EncodeRange(const schema::Schema& schema,
                                             const schema::PartitionSchema& partition_schema,
                                             const Range& range) {
  schema::KeyRange encoded;
  NYALA_ASSIGN_OR_RETURN(encoded.lower, partition_schema.EncodeRangeBound(schema, range.lower));
  NYALA_ASSIGN_OR_RETURN(encoded.upper, partition_schema.EncodeRangeBound(schema, range.upper));
  NYALA_RETURN_IF_ERROR(partition_schema.ValidateRange(schema, encoded));
  return encoded;
}

absl::Status AppendRanges(const TableDescription& table, const std::vector<Range>& ranges,
                          google::protobuf::RepeatedPtrField<proto::KeyRange>& output) {
  for (const Range& range : ranges) {
    NYALA_ASSIGN_OR_RETURN(const schema::KeyRange encoded,
                           EncodeRange(*table.schema, table.partition_schema, range));
    proto::KeyRange& added = *output.Add();
    added.set_lower(encoded.lower);
    added.set_upper(encoded.upper);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<TableDescriptionRef> DecodeTableInfo(const proto::TableInfo& info) {
  auto table = std::make_shared<TableDescription>();
  table->id = TableId(info.table_id());
  table->name = info.name();
  table->version = info.version();
  NYALA_ASSIGN_OR_RETURN(table->schema, schema::Schema::Decode(info.schema()));
  NYALA_ASSIGN_OR_RETURN(table->partition_schema,
                         schema::PartitionSchema::Decode(*table->schema, info.partition_schema()));
  for (const proto::KeyRange& range : info.ranges()) {
    table->ranges.push_back({range.lower(), range.upper()});
  }
  for (const proto::TableInfo::DroppedRange& dropped : info.dropped_ranges()) {
    table->dropped_ranges.push_back(
        {{dropped.range().lower(), dropped.range().upper()}, dropped.timestamp()});
  }
  table->replication_factor = info.replication_factor();
  table->history_retention = milliseconds(info.history_retention_ms());
  table->min_scan_timestamp = info.version() == 1 ? info.timestamp() : info.min_scan_timestamp();
  table->name_timestamp = info.name_timestamp();
  for (const proto::TableInfo::FormerColumnName& former : info.former_column_names()) {
    table->former_column_names.push_back(
        {former.name(), former.column_id(), former.end_timestamp()});
  }
  table->reassigned_names.assign(info.reassigned_names().begin(), info.reassigned_names().end());
  return table;
}

bool HasPendingTimestamp(const TableDescription& table) {
  return table.name_timestamp == schema::kPendingTimestamp ||
         (!table.former_column_names.empty() &&
          table.former_column_names.back().end_timestamp == schema::kPendingTimestamp);
}

absl::StatusOr<proto::CreateTableRequest> MakeCreateTableRequest(
    const TableDefinition& definition) {
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema,
                         schema::Schema::Create(definition.columns, definition.primary_key,
                                                definition.version_column));
  NYALA_ASSIGN_OR_RETURN(
      const schema::PartitionSchema partition_schema,
      schema::PartitionSchema::Create(*schema, definition.hash_columns,
                                      definition.hash_bucket_count, definition.range_columns));
  NYALA_ASSIGN_OR_RETURN(const schema::KeyRange bounds,
                         EncodeRange(*schema, partition_schema, definition.range_bounds));
  std::vector<std::string> starts = {bounds.lower};
  for (size_t index = 0; index < definition.range_splits.size(); ++index) {
    NYALA_ASSIGN_OR_RETURN(std::string split, partition_schema.EncodeRangeBound(
                                                  *schema, definition.range_splits[index]));
    if (split == bounds.lower || !bounds.Contains(split)) {
      return absl::InvalidArgumentError(
          absl::StrCat("range_splits[", index, "] is not strictly inside range_bounds"));
    }
    starts.push_back(std::move(split));
  }
  std::ranges::sort(starts);
  if (std::ranges::adjacent_find(starts) != starts.end()) {
    return absl::InvalidArgumentError("range_splits holds the same value twice");
  }
  if (definition.history_retention < 1ms) {
    return absl::InvalidArgumentError("history_retention must be at least 1 ms");
  }

  proto::CreateTableRequest request;
  request.set_name(definition.name);
  request.set_schema(schema->encoded());
  request.set_partition_schema(partition_schema.Encode());
  for (size_t index = 0; index < starts.size(); ++index) {
    proto::KeyRange& range = *request.add_ranges();
    range.set_lower(starts[index]);
    range.set_upper(index + 1 < starts.size() ? starts[index + 1] : bounds.upper);
  }
  request.set_replication_factor(definition.replication_factor);
  request.set_history_retention_ms(
      std::chrono::duration_cast<milliseconds>(definition.history_retention).count());
  return request;
}

absl::StatusOr<proto::AlterTableRequest> MakeAlterTableRequest(const TableDescription& table,
                                                               const TableAlteration& alteration) {
  proto::AlterTableRequest request;
  request.set_table_id(table.id.value());
  request.set_new_name(alteration.new_name);
  request.set_schema_alteration(alteration.columns.Encode());
  NYALA_RETURN_IF_ERROR(
      AppendRanges(table, alteration.drop_ranges, *request.mutable_drop_ranges()));
  NYALA_RETURN_IF_ERROR(AppendRanges(table, alteration.add_ranges, *request.mutable_add_ranges()));
  return request;
}

}  // namespace nyala::client
