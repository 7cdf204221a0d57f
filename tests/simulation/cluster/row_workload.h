// Writes and gets. Each call runs one operation and records it in the table's history.
#pragma once

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

// A batch of a random kind with random keys and columns. An unknown outcome is usually retried.
void RunRandomWrite(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

// Upserts one column of every key. Succeeds if each row is applied or has no range.
void WriteAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

void RunRandomGet(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);
void GetAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

}  // namespace nyala::simulation
