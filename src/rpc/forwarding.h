// Forwards a client's request to a server that the client cannot reach well.
#pragma once

#include <string>
#include <string_view>

#include "rpc/envelope.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace nyala::rpc {

// Sends the request to `header.server_id` at `address`, which is empty if unknown. Passes every
// response on to `call`, which keeps its share of the server's request memory until then.
void ForwardRequest(RpcClient& client, const std::string& address, const RequestHeader& header,
                    std::string_view request, ServerCallPtr call);

}  // namespace nyala::rpc
