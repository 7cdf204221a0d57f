// Finds the peers that are heard on a peer connection, but that clients cannot reach on their port.
#pragma once

#include <memory>

#include "absl/container/btree_set.h"
#include "replication/host_context.h"
#include "replication/peer.h"

namespace nyala::replication {

// A port is blocked if a call to it fails. It is blocked sooner if it stays silent for a heartbeat
// interval, and for more round trips on the peer connection than a call needs: neither a slow link
// nor a slow peer explains that. See journal/failure-detection.md.
class PortProber {
 public:
  explicit PortProber(HostContext& context);

  // Reports to Peer::SetPortBlocked(). Does nothing during a probe of `server_id`, or within a
  // heartbeat interval after one.
  void ProbePort(ServerId server_id, Peer& peer);

 private:
  struct Probe {
    bool is_finished = false;
    bool is_port_silent = false;
    bool has_all_echoes = false;
  };

  void StartEarlyCheck(ServerId server_id, Peer& peer, const std::shared_ptr<Probe>& probe);
  void SetPortBlocked(ServerId server_id, bool is_blocked);

  HostContext& context_;
  const std::unique_ptr<rpc::RpcClient> short_timeout_client_;
  absl::btree_set<ServerId> probed_server_ids_;
};

}  // namespace nyala::replication
