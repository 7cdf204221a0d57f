// The connection to one other server: dialing, framing and flow control.
#pragma once

#include <google/protobuf/message_lite.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "proto/replica_storage.pb.h"
#include "replication/host_environment.h"
#include "replication/transport/frame_pacer.h"
#include "replication/transport/message_coding.h"
#include "replication/transport/sent_frame_history.h"
#include "replication/transport/transport_events.h"
#include "rpc/frame_connection.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

class PeerTransport;

// Messages arrive in order, or are dropped. After a drop of Raft messages both servers get
// `on_raft_messages_dropped` or enable them anew, and their groups resend what is still needed.
class PeerConnection {
 public:
  PeerConnection(PeerTransport& transport, ServerId server_id);

  // Counts the reasons to stay connected, such as local replicas with a member on the peer.
  void AddReference();
  void RemoveReference();
  bool is_referenced() const { return reference_count_ > 0; }

  // Neither server has had a reference to the connection for a while.
  bool IsUnused(MonotonicTime now) const;

  // Takes a connection that the peer opened, and whose hello has passed CheckHello().
  void AcceptConnection(std::unique_ptr<rpc::FrameConnection> connection,
                        const proto::PeerHello& hello);
  void OnAddressChanged();

  // Closes the connection and dials again soon. If `is_refused`, calls `on_connection_refused`.
  void Disconnect(bool is_refused);

  // Replaces the connection at once if it was opened before `time`, less GetHandshakeAllowance().
  void RedialIfOpenedBefore(MonotonicTime time);

  bool has_session() const { return session_.has_value(); }

  // The server that last answered at the peer's address. Zero if none has.
  ServerId responder_id() const { return responder_id_; }

  // Of the peer's last hello. See HostOptions.
  const std::string& machine_id() const { return machine_id_; }

  // While disabled, Raft messages are dropped in both directions.
  void SetRaftMessagesEnabled(bool is_enabled);

  // Both queue the message until Flush(). Without a session they drop it.
  void Send(const MessageHeader& header, const raft::Message& message);
  void SendControlMessage(Channel channel, const google::protobuf::MessageLite& message);

  uint64_t GetSendWindow() const;

  // Writes the queued messages, and returns credit for received bytes that are now synced.
  void Flush();

  // When the queued Raft messages should be sent. In the past if there are none. `sync_start_time`
  // is that of the log's sync in progress, or the maximum.
  MonotonicTime GetNextFrameTime(MonotonicTime sync_start_time) const;
  bool has_queued_messages() const { return session_ && session_->outgoing.size() > 0; }

  // Applies to the frames from now on.
  void SetAnnouncement(const LivenessAnnouncement& announcement) { announcement_ = announcement; }
  const LivenessAnnouncement& announcement() const { return announcement_; }

  // When the interval that was last announced ends, or the current one if that is shorter.
  MonotonicTime GetHeartbeatDeadline() const;
  void SendHeartbeat();

  MonotonicTime last_sent_time() const { return last_sent_time_; }

  // When a hello, a frame or part of a frame last arrived.
  MonotonicTime last_received_time() const { return last_received_time_; }

  // The bytes of Raft messages sent during this session.
  uint64_t GetSentMessageBytes() const { return session_ ? session_->sent_bytes : 0; }

  // The peer's wall clock minus this server's monotonic clock.
  Duration clock_offset() const { return clock_offset_; }

  // The delays of a degraded peer say nothing about the network, so they pace no frames.
  void set_degraded(bool is_degraded) { is_degraded_ = is_degraded; }

  // As of the peer's last frame.
  bool is_disk_full() const { return is_disk_full_; }
  bool is_out_of_service() const { return is_out_of_service_; }

 private:
  // The state of one connection whose hellos have been exchanged.
  struct Session {
    MessageWriter outgoing;
    bool has_only_appends = true;  // In `outgoing`.
    bool is_deferrable = true;     // Likewise.
    // Flow control, in cumulative message bytes.
    uint64_t sent_bytes = 0;
    uint64_t credited_bytes = 0;
    uint64_t received_bytes = 0;
    uint64_t synced_bytes = 0;
    uint64_t reported_synced_bytes = 0;
    std::deque<std::pair<wal::LogOffset, uint64_t>> unsynced_receipts;
    // The least `send time - arrival time` of the frames received since the last one was sent.
    std::optional<Duration> echo_offset;
    std::optional<MonotonicTime> first_unechoed_time;  // Of the frames sent since the last echo.
    Duration min_round_trip_time = Duration::max();
  };

  void Dial();
  void SendOwnHello();
  // Calls `on_rollback_detected` and returns false if this process has not sent the hello's frame.
  bool CheckLastFrame(const proto::PeerHello& hello);
  // The time that a dial needs because of the distance. Zero until a probe has succeeded.
  Duration GetHandshakeAllowance() const;
  // Called before an unanswered dial is abandoned.
  void ProbeRoundTrip();
  void SetConnection(std::unique_ptr<rpc::FrameConnection> connection);
  void BeginSession(const proto::PeerHello& hello);
  void OnHello(const SharedBuffer& body);
  void OnFrame(const SharedBuffer& body);
  bool DeliverRaftMessages(SharedBuffer messages, bool is_deferrable);
  void QueueRaftFrame();
  void QueueFrame(Channel channel, std::vector<SharedBuffer> pieces);

  PeerTransport& transport_;
  HostEnvironment& environment_;
  const ServerId server_id_;
  ServerId responder_id_;
  BootId boot_id_;
  std::string machine_id_;
  // The send time of the last frame with Raft messages from that boot, or zero.
  uint64_t last_raft_frame_time_nanos_ = 0;
  SentFrameHistory sent_frames_;  // Outlasts its session.
  int reference_count_ = 0;

  std::unique_ptr<rpc::FrameConnection> connection_;  // Without a session, it is being dialed.
  std::optional<Session> session_;
  Timer dial_timer_;
  Duration dial_delay_{};
  MonotonicTime connection_time_;

  MonotonicTime last_received_time_;
  MonotonicTime last_sent_time_;
  MonotonicTime last_used_time_;
  LivenessAnnouncement announcement_;
  Duration announced_interval_{};
  Duration peer_frame_interval_{};
  Duration clock_offset_{};
  QueueingDelayEstimator delay_estimator_;

  bool are_raft_messages_enabled_ = false;
  bool is_degraded_ = false;
  bool is_disk_full_ = false;
  bool is_out_of_service_ = false;
  bool has_dropped_messages_ = false;
  bool has_unflushed_frames_ = false;
};

}  // namespace nyala::replication
