// Bounds the load that hedged requests add, so that they do not amplify an overload.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace nyala::client {

// A token bucket that requests fill. Its lower half is reserved for stalled requests. That half and
// one more token also fill with time, for a client that sends few requests, or whose requests all
// wait for one server.
class HedgeBudget {
 public:
  static constexpr double kHedgesPerRequest = 0.05;
  static constexpr double kReservedTokens = 8;
  static constexpr double kReservedTokensPerSecond = 10;

  void RecordRequest(uint64_t byte_count) {
    tokens_ = std::min(tokens_ + kHedgesPerRequest * GetCost(1, byte_count), 2 * kReservedTokens);
  }

  // May leave the bucket in debt.
  void RecordHedges(size_t request_count, uint64_t byte_count) {
    tokens_ -= GetCost(std::min(request_count, kMaxChargedRequestCount), byte_count);
  }

  // `now` never decreases.
  bool HasToken(bool is_stalled, MonotonicTime now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
    tokens_ = std::max(tokens_, std::min(tokens_ + kReservedTokensPerSecond * elapsed.count(),
                                         kReservedTokens + 1));
    return tokens_ >= 1 + (is_stalled ? 0 : kReservedTokens);
  }

 private:
  static constexpr double kBytesPerToken = 512 * kKiB;
  // The calls of one request may be hedged at all peers of its server.
  static constexpr size_t kMaxChargedRequestCount = 4;

  static double GetCost(size_t request_count, uint64_t byte_count) {
    return static_cast<double>(request_count) + static_cast<double>(byte_count) / kBytesPerToken;
  }

  double tokens_ = kReservedTokens + 1;
  MonotonicTime refill_time_;
};

}  // namespace nyala::client
