// The limits and timeouts of replicators and of the commands that control them.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "client/core_options.h"

namespace nyala::standby {

struct StandbyOptions {
  client::CoreOptions MakeSourceOptions(std::vector<std::string> source_masters,
                                        ClusterId source_cluster_id = {}) const {
    client::CoreOptions source = client;
    source.master_addresses = std::move(source_masters);
    source.known_cluster_id = source_cluster_id;
    return source;
  }

  client::CoreOptions client;  // For the standby cluster.

  Duration call_timeout = 10s;   // Of the calls whose failure loses no work.
  Duration work_timeout = 5min;  // Of writes, DDL and the pages of scans.
  // A session reports at least this often, and a replicator lists the tables at this interval.
  Duration report_interval = 500ms;
  Duration lease_timeout = 5s;   // Another replicator takes over a table without a report.
  Duration error_timeout = 30s;  // Likewise with errors in all reports, if it reaches the source.
  // Likewise for a planned promotion, which does not report during its two alterations.
  Duration promotion_lease_timeout = 20s;
  // From the failure of a session to the next one, if a timeout has caused it, and otherwise.
  Duration transient_retry_delay = 1s;
  Duration error_retry_delay = 5s;

  // These are per table.
  uint64_t max_write_bytes = 32 * kMiB;  // Of the writes in progress.
  uint64_t max_held_bytes = 128 * kMiB;  // Of the changes that wait for a checkpoint.
  uint32_t copy_scan_count = 8;          // The tablets that the first copy reads at a time.
};

}  // namespace nyala::standby
