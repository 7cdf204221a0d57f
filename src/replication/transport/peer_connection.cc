#include "replication/transport/peer_connection.h"

#include <algorithm>

#include "replication/transport/frame_header.h"
#include "replication/transport/handshake.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

constexpr size_t kTargetFrameBytes = 1 * kMiB;
// A larger frame costs mostly by its bytes.
constexpr size_t kMaxHeldBytes = 16 * kKiB;
constexpr Duration kMaxHoldDuration = 1ms;
constexpr Duration kMinDialDelay = 2ms;
constexpr Duration kMaxDialDelay = 500ms;
constexpr Duration kUnusedTimeout = 5s;
constexpr int kRoundTripsPerHandshake = 4;
constexpr double kMinBusyPercent = 15;

uint64_t ToNanos(MonotonicTime time) { return time.time_since_epoch().count(); }

// Acknowledgements and commit indexes cause no sync. Elections and copies never wait for one.
bool IsDeferrable(const raft::Message& message, const RoundScheduler& rounds) {
  const auto* append = std::get_if<raft::AppendRequest>(&message);
  if (append != nullptr && append->entries.empty()) return true;
  if (append != nullptr || std::holds_alternative<raft::WitnessRequest>(message) ||
      std::holds_alternative<raft::ConfirmRequest>(message)) {
    return rounds.IsWorkDeferrable();
  }
  return std::holds_alternative<raft::AppendAck>(message) ||
         std::holds_alternative<raft::ConfirmAck>(message) ||
         std::holds_alternative<raft::WitnessAck>(message);
}

ReceivedFrame DecodeFrame(const FrameHeader& header, MonotonicTime now) {
  ReceivedFrame frame{
      .arrival_time = now,
      .witnessed_offset = header.witnessed_offset,
      .announcement = {.is_serving = (header.flags & FrameHeader::kIsServing) != 0,
                       .has_traffic = (header.flags & FrameHeader::kHasTraffic) != 0,
                       .heartbeat_interval = header.heartbeat_interval_millis * 1ms,
                       .min_timeout = header.min_timeout_millis * 1ms},
      .sync_latency = header.sync_latency_micros * 1us,
      .frame_interval = header.frame_interval_millis * 1ms,
      .is_sender_busy = (header.flags & FrameHeader::kIsBusy) != 0,
      .is_sender_saturated = (header.flags & FrameHeader::kIsSaturated) != 0};
  if (header.echo_time_nanos != 0) {
    frame.round_trip_time = Duration(ToNanos(now) - std::min(header.echo_time_nanos, ToNanos(now)));
  }
  return frame;
}

}  // namespace

PeerConnection::PeerConnection(PeerTransport& transport, ServerId server_id)
    : transport_(transport),
      environment_(transport.environment_),
      server_id_(server_id),
      sent_frames_(ToNanos(environment_.GetTime())),
      dial_timer_(environment_.runtime.executor),
      last_used_time_(environment_.GetTime()) {}

void PeerConnection::AddReference() {
  if (++reference_count_ > 1) return;
  transport_.server_state_.AddPeer(server_id_);
  if (connection_ == nullptr && !dial_timer_.is_pending()) {
    dial_timer_.Start(environment_.GetTime(), [this] { Dial(); });
  }
}

void PeerConnection::RemoveReference() {
  if (--reference_count_ > 0) return;
  transport_.server_state_.RemovePeer(server_id_);
  last_used_time_ = environment_.GetTime();
}

bool PeerConnection::IsUnused(MonotonicTime now) const {
  return !is_referenced() && now - last_used_time_ > kUnusedTimeout;
}

void PeerConnection::Dial() {
  const std::string& address = transport_.server_state_.GetAddress(server_id_);
  if (!is_referenced() || address.empty()) return;
  const Runtime& runtime = environment_.runtime;
  SetConnection(rpc::FrameConnection::Create(runtime, runtime.network.Connect(address)));
  SendOwnHello();
}

void PeerConnection::SendOwnHello() {
  proto::PeerHello hello = MakeHello(transport_.server_state_, server_id_);
  hello.set_machine_id(environment_.options.machine_id);
  if (last_raft_frame_time_nanos_ != 0) {
    hello.mutable_last_frame()->set_boot_id(boot_id_.value());
    hello.mutable_last_frame()->set_send_time_nanos(last_raft_frame_time_nanos_);
  }
  SendHello(hello, *connection_);
}

bool PeerConnection::CheckLastFrame(const proto::PeerHello& hello) {
  if (BootId(hello.last_frame().boot_id()) != transport_.server_state_.boot_id() ||
      sent_frames_.MayHaveSent(hello.last_frame().send_time_nanos())) {
    return true;
  }
  transport_.callbacks_.on_rollback_detected(
      hello.sender().address() +
      " has received Raft messages that this process has forgotten, so it has resumed from an old "
      "memory image");
  return false;
}

Duration PeerConnection::GetHandshakeAllowance() const {
  const std::string& address = transport_.server_state_.GetAddress(server_id_);
  // A congestion can inflate the measurement, which must not delay redials for long.
  return kRoundTripsPerHandshake * std::min(transport_.round_trip_prober_.GetRoundTripTime(address),
                                            environment_.options.max_suspicion_timeout);
}

// A dial that has not connected starts no probe, which would double a busy peer's TLS handshakes.
void PeerConnection::ProbeRoundTrip() {
  if (!connection_->HasConnected()) return;
  transport_.round_trip_prober_.StartProbe(transport_.server_state_.GetAddress(server_id_));
}

void PeerConnection::SetConnection(std::unique_ptr<rpc::FrameConnection> connection) {
  dial_timer_.Cancel();
  session_.reset();
  connection_ = std::move(connection);
  connection_time_ = environment_.GetTime();
  connection_->SetCallbacks(
      {.on_frame =
           [this](rpc::FrameType type, const SharedBuffer& body) {
             if (type == rpc::FrameType::kPeerHello) {
               OnHello(body);
             } else if (type == rpc::FrameType::kPeerMessages && session_) {
               OnFrame(body);
             } else {
               Disconnect(false);
             }
           },
       .on_closed = [this](const absl::Status& status) { Disconnect(IsConnectionRefused(status)); },
       .on_partial_frame = [this] { last_received_time_ = environment_.GetTime(); }});
}

// A reset alone is no evidence. If the process has died, the redial is refused within moments.
void PeerConnection::Disconnect(bool is_refused) {
  connection_.reset();
  session_.reset();
  dial_timer_.Start(environment_.GetTime() + environment_.runtime.random.AddJitter(dial_delay_),
                    [this] { Dial(); });
  dial_delay_ = std::clamp(dial_delay_ * 2, kMinDialDelay, kMaxDialDelay);
  if (is_refused) transport_.callbacks_.on_connection_refused(server_id_);
}

void PeerConnection::RedialIfOpenedBefore(MonotonicTime time) {
  if (connection_ == nullptr || connection_time_ + GetHandshakeAllowance() >= time) return;
  if (!session_) ProbeRoundTrip();
  dial_delay_ = {};
  Disconnect(false);
}

void PeerConnection::OnAddressChanged() {
  responder_id_ = ServerId();
  if (!session_) Dial();
}

void PeerConnection::AcceptConnection(std::unique_ptr<rpc::FrameConnection> connection,
                                      const proto::PeerHello& hello) {
  if (!CheckLastFrame(hello)) return;
  ServerState& state = transport_.server_state_;
  const bool is_new_address = state.SetAddress(server_id_, hello.sender().address());
  const MonotonicTime recent_time =
      environment_.GetTime() - environment_.options.heartbeat_interval;
  // A server that was paused finds the dials that the peer has given up in its accept queue. Had
  // the peer lost a connection that is still heard, its close would follow, and then another dial.
  if (session_ && !is_new_address && boot_id_ == GetBootId(hello) &&
      last_received_time_ > recent_time) {
    return;
  }
  // When both servers dial at once, the connection from the lower ID survives.
  if (connection_ != nullptr && !session_ && !is_new_address && state.server_id() < server_id_) {
    if (connection_time_ + GetHandshakeAllowance() > recent_time) return;
    ProbeRoundTrip();
  }
  SetConnection(std::move(connection));
  SendOwnHello();
  BeginSession(hello);
}

void PeerConnection::OnHello(const SharedBuffer& body) {
  proto::PeerHello hello;
  if (!hello.ParseFromArray(body.data(), static_cast<int>(body.size()))) return Disconnect(true);
  const ServerId sender_id(hello.sender().server_id());
  // A server with another address was reached through an outdated answer of a name server.
  const bool has_address =
      hello.sender().address() == transport_.server_state_.GetAddress(server_id_);
  responder_id_ = sender_id == server_id_ || has_address ? sender_id : ServerId();
  if (sender_id != server_id_ ||
      !CheckHello(transport_.server_state_, transport_.callbacks_, hello, *connection_) ||
      session_ || !CheckLastFrame(hello)) {
    Disconnect(true);
    return;
  }
  BeginSession(hello);
}

void PeerConnection::BeginSession(const proto::PeerHello& hello) {
  session_ = Session{};
  has_dropped_messages_ = true;
  last_used_time_ = last_received_time_ = environment_.GetTime();
  const bool is_new_boot = std::exchange(boot_id_, GetBootId(hello)) != GetBootId(hello);
  if (is_new_boot) last_raft_frame_time_nanos_ = 0;
  machine_id_ = hello.machine_id();
  sent_frames_ = SentFrameHistory(ToNanos(environment_.GetTime()));
  transport_.callbacks_.on_session_started(server_id_, is_new_boot);
  SendHeartbeat();
}

void PeerConnection::OnFrame(const SharedBuffer& body) {
  ByteReader reader(body.view());
  const auto header = reader.ReadFixed<FrameHeader>();
  if (!reader.ok() || header.synced_bytes > session_->sent_bytes ||
      header.channel >= static_cast<uint8_t>(Channel::kCount)) {
    return Disconnect(false);
  }
  const auto channel = static_cast<Channel>(header.channel);
  const std::string_view payload = reader.remaining();
  const MonotonicTime now = last_received_time_ = environment_.GetTime();
  transport_.last_received_time_ = now;
  dial_delay_ = {};
  if ((header.flags & FrameHeader::kNeedsConnection) != 0) last_used_time_ = now;
  is_disk_full_ = (header.flags & FrameHeader::kIsDiskFull) != 0;
  is_out_of_service_ = (header.flags & FrameHeader::kIsOutOfService) != 0;
  const Duration echo_offset(header.send_time_nanos - ToNanos(now));
  session_->echo_offset = std::min(session_->echo_offset.value_or(echo_offset), echo_offset);
  environment_.hybrid_clock.ObserveTimestamp(header.timestamp);
  clock_offset_ = Duration(header.wall_time_nanos - now.time_since_epoch().count());
  // The frames of a write round arrive together and wait for its next step, which is no congestion.
  const Duration queueing_delay = std::max<Duration>(
      delay_estimator_.MeasureDelay(clock_offset_, now) - environment_.rounds.interval() / 4, 0s);
  if (!is_degraded_) transport_.frame_pacer_.RecordFrame(queueing_delay, body.size());

  TransportCallbacks& callbacks = transport_.callbacks_;
  const bool were_raft_messages_enabled = are_raft_messages_enabled_;
  ReceivedFrame frame = DecodeFrame(header, now);
  frame.boot_id = boot_id_;
  peer_frame_interval_ = frame.frame_interval;
  if (frame.round_trip_time) {
    session_->first_unechoed_time.reset();
    if (*frame.round_trip_time < session_->min_round_trip_time) {
      session_->min_round_trip_time = *frame.round_trip_time;
      transport_.round_trip_prober_.RecordLatency(transport_.server_state_.GetAddress(server_id_),
                                                  *frame.round_trip_time);
    }
  }
  frame.unechoed_duration = now - session_->first_unechoed_time.value_or(now);
  callbacks.on_frame_received(server_id_, frame);
  if (!session_) return;
  if (were_raft_messages_enabled && are_raft_messages_enabled_ &&
      (header.flags & FrameHeader::kHasDroppedMessages) != 0) {
    callbacks.on_raft_messages_dropped(server_id_);
  }

  if (channel == Channel::kRaft && !payload.empty()) {
    last_raft_frame_time_nanos_ = header.send_time_nanos;
  }
  const bool is_valid =
      channel == Channel::kRaft
          ? payload.empty() || DeliverRaftMessages(body.Slice(payload),
                                                   (header.flags & FrameHeader::kIsDeferrable) != 0)
          : transport_.DeliverControlMessage(server_id_, channel, payload);
  if (!is_valid) return Disconnect(false);
  if (session_ && header.synced_bytes > session_->credited_bytes) {
    session_->credited_bytes = header.synced_bytes;
    sent_frames_.AcknowledgeBytes(header.synced_bytes);
    callbacks.on_send_window_opened(server_id_);
  }
}

bool PeerConnection::DeliverRaftMessages(SharedBuffer messages, bool is_deferrable) {
  session_->received_bytes += messages.size();
  bool is_valid = true;
  const auto deliver = [&] {
    is_valid = transport_.callbacks_.on_raft_messages(server_id_, std::move(messages));
  };
  if (!are_raft_messages_enabled_) {
    has_dropped_messages_ = true;
  } else if (is_deferrable) {
    environment_.rounds.RunDeferrableWork(deliver);
  } else {
    environment_.rounds.set_urgent_work(true);
    deliver();
  }
  if (!is_valid) return false;
  session_->unsynced_receipts.emplace_back(transport_.log_.GetSyncTicket(),
                                           session_->received_bytes);
  return true;
}

void PeerConnection::SetRaftMessagesEnabled(bool is_enabled) {
  are_raft_messages_enabled_ = is_enabled;
  has_dropped_messages_ |= is_enabled;
}

void PeerConnection::Send(const MessageHeader& header, const raft::Message& message) {
  if (!are_raft_messages_enabled_ || !session_) {
    has_dropped_messages_ = true;
    return;
  }
  session_->outgoing.Write(header, message);
  session_->is_deferrable &= IsDeferrable(message, environment_.rounds);
  session_->has_only_appends &= std::holds_alternative<raft::AppendRequest>(message);
  if (session_->outgoing.size() >= kTargetFrameBytes) QueueRaftFrame();
}

void PeerConnection::SendControlMessage(Channel channel,
                                        const google::protobuf::MessageLite& message) {
  if (!session_) return;
  if (session_->outgoing.size() > 0) QueueRaftFrame();
  QueueFrame(channel, {SharedBuffer(message.SerializeAsString())});
}

uint64_t PeerConnection::GetSendWindow() const {
  if (!are_raft_messages_enabled_ || !session_) return 0;
  const uint64_t used = session_->sent_bytes + session_->outgoing.size() - session_->credited_bytes;
  const uint64_t limit = environment_.options.peer_window_bytes;
  return limit - std::min(used, limit);
}

void PeerConnection::QueueRaftFrame() {
  std::vector<SharedBuffer> pieces;
  session_->sent_bytes += session_->outgoing.size();
  session_->outgoing.MovePiecesTo(pieces);
  session_->has_only_appends = true;
  QueueFrame(Channel::kRaft, std::move(pieces));
}

void PeerConnection::QueueFrame(Channel channel, std::vector<SharedBuffer> pieces) {
  announced_interval_ = announcement_.heartbeat_interval;
  FrameHeader header{
      .channel = static_cast<uint8_t>(channel),
      .frame_interval_millis = static_cast<uint8_t>(transport_.frame_pacer_.GetInterval() / 1ms),
      .heartbeat_interval_millis = static_cast<uint32_t>(announced_interval_ / 1ms),
      .min_timeout_millis = static_cast<uint32_t>(announcement_.min_timeout / 1ms),
      .sync_latency_micros =
          static_cast<uint32_t>(std::min<Duration>(transport_.log_.GetSyncLatency(), 1h) / 1us),
      .send_time_nanos = ToNanos(environment_.GetTime()),
      .timestamp = environment_.hybrid_clock.GetLatestTimestamp(),
      .wall_time_nanos = environment_.runtime.clock.GetWallTimeNanos(),
      .witnessed_offset = transport_.server_state_.witnessed_offset(),
      .synced_bytes = session_->synced_bytes};
  if (const std::optional<Duration> offset = std::exchange(session_->echo_offset, std::nullopt)) {
    header.echo_time_nanos = header.send_time_nanos + offset->count();
  }
  if (announcement_.is_serving) header.flags |= FrameHeader::kIsServing;
  if (announcement_.has_traffic) header.flags |= FrameHeader::kHasTraffic;
  if (std::exchange(has_dropped_messages_, false)) header.flags |= FrameHeader::kHasDroppedMessages;
  if (environment_.runtime.executor.GetBusyPercent() >= kMinBusyPercent) {
    header.flags |= FrameHeader::kIsBusy;
  }
  if (transport_.IsLoopSaturated()) header.flags |= FrameHeader::kIsSaturated;
  if (transport_.is_out_of_service_) header.flags |= FrameHeader::kIsOutOfService;
  if (transport_.is_disk_full_) header.flags |= FrameHeader::kIsDiskFull;
  if (std::exchange(session_->is_deferrable, true)) header.flags |= FrameHeader::kIsDeferrable;
  if (is_referenced()) header.flags |= FrameHeader::kNeedsConnection;
  std::string prefix;
  AppendFixed(prefix, header);

  if (channel == Channel::kRaft && !pieces.empty()) {
    sent_frames_.AddFrame(header.send_time_nanos, session_->sent_bytes);
  }
  session_->reported_synced_bytes = session_->synced_bytes;
  connection_->QueueFrame(rpc::FrameType::kPeerMessages, prefix, std::move(pieces));
  has_unflushed_frames_ = true;
}

// New entries need this server's next sync anyway, so as in Nagle's algorithm a peer gets only one
// small frame of them during a sync. See journal/decisions/separate-clients.md.
MonotonicTime PeerConnection::GetNextFrameTime(MonotonicTime sync_start_time) const {
  if (!has_queued_messages()) return last_sent_time_;
  const bool awaits_sync = last_sent_time_ >= sync_start_time && session_->has_only_appends &&
                           session_->outgoing.size() <= kMaxHeldBytes && !has_unflushed_frames_;
  return last_sent_time_ + std::max(peer_frame_interval_, awaits_sync ? kMaxHoldDuration : 0s);
}

void PeerConnection::Flush() {
  if (!session_) return;
  auto& receipts = session_->unsynced_receipts;
  if (!receipts.empty() && !environment_.has_deferred_applies &&
      !environment_.delegate->IsOverMemoryLimit()) {
    for (; !receipts.empty() && transport_.log_.IsSynced(receipts.front().first);
         receipts.pop_front()) {
      session_->synced_bytes = receipts.front().second;
    }
  }
  const uint64_t unreported_bytes = session_->synced_bytes - session_->reported_synced_bytes;
  if (session_->outgoing.size() > 0 ||
      unreported_bytes > environment_.options.peer_window_bytes / 4 + sizeof(FrameHeader)) {
    QueueRaftFrame();
  }
  if (!std::exchange(has_unflushed_frames_, false)) return;
  last_sent_time_ = environment_.GetTime();
  if (!session_->first_unechoed_time) session_->first_unechoed_time = last_sent_time_;
  transport_.sent_frame_counter_.Add(1);
  connection_->Flush();
}

MonotonicTime PeerConnection::GetHeartbeatDeadline() const {
  return last_sent_time_ + std::min(announced_interval_, announcement_.heartbeat_interval);
}

void PeerConnection::SendHeartbeat() {
  if (session_) QueueRaftFrame();
  Flush();
}

}  // namespace nyala::replication
