#include "replication/health/outlier_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace nyala::replication {
namespace {

constexpr int kSlowDelayPerMedianPeak = 3;
// A sample below this multiple of the threshold counts in proportion.
constexpr double kFullWeightFactor = 2;
constexpr std::chrono::duration<double> kPeakDecayTime = 1s;
constexpr Duration kMaxBurstDecayTime = 60s;
// A peer with traffic that is delayed, but runs, gives a sample more often.
constexpr Duration kMinStallDuration = 60ms;
// In units of Options::max_slow_time.
constexpr int kBurstGapFactor = 3;      // A longer time without a slow sample ends a burst.
constexpr int kPersistenceFactor = 10;  // An outlier that is still slow after this is no burst.
constexpr int kMaxEvidenceFactor = 8;

}  // namespace

void OutlierDetector::RecordDelay(ServerId server_id, Duration delay, bool is_excused) {
  Peer& peer = peers_[server_id];
  peer.pending_delay = std::max(peer.pending_delay.value_or(0s), delay);
  peer.is_excused = is_excused && !peer.is_outlier;
}

void OutlierDetector::RecordOutage(ServerId server_id, Duration duration, bool is_excused) {
  Peer& peer = peers_[server_id];
  peer.is_in_outage = true;
  if (is_excused && !peer.is_outlier) return;
  AddSlowTime(server_id, peer, duration, /*is_stall=*/true);
  peer.counted_outage += duration;
}

void OutlierDetector::Evaluate(MonotonicTime now, Duration normal_delay) {
  burst_peak_.ApplyDecay(now - std::exchange(evaluation_time_, now), kMaxBurstDecayTime,
                         peers_.size());
  absl::InlinedVector<Duration, 64> peaks;
  for (auto& [server_id, peer] : peers_) {
    if (peer.pending_delay) {
      const double decay = std::exp((peer.evaluation_time.value_or(now) - now) / kPeakDecayTime);
      peer.peak_delay = std::max(*peer.pending_delay,
                                 std::chrono::duration_cast<Duration>(peer.peak_delay * decay));
    }
    if (!std::exchange(peer.is_in_outage, false)) peaks.push_back(peer.peak_delay);
  }
  if (peaks.empty()) return;
  // The lower median, because half of a server's peers may be in one slow location.
  auto* median = peaks.begin() + (peaks.size() - 1) / 2;
  std::nth_element(peaks.begin(), median, peaks.end());
  const Duration slow_delay =
      std::max({options_.min_slow_delay, normal_delay, kSlowDelayPerMedianPeak * *median});
  for (auto& [server_id, peer] : peers_) {
    const std::optional<Duration> delay = std::exchange(peer.pending_delay, std::nullopt);
    if (!delay) continue;
    const Duration elapsed = now - std::exchange(peer.evaluation_time, now).value_or(now);
    const bool has_full_weight = *delay >= kFullWeightFactor * slow_delay;
    if (!std::exchange(peer.had_full_weight, has_full_weight) && has_full_weight &&
        options_.samples_running_operation) {
      AddSlowTime(server_id, peer, slow_delay, /*is_stall=*/false);
    }
    const bool was_slow = std::exchange(peer.was_slow, *delay > slow_delay);
    if (peer.is_excused || *delay <= slow_delay) {
      ChangeBucketLevel(peer, -elapsed / options_.leak_divisor);
      continue;
    }
    const double weight = std::min(1.0, *delay / (kFullWeightFactor * slow_delay));
    const Duration slow_time = std::min(elapsed, *delay) - std::exchange(peer.counted_outage, {});
    // A stall of any length gives one slow sample, and a delay gives them in a row.
    AddSlowTime(server_id, peer,
                std::chrono::duration_cast<Duration>(weight * std::max<Duration>(slow_time, 0s)),
                /*is_stall=*/!was_slow || elapsed >= kMinStallDuration);
  }
}

void OutlierDetector::AddSlowTime(ServerId server_id, Peer& peer, Duration duration,
                                  bool is_stall) {
  const Duration limit = options_.max_slow_time;
  const MonotonicTime now = evaluation_time_;
  if (now > std::exchange(peer.last_slow_time, now) + kBurstGapFactor * limit) {
    peer.burst_slow_time = peer.counted_outage = {};
  }
  peer.burst_slow_time += duration;
  if (!peer.is_outlier) peer.last_normal_time = now;
  if (now > peer.last_normal_time + kPersistenceFactor * limit) {
    burst_peak_.RemovePeer(server_id);
  } else {
    burst_peak_.RecordDelay(server_id, peer.burst_slow_time);
  }
  const std::chrono::duration<double> required_slow_time =
      std::clamp(2 * burst_peak_.GetDelay(), limit, kMaxEvidenceFactor * limit);
  const double weight = (is_stall ? stall_weight_ : 1) * (limit / required_slow_time);
  ChangeBucketLevel(peer, std::chrono::round<Duration>(duration * weight));
}

void OutlierDetector::ChangeBucketLevel(Peer& peer, Duration change) const {
  const Duration limit = options_.max_slow_time;
  peer.slow_time = std::clamp<Duration>(peer.slow_time + change, 0s, limit * 3 / 2);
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
