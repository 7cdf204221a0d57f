// Decides whether servers may defer a client's writes to their next round. See
// journal/decisions/write-rounds.md.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace nyala::client {

// An application that writes again as soon as it has a result would lose throughput in proportion
// to any added latency. One that usually has no write in progress for longer than a round does not.
class IdleTimeEstimator {
 public:
  // The client's last unresolved write has ended.
  void BeginIdlePeriod(MonotonicTime now) { idle_start_time_ = now; }

  // A write starts while no other one is unresolved.
  void EndIdlePeriod(MonotonicTime now) {
    if (!idle_start_time_) return;
    const Duration idle_time = std::min(now - *idle_start_time_, kMaxSample);
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    mean_idle_time_ += (idle_time - mean_idle_time_) / sample_count_;
    const bool is_mostly_idle = mean_idle_time_ >= kMinMeanIdleTime && idle_time >= kMinIdleTime;
    deferral_end_time_ = is_mostly_idle ? now + kMaxDeferralDuration : now;
  }

  bool AllowsDeferral(MonotonicTime now) const { return now < deferral_end_time_; }

 private:
  static constexpr int kMaxSampleCount = 16;  // The time constant of the mean.
  static constexpr Duration kMinMeanIdleTime = 50ms;
  // A client that has been busy for longer may be limited by its latency.
  static constexpr Duration kMaxDeferralDuration = 150ms;
  static constexpr Duration kMaxSample = 400ms;
  // Of a series of writes after a long pause, only the first one is deferred.
  static constexpr Duration kMinIdleTime = 2ms;

  std::optional<MonotonicTime> idle_start_time_;
  int sample_count_ = 0;
  Duration mean_idle_time_{};
  MonotonicTime deferral_end_time_ = MonotonicTime::min();
};

}  // namespace nyala::client
