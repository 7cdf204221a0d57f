// Decides which quarantined directories can no longer hold the last copy of anything.
#pragma once

#include "master/master_context.h"
#include "proto/quarantine.pb.h"

namespace nyala::master {

// For a tablet server's directories. One is superseded if it belongs to `cluster_id`, and each of
// its replicas was dropped, or removed by a configuration that no forced recovery led to.
proto::CheckQuarantineResponse ReviewQuarantine(const Catalog& catalog, ClusterId cluster_id,
                                                const proto::CheckQuarantineRequest& request);

// Applies the same rule to this master's own directories, once it is a voter again.
void RemoveSupersededCatalogs(const MasterContext& context);

}  // namespace nyala::master
