#include "runtime/queueing_delay_limiter.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

// The rate at a queueing delay of `kReferenceDelay`, beyond the guaranteed one.
constexpr double kReferenceBytesPerSecond = 128 * kMiB;
constexpr Seconds kReferenceDelay = 10ms;
constexpr Seconds kMinDelay = 100us;
// Repairs must end even while the log alone, or another user, saturates the disk.
constexpr double kMinGuaranteedBytesPerSecond = 16 * kMiB;
constexpr double kGuaranteedBytesPerLogByte = 0.25;
constexpr Seconds kDelayAveragingTime = 200ms;
constexpr Seconds kLogRateAveragingTime = 1s;
constexpr Duration kMinDurationPeriod = 60s;

}  // namespace

MonotonicTime QueueingDelayLimiter::Reserve(uint64_t byte_count, MonotonicTime now) {
  limiter_.SetRate(static_cast<uint64_t>(GetBytesPerSecond(now)));
  return limiter_.Reserve(byte_count, now);
}

void QueueingDelayLimiter::RecordLogSync(Duration duration, uint64_t byte_count,
                                         MonotonicTime now) {
  if (now >= period_end_time_) {
    previous_min_duration_ = std::exchange(min_duration_, Duration::max());
    period_end_time_ = now + kMinDurationPeriod;
  }
  min_duration_ = std::min(min_duration_, duration);
  delay_seconds_ = ComputeDelaySeconds(duration, now);
  log_bytes_per_second_ =
      GetLogBytesPerSecond(now) + static_cast<double>(byte_count) / kLogRateAveragingTime.count();
  sync_time_ = now;
  sync_start_time_.reset();
}

// Each sync counts for as long as it ran, and an idle log has no delay.
double QueueingDelayLimiter::ComputeDelaySeconds(Duration duration, MonotonicTime now) const {
  const Seconds delay = duration - std::min({duration, min_duration_, previous_min_duration_});
  return delay_seconds_ * std::exp((sync_time_ - now) / kDelayAveragingTime) -
         delay.count() * std::expm1(-duration / kDelayAveragingTime);
}

double QueueingDelayLimiter::GetLogBytesPerSecond(MonotonicTime now) const {
  return log_bytes_per_second_ * std::exp((sync_time_ - now) / kLogRateAveragingTime);
}

Duration QueueingDelayLimiter::GetQueueingDelay(MonotonicTime now) const {
  // The running sync may yet take as long as the earlier ones.
  const double seconds = sync_start_time_
                             ? std::max(ComputeDelaySeconds({}, *sync_start_time_),
                                        ComputeDelaySeconds(now - *sync_start_time_, now))
                             : ComputeDelaySeconds({}, now);
  return std::chrono::duration_cast<Duration>(Seconds(seconds));
}

double QueueingDelayLimiter::GetBytesPerSecond(MonotonicTime now) const {
  const double ratio = kReferenceDelay / std::max<Seconds>(GetQueueingDelay(now), kMinDelay);
  const double guaranteed_rate = std::max(kMinGuaranteedBytesPerSecond,
                                          kGuaranteedBytesPerLogByte * GetLogBytesPerSecond(now));
  return urgency_factor_ * (guaranteed_rate + kReferenceBytesPerSecond * ratio * ratio);
}

}  // namespace nyala
