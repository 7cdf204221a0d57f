// Brings the intact entries of other servers' damaged logs to the survivor of a forced recovery.
#pragma once

#include <vector>

#include "absl/functional/any_invocable.h"
#include "proto/quarantine.pb.h"
#include "replication/host_environment.h"
#include "replication/log/log_salvage.h"

namespace nyala::replication {

// Adds the entries of `log` that `request` asks for to `pools`.
void CollectRequestedEntries(const proto::ReadSalvagedEntriesRequest& request, SalvagedLog& log,
                             EntryPoolMap& pools);

// Holds as many entries as fit a response.
proto::ReadSalvagedEntriesResponse EncodeSalvagedEntries(const EntryPoolMap& pools);

// Asks each of `sources`, and fails if one of them does.
void FetchSalvagedEntries(HostEnvironment& environment,
                          const std::vector<proto::ServerAddress>& sources,
                          const proto::ReadSalvagedEntriesRequest& request,
                          absl::AnyInvocable<void(absl::StatusOr<EntryPoolMap>)> on_done);

}  // namespace nyala::replication
