// Passes the name of a column or table to another one, between a write and a scan at its timestamp.
#pragma once

#include <vector>

#include "simulation/cluster/client_session.h"

namespace nyala::simulation {

std::vector<TableDefinition> DefineNameReuseTables(uint32_t replication_factor);

// The scan must return the written row or fail. After an exchange of tables, a write through the
// old handle must fail. `administrator` runs the DDL, so that the caches of `writer` are stale.
void RunNameReuseRound(ClientSession& writer, ClientSession& administrator,
                       client::StatusCallback on_done);

}  // namespace nyala::simulation
