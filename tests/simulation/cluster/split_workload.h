// Splits the tablets of the row workloads' tables.
#pragma once

#include <vector>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

// Reports a failure if the split is refused without a cause.
void SplitTablets(ClientSession& session, const client::TableHandle& handle,
                  const std::vector<PrimaryKey>& keys, bool may_lack_range,
                  client::StatusCallback on_done);

// Splits at up to four random keys. Those of one tablet split its children at once.
void RunRandomSplit(ClientSession& session, const WorkloadTable& table,
                    client::StatusCallback on_done);

}  // namespace nyala::simulation
