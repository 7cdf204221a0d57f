// The leader master's gauges for each table.
#pragma once

#include "base/metrics.h"
#include "master/catalog.h"
#include "master/repair_planner.h"

namespace nyala::master {

// The labels are `table`, and the `table_id` by which tablet servers report.
MetricValues GetTableMetrics(const Catalog& catalog, const RepairPlanner& planner);

}  // namespace nyala::master
