// Decides when the delayed writes of an overloaded table are rejected. See
// journal/decisions/write-throttle.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/units.h"

namespace nyala::client {

// Blocking callers that write again at each result (a closed loop) keep the number of pending
// writes constant. Their queue cannot grow, so rejections would only fail writes that can succeed.
// In an open loop that number rises, and falls once the overload has ended. In both cases the queue
// only delays later writes. So each round of rejections is followed by a measurement of that
// number, and by another round unless it returns to its former value and stays there. After a fall,
// only the writes from before the fall are rejected.
class OverloadDetector {
 public:
  bool IsOverloaded(MonotonicTime now) const { return now < end_time_; }

  // A write with `timeout` has run out of time in the queue.
  void StartOverload(Duration timeout, MonotonicTime now) {
    max_timeout_ = IsOverloaded(now) ? std::max(max_timeout_, timeout) : timeout;
    max_end_time_ = now + kMaxTimeoutCount * timeout;
  }

  // A write waits. Slightly above the capacity, rounds of rejections are many seconds apart.
  void RecordDelay(MonotonicTime now) {
    if (!IsOverloaded(now) || now - rejection_time_ > max_timeout_) return;
    end_time_ = std::min(now + kLifetime, max_end_time_);
  }

  // Timeouts that a caller derives from a deadline differ a little, and count as equal.
  bool CoversTimeout(Duration timeout) const { return timeout - timeout / 4 <= max_timeout_; }

  // Follows StartOverload(), or a result of RecordPendingCount(). `pending_count` includes the
  // `rejected_count` writes.
  void RecordRejections(size_t pending_count, size_t rejected_count, MonotonicTime now) {
    end_time_ = std::min(now + kLifetime, max_end_time_);
    rejection_time_ = now;
    period_end_time_ = now + kPeriod;
    min_baseline_count_ = pending_count - rejected_count / kToleranceDivisor;
    min_overloaded_count_ = (pending_count - rejected_count) / 2;
    peak_count_ = 0;
    baseline_count_.reset();
    max_count_ = pending_count;
  }

  // Whether so few writes are pending that a delay is a stall at a low load, and not an excess.
  bool HasDrained(size_t pending_count) const { return pending_count < min_overloaded_count_; }

  // If delayed writes should be rejected now, returns the latest time at which those have arrived.
  std::optional<MonotonicTime> RecordPendingCount(size_t pending_count, MonotonicTime now) {
    if (!IsOverloaded(now)) return std::nullopt;
    peak_count_ = std::max(peak_count_, pending_count);
    if (pending_count > max_count_) {
      max_count_ = pending_count;
      max_count_time_ = now;
    }
    const size_t tolerance = baseline_count_.value_or(0) / kToleranceDivisor;
    if (baseline_count_ && peak_count_ > *baseline_count_ + tolerance) return now;
    if (now < period_end_time_) return std::nullopt;
    period_end_time_ = now + kPeriod;
    const size_t peak_count = std::exchange(peak_count_, 0);
    if (!baseline_count_) baseline_count_ = peak_count;
    if (*baseline_count_ < min_baseline_count_) return now;
    if (peak_count + tolerance + kMinFallTolerance < max_count_) return max_count_time_;
    return std::nullopt;
  }

 private:
  // A closed loop replaces its finished writes within this time.
  static constexpr Duration kPeriod = 200ms;
  static constexpr size_t kMinFallTolerance = 2;
  static constexpr size_t kToleranceDivisor = 8;
  static constexpr Duration kLifetime = 2s;  // After the last rejection or delay.
  // Callers that pause after an error look like an open loop for as long as they get errors.
  static constexpr int kMaxTimeoutCount = 8;

  Duration max_timeout_{};
  MonotonicTime end_time_ = MonotonicTime::min();
  MonotonicTime max_end_time_;
  MonotonicTime rejection_time_;
  MonotonicTime period_end_time_;
  size_t peak_count_ = 0;                 // In the current period.
  std::optional<size_t> baseline_count_;  // The peak of the first period after the rejections.
  size_t min_baseline_count_ = 0;         // Below it, the rejected writes were not replaced.
  size_t min_overloaded_count_ = 0;
  // From the rejections on. An overload may end after a rise that was within the tolerance.
  size_t max_count_ = 0;
  MonotonicTime max_count_time_ = MonotonicTime::min();  // When `max_count_` last rose.
};

}  // namespace nyala::client
