#include "rpc/relay.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "proto/master.pb.h"

namespace nyala::rpc {
namespace {

constexpr Duration kProbeInterval = 1s;

constexpr std::array kRelayedMethods = {
    proto::METHOD_GET_SERVER_STATUS,   proto::METHOD_HEARTBEAT,       proto::METHOD_CREATE_REPLICAS,
    proto::METHOD_DELETE_REPLICAS,     proto::METHOD_ALTER_TABLETS,   proto::METHOD_REPLACE_REPLICA,
    proto::METHOD_TRANSFER_LEADERSHIP, proto::METHOD_RECOVER_REPLICAS};

}  // namespace

void RegisterRelayService(const Runtime& runtime, RpcServer& server, RpcClient& client) {
  server.RegisterMethod<proto::RelayRequest>(
      proto::METHOD_RELAY,
      [runtime, &client](const proto::RelayRequest& envelope, ServerCallPtr call) {
        proto::EncodedMessage request;
        if (std::ranges::count(kRelayedMethods, envelope.method()) == 0 ||
            !request.ParseFromString(envelope.request())) {
          return call->RespondWithError(absl::InvalidArgumentError(absl::StrCat(
              "method ", envelope.method(), " cannot be relayed, or its request is malformed")));
        }
        runtime.metrics.CountEvent("rpc_relayed_requests_total");
        const CallOptions target{envelope.target().address(), ClusterId(envelope.cluster_id()),
                                 ServerId(envelope.target().server_id()),
                                 call->deadline() - runtime.clock.GetMonotonicTime()};
        client.Call<proto::EncodedMessage>(
            target, envelope.method(), request, {}, [call = std::move(call)](const auto& reply) {
              if (!reply.ok()) return call->RespondWithError(reply.status());
              reply->is_last ? call->Respond(reply->message)
                             : call->RespondPartially(reply->message);
            });
      });
}

void RelayingClient::RecordResult(const CallOptions& target, const absl::Status& status) {
  if (absl::IsUnavailable(status)) {
    const auto [entry, is_new] = routes_.try_emplace(target.address);
    Route& route = entry->second;
    if (is_new || !route.relay_address.empty())
      route.failure_time = runtime_.clock.GetMonotonicTime();
    route.target = target;
    route.relay_address.clear();
  } else if (const auto entry = routes_.find(target.address);
             status.ok() && entry != routes_.end() && entry->second.relay_address.empty()) {
    routes_.erase(entry);
  }
  ProbeRoute(target.address);
}

void RelayingClient::ProbeRoute(const std::string& address) {
  using Response = proto::GetServerStatusResponse;
  const auto entry = routes_.find(address);
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (entry == routes_.end() || now < entry->second.next_probe_time) return;
  Route& route = entry->second;
  route.next_probe_time = now + kProbeInterval;
  const proto::GetServerStatusRequest probe;
  client_.Call<Response>(route.target, proto::METHOD_GET_SERVER_STATUS, probe, {},
                         [this, address](const auto& reply) {
                           if (reply.ok()) routes_.erase(address);
                         });
  if (!route.relay_address.empty()) return;
  const std::string relay_address = select_relay_(route.target);
  if (relay_address.empty()) return;
  CallThroughRelay<Response>(relay_address, route.target, proto::METHOD_GET_SERVER_STATUS, probe,
                             [this, address, relay_address](const auto& reply) {
                               const auto probed = routes_.find(address);
                               if (!reply.ok() || probed == routes_.end()) return;
                               runtime_.logger.LogWarning(
                                   "%s is not reachable directly; calls go through %s", address,
                                   relay_address);
                               probed->second.relay_address = relay_address;
                             });
}

}  // namespace nyala::rpc
