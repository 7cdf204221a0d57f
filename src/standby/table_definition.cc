#include "standby/table_definition.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "schema/tablet_bounds.h"

namespace nyala::standby {
namespace {

proto::KeyRange EncodeRange(const TableDescription& table, const schema::KeyRange& range) {
  proto::KeyRange encoded;
  encoded.set_lower(range.lower);
  encoded.set_upper(range.upper);
  encoded.set_bucket_count(table.bucket_layout.GetBucketCount(range.lower));
  return encoded;
}

Duration GetStandbyRetention(const TableDescription& source) {
  return std::max(source.history_retention, kMinStandbyRetention);
}

void DescribeSource(const TableDescription& source, proto::StandbyState& state) {
  state.set_source_table_id(source.id.value());
  state.set_source_table_name(source.name);
  state.clear_source_column_ids();
  for (const Column& column : source.schema->columns()) state.add_source_column_ids(column.id);
  // A source that is a standby itself has deferred these settings too.
  state.set_history_retention_ms(
      (source.standby ? source.standby->history_retention : source.history_retention) / 1ms);
  const std::optional<RollingRanges>& rolling_ranges =
      source.standby ? source.standby->rolling_ranges : source.rolling_ranges;
  state.clear_rolling_ranges();
  if (!rolling_ranges) return;
  proto::RollingRanges policy;
  policy.set_interval_ms(rolling_ranges->interval / 1ms);
  policy.set_ahead_count(rolling_ranges->ahead_count);
  policy.set_retention_ms(rolling_ranges->retention.value_or(0ms) / 1ms);
  state.set_rolling_ranges(policy.SerializeAsString());
}

// Both tables append their new columns, so they keep one order.
schema::SchemaAlteration PlanColumns(const AlterationInput& input) {
  const schema::Schema& source = *input.source.schema;
  const auto& source_ids = input.state.source_column_ids();
  schema::SchemaAlteration alteration;
  for (int index = 0; index < source_ids.size(); ++index) {
    const std::string& name = input.standby.schema->column(index).name;
    if (const std::optional<size_t> source_index = source.FindColumnById(source_ids[index]);
        !source_index) {
      alteration.drop_columns.push_back(name);
    } else if (source.column(*source_index).name != name) {
      alteration.rename_columns.emplace_back(name, source.column(*source_index).name);
    }
  }
  for (const Column& column : source.columns()) {
    if (!std::ranges::binary_search(source_ids, column.id))
      alteration.add_columns.push_back(column);
  }
  return alteration;
}

void PlanRanges(const AlterationInput& input, proto::AlterTableRequest& request) {
  std::vector<schema::KeyRange> remaining_ranges;
  for (const schema::KeyRange& range : input.standby.ranges) {
    // A table that is created without ranges gets the unbounded one.
    if (OverlapsAnyRange(range, input.dropped_ranges) ||
        (!HasRange(input.source.ranges, range) && !OverlapsAnyRange(range, input.kept_ranges))) {
      *request.add_drop_ranges() = EncodeRange(input.standby, range);
    } else {
      remaining_ranges.push_back(range);
    }
  }
  for (const schema::KeyRange& range : input.source.ranges) {
    if (!OverlapsAnyRange(range, input.kept_ranges) && !HasRange(remaining_ranges, range)) {
      *request.add_add_ranges() = EncodeRange(input.source, range);
    }
  }
  // A table without range columns gets another count only together with a new range.
  const uint32_t bucket_count = input.source.partition_schema.bucket_count();
  if (input.kept_ranges.empty() && bucket_count != input.standby.partition_schema.bucket_count()) {
    request.set_bucket_count(bucket_count);
  }
}

}  // namespace

proto::CreateTableRequest MakeStandbyCreation(const TableDescription& source) {
  proto::CreateTableRequest request;
  request.set_name(source.name);
  request.set_schema(source.schema->encoded());
  request.set_partition_schema(source.partition_schema.Encode());
  for (const schema::KeyRange& range : source.ranges) {
    *request.add_ranges() = EncodeRange(source, range);
  }
  request.set_replication_factor(source.replication_factor);
  request.set_history_retention_ms(GetStandbyRetention(source) / 1ms);
  request.set_auto_split(source.auto_split);
  DescribeSource(source, *request.mutable_standby());
  return request;
}

bool HasRange(std::span<const schema::KeyRange> sorted_ranges, const schema::KeyRange& range) {
  const auto match =
      std::ranges::lower_bound(sorted_ranges, range.lower, {}, &schema::KeyRange::lower);
  return match != sorted_ranges.end() && *match == range;
}

bool OverlapsAnyRange(const schema::KeyRange& range, std::span<const schema::KeyRange> ranges) {
  return std::ranges::any_of(ranges, [&](const schema::KeyRange& other) {
    return !schema::IntersectRanges(range, other).IsEmpty();
  });
}

std::string MakeInterimName(uint64_t table_id) {
  return absl::StrCat("renamed_standby_", table_id);
}

bool FollowsSourceName(uint64_t table_id, const std::string& name,
                       const proto::StandbyState& state) {
  return name == state.source_table_name() || name == MakeInterimName(table_id);
}

std::optional<proto::AlterTableRequest> PlanAlteration(const AlterationInput& input) {
  const TableDescription& source = input.source;
  const TableDescription& standby = input.standby;
  proto::AlterTableRequest request;
  request.set_schema_alteration(PlanColumns(input).Encode());
  if (!input.changes_only_columns) PlanRanges(input, request);
  if (!input.changes_only_columns && standby.name != source.name &&
      FollowsSourceName(standby.id.value(), standby.name, input.state)) {
    const std::string name = input.is_name_free ? source.name : MakeInterimName(standby.id.value());
    if (name != standby.name) request.set_new_name(name);
  }
  if (standby.history_retention != GetStandbyRetention(source)) {
    request.set_history_retention_ms(GetStandbyRetention(source) / 1ms);
  }
  if (standby.auto_split != source.auto_split) request.set_auto_split(source.auto_split);

  proto::StandbyState state = input.state;
  DescribeSource(source, state);
  if (input.changes_only_columns) state.set_source_table_name(input.state.source_table_name());
  if (request.ByteSizeLong() == 0 && state.SerializeAsString() == input.state.SerializeAsString()) {
    return std::nullopt;
  }
  state.clear_progress();
  *request.mutable_standby_change()->mutable_state() = std::move(state);
  return request;
}

proto::AlterTableRequest MakePromotion(const proto::StandbyState& state) {
  proto::AlterTableRequest request;
  request.set_is_read_only(false);
  request.set_history_retention_ms(state.history_retention_ms());
  if (!state.rolling_ranges().empty()) {
    request.mutable_rolling_ranges()->ParseFromString(state.rolling_ranges());
  }
  return request;
}

}  // namespace nyala::standby
