// Records other servers' log positions, in order to tell when one returns with an older disk, and
// has this server's own position recorded.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "proto/replica_storage.pb.h"
#include "replication/host_environment.h"
#include "replication/liveness/liveness.h"

namespace nyala::replication {

class Witness {
 public:
  using PositionMap = absl::btree_map<ServerId, proto::LogPosition>;

  Witness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
          PeerTransport& transport, const Liveness& liveness, PositionMap recovered_positions);

  // See Host::WitnessServer().
  bool WitnessHistory(ServerId server_id, const proto::BootHistory& history);

  // See Host::BanServer().
  void BanServer(ServerId server_id);

  // Logs the positions witnessed since the last call, without starting a sync.
  void AppendWitnessedPositions();

  // Logs all positions, so that earlier records of them can be released.
  void AppendFullRecord();

  // While a peer is down, one other server may be the only witness of an acknowledgement. A third
  // then gets each new log position without waiting for a heartbeat. See journal/restored-files.md.
  void OnPositionAdvanced();

  // See TransportCallbacks.
  proto::PeerHello::Verdict CheckHello(const proto::PeerHello& hello);
  void OnFrameReceived(ServerId server_id, const ReceivedFrame& frame);

 private:
  // Requires that the history of this boot of the server has passed WitnessHistory(). A position
  // `is_urgent` if a vote or an acknowledgement may depend on it.
  void WitnessPosition(ServerId server_id, BootId boot_id, uint64_t offset, bool is_urgent);
  void AddWitness(ServerId server_id, proto::HostRecord& record) const;
  void PublishPosition();

  HostEnvironment& environment_;
  SharedLog& log_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  const Liveness& liveness_;
  PositionMap witnessed_positions_;
  absl::btree_set<ServerId> unlogged_witness_ids_;
  Timer witness_timer_;
  Timer publication_timer_;
  MonotonicTime next_publication_time_;
};

}  // namespace nyala::replication
