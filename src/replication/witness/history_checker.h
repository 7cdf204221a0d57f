// Remembers the witnessed log positions that other servers announce, and refuses a server whose
// boot history lacks one. This covers what witnesses alone do not: several machines that were
// rolled back together, a disk that names no witnesses, and a server that an operator has declared
// lost.
#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "proto/replica_storage.pb.h"
#include "replication/host_environment.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {

class HistoryChecker {
 public:
  HistoryChecker(HostEnvironment& environment, SharedLog& log, PeerTransport& transport,
                 WitnessRecordMap recovered_positions);

  // See BootValidator::CheckBootHistory().
  proto::HistoryCheckResult CheckBootHistory(ServerId server_id, const proto::BootHistory& history);

  // `record` has contradicted `history`.
  void RecordRefusal(const proto::BootHistory& history, const proto::WitnessRecord& record);

  // The highest witnessed offset that this boot of the server has announced, or zero.
  uint64_t GetAnnouncedOffset(ServerId server_id, BootId boot_id) const;

  // See BootValidator::BanServer().
  void BanServer(ServerId server_id);
  bool IsBanned(ServerId server_id) const;
  absl::btree_set<ServerId> ListBannedServers() const;

  // See BootValidator::DeclareServerLost().
  void DeclareServerLost(ServerId server_id) { lost_server_ids_.insert(server_id); }
  const absl::btree_set<ServerId>& lost_server_ids() const { return lost_server_ids_; }

  // Logs the positions announced since the last call, without starting a sync.
  void AppendNewPositions();

  // Logs all positions, so that earlier records of them can be released.
  void AppendFullRecord();

  // See TransportCallbacks.
  proto::PeerHello::HandshakeResult CheckHello(const proto::PeerHello& hello);
  void OnFrameReceived(ServerId server_id, const ReceivedFrame& frame);

 private:
  // Requires that the history of this boot of the server has passed CheckBootHistory().
  void RecordPosition(ServerId server_id, BootId boot_id, uint64_t offset);

  HostEnvironment& environment_;
  SharedLog& log_;
  PeerTransport& transport_;
  WitnessRecordMap positions_;
  WitnessRecordMap new_boots_;  // Accepted, but without a witnessed position so far.
  absl::btree_map<ServerId, bool> is_new_boot_by_unlogged_server_;
  absl::btree_set<ServerId> lost_server_ids_;
  Timer sync_timer_;
};

}  // namespace nyala::replication
