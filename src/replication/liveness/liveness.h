// Heartbeats and failure detection: which servers, this one included, count as live.
//
// A server with traffic sends frequent heartbeats to a few peers, its monitors, and slow ones to
// the others. A monitor that misses them tells its own peers, which then probe the server. See
// journal/decisions/adaptive-failure-detection.md.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "base/failure_detector.h"
#include "replication/host_environment.h"
#include "replication/liveness/common_peak.h"
#include "replication/liveness/peer_monitor.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {

class Liveness {
 public:
  struct Callbacks {
    // IsReachable() has changed for the server, which may be this one.
    absl::AnyInvocable<void(ServerId)> on_server_up;
    absl::AnyInvocable<void(ServerId)> on_server_down;
    // The peer has entered PeerState::kSuspect or kDown.
    absl::AnyInvocable<void(ServerId)> on_peer_suspected;
  };

  Liveness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
           PeerTransport& transport, Callbacks callbacks);
  ~Liveness() { environment_.runtime.executor.SetProgressHook(nullptr); }

  void Start();

  // Whether this server may vote and answer, as far as its boot history is concerned.
  void SetActive(bool is_active);
  bool is_active() const { return is_active_; }

  // Active, and the disk is not hung. Peers treat a server that is not serving as down.
  bool is_serving() const { return is_serving_; }

  // Both this server and `server_id`, which may be the same, serve, and the latter is not down.
  bool IsReachable(ServerId server_id) const;

  // The peer is not down, although it may not serve yet.
  bool IsRunning(ServerId server_id) const;

  // The peer is suspect or down, so nothing should wait for it.
  bool IsSuspect(ServerId server_id) const;
  std::vector<ServerId> ListSuspectPeers() const;
  // Those that have been silent for longer than a reconnection takes.
  std::vector<ServerId> ListUnreachablePeers() const;

  // The recent mean, with the waits for both loops. Zero unless `server_id` is a live peer.
  Duration GetRoundTripTime(ServerId server_id) const;

  // A round trip and a sync, each of the median peer, and the longest mean wait for a paced frame.
  Duration typical_response_time() const { return typical_response_time_; }

  // Of this server and its peers. Non-zero if most of their machines are saturated.
  Duration median_frame_interval() const { return median_frame_interval_; }

  // How long `server_id` may be overdue before it is suspect. Requires a peer.
  Duration GetTimeout(ServerId server_id) const {
    return peers_.at(server_id).monitor.GetTimeout();
  }

  // The same for a peer that stalls as long as others recently have.
  Duration GetCommonTimeout() const {
    return std::max(environment_.options.suspicion_timeout, common_timeouts_.GetMaximum());
  }

  // When the last suspicion of `server_id` ended. For this server, that is when its last stall
  // ended for which peers may have suspected it.
  MonotonicTime GetLastResumptionTime(ServerId server_id) const;

  // See Replica::ProbeLeader().
  void ProbeServer(ServerId server_id);
  // Likewise, unless bytes have arrived from it within `min_silence`.
  void ProbeSilentServer(ServerId server_id, Duration min_silence);

  // Another server has lost `server_id`. See PeerMonitor::RecordReport().
  void OnServerReportedDown(ServerId server_id, ServerId reporter_id = ServerId());

  // See TransportCallbacks.
  void OnPeerAdded(ServerId server_id);
  void OnSessionStarted(ServerId server_id, bool is_new_boot);
  void OnConnectionRefused(ServerId server_id);
  void OnFrameReceived(ServerId server_id, const ReceivedFrame& frame);

 private:
  struct Peer {
    ServerId server_id;
    PeerConnection& connection;
    PeerMonitor monitor;
    PeerState state = PeerState::kLive;
    Duration sync_latency{};
    Duration frame_interval{};
    MonotonicTime last_resumption_time = MonotonicTime::min();
    bool is_monitor = true;  // Of this server, while reachable.
    bool is_serving = false;
    bool is_reachable = false;
    bool has_sent_frame = false;
  };

  static constexpr size_t kTrafficPeriodCount = 10;

  // liveness.cc
  const Peer* FindPeer(ServerId server_id) const;
  void UpdateServing();
  void UpdateReachability(Peer& peer);
  void OnControlMessage(ServerId sender_id, const proto::LivenessMessage& message);
  void SendProbe(Peer& peer);
  void Suspect(Peer& peer, PeerState state, std::string_view reason);
  void UpdateCommonDelays(MonotonicTime now);
  void DiscountLocalPause(MonotonicTime now);
  void ScheduleDeadlineCheck(const Peer& peer);
  void CheckDeadlines(MonotonicTime poll_time);

  // heartbeats.cc
  void Tick();
  void ExpectLoopProgress(MonotonicTime now);
  void SendOverdueHeartbeats();
  void RunPeriodicChecks(MonotonicTime now);
  bool HasTraffic() const;
  Duration GetAnnouncedTimeout() const;
  void ChooseMonitors();
  void UpdateAnnouncement(Peer& peer);
  void UpdateClockBound(MonotonicTime now);

  HostEnvironment& environment_;
  SharedLog& log_;
  const ServerState& server_state_;
  PeerTransport& transport_;
  Callbacks callbacks_;
  std::map<ServerId, Peer> peers_;
  Timer tick_timer_;
  Timer deadline_timer_;
  Duration tick_interval_;
  MonotonicTime next_periodic_check_time_;
  MonotonicTime last_pause_end_time_;
  MonotonicTime last_resumption_time_ = MonotonicTime::min();
  MonotonicTime last_poll_time_;   // What had arrived by then has been read.
  FailureDetector loop_detector_;  // Measures how late this server's own heartbeats are.
  std::optional<MonotonicTime> overdue_heartbeat_time_;  // Only with traffic.
  CommonPeak timeout_peak_;
  MonotonicTime common_delay_update_time_;
  CommonTimeouts common_timeouts_;
  DelayHistory tick_delay_history_;
  Duration typical_response_time_{};
  Duration median_frame_interval_{};
  uint64_t traffic_byte_count_ = 0;
  std::bitset<kTrafficPeriodCount>
      traffic_periods_;  // The recent heartbeat intervals with traffic.
  Duration disk_stall_duration_{};
  bool is_active_ = false;
  bool is_serving_ = false;
};

}  // namespace nyala::replication
