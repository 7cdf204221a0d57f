// Serves RecoverCatalog: rebuilds a master group that has lost its majority for good.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// The new group is always founded from a quarantined copy, by a master with a new ID. So the copy
// stays as it was, and no vote or witnessed position of the old group applies to the new one.
void RegisterCatalogRecovery(MasterContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::master
