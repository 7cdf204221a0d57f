#include "master/ddl/range_roller.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "master/ddl/tablet_alterer.h"
#include "master/split/split_policy.h"

namespace nyala::master {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kMinSuspensionLead = 5s;

bool HasRetention(const Table* table) {
  return table != nullptr && table->info.rolling_ranges().retention_ms() != 0;
}

// The next leader's expiry clock lags by up to this.
Duration GetClockUpdateInterval(const proto::RollingRanges& policy) {
  return std::clamp<Duration>(std::chrono::milliseconds(policy.interval_ms() / 10), 1s, 1min);
}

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
      return (!table.suspended_operation && HasSilentServer(environment.view)) ||
             HasBlockingTablet(environment, table.ListDroppedTablets());
    default:
      return HasBlockingTablet(environment, table.ListKeptTablets());
  }
}

// An addition waits for the drop unless a tablet blocks that, and a RangeSealer may wait for a
// second. So the drop needs future ranges that last longer, and an operation that a tablet blocks.
bool ShouldSuspendForExpiry(const DdlEnvironment& environment, const Table& table) {
  const proto::RollingRanges& policy = table.info.rolling_ranges();
  if (std::chrono::milliseconds(policy.interval_ms() * policy.ahead_count()) < kMinSuspensionLead ||
      table.suspended_operation || !ShouldSuspendOperation(environment, table)) {
    return false;
  }
  const proto::TableOperation::Stage stage = table.operation->stage();
  return stage == proto::TableOperation::ALTERING ||
         (stage == proto::TableOperation::SEALING &&
          HasBlockingTablet(environment, table.ListDroppedTablets()));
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

std::optional<proto::CatalogCommand> RangeRoller::PlanNextCommand(
    const DdlEnvironment& environment) {
  const Catalog& catalog = environment.catalog;
  const auto is_idle = [&](TableId table_id) {
    return !catalog.changing_table_ids().contains(table_id);
  };
  if (std::erase_if(busy_table_ids_, is_idle) != 0) next_check_time_ = {};
  if (environment.view.running_time() < next_check_time_) return std::nullopt;
  std::erase_if(problems_, [&](const auto& entry) {
    const Table* table = catalog.FindVisibleTable(entry.first);
    return table == nullptr || !table->info.has_rolling_ranges();
  });
  const auto lacks_retention = [&](const auto& entry) {
    return !HasRetention(catalog.FindVisibleTable(entry.first));
  };
  std::erase_if(clocks_, lacks_retention);
  std::erase_if(delayed_expiries_, lacks_retention);
  std::optional<ClusterTime> time;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (!table.info.has_rolling_ranges()) continue;
    if (!time) {
      time = environment.ComputeTime();
      if (AdvanceClocks(catalog, *time)) return PlanClockUpdate();
    }
    if (auto operation = PlanTable(environment, table, *time)) {
      proto::CatalogCommand command;
      *command.mutable_begin_operation() = *std::move(operation);
      return command;
    }
  }
  next_check_time_ = environment.view.running_time() + kCheckInterval;
  return std::nullopt;
}

bool RangeRoller::AdvanceClocks(const Catalog& catalog, ClusterTime time) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const bool can_store_times = catalog.feature_level() >= kRelease06FeatureLevel;
  bool is_update_due = false;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (!table.IsVisible() || !HasRetention(&table)) continue;
    auto entry = clocks_.find(table_id);
    if (entry == clocks_.end() || entry->second.stored_time != table.expiry_time) {
      const ExpiryClock clock(table.expiry_time != 0 ? table.expiry_time : time.current, now);
      entry = clocks_.insert_or_assign(table_id, TableClock{clock, table.expiry_time}).first;
    }
    auto& [clock, stored_time] = entry->second;
    clock.Advance(time.reached, now);
    is_update_due |=
        clock.time() - stored_time >= GetClockUpdateInterval(table.info.rolling_ranges()) / 1us;
  }
  return can_store_times && is_update_due;
}

proto::CatalogCommand RangeRoller::PlanClockUpdate() {
  proto::CatalogCommand command;
  for (auto& [table_id, entry] : clocks_) {
    proto::ExpiryTimes::Table& update = *command.mutable_update_expiry_times()->add_tables();
    entry.stored_time = entry.clock.time();
    update.set_table_id(table_id.value());
    update.set_expiry_time(entry.stored_time);
  }
  return command;
}

std::optional<proto::KeyRange> RangeRoller::FindExpiredRanges(const RollingRanges& policy,
                                                              const proto::TableInfo& info,
                                                              ClusterTime time) {
  const TableId table_id(info.table_id());
  const auto entry = clocks_.find(table_id);
  if (entry == clocks_.end()) return std::nullopt;
  const ExpiryClock& clock = entry->second.clock;
  if (!clock.HasPermanentLag(time.reached)) {
    delayed_expiries_.erase(table_id);
  } else if (delayed_expiries_.contains(table_id) || policy.FindExpiredRanges(info, time)) {
    const std::string message = absl::StrFormat(
        "the ranges of table '%s' expire %.1f hours late, because the clocks have jumped ahead or "
        "the masters were down",
        info.name(), std::chrono::microseconds(time.reached - clock.time()) / 1.0h);
    if (delayed_expiries_.insert_or_assign(table_id, message).second) {
      runtime_.logger.LogWarning("%s", message);
    }
  }
  time.reached = std::min(time.reached, clock.time());
  return policy.FindExpiredRanges(info, time);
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
  } else if (table.operation) {
    busy_table_ids_.emplace(info.table_id());
  }

  const std::optional<proto::KeyRange> expired = FindExpiredRanges(*policy, info, time);
  if (!expired) return std::nullopt;
  if (table.operation) {
    busy_table_ids_.emplace(info.table_id());
    if (!ShouldSuspendForExpiry(environment, table)) return std::nullopt;
  }
  request.clear_add_ranges();
  // The drop of an unavailable range would block the later ones, and all other DDL of the table.
  for (int index = 0; index < info.ranges_size() && info.ranges(index).lower() < expired->upper();
       ++index) {
    const std::vector<TabletId> tablet_ids = table.children.ListTablets(table.GetRangeRoots(index));
    if (HasBlockingTablet(environment, tablet_ids)) continue;
    *request.add_drop_ranges() = info.ranges(index);
  }
  if (request.drop_ranges().empty()) return std::nullopt;
  OperationPlan plan = table.operation
                           ? PlanSuspendingDrop(environment, table, request.drop_ranges())
                           : PlanOperation(environment, request);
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
