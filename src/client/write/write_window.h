// The number of bytes that a Writer may have pending. See journal/overload.md.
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
  static constexpr uint64_t kMinBytes = 1 * kMiB;

  WriteWindow(uint64_t max_bytes, Duration target_latency)
      : max_bytes_(max_bytes), target_latency_(std::max(target_latency, Duration(1))) {}

  uint64_t GetSizeBytes() const {
    return std::min(max_bytes_, kMinBytes + static_cast<uint64_t>(recent_bytes_));
  }

  // `now` never decreases. A write that timed out has a `completed_bytes` of 0.
  void RecordResult(uint64_t completed_bytes, MonotonicTime now) {
    recent_bytes_ *= std::exp((std::exchange(decay_time_, now) - now) / target_latency_);
    recent_bytes_ += static_cast<double>(completed_bytes);
  }

 private:
  const uint64_t max_bytes_;
  const std::chrono::duration<double> target_latency_;
  double recent_bytes_ = 0;  // Completed, with exponential decay up to `decay_time_`.
  MonotonicTime decay_time_;
};

}  // namespace nyala::client
