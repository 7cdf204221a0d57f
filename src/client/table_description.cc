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

absl::Status AppendRanges(const schema::Schema& schema,
                          const schema::PartitionSchema& partition_schema,
                          const std::vector<Range>& ranges,
                          google::protobuf::RepeatedPtrField<proto::KeyRange>& output) {
  for (const Range& range : ranges) {
    NYALA_ASSIGN_OR_RETURN(const schema::KeyRange encoded,
                           EncodeRange(schema, partition_schema, range));
    proto::KeyRange& added = *output.Add();
    added.set_lower(encoded.lower);
    added.set_upper(encoded.upper);
    added.set_bucket_count(range.hash_bucket_count);
  }
  return absl::OkStatus();
}

absl::Status AppendSplitRanges(const schema::Schema& schema,
                               const schema::PartitionSchema& partition_schema,
                               const TableDefinition& definition,
                               proto::CreateTableRequest& request) {
  NYALA_ASSIGN_OR_RETURN(const schema::KeyRange bounds,
                         EncodeRange(schema, partition_schema, definition.range_bounds));
  std::vector<std::string> starts = {bounds.lower};
  for (size_t index = 0; index < definition.range_splits.size(); ++index) {
    NYALA_ASSIGN_OR_RETURN(std::string split, partition_schema.EncodeRangeBound(
                                                  schema, definition.range_splits[index]));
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
  for (size_t index = 0; index < starts.size(); ++index) {
    proto::KeyRange& range = *request.add_ranges();
    range.set_lower(starts[index]);
    range.set_upper(index + 1 < starts.size() ? starts[index + 1] : bounds.upper);
    range.set_bucket_count(definition.range_bounds.hash_bucket_count);
  }
  return absl::OkStatus();
}

absl::Status CheckDuration(const char* name, std::optional<Duration> duration) {
  if (!duration || *duration >= 1ms) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(name, " must be at least 1 ms"));
}

template <typename Request>
absl::Status SetRetentions(std::optional<Duration> history_retention,
                           const std::optional<RollingRanges>& rolling_ranges, Request& request) {
  NYALA_RETURN_IF_ERROR(CheckDuration("history_retention", history_retention));
  request.set_history_retention_ms(history_retention.value_or(0ms) / 1ms);
  if (!rolling_ranges) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(CheckDuration("rolling_ranges.interval", rolling_ranges->interval));
  NYALA_RETURN_IF_ERROR(CheckDuration("rolling_ranges.retention", rolling_ranges->retention));
  proto::RollingRanges& policy = *request.mutable_rolling_ranges();
  policy.set_interval_ms(rolling_ranges->interval / 1ms);
  policy.set_retention_ms(rolling_ranges->retention.value_or(0ms) / 1ms);
  policy.set_ahead_count(rolling_ranges->ahead_count);
  return absl::OkStatus();
}

RollingRanges DecodeRollingRanges(const proto::RollingRanges& policy) {
  RollingRanges result{.interval = milliseconds(policy.interval_ms()),
                       .ahead_count = policy.ahead_count()};
  if (policy.retention_ms() != 0) result.retention = milliseconds(policy.retention_ms());
  return result;
}

TableDescription::Standby DecodeStandby(const proto::StandbyState& state) {
  using State = TableDescription::Standby::State;
  TableDescription::Standby standby{.history_retention =
                                        milliseconds(state.history_retention_ms())};
  if (state.progress().standby_timestamp() != 0) standby.state = State::kFollowing;
  if (state.is_damaged()) standby.state = State::kDamaged;
  if (proto::RollingRanges policy;
      !state.rolling_ranges().empty() && policy.ParseFromString(state.rolling_ranges())) {
    standby.rolling_ranges = DecodeRollingRanges(policy);
  }
  return standby;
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
    table->bucket_layout.AppendRange(range.lower(), range.bucket_count());
  }
  for (const proto::TableInfo::DroppedRange& dropped : info.dropped_ranges()) {
    table->dropped_ranges.push_back({{dropped.range().lower(), dropped.range().upper()},
                                     dropped.timestamp(),
                                     dropped.is_provisional(),
                                     dropped.is_merged(),
                                     dropped.provisional_timestamp(),
                                     dropped.is_presumed()});
  }
  table->replication_factor = info.replication_factor();
  table->history_retention = milliseconds(info.history_retention_ms());
  if (info.has_rolling_ranges()) table->rolling_ranges = DecodeRollingRanges(info.rolling_ranges());
  table->min_scan_timestamp =
      info.min_scan_timestamp() != 0 ? info.min_scan_timestamp() : info.timestamp();
  table->auto_split = info.auto_split();
  if (info.has_standby()) table->standby = DecodeStandby(info.standby());
  if (info.records_additions()) table->recorded_additions_timestamp = info.timestamp();
  table->name_timestamp = info.name_timestamp();
  for (const proto::TableInfo::FormerColumnName& former : info.former_column_names()) {
    table->former_column_names.push_back(
        {former.name(), former.column_id(), former.end_timestamp()});
  }
  table->reassigned_names.assign(info.reassigned_names().begin(), info.reassigned_names().end());
  return table;
}

absl::Status CheckReadable(const TableDescription& table) {
  using State = TableDescription::Standby::State;
  if (!table.standby || table.standby->state == State::kFollowing) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "standby table '", table.name, "' ",
      table.standby->state == State::kCopying ? "has no complete copy of its source yet"
                                              : "is damaged, and may lack rows",
      "; see `nyala replication status`. After `nyala replication drop`, the rows that it has can "
      "be read"));
}

bool HasPendingTimestamp(const TableDescription& table) {
  return table.name_timestamp == schema::kPendingTimestamp ||
         (!table.former_column_names.empty() &&
          table.former_column_names.back().end_timestamp == schema::kPendingTimestamp);
}

absl::StatusOr<proto::CreateTableRequest> MakeCreateTableRequest(
    const TableDefinition& definition) {
  NYALA_ASSIGN_OR_RETURN(
      const schema::SchemaRef schema,
      schema::Schema::Create(definition.columns, definition.primary_key, definition.version_column,
                             definition.atomic_key_columns));
  NYALA_ASSIGN_OR_RETURN(
      const schema::PartitionSchema partition_schema,
      schema::PartitionSchema::Create(*schema, definition.hash_columns,
                                      definition.hash_bucket_count, definition.range_columns));
  proto::CreateTableRequest request;
  request.set_name(definition.name);
  request.set_schema(schema->encoded());
  request.set_partition_schema(partition_schema.Encode());
  if (definition.ranges.empty()) {
    NYALA_RETURN_IF_ERROR(AppendSplitRanges(*schema, partition_schema, definition, request));
  } else if (definition.range_splits.empty() && definition.range_bounds.lower.empty() &&
             definition.range_bounds.upper.empty()) {
    NYALA_RETURN_IF_ERROR(
        AppendRanges(*schema, partition_schema, definition.ranges, *request.mutable_ranges()));
  } else {
    return absl::InvalidArgumentError(
        "ranges cannot be combined with range_bounds or range_splits");
  }
  request.set_auto_split(definition.auto_split);
  request.set_replication_factor(definition.replication_factor);
  NYALA_RETURN_IF_ERROR(
      SetRetentions(definition.history_retention, definition.rolling_ranges, request));
  return request;
}

absl::StatusOr<proto::AlterTableRequest> MakeAlterTableRequest(const TableDescription& table,
                                                               const TableAlteration& alteration) {
  proto::AlterTableRequest request;
  request.set_table_id(table.id.value());
  request.set_new_name(alteration.new_name);
  request.set_expected_name(alteration.expected_name);
  request.set_schema_alteration(alteration.columns.Encode());
  NYALA_RETURN_IF_ERROR(AppendRanges(*table.schema, table.partition_schema, alteration.drop_ranges,
                                     *request.mutable_drop_ranges()));
  NYALA_RETURN_IF_ERROR(AppendRanges(*table.schema, table.partition_schema, alteration.add_ranges,
                                     *request.mutable_add_ranges()));
  if (alteration.hash_bucket_count) {
    NYALA_RETURN_IF_ERROR(
        table.partition_schema.WithBucketCount(*alteration.hash_bucket_count).status());
    request.set_bucket_count(*alteration.hash_bucket_count);
  }
  if (alteration.stops_rolling && alteration.rolling_ranges) {
    return absl::InvalidArgumentError("an alteration cannot both set and stop rolling ranges");
  }
  if (alteration.auto_split) request.set_auto_split(*alteration.auto_split);
  if (alteration.stops_rolling) request.set_stops_rolling(true);
  NYALA_RETURN_IF_ERROR(
      SetRetentions(alteration.history_retention, alteration.rolling_ranges, request));
  return request;
}

}  // namespace nyala::client
