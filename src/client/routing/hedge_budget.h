// Bounds the load that hedged requests add, so that they do not amplify an overload.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace nyala::client {

// A token bucket that requests fill. Its lower half is reserved for silent servers, and also fills
// with time, so that a client whose requests all wait for one server can still leave it.
class HedgeBudget {
 public:
  static constexpr double kHedgesPerRequest = 0.05;
  static constexpr double kReservedTokens = 8;
  static constexpr double kReservedTokensPerSecond = 10;

  void RecordRequest(uint64_t byte_count) {
    tokens_ = std::min(tokens_ + kHedgesPerRequest * GetCost(byte_count), 2 * kReservedTokens);
  }

  // A large hedge may leave the bucket in debt. `now` never decreases.
  bool TryAcquire(uint64_t byte_count, bool is_server_silent, MonotonicTime now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
    tokens_ = std::max(
        tokens_, std::min(tokens_ + kReservedTokensPerSecond * elapsed.count(), kReservedTokens));
    if (tokens_ < 1 + (is_server_silent ? 0 : kReservedTokens)) return false;
    tokens_ -= GetCost(byte_count);
    return true;
  }

 private:
  static constexpr double kBytesPerToken = 512 * kKiB;

  static double GetCost(uint64_t byte_count) {
    return 1 + static_cast<double>(byte_count) / kBytesPerToken;
  }

  double tokens_ = kReservedTokens + 1;  // A client with few requests has earned none.
  MonotonicTime refill_time_;
};

}  // namespace nyala::client
