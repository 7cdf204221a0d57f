// The methods of proto/tserver_split.proto.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterSplitService(ServerContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
