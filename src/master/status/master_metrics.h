// The master's gauges, for the cluster and for each table.
#pragma once

#include "base/metrics.h"
#include "diagnosis/health_summary.h"
#include "master/catalog/catalog.h"
#include "master/master_context.h"
#include "master/placement/repair_planner.h"

namespace nyala::master {

MetricValues GetHealthMetrics(const diagnosis::HealthSummary& verdict);
MetricValues GetStandbyMetrics(const proto::GetClusterStatusResponse& cluster);
MetricValues GetTableMetrics(const Catalog& catalog, const RepairPlanner& planner);

// `planner` is null unless this master leads. Only the leader reports the health of tablets, so
// that a sum over the masters is right.
void UpdateGauges(const MasterContext& context, const RepairPlanner* planner);

}  // namespace nyala::master
