// What the transport reports to the parts above it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "absl/functional/any_invocable.h"
#include "base/ids.h"
#include "base/shared_buffer.h"
#include "base/units.h"
#include "proto/replica_storage.pb.h"

namespace nyala::replication {

// What a frame's body holds. Each channel but kRaft carries one Protobuf message type between two
// servers, whether or not they serve or share a tablet. The values are on the wire.
enum class Channel : uint8_t { kRaft, kLiveness, kHealth, kCopyProgress, kCount };

// What every frame says about its sender's liveness.
struct LivenessAnnouncement {
  bool is_serving = false;
  bool has_traffic = false;       // Clients would notice the loss of the sender at once.
  Duration heartbeat_interval{};  // The sender's next frame follows within this time.
  Duration min_timeout{};         // Covers the recent delays of the sender's own loop.
};

struct ReceivedFrame {
  MonotonicTime arrival_time;
  BootId boot_id;
  uint64_t witnessed_offset = 0;  // The sender's ServerState::witnessed_offset().
  LivenessAnnouncement announcement;
  Duration sync_latency{};      // The sender's SharedLog::GetSyncLatency().
  Duration frame_interval{};    // Its FramePacer::GetInterval().
  bool is_sender_busy = false;  // Its loop has recently spent a notable share of its time on work.
  bool is_sender_saturated = false;  // Its PeerTransport::IsLoopSaturated().
  // This frame's delay, plus that of the slowest frame that its sender had received since its
  // previous one, if there was any. Both include the wait for the receiver's loop.
  std::optional<Duration> round_trip_time;
  // Otherwise, the age of a frame to the sender that it had not received. Zero if there is none.
  Duration unechoed_duration{};
};

struct TransportCallbacks {
  // Judges the boot history in a hello from a server of this cluster. Only ACCEPTED starts a
  // session. ROLLED_BACK is sent back.
  absl::AnyInvocable<proto::PeerHello::HandshakeResult(const proto::PeerHello&)> check_hello;
  // A hello shows that this server's disk or memory is older than its sender has seen.
  absl::AnyInvocable<void(const std::string& reason)> on_rollback_detected;

  absl::AnyInvocable<void(ServerId)> on_peer_added;
  // Control messages can be sent from now on. Those of an earlier session may have been lost.
  absl::AnyInvocable<void(ServerId, bool is_new_boot)> on_session_started;
  absl::AnyInvocable<void(ServerId)> on_connection_refused;

  // Precedes the delivery of the frame's body. Its sender has accepted this server's hello.
  absl::AnyInvocable<void(ServerId, const ReceivedFrame&)> on_frame_received;
  // Returns false if the messages are malformed.
  absl::AnyInvocable<bool(ServerId, SharedBuffer)> on_raft_messages;
  absl::AnyInvocable<void(ServerId)> on_raft_messages_dropped;
  absl::AnyInvocable<void(ServerId)> on_send_window_opened;
};

}  // namespace nyala::replication
