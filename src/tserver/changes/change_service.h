// Serves ReadChanges and WatchTable.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterChangeService(ServerContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
