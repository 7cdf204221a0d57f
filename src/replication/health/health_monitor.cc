#include "replication/health/health_monitor.h"

#include <algorithm>

#include "rpc/degradation.h"
#include "rpc/forwarding.h"

namespace nyala::replication {
namespace {

using proto::Degradation;

constexpr Duration kEvaluationInterval = 20ms;
constexpr Duration kMaxEvaluationInterval = 1s;
// A longer time between two evaluations may be a pause of this process.
constexpr Duration kMaxElapsedTime = 50ms;
// The base round trip follows a permanently longer route by 36 ms per hour.
constexpr int kBaseRoundTripDivisor = 100'000;
// A follower that still hears a suspect leader blocks its election. It gets the verdict when the
// other elections should have ended, and this verdict ends with the silence.
constexpr Duration kMinUnreachableDuration = 20ms;
constexpr int kUnreachableResponseTimeCount = 2;
constexpr double kMinStallWeight = 0.2;
constexpr Duration kRecentSlownessWindow = 60s;
// Among saturated machines, a slightly slower one has a far longer queue. A demotion would only
// move its load to the next. The normal delay grows with the square of the frame interval, since
// mere jitter causes a short one too.
constexpr std::chrono::duration<double> kMaxNormalDelay = 240ms;
// Large frames are not paced, however long they queue.
constexpr Duration kOverloadedNormalDelay = 150ms;
constexpr Duration kOverloadWindow = 10s;
constexpr Duration kMinOverloadedUnreachableDuration = 2s;
constexpr Duration kMinCongestionDelay = 30ms;
// A client leaves its relay within 16 s, and ClientReachability counts it for 3 s more.
constexpr Duration kCongestionWindow = 20s;
constexpr Duration kAddressProbeInterval = 1s;
constexpr Duration kMinAddressProbeTimeout = 75ms;
// A TCP and a TLS handshake and the call take three.
constexpr int kAddressProbeRoundTripCount = 8;

}  // namespace

HealthMonitor::HealthMonitor(HostEnvironment& environment, const ServerState& server_state,
                             PeerTransport& transport, const Liveness& liveness,
                             VerdictCallback on_verdict, VerdictCallback on_new_cut_off_observer)
    : environment_(environment),
      server_state_(server_state),
      transport_(transport),
      liveness_(liveness),
      on_verdict_(std::move(on_verdict)),
      on_new_cut_off_observer_(std::move(on_new_cut_off_observer)),
      address_prober_(environment.runtime) {}

void HealthMonitor::Start() {
  transport_.SetControlHandler<proto::HealthReport>(
      Channel::kHealth, [this](ServerId sender_id, const proto::HealthReport& report) {
        OnReportReceived(sender_id, report);
      });
  environment_.rpc_server.SetRequestObserver(
      [this](const rpc::RequestHeader& header) { OnRequest(header); });
  environment_.rpc_server.SetRelayHandler(
      [this](const rpc::RequestHeader& header, std::string_view request, rpc::ServerCallPtr call) {
        rpc::ForwardRequest(environment_.rpc_client, server_state_.GetAddress(header.server_id),
                            header, request, std::move(call));
      });
}

const std::vector<ServerId>& HealthMonitor::ListSuspectPeers() {
  if (suspect_ids_) return *suspect_ids_;
  if (verdicts_.contains(server_state_.server_id())) return suspect_ids_.emplace();
  suspect_ids_ = liveness_.ListSuspectPeers();
  for (const auto& [server_id, verdict] : verdicts_) {
    if (std::ranges::count(*suspect_ids_, server_id) == 0) suspect_ids_->push_back(server_id);
  }
  return *suspect_ids_;
}

Degradation HealthMonitor::GetDegradation(ServerId server_id) const {
  const auto entry = verdicts_.find(server_id);
  if (entry == verdicts_.end()) return {};
  Degradation degradation = entry->second.degradation;
  degradation.set_duration_ms((environment_.GetTime() - entry->second.start_time) / 1ms);
  return degradation;
}

void HealthMonitor::OnSessionStarted(ServerId server_id, bool is_new_boot) {
  Peer& peer = peers_[server_id];
  peer.report.Clear();  // The peer sends it again, unless it is empty.
  if (is_new_boot) {
    peer = {.base_round_trip = peer.base_round_trip};
    round_trips_.RemovePeer(server_id);
    saturated_round_trips_.RemovePeer(server_id);
    sync_latencies_.RemovePeer(server_id);
  }
  // The peer may have missed a change.
  if (!is_new_boot || sent_report_.ByteSizeLong() > 0) {
    transport_.SendControlMessage(server_id, Channel::kHealth, sent_report_);
  }
}

void HealthMonitor::OnFrameReceived(ServerId server_id, const ReceivedFrame& frame) {
  Peer& peer = peers_[server_id];
  peer.is_saturated = frame.is_sender_saturated;
  if (peer.is_saturated) peer.last_saturation_time = frame.arrival_time;
  std::optional<Duration>& base = peer.base_round_trip;
  if (frame.round_trip_time)
    base = std::min(base.value_or(Duration::max()), *frame.round_trip_time);
  if (base) {
    // Jitter and the recovery of a lost packet grow with the distance.
    const Duration delay = frame.round_trip_time.value_or(frame.unechoed_duration) - 2 * *base;
    // The leader master's work would follow its leadership.
    const bool is_caused_by_work = environment_.options.is_master && frame.is_sender_busy;
    if (frame.round_trip_time || delay > 0s) {
      const Duration sample = is_caused_by_work ? 0s : delay;
      const bool is_saturated = peer.is_saturated || transport_.IsLoopSaturated();
      round_trips_.RecordDelay(server_id, sample, /*is_excused=*/is_saturated);
      saturated_round_trips_.RecordDelay(server_id, sample, /*is_excused=*/!is_saturated);
    }
  }
  if (std::exchange(peer.sync_latency, frame.sync_latency) != frame.sync_latency) {
    peer.sync_sample_time = frame.arrival_time;
    sync_latencies_.RecordDelay(server_id, frame.sync_latency);
  } else if (frame.arrival_time > peer.sync_sample_time + 2 * frame.sync_latency) {
    sync_latencies_.RecordDelay(server_id, 0s);
  }
  // A report that the peer is unreachable is withdrawn at once.
  if (frame.arrival_time >= evaluation_time_ + kEvaluationInterval || peer.outage_duration != 0s)
    ScheduleEvaluation();
}

void HealthMonitor::OnRequest(const rpc::RequestHeader& header) {
  if (header.route == rpc::Route::kToRelay) {
    ProbeAddress(header.server_id);
  } else {
    client_reachability_.RecordRequest(header, environment_.GetTime());
  }
}

// A client with few tablets asks one relay only, so the other peers check what that one reports.
void HealthMonitor::OnReportReceived(ServerId sender_id, const proto::HealthReport& report) {
  peers_[sender_id].report = report;
  for (const Degradation& observation : report.observations()) {
    if (observation.reason() == Degradation::ADDRESS_UNREACHABLE) {
      ProbeAddress(ServerId(observation.server_id()));
    }
  }
  ScheduleEvaluation();
}

Duration HealthMonitor::GetAddressProbeTimeout(ServerId server_id) {
  const Duration round_trip =
      2 * peers_[server_id].base_round_trip.value_or(0s) + round_trips_.GetPeakDelay(server_id);
  // A master is slow to accept while it works through reports, and its successor would be too.
  const HostOptions& options = environment_.options;
  const Duration min_timeout =
      options.is_master || MayBeOverloaded(peers_[server_id])
          ? options.max_suspicion_timeout
          : std::max(kMinAddressProbeTimeout, 3 * options.suspicion_timeout);
  return min_timeout + kAddressProbeRoundTripCount * round_trip;
}

void HealthMonitor::ProbeAddress(ServerId server_id) {
  const auto entry = peers_.find(server_id);
  const MonotonicTime now = environment_.GetTime();
  if (entry == peers_.end() || now < entry->second.next_probe_time ||
      liveness_.IsSuspect(server_id)) {
    return;
  }
  const Duration timeout = GetAddressProbeTimeout(server_id);
  entry->second.next_probe_time = now + timeout + kAddressProbeInterval;
  address_prober_.ProbeAddress(
      {server_state_.GetAddress(server_id), server_state_.cluster_id(), server_id, timeout},
      [this, server_id, timeout](const absl::Status& status) {
        // The established link has become slower too.
        if (absl::IsDeadlineExceeded(status) &&
            GetAddressProbeTimeout(server_id) > timeout * 3 / 2) {
          return;
        }
        // A server that is silent is for Liveness to judge.
        peers_[server_id].address_error =
            liveness_.IsSuspect(server_id) ? "" : std::string(status.message());
        ScheduleEvaluation();
      });
}

// After a pause of this process, the frames of all peers are read before any is judged.
void HealthMonitor::ScheduleEvaluation() {
  if (std::exchange(is_evaluation_scheduled_, true)) return;
  environment_.runtime.executor.RunAfterIo([this] { Evaluate(); });
}

void HealthMonitor::Evaluate() {
  is_evaluation_scheduled_ = false;
  suspect_ids_.reset();
  const MonotonicTime now = environment_.GetTime();
  UpdateOverload(now);
  UpdatePeers(std::min(now - std::exchange(evaluation_time_, now), kMaxElapsedTime));
  const double saturation = 1.0 * liveness_.median_frame_interval() / FramePacer::kMaxInterval;
  const auto normal_delay = std::chrono::round<Duration>(kMaxNormalDelay * saturation * saturation);
  // Where other servers stall too, one long stall does not predict the next, and elections have
  // already moved the leaderships that it delayed.
  round_trips_.set_stall_weight(
      std::max(kMinStallWeight,
               1.0 * environment_.options.suspicion_timeout / liveness_.GetCommonTimeout()));
  round_trips_.Evaluate(now, normal_delay);
  saturated_round_trips_.Evaluate(
      now, std::max(normal_delay, is_overloaded_ ? kOverloadedNormalDelay : 0s));
  sync_latencies_.Evaluate(now);
  // A new outlier must count in WereMostPeersRecentlySlow() before it is first reported.
  for (auto& [server_id, peer] : peers_) {
    if (!liveness_.IsSuspect(server_id) && HasSlowResponses(server_id)) peer.last_slow_time = now;
  }
  if (transport_.IsLoopSaturated() || is_overloaded_ || AreMostLinksCongested()) {
    last_congestion_time_ = now;
  }

  const ServerId self_id = server_state_.server_id();
  proto::HealthReport report = CollectObservations(now);
  ReportMap reports = {{self_id, &report}};
  for (const auto& [server_id, peer] : peers_) {
    if (liveness_.IsRunning(server_id)) reports.emplace(server_id, &peer.report);
  }
  DegradationStatusMap verdicts =
      ComputeDegradationStatuses(self_id, reports, verdicts_, ListStalledServers(now));
  for (const auto& [server_id, verdict] : verdicts) {
    if (verdict.has_quorum || server_id == self_id) *report.add_verdicts() = verdict.degradation;
  }
  if (report.SerializeAsString() != sent_report_.SerializeAsString()) {
    sent_report_ = std::move(report);
    for (const auto& [server_id, peer] : peers_) {
      transport_.SendControlMessage(server_id, Channel::kHealth, sent_report_);
    }
  }
  ApplyDegradationStatuses(std::move(verdicts));
  // A server that has lost its last peer receives no frame that could end its verdict.
  if (verdicts_.contains(self_id)) {
    reevaluation_timer_.Start(now + kMaxEvaluationInterval, [this] { ScheduleEvaluation(); });
  } else {
    reevaluation_timer_.Cancel();
  }
}

void HealthMonitor::UpdatePeers(Duration elapsed) {
  std::erase_if(peers_, [&](const auto& entry) {
    if (transport_.FindConnection(entry.first) != nullptr) return false;
    round_trips_.RemovePeer(entry.first);
    saturated_round_trips_.RemovePeer(entry.first);
    sync_latencies_.RemovePeer(entry.first);
    return true;
  });
  for (auto& [server_id, peer] : peers_) {
    if (peer.base_round_trip) *peer.base_round_trip += elapsed / kBaseRoundTripDivisor;
    if (!liveness_.IsSuspect(server_id)) {
      // A stall that moves a leadership ends before it makes an outlier.
      if (std::exchange(peer.outage_duration, {}) != 0s) peer.last_slow_time = evaluation_time_;
      if (!peer.address_error.empty()) ProbeAddress(server_id);
    } else {
      peer.outage_duration += elapsed;
      const bool is_saturated = MayBeOverloaded(peer);
      round_trips_.RecordOutage(server_id, elapsed, /*is_excused=*/is_saturated);
      saturated_round_trips_.RecordOutage(server_id, elapsed, /*is_excused=*/!is_saturated);
    }
  }
}

// The verdict that a server is unreachable is for those who still hear it. One that has stopped
// altogether loses its leaderships by elections, and must keep the others when it resumes, although
// the reports of its silence are then still in transit.
absl::btree_set<ServerId> HealthMonitor::ListStalledServers(MonotonicTime now) const {
  const MonotonicTime min_resumption_time =
      now - liveness_.GetCommonTimeout() -
      kUnreachableResponseTimeCount * liveness_.typical_response_time();
  absl::btree_set<ServerId> server_ids;
  const auto add_if_stalled = [&](ServerId server_id) {
    if (liveness_.IsSuspect(server_id) ||
        liveness_.GetLastResumptionTime(server_id) >= min_resumption_time) {
      server_ids.insert(server_id);
    }
  };
  add_if_stalled(server_state_.server_id());
  for (const auto& [server_id, peer] : peers_) add_if_stalled(server_id);
  return server_ids;
}

// A demotion would then only move a server's load to others that have no capacity for it.
void HealthMonitor::UpdateOverload(MonotonicTime now) {
  if (transport_.IsLoopSaturated()) last_saturation_time_ = now;
  size_t server_count = 1;
  size_t saturated_count = last_saturation_time_ > now - kOverloadWindow ? 1 : 0;
  for (const auto& [server_id, peer] : peers_) {
    if (!liveness_.IsRunning(server_id)) continue;
    ++server_count;
    if (peer.last_saturation_time > now - kOverloadWindow) ++saturated_count;
  }
  is_overloaded_ = 2 * saturated_count >= server_count;
}

// Slowness that moves from master to master is the leader's load, and a demotion only moves it
// again. See journal/decisions/scale-with-witnesses.md.
bool HealthMonitor::WereMostPeersRecentlySlow() const {
  const size_t slow_peer_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return entry.second.last_slow_time > evaluation_time_ - kRecentSlownessWindow;
  });
  return slow_peer_count > peers_.size() / 2;
}

// Clients then find relays faster by chance, and every server would demote itself in turn.
bool HealthMonitor::AreMostLinksCongested() const {
  const size_t congested_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return round_trips_.GetPeakDelay(entry.first) >= kMinCongestionDelay;
  });
  return congested_count > peers_.size() / 2;
}

Degradation::Reason HealthMonitor::ObservePeer(ServerId server_id, const Peer& peer,
                                               bool is_slowness_common) const {
  const Duration min_duration =
      MayBeOverloaded(peer) ? kMinOverloadedUnreachableDuration : kMinUnreachableDuration;
  if (peer.outage_duration >=
      min_duration + kUnreachableResponseTimeCount * liveness_.typical_response_time()) {
    return Degradation::UNREACHABLE_FOR_PEERS;
  }
  if (!is_slowness_common && HasSlowResponses(server_id)) return Degradation::SLOW_RESPONSES;
  if (!peer.address_error.empty()) return Degradation::ADDRESS_UNREACHABLE;
  return sync_latencies_.IsOutlier(server_id) ? Degradation::SLOW_DISK : Degradation::NONE;
}

proto::HealthReport HealthMonitor::CollectObservations(MonotonicTime now) {
  proto::HealthReport report;
  const auto add_observation = [&](ServerId server_id, Degradation::Reason reason) {
    Degradation* observation = report.add_observations();
    observation->set_server_id(server_id.value());
    observation->set_reason(reason);
    return observation;
  };
  const bool is_slowness_common = environment_.options.is_master && WereMostPeersRecentlySlow();
  for (const auto& [server_id, peer] : peers_) {
    const Degradation::Reason reason = ObservePeer(server_id, peer, is_slowness_common);
    if (reason == Degradation::NONE) continue;
    Degradation* observation = add_observation(server_id, reason);
    if (reason == Degradation::ADDRESS_UNREACHABLE) observation->set_detail(peer.address_error);
  }
  // A server to which most peers look degraded is probably degraded itself.
  if (static_cast<size_t>(report.observations_size()) > peers_.size() / 2) report.Clear();
  if (environment_.delegate->IsFlushHung()) {
    add_observation(server_state_.server_id(), Degradation::HUNG_FLUSH);
  } else if (client_reachability_.AreMostClientsRelayed(now) &&
             last_congestion_time_ < now - kCongestionWindow) {
    add_observation(server_state_.server_id(), Degradation::UNREACHABLE_FOR_CLIENTS);
  }
  return report;
}

void HealthMonitor::ApplyDegradationStatuses(DegradationStatusMap verdicts) {
  const DegradationStatusMap previous = std::exchange(verdicts_, std::move(verdicts));
  const Runtime& runtime = environment_.runtime;
  for (const DegradationStatusMap* changed : {&previous, &std::as_const(verdicts_)}) {
    for (const auto& [server_id, verdict] : *changed) {
      PeerConnection* connection = transport_.FindConnection(server_id);
      if (connection != nullptr) connection->set_degraded(verdicts_.contains(server_id));
    }
  }
  for (const auto& [server_id, verdict] : previous) {
    if (verdicts_.contains(server_id)) continue;
    if (server_id == server_state_.server_id()) {
      runtime.logger.LogInfo("This server is no longer degraded");
      runtime.metrics.GetMetric("server_is_degraded").Set(0);
    }
    on_verdict_(server_id);
  }
  for (auto& [server_id, verdict] : verdicts_) {
    const auto old_verdict = previous.find(server_id);
    const bool is_new = old_verdict == previous.end();
    verdict.start_time = is_new ? evaluation_time_ : old_verdict->second.start_time;
    if (is_new && server_id == server_state_.server_id()) {
      runtime.logger.LogWarning("This server is degraded, and gives up its leaderships: %s",
                                rpc::DescribeDegradation(verdict.degradation));
      runtime.metrics.CountEvent("server_degradations_total");
      runtime.metrics.GetMetric("server_is_degraded").Set(1);
    }
    if (is_new || (verdict.has_quorum && !old_verdict->second.has_quorum)) {
      on_verdict_(server_id);
    } else if (verdict.has_quorum &&
               !std::ranges::includes(old_verdict->second.cut_off_observer_ids,
                                      verdict.cut_off_observer_ids)) {
      on_new_cut_off_observer_(server_id);
    }
  }
}

}  // namespace nyala::replication
