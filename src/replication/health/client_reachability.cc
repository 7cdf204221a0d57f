#include "replication/health/client_reachability.h"

#include "rpc/authorization.h"

namespace nyala::replication {
namespace {

// A client probes through its relay at least once per second.
constexpr Duration kClientLifetime = 3s;
// The time that clients with a working link have to show that.
constexpr Duration kMinRecordingDuration = 500ms;
constexpr size_t kMinRelayedClientCount = 2;
constexpr size_t kMaxClientCount = 4096;

}  // namespace

void ClientReachability::RecordRequest(const rpc::RequestHeader& header, MonotonicTime now) {
  const bool is_relayed = header.route == rpc::Route::kFromRelay;
  if (!is_relayed && relayed_clients_.empty()) return;
  const auto method = static_cast<proto::Method>(header.method);
  if (rpc::GetRequiredRole(method) == PeerRole::kNode) return;
  // A client probes both routes, whichever it uses.
  if (method == proto::METHOD_GET_SERVER_STATUS &&
      !(is_relayed && relayed_clients_.contains(header.caller_id))) {
    return;
  }
  if (relayed_clients_.empty()) recording_start_time_ = now;
  (is_relayed ? direct_clients_ : relayed_clients_).erase(header.caller_id);
  RequestTimes& clients = is_relayed ? relayed_clients_ : direct_clients_;
  if (clients.size() < kMaxClientCount) clients[header.caller_id] = now;
}

bool ClientReachability::AreMostClientsRelayed(MonotonicTime now) {
  for (RequestTimes* clients : {&relayed_clients_, &direct_clients_}) {
    if (clients->empty()) continue;
    absl::erase_if(*clients,
                   [&](const auto& entry) { return now > entry.second + kClientLifetime; });
  }
  return relayed_clients_.size() >= kMinRelayedClientCount &&
         relayed_clients_.size() > direct_clients_.size() &&
         now >= recording_start_time_ + kMinRecordingDuration;
}

}  // namespace nyala::replication
