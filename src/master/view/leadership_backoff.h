// When a server that has failed or was degraded may be given leaderships again.
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace nyala::master {

// The delay doubles each time that the server fails soon after a delay has ended. So a server that
// flaps, or that is slow only while it leads, disturbs its tablets ever more rarely.
class LeadershipBackoff {
 public:
  void SetHealthy(bool is_healthy, Duration now, Duration base_delay) {
    if (is_healthy == end_time_.has_value()) return;
    const Duration delay = base_delay * (1 << exponent_);
    if (is_healthy) {
      end_time_ = now + delay;
      return;
    }
    if (!has_failed_ || now >= *end_time_ + kStableDelayCount * delay) {
      exponent_ = 0;
    } else if (now >= *end_time_) {
      exponent_ = std::min(exponent_ + 1, kMaxExponent);
    }
    has_failed_ = true;
    end_time_.reset();
  }

  bool HasEnded(Duration now) const { return end_time_ && now >= *end_time_; }

 private:
  static constexpr int kMaxExponent = 7;
  // A server that stays healthy for this many times its delay starts over.
  static constexpr int kStableDelayCount = 10;

  std::optional<Duration> end_time_;  // Empty while the server is not healthy.
  int exponent_ = 0;
  bool has_failed_ = false;
};

}  // namespace nyala::master
