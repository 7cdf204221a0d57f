// Notices that this process may have been suspended: its monotonic clock has skipped time, or its
// wall clock has jumped against that.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/runtime.h"

namespace nyala::replication {

class SuspensionDetector {
 public:
  // By then the server's peers have replaced it as a leader anyway.
  static constexpr Duration kMinGap = 3s;

  // Returns the gap since the last call, if it is at least kMinGap. Calls must be more frequent.
  std::optional<Duration> CheckClock(const Clock& clock) {
    const MonotonicTime now = clock.GetMonotonicTime();
    const Duration wall_offset = Duration(clock.GetWallTimeNanos()) - now.time_since_epoch();
    const Duration jump = std::chrono::abs(wall_offset - std::exchange(wall_offset_, wall_offset));
    const std::optional<MonotonicTime> last_time = std::exchange(last_time_, now);
    const Duration gap = last_time ? std::max(now - *last_time, jump) : Duration();
    return gap >= kMinGap ? std::optional(gap) : std::nullopt;
  }

 private:
  std::optional<MonotonicTime> last_time_;
  Duration wall_offset_{};
};

}  // namespace nyala::replication
