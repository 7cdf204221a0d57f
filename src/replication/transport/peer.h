// The connection to one other server, which carries the messages of all shared groups.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "proto/replica_storage.pb.h"
#include "replication/host_context.h"
#include "replication/transport/frame_pacer.h"
#include "replication/transport/message_coding.h"
#include "rpc/frame_connection.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

// Messages arrive in order, or are dropped. After any drop both servers get
// ReplicaSet::OnServerUp() once they can talk again, and their groups resend what is still needed.
class Peer {
 public:
  Peer(HostContext& context, ServerId server_id);

  // Checks a hello against this server's identity and witnessed positions. Unless it returns true,
  // it has told the other side why, and `connection` must be closed.
  static bool CheckHello(HostContext& context, const proto::PeerHello& hello,
                         rpc::FrameConnection& connection);

  // Both servers may vote, and the peer is not suspect.
  bool is_reachable() const { return is_reachable_; }

  bool is_suspect() const { return is_suspect_; }

  // The peer has accepted this server's boot history.
  bool has_confirmed_history() const { return has_confirmed_history_; }

  // The peer is heard, but cannot be reached on its own port.
  bool is_port_blocked() const { return is_port_blocked_; }
  void SetPortBlocked(bool is_blocked);

  // The peer has found the port of one of its own peers blocked.
  bool has_blocked_peer() const { return has_blocked_peer_; }

  // Runs `on_done` after `count` successive round trips to the peer's loop. The end of the session,
  // or another call, drops it.
  void RequestEchoes(uint32_t count, Task on_done);

  // Another server considers the peer down. Until it is heard again, its silence is measured
  // against the configured timeout, and none is excused. Returns whether the report is the first.
  bool RecordDownReport() { return !std::exchange(is_reported_down_, true); }

  // The peer's wall clock minus this server's monotonic clock.
  Duration clock_offset() const { return clock_offset_; }

  // Counts the local replicas that have a member on the peer.
  void AddReference();
  void RemoveReference() { --reference_count_; }
  bool is_referenced() const { return reference_count_ > 0; }

  // Neither server has had a use for the connection for a while.
  bool IsUnused(MonotonicTime now) const;

  // Takes a connection that the peer opened, and whose hello has passed CheckHello().
  void AcceptConnection(std::unique_ptr<rpc::FrameConnection> connection,
                        const proto::PeerHello& hello);
  void OnAddressChanged();

  // Closes the connection and dials again soon. A refusal makes the peer suspect.
  void Disconnect(bool is_refused);

  void Send(const MessageHeader& header, const raft::Message& message);
  uint64_t GetSendWindow() const;

  // Writes the queued messages, and returns credit for received bytes that are now synced.
  // Returns whether it wrote a frame.
  bool Flush();

  void SendHeartbeat();

  // Sends a heartbeat whose log position the peer syncs as if an acknowledgement came with it.
  void SendUrgentPosition();

  // Sends a heartbeat, unless other frames have just been sent, or the link is idle and
  // `is_odd_tick`.
  void Tick(MonotonicTime now, bool is_odd_tick);

  // Must follow a change of PeerTransport::is_serving().
  void UpdateReachability();

  // Discounts a time during which this process did not run.
  void ExcuseSilence(Duration duration, MonotonicTime now);

  // Suspects the peer if it has been silent for `timeout`. Returns when that could next happen.
  MonotonicTime CheckSilence(MonotonicTime now, Duration timeout);

 private:
  // The state of one connection whose hellos have been exchanged.
  struct Session {
    MessageWriter outgoing;
    // Flow control, in cumulative message bytes.
    uint64_t sent_bytes = 0;
    uint64_t credited_bytes = 0;
    uint64_t received_bytes = 0;
    uint64_t synced_bytes = 0;
    uint64_t reported_synced_bytes = 0;
    std::deque<std::pair<wal::LogOffset, uint64_t>> unsynced_receipts;
    bool needs_port_probe = false;  // At the first frame.
    uint64_t activity_count = 0;    // CountActivity() at the last tick.
    Duration idle_duration{};       // For which that count has not changed.
    bool has_announced_idle = false;
    bool is_remote_idle = false;
    uint32_t awaited_echo_count = 0;
    bool is_echo_in_flight = false;
    Task on_echoes_done;
  };

  // Rises with this server's log position, and with each message to or from the peer.
  uint64_t CountActivity() const;
  // The peer has had nothing to witness, receive or send for a while. Needs a session.
  bool IsIdle() const;

  void Dial();
  void SetConnection(std::unique_ptr<rpc::FrameConnection> connection);
  void BeginSession(const proto::PeerHello& hello);
  void OnHello(const SharedBuffer& body);
  void OnMessages(const SharedBuffer& body);
  void OnEchoReply();
  void SendEchoRequest();
  void QueueFrame(uint64_t flags = 0);
  void EndSilence(MonotonicTime now);
  void OnHeard(MonotonicTime now);
  void Suspect(const char* reason);

  HostContext& context_;
  const ServerId server_id_;
  BootId boot_id_;
  int reference_count_ = 0;

  std::unique_ptr<rpc::FrameConnection> connection_;  // Without a session, it is being dialed.
  std::optional<Session> session_;
  Timer dial_timer_;
  Duration dial_delay_{};
  MonotonicTime connection_time_;
  uint64_t observed_byte_count_ = 0;

  MonotonicTime last_heard_time_;
  MonotonicTime silence_start_time_;  // `last_heard_time_` plus the excused silence.
  MonotonicTime last_used_time_;
  MonotonicTime last_sent_time_;
  std::optional<MonotonicTime> suspected_silence_start_time_;
  Duration clock_offset_{};
  QueueingDelayEstimator delay_estimator_;

  bool is_suspect_ = false;
  bool is_reported_down_ = false;
  bool is_port_blocked_ = false;
  bool has_blocked_peer_ = false;
  bool is_reachable_ = false;
  bool is_remote_serving_ = false;
  bool has_confirmed_history_ = false;
  bool has_dropped_messages_ = false;
  bool has_unflushed_frames_ = false;
};

}  // namespace nyala::replication
