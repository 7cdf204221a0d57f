#include "replication/transport/peer_transport.h"

#include <algorithm>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "proto/replication.pb.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// The time constant with which a raised suspicion timeout returns to its setting.
constexpr Duration kSuspicionDecayTime = 60s;

bool IsElectionMessage(const raft::Message& message) {
  return std::holds_alternative<raft::VoteRequest>(message) ||
         std::holds_alternative<raft::VoteGrant>(message) ||
         std::holds_alternative<raft::ElectionPrompt>(message);
}

constexpr Duration kMinPublicationInterval = 20ms;
// Of two peers, at least one is outside the pair of servers that acknowledged a write.
constexpr int kPublicationPeerCount = 2;

// The voters that have not confirmed this server's boot history. Only the latest configurations
// count: after a start, an applied one may still name a server that was replaced long ago.
absl::btree_set<ServerId> ListUnconfirmedVoters(const HostContext& context) {
  absl::btree_set<ServerId> server_ids;
  for (const auto& [tablet_id, replica] : context.replicas->replicas()) {
    for (const raft::Member& member : replica->group().GetActiveConfiguration().members) {
      const Peer* peer = context.transport->FindPeer(member.id.server_id);
      if (member.can_vote() && peer != nullptr && !peer->has_confirmed_history()) {
        server_ids.insert(member.id.server_id);
      }
    }
  }
  return server_ids;
}

}  // namespace

PeerTransport::PeerTransport(HostContext& context)
    : context_(context),
      heartbeat_timer_(context.runtime.executor),
      silence_timer_(context.runtime.executor),
      flush_timer_(context.runtime.executor),
      publication_timer_(context.runtime.executor),
      suspicion_timeout_(context.options.suspicion_timeout) {}

void PeerTransport::Start() {
  context_.rpc_server.SetPeerHandler(
      [this](std::unique_ptr<rpc::FrameConnection> connection, const SharedBuffer& hello) {
        OnIncomingConnection(std::move(connection), hello);
      });
  const MonotonicTime now = context_.GetTime();
  for (const auto& [server_id, peer] : peers_) peer->ExcuseSilence(now.time_since_epoch(), now);
  ScheduleTimer(heartbeat_timer_, now, &PeerTransport::Tick);
}

void PeerTransport::AllowActivation(ActivationRule rule) {
  activation_rule_ = std::max(activation_rule_, rule);
  context_.runtime.executor.Post([this] { UpdateServing(); });
}

void PeerTransport::UpdateActivation() {
  const bool awaits_reachable_peer = std::ranges::any_of(peers_, [](const auto& entry) {
    const Peer& peer = *entry.second;
    return peer.is_referenced() && !peer.has_confirmed_history() && !peer.is_suspect();
  });
  if (awaits_reachable_peer) return;
  ServerState& state = *context_.server_state;
  is_active_ = (activation_rule_ == ActivationRule::kReachablePeers && !state.is_data_copied()) ||
               ListUnconfirmedVoters(context_).empty();
  if (!state.is_data_copied()) return;
  if (is_active_) {
    state.AcceptCopiedData();
  } else if (!std::exchange(has_logged_inactivity_, true)) {
    context_.runtime.logger.LogWarning("Not serving: %s", DescribeInactivity());
  }
}

std::string PeerTransport::DescribeInactivity() const {
  const ServerState& state = *context_.server_state;
  std::vector<std::string> addresses;
  for (const ServerId server_id : ListUnconfirmedVoters(context_)) {
    addresses.push_back(state.GetAddress(server_id));
  }
  if (!state.is_data_copied() || addresses.empty()) return "waiting for peers to confirm this disk";
  return absl::StrFormat(
      "the files in %s were copied or restored, and may lack writes that only %s can confirm. "
      "Start those servers. If they are lost for good, or the copy was made after this server last "
      "stopped, restart it with --trust-copied-data",
      context_.options.data_directory, absl::StrJoin(addresses, ", "));
}

void PeerTransport::UpdateServing() {
  if (!is_active_ && activation_rule_ != ActivationRule::kNotAllowed) UpdateActivation();
  const bool is_serving = is_active_ && disk_stall_duration_ < context_.options.disk_stall_timeout;
  if (std::exchange(is_serving_, is_serving) == is_serving) return;

  const ServerId self_id = context_.server_state->server_id();
  if (!is_serving) {
    context_.runtime.metrics.CountEvent("disk_stalls_total");
    context_.runtime.logger.LogError("A log sync has taken over %d ms; giving up all leaderships",
                                     disk_stall_duration_ / 1ms);
    context_.replicas->OnServerDown(self_id);
  }
  for (const auto& [server_id, peer] : peers_) {
    peer->UpdateReachability();
    peer->SendHeartbeat();
  }
  if (is_serving) context_.replicas->OnServerUp(self_id);
}

Peer* PeerTransport::FindPeer(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  return found == peers_.end() ? nullptr : found->second.get();
}

Peer& PeerTransport::GetOrAddPeer(ServerId server_id) {
  std::unique_ptr<Peer>& peer = peers_[server_id];
  if (peer == nullptr) peer = std::make_unique<Peer>(context_, server_id);
  return *peer;
}

bool PeerTransport::IsPeer(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && peer->is_referenced();
}

std::vector<ServerId> PeerTransport::ListSuspectPeers() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, peer] : peers_) {
    if (peer->is_referenced() && (peer->is_suspect() || peer->is_port_blocked())) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

void PeerTransport::ProbeServer(ServerId server_id) {
  if (Peer* peer = FindPeer(server_id)) port_prober_.ProbePort(server_id, *peer);
}

void PeerTransport::AdvanceSuspicion(ServerId server_id) {
  Peer* peer = FindPeer(server_id);
  if (peer == nullptr) return;
  peer->ExcuseSilence(-context_.options.heartbeat_interval, context_.GetTime());
  ScheduleTimer(silence_timer_, context_.GetTime(), &PeerTransport::CheckSilence);
}

void PeerTransport::BanServer(ServerId server_id) {
  context_.server_state->BanServer(server_id);
  // A paused server could otherwise resume a connection whose handshake is long past.
  if (Peer* peer = FindPeer(server_id)) peer->Disconnect(/*is_refused=*/true);
}

void PeerTransport::SetAddress(ServerId server_id, const std::string& address) {
  if (!context_.server_state->SetAddress(server_id, address)) return;
  if (Peer* peer = FindPeer(server_id)) peer->OnAddressChanged();
}

void PeerTransport::SetAddressIfUnknown(const proto::ServerAddress& address) {
  const ServerId server_id(address.server_id());
  if (context_.server_state->GetAddress(server_id).empty())
    SetAddress(server_id, address.address());
}

bool PeerTransport::IsReachable(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr ? peer->is_reachable()
                         : is_serving_ && server_id == context_.server_state->server_id();
}

bool PeerTransport::IsRunning(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && !peer->is_suspect();
}

uint64_t PeerTransport::GetSendWindow(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr ? peer->GetSendWindow() : 0;
}

void PeerTransport::Send(ServerId server_id, const MessageHeader& header,
                         const raft::Message& message) {
  if (Peer* peer = FindPeer(server_id)) peer->Send(header, message);
  // Writes wait for each step of an election, so those are not paced.
  if (IsElectionMessage(message)) next_flush_time_ = {};
  context_.replicas->ScheduleFlush();
}

void PeerTransport::Flush() {
  const MonotonicTime now = context_.GetTime();
  if (now < next_flush_time_) {
    if (flush_timer_.is_pending()) return;
    context_.runtime.metrics.CountEvent("peer_delayed_flushes_total");
    return flush_timer_.Start(next_flush_time_, [this] { Flush(); });
  }
  bool has_written = false;
  for (const auto& [server_id, peer] : peers_) has_written |= peer->Flush();
  if (has_written) next_flush_time_ = now + frame_pacer_.GetInterval();
}

void PeerTransport::OnPositionAdvanced() {
  if (!is_serving_ || publication_timer_.is_pending() ||
      std::ranges::none_of(peers_, [](const auto& entry) {
        return entry.second->is_referenced() && !entry.second->is_reachable();
      })) {
    return;
  }
  publication_timer_.Start(std::max(context_.GetTime(), next_publication_time_),
                           [this] { PublishPosition(); });
}

// The masters are used only where peers are few, so their load does not follow the cluster's size.
void PeerTransport::PublishPosition() {
  next_publication_time_ = context_.GetTime() + kMinPublicationInterval;
  context_.runtime.metrics.CountEvent("position_publications_total");
  int peer_count = 0;
  // Each server takes its successors by ID, so that no server is the witness of all.
  auto entry = peers_.upper_bound(context_.server_state->server_id());
  for (size_t count = 0; count < peers_.size(); ++count, ++entry) {
    if (entry == peers_.end()) entry = peers_.begin();
    Peer& peer = *entry->second;
    if (!peer.is_referenced() || !peer.is_reachable()) continue;
    peer.SendUrgentPosition();
    if (++peer_count == kPublicationPeerCount) return;
  }
  context_.delegate->PublishLogPosition();
}

void PeerTransport::OnIncomingConnection(std::unique_ptr<rpc::FrameConnection> connection,
                                         const SharedBuffer& hello_bytes) {
  proto::PeerHello hello;
  if (hello.ParseFromArray(hello_bytes.data(), static_cast<int>(hello_bytes.size())) &&
      Peer::CheckHello(context_, hello, *connection)) {
    GetOrAddPeer(ServerId(hello.sender().server_id()))
        .AcceptConnection(std::move(connection), hello);
  }
}

// The time by which a timer is late is time in which this process may not have run, so it does not
// count as the peers' silence. `method` runs after the sockets have been read.
void PeerTransport::ScheduleTimer(Timer& timer, MonotonicTime deadline,
                                  void (PeerTransport::*method)()) {
  timer.Start(deadline, [this, deadline, method] {
    context_.runtime.executor.RunAfterIo([this, deadline, method] {
      const MonotonicTime now = context_.GetTime();
      const Duration delay = now - std::max(deadline, last_excuse_time_);
      if (delay > context_.options.heartbeat_interval / 4) {
        last_excuse_time_ = now;
        const Duration excused = delay + context_.options.heartbeat_interval;
        for (const auto& [server_id, peer] : peers_) peer->ExcuseSilence(excused, now);
      }
      (this->*method)();
    });
  });
}

void PeerTransport::Tick() {
  const HostOptions& options = context_.options;
  const MonotonicTime now = context_.GetTime();
  // Heartbeats fall on multiples of the interval by the wall clock, so that those of all peers
  // arrive together and share a wake-up.
  const Duration wall_time(context_.runtime.clock.GetWallTimeNanos());
  const Duration phase = wall_time % options.heartbeat_interval;
  const bool is_early = phase > options.heartbeat_interval * 3 / 4;
  ScheduleTimer(heartbeat_timer_, now + options.heartbeat_interval * (is_early ? 2 : 1) - phase,
                &PeerTransport::Tick);

  // Counting ticks leaves out the time for which this process was paused.
  const wal::WriteAheadLog& log = context_.log->file_log();
  const bool is_stalled = log.GetSyncDuration() >= options.heartbeat_interval;
  disk_stall_duration_ =
      is_stalled ? disk_stall_duration_ + options.heartbeat_interval : Duration();
  UpdateServing();

  const bool is_odd_tick = (wall_time / options.heartbeat_interval + (is_early ? 1 : 0)) % 2 != 0;
  std::vector<ServerId> unused_ids;
  for (const auto& [server_id, peer] : peers_) {
    peer->Tick(now, is_odd_tick);
    if (peer->is_port_blocked()) ProbeServer(server_id);
    if (peer->IsUnused(now)) unused_ids.push_back(server_id);
  }
  for (const ServerId server_id : unused_ids) {
    port_prober_.RemoveServer(server_id);
    peers_.erase(server_id);
    context_.replicas->OnServerDown(server_id);
  }

  suspicion_timeout_ -= (suspicion_timeout_ - options.suspicion_timeout) /
                        std::max<int64_t>(kSuspicionDecayTime / options.heartbeat_interval, 1);
  UpdateClockBound(now);
  CheckSilence();
}

void PeerTransport::CheckSilence() {
  const MonotonicTime now = context_.GetTime();
  MonotonicTime next_deadline = MonotonicTime::max();
  for (const auto& [server_id, peer] : peers_) {
    next_deadline = std::min(next_deadline, peer->CheckSilence(now, suspicion_timeout_));
  }
  if (next_deadline < heartbeat_timer_.deadline()) {
    ScheduleTimer(silence_timer_, next_deadline, &PeerTransport::CheckSilence);
  }
}

void PeerTransport::OnServerReportedDown(ServerId server_id) {
  Peer* peer = FindPeer(server_id);
  if (peer != nullptr && peer->RecordDownReport()) {
    ScheduleTimer(silence_timer_, context_.GetTime(), &PeerTransport::CheckSilence);
  }
}

void PeerTransport::OnFalseSuspicion(Duration silence) {
  const Duration maximum = context_.options.max_suspicion_timeout;
  // No allowed timeout would have avoided the suspicion.
  if (silence > maximum) return;
  context_.runtime.metrics.CountEvent("peer_false_suspicions_total");
  suspicion_timeout_ = std::min(std::max(suspicion_timeout_ * 5 / 4, silence), maximum);
}

void PeerTransport::UpdateClockBound(MonotonicTime now) {
  std::vector<Duration> offsets = {Duration(context_.runtime.clock.GetWallTimeNanos()) -
                                   now.time_since_epoch()};
  for (const auto& [server_id, peer] : peers_) {
    if (peer->is_reachable()) offsets.push_back(peer->clock_offset());
  }
  // Of two clocks, neither is known to be the right one, so the last bound stays in effect.
  if (offsets.size() < 3) return;
  const auto median = offsets.begin() + static_cast<ptrdiff_t>(offsets.size() / 2);
  std::ranges::nth_element(offsets, median);
  context_.hybrid_clock.SetPeerClockOffset(*median);
}

}  // namespace nyala::replication
