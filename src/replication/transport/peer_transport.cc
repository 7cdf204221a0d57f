#include "replication/transport/peer_transport.h"

#include "replication/transport/handshake.h"

namespace nyala::replication {
namespace {

// The frames of a round wait for its sync for at most this fraction of the interval.
constexpr int kSyncWaitDivisor = 3;

// An election and a witnessed commit each have several serial steps, which pacing would all delay.
bool IsUrgent(const raft::Message& message) {
  return std::holds_alternative<raft::VoteRequest>(message) ||
         std::holds_alternative<raft::VoteGrant>(message) ||
         std::holds_alternative<raft::ElectionPrompt>(message) ||
         std::holds_alternative<raft::TimeoutNow>(message) ||
         std::holds_alternative<raft::WitnessRequest>(message) ||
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
  if (IsUrgent(message)) urgent_server_ids_.insert(server_id);
}

bool PeerTransport::SendControlMessage(ServerId server_id, Channel channel,
                                       const google::protobuf::MessageLite& message) {
  PeerConnection* connection = FindConnection(server_id);
  if (connection == nullptr || !connection->has_session()) return false;
  connection->SendControlMessage(channel, message);
  if (urgent_server_ids_.empty()) {
    environment_.runtime.executor.RunAfterIo([this] { FlushUrgentConnections(); });
  }
  urgent_server_ids_.insert(server_id);
  return true;
}

void PeerTransport::FlushUrgentConnections() {
  for (const ServerId server_id : std::exchange(urgent_server_ids_, {})) {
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

// A paced round is one sync and then one frame for each peer, which carries the acknowledgements of
// that sync. An earlier sync would release none of them sooner.
void PeerTransport::SyncAndFlush() {
  const MonotonicTime now = environment_.GetTime();
  const Duration interval = frame_pacer_.GetInterval();
  if (!round_ticket_ && now >= round_start_time_ + interval) {
    is_sync_due_ = true;
    round_start_time_ = now;
    round_ticket_ = log_.GetSyncTicket();
  }
  if (std::exchange(is_sync_due_, false)) log_.StartSync();
  const MonotonicTime sync_deadline = round_start_time_ + interval / kSyncWaitDivisor;
  if (round_ticket_ && (now >= sync_deadline || log_.IsSynced(*round_ticket_))) {
    round_ticket_.reset();
    flush_timer_.Cancel();
    urgent_server_ids_.clear();
    for (const auto& [server_id, connection] : connections_) connection->Flush();
    if (interval == 0s) log_.StartSync();
    if (interval == 0s || log_.IsSynced(log_.GetSyncTicket())) return;
  }
  FlushUrgentConnections();
  const MonotonicTime deadline = round_ticket_ ? sync_deadline : round_start_time_ + interval;
  if (flush_timer_.is_pending()) return;
  if (!round_ticket_) environment_.runtime.metrics.CountEvent("peer_delayed_flushes_total");
  flush_timer_.Start(deadline, [this] { SyncAndFlush(); });
}

}  // namespace nyala::replication
