#include "replication/transport/peer.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "replication/copy/catch_up_sender.h"
#include "replication/host.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/replicas/replica_set.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

constexpr uint32_t kProtocolVersion = 2;
constexpr size_t kTargetFrameBytes = 1 * kMiB;
constexpr Duration kMinDialDelay = 2ms;
constexpr Duration kMaxDialDelay = 500ms;
constexpr Duration kUnusedTimeout = 5s;
// See Peer::IsIdle() and journal/idle-heartbeats.md.
constexpr Duration kIdleDelay = 1s;

// Precedes the messages of every frame. A heartbeat is a frame without messages.
struct FrameHeader {
  static constexpr uint64_t kIsServing = 1;
  static constexpr uint64_t kHasDroppedMessages = 2;
  static constexpr uint64_t kNeedsConnection = 4;
  static constexpr uint64_t kIsPositionUrgent = 8;
  static constexpr uint64_t kIsEchoRequest = 16;
  static constexpr uint64_t kIsEchoReply = 32;
  static constexpr uint64_t kHasBlockedPeer = 64;
  static constexpr uint64_t kIsIdle = 128;  // The sender may omit its next heartbeat.

  uint64_t flags = 0;
  Timestamp timestamp = 0;
  uint64_t wall_time_nanos = 0;
  uint64_t log_position = 0;
  uint64_t synced_bytes = 0;
};

void SendHello(HostContext& context, rpc::FrameConnection& connection, ServerId recipient_id,
               proto::PeerHello::Verdict verdict) {
  const ServerState& state = *context.server_state;
  proto::PeerHello hello;
  hello.set_protocol_version(kProtocolVersion);
  hello.set_cluster_id(state.cluster_id().value());
  *hello.mutable_sender() = state.EncodeAddress(state.server_id());
  hello.set_recipient_id(recipient_id.value());
  *hello.mutable_boot_history() = state.GetBootHistory();
  hello.set_verdict(verdict);
  connection.QueueFrame(rpc::FrameType::kPeerHello, {SharedBuffer(hello.SerializeAsString())});
  connection.Flush();
}

BootId GetBootId(const proto::PeerHello& hello) {
  return BootId(hello.boot_history().positions().rbegin()->boot_id());
}

}  // namespace

Peer::Peer(HostContext& context, ServerId server_id)
    : context_(context),
      server_id_(server_id),
      dial_timer_(context.runtime.executor),
      last_heard_time_(context.GetTime()),
      silence_start_time_(last_heard_time_),
      last_used_time_(last_heard_time_) {}

bool Peer::CheckHello(HostContext& context, const proto::PeerHello& hello,
                      rpc::FrameConnection& connection) {
  ServerState& state = *context.server_state;
  const ServerId sender_id(hello.sender().server_id());
  if (hello.verdict() == proto::PeerHello::WRONG_RECIPIENT) return false;
  if (hello.protocol_version() != kProtocolVersion || !state.cluster_id() ||
      hello.cluster_id() != state.cluster_id().value() || !sender_id ||
      hello.recipient_id() != state.server_id().value() || sender_id == state.server_id() ||
      hello.boot_history().positions().empty()) {
    SendHello(context, connection, sender_id, proto::PeerHello::WRONG_RECIPIENT);
    return false;
  }
  if (hello.verdict() == proto::PeerHello::ROLLED_BACK) {
    context.host->RejoinAsNewServer(absl::StrFormat(
        "%s has witnessed a log position that this disk lacks", hello.sender().address()));
    return false;
  }
  if (!state.WitnessHistory(sender_id, hello.boot_history())) {
    SendHello(context, connection, sender_id, proto::PeerHello::ROLLED_BACK);
    return false;
  }
  return true;
}

void Peer::AddReference() {
  if (++reference_count_ > 1) return;
  context_.server_state->AppendAddress(server_id_);
  if (connection_ == nullptr && !dial_timer_.is_pending()) {
    dial_timer_.Start(context_.GetTime(), [this] { Dial(); });
  }
}

bool Peer::IsUnused(MonotonicTime now) const {
  return !is_referenced() && now - last_used_time_ > kUnusedTimeout;
}

void Peer::Dial() {
  const std::string& address = context_.server_state->GetAddress(server_id_);
  if (!is_referenced() || address.empty()) return;
  SetConnection(
      rpc::FrameConnection::Create(context_.runtime, context_.runtime.network.Connect(address)));
  SendHello(context_, *connection_, server_id_, proto::PeerHello::ACCEPTED);
}

void Peer::SetConnection(std::unique_ptr<rpc::FrameConnection> connection) {
  dial_timer_.Cancel();
  session_.reset();
  connection_ = std::move(connection);
  connection_time_ = context_.GetTime();
  observed_byte_count_ = connection_->GetReceivedByteCount();
  connection_->SetCallbacks(
      {.on_frame =
           [this](rpc::FrameType type, const SharedBuffer& body) {
             if (type == rpc::FrameType::kPeerHello) {
               OnHello(body);
             } else if (type == rpc::FrameType::kPeerMessages && session_) {
               OnMessages(body);
             } else {
               Disconnect(false);
             }
           },
       .on_closed =
           [this](const absl::Status& status) { Disconnect(IsConnectionRefused(status)); }});
}

// A reset alone is no evidence. If the process has died, the redial is refused within moments.
void Peer::Disconnect(bool is_refused) {
  connection_.reset();
  session_.reset();
  dial_timer_.Start(context_.GetTime() + context_.runtime.random.AddJitter(dial_delay_),
                    [this] { Dial(); });
  dial_delay_ = std::clamp(dial_delay_ * 2, kMinDialDelay, kMaxDialDelay);
  if (is_refused) Suspect("refuses connections");
}

void Peer::OnAddressChanged() {
  if (!session_) Dial();
}

void Peer::AcceptConnection(std::unique_ptr<rpc::FrameConnection> connection,
                            const proto::PeerHello& hello) {
  const bool is_new_address =
      context_.server_state->SetAddress(server_id_, hello.sender().address());
  // A server that was paused finds the dials that the peer has given up in its accept queue. Had
  // the peer lost a connection that is still heard, its close would follow, and then another dial.
  if (session_ && !is_new_address && boot_id_ == GetBootId(hello) &&
      context_.GetTime() - last_heard_time_ < context_.options.heartbeat_interval) {
    return;
  }
  // When both servers dial at once, the connection from the lower ID survives.
  if (connection_ != nullptr && !session_ && !is_new_address &&
      context_.server_state->server_id() < server_id_ &&
      context_.GetTime() - connection_time_ < context_.options.heartbeat_interval) {
    return;
  }
  SetConnection(std::move(connection));
  SendHello(context_, *connection_, server_id_, proto::PeerHello::ACCEPTED);
  BeginSession(hello);
  // The silence may be that of a blocked port, to which no leadership must be transferred.
  session_->needs_port_probe = suspected_silence_start_time_.has_value();
}

void Peer::OnHello(const SharedBuffer& body) {
  proto::PeerHello hello;
  if (!hello.ParseFromArray(body.data(), static_cast<int>(body.size())) ||
      hello.sender().server_id() != server_id_.value() ||
      !CheckHello(context_, hello, *connection_) || session_) {
    Disconnect(true);
    return;
  }
  BeginSession(hello);
}

void Peer::BeginSession(const proto::PeerHello& hello) {
  session_ = Session{};
  has_dropped_messages_ = true;
  last_used_time_ = context_.GetTime();
  EndSilence(last_used_time_);
  if (boot_id_ != GetBootId(hello)) {
    boot_id_ = GetBootId(hello);
    suspected_silence_start_time_.reset();
    is_remote_serving_ = false;
    UpdateReachability();
  }
  SendHeartbeat();
}

void Peer::OnMessages(const SharedBuffer& body) {
  ByteReader reader(body.view());
  const auto header = reader.ReadFixed<FrameHeader>();
  if (!reader.ok() || header.synced_bytes > session_->sent_bytes) {
    Disconnect(false);
    return;
  }
  const MonotonicTime now = context_.GetTime();
  context_.hybrid_clock.ObserveTimestamp(header.timestamp);
  const bool is_urgent =
      !reader.remaining().empty() || (header.flags & FrameHeader::kIsPositionUrgent) != 0;
  context_.server_state->WitnessPosition(server_id_, boot_id_, header.log_position, is_urgent);
  clock_offset_ = Duration(header.wall_time_nanos - now.time_since_epoch().count());
  context_.transport->frame_pacer().RecordFrame(delay_estimator_.MeasureDelay(clock_offset_, now),
                                                body.size());
  if ((header.flags & FrameHeader::kNeedsConnection) != 0) last_used_time_ = now;
  session_->is_remote_idle = (header.flags & FrameHeader::kIsIdle) != 0;
  dial_delay_ = {};
  OnHeard(now);

  has_blocked_peer_ = (header.flags & FrameHeader::kHasBlockedPeer) != 0;
  const bool was_reachable = is_reachable_;
  is_remote_serving_ = (header.flags & FrameHeader::kIsServing) != 0;
  UpdateReachability();
  if (was_reachable && is_reachable_ && (header.flags & FrameHeader::kHasDroppedMessages) != 0) {
    context_.replicas->OnServerUp(server_id_);
  }
  // A peer that finds this server rolled back sends a hello instead of a first frame.
  if (!std::exchange(has_confirmed_history_, true)) context_.transport->UpdateServing();

  const std::string_view messages = reader.remaining();
  if (!messages.empty()) {
    if (!is_reachable_) {
      has_dropped_messages_ = true;
    } else if (!context_.replicas->ReceiveMessages(server_id_, body.Slice(messages))) {
      Disconnect(false);
      return;
    }
    session_->received_bytes += messages.size();
    session_->unsynced_receipts.emplace_back(context_.log->GetSyncTicket(),
                                             session_->received_bytes);
  }
  if (header.synced_bytes > session_->credited_bytes) {
    session_->credited_bytes = header.synced_bytes;
    context_.catch_up_sender->Resume(server_id_);
  }
  if (std::exchange(session_->needs_port_probe, false)) context_.transport->ProbeServer(server_id_);
  if ((header.flags & FrameHeader::kIsEchoRequest) != 0) {
    QueueFrame(FrameHeader::kIsEchoReply);
    Flush();
  }
  if ((header.flags & FrameHeader::kIsEchoReply) != 0) OnEchoReply();
}

void Peer::RequestEchoes(uint32_t count, Task on_done) {
  if (!session_) return;
  session_->awaited_echo_count = count;
  session_->on_echoes_done = std::move(on_done);
  SendEchoRequest();
}

void Peer::SendEchoRequest() {
  if (std::exchange(session_->is_echo_in_flight, true)) return;
  QueueFrame(FrameHeader::kIsEchoRequest);
  Flush();
}

void Peer::OnEchoReply() {
  if (!std::exchange(session_->is_echo_in_flight, false)) return;
  if (--session_->awaited_echo_count > 0) return SendEchoRequest();
  std::exchange(session_->on_echoes_done, nullptr)();
}

void Peer::EndSilence(MonotonicTime now) {
  last_heard_time_ = silence_start_time_ = now;
  observed_byte_count_ = connection_->GetReceivedByteCount();
  is_reported_down_ = false;
}

void Peer::OnHeard(MonotonicTime now) {
  EndSilence(now);
  is_suspect_ = false;
  if (const auto start_time = std::exchange(suspected_silence_start_time_, std::nullopt)) {
    context_.transport->OnFalseSuspicion(now - *start_time);
  }
}

void Peer::Suspect(const char* reason) {
  if (std::exchange(is_suspect_, true)) return;
  if (is_reachable_) {
    context_.runtime.metrics.CountEvent("peer_suspicions_total");
    context_.runtime.logger.LogWarning("Peer %s %s", context_.server_state->GetAddress(server_id_),
                                       reason);
  }
  UpdateReachability();
  context_.transport->UpdateServing();
}

void Peer::SetPortBlocked(bool is_blocked) {
  // Silence on every connection is an ordinary suspicion, which the next frame ends.
  is_blocked = is_blocked && !is_suspect_;
  if (is_blocked && is_reachable_) {
    context_.runtime.metrics.CountEvent("peer_blocked_ports_total");
    context_.runtime.logger.LogWarning("Peer %s is heard, but does not answer on its port",
                                       context_.server_state->GetAddress(server_id_));
  }
  is_port_blocked_ = is_blocked;
  UpdateReachability();
}

void Peer::UpdateReachability() {
  const bool is_reachable =
      context_.transport->is_serving() && is_remote_serving_ && !is_suspect_ && !is_port_blocked_;
  if (std::exchange(is_reachable_, is_reachable) == is_reachable) return;
  if (is_reachable) {
    has_dropped_messages_ = true;
    context_.replicas->OnServerUp(server_id_);
  } else {
    context_.catch_up_sender->Cancel(server_id_);
    context_.replicas->OnServerDown(server_id_);
  }
}

void Peer::Send(const MessageHeader& header, const raft::Message& message) {
  if (!is_reachable_ || !session_) {
    has_dropped_messages_ = true;
    return;
  }
  session_->outgoing.Write(header, message);
  if (session_->outgoing.size() >= kTargetFrameBytes) QueueFrame();
}

uint64_t Peer::GetSendWindow() const {
  if (!is_reachable_ || !session_) return 0;
  const uint64_t used = session_->sent_bytes + session_->outgoing.size() - session_->credited_bytes;
  const uint64_t limit = context_.options.peer_window_bytes;
  return limit - std::min(used, limit);
}

void Peer::QueueFrame(uint64_t flags) {
  FrameHeader header{.flags = flags,
                     .timestamp = context_.hybrid_clock.GetLatestTimestamp(),
                     .wall_time_nanos = context_.runtime.clock.GetWallTimeNanos(),
                     .log_position = context_.log->GetPosition(),
                     .synced_bytes = session_->synced_bytes};
  if (context_.transport->is_serving()) header.flags |= FrameHeader::kIsServing;
  if (std::exchange(has_dropped_messages_, false)) header.flags |= FrameHeader::kHasDroppedMessages;
  if (context_.transport->has_blocked_peer()) header.flags |= FrameHeader::kHasBlockedPeer;
  if (is_referenced()) header.flags |= FrameHeader::kNeedsConnection;
  session_->has_announced_idle = IsIdle();
  if (session_->has_announced_idle) header.flags |= FrameHeader::kIsIdle;
  std::string prefix;
  AppendFixed(prefix, header);

  std::vector<SharedBuffer> pieces;
  session_->sent_bytes += session_->outgoing.size();
  session_->outgoing.MovePiecesTo(pieces);
  session_->reported_synced_bytes = session_->synced_bytes;
  connection_->QueueFrame(rpc::FrameType::kPeerMessages, prefix, std::move(pieces));
  has_unflushed_frames_ = true;
}

bool Peer::Flush() {
  if (!session_) return false;
  auto& receipts = session_->unsynced_receipts;
  if (!receipts.empty() && !context_.delegate->IsOverMemoryLimit()) {
    for (; !receipts.empty() && context_.log->IsSynced(receipts.front().first);
         receipts.pop_front()) {
      session_->synced_bytes = receipts.front().second;
    }
  }
  const uint64_t unreported_bytes = session_->synced_bytes - session_->reported_synced_bytes;
  if (session_->outgoing.size() > 0 ||
      unreported_bytes > context_.options.peer_window_bytes / 4 + sizeof(FrameHeader)) {
    QueueFrame();
  }
  if (!std::exchange(has_unflushed_frames_, false)) return false;
  last_sent_time_ = context_.GetTime();
  connection_->Flush();
  return true;
}

void Peer::SendHeartbeat() {
  if (session_) QueueFrame();
  Flush();
}

void Peer::SendUrgentPosition() {
  if (session_) QueueFrame(FrameHeader::kIsPositionUrgent);
  Flush();
}

uint64_t Peer::CountActivity() const {
  return context_.log->GetPosition() + session_->sent_bytes + session_->outgoing.size() +
         session_->received_bytes;
}

bool Peer::IsIdle() const {
  return session_->idle_duration >= kIdleDelay && CountActivity() == session_->activity_count;
}

void Peer::Tick(MonotonicTime now, bool is_odd_tick) {
  if (is_referenced()) last_used_time_ = now;
  if (!session_) return;
  const Duration interval = context_.options.heartbeat_interval;
  const uint64_t activity_count = CountActivity();
  const bool was_active = std::exchange(session_->activity_count, activity_count) != activity_count;
  session_->idle_duration = was_active ? Duration() : session_->idle_duration + interval;
  const bool may_omit = is_odd_tick && session_->has_announced_idle && IsIdle();
  if (now - last_sent_time_ >= (may_omit ? interval * 3 / 2 : interval / 2)) QueueFrame();
  Flush();
}

void Peer::ExcuseSilence(Duration duration, MonotonicTime now) {
  silence_start_time_ = std::min(silence_start_time_ + duration, now);
}

MonotonicTime Peer::CheckSilence(MonotonicTime now, Duration timeout) {
  if (session_ && connection_->GetReceivedByteCount() != observed_byte_count_) {
    // Part of a large frame has arrived.
    EndSilence(now);
  }
  MonotonicTime deadline = silence_start_time_ + timeout;
  if (is_reported_down_) {
    deadline = std::min(deadline, last_heard_time_ + context_.options.suspicion_timeout);
  }
  if (session_ && session_->is_remote_idle) deadline += context_.options.heartbeat_interval;
  if (now < deadline) return deadline;
  if (is_reachable_) suspected_silence_start_time_ = silence_start_time_;
  Suspect("is silent");
  // TCP backs off exponentially, so a new connection notices the end of a partition sooner.
  const Duration redial_timeout = context_.options.max_suspicion_timeout;
  if (connection_ != nullptr &&
      now - std::max(silence_start_time_, connection_time_) > redial_timeout) {
    dial_delay_ = {};
    Disconnect(false);
  }
  return MonotonicTime::max();
}

}  // namespace nyala::replication
