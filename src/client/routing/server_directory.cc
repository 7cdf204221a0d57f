#include "client/routing/server_directory.h"

#include <algorithm>

namespace nyala::client {
namespace {

constexpr Duration kReportLifetime = 1s;
// A degraded server still serves calls while it hands over its leaderships, so the first backoff is
// short.
constexpr Duration kMinAvoidanceBackoff = 20ms;
constexpr Duration kMaxAvoidanceBackoff = 1s;
constexpr int kAvoidanceBackoffFactor = 4;
constexpr Duration kAvoidanceBackoffLifetime = 3s;

}  // namespace

ServerDirectory::ServerDirectory(CoreContext& context)
    : context_(context), prober_(context, [this](Server& server) {
        NotifyObservers(&ServerObserver::OnServerRecovered, server);
      }) {}

Server* ServerDirectory::FindServer(ServerId server_id) const {
  const auto entry = servers_.find(server_id);
  return entry == servers_.end() ? nullptr : entry->second.get();
}

std::vector<std::string> ServerDirectory::ListAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [server_id, server] : servers_) {
    if (!server->address.empty()) addresses.push_back(server->address);
  }
  std::ranges::sort(addresses);
  return addresses;
}

Server& ServerDirectory::AddServer(const proto::ServerAddress& server, bool is_from_master) {
  std::unique_ptr<Server>& known = servers_[ServerId(server.server_id())];
  if (!known) known = std::make_unique<Server>(Server{.id = ServerId(server.server_id())});
  if (!server.address().empty() &&
      (is_from_master || known->is_suspect || known->relay != nullptr || known->address.empty())) {
    known->address = server.address();
  }
  return *known;
}

void ServerDirectory::ApplySuspicionHint(ServerId server_id) {
  Server* server = FindServer(server_id);
  if (server == nullptr) return;
  const MonotonicTime now = context_.scheduler().GetTime();
  const bool is_new_report =
      std::exchange(server->report_expiry_time, now + kReportLifetime) <= now;
  if (!server->is_avoided && now >= server->avoidance_change_time + server->avoidance_backoff) {
    context_.runtime().metrics.CountEvent("suspicion_hints_applied_total");
    if (now >= server->avoidance_change_time + kAvoidanceBackoffLifetime) {
      server->avoidance_backoff = {};
    }
    server->is_avoided = true;
    server->avoidance_change_time = now;
  } else if (!is_new_report) {
    return;
  }
  NotifyObservers(&ServerObserver::OnServerAvoided, *server);
}

void ServerDirectory::RecordLeadership(Server& server, MonotonicTime send_time) {
  if (!server.is_avoided || send_time < server.avoidance_change_time) return;
  server.is_avoided = false;
  server.avoidance_change_time = context_.scheduler().GetTime();
  server.avoidance_backoff = std::clamp(kAvoidanceBackoffFactor * server.avoidance_backoff,
                                        kMinAvoidanceBackoff, kMaxAvoidanceBackoff);
}

void ServerDirectory::NotifyObservers(void (ServerObserver::*method)(Server&), Server& server) {
  context_.scheduler().Post([this, method, &server] {
    for (ServerObserver* observer : observers_) (observer->*method)(server);
  });
}

}  // namespace nyala::client
