// The sending side of Liveness: the tick, and which peer gets a heartbeat how often.
#include <algorithm>
#include <utility>

#include "base/host_name.h"
#include "base/machine_values.h"
#include "replication/liveness/liveness.h"

namespace nyala::replication {
namespace {

constexpr int kMonitorCount = 3;
constexpr int kTicksPerTimeout = 3;
// In units of HostOptions::heartbeat_interval.
constexpr int kSlowIntervalFactor = 2;   // An idle server's monitors, and a busy one's other peers.
constexpr int kIdleIntervalFactor = 10;  // An idle server's other peers.
// One burst, such as that of the followers' leader checks, is not traffic.
constexpr size_t kMinTrafficPeriodCount = 2;

// The extra half lets any frame in the second half of a tick replace the next heartbeat.
Duration GetMonitorInterval(Duration tick_interval) { return tick_interval * 3 / 2; }

}  // namespace

void Liveness::Tick() {
  const HostOptions& options = environment_.options;
  const MonotonicTime now = environment_.GetTime();
  // A tick that follows the start of a round finds its heartbeats replaced by the round's frames.
  const Duration wall_time = environment_.rounds.interval() > 0s
                                 ? now.time_since_epoch() + environment_.rounds.clock_offset() -
                                       options.rounds.step_interval
                                 : Duration(environment_.runtime.clock.GetWallTimeNanos());
  DiscountLocalPause(now);
  loop_detector_.OnMessageReceived(now);
  last_poll_time_ = std::max(last_poll_time_, tick_timer_.deadline());
  UpdateCommonDelays(now);
  if (now + tick_interval_ / 2 >= next_periodic_check_time_) RunPeriodicChecks(now);

  const bool is_idle = !HasTraffic() && traffic_periods_.none() && disk_stall_duration_ == 0s;
  tick_interval_ = options.heartbeat_interval * (is_idle ? kSlowIntervalFactor : 1);
  if (HasTraffic()) {
    // Long delays cause a long timeout, for which fewer heartbeats suffice.
    const Duration timeout = std::max(loop_detector_.GetTimeout() / 2,
                                      common_timeouts_.SelectTimeout(tick_delay_history_));
    const int64_t factor = std::max<int64_t>(timeout / options.suspicion_timeout, 1);
    Duration interval = options.suspicion_timeout / kTicksPerTimeout * factor;
    // Every other tick then shares the wake-up of a round.
    if (const Duration step = environment_.rounds.interval() / 2; step > 0s) {
      interval = std::max<int64_t>(interval / step, 1) * step;
    }
    tick_interval_ = std::min(tick_interval_, interval);
  }
  // Ticks fall on multiples of the interval by the wall clock, so that the heartbeats of all peers
  // arrive together and share a wake-up.
  const Duration tolerance = tick_interval_ / 20;
  const MonotonicTime next_tick_time =
      now + tolerance + tick_interval_ - (wall_time + tolerance) % tick_interval_;
  tick_timer_.Start(next_tick_time, [this] { Tick(); });
  ExpectLoopProgress(now);

  for (auto& [server_id, peer] : peers_) {
    UpdateAnnouncement(peer);
    // An idle server's heartbeats fall on multiples of their interval too.
    const bool is_aligned =
        !HasTraffic() &&
        (wall_time + tolerance) % peer.connection.announcement().heartbeat_interval <
            tick_interval_;
    if (is_aligned || peer.connection.GetHeartbeatDeadline() < next_tick_time - tolerance) {
      peer.connection.SendHeartbeat();
    }
    ScheduleDeadlineCheck(peer);
  }
}

void Liveness::ExpectLoopProgress(MonotonicTime now) {
  overdue_heartbeat_time_.reset();
  if (HasTraffic()) overdue_heartbeat_time_ = now + GetMonitorInterval(tick_interval_);
  loop_detector_.ExpectMessage(overdue_heartbeat_time_.value_or(tick_timer_.deadline()));
}

// A long iteration of the loop delays the tick. It also delays the reading of probes, so not only
// the monitors get a heartbeat.
void Liveness::SendOverdueHeartbeats() {
  if (!overdue_heartbeat_time_) return;
  const MonotonicTime now = environment_.GetTime();
  if (now < *overdue_heartbeat_time_ || !environment_.runtime.executor.IsRunning()) return;
  DiscountLocalPause(now);
  loop_detector_.OnMessageReceived(now);
  ExpectLoopProgress(now);
  environment_.runtime.metrics.CountEvent("late_liveness_ticks_total");
  for (auto& [server_id, peer] : peers_) {
    const bool may_suspect =
        peer.is_monitor || now >= peer.connection.last_sent_time() +
                                      common_timeouts_.SelectTimeout(tick_delay_history_);
    if (peer.is_reachable && may_suspect) peer.connection.SendHeartbeat();
  }
}

// Runs once per heartbeat interval.
void Liveness::RunPeriodicChecks(MonotonicTime now) {
  const HostOptions& options = environment_.options;
  next_periodic_check_time_ = now + options.heartbeat_interval;
  // Counting intervals leaves out the time for which this process was paused.
  const bool is_stalled = log_.file_log().GetSyncDuration() >= options.heartbeat_interval;
  disk_stall_duration_ =
      is_stalled ? disk_stall_duration_ + options.heartbeat_interval : Duration();
  UpdateServing();

  const std::vector<ServerId> removed_ids = transport_.RemoveUnusedConnections();
  for (const ServerId server_id : removed_ids) peers_.erase(server_id);
  for (const ServerId server_id : removed_ids) callbacks_.on_server_down(server_id);

  uint64_t byte_count = 0;
  const MonotonicTime redial_time = now - options.max_suspicion_timeout;
  for (auto& [server_id, peer] : peers_) {
    // Returns the credit that was withheld while this server was over its memory limit.
    if (!peer.connection.has_queued_messages()) peer.connection.Flush();
    byte_count += peer.connection.GetSentMessageBytes();
    // TCP backs off exponentially, so a new connection notices the end of a partition sooner.
    if (peer.state == PeerState::kDown && peer.connection.last_received_time() < redial_time) {
      peer.connection.RedialIfOpenedBefore(redial_time);
    }
  }
  traffic_periods_ <<= 1;
  traffic_periods_[0] = std::exchange(traffic_byte_count_, byte_count) != byte_count;
  ChooseMonitors();
  environment_.rounds.UpdateMode(peers_.size(), typical_response_time_);
  UpdateClockBound(now);
  environment_.runtime.metrics.GetMetric("suspicion_timeout_milliseconds")
      .Set(std::max(loop_detector_.GetTimeout(), common_timeouts_.GetMaximum()) / 1ms);
  environment_.runtime.metrics.GetMetric("peer_response_microseconds")
      .Set(typical_response_time_ / 1us);
}

// Masters answer most requests without a Raft message, so their traffic does not show here.
bool Liveness::HasTraffic() const {
  return environment_.options.is_master || traffic_periods_.count() >= kMinTrafficPeriodCount;
}

Duration Liveness::GetAnnouncedTimeout() const {
  return std::max(loop_detector_.GetTimeout(),
                  tick_delay_history_.LimitTimeout(common_timeouts_.peak));
}

// Each server takes its successors by ID, so that each monitors about equally many.
void Liveness::ChooseMonitors() {
  int monitor_count = 0;
  auto entry = peers_.upper_bound(server_state_.server_id());
  for (size_t count = 0; count < peers_.size(); ++count, ++entry) {
    if (entry == peers_.end()) entry = peers_.begin();
    Peer& peer = entry->second;
    peer.is_monitor = monitor_count < kMonitorCount && peer.connection.is_referenced();
    if (peer.is_monitor && peer.is_reachable) ++monitor_count;
  }
}

void Liveness::UpdateAnnouncement(Peer& peer) {
  const bool has_traffic = HasTraffic();
  const int factor = has_traffic || peer.is_monitor ? kSlowIntervalFactor : kIdleIntervalFactor;
  const bool is_frequent = has_traffic && peer.is_monitor && peer.is_reachable;
  peer.connection.SetAnnouncement(
      {.is_serving = is_serving_,
       .has_traffic = has_traffic,
       .heartbeat_interval = is_frequent ? GetMonitorInterval(tick_interval_)
                                         : environment_.options.heartbeat_interval * factor,
       .min_timeout = GetAnnouncedTimeout()});
}

void Liveness::UpdateClockBound(MonotonicTime now) {
  const HostOptions& options = environment_.options;
  ServerValues<std::optional<Duration>> servers = {
      {GetHostName(options.advertised_address), options.machine_id,
       Duration(environment_.runtime.clock.GetWallTimeNanos()) - now.time_since_epoch()}};
  ClockEstimator& estimator = environment_.hybrid_clock.estimator();
  for (const auto& [server_id, peer] : peers_) {
    const std::string& machine_id = peer.connection.machine_id();
    estimator.CompareMachineIds(options.machine_id, machine_id);
    servers.push_back({GetHostName(server_state_.GetAddress(server_id)), machine_id});
    if (peer.has_sent_frame && peer.state == PeerState::kLive) {
      servers.back().value = peer.connection.clock_offset();
    }
  }
  estimator.SetPeerOffsets(SelectOffsetPerMachine(servers, estimator.spans_kernels()));
}

}  // namespace nyala::replication
