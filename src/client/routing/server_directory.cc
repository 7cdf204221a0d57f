#include "client/routing/server_directory.h"

#include "proto/tserver.pb.h"

namespace nyala::client {

Server* ServerDirectory::FindServer(ServerId server_id) const {
  const auto entry = servers_.find(server_id);
  return entry == servers_.end() ? nullptr : entry->second.get();
}

Server& ServerDirectory::AddServer(const proto::ServerAddress& server, bool is_from_master) {
  std::unique_ptr<Server>& known = servers_[ServerId(server.server_id())];
  if (!known) known = std::make_unique<Server>(Server{.id = ServerId(server.server_id())});
  if (!server.address().empty() &&
      (is_from_master || known->is_suspect || known->address.empty())) {
    known->address = server.address();
  }
  return *known;
}

void ServerDirectory::MarkSuspect(Server& server) {
  if (server.is_suspect) return;
  server.is_suspect = true;
  server.probe_retry = {};
  context_.scheduler().RecordFailure(server.probe_retry);
  context_.runtime().metrics.CountEvent("servers_suspected_total");
}

void ServerDirectory::ApplySuspicionHint(ServerId server_id) {
  Server* server = FindServer(server_id);
  if (server == nullptr || server->is_suspect) return;
  if (server->last_response_time && context_.scheduler().GetTime() - *server->last_response_time <
                                        context_.options().rpc.silence_timeout) {
    return;
  }
  context_.runtime().metrics.CountEvent("suspicion_hints_applied_total");
  MarkSuspect(*server);
}

void ServerDirectory::MarkResponsive(Server& server) {
  server.last_response_time = context_.scheduler().GetTime();
  if (!server.is_suspect) return;
  server.is_suspect = false;
  for (const auto& weak_listener : std::exchange(server.recovery_listeners, {})) {
    if (const auto listener = weak_listener.lock()) listener->OnServerRecovered();
  }
}

void ServerDirectory::WaitForRecovery(Server& server, std::weak_ptr<RecoveryListener> listener) {
  server.recovery_listeners.push_back(std::move(listener));
  if (!server.is_probing) ProbeServer(server);
}

void ServerDirectory::ProbeServer(Server& server) {
  std::erase_if(server.recovery_listeners, [](const auto& listener) { return listener.expired(); });
  server.is_probing = !server.recovery_listeners.empty();
  if (!server.is_probing) return;
  using Response = proto::GetTimestampResponse;
  context_.runtime().metrics.CountEvent("server_probes_total");
  context_.rpc_client().Call<Response>(
      {.address = server.address,
       .cluster_id = context_.cluster_id(),
       .server_id = server.id,
       .timeout = context_.options().attempt_timeout},
      proto::METHOD_GET_TIMESTAMP, proto::GetTimestampRequest(), {},
      [this, &server](const absl::StatusOr<rpc::Reply<Response>>& reply) {
        if (!reply.ok()) {
          context_.scheduler().ScheduleRetry(
              server.probe_retry, [this, &server] { ProbeServer(server); },
              context_.options().rpc.ping_interval / 4);
        } else if (reply->is_last) {
          server.is_probing = false;
          MarkResponsive(server);
        }
      });
}

}  // namespace nyala::client
