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
// number, and by another round once it has changed.
class OverloadDetector {
 public:
  bool IsOverloaded(MonotonicTime now) const { return now < end_time_; }

  // A write with `timeout` has run out of time in the queue.
  void StartOverload(Duration timeout, MonotonicTime now) {
    max_timeout_ = IsOverloaded(now) ? std::max(max_timeout_, timeout) : timeout;
    max_end_time_ = now + kMaxTimeoutCount * timeout;
  }

  // Timeouts that a caller derives from a deadline differ a little, and count as equal.
  bool CoversTimeout(Duration timeout) const { return timeout - timeout / 4 <= max_timeout_; }

  // Follows StartOverload(), or a true result of RecordPendingCount().
  void RecordRejections(MonotonicTime now) {
    end_time_ = std::min(now + kLifetime, max_end_time_);
    period_end_time_ = now + kPeriod;
    peak_count_ = max_peak_count_ = 0;
    baseline_count_.reset();
  }

  // Returns whether the delayed writes should be rejected now.
  bool RecordPendingCount(size_t pending_count, MonotonicTime now) {
    if (!IsOverloaded(now)) return false;
    peak_count_ = std::max(peak_count_, pending_count);
    const size_t tolerance = kMinTolerance + baseline_count_.value_or(0) / kToleranceDivisor;
    if (baseline_count_ && peak_count_ > *baseline_count_ + tolerance) return true;
    if (now < period_end_time_) return false;
    period_end_time_ = now + kPeriod;
    const size_t peak_count = std::exchange(peak_count_, 0);
    if (!baseline_count_) baseline_count_ = peak_count;
    max_peak_count_ = std::max(max_peak_count_, peak_count);
    return peak_count + tolerance < max_peak_count_;
  }

 private:
  // A closed loop replaces its finished writes within this time.
  static constexpr Duration kPeriod = 200ms;
  static constexpr size_t kMinTolerance = 2;
  static constexpr size_t kToleranceDivisor = 8;
  static constexpr Duration kLifetime = 2s;  // After the last rejection.
  // Callers that pause after an error look like an open loop for as long as they get errors.
  static constexpr int kMaxTimeoutCount = 8;

  Duration max_timeout_{};
  MonotonicTime end_time_ = MonotonicTime::min();
  MonotonicTime max_end_time_;
  MonotonicTime period_end_time_;
  size_t peak_count_ = 0;                 // In the current period.
  std::optional<size_t> baseline_count_;  // The peak of the first period after the rejections.
  // Of all periods since then. An overload may end after a rise that was within the tolerance.
  size_t max_peak_count_ = 0;
};

}  // namespace nyala::client
