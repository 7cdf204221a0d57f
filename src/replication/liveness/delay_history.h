// Bounds the timeout that one loop or link inherits from the others. Has no I/O.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/units.h"

namespace nyala::replication {

// Long stalls come with many short ones. So the stalls of other machines predict those of a machine
// that has short ones itself, and say little about a punctual one. See
// journal/decisions/noisy-machines.md.
class DelayHistory {
 public:
  // Multiplies the earlier delays by `decay_factor`.
  void RecordDelay(Duration delay, double decay_factor) {
    peak_delay_ = std::max(delay, std::chrono::duration_cast<Duration>(peak_delay_ * decay_factor));
  }

  Duration LimitTimeout(Duration inherited_timeout) const {
    return std::min(inherited_timeout, kMaxTimeoutPerPeakDelay * peak_delay_);
  }

 private:
  static constexpr int kMaxTimeoutPerPeakDelay = 5;

  Duration peak_delay_{};
};

}  // namespace nyala::replication
