// Suggests the keys of automatic splits to the leader master.
#pragma once

#include "proto/tserver_split.pb.h"
#include "rpc/rpc_server.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

void SuggestSplitKeys(ServerContext& context, const proto::SuggestSplitKeysRequest& request,
                      rpc::ServerCallPtr call);

}  // namespace nyala::tserver
