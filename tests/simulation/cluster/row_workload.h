// Writes and gets. Each call runs one operation and records it in the table's history.
#pragma once

#include <optional>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/workload_table.h"

namespace nyala::simulation {

Operation ConvertKind(KeyOperation::Kind kind);  // Of a write.
// Gives nullopt for a row error that is no outcome of the model.
std::optional<KeyOperation::Outcome> ConvertRejection(RowError::Code code);

// A batch of a random kind with random keys, columns and conditions. An unknown outcome is usually
// retried.
void RunRandomWrite(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

// Upserts one column of every key. Succeeds if each row is applied or has no range.
void WriteAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

void RunRandomGet(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);
void GetAllKeys(ClientSession& session, WorkloadTable& table, client::StatusCallback on_done);

}  // namespace nyala::simulation
