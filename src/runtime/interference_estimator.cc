#include "runtime/interference_estimator.h"

#include <algorithm>
#include <utility>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kToleratedLatencyFactor = 1.25;
constexpr int kAveragedPeriodCount = 256;

}  // namespace

void InterferenceEstimator::Mean::AddSample(double sample) {
  sample_count = std::min(sample_count + 1, kAveragedPeriodCount);
  seconds += (sample - seconds) / sample_count;
}

void InterferenceEstimator::RecordLatency(Duration latency) {
  const double seconds = Seconds(latency).count();
  latency_sum_ += seconds;
  squared_latency_sum_ += seconds * seconds;
}

std::optional<double> InterferenceEstimator::EndPeriod(bool was_active, Duration tolerated_delay) {
  if (latency_sum_ == 0) return std::nullopt;
  // Each sample is weighted by its duration, as is the number of writes that wait for it.
  const double latency = std::exchange(squared_latency_sum_, 0) / std::exchange(latency_sum_, 0);
  overall_.AddSample(latency);
  if (was_active) {
    // The foreground's load may have fallen since the activity was last idle.
    base_.seconds = std::min(base_.seconds, overall_.seconds);
  } else {
    base_.AddSample(latency);
  }
  return latency / (base_.seconds * kToleratedLatencyFactor + Seconds(tolerated_delay).count());
}

}  // namespace nyala
