// Alters a table that other clients keep using with their stale schemas and locations.
#pragma once

#include <vector>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

class AlterationWorkload {
 public:
  explicit AlterationWorkload(WorkloadTable& table)
      : table_(table), has_range_(table.range_count(), true) {}

  // Adds, drops or replaces the `extra` column, adds or drops a range, or does both as one. Calls
  // must not overlap, and `session` must not crash.
  void RunRandomAlteration(ClientSession& session, client::StatusCallback on_done);

 private:
  void Alter(ClientSession& session, const client::TableHandle& handle,
             client::StatusCallback on_done);

  WorkloadTable& table_;
  int64_t extra_generation_ = 0;
  std::vector<bool> has_range_;  // By range index.
};

}  // namespace nyala::simulation
