#include "master/ddl/range_roller.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "master/ddl/tablet_alterer.h"
#include "master/split/split_policy.h"

namespace nyala::master {
namespace {

constexpr Duration kCheckInterval = 500ms;

bool HasBlockingTablet(const DdlEnvironment& environment, std::span<const TabletId> tablet_ids) {
  return std::ranges::any_of(tablet_ids, [&](TabletId tablet_id) {
    return WouldTabletBlockChange(environment.catalog, environment.view, tablet_id);
  });
}

// A suspension delays the operation, so only one that may have to wait is suspended.
bool ShouldSuspendOperation(const DdlEnvironment& environment, const Table& table) {
  if (!table.IsOperationSuspendable() ||
      environment.catalog.feature_level() < kFencingFeatureLevel) {
    return false;
  }
  switch (table.operation->stage()) {
    case proto::TableOperation::CREATING:  // See OperationDriver::ReassignAlias().
      return table.operation->target().name() != table.info.name();
    case proto::TableOperation::SEALING:  // See RangeSealer.
      return HasSilentServer(environment.view) ||
             HasBlockingTablet(environment, table.ListDroppedTablets());
    default:
      return HasBlockingTablet(environment, table.ListKeptTablets());
  }
}

// The count that the range with `current_key`, or the one before it, has needed. It is 0 if the
// table's default suffices.
uint32_t ChooseBucketCount(const DdlEnvironment& environment, const Table& table,
                           const std::string& current_key) {
  const SplitPolicy policy(environment.catalog, environment.view, environment.options);
  if (!policy.IsEnabled(TableId(table.info.table_id()))) return 0;
  const int current_index = CountRangesBelow(table.info, current_key);
  uint32_t bucket_count = 0;
  for (const int index : {current_index - 1, current_index}) {
    if (index < 0 || index == table.info.ranges_size()) continue;
    bucket_count = std::max(bucket_count, policy.CountNeededBuckets(table, index));
  }
  const schema::SchemaRef schema = *schema::Schema::Decode(table.info.schema());
  const auto partition_schema =
      schema::PartitionSchema::Decode(*schema, table.info.partition_schema());
  return bucket_count > partition_schema->bucket_count() ? bucket_count : 0;
}

// Falls back to the default count if the table has no hash columns, or a limit refuses more
// buckets.
OperationPlan PlanAddition(const DdlEnvironment& environment, const Table& table,
                           proto::AlterTableRequest request, const std::string& current_key) {
  const auto plan_with_count = [&](uint32_t bucket_count) {
    for (proto::KeyRange& range : *request.mutable_add_ranges())
      range.set_bucket_count(bucket_count);
    return ShouldSuspendOperation(environment, table)
               ? PlanSuspendingAddition(environment, table, request.add_ranges())
               : PlanOperation(environment, request);
  };
  if (const uint32_t bucket_count = ChooseBucketCount(environment, table, current_key)) {
    if (OperationPlan plan = plan_with_count(bucket_count); plan.ok()) return plan;
  }
  return plan_with_count(0);
}

}  // namespace

std::optional<proto::CatalogCommand::BeginOperation> RangeRoller::PlanNextOperation(
    const DdlEnvironment& environment) {
  if (environment.view.running_time() < next_check_time_) return std::nullopt;
  std::erase_if(problems_, [&](const auto& entry) {
    const Table* table = environment.catalog.FindVisibleTable(entry.first);
    return table == nullptr || !table->info.has_rolling_ranges();
  });
  std::optional<ClusterTime> time;
  for (const auto& [table_id, table] : environment.catalog.tables()) {
    if (!table.info.has_rolling_ranges()) continue;
    if (!time) time = environment.ComputeTime();
    if (auto operation = PlanTable(environment, table, *time)) return operation;
  }
  next_check_time_ = environment.view.running_time() + kCheckInterval;
  return std::nullopt;
}

// Additions and drops are separate operations, so that a full cluster still drops expired ranges.
std::optional<proto::CatalogCommand::BeginOperation> RangeRoller::PlanTable(
    const DdlEnvironment& environment, const Table& table, ClusterTime time) {
  const proto::TableInfo& info = table.info;
  const absl::StatusOr<RollingRanges> policy = RollingRanges::Create(info);
  if (!policy.ok()) return std::nullopt;
  proto::AlterTableRequest request;
  request.set_table_id(info.table_id());
  *request.mutable_add_ranges() = policy->ListMissingRanges(info, time);
  if (request.add_ranges().empty()) {
    problems_.erase(TableId(info.table_id()));
  } else if (OperationPlan plan =
                 PlanAddition(environment, table, request, policy->EncodeTime(time.current));
             plan.ok()) {
    runtime_.logger.LogInfo("Adding %d ranges to table '%s'",
                            plan->target().ranges_size() - info.ranges_size(), info.name());
    return *std::move(plan);
  } else if (!absl::IsUnavailable(plan.status())) {
    RecordProblem(info, plan.status());
  }

  const std::optional<proto::KeyRange> expired = policy->FindExpiredRanges(info, time);
  if (!expired || table.operation) return std::nullopt;
  request.clear_add_ranges();
  // The drop of an unavailable range would block the later ones, and all other DDL of the table.
  for (int index = 0; index < info.ranges_size() && info.ranges(index).lower() < expired->upper();
       ++index) {
    const std::vector<TabletId> tablet_ids = table.children.ListTablets(table.GetRangeRoots(index));
    if (HasBlockingTablet(environment, tablet_ids)) continue;
    *request.add_drop_ranges() = info.ranges(index);
  }
  if (request.drop_ranges().empty()) return std::nullopt;
  OperationPlan plan = PlanOperation(environment, request);
  if (!plan.ok()) return std::nullopt;
  runtime_.logger.LogInfo("Dropping %d expired ranges of table '%s'",
                          info.ranges_size() - plan->target().ranges_size(), info.name());
  return *std::move(plan);
}

void RangeRoller::RecordProblem(const proto::TableInfo& info, const absl::Status& status) {
  const std::string problem = absl::StrCat("the next rolling ranges of table '", info.name(),
                                           "' cannot be added: ", status.message());
  if (problems_.insert_or_assign(TableId(info.table_id()), problem).second) {
    runtime_.logger.LogWarning("%s", problem);
  }
}

}  // namespace nyala::master
