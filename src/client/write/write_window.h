// The number of bytes that a Writer may have pending. See journal/decisions/overload.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace nyala::client {

// The window is what the cluster has completed within the last `target_latency`, so the writes in
// it take about that long at any throughput. Below saturation it doubles with each round trip.
class WriteWindow {
 public:
  // Added to the window unless writes are slow: those of many writers together are a long queue.
  static constexpr uint64_t kBurstBytes = 1 * kMiB;

  struct Result {
    uint64_t completed_bytes = 0;  // 0 if the write has failed or timed out.
    Duration latency{};
    Duration timeout = Duration::max();
  };

  WriteWindow(uint64_t max_bytes, Duration target_latency)
      : max_bytes_(max_bytes), target_latency_(target_latency) {}

  uint64_t GetSizeBytes() const {
    return std::min(max_bytes_,
                    (is_slow_ ? 0 : kBurstBytes) + static_cast<uint64_t>(recent_bytes_));
  }

  // `now` never decreases.
  void RecordResult(const Result& result, MonotonicTime now) {
    const std::chrono::duration<double> target_latency =
        std::max(std::min(target_latency_, result.timeout / kTimeoutDivisor), Duration(1));
    recent_bytes_ *= std::exp((std::exchange(decay_time_, now) - now) / target_latency);
    // Pipelined writes often complete together, so a late one counts only with the part of it that
    // was served within `target_latency`. Otherwise the window would never shrink.
    recent_bytes_ += static_cast<double>(result.completed_bytes) /
                     std::max(result.latency / target_latency, 1.0);
    // A timeout may be that of one unavailable tablet, which must not block the others.
    if (result.completed_bytes > 0) is_slow_ = result.latency > kSlowFactor * target_latency;
  }

 private:
  // The slowest tablet of a write takes several times the mean latency.
  static constexpr int kTimeoutDivisor = 8;
  static constexpr int kSlowFactor = 2;

  const uint64_t max_bytes_;
  const Duration target_latency_;
  double recent_bytes_ = 0;  // Completed, with exponential decay up to `decay_time_`.
  MonotonicTime decay_time_;
  bool is_slow_ = false;  // Of the last completed write.
};

}  // namespace nyala::client
