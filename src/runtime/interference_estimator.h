// Measures how much a background activity delays the foreground. See
// journal/decisions/scheduler.md.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace nyala {

// Compares the foreground's latency while the activity runs with that while it does not. So a disk
// that is slow, or a loop that is busy, for another reason does not hold the activity back.
class InterferenceEstimator {
 public:
  void RecordLatency(Duration latency);

  // Returns the period's latency divided by the tolerated one, which is `tolerated_delay` more than
  // 1.25 times the base. Returns nullopt if the period has no sample.
  std::optional<double> EndPeriod(bool was_active, Duration tolerated_delay);

 private:
  struct Mean {
    void AddSample(double sample);

    double seconds = 0;
    int sample_count = 0;
  };

  double latency_sum_ = 0;  // In seconds, over the current period.
  double squared_latency_sum_ = 0;
  Mean base_;  // Of the periods without the activity.
  Mean overall_;
};

}  // namespace nyala
