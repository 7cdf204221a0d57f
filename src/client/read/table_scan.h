// Reads the tablets of a scan plan, page by page.
#pragma once

#include <memory>

#include "client/read/scan_plan.h"
#include "client/read/scan_services.h"
#include "client/routing/cached_table.h"
#include "client/scan_stream.h"

namespace nyala::client {

// Gives a reduction's partial results.
class PlannedScan : public ScanStream {
 public:
  virtual const ScanPlan& GetPlan() const = 0;

  Timestamp GetTimestamp() const override { return GetPlan().timestamp; }
  const std::vector<Column>& GetColumns() const override { return GetPlan().columns; }
};

// The scan is open once a tablet has answered in its schema version, so that its columns contradict
// no alteration that has returned. Until then, an outdated plan is made again.
void OpenTableScan(const ScanServices& services, CachedTable& table, ScanQuery query,
                   ResultCallback<std::shared_ptr<PlannedScan>> on_done);

}  // namespace nyala::client
