// Serves Scan: fences the timestamp in each tablet, and reads one page of each on worker threads.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterScanService(ServerContext& context, rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
