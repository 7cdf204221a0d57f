#include "replication/liveness/liveness.h"

#include <algorithm>
#include <utility>

namespace nyala::replication {
namespace {

// The time constant with which a raised suspicion timeout returns to its setting.
constexpr Duration kSuspicionDecayTime = 60s;
// See journal/idle-heartbeats.md.
constexpr Duration kIdleDelay = 1s;

}  // namespace

Liveness::Liveness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
                   PeerTransport& transport, Callbacks callbacks)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      transport_(transport),
      callbacks_(std::move(callbacks)),
      heartbeat_timer_(environment.runtime.executor),
      silence_timer_(environment.runtime.executor),
      suspicion_timeout_(environment.options.suspicion_timeout) {}

void Liveness::Start() {
  const MonotonicTime now = environment_.GetTime();
  for (auto& [server_id, peer] : peers_) peer.silence_start_time = now;
  ScheduleTimer(heartbeat_timer_, now, &Liveness::Tick);
}

void Liveness::SetActive(bool is_active) {
  is_active_ = is_active;
  UpdateServing();
}

void Liveness::UpdateServing() {
  const bool is_serving =
      is_active_ && disk_stall_duration_ < environment_.options.disk_stall_timeout;
  if (std::exchange(is_serving_, is_serving) == is_serving) return;

  if (!is_serving && is_active_) {
    environment_.runtime.metrics.CountEvent("disk_stalls_total");
    environment_.runtime.logger.LogError(
        "A log sync has taken over %d ms; giving up all leaderships", disk_stall_duration_ / 1ms);
  }
  if (!is_serving) callbacks_.on_server_down(server_state_.server_id());
  for (auto& [server_id, peer] : peers_) {
    UpdateAnnouncement(peer);
    UpdateReachability(peer);
    peer.connection.SendHeartbeat();
  }
  if (is_serving) callbacks_.on_server_up(server_state_.server_id());
}

const Liveness::Peer* Liveness::FindPeer(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  return found == peers_.end() ? nullptr : &found->second;
}

bool Liveness::IsReachable(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr ? peer->is_reachable
                         : is_serving_ && server_id == server_state_.server_id();
}

bool Liveness::IsRunning(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && !peer->is_suspect;
}

bool Liveness::HasBlockedPeer(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && peer->announcement.has_blocked_peer;
}

std::vector<ServerId> Liveness::ListSuspectPeers() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, peer] : peers_) {
    if (peer.connection.is_referenced() && (peer.is_suspect || peer.is_port_blocked)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

void Liveness::ProbeServer(ServerId server_id) {
  if (IsRunning(server_id)) port_prober_.ProbePort(server_id, peers_.at(server_id).is_port_blocked);
}

// Returns whether the port now counts as blocked.
bool Liveness::SetPortBlocked(ServerId server_id, bool is_blocked) {
  if (!peers_.contains(server_id)) return false;
  Peer& peer = peers_.at(server_id);
  // Silence on every connection is an ordinary suspicion, which the next frame ends.
  peer.is_port_blocked = is_blocked && !peer.is_suspect;
  if (peer.is_port_blocked && peer.is_reachable) {
    environment_.runtime.metrics.CountEvent("peer_blocked_ports_total");
    environment_.runtime.logger.LogWarning("Peer %s is heard, but does not answer on its port",
                                           server_state_.GetAddress(server_id));
  }
  for (auto& [other_id, other] : peers_) UpdateAnnouncement(other);
  UpdateReachability(peer);
  return peer.is_port_blocked;
}

// Adds a heartbeat interval to the peer's current silence, which its next frame undoes.
void Liveness::AdvanceSuspicion(ServerId server_id) {
  if (!peers_.contains(server_id)) return;
  peers_.at(server_id).silence_start_time -= environment_.options.heartbeat_interval;
  ScheduleTimer(silence_timer_, environment_.GetTime(), &Liveness::CheckSilence);
}

void Liveness::OnServerReportedDown(ServerId server_id) {
  if (peers_.contains(server_id) && !std::exchange(peers_.at(server_id).is_reported_down, true)) {
    ScheduleTimer(silence_timer_, environment_.GetTime(), &Liveness::CheckSilence);
  }
}

void Liveness::OnPeerAdded(ServerId server_id) {
  const Peer peer{server_id, *transport_.FindConnection(server_id)};
  EndSilence(peers_.emplace(server_id, peer).first->second, environment_.GetTime());
}

void Liveness::OnSessionStarted(ServerId server_id, bool is_new_boot) {
  Peer& peer = peers_.at(server_id);
  EndSilence(peer, environment_.GetTime());
  peer.idle_duration = {};
  UpdateAnnouncement(peer);
  if (is_new_boot) {
    peer.suspected_silence_start_time.reset();
    peer.announcement = {};
    UpdateReachability(peer);
  }
  port_prober_.OnSessionStarted(server_id, peer.suspected_silence_start_time.has_value());
}

void Liveness::OnConnectionRefused(ServerId server_id) {
  Suspect(peers_.at(server_id), "refuses connections");
}

void Liveness::OnFrameReceived(ServerId server_id, const ReceivedFrame& frame) {
  Peer& peer = peers_.at(server_id);
  EndSilence(peer, frame.arrival_time);
  peer.is_suspect = false;
  peer.announcement = frame.announcement;
  UpdateReachability(peer);
  const auto start_time = std::exchange(peer.suspected_silence_start_time, std::nullopt);
  if (!start_time) return;
  port_prober_.OnSilenceEnded(server_id);
  const Duration silence = frame.arrival_time - *start_time;
  const Duration maximum = environment_.options.max_suspicion_timeout;
  // No allowed timeout would have avoided the suspicion.
  if (silence > maximum) return;
  environment_.runtime.metrics.CountEvent("peer_false_suspicions_total");
  suspicion_timeout_ = std::min(std::max(suspicion_timeout_ * 5 / 4, silence), maximum);
}

void Liveness::EndSilence(Peer& peer, MonotonicTime now) {
  peer.last_received_time = peer.silence_start_time = now;
  peer.is_reported_down = false;
}

void Liveness::Suspect(Peer& peer, const char* reason) {
  if (std::exchange(peer.is_suspect, true)) return;
  if (peer.is_reachable) {
    environment_.runtime.metrics.CountEvent("peer_suspicions_total");
    environment_.runtime.logger.LogWarning("Peer %s %s", server_state_.GetAddress(peer.server_id),
                                           reason);
  }
  UpdateReachability(peer);
  callbacks_.on_peer_suspected(peer.server_id);
}

void Liveness::UpdateAnnouncement(Peer& peer) {
  peer.connection.SetAnnouncement(
      {.is_serving = is_serving_,
       .has_blocked_peer = std::ranges::any_of(
           peers_, [](const auto& entry) { return entry.second.is_port_blocked; }),
       .heartbeat_interval =
           environment_.options.heartbeat_interval * (peer.idle_duration >= kIdleDelay ? 2 : 1)});
}

void Liveness::UpdateReachability(Peer& peer) {
  const bool is_reachable =
      is_serving_ && peer.announcement.is_serving && !peer.is_suspect && !peer.is_port_blocked;
  if (std::exchange(peer.is_reachable, is_reachable) == is_reachable) return;
  peer.connection.SetRaftMessagesEnabled(is_reachable);
  (is_reachable ? callbacks_.on_server_up : callbacks_.on_server_down)(peer.server_id);
}

// The time by which a timer is late is time in which this process may not have run, so it does not
// count as the peers' silence. `method` runs after the sockets have been read.
void Liveness::ScheduleTimer(Timer& timer, MonotonicTime deadline, void (Liveness::*method)()) {
  timer.Start(deadline, [this, deadline, method] {
    environment_.runtime.executor.RunAfterIo([this, deadline, method] {
      const MonotonicTime now = environment_.GetTime();
      const Duration delay = now - std::max(deadline, last_pause_time_);
      if (delay > environment_.options.heartbeat_interval / 4) {
        last_pause_time_ = now;
        const Duration pause = delay + environment_.options.heartbeat_interval;
        for (auto& [server_id, peer] : peers_) {
          peer.silence_start_time = std::min(peer.silence_start_time + pause, now);
        }
      }
      (this->*method)();
    });
  });
}

void Liveness::Tick() {
  const HostOptions& options = environment_.options;
  const Duration interval = options.heartbeat_interval;
  const MonotonicTime now = environment_.GetTime();
  // Heartbeats fall on multiples of the interval by the wall clock, so that those of all peers
  // arrive together and share a wake-up.
  const Duration phase = Duration(environment_.runtime.clock.GetWallTimeNanos()) % interval;
  const bool is_early = phase > interval * 3 / 4;
  ScheduleTimer(heartbeat_timer_, now + interval * (is_early ? 2 : 1) - phase, &Liveness::Tick);

  // Counting ticks leaves out the time for which this process was paused.
  const bool is_stalled = log_.file_log().GetSyncDuration() >= interval;
  disk_stall_duration_ = is_stalled ? disk_stall_duration_ + interval : Duration();
  UpdateServing();

  for (auto& [server_id, peer] : peers_) {
    const uint64_t activity_count = log_.GetPosition() + peer.connection.CountMessageBytes();
    const bool was_active = std::exchange(peer.activity_count, activity_count) != activity_count;
    peer.idle_duration = was_active ? Duration() : peer.idle_duration + interval;
    UpdateAnnouncement(peer);
    if (peer.connection.GetHeartbeatDeadline() <= now + interval / 2) {
      peer.connection.SendHeartbeat();
    }
    peer.connection.Flush();
    if (peer.is_port_blocked) ProbeServer(server_id);
  }
  const std::vector<ServerId> removed_ids = transport_.RemoveUnusedConnections();
  for (const ServerId server_id : removed_ids) {
    port_prober_.RemoveServer(server_id);
    peers_.erase(server_id);
  }
  for (const ServerId server_id : removed_ids) callbacks_.on_server_down(server_id);

  suspicion_timeout_ -= (suspicion_timeout_ - options.suspicion_timeout) /
                        std::max<int64_t>(kSuspicionDecayTime / interval, 1);
  UpdateClockBound(now);
  CheckSilence();
}

void Liveness::CheckSilence() {
  const MonotonicTime now = environment_.GetTime();
  MonotonicTime next_deadline = MonotonicTime::max();
  for (auto& [server_id, peer] : peers_) {
    next_deadline = std::min(next_deadline, CheckPeerSilence(peer, now));
  }
  if (next_deadline < heartbeat_timer_.deadline()) {
    ScheduleTimer(silence_timer_, next_deadline, &Liveness::CheckSilence);
  }
}

// Returns when the peer could next become suspect.
MonotonicTime Liveness::CheckPeerSilence(Peer& peer, MonotonicTime now) {
  const HostOptions& options = environment_.options;
  if (peer.connection.PollPartialFrame()) EndSilence(peer, now);
  MonotonicTime deadline = peer.silence_start_time + suspicion_timeout_;
  if (peer.is_reported_down) {
    deadline = std::min(deadline, peer.last_received_time + options.suspicion_timeout);
  }
  deadline +=
      std::max(peer.announcement.heartbeat_interval - options.heartbeat_interval, Duration());
  if (now < deadline) return deadline;
  if (peer.is_reachable) peer.suspected_silence_start_time = peer.silence_start_time;
  Suspect(peer, "is silent");
  // TCP backs off exponentially, so a new connection notices the end of a partition sooner.
  const MonotonicTime redial_time = now - options.max_suspicion_timeout;
  if (peer.silence_start_time < redial_time) peer.connection.RedialIfOpenedBefore(redial_time);
  return MonotonicTime::max();
}

void Liveness::UpdateClockBound(MonotonicTime now) {
  std::vector<Duration> offsets = {Duration(environment_.runtime.clock.GetWallTimeNanos()) -
                                   now.time_since_epoch()};
  for (const auto& [server_id, peer] : peers_) {
    if (peer.is_reachable) offsets.push_back(peer.connection.clock_offset());
  }
  // Of two clocks, neither is known to be the right one, so the last bound stays in effect.
  if (offsets.size() < 3) return;
  const auto median = offsets.begin() + static_cast<ptrdiff_t>(offsets.size() / 2);
  std::ranges::nth_element(offsets, median);
  environment_.hybrid_clock.SetPeerClockOffset(*median);
}

}  // namespace nyala::replication
