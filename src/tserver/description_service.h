// Serves DescribeTablets, from which a master rebuilds an outdated catalog.
#pragma once

#include "rpc/rpc_server.h"
#include "tserver/report/master_reporter.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void RegisterDescriptionService(ServerContext& context, const MasterReporter& reporter,
                                rpc::RpcServer& rpc_server);

}  // namespace nyala::tserver
