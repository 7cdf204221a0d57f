#include "replication/transport/peer_transport.h"

#include "replication/transport/handshake.h"

namespace nyala::replication {
namespace {

// The frames of a round wait for its sync for at most this fraction of the interval.
constexpr int kSyncWaitDivisor = 3;
// An election and the witnessed commits after it have many serial steps, so for a while their
// messages get extra rounds.
constexpr int kUrgentRoundsPerInterval = 5;
constexpr Duration kFailoverDuration = 200ms;

bool StartsFailover(const raft::Message& message) {
  const auto* request = std::get_if<raft::VoteRequest>(&message);
  const auto* grant = std::get_if<raft::VoteGrant>(&message);
  return (request != nullptr && !request->expects_all_votes) ||
         (grant != nullptr && (grant->is_pre_vote || grant->is_witnessed)) ||
         std::holds_alternative<raft::ElectionPrompt>(message);
}

bool IsWitnessMessage(const raft::Message& message) {
  return std::holds_alternative<raft::WitnessRequest>(message) ||
         std::holds_alternative<raft::WitnessAck>(message);
}

}  // namespace

PeerTransport::PeerTransport(HostEnvironment& environment, SharedLog& log,
                             ServerState& server_state, TransportCallbacks callbacks)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      callbacks_(std::move(callbacks)),
      flush_timer_(environment.runtime.executor) {}

void PeerTransport::Start() {
  environment_.rpc_server.SetPeerHandler(
      [this](std::unique_ptr<rpc::FrameConnection> connection, const SharedBuffer& hello) {
        OnIncomingConnection(std::move(connection), hello);
      });
}

void PeerTransport::OnIncomingConnection(std::unique_ptr<rpc::FrameConnection> connection,
                                         const SharedBuffer& hello_bytes) {
  proto::PeerHello hello;
  if (hello.ParseFromArray(hello_bytes.data(), static_cast<int>(hello_bytes.size())) &&
      CheckHello(server_state_, callbacks_, hello, *connection)) {
    GetOrAddConnection(ServerId(hello.sender().server_id()))
        .AcceptConnection(std::move(connection), hello);
  }
}

PeerConnection* PeerTransport::FindConnection(ServerId server_id) const {
  const auto found = connections_.find(server_id);
  return found == connections_.end() ? nullptr : found->second.get();
}

PeerConnection& PeerTransport::GetOrAddConnection(ServerId server_id) {
  if (PeerConnection* connection = FindConnection(server_id)) return *connection;
  PeerConnection& added =
      *(connections_[server_id] = std::make_unique<PeerConnection>(*this, server_id));
  callbacks_.on_peer_added(server_id);
  return added;
}

std::vector<ServerId> PeerTransport::RemoveUnusedConnections() {
  const MonotonicTime now = environment_.GetTime();
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, connection] : connections_) {
    if (connection->IsUnused(now)) server_ids.push_back(server_id);
  }
  for (const ServerId server_id : server_ids) connections_.erase(server_id);
  return server_ids;
}

void PeerTransport::SetAddress(ServerId server_id, const std::string& address) {
  if (!server_state_.SetAddress(server_id, address)) return;
  if (PeerConnection* connection = FindConnection(server_id)) connection->OnAddressChanged();
}

void PeerTransport::SetAddressIfUnknown(const proto::ServerAddress& address) {
  const ServerId server_id(address.server_id());
  if (server_state_.GetAddress(server_id).empty()) SetAddress(server_id, address.address());
}

uint64_t PeerTransport::GetSendWindow(ServerId server_id) const {
  const PeerConnection* connection = FindConnection(server_id);
  return connection != nullptr ? connection->GetSendWindow() : 0;
}

void PeerTransport::Send(ServerId server_id, const MessageHeader& header,
                         const raft::Message& message) {
  PeerConnection* connection = FindConnection(server_id);
  if (connection == nullptr) return;
  connection->Send(header, message);
  if (StartsFailover(message)) {
    failover_end_time_ = environment_.GetTime() + kFailoverDuration;
    urgent_server_ids_.insert(server_id);
  } else if (IsWitnessMessage(message) && environment_.GetTime() < failover_end_time_) {
    urgent_server_ids_.insert(server_id);
  }
}

bool PeerTransport::SendControlMessage(ServerId server_id, Channel channel,
                                       const google::protobuf::MessageLite& message) {
  PeerConnection* connection = FindConnection(server_id);
  if (connection == nullptr || !connection->has_session()) return false;
  connection->SendControlMessage(channel, message);
  if (unflushed_control_ids_.empty()) {
    environment_.runtime.executor.RunAfterIo([this] { FlushConnections(unflushed_control_ids_); });
  }
  unflushed_control_ids_.insert(server_id);
  return true;
}

void PeerTransport::FlushConnections(absl::btree_set<ServerId>& server_ids) {
  for (const ServerId server_id : std::exchange(server_ids, {})) {
    if (PeerConnection* connection = FindConnection(server_id)) connection->Flush();
  }
}

bool PeerTransport::DeliverControlMessage(ServerId sender_id, Channel channel,
                                          std::string_view bytes) {
  ControlHandler& handler = control_handlers_.at(static_cast<size_t>(channel));
  return !handler || handler(sender_id, bytes);
}

void PeerTransport::SetDiskFull(bool is_full) {
  if (std::exchange(is_disk_full_, is_full) == is_full) return;
  for (const auto& [server_id, connection] : connections_) connection->SendHeartbeat();
}

bool PeerTransport::IsDiskFull(ServerId server_id) const {
  if (server_id == server_state_.server_id()) return is_disk_full_;
  const PeerConnection* connection = FindConnection(server_id);
  return connection != nullptr && connection->is_disk_full();
}

void PeerTransport::SetOutOfService(bool is_out_of_service) {
  if (std::exchange(is_out_of_service_, is_out_of_service) == is_out_of_service) return;
  for (const auto& [server_id, connection] : connections_) connection->SendHeartbeat();
}

bool PeerTransport::IsOutOfService(ServerId server_id) const {
  if (server_id == server_state_.server_id()) return is_out_of_service_;
  const PeerConnection* connection = FindConnection(server_id);
  return connection != nullptr && connection->is_out_of_service();
}

bool PeerTransport::IsLoopSaturated() {
  constexpr double kMinBusyPercent = 60;
  constexpr Duration kMinProcessorWait = 15ms;
  constexpr Duration kSampleInterval = 10ms;
  constexpr Duration kSaturationLifetime = 1s;
  const MonotonicTime now = environment_.GetTime();
  if (now >= next_load_sample_time_) {
    next_load_sample_time_ = now + kSampleInterval;
    Executor& executor = environment_.runtime.executor;
    const Duration previous_wait_time =
        std::exchange(processor_wait_time_, executor.ReadProcessorWaitTime());
    if (executor.GetBusyPercent() >= kMinBusyPercent ||
        processor_wait_time_ - previous_wait_time >= kMinProcessorWait) {
      saturation_end_time_ = now + kSaturationLifetime;
    }
  }
  return now < saturation_end_time_;
}

// A paced round is one sync and then one frame for each peer, which carries the acknowledgements of
// that sync. An earlier sync would release none of them sooner.
void PeerTransport::SyncAndFlush() {
  const MonotonicTime now = environment_.GetTime();
  is_sync_urgent_ &= now < failover_end_time_;
  if (!round_ && now >= GetNextRoundTime()) {
    const Duration interval = frame_pacer_.GetInterval();
    round_ = Round{.is_full = now >= next_full_round_time_, .deadline = now};
    next_urgent_round_time_ = now + interval / kUrgentRoundsPerInterval;
    if (round_->is_full) next_full_round_time_ = now + interval;
    if (std::exchange(is_sync_urgent_, false) || round_->is_full) {
      log_.StartSync(/*may_defer=*/interval == 0s);
      round_->ticket = log_.GetSyncTicket();
      round_->deadline +=
          interval / (round_->is_full ? kSyncWaitDivisor : kUrgentRoundsPerInterval);
    }
  }
  MonotonicTime next_work_time = now;
  if (round_ && (now >= round_->deadline || log_.IsSynced(round_->ticket))) {
    const Round round = *std::exchange(round_, std::nullopt);
    FlushConnections(urgent_server_ids_);
    if (round.is_full) next_work_time = FlushDueConnections(now);
    // A witness record has no ticket.
    const bool needs_paced_sync = frame_pacer_.GetInterval() > 0s && log_.HasSyncDemand();
    if (round.ticket != log_.GetSyncTicket() || needs_paced_sync) next_work_time = now;
  }
  if (next_work_time == MonotonicTime::max()) return flush_timer_.Cancel();
  const MonotonicTime deadline =
      round_ ? round_->deadline : std::max(next_work_time, GetNextRoundTime());
  if (flush_timer_.is_pending() && flush_timer_.deadline() == deadline) return;
  const bool awaits_sync =
      round_ || (frame_pacer_.GetInterval() == 0s && log_.file_log().GetSyncDuration() > 0s);
  if (!awaits_sync) environment_.runtime.metrics.CountEvent("peer_delayed_flushes_total");
  flush_timer_.Start(deadline, [this] { SyncAndFlush(); });
}

// A peer whose frames queue longer than this server's is left out of some rounds.
MonotonicTime PeerTransport::FlushDueConnections(MonotonicTime now) {
  const Duration interval = frame_pacer_.GetInterval();
  const Duration sync_duration = log_.file_log().GetSyncDuration();
  const MonotonicTime sync_start_time =
      sync_duration > 0s ? environment_.GetTime() - sync_duration : MonotonicTime::max();
  MonotonicTime next_due_time = MonotonicTime::max();
  for (const auto& [server_id, connection] : connections_) {
    const MonotonicTime due_time = connection->GetNextFrameTime(sync_start_time) - interval;
    if (now >= due_time) {
      connection->Flush();
    } else {
      next_due_time = std::min(next_due_time, due_time);
    }
  }
  return next_due_time;
}

MonotonicTime PeerTransport::GetNextRoundTime() const {
  if (!is_sync_urgent_ && urgent_server_ids_.empty()) return next_full_round_time_;
  return std::min(next_full_round_time_, next_urgent_round_time_);
}

}  // namespace nyala::replication
