// Runs the reads and writes of copies. See journal/decisions/repair-latency.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/units.h"
#include "runtime/runtime.h"
#include "runtime/scheduler.h"

namespace nyala::replication {

// Such work mostly waits for the disk or for its byte rate, which already follows the latency of
// log syncs. The scheduler counts those waits as work, and would leave all copies less than one
// request in flight. So this raises its lower bound while chunks are quick and the loop has time.
class CopyWorkers {
 public:
  explicit CopyWorkers(const Runtime& runtime) : runtime_(runtime) {}

  // Like ComputeOnWorker().
  template <typename Work, typename Callback>
  void RunChunk(Work work, Callback on_done) {
    ComputeOnWorker(
        runtime_.scheduler, SchedulingGroup::kRepair,
        [&clock = runtime_.clock, work = std::move(work)]() mutable {
          const MonotonicTime start_time = clock.GetMonotonicTime();
          auto result = work();
          return std::pair(std::move(result), clock.GetMonotonicTime() - start_time);
        },
        [this, on_done = std::move(on_done)](auto timed_result) mutable {
          RecordChunk(timed_result.second);
          on_done(std::move(timed_result.first));
        });
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kMaxWorkerCount = 4;
  static constexpr double kIdlePercentPerWorker = 8;
  // A log sync may have to wait for all chunks in flight.
  static constexpr Seconds kMaxQueueDuration = 100ms;
  static constexpr double kPeakDecayPerChunk = 0.8;

  void RecordChunk(Duration duration) {
    peak_duration_ = std::max<Seconds>(
        {duration, kPeakDecayPerChunk * peak_duration_, kMaxQueueDuration / kMaxWorkerCount});
    const double idle_percent = 100 - runtime_.executor.GetBusyPercent();
    runtime_.scheduler.SetMinWorkerLimit(
        SchedulingGroup::kRepair, std::min(kMaxQueueDuration / peak_duration_,
                                           std::max(idle_percent / kIdlePercentPerWorker, 1.0)));
  }

  const Runtime& runtime_;
  Seconds peak_duration_ = 4 * kMaxQueueDuration;
};

}  // namespace nyala::replication
