#include "replication/health/outlier_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace nyala::replication {
namespace {

constexpr int kSlowDelayPerMedianPeak = 3;
constexpr std::chrono::duration<double> kPeakDecayTime = 1s;

}  // namespace

void OutlierDetector::RecordDelay(ServerId server_id, Duration delay) {
  std::optional<Duration>& pending_delay = peers_[server_id].pending_delay;
  pending_delay = std::max(pending_delay.value_or(0s), delay);
}

void OutlierDetector::RecordOutage(ServerId server_id, Duration duration) {
  AddSlowTime(peers_[server_id], duration);
}

void OutlierDetector::Evaluate(MonotonicTime now) {
  if (peers_.empty()) return;
  absl::InlinedVector<Duration, 64> peaks;
  for (auto& [server_id, peer] : peers_) {
    if (peer.pending_delay) {
      const double decay = std::exp((peer.evaluation_time.value_or(now) - now) / kPeakDecayTime);
      peer.peak_delay = std::max(*peer.pending_delay,
                                 std::chrono::duration_cast<Duration>(peer.peak_delay * decay));
    }
    peaks.push_back(peer.peak_delay);
  }
  // The lower median, because half of a server's peers may be in one slow location.
  auto* median = peaks.begin() + (peaks.size() - 1) / 2;
  std::nth_element(peaks.begin(), median, peaks.end());
  const Duration slow_delay = std::max(options_.min_slow_delay, kSlowDelayPerMedianPeak * *median);
  for (auto& [server_id, peer] : peers_) {
    const std::optional<Duration> delay = std::exchange(peer.pending_delay, std::nullopt);
    if (!delay) continue;
    const Duration elapsed = now - std::exchange(peer.evaluation_time, now).value_or(now);
    AddSlowTime(peer,
                *delay > slow_delay ? std::min(elapsed, *delay) : -elapsed / options_.leak_divisor);
  }
}

void OutlierDetector::AddSlowTime(Peer& peer, Duration duration) const {
  const Duration limit = options_.max_slow_time;
  peer.slow_time = std::clamp<Duration>(peer.slow_time + duration, 0s, limit * 3 / 2);
  peer.is_outlier = peer.slow_time >= (peer.is_outlier ? limit / 2 : limit);
}

bool OutlierDetector::IsOutlier(ServerId server_id) const {
  const auto entry = peers_.find(server_id);
  return entry != peers_.end() && entry->second.is_outlier;
}

Duration OutlierDetector::GetPeakDelay(ServerId server_id) const {
  const auto entry = peers_.find(server_id);
  return entry != peers_.end() ? entry->second.peak_delay : 0s;
}

}  // namespace nyala::replication
