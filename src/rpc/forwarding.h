// Forwards a request to a server that its caller cannot reach well.
#pragma once

#include <string>
#include <string_view>

#include "rpc/envelope.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace nyala::rpc {

// Sends the request to `header.target_address`, or else to `known_address`, which is that of
// `header.server_id` or empty. Passes every response on to `call`, which keeps its share of the
// server's request memory until then.
void ForwardRequest(RpcClient& client, std::string_view known_address, const RequestHeader& header,
                    std::string_view request, ServerCallPtr call);

}  // namespace nyala::rpc
