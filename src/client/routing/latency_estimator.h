// Estimates a high percentile of request latency, as TCP does for round trips (RFC 6298).
#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace nyala {

class LatencyEstimator {
 public:
  void AddSample(Duration latency) {
    if (!mean_) {
      mean_ = latency;
      deviation_ = latency / 2;
      return;
    }
    deviation_ += (std::chrono::abs(latency - *mean_) - deviation_) / kDeviationSampleCount;
    *mean_ += (latency - *mean_) / kMeanSampleCount;
  }

  // A latency that few samples exceed. Empty before the first sample.
  std::optional<Duration> GetUpperBound() const {
    if (!mean_) return std::nullopt;
    return *mean_ + std::max(kDeviationFactor * deviation_, *mean_ / 2);
  }

 private:
  static constexpr int kMeanSampleCount = 8;
  static constexpr int kDeviationSampleCount = 8;
  static constexpr int kDeviationFactor = 4;

  std::optional<Duration> mean_;
  Duration deviation_{};
};

}  // namespace nyala
