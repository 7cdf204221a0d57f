#include "master/ddl/ddl_validation.h"

#include <algorithm>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "master/catalog/name_history.h"
#include "master/ddl/standby_tables.h"
#include "master/ddl/table_limits.h"
#include "master/ddl/tablet_alterer.h"
#include "schema/partition_schema.h"
#include "schema/pending_timestamp.h"
#include "schema/schema_alteration.h"

namespace nyala::master {
namespace {

using BeginOperation = proto::CatalogCommand::BeginOperation;

constexpr uint32_t kDefaultReplicationFactor = 3;
constexpr uint64_t kDefaultHistoryRetentionMs = uint64_t{24} * 60 * 60 * 1000;
constexpr uint64_t kMaxHistoryRetentionMs = kDefaultHistoryRetentionMs * 365 * 100;

struct PlannedRange {
  const proto::KeyRange* range = nullptr;
  int source_index = -1;   // Among the table's current ranges.
  int request_index = -1;  // Among the request's new ranges.
};

bool IsBelow(const proto::KeyRange& left, const proto::KeyRange& right) {
  return !left.upper().empty() && left.upper() <= right.lower();
}

bool ContainsRange(const proto::KeyRange& outer, const proto::KeyRange& inner) {
  return outer.lower() <= inner.lower() &&
         (outer.upper().empty() || (!inner.upper().empty() && inner.upper() <= outer.upper()));
}

absl::Status MakeBusyError() { return absl::UnavailableError("another operation is running"); }

absl::Status CheckNewName(const Catalog& catalog, const std::string& name) {
  if (name.empty() || name.size() > schema::kMaxNameBytes ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "a table name must have 1 to %d bytes and no control character; this one has %d bytes",
        schema::kMaxNameBytes, name.size()));
  }
  if (catalog.IsNameLocked(name)) return MakeBusyError();
  if (catalog.FindVisibleTable(name) != nullptr) {
    return absl::AlreadyExistsError(absl::StrFormat("table '%s' already exists", name));
  }
  return absl::OkStatus();
}

absl::Status CheckCatalogCapacity(const DdlEnvironment& environment, const proto::TableInfo& target,
                                  uint64_t new_tablet_count, const char* advice) {
  if (!environment.disk_status.ok()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the masters cannot add tablets to table '%s': %s", target.name(),
                        environment.disk_status.message()));
  }
  const uint64_t tablet_count = environment.catalog.CountPlannedTablets();
  if (tablet_count + new_tablet_count > environment.options.max_tablet_count) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "table '%s' needs %d new tablets, but the cluster has %d and its limit is %d; %s",
        target.name(), new_tablet_count, tablet_count, environment.options.max_tablet_count,
        advice));
  }
  return absl::OkStatus();
}

absl::Status CheckCapacity(const DdlEnvironment& environment, const proto::TableInfo& target,
                           uint64_t new_tablet_count) {
  if (new_tablet_count == 0) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(CheckCatalogCapacity(environment, target, new_tablet_count,
                                             "use fewer hash buckets or ranges"));
  return CheckServerCount(environment.view, environment.options, target);
}

absl::Status ValidateRanges(const schema::Schema& schema,
                            const schema::PartitionSchema& partition_schema, const Ranges& ranges) {
  for (const proto::KeyRange& range : ranges) {
    NYALA_RETURN_IF_ERROR(partition_schema.ValidateRange(schema, {range.lower(), range.upper()}));
    if (range.bucket_count() != 0) {
      NYALA_RETURN_IF_ERROR(partition_schema.WithBucketCount(range.bucket_count()).status());
    }
  }
  return absl::OkStatus();
}

// Each of `drop_ranges` must cover one or more whole ranges of the table, and cut none.
absl::StatusOr<std::vector<PlannedRange>> ListKeptRanges(const proto::TableInfo& info,
                                                         const Ranges& drop_ranges) {
  const Ranges& ranges = info.ranges();
  std::vector<bool> is_dropped(ranges.size());
  for (int drop_index = 0; drop_index < drop_ranges.size(); ++drop_index) {
    const proto::KeyRange& dropped = drop_ranges[drop_index];
    const auto first = std::partition_point(
        ranges.begin(), ranges.end(), [&](const auto& range) { return IsBelow(range, dropped); });
    auto range = first;
    for (; range != ranges.end() && !IsBelow(dropped, *range); ++range) {
      if (!ContainsRange(dropped, *range) || is_dropped[range - ranges.begin()]) {
        return absl::InvalidArgumentError(absl::StrFormat(
            "drop_ranges[%d] covers only part of a range of table '%s', or a range that is dropped "
            "twice; use the bounds of existing ranges",
            drop_index, info.name()));
      }
      is_dropped[range - ranges.begin()] = true;
    }
    if (range == first) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "drop_ranges[%d] covers no range of table '%s'", drop_index, info.name()));
    }
  }
  std::vector<PlannedRange> kept;
  for (int index = 0; index < ranges.size(); ++index) {
    if (!is_dropped[index]) kept.push_back({&ranges[index], index});
  }
  return kept;
}

// Sets the target's ranges to `planned` and `new_ranges` together, in order.
absl::Status SetTargetRanges(std::vector<PlannedRange> planned, const Ranges& new_ranges,
                             BeginOperation& command) {
  for (int index = 0; index < new_ranges.size(); ++index) {
    planned.push_back({&new_ranges[index], -1, index});
  }
  std::ranges::stable_sort(planned, [](const PlannedRange& left, const PlannedRange& right) {
    return left.range->lower() < right.range->lower();
  });
  command.mutable_target()->clear_ranges();
  command.clear_source_range_indexes();
  for (size_t index = 0; index < planned.size(); ++index) {
    if (index > 0 && !IsBelow(*planned[index - 1].range, *planned[index].range)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the new range at index %d overlaps another range of table '%s'",
                          std::max(planned[index - 1].request_index, planned[index].request_index),
                          command.target().name()));
    }
    *command.mutable_target()->add_ranges() = *planned[index].range;
    command.add_source_range_indexes(planned[index].source_index);
  }
  return absl::OkStatus();
}

// Sets and checks the target's ranges. A request that sets a rolling policy also adds the ranges
// that are due, so that the table takes current rows as soon as the request returns.
absl::Status PlanRanges(const DdlEnvironment& environment, uint32_t default_bucket_count,
                        const std::vector<PlannedRange>& kept, Ranges new_ranges,
                        bool sets_rolling_policy, BeginOperation& command) {
  proto::TableInfo& target = *command.mutable_target();
  NYALA_RETURN_IF_ERROR(SetTargetRanges(kept, new_ranges, command));
  if (sets_rolling_policy) {
    NYALA_ASSIGN_OR_RETURN(const RollingRanges policy, RollingRanges::Create(target));
    new_ranges.MergeFrom(policy.ListMissingRanges(target, environment.ComputeTime()));
    NYALA_RETURN_IF_ERROR(SetTargetRanges(kept, new_ranges, command));
  }
  if (target.has_rolling_ranges() && !target.ranges().empty() &&
      target.ranges().rbegin()->upper().empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "table '%s' cannot have both rolling ranges and a range without an upper bound",
        target.name()));
  }
  SetMissingBucketCounts(default_bucket_count, target);
  uint64_t new_tablet_count = 0;
  for (int index = 0; index < target.ranges_size(); ++index) {
    if (command.source_range_indexes(index) < 0)
      new_tablet_count += target.ranges(index).bucket_count();
  }
  NYALA_RETURN_IF_ERROR(CheckCapacity(environment, target, new_tablet_count));
  return CheckTableSize(environment.catalog, environment.view, target);
}

// Only a table's first retention trusts the wall clocks, so no other alteration adopts a jump.
void StartExpiryClock(const DdlEnvironment& environment, const proto::TableInfo& current,
                      BeginOperation& command) {
  if (environment.catalog.feature_level() >= kRelease06FeatureLevel &&
      current.rolling_ranges().retention_ms() == 0 &&
      command.target().rolling_ranges().retention_ms() != 0) {
    command.set_expiry_time(environment.ComputeTime().current);
  }
}

absl::Status CheckHistoryRetention(uint64_t retention_ms) {
  if (retention_ms <= kMaxHistoryRetentionMs) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "history_retention_ms is %d, but must be at most %d", retention_ms, kMaxHistoryRetentionMs));
}

// From kFencingFeatureLevel, OperationDriver reassigns the alias within the operation. A leader of
// an earlier release would not, so the request is then planned again once a reassignment has
// finished.
OperationPlan ReassignAliasFirst(const Catalog& catalog, BeginOperation command) {
  NYALA_ASSIGN_OR_RETURN(auto reassignment, PlanAliasReassignment(catalog, command.target()));
  if (catalog.feature_level() >= kFencingFeatureLevel) return command;
  return std::move(reassignment).value_or(std::move(command));
}

OperationPlan PlanAlteration(const DdlEnvironment& environment, const Table& table,
                             const proto::AlterTableRequest& request) {
  if (!request.expected_name().empty() && request.expected_name() != table.info.name()) {
    return MakeTableNotFoundError(request.expected_name());
  }
  NYALA_RETURN_IF_ERROR(CheckAlterable(table.info, request));
  const bool is_renamed = !request.new_name().empty() && request.new_name() != table.info.name();
  if (is_renamed) NYALA_RETURN_IF_ERROR(CheckNewName(environment.catalog, request.new_name()));
  NYALA_RETURN_IF_ERROR(CheckHistoryRetention(request.history_retention_ms()));

  BeginOperation command;
  command.set_request_id(request.request_id());
  proto::TableInfo& target = *command.mutable_target();
  target = MakeAlterationTarget(table.info);

  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(target.schema()));
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaAlteration alteration,
                         schema::SchemaAlteration::Decode(request.schema_alteration()));
  if (request.history_retention_ms() != 0)
    target.set_history_retention_ms(request.history_retention_ms());
  // The tablets get a new retention with a new schema version.
  if (!alteration.empty() || target.history_retention_ms() != table.info.history_retention_ms()) {
    NYALA_RETURN_IF_ERROR(CheckSchemaIsRecovered(environment.catalog, environment.view, table));
    NYALA_ASSIGN_OR_RETURN(
        const schema::SchemaRef new_schema,
        alteration.ApplyTo(*schema, environment.catalog.GetFirstUnusedSchemaNumber()));
    target.set_schema(new_schema->encoded());
    RecordFormerColumnNames(*schema, *new_schema, target);
  }
  NYALA_RETURN_IF_ERROR(PlanStandbyState(environment.catalog, request, target));

  NYALA_ASSIGN_OR_RETURN(schema::PartitionSchema partition_schema,
                         schema::PartitionSchema::Decode(*schema, target.partition_schema()));
  if (request.bucket_count() != 0) {
    NYALA_ASSIGN_OR_RETURN(partition_schema,
                           partition_schema.WithBucketCount(request.bucket_count()));
    target.set_partition_schema(partition_schema.Encode());
  }
  NYALA_RETURN_IF_ERROR(ValidateRanges(*schema, partition_schema, request.drop_ranges()));
  NYALA_RETURN_IF_ERROR(ValidateRanges(*schema, partition_schema, request.add_ranges()));
  NYALA_ASSIGN_OR_RETURN(const std::vector<PlannedRange> kept,
                         ListKeptRanges(table.info, request.drop_ranges()));
  if (request.bucket_count() != 0 && !kept.empty() &&
      partition_schema.GetRangeColumnIndexes(*schema).empty() &&
      request.bucket_count() != table.info.ranges(0).bucket_count()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "table '%s' keeps its %d hash buckets, because a bucket count applies only to new ranges, "
        "and it has no range columns; copy its rows into a new table with %d buckets",
        table.info.name(), table.info.ranges(0).bucket_count(), request.bucket_count()));
  }
  if (request.has_auto_split()) target.set_auto_split(request.auto_split());
  if (request.stops_rolling()) target.clear_rolling_ranges();
  if (request.has_rolling_ranges()) *target.mutable_rolling_ranges() = request.rolling_ranges();
  StartExpiryClock(environment, table.info, command);
  // A promotion does not wait for enough servers. Its due ranges are then added later. So are those
  // of a rename that may wait for another table, since RangeRoller could not add them meanwhile.
  const bool may_wait_for_name =
      is_renamed && table.info.has_rolling_ranges() &&
      IsAliasOfOtherTable(environment.catalog, request.new_name(), target);
  const bool adds_due_ranges =
      request.has_rolling_ranges() && !may_wait_for_name &&
      (!request.has_standby_change() ||
       CheckServerCount(environment.view, environment.options, target).ok());
  NYALA_RETURN_IF_ERROR(PlanRanges(environment, partition_schema.bucket_count(), kept,
                                   request.add_ranges(), adds_due_ranges, command));
  if (!is_renamed) return command;
  RenameTable(environment.catalog, request.new_name(), target);
  if (!request.expected_name().empty()) {
    target.set_name_timestamp(schema::kPendingTimestamp);
    NYALA_RETURN_IF_ERROR(ReassignAlias(environment.catalog, request.expected_name(), target));
  }
  return ReassignAliasFirst(environment.catalog, std::move(command));
}

}  // namespace

OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::CreateTableRequest& request) {
  NYALA_RETURN_IF_ERROR(CheckNewName(environment.catalog, request.name()));
  NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(request.schema()));
  NYALA_ASSIGN_OR_RETURN(const schema::PartitionSchema partition_schema,
                         schema::PartitionSchema::Decode(*schema, request.partition_schema()));
  const uint32_t replication_factor =
      request.replication_factor() == 0 ? kDefaultReplicationFactor : request.replication_factor();
  if (replication_factor % 2 == 0 || replication_factor > kMaxReplicationFactor) {
    return absl::InvalidArgumentError(
        absl::StrFormat("replication_factor is %d, but must be odd and at most %d",
                        replication_factor, kMaxReplicationFactor));
  }
  NYALA_RETURN_IF_ERROR(CheckHistoryRetention(request.history_retention_ms()));

  BeginOperation command;
  command.set_request_id(request.request_id());
  command.set_bucket_count(partition_schema.bucket_count());
  proto::TableInfo& target = *command.mutable_target();
  target.set_name(request.name());
  target.set_schema(request.schema());
  target.set_partition_schema(request.partition_schema());
  target.set_replication_factor(replication_factor);
  target.set_auto_split(request.auto_split());
  target.set_history_retention_ms(request.history_retention_ms() == 0
                                      ? kDefaultHistoryRetentionMs
                                      : request.history_retention_ms());
  NYALA_RETURN_IF_ERROR(PlanStandbyState(request, target));
  Ranges ranges = request.ranges();
  if (ranges.empty()) ranges.Add();
  NYALA_RETURN_IF_ERROR(ValidateRanges(*schema, partition_schema, ranges));
  if (request.has_rolling_ranges()) {
    *target.mutable_rolling_ranges() = request.rolling_ranges();
    NYALA_ASSIGN_OR_RETURN(const RollingRanges policy, RollingRanges::Create(target));
    NYALA_RETURN_IF_ERROR(policy.DivideUnboundedRange(environment.ComputeTime(), ranges));
    StartExpiryClock(environment, /*current=*/{}, command);
  }
  NYALA_RETURN_IF_ERROR(PlanRanges(environment, partition_schema.bucket_count(), {},
                                   std::move(ranges), request.has_rolling_ranges(), command));
  return ReassignAliasFirst(environment.catalog, std::move(command));
}

OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::AlterTableRequest& request) {
  const Table* table = environment.catalog.FindVisibleTable(TableId(request.table_id()));
  if (table == nullptr) return MakeTableNotFoundError(TableId(request.table_id()));
  if (table->operation) return MakeBusyError();
  return PlanAlteration(environment, *table, request);
}

OperationPlan PlanSuspendingAddition(const DdlEnvironment& environment, const Table& table,
                                     const Ranges& ranges) {
  const Ranges& planned = table.GetOldestOperation().target().ranges();
  proto::AlterTableRequest request;
  for (const proto::KeyRange& range : ranges) {
    const auto next = std::partition_point(
        planned.begin(), planned.end(), [&](const auto& other) { return IsBelow(other, range); });
    if (next == planned.end() || IsBelow(range, *next)) *request.add_add_ranges() = range;
  }
  if (request.add_ranges().empty()) return MakeBusyError();
  NYALA_ASSIGN_OR_RETURN(BeginOperation command, PlanAlteration(environment, table, request));
  command.set_suspends_operation(true);
  return command;
}

OperationPlan PlanSuspendingDrop(const DdlEnvironment& environment, const Table& table,
                                 const Ranges& ranges) {
  const proto::TableOperation& operation = *table.operation;
  const proto::TableInfo& target = operation.target();
  if (environment.catalog.feature_level() < kRelease06FeatureLevel ||
      target.rolling_ranges().retention_ms() != table.info.rolling_ranges().retention_ms()) {
    return MakeBusyError();
  }
  const absl::btree_set<uint64_t> kept_ids(operation.tablet_ids().begin(),
                                           operation.tablet_ids().end());
  proto::AlterTableRequest request;
  for (const proto::KeyRange& range : ranges) {
    const auto index =
        std::ranges::lower_bound(table.info.ranges(), range.lower(), {}, &proto::KeyRange::lower) -
        table.info.ranges().begin();
    if (kept_ids.contains(table.GetRangeRoots(static_cast<int>(index)).front().value())) {
      *request.add_drop_ranges() = range;
    }
  }
  if (request.drop_ranges().empty()) return MakeBusyError();
  NYALA_ASSIGN_OR_RETURN(BeginOperation command, PlanAlteration(environment, table, request));
  command.set_suspends_operation(true);
  return command;
}

OperationPlan PlanOperation(const DdlEnvironment& environment,
                            const proto::DropTableRequest& request) {
  const Table* table = environment.catalog.FindUnfinishedTable(request.name());
  if (table == nullptr) {
    if (environment.catalog.IsNameLocked(request.name())) return MakeBusyError();
    table = environment.catalog.FindVisibleTable(request.name());
  }
  if (table == nullptr) return MakeTableNotFoundError(request.name());
  NYALA_RETURN_IF_ERROR(CheckDroppable(table->info));
  BeginOperation command;
  command.set_request_id(request.request_id());
  command.set_is_drop(true);
  *command.mutable_target() = table->GetLatestInfo();
  command.mutable_target()->clear_ranges();
  command.mutable_target()->clear_dropped_ranges();
  return command;
}

absl::Status CheckSplitCapacity(const DdlEnvironment& environment, const Table& table,
                                uint64_t split_count, uint64_t key_bytes) {
  NYALA_RETURN_IF_ERROR(
      CheckCatalogCapacity(environment, table.info, split_count, "split at fewer keys"));
  return CheckSplitSize(environment.catalog, environment.view, table, split_count, key_bytes);
}

absl::Status CheckServerCount(const ClusterView& view, const MasterOptions& options,
                              const proto::TableInfo& target) {
  const bool has_enough_servers = view.CountHostsAcceptingReplicas() >= target.replication_factor();
  if (view.HasUnknownServer() ||
      (!has_enough_servers && view.GetRegistrationDuration() < options.liveness_timeout)) {
    return absl::UnavailableError("some tablet servers have not reported yet");
  }
  if (!has_enough_servers) {
    return absl::FailedPreconditionError(
        absl::StrFormat("table '%s' has replication factor %d, but %s", target.name(),
                        target.replication_factor(), view.DescribeAcceptingServers()));
  }
  return absl::OkStatus();
}

proto::RequestRecord MakeRefusalRecord(uint64_t request_id, const absl::Status& status) {
  proto::RequestRecord record;
  record.set_request_id(request_id);
  record.set_status_code(static_cast<uint32_t>(status.code()));
  record.set_status_message(std::string(status.message()));
  return record;
}

absl::Status MakeTableNotFoundError(std::string_view name) {
  return absl::NotFoundError(absl::StrFormat(
      "table '%s' does not exist", std::string(name.substr(0, 4 * schema::kMaxNameBytes))));
}

absl::Status MakeTableNotFoundError(TableId table_id) {
  return absl::NotFoundError(
      absl::StrFormat("the table with ID %d does not exist; it was dropped", table_id.value()));
}

}  // namespace nyala::master
