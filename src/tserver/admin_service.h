// Serves the masters' commands: CreateReplicas, DeleteReplicas and AlterTablets.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterAdminService(ServerContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
