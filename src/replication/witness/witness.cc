#include "replication/witness/witness.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

// The longest that a witnessed position waits for another sync to carry it.
constexpr Duration kWitnessSyncDelay = 500ms;
constexpr Duration kUrgentWitnessSyncDelay = 20ms;

constexpr Duration kMinPublicationInterval = 20ms;
// Of two peers, at least one is outside the pair of servers that acknowledged a write.
constexpr int kPublicationPeerCount = 2;

}  // namespace

Witness::Witness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
                 PeerTransport& transport, const Liveness& liveness,
                 PositionMap recovered_positions)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      transport_(transport),
      liveness_(liveness),
      witnessed_positions_(std::move(recovered_positions)),
      witness_timer_(environment.runtime.executor),
      publication_timer_(environment.runtime.executor) {
  transport.SetControlHandler<proto::LogPosition>(
      Channel::kWitness, [this](ServerId sender_id, const proto::LogPosition& position) {
        WitnessPosition(sender_id, BootId(position.boot_id()), position.offset(),
                        /*is_urgent=*/true);
      });
}

proto::PeerHello::Verdict Witness::CheckHello(const proto::PeerHello& hello) {
  return WitnessHistory(ServerId(hello.sender().server_id()), hello.boot_history())
             ? proto::PeerHello::ACCEPTED
             : proto::PeerHello::ROLLED_BACK;
}

void Witness::OnFrameReceived(ServerId server_id, const ReceivedFrame& frame) {
  WitnessPosition(server_id, frame.boot_id, frame.log_position, frame.has_raft_messages);
}

bool Witness::WitnessHistory(ServerId server_id, const proto::BootHistory& history) {
  if (history.positions().empty() || history.positions().rbegin()->boot_id() == 0) return false;
  const proto::LogPosition& current = *history.positions().rbegin();
  const auto witnessed = witnessed_positions_.find(server_id);
  // A running boot cannot have been rolled back, though its messages may arrive out of order.
  if (witnessed != witnessed_positions_.end() && witnessed->second.boot_id() != current.boot_id() &&
      std::ranges::none_of(history.positions(), [&](const proto::LogPosition& position) {
        return position.boot_id() == witnessed->second.boot_id() &&
               position.offset() >= witnessed->second.offset();
      })) {
    environment_.runtime.metrics.CountEvent("rollbacks_witnessed_total");
    return false;
  }
  WitnessPosition(server_id, BootId(current.boot_id()), current.offset(), /*is_urgent=*/false);
  if (history.is_urgent()) {
    AppendWitnessedPositions();
    log_.file_log().RequestSync();
  }
  return true;
}

// No boot history contains this position.
void Witness::BanServer(ServerId server_id) {
  witnessed_positions_[server_id] = MakeLogPosition(0, std::numeric_limits<uint64_t>::max());
  proto::HostRecord record;
  AddWitness(server_id, record);
  log_.AppendServerRecord(record);
  // A paused server could otherwise resume a connection whose handshake is long past.
  if (PeerConnection* connection = transport_.FindConnection(server_id)) {
    connection->Disconnect(/*is_refused=*/true);
  }
}

void Witness::WitnessPosition(ServerId server_id, BootId boot_id, uint64_t offset, bool is_urgent) {
  // At offset zero the boot's first record is not durable, so a crash may still erase that boot.
  if (offset == 0) return;
  proto::LogPosition& position = witnessed_positions_[server_id];
  // Offsets rise across boots, so a late message from an earlier boot changes nothing.
  if (offset > position.offset()) {
    position.set_boot_id(boot_id.value());
    position.set_offset(offset);
    unlogged_witness_ids_.insert(server_id);
  } else if (!is_urgent || !unlogged_witness_ids_.contains(server_id)) {
    return;
  }
  const MonotonicTime deadline =
      environment_.GetTime() + (is_urgent ? kUrgentWitnessSyncDelay : kWitnessSyncDelay);
  if (witness_timer_.is_pending() && witness_timer_.deadline() <= deadline) return;
  witness_timer_.Start(deadline, [this] {
    AppendWitnessedPositions();
    log_.file_log().RequestSync();
  });
}

void Witness::AppendWitnessedPositions() {
  if (unlogged_witness_ids_.empty()) return;
  proto::HostRecord record;
  for (const ServerId server_id : unlogged_witness_ids_) AddWitness(server_id, record);
  unlogged_witness_ids_.clear();
  witness_timer_.Cancel();
  log_.AppendWitnessRecord(record);
}

void Witness::AddWitness(ServerId server_id, proto::HostRecord& record) const {
  proto::HostRecord::Witness& witness = *record.add_witnesses();
  witness.set_server_id(server_id.value());
  *witness.mutable_position() = witnessed_positions_.at(server_id);
}

void Witness::AppendFullRecord() {
  proto::HostRecord record;
  for (const auto& [server_id, position] : witnessed_positions_) AddWitness(server_id, record);
  log_.AppendServerRecord(record);
}

void Witness::OnPositionAdvanced() {
  if (!liveness_.is_serving() || publication_timer_.is_pending() ||
      std::ranges::none_of(transport_.connections(), [&](const auto& entry) {
        return entry.second->is_referenced() && !liveness_.IsReachable(entry.first);
      })) {
    return;
  }
  publication_timer_.Start(std::max(environment_.GetTime(), next_publication_time_),
                           [this] { PublishPosition(); });
}

// The masters are used only where peers are few, so their load does not follow the cluster's size.
void Witness::PublishPosition() {
  next_publication_time_ = environment_.GetTime() + kMinPublicationInterval;
  environment_.runtime.metrics.CountEvent("position_publications_total");
  const proto::LogPosition position =
      MakeLogPosition(server_state_.boot_id().value(), log_.GetPosition());
  const PeerTransport::ConnectionMap& connections = transport_.connections();
  int peer_count = 0;
  // Each server takes its successors by ID, so that no server is the witness of all.
  auto entry = connections.upper_bound(server_state_.server_id());
  for (size_t count = 0; count < connections.size(); ++count, ++entry) {
    if (entry == connections.end()) entry = connections.begin();
    if (!entry->second->is_referenced() || !liveness_.IsReachable(entry->first)) continue;
    transport_.SendControlMessage(entry->first, Channel::kWitness, position);
    if (++peer_count == kPublicationPeerCount) return;
  }
  environment_.delegate->PublishLogPosition();
}

}  // namespace nyala::replication
