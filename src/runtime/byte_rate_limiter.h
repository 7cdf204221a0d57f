// Paces transfers to a byte rate.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace nyala {

class ByteRateLimiter {
 public:
  explicit ByteRateLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  void SetRate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // Returns the time at which a transfer of `byte_count` bytes may start.
  MonotonicTime Reserve(uint64_t byte_count, MonotonicTime now) {
    const MonotonicTime start = std::max(next_free_time_, now - kMaxUnusedTime);
    const std::chrono::duration<double> cost(static_cast<double>(byte_count) /
                                             static_cast<double>(bytes_per_second_));
    next_free_time_ = start + std::chrono::duration_cast<Duration>(cost);
    return std::max(start, now);
  }

 private:
  // Unused budget carries over for this long, which makes up for late timers.
  static constexpr Duration kMaxUnusedTime = 20ms;

  uint64_t bytes_per_second_;
  MonotonicTime next_free_time_;
};

}  // namespace nyala
