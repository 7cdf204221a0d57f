// The tablet servers that a client knows, and which of them it avoids.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/core_context.h"
#include "client/routing/route_prober.h"
#include "client/routing/server.h"
#include "proto/common.pb.h"

namespace nyala::client {

class ServerObserver {
 public:
  virtual ~ServerObserver() = default;

  // See RouteProber::RecoveryCallback.
  virtual void OnServerRecovered(Server& server) = 0;
  virtual void OnServerAvoided(Server& server) = 0;
};

// A Server lives as long as the directory.
class ServerDirectory {
 public:
  explicit ServerDirectory(CoreContext& context);

  // Observers are called in tasks of their own, and live as long as the core.
  void AddObserver(ServerObserver& observer) { observers_.push_back(&observer); }

  RouteProber& prober() { return prober_; }

  Server* FindServer(ServerId server_id) const;
  std::vector<std::string> ListAddresses() const;  // Sorted.

  // An address from a master replaces the known one. One from a hint does so only for a server that
  // does not answer.
  Server& AddServer(const proto::ServerAddress& server, bool is_from_master);

  // The server is reported as down or degraded, or a hedge has overtaken it. If that is wrong, the
  // next calls to it pay one round trip for a redirect, and it is then not avoided for a while.
  void ApplySuspicionHint(ServerId server_id);

  // `server` has served, as a leader, a call that was sent at `send_time`.
  void RecordLeadership(Server& server, MonotonicTime send_time);

 private:
  void NotifyObservers(void (ServerObserver::*method)(Server&), Server& server);

  CoreContext& context_;
  RouteProber prober_;
  std::vector<ServerObserver*> observers_;
  absl::flat_hash_map<ServerId, std::unique_ptr<Server>> servers_;
};

}  // namespace nyala::client
