// Calls a server through a third one while the direct link is cut.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "proto/relay.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace nyala::rpc {

// Serves METHOD_RELAY for heartbeats and the masters' commands.
void RegisterRelayService(const Runtime& runtime, RpcServer& server, RpcClient& client);

// A failed call is not repeated. It starts a search for a relay, which later calls to that address
// use until the direct link works again.
class RelayingClient {
 public:
  // Returns the address of a server that may reach `target`, or an empty one. Should vary.
  using RelaySelector = absl::AnyInvocable<std::string(const CallOptions& target)>;

  // An address whose direct link has failed.
  struct Route {
    CallOptions target;
    std::string relay_address;   // Empty while no relay is known to reach the target.
    MonotonicTime failure_time;  // Since when that has been so.
    MonotonicTime next_probe_time = MonotonicTime::min();
  };

  // `client` runs no callback after this object has been destroyed.
  RelayingClient(const Runtime& runtime, RpcClient& client, RelaySelector select_relay)
      : runtime_(runtime), client_(client), select_relay_(std::move(select_relay)) {}

  // As RpcClient::Call().
  template <typename Response, typename OnReply>
  void Call(const CallOptions& target, proto::Method method,
            const google::protobuf::MessageLite& request, OnReply on_reply) {
    auto handle_reply = [this, target, on_reply = std::move(on_reply)](
                            absl::StatusOr<Reply<Response>> reply) mutable {
      RecordResult(target, reply.status());
      on_reply(std::move(reply));
    };
    const auto route = routes_.find(target.address);
    if (route == routes_.end() || route->second.relay_address.empty()) {
      return client_.Call<Response>(target, method, request, {}, std::move(handle_reply));
    }
    CallThroughRelay<Response>(route->second.relay_address, target, method, request,
                               std::move(handle_reply));
  }

  const std::map<std::string, Route>& routes() const { return routes_; }

  // Tries the direct link of a route, and a relay if it has none. Limits its own rate.
  void ProbeRoute(const std::string& address);
  void RemoveRoute(const std::string& address) { routes_.erase(address); }

 private:
  template <typename Response, typename OnReply>
  void CallThroughRelay(const std::string& relay_address, const CallOptions& target,
                        proto::Method method, const google::protobuf::MessageLite& request,
                        OnReply on_reply) {
    proto::RelayRequest envelope;
    envelope.set_cluster_id(target.cluster_id.value());
    envelope.mutable_target()->set_server_id(target.server_id.value());
    envelope.mutable_target()->set_address(target.address);
    envelope.set_method(method);
    envelope.set_request(request.SerializeAsString());
    client_.Call<Response>({.address = relay_address, .timeout = target.timeout},
                           proto::METHOD_RELAY, envelope, {}, std::move(on_reply));
  }

  void RecordResult(const CallOptions& target, const absl::Status& status);

  Runtime runtime_;
  RpcClient& client_;
  RelaySelector select_relay_;
  std::map<std::string, Route> routes_;
};

}  // namespace nyala::rpc
