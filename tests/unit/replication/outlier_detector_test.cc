#include "replication/health/outlier_detector.h"

#include <gtest/gtest.h>

#include "absl/functional/function_ref.h"

namespace nyala::replication {
namespace {

// Takes 50 samples of three peers, 40 ms apart. `get_delay` gives those of the first by index.
bool BecomesOutlier(double stall_weight, absl::FunctionRef<Duration(int)> get_delay) {
  OutlierDetector detector({.min_slow_delay = 15ms, .max_slow_time = 100ms, .leak_divisor = 25});
  detector.set_stall_weight(stall_weight);
  for (int index = 0; index < 50; ++index) {
    detector.RecordDelay(ServerId(1), get_delay(index));
    for (const uint64_t id : {2, 3}) detector.RecordDelay(ServerId(id), 0s);
    detector.Evaluate(MonotonicTime() + index * 40ms);
    if (detector.IsOutlier(ServerId(1))) return true;
  }
  return false;
}

TEST(OutlierDetectorTest, StallWeightAppliesToShortStallsButNotToALastingDelay) {
  const auto get_stall = [](int index) -> Duration { return index % 8 == 7 ? 40ms : 0ms; };
  EXPECT_TRUE(BecomesOutlier(1, get_stall));
  EXPECT_FALSE(BecomesOutlier(0.2, get_stall));
  EXPECT_TRUE(BecomesOutlier(0.2, [](int index) -> Duration { return index < 45 ? 0ms : 40ms; }));
}

}  // namespace
}  // namespace nyala::replication
