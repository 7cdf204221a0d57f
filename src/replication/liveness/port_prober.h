// Finds the peers that are heard on a peer connection, but that clients cannot reach on their port.
#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "replication/host_context.h"
#include "replication/transport/peer.h"

namespace nyala::replication {

// A port is blocked if a call to it fails. It is blocked sooner if it stays silent for a heartbeat
// interval, and for more round trips on the peer connection than a call needs: neither a slow link
// nor a slow peer explains that. Packet loss does, so after a block that soon ends, only several
// failed calls in a row count for a while. See journal/failure-detection.md.
class PortProber {
 public:
  explicit PortProber(HostContext& context);

  // Reports to Peer::SetPortBlocked(). Does nothing during a probe of `server_id`, or within a
  // heartbeat interval after one.
  void ProbePort(ServerId server_id, Peer& peer);

  bool has_blocked_port() const { return !block_times_.empty(); }

  // Must precede the destruction of the server's Peer.
  void RemoveServer(ServerId server_id) { block_times_.erase(server_id); }

 private:
  struct Probe {
    bool is_finished = false;
    bool is_port_silent = false;
    bool has_all_echoes = false;
  };

  void StartCall(ServerId server_id, const std::shared_ptr<Probe>& probe, int retry_count);
  void StartEarlyCheck(ServerId server_id, Peer& peer, const std::shared_ptr<Probe>& probe);
  void SetPortBlocked(ServerId server_id, bool is_blocked);

  HostContext& context_;
  const std::unique_ptr<rpc::RpcClient> client_;
  const std::unique_ptr<rpc::RpcClient> short_timeout_client_;
  absl::btree_set<ServerId> probed_server_ids_;
  absl::btree_map<ServerId, MonotonicTime> block_times_;  // Of the ports that are blocked.
  MonotonicTime retry_period_end_time_;
};

}  // namespace nyala::replication
