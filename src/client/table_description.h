// Converts between the client's view of a table and the master's messages.
#pragma once

#include "absl/status/statusor.h"
#include "nyala/types.h"
#include "proto/master.pb.h"

namespace nyala::client {

absl::StatusOr<TableDescriptionRef> DecodeTableInfo(const proto::TableInfo& info);

// Fails for a standby table that may lack rows.
absl::Status CheckReadable(const TableDescription& table);

// Whether the master will describe this version again, once its alteration has finished.
bool HasPendingTimestamp(const TableDescription& table);

// Both leave the request ID unset.
absl::StatusOr<proto::CreateTableRequest> MakeCreateTableRequest(const TableDefinition& definition);
absl::StatusOr<proto::AlterTableRequest> MakeAlterTableRequest(const TableDescription& table,
                                                               const TableAlteration& alteration);

}  // namespace nyala::client
