// The set of peers: heartbeats, failure detection, and whether this server may vote and answer.
#pragma once

#include <memory>

#include "absl/container/btree_map.h"
#include "replication/host_context.h"
#include "replication/liveness/port_prober.h"
#include "replication/transport/peer.h"

namespace nyala::replication {

// Whose confirmation of its boot history a server waits for, from the strictest rule down.
enum class ActivationRule : uint8_t { kNotAllowed, kAllPeers, kReachablePeers };

class PeerTransport {
 public:
  explicit PeerTransport(HostContext& context);

  void Start();

  // See Host::AllowActivation().
  void AllowActivation(ActivationRule rule);
  bool is_active() const { return is_active_; }
  std::string DescribeInactivity() const;

  // Active, and the disk is not hung. Peers treat a server that is not serving as down.
  bool is_serving() const { return is_serving_; }
  void UpdateServing();

  // A server is a peer while a local replica has a member on it.
  void AddReference(ServerId server_id) { GetOrAddPeer(server_id).AddReference(); }
  void RemoveReference(ServerId server_id) { FindPeer(server_id)->RemoveReference(); }
  Peer* FindPeer(ServerId server_id) const;
  bool IsPeer(ServerId server_id) const;
  std::vector<ServerId> ListSuspectPeers() const;

  // See Replica::ProbeLeader().
  void ProbeServer(ServerId server_id);
  bool has_blocked_peer() const { return port_prober_.has_blocked_port(); }

  // Adds a heartbeat interval to the peer's current silence, which its next frame undoes.
  void AdvanceSuspicion(ServerId server_id);

  // See Host::BanServer().
  void BanServer(ServerId server_id);

  void SetAddress(ServerId server_id, const std::string& address);

  // For an address of unknown age, which must not replace one that is known.
  void SetAddressIfUnknown(const proto::ServerAddress& address);

  bool IsReachable(ServerId server_id) const;
  bool IsRunning(ServerId server_id) const;
  uint64_t GetSendWindow(ServerId server_id) const;

  // Queues the message until Flush(), or drops it if the server is unreachable.
  void Send(ServerId server_id, const MessageHeader& header, const raft::Message& message);

  // Writes the queued messages, at once or at the end of the pacer's interval.
  void Flush();
  FramePacer& frame_pacer() { return frame_pacer_; }
  const FramePacer& frame_pacer() const { return frame_pacer_; }

  // Another server has lost `server_id` as the leader of a group.
  void OnServerReportedDown(ServerId server_id);

  // A peer that was suspected for its silence has been heard again, after `silence` in all.
  void OnFalseSuspicion(Duration silence);

  // While a peer is down, one other server may be the only witness of an acknowledgement. A third
  // then gets each new log position without waiting for a heartbeat. See journal/restored-files.md.
  void OnPositionAdvanced();

 private:
  void UpdateActivation();
  void PublishPosition();
  Peer& GetOrAddPeer(ServerId server_id);
  void OnIncomingConnection(std::unique_ptr<rpc::FrameConnection> connection,
                            const SharedBuffer& hello_bytes);
  void Tick();
  void ScheduleTimer(Timer& timer, MonotonicTime deadline, void (PeerTransport::*method)());
  void CheckSilence();
  void UpdateClockBound(MonotonicTime now);

  HostContext& context_;
  absl::btree_map<ServerId, std::unique_ptr<Peer>> peers_;
  Timer heartbeat_timer_;
  Timer silence_timer_;
  FramePacer frame_pacer_;
  Timer flush_timer_;
  MonotonicTime next_flush_time_;
  Timer publication_timer_;
  MonotonicTime next_publication_time_;
  MonotonicTime last_excuse_time_;
  Duration suspicion_timeout_;
  Duration disk_stall_duration_{};
  PortProber port_prober_{context_};
  ActivationRule activation_rule_ = ActivationRule::kNotAllowed;
  bool has_logged_inactivity_ = false;
  bool is_active_ = false;
  bool is_serving_ = false;
};

}  // namespace nyala::replication
