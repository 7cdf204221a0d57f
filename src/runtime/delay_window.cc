#include "runtime/delay_window.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kMaxBytes = 64 * kMiB;
// Each round makes this share of the change that would bring the round trip to the target.
constexpr double kGain = 0.25;
constexpr uint32_t kSamplesPerRound = 4;
// Each round adds the geometric mean of this and the window. So a smaller window tolerates a longer
// queue, which evens out the transfers that share a link.
constexpr double kIncrementScaleBytes = 256;
constexpr uint64_t kMinIncrementDivisor = 11;
constexpr Duration kMinProbeDuration = 40ms;
constexpr int kRoundTripsPerProbe = 4;
constexpr int kRoundTripsPerProbeInterval = 32;

}  // namespace

Duration DelayWindow::GetPacingInterval(uint64_t byte_count) const {
  if (probe_ || is_slow_start_) return {};
  // A pause of either process lengthens one round arbitrarily.
  const Duration round_trip = std::min(last_round_trip_, 4 * (GetBase() + max_target_delay_));
  return std::chrono::duration_cast<Duration>(round_trip * 0.8 * static_cast<double>(byte_count) /
                                              static_cast<double>(byte_count_));
}

void DelayWindow::RecordRoundTrip(MonotonicTime send_time) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const Duration round_trip = std::max<Duration>(now - send_time, 1us);
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  if (send_time < round_.start_time) return;
  round_.min_round_trip = std::min(round_.min_round_trip, round_trip);
  // One short round trip already shows that there is no queue.
  const bool may_double = is_slow_start_ && round_trip < min_round_trip_ + kMinTargetDelay / 2;
  if (++round_.sample_count < kSamplesPerRound && !may_double) return;

  const Round round = std::exchange(round_, {now});
  if (probe_) return ContinueProbe(round.min_round_trip, now);
  is_slow_start_ = may_double;
  last_round_trip_ = round.min_round_trip;
  Resize(round);
  if (round.was_blocked) blocked_duration_ += round.min_round_trip;
}

// The interval is a power of two seconds, so the probes of a long path coincide with those of short
// ones.
void DelayWindow::StartProbeIfDue() {
  if (probe_ || blocked_duration_ < kMinProbeDuration) return;
  const auto second_count = static_cast<uint32_t>(kRoundTripsPerProbeInterval *
                                                  std::min<Duration>(last_round_trip_, 1s) / 1s);
  const Duration phase = Duration(clock_.GetWallTimeNanos()) %
                         (std::bit_ceil(second_count + (probed_round_trip_ ? 2 : 1)) * 1s);
  const Duration duration =
      std::max(kMinProbeDuration, kRoundTripsPerProbe * std::min(last_round_trip_, 2 * GetBase()));
  if (phase > duration * 3 / 4) return;
  const MonotonicTime now = clock_.GetMonotonicTime();
  probe_ = Probe{now - phase + duration};
  round_ = {now};
  blocked_duration_ = {};
  is_slow_start_ = false;
}

void DelayWindow::ContinueProbe(Duration round_trip, MonotonicTime now) {
  // The first round includes the queue that was still draining, so later ones replace it.
  if (probe_->round_count == 1) probe_->round_trip_sum = {};
  probe_->round_trip_sum += round_trip;
  const Duration mean = probe_->round_trip_sum / std::max(probe_->round_count++, 1);
  if (now < probe_->end_time) return;
  // The base falls faster than it rises. A process may have been paused during the probe.
  probed_round_trip_ = std::min({(probed_round_trip_.value_or(mean) + mean) / 2, mean * 5 / 4,
                                 2 * GetBase() + kMinTargetDelay});
  probe_.reset();
}

void DelayWindow::Resize(const Round& round) {
  // Longer paths have more jitter, which would otherwise count as a queue.
  const Seconds target =
      GetBase() + std::clamp(2 * min_round_trip_, kMinTargetDelay, max_target_delay_);
  const double factor =
      is_slow_start_ ? 2 : std::min(1 + kGain * (target / round.min_round_trip - 1), 2.0);
  const auto increment =
      static_cast<uint64_t>(std::sqrt(kIncrementScaleBytes * static_cast<double>(byte_count_)));
  const uint64_t byte_count = static_cast<uint64_t>(static_cast<double>(byte_count_) * factor) +
                              std::min(increment, byte_count_ / kMinIncrementDivisor);
  if (round.was_blocked || byte_count < byte_count_) {
    byte_count_ = std::clamp(byte_count, kMinBytes, kMaxBytes);
  }
}

}  // namespace nyala
