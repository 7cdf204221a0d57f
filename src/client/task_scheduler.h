// The core's deferred tasks, timers and retry delays.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/callback_guard.h"
#include "client/core_options.h"
#include "runtime/runtime.h"

namespace nyala::client {

// How long something has been failing.
struct RetryState {
  std::optional<MonotonicTime> first_failure_time;
  uint32_t failure_count = 0;
};

// Owns every pending task, so that a core can be destroyed while its executor keeps running.
class TaskScheduler {
 public:
  using TimerKey = std::pair<MonotonicTime, uint64_t>;

  TaskScheduler(const Runtime& runtime, const CoreOptions& options);

  MonotonicTime GetTime() const { return clock_.GetMonotonicTime(); }
  MonotonicTime ComputeDeadline(Duration timeout) const;

  // See Executor.
  void Post(Task task);
  void RunAfterIo(Task task);
  TimerKey ScheduleTimer(MonotonicTime deadline, Task task);
  void CancelTimer(TimerKey key);

  // Responses that arrived while this process was paused or busy are read before `task` runs. So
  // it may still run if it is cancelled after `deadline`.
  TimerKey ScheduleTimerAfterIo(MonotonicTime deadline, Task task);

  // Counts a failure, and returns the time since the first.
  Duration RecordFailure(RetryState& state) const;

  // Runs `task` after the retry delay of `state`, and after at least `min_delay`. Delays end on a
  // grid whose phase is random per client: the retries of one client share requests, and those of
  // different clients are spread out.
  void ScheduleRetry(const RetryState& state, Task task, Duration min_delay = {});

 private:
  Task MakeQueueRunner(std::vector<Task>& queue);
  void StartTimer();
  void RunDueTimers();

  const Clock& clock_;
  Executor& executor_;
  const CoreOptions& options_;
  const uint64_t retry_phase_;
  CallbackGuard guard_;
  std::vector<Task> posted_tasks_;
  std::vector<Task> after_io_tasks_;
  absl::btree_map<TimerKey, Task> timers_;
  uint64_t last_timer_number_ = 0;
  Timer timer_;
};

}  // namespace nyala::client
