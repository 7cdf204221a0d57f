// Gives the log priority on a saturated disk. See journal/decisions/log-priority.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "runtime/byte_rate_limiter.h"

namespace nyala {

// A disk that has become slower than its load queues all requests alike, and a sync that waits
// longer then has more bytes to write. So the rate of deferrable transfers falls with the square of
// the queueing delay: the recent duration of log syncs beyond the shortest one. Unlike the base of
// InterferenceEstimator, that minimum does not rise with the load of the disk's other users.
class QueueingDelayLimiter {
 public:
  // Returns the time at which a transfer of `byte_count` bytes may start.
  MonotonicTime Reserve(uint64_t byte_count, MonotonicTime now);

  void RecordLogSyncStart(MonotonicTime now) { sync_start_time_ = now; }
  void RecordLogSync(Duration duration, uint64_t byte_count, MonotonicTime now);

  // Multiplies the rate by `factor`, which is at least 1.
  void SetUrgencyFactor(double factor) { urgency_factor_ = factor; }

  // Includes the sync that is running.
  Duration GetQueueingDelay(MonotonicTime now) const;

  double GetBytesPerSecond(MonotonicTime now) const;

 private:
  // Returns the moving average of the delay if a sync of `duration` ends at `now`.
  double ComputeDelaySeconds(Duration duration, MonotonicTime now) const;
  double GetLogBytesPerSecond(MonotonicTime now) const;

  ByteRateLimiter limiter_{0};
  double urgency_factor_ = 1;
  std::optional<MonotonicTime> sync_start_time_;
  MonotonicTime sync_time_;  // The end of the last sync.
  // Moving averages, as of `sync_time_`.
  double delay_seconds_ = 0;
  double log_bytes_per_second_ = 0;
  // The shortest syncs of the current period and of the one before.
  Duration min_duration_ = Duration::max();
  Duration previous_min_duration_ = Duration::max();
  MonotonicTime period_end_time_;
};

}  // namespace nyala
