// Finds the peers that are heard on a peer connection, but that clients cannot reach on their port.
#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "replication/host_environment.h"

namespace nyala::replication {

class Liveness;

// A port is blocked if a call to it fails. Packet loss also causes that, so after a block that soon
// ends, only several failed calls in a row count for a while. See journal/failure-detection.md.
class PortProber {
 public:
  explicit PortProber(Liveness& liveness);

  // Reports to Liveness::SetPortBlocked(). Does nothing during a probe of `server_id`, or within a
  // heartbeat interval after one.
  void ProbePort(ServerId server_id);

  bool has_blocked_port() const { return !block_times_.empty(); }

  // A silence that ends in a new session may be that of a blocked port.
  void OnSessionStarted(ServerId server_id, bool is_silent);
  void OnSilenceEnded(ServerId server_id);

  void RemoveServer(ServerId server_id) { block_times_.erase(server_id); }

 private:
  void StartCall(ServerId server_id, int retry_count);
  void SetPortBlocked(ServerId server_id, bool is_blocked);

  Liveness& liveness_;
  HostEnvironment& environment_;
  absl::btree_set<ServerId> reconnected_server_ids_;
  const std::unique_ptr<rpc::RpcClient> client_;
  absl::btree_set<ServerId> probed_server_ids_;
  absl::btree_map<ServerId, MonotonicTime> block_times_;  // Of the ports that are blocked.
  MonotonicTime retry_period_end_time_;
};

}  // namespace nyala::replication
