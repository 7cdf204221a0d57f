// Finds how many workers a scheduling group can keep busy without delaying the foreground.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace nyala {

// Compares the foreground's latency while the group works with that while it does not. So a disk
// that is slow, or a loop that is busy, for another reason does not hold the group back.
class WorkerLimit {
 public:
  static constexpr Duration kPeriod = 20ms;
  static constexpr double kMaxLimit = 256;

  // A group that has no work returns to `initial_limit`.
  WorkerLimit(double min_limit, double initial_limit)
      : min_limit_(min_limit), initial_limit_(initial_limit), limit_(initial_limit) {}

  struct Period {
    Duration duration = kPeriod;
    std::optional<Duration> foreground_latency;  // Absent if the foreground was idle.
    uint32_t peak_running_count = 0;
    bool has_queued_work = false;
  };

  void RecordPeriod(const Period& period);

  double value() const { return limit_; }

 private:
  void UpdateBaseLatency(Duration latency, bool was_running);

  double min_limit_;
  double initial_limit_;
  double limit_;
  Duration idle_duration_{};
  Duration base_latency_{};  // The mean while no work of the group ran.
  Duration mean_latency_{};
  int64_t base_sample_count_ = 0;
  int64_t sample_count_ = 0;
};

}  // namespace nyala
