#include "replication/transport/peer_transport.h"

#include "replication/transport/handshake.h"

namespace nyala::replication {
namespace {

bool IsElectionMessage(const raft::Message& message) {
  return std::holds_alternative<raft::VoteRequest>(message) ||
         std::holds_alternative<raft::VoteGrant>(message) ||
         std::holds_alternative<raft::ElectionPrompt>(message);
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
  if (PeerConnection* connection = FindConnection(server_id)) connection->Send(header, message);
  // Writes wait for each step of an election, so those are not paced.
  if (IsElectionMessage(message)) next_flush_time_ = {};
}

bool PeerTransport::SendControlMessage(ServerId server_id, Channel channel,
                                       const google::protobuf::MessageLite& message) {
  PeerConnection* connection = FindConnection(server_id);
  if (connection == nullptr || !connection->has_session()) return false;
  connection->SendControlMessage(channel, message);
  if (unflushed_control_ids_.empty()) {
    environment_.runtime.executor.RunAfterIo([this] {
      for (const ServerId unflushed_id : std::exchange(unflushed_control_ids_, {})) {
        if (PeerConnection* unflushed = FindConnection(unflushed_id)) unflushed->Flush();
      }
    });
  }
  unflushed_control_ids_.push_back(server_id);
  return true;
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

void PeerTransport::Flush() {
  const MonotonicTime now = environment_.GetTime();
  if (now < next_flush_time_) {
    if (flush_timer_.is_pending()) return;
    environment_.runtime.metrics.CountEvent("peer_delayed_flushes_total");
    return flush_timer_.Start(next_flush_time_, [this] { Flush(); });
  }
  bool has_written = false;
  for (const auto& [server_id, connection] : connections_) has_written |= connection->Flush();
  if (has_written) next_flush_time_ = now + frame_pacer_.GetInterval();
}

}  // namespace nyala::replication
