// Finds how many workers a scheduling group can keep busy without delaying the foreground.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "runtime/interference_estimator.h"

namespace nyala {

class WorkerLimit {
 public:
  static constexpr Duration kPeriod = 20ms;
  static constexpr double kMaxLimit = 256;

  struct Bounds {
    double min;
    double initial = kMaxLimit;  // A group that has no work returns to it.
    double max = kMaxLimit;
  };

  struct Period {
    Duration duration = kPeriod;
    uint32_t peak_running_count = 0;
    bool has_queued_work = false;
  };

  explicit WorkerLimit(const Bounds& bounds) : bounds_(bounds), limit_(bounds.initial) {}

  void RecordForegroundLatency(Duration latency) { interference_.RecordLatency(latency); }
  void EndPeriod(const Period& period);

  double value() const { return limit_; }

 private:
  Bounds bounds_;
  double limit_;
  Duration idle_duration_{};
  InterferenceEstimator interference_;
};

}  // namespace nyala
