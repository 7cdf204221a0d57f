#include "runtime/delay_window.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kMaxBytes = 64 * kMiB;
// The transfer may lengthen round trips by this delay, or by this fraction of the base.
constexpr Duration kMinTargetDelay = 1ms;
constexpr int kTargetDelayDivisor = 3;
constexpr uint32_t kSamplesPerRound = 4;
// Added in each round, which evens out the windows of the transfers that share a link.
constexpr uint64_t kMaxIncrementBytes = 6 * kKiB;
constexpr uint64_t kIncrementDivisor = 6;
constexpr Duration kMinProbeDuration = 40ms;
constexpr int kRoundTripsPerProbe = 4;
constexpr int kRoundTripsPerProbeInterval = 32;

}  // namespace

void DelayWindow::RecordRoundTrip(MonotonicTime send_time) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const Duration round_trip = std::max<Duration>(now - send_time, 1us);
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  StartProbeIfDue(round_trip, now);
  if (send_time < round_.start_time) return;
  round_.min_round_trip = std::min(round_.min_round_trip, round_trip);
  // One short round trip already shows that there is no queue.
  const bool may_double = is_slow_start_ && round_trip < min_round_trip_ + kMinTargetDelay / 2;
  if (++round_.sample_count < kSamplesPerRound && !may_double) return;

  const Round round = std::exchange(round_, {now});
  if (probe_) return ContinueProbe(round.min_round_trip, now);
  is_slow_start_ = may_double;
  Resize(round);
  if (round.was_blocked) blocked_duration_ += round.min_round_trip;
}

// The interval is a power of two seconds, so the probes of a long path coincide with those of short
// ones.
void DelayWindow::StartProbeIfDue(Duration round_trip, MonotonicTime now) {
  if (probe_ || blocked_duration_ < kMinProbeDuration) return;
  const auto second_count =
      static_cast<uint32_t>(kRoundTripsPerProbeInterval * std::min<Duration>(round_trip, 1s) / 1s);
  const Duration phase =
      Duration(clock_.GetWallTimeNanos()) % (std::bit_ceil(second_count + 1) * 1s);
  const Duration duration =
      std::max(kMinProbeDuration, kRoundTripsPerProbe * std::min(round_trip, 2 * GetBase()));
  if (phase > duration / 2) return;
  probe_ = Probe{now - phase + duration};
  round_ = {now};
  blocked_duration_ = {};
  is_slow_start_ = false;
}

void DelayWindow::ContinueProbe(Duration round_trip, MonotonicTime now) {
  probe_->round_trip_sum += round_trip;
  const Duration mean = probe_->round_trip_sum / ++probe_->round_count;
  if (now < probe_->end_time) return;
  // The base falls faster than it rises. A process may have been paused during the probe.
  probed_round_trip_ = std::min({(probed_round_trip_.value_or(mean) + mean) / 2, mean * 5 / 4,
                                 2 * GetBase() + kMinTargetDelay});
  probe_.reset();
}

void DelayWindow::Resize(const Round& round) {
  const Duration base = GetBase();
  const Seconds target = base + std::max(kMinTargetDelay, base / kTargetDelayDivisor);
  // Half of the change that would bring the round trip to the target.
  const double factor = is_slow_start_ ? 2 : std::min((1 + target / round.min_round_trip) / 2, 2.0);
  const uint64_t byte_count = static_cast<uint64_t>(static_cast<double>(byte_count_) * factor) +
                              std::min(byte_count_ / kIncrementDivisor, kMaxIncrementBytes);
  if (round.was_blocked || byte_count < byte_count_) {
    byte_count_ = std::clamp(byte_count, kMinBytes, kMaxBytes);
  }
}

}  // namespace nyala
