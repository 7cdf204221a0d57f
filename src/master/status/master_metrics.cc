#include "master/status/master_metrics.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace nyala::master {

MetricValues GetHealthMetrics(const diagnosis::HealthSummary& verdict) {
  MetricValues values = {{"cluster_health_state", static_cast<int64_t>(verdict.GetState())}};
  for (size_t index = 0; index < diagnosis::kFindingKindCount; ++index) {
    const auto kind = static_cast<diagnosis::FindingKind>(index);
    values["cluster_findings" + FormatLabels({{"kind", diagnosis::GetFindingKindName(kind)}})] =
        static_cast<int64_t>(verdict.CountFindings(kind));
  }
  return values;
}

MetricValues GetStandbyMetrics(const proto::GetClusterStatusResponse& cluster) {
  MetricValues values;
  for (const proto::StandbyStatus& table : cluster.standby_tables()) {
    const std::string labels =
        FormatLabels({{"table_id", absl::StrCat(table.table_id())}, {"table", table.table_name()}});
    const proto::StandbyProgress& progress = table.state().progress();
    values["standby_lag_milliseconds" + labels] = static_cast<int64_t>(table.lag_ms());
    values["standby_has_checkpoint" + labels] = progress.standby_timestamp() != 0 ? 1 : 0;
    values["standby_has_error" + labels] = progress.error().empty() ? 0 : 1;
  }
  return values;
}

MetricValues GetTableMetrics(const Catalog& catalog, const RepairPlanner& planner) {
  MetricValues values;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (!table.IsVisible()) continue;
    const std::string labels =
        FormatLabels({{"table_id", absl::StrCat(table_id.value())}, {"table", table.info.name()}});
    const ProblemCounts counts = planner.GetProblemCounts(table_id);
    values["table_tablets" + labels] = std::ssize(table.tablet_ids);
    values["table_under_replicated_tablets" + labels] = counts.under_replicated_count;
    values["table_unavailable_tablets" + labels] = counts.unavailable_count;
  }
  return values;
}

void UpdateGauges(const MasterContext& context, const RepairPlanner* planner) {
  const auto set_gauge = [&](std::string_view name, size_t value) {
    context.runtime.metrics.GetMetric(name).Set(static_cast<int64_t>(value));
  };
  const bool is_leader = planner != nullptr;
  set_gauge("master_is_leader", is_leader ? 1 : 0);
  set_gauge("master_tablets", context.catalog.tablets().size());
  set_gauge("master_running_operations", context.catalog.changing_table_ids().size());
  set_gauge("master_live_tservers",
            std::ranges::count_if(context.view.servers(),
                                  [](const auto& entry) { return entry.second.IsLive(); }));
  set_gauge("master_degraded_tservers",
            std::ranges::count_if(context.view.servers(),
                                  [](const auto& entry) { return entry.second.IsDegraded(); }));
  set_gauge("master_low_space_tservers",
            std::ranges::count_if(context.view.servers(), [](const auto& entry) {
              return entry.second.IsLive() && entry.second.IsLowOnSpace();
            }));
  set_gauge("master_under_replicated_tablets", is_leader ? planner->under_replicated_count() : 0);
  set_gauge("master_unavailable_tablets", is_leader ? planner->CountUnavailableTablets() : 0);
  set_gauge("master_changing_tablets", is_leader ? planner->CountChangingTablets() : 0);
  set_gauge("master_blocked_tablets", is_leader ? planner->CountBlockedTablets() : 0);
}

}  // namespace nyala::master
