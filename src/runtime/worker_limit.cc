#include "runtime/worker_limit.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

constexpr Duration kToleratedDelay = 1ms;
// In each period, the limit changes by this exponent times the relative distance from the target.
constexpr double kGain = 0.2;
constexpr double kMaxRelativeExcess = 2;
constexpr Duration kIdleTimeout = 1s;

}  // namespace

void WorkerLimit::EndPeriod(const Period& period) {
  const bool was_running = period.peak_running_count > 0;
  const std::optional<double> ratio = interference_.EndPeriod(was_running, kToleratedDelay);
  if (!was_running && !period.has_queued_work) {
    idle_duration_ += period.duration;
    if (idle_duration_ >= kIdleTimeout) limit_ = bounds_.initial;
    return;
  }
  idle_duration_ = {};
  if (!ratio) {
    limit_ *= 2;
  } else if (was_running) {
    const double excess = std::min(*ratio - 1, kMaxRelativeExcess);
    // Lowering the unused part of the limit would have no effect.
    if (excess > 0) limit_ = std::min<double>(limit_, period.peak_running_count + 1);
    limit_ *= std::exp(-kGain * excess);
  }
  limit_ = std::clamp(limit_, bounds_.min, bounds_.max);
}

}  // namespace nyala
