// The tablet servers that a client knows, and which of them it suspects.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/core_context.h"
#include "proto/common.pb.h"

namespace nyala::client {

// Waits for a suspect server to answer again.
class RecoveryListener {
 public:
  virtual ~RecoveryListener() = default;
  virtual void OnServerRecovered() = 0;
};

struct Server {
  ServerId id;
  std::string address;
  // A call to it has failed, or another server has said so, and no call has succeeded since.
  // Locations that name it stay cached.
  bool is_suspect = false;
  bool is_probing = false;
  std::optional<MonotonicTime> last_response_time;
  RetryState probe_retry;
  std::vector<std::weak_ptr<RecoveryListener>> recovery_listeners;
};

// A Server lives as long as the directory.
class ServerDirectory {
 public:
  explicit ServerDirectory(CoreContext& context) : context_(context) {}

  Server* FindServer(ServerId server_id) const;

  // An address from a master replaces the known one. One from a hint does so only for a suspect
  // server.
  Server& AddServer(const proto::ServerAddress& server, bool is_from_master);

  void MarkSuspect(Server& server);
  void MarkResponsive(Server& server);

  // Another server cannot reach this one. If that is wrong, the next call to it pays one round trip
  // for the probe, and hints are then ignored while it keeps answering.
  void ApplySuspicionHint(ServerId server_id);

  // Probes the suspect `server`, with rising delays, for as long as a listener is alive. So a
  // server that no call needs costs nothing.
  void WaitForRecovery(Server& server, std::weak_ptr<RecoveryListener> listener);

 private:
  void ProbeServer(Server& server);

  CoreContext& context_;
  absl::flat_hash_map<ServerId, std::unique_ptr<Server>> servers_;
};

}  // namespace nyala::client
