#include "replication/liveness/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace nyala::replication {
namespace {

// After a report, a probe gets this fraction of the timeout.
constexpr int kReportedTimeoutDivisor = 3;
constexpr std::chrono::duration<double> kFrameGapDecayTime = 1s;

}  // namespace

PeerMonitor::PeerMonitor(const HostOptions& options, const CommonTimeouts& common_timeouts,
                         MonotonicTime now)
    : options_(options),
      common_timeouts_(common_timeouts),
      detector_({options.suspicion_timeout, options.max_suspicion_timeout}),
      announcement_{.heartbeat_interval = options.heartbeat_interval},
      peak_frame_gap_(options.heartbeat_interval) {
  EndSilence(now);
}

void PeerMonitor::OnFrameReceived(const ReceivedFrame& frame, MonotonicTime poll_time) {
  detector_.OnMessageReceived(poll_time);
  if (frame.round_trip_time) detector_.RecordRoundTrip(*frame.round_trip_time, frame.arrival_time);
  announcement_ = frame.announcement;
  const Duration gap = frame.arrival_time - last_received_time_;
  const double decay = std::max(0.0, 1 - gap / kFrameGapDecayTime);
  peak_frame_gap_ = std::max(gap, std::chrono::duration_cast<Duration>(peak_frame_gap_ * decay));
  EndSilence(frame.arrival_time);
}

void PeerMonitor::OnBytesReceived(MonotonicTime time) {
  if (time <= last_received_time_) return;
  detector_.CancelExpectation();
  EndSilence(time);
}

void PeerMonitor::EndSilence(MonotonicTime time) {
  last_received_time_ = time;
  detector_.ExpectMessage(time + announcement_.heartbeat_interval);
  report_.reset();
  is_probed_ = false;
}

bool PeerMonitor::StartProbe(MonotonicTime now) {
  detector_.ExpectReply(now);
  return !std::exchange(is_probed_, true);
}

void PeerMonitor::RecordReport(ServerId reporter_id, MonotonicTime now) {
  if (!report_) {
    report_ = {reporter_id,
               now + detector_.min_round_trip_time() + GetTimeout() / kReportedTimeoutDivisor};
    // Where frames flow steadily, their absence confirms the report before the probe can.
    if (announcement_.has_traffic) {
      report_->deadline = std::min(report_->deadline, last_received_time_ + 2 * peak_frame_gap_);
    }
  } else if (!report_->reporter_id) {
    report_->reporter_id = reporter_id;
  } else if (reporter_id && reporter_id != report_->reporter_id) {
    report_->deadline = std::min(report_->deadline, now);
  }
}

Duration PeerMonitor::GetLinkTimeout() const {
  return std::max(detector_.GetTimeout(),
                  std::min(announcement_.min_timeout, options_.max_suspicion_timeout));
}

MonotonicTime PeerMonitor::GetDeadline(PeerState state) const {
  const Duration timeout = GetTimeout();
  const MonotonicTime start_time = detector_.GetDeadline() - detector_.GetTimeout();
  // An error about an idle peer drops no message, so its longest recent delay suffices.
  const Duration down_timeout =
      announcement_.has_traffic ? 2 * timeout : timeout / 2 + options_.suspicion_timeout;
  MonotonicTime deadline = start_time + std::max(options_.down_timeout, down_timeout);
  // A slow heartbeat gives too few delays for an early suspicion.
  if (state == PeerState::kDown || !(HasFrequentHeartbeats() || is_probed_)) return deadline;
  deadline = std::min(deadline, start_time + timeout);
  if (!report_) return deadline;
  // No local pause is discounted here, so the busiest follower does not set the outage.
  // Nor is a timeout inherited, since this server's own stalls may have entered `delay_history_`.
  const Duration min_silence = std::max(GetLinkTimeout(), common_timeouts_.queueing);
  return std::min(deadline, std::max(report_->deadline, last_received_time_ + min_silence));
}

}  // namespace nyala::replication
