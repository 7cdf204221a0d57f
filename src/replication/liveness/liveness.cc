#include "replication/liveness/liveness.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/strings/str_format.h"

namespace nyala::replication {
namespace {

// A failover waits in the same queues about this many times, so an earlier one would gain little.
constexpr int kTimeoutPerQueueingDelay = 4;
constexpr Duration kMaxTimeoutDecayTime = 20s;
// The others inherit the timeouts of two peers up to this multiple of the least timeout.
constexpr int kMaxInheritedTimeoutFactor = 5;

using DurationList = absl::InlinedVector<Duration, 64>;

// The lower one, because half of the peers may be in one slow location. Zero if there is no value.
Duration ComputeMedian(DurationList& values) {
  if (values.empty()) return {};
  auto* median = values.begin() + (values.size() - 1) / 2;
  std::nth_element(values.begin(), median, values.end());
  return *median;
}

}  // namespace

Liveness::Liveness(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
                   PeerTransport& transport, Callbacks callbacks)
    : environment_(environment),
      log_(log),
      server_state_(server_state),
      transport_(transport),
      callbacks_(std::move(callbacks)),
      tick_timer_(environment.runtime.executor),
      deadline_timer_(environment.runtime.executor),
      tick_interval_(environment.options.heartbeat_interval),
      loop_detector_(
          {environment.options.suspicion_timeout, environment.options.max_suspicion_timeout}) {
  transport.SetControlHandler<proto::LivenessMessage>(
      Channel::kLiveness, std::bind_front(&Liveness::OnControlMessage, this));
}

void Liveness::Start() {
  const MonotonicTime now = environment_.GetTime();
  for (auto& [server_id, peer] : peers_) peer.monitor.OnBytesReceived(now);
  tick_timer_.Start(now, [this] { Tick(); });
  environment_.runtime.executor.SetProgressHook([this] { SendOverdueHeartbeats(); });
}

void Liveness::SetActive(bool is_active) {
  is_active_ = is_active;
  UpdateServing();
}

void Liveness::UpdateServing() {
  const bool is_serving =
      is_active_ && disk_stall_duration_ < environment_.options.disk_stall_timeout;
  if (std::exchange(is_serving_, is_serving) == is_serving) return;

  environment_.hybrid_clock.SetServing(is_serving);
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
  return peer != nullptr && peer->state != PeerState::kDown;
}

bool Liveness::IsSuspect(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && peer->state != PeerState::kLive;
}

Duration Liveness::GetRoundTripTime(ServerId server_id) const {
  const Peer* peer = FindPeer(server_id);
  return peer != nullptr && peer->state == PeerState::kLive ? peer->monitor.mean_round_trip_time()
                                                            : Duration();
}

MonotonicTime Liveness::GetLastResumptionTime(ServerId server_id) const {
  if (const Peer* peer = FindPeer(server_id)) return peer->last_resumption_time;
  // The first tick after a stall may not have run yet.
  const MonotonicTime now = environment_.GetTime();
  const Duration pause = now - loop_detector_.due_time().value_or(now);
  return pause >= environment_.options.suspicion_timeout ? now : last_resumption_time_;
}

std::vector<ServerId> Liveness::ListSuspectPeers() const {
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, peer] : peers_) {
    if (peer.connection.is_referenced() && peer.state != PeerState::kLive) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

std::vector<ServerId> Liveness::ListUnreachablePeers() const {
  const MonotonicTime max_time =
      environment_.GetTime() - 2 * environment_.options.max_suspicion_timeout;
  std::vector<ServerId> server_ids = ListSuspectPeers();
  std::erase_if(server_ids, [&](ServerId server_id) {
    return peers_.at(server_id).monitor.last_received_time() > max_time;
  });
  return server_ids;
}

void Liveness::ProbeServer(ServerId server_id) {
  if (IsRunning(server_id)) SendProbe(peers_.at(server_id));
}

void Liveness::ProbeSilentServer(ServerId server_id, Duration min_silence) {
  const Peer* peer = FindPeer(server_id);
  if (peer != nullptr &&
      environment_.GetTime() - peer->connection.last_received_time() >= min_silence) {
    ProbeServer(server_id);
  }
}

void Liveness::SendProbe(Peer& peer) {
  if (peer.state != PeerState::kLive || !peer.monitor.StartProbe(environment_.GetTime())) return;
  environment_.runtime.metrics.CountEvent("peer_probes_total");
  proto::LivenessMessage probe;
  probe.set_is_probe(true);
  peer.connection.SendControlMessage(Channel::kLiveness, probe);
  // The rest of this loop iteration must not count against the peer.
  peer.connection.Flush();
  ScheduleDeadlineCheck(peer);
}

void Liveness::OnServerReportedDown(ServerId server_id, ServerId reporter_id) {
  const auto found = peers_.find(server_id);
  if (found == peers_.end() || found->second.state != PeerState::kLive) return;
  Peer& peer = found->second;
  SendProbe(peer);
  peer.monitor.RecordReport(reporter_id, environment_.GetTime());
  ScheduleDeadlineCheck(peer);
}

void Liveness::OnControlMessage(ServerId sender_id, const proto::LivenessMessage& message) {
  if (message.is_probe()) peers_.at(sender_id).connection.SendHeartbeat();
  for (const uint64_t server_id : message.suspect_ids()) {
    OnServerReportedDown(ServerId(server_id), sender_id);
  }
}

void Liveness::OnPeerAdded(ServerId server_id) {
  peers_.emplace(server_id,
                 Peer{server_id, *transport_.FindConnection(server_id),
                      PeerMonitor(environment_.options, common_timeouts_, environment_.GetTime())});
}

void Liveness::OnSessionStarted(ServerId server_id, bool is_new_boot) {
  Peer& peer = peers_.at(server_id);
  peer.monitor.OnBytesReceived(environment_.GetTime());
  UpdateAnnouncement(peer);
  if (is_new_boot) {
    peer.is_serving = false;
    UpdateReachability(peer);
  }
}

void Liveness::OnConnectionRefused(ServerId server_id) {
  Suspect(peers_.at(server_id), PeerState::kDown, "refuses connections");
}

void Liveness::OnFrameReceived(ServerId server_id, const ReceivedFrame& frame) {
  Peer& peer = peers_.at(server_id);
  if (peer.state != PeerState::kLive) peer.last_resumption_time = frame.arrival_time;
  if (std::exchange(peer.state, PeerState::kLive) == PeerState::kSuspect) {
    environment_.runtime.metrics.CountEvent("peer_false_suspicions_total");
    timeout_peak_.RecordDelay(server_id, 2 * common_timeouts_.GetMaximum());
  }
  peer.monitor.OnFrameReceived(frame, last_poll_time_);
  peer.sync_latency = frame.sync_latency;
  peer.frame_interval = frame.frame_interval;
  peer.is_serving = frame.announcement.is_serving;
  // An election, which takes a timestamp, can follow at once.
  if (!std::exchange(peer.has_sent_frame, true)) UpdateClockBound(environment_.GetTime());
  UpdateReachability(peer);
  ScheduleDeadlineCheck(peer);
}

void Liveness::Suspect(Peer& peer, PeerState state, std::string_view reason) {
  const PeerState previous_state = std::exchange(peer.state, state);
  if (previous_state == state) return;
  if (previous_state == PeerState::kLive && peer.is_reachable) {
    environment_.runtime.metrics.CountEvent("peer_suspicions_total");
    environment_.runtime.logger.LogWarning("Peer %s %s", server_state_.GetAddress(peer.server_id),
                                           reason);
  }
  callbacks_.on_peer_suspected(peer.server_id);
  UpdateReachability(peer);
}

void Liveness::UpdateReachability(Peer& peer) {
  const bool is_reachable = is_serving_ && peer.is_serving && peer.state != PeerState::kDown;
  if (std::exchange(peer.is_reachable, is_reachable) == is_reachable) return;
  peer.connection.SetRaftMessagesEnabled(is_reachable);
  (is_reachable ? callbacks_.on_server_up : callbacks_.on_server_down)(peer.server_id);
}

void Liveness::UpdateCommonDelays(MonotonicTime now) {
  DurationList round_trip_times;
  DurationList queueing_delays;
  DurationList sync_latencies;
  DurationList frame_intervals = {transport_.frame_pacer().GetInterval()};
  const Duration elapsed = now - std::exchange(common_delay_update_time_, now);
  const double decay_factor =
      CommonPeak::ComputeDecayFactor(elapsed, kMaxTimeoutDecayTime, peers_.size());
  tick_delay_history_.RecordDelay(now - tick_timer_.deadline(), decay_factor);
  for (auto& [server_id, peer] : peers_) {
    if (peer.state != PeerState::kLive) continue;
    peer.monitor.UpdateDelayHistory(decay_factor);
    round_trip_times.push_back(peer.monitor.mean_round_trip_time());
    queueing_delays.push_back(peer.monitor.GetQueueingDelay());
    timeout_peak_.RecordDelay(
        server_id, std::min(peer.monitor.GetLinkTimeout(),
                            kMaxInheritedTimeoutFactor * environment_.options.suspicion_timeout));
    sync_latencies.push_back(peer.sync_latency);
    frame_intervals.push_back(peer.frame_interval);
  }
  typical_response_time_ = ComputeMedian(round_trip_times) + ComputeMedian(sync_latencies) +
                           std::ranges::max(frame_intervals) / 2;
  median_frame_interval_ = ComputeMedian(frame_intervals);
  timeout_peak_.ApplyDecay(elapsed, kMaxTimeoutDecayTime, peers_.size());
  const Duration max_timeout = environment_.options.down_timeout;
  common_timeouts_ = {
      .queueing = std::min(kTimeoutPerQueueingDelay * ComputeMedian(queueing_delays), max_timeout),
      .peak = std::min(timeout_peak_.GetDelay(), max_timeout)};
}

// What stops this server, such as a pause of the whole machine, may stop its peers too. A loop that
// is merely busy still sends its heartbeats, and discounts nothing.
void Liveness::DiscountLocalPause(MonotonicTime now) {
  const Duration pause =
      now - std::max(loop_detector_.due_time().value_or(now), last_pause_end_time_);
  if (pause < environment_.options.suspicion_timeout / 3) return;
  last_pause_end_time_ = now;
  if (pause >= environment_.options.suspicion_timeout) last_resumption_time_ = now;
  for (auto& [server_id, peer] : peers_) {
    // The pause may have begun at any time since the previous tick.
    peer.monitor.DiscountLocalPause(pause + tick_interval_, now);
  }
}

// Later deadlines are left to the next tick.
void Liveness::ScheduleDeadlineCheck(const Peer& peer) {
  if (peer.state == PeerState::kDown) return;
  const MonotonicTime deadline = peer.monitor.GetDeadline(
      peer.state == PeerState::kLive && peer.is_reachable ? PeerState::kSuspect : PeerState::kDown);
  if (deadline >= tick_timer_.deadline() ||
      (deadline_timer_.is_pending() && deadline_timer_.deadline() <= deadline)) {
    return;
  }
  deadline_timer_.Start(deadline, [this] {
    const MonotonicTime poll_time = environment_.GetTime();
    DiscountLocalPause(poll_time);
    environment_.runtime.executor.RunAfterIo([this, poll_time] { CheckDeadlines(poll_time); });
  });
}

// Whatever had arrived by `poll_time` has been read.
void Liveness::CheckDeadlines(MonotonicTime poll_time) {
  last_poll_time_ = std::max(last_poll_time_, poll_time);
  proto::LivenessMessage report;
  for (auto& [server_id, peer] : peers_) {
    PeerMonitor& monitor = peer.monitor;
    monitor.OnBytesReceived(peer.connection.last_received_time());
    const bool is_down = poll_time >= monitor.GetDeadline(PeerState::kDown);
    const bool is_new_suspect = peer.state == PeerState::kLive && peer.is_reachable &&
                                poll_time >= monitor.GetDeadline(PeerState::kSuspect);
    // A report is not passed on. The election messages that it causes reach those who missed it.
    if (is_new_suspect && !monitor.ReliesOnReport()) report.add_suspect_ids(server_id.value());
    if (is_new_suspect || (is_down && peer.state != PeerState::kDown)) {
      Suspect(peer, is_down ? PeerState::kDown : PeerState::kSuspect,
              absl::StrFormat("is silent for %d ms, with a timeout of %d ms",
                              (poll_time - monitor.last_received_time()) / 1ms,
                              monitor.GetTimeout() / 1ms));
    }
    ScheduleDeadlineCheck(peer);
  }
  if (report.suspect_ids().empty()) return;
  for (auto& [server_id, peer] : peers_) {
    if (peer.state != PeerState::kLive) continue;
    peer.connection.SendControlMessage(Channel::kLiveness, report);
    peer.connection.Flush();
  }
}

}  // namespace nyala::replication
