// Finds the peers that are heard on a peer connection, but that clients cannot reach on their port.
#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "replication/host_environment.h"

namespace nyala::replication {

class Liveness;

// A port is blocked if a call to it fails. It is blocked sooner if it stays silent for a heartbeat
// interval, and for more round trips on the peer connection than a call needs: neither a slow link
// nor a slow peer explains that. Packet loss does, so after a block that soon ends, only several
// failed calls in a row count for a while. See journal/failure-detection.md.
class PortProber {
 public:
  explicit PortProber(Liveness& liveness);

  // Reports to Liveness::SetPortBlocked(). Does nothing during a probe of `server_id`, or within a
  // heartbeat interval after one.
  void ProbePort(ServerId server_id, bool is_blocked);

  // A silence that ends in a new session may be that of a blocked port.
  void OnSessionStarted(ServerId server_id, bool is_silent);
  void OnSilenceEnded(ServerId server_id);

  void RemoveServer(ServerId server_id) { block_times_.erase(server_id); }

 private:
  struct Probe {
    bool is_finished = false;
    bool is_port_silent = false;
    bool has_all_echoes = false;
  };

  void StartCall(ServerId server_id, const std::shared_ptr<Probe>& probe, int retry_count);
  void StartEarlyCheck(ServerId server_id, const std::shared_ptr<Probe>& probe);
  void SetPortBlocked(ServerId server_id, bool is_blocked);

  Liveness& liveness_;
  HostEnvironment& environment_;
  absl::btree_map<ServerId, std::pair<uint64_t, Task>> echo_callbacks_;  // With the echo's ID.
  absl::btree_set<ServerId> reconnected_server_ids_;
  const std::unique_ptr<rpc::RpcClient> client_;
  const std::unique_ptr<rpc::RpcClient> short_timeout_client_;
  absl::btree_set<ServerId> probed_server_ids_;
  absl::btree_map<ServerId, MonotonicTime> block_times_;  // Of the ports that are blocked.
  MonotonicTime retry_period_end_time_;
};

}  // namespace nyala::replication
