// Finds the byte rate at which background work can use a disk or link without delaying the
// foreground. See journal/decisions/disk-pacing.md.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "runtime/byte_rate_limiter.h"
#include "runtime/interference_estimator.h"

namespace nyala {

// A throttled cloud disk is fast until a burst has used up its budget, and then stalls every
// request. So the bytes are spread evenly, and the rate grows slowly and only while it is in use.
class AdaptiveRateLimiter {
 public:
  // Returns the time at which a transfer of `byte_count` bytes may start.
  MonotonicTime Reserve(uint64_t byte_count, MonotonicTime now);

  // Likewise, but only transfers with priority delay this one. It delays all later ones.
  MonotonicTime ReserveWithPriority(uint64_t byte_count, MonotonicTime now);

  void RecordForegroundLatency(Duration latency, MonotonicTime now);

  // The guaranteed rate is a multiple of the rate of these bytes. Without any, there is no limit.
  void RecordForegroundBytes(uint64_t byte_count, MonotonicTime now);

  double bytes_per_second() const { return bytes_per_second_; }

 private:
  static constexpr uint64_t kInitialBytesPerSecond = 64 * kMiB;

  void EndPeriodIfDue(MonotonicTime now);

  double bytes_per_second_ = kInitialBytesPerSecond;
  ByteRateLimiter limiter_{kInitialBytesPerSecond};
  ByteRateLimiter priority_limiter_{kInitialBytesPerSecond};
  InterferenceEstimator interference_;
  double foreground_bytes_per_second_ = 0;
  MonotonicTime foreground_idle_time_ = MonotonicTime::min();

  MonotonicTime period_start_time_;
  uint64_t foreground_bytes_ = 0;
  uint64_t background_bytes_ = 0;
  uint64_t previous_background_bytes_ = 0;  // In the period before.
};

}  // namespace nyala
