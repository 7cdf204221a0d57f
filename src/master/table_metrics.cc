#include "master/table_metrics.h"

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"

namespace nyala::master {
namespace {

struct ProblemCounts {
  int64_t under_replicated_count = 0;
  int64_t unavailable_count = 0;
};

std::string EscapeLabelValue(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

}  // namespace

MetricValues GetTableMetrics(const Catalog& catalog, const RepairPlanner& planner) {
  absl::flat_hash_map<TableId, ProblemCounts> counts_by_table;
  for (const auto& [tablet_id, problem] : planner.problems()) {
    const Tablet* tablet = catalog.tablets().Find(tablet_id);
    if (tablet == nullptr) continue;
    ProblemCounts& counts = counts_by_table[tablet->table_id];
    counts.under_replicated_count += problem.is_under_replicated ? 1 : 0;
    counts.unavailable_count += problem.IsUnavailable() ? 1 : 0;
  }
  MetricValues values;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (!table.IsVisible()) continue;
    const std::string labels = absl::StrCat("{table_id=\"", table_id.value(), "\",table=\"",
                                            EscapeLabelValue(table.info.name()), "\"}");
    const ProblemCounts& counts = counts_by_table[table_id];
    values["table_tablets" + labels] = std::ssize(table.tablet_ids);
    values["table_under_replicated_tablets" + labels] = counts.under_replicated_count;
    values["table_unavailable_tablets" + labels] = counts.unavailable_count;
  }
  return values;
}

}  // namespace nyala::master
