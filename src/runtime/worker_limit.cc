#include "runtime/worker_limit.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

// The group may raise the foreground's latency by this factor, plus this delay.
constexpr double kToleratedLatencyFactor = 1.25;
constexpr Duration kToleratedDelay = 1ms;
// In each period, the limit changes by this exponent times the relative distance from the target.
constexpr double kGain = 0.2;
constexpr double kMaxRelativeExcess = 2;
constexpr int64_t kAveragedPeriodCount = 256;
constexpr Duration kIdleTimeout = 1s;

void AddSample(Duration sample, Duration& mean, int64_t& sample_count) {
  sample_count = std::min(sample_count + 1, kAveragedPeriodCount);
  mean += (sample - mean) / sample_count;
}

}  // namespace

void WorkerLimit::RecordPeriod(const Period& period) {
  const bool was_running = period.peak_running_count > 0;
  if (period.foreground_latency) UpdateBaseLatency(*period.foreground_latency, was_running);
  if (!was_running && !period.has_queued_work) {
    idle_duration_ += period.duration;
    if (idle_duration_ >= kIdleTimeout) limit_ = initial_limit_;
    return;
  }
  idle_duration_ = {};
  if (!period.foreground_latency) {
    limit_ *= 2;
  } else if (was_running) {
    const Seconds target = base_latency_ * kToleratedLatencyFactor + kToleratedDelay;
    const double excess = std::min(*period.foreground_latency / target - 1, kMaxRelativeExcess);
    // Lowering the unused part of the limit would have no effect.
    if (excess > 0) limit_ = std::min<double>(limit_, period.peak_running_count + 1);
    limit_ *= std::exp(-kGain * excess);
  }
  limit_ = std::clamp(limit_, min_limit_, kMaxLimit);
}

void WorkerLimit::UpdateBaseLatency(Duration latency, bool was_running) {
  AddSample(latency, mean_latency_, sample_count_);
  if (was_running) {
    // The foreground's load may have fallen since the group was last idle.
    base_latency_ = std::min(base_latency_, mean_latency_);
  } else {
    AddSample(latency, base_latency_, base_sample_count_);
  }
}

}  // namespace nyala
