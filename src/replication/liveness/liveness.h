// Heartbeats and failure detection: which servers, this one included, count as live.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/host_environment.h"
#include "replication/liveness/port_prober.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {

class Liveness {
 public:
  struct Callbacks {
    // IsReachable() has changed for the server, which may be this one.
    absl::AnyInvocable<void(ServerId)> on_server_up;
    absl::AnyInvocable<void(ServerId)> on_server_down;
    // IsRunning() has become false.
    absl::AnyInvocable<void(ServerId)> on_peer_suspected;
  };

  Liveness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
           PeerTransport& transport, Callbacks callbacks);

  void Start();

  // Whether this server may vote and answer, as far as its boot history is concerned.
  void SetActive(bool is_active);
  bool is_active() const { return is_active_; }

  // Active, and the disk is not hung. Peers treat a server that is not serving as down.
  bool is_serving() const { return is_serving_; }

  // Both this server and `server_id`, which may be the same, serve, and the latter is not suspect.
  bool IsReachable(ServerId server_id) const;

  // The peer is not suspect, although it may not serve yet.
  bool IsRunning(ServerId server_id) const;
  std::vector<ServerId> ListSuspectPeers() const;

  // See Replica::ProbeLeader().
  void ProbeServer(ServerId server_id);

  // Whether the peer has found the port of one of its own peers blocked.
  bool HasBlockedPeer(ServerId server_id) const;

  // Another server has lost `server_id` as the leader of a group. Until its next frame, its silence
  // is measured against the configured timeout, and no local pause is discounted.
  void OnServerReportedDown(ServerId server_id);

  // See TransportCallbacks.
  void OnPeerAdded(ServerId server_id);
  void OnSessionStarted(ServerId server_id, bool is_new_boot);
  void OnConnectionRefused(ServerId server_id);
  void OnFrameReceived(ServerId server_id, const ReceivedFrame& frame);

 private:
  friend class PortProber;

  struct Peer {
    ServerId server_id;
    PeerConnection& connection;
    LivenessAnnouncement announcement;  // From its last frame.
    MonotonicTime last_received_time;
    MonotonicTime silence_start_time;  // `last_received_time` plus the local pauses since.
    std::optional<MonotonicTime> suspected_silence_start_time;
    uint64_t activity_count = 0;  // This server's log position plus the link's message bytes.
    Duration idle_duration{};     // For which that count has not changed.
    bool is_suspect = false;
    bool is_reported_down = false;
    bool is_port_blocked = false;
    bool is_reachable = false;
  };

  const Peer* FindPeer(ServerId server_id) const;
  void UpdateServing();
  void UpdateAnnouncement(Peer& peer);
  void UpdateReachability(Peer& peer);
  static void EndSilence(Peer& peer, MonotonicTime now);
  void Suspect(Peer& peer, const char* reason);
  bool SetPortBlocked(ServerId server_id, bool is_blocked);
  void AdvanceSuspicion(ServerId server_id);
  void ScheduleTimer(Timer& timer, MonotonicTime deadline, void (Liveness::*method)());
  void Tick();
  void CheckSilence();
  MonotonicTime CheckPeerSilence(Peer& peer, MonotonicTime now);
  void UpdateClockBound(MonotonicTime now);

  HostEnvironment& environment_;
  SharedLog& log_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  Callbacks callbacks_;
  std::map<ServerId, Peer> peers_;
  Timer heartbeat_timer_;
  Timer silence_timer_;
  MonotonicTime last_pause_time_;
  Duration suspicion_timeout_;
  Duration disk_stall_duration_{};
  PortProber port_prober_{*this};
  bool is_active_ = false;
  bool is_serving_ = false;
};

}  // namespace nyala::replication
