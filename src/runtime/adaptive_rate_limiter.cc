#include "runtime/adaptive_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPeriod = 100ms;
constexpr Duration kForegroundAveragingTime = 1s;
// Flushes and compactions each write about as much as the log, and repairs need a share too.
constexpr double kGuaranteedBytesPerForegroundByte = 3;
constexpr double kMinBytesPerSecond = 8 * kMiB;
// The foreground may wait for a part of one transfer, and at least for this delay.
constexpr double kToleratedBytes = 256 * kKiB;
constexpr Duration kMinToleratedDelay = 1ms;
// In each period, the rate changes by this exponent times the relative distance from the target.
constexpr double kGain = 0.1;
constexpr double kMaxRelativeExcess = 5;
// Below both this share of the limit and this rate, the background is not the cause of a delay.
constexpr double kMinActiveUtilization = 0.25;
constexpr double kMinActiveBytesPerSecond = 16 * kMiB;
constexpr double kMinGrowingUtilization = 0.75;

}  // namespace

MonotonicTime AdaptiveRateLimiter::Reserve(uint64_t byte_count, MonotonicTime now) {
  if (now >= foreground_idle_time_) return now;
  EndPeriodIfDue(now);
  background_bytes_ += byte_count;
  return limiter_.Reserve(byte_count, now);
}

MonotonicTime AdaptiveRateLimiter::ReserveWithPriority(uint64_t byte_count, MonotonicTime now) {
  if (now >= foreground_idle_time_) return now;
  Reserve(byte_count, now);
  return priority_limiter_.Reserve(byte_count, now);
}

void AdaptiveRateLimiter::RecordForegroundLatency(Duration latency, MonotonicTime now) {
  interference_.RecordLatency(latency);
  EndPeriodIfDue(now);
}

void AdaptiveRateLimiter::RecordForegroundBytes(uint64_t byte_count, MonotonicTime now) {
  foreground_bytes_ += byte_count;
  foreground_idle_time_ = now + kForegroundAveragingTime;
}

void AdaptiveRateLimiter::EndPeriodIfDue(MonotonicTime now) {
  if (now - period_start_time_ < kPeriod) return;
  const Seconds duration = now - std::exchange(period_start_time_, now);
  const auto get_rate = [&](uint64_t byte_count) {
    return static_cast<double>(byte_count) / duration.count();
  };
  foreground_bytes_per_second_ +=
      (get_rate(std::exchange(foreground_bytes_, 0)) - foreground_bytes_per_second_) *
      std::min(duration / kForegroundAveragingTime, 1.0);

  // A stall may end in the period after the transfers that caused it.
  const bool was_active =
      get_rate(background_bytes_ + previous_background_bytes_) / 2 >=
      std::min(kMinActiveUtilization * bytes_per_second_, kMinActiveBytesPerSecond);
  const bool may_grow = get_rate(background_bytes_) >= kMinGrowingUtilization * bytes_per_second_;
  previous_background_bytes_ = std::exchange(background_bytes_, 0);
  const auto transfer_duration =
      std::chrono::duration_cast<Duration>(Seconds(kToleratedBytes / bytes_per_second_));
  const std::optional<double> ratio =
      interference_.EndPeriod(was_active, std::max(kMinToleratedDelay, transfer_duration));
  if (ratio && (*ratio > 1 ? was_active : may_grow)) {
    bytes_per_second_ *= std::exp(-kGain * std::min(*ratio - 1, kMaxRelativeExcess));
  }
  bytes_per_second_ =
      std::max(bytes_per_second_, kMinBytesPerSecond + kGuaranteedBytesPerForegroundByte *
                                                           foreground_bytes_per_second_);
  limiter_.SetRate(static_cast<uint64_t>(bytes_per_second_));
  priority_limiter_.SetRate(static_cast<uint64_t>(bytes_per_second_));
}

}  // namespace nyala
