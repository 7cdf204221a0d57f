// Serves ChecksumReplicas.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterChecksumService(ServerContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
