// The time by which a table's rolling ranges expire. It follows a monotonic clock, so that no jump
// of the wall clocks drops a range. See journal/decisions/expiry-clocks.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/units.h"

namespace nyala::master {

// Wall times are in microseconds since the Unix epoch.
class ExpiryClock {
 public:
  // Failovers and restarts of the masters leave such lags. A larger one is never reduced.
  static constexpr Duration kMaxRecoveredLag = 1h;
  // A lag shrinks by at most the elapsed time divided by this.
  static constexpr int kRecoveryDivisor = 8;

  ExpiryClock(int64_t wall_time, MonotonicTime now) : time_(wall_time), update_time_(now) {}

  int64_t time() const { return time_; }

  // `wall_time` is ClusterTime::reached.
  void Advance(int64_t wall_time, MonotonicTime now) {
    const int64_t elapsed_micros = (now - update_time_) / 1us;
    update_time_ += elapsed_micros * 1us;
    time_ += elapsed_micros;
    if (HasPermanentLag(wall_time)) return;
    time_ += std::clamp<int64_t>(wall_time - time_, 0, elapsed_micros / kRecoveryDivisor);
  }

  bool HasPermanentLag(int64_t wall_time) const {
    return wall_time - time_ > kMaxRecoveredLag / 1us;
  }

 private:
  int64_t time_;
  MonotonicTime update_time_;
};

}  // namespace nyala::master
