// The catalog's record of the servers that have a master as a witness. A silent server cannot
// replace its witnesses, so the removal of masters could leave it without a quorum of them.
#pragma once

#include "absl/status/status.h"
#include "master/master_context.h"
#include "proto/catalog.pb.h"

namespace nyala::master {

// The reported lists that differ from the catalog's, and empty ones for servers that have left.
proto::WitnessLists ListChangedWitnessLists(const MasterContext& context);

// Fails with FailedPrecondition if a silent server needs the master `removed_id` for a quorum of
// its witnesses. A master that is down itself can always be removed.
absl::Status CheckWitnessQuorums(const MasterContext& context, ServerId removed_id);

// Whether a live server has yet to replace a removed master that still answers it as a witness.
bool IsRemovedMasterAWitness(const MasterContext& context);

}  // namespace nyala::master
