// Finds the tablets of a scan and fixes its timestamp.
#pragma once

#include "client/read/scan_plan.h"
#include "client/read/scan_services.h"
#include "client/routing/cached_table.h"

namespace nyala::client {

// The plan's tablets hold every matching row of the snapshot, however stale the cache was:
//  - each of them has confirmed that it is not dropped;
//  - if matching keys lie outside them, the leader master has confirmed, after the timestamp was
//    fixed, that no range holds those keys;
//  - no range that could hold matching rows was dropped after the timestamp.
// So a scan whose keys are all in cached tablets needs no master.
void PlanScan(const ScanServices& services, CachedTable& table, ScanQuery query,
              MonotonicTime deadline, ResultCallback<ScanPlan> on_done);

}  // namespace nyala::client
