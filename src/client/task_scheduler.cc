#include "client/task_scheduler.h"

#include <algorithm>
#include <bit>

#include "nyala/future.h"

namespace nyala::client {

TaskScheduler::TaskScheduler(const Runtime& runtime, const CoreOptions& options)
    : clock_(runtime.clock),
      executor_(runtime.executor),
      options_(options),
      retry_phase_(runtime.random.GenerateUint64()),
      timer_(runtime.executor) {}

MonotonicTime TaskScheduler::ComputeDeadline(Duration timeout) const {
  return GetTime() + std::clamp(timeout, Duration::zero(), kMaxTimeout);
}

Task TaskScheduler::MakeQueueRunner(std::vector<Task>& queue) {
  return [&queue, token = guard_.GetToken()] {
    if (token.IsCancelled()) return;
    for (Task& task : std::exchange(queue, {})) {
      if (!token.IsCancelled()) task();
    }
  };
}

void TaskScheduler::Post(Task task) {
  if (posted_tasks_.empty()) executor_.Post(MakeQueueRunner(posted_tasks_));
  posted_tasks_.push_back(std::move(task));
}

void TaskScheduler::RunAfterIo(Task task) {
  if (after_io_tasks_.empty()) executor_.RunAfterIo(MakeQueueRunner(after_io_tasks_));
  after_io_tasks_.push_back(std::move(task));
}

TaskScheduler::TimerKey TaskScheduler::ScheduleTimer(MonotonicTime deadline, Task task) {
  const TimerKey key(deadline, ++last_timer_number_);
  timers_.emplace(key, std::move(task));
  StartTimer();
  return key;
}

TaskScheduler::TimerKey TaskScheduler::ScheduleTimerAfterIo(MonotonicTime deadline, Task task) {
  return ScheduleTimer(deadline,
                       [this, task = std::move(task)]() mutable { RunAfterIo(std::move(task)); });
}

void TaskScheduler::CancelTimer(TimerKey key) {
  // The task is destroyed after the map has been updated, since its destructor may use the map.
  const auto timer = timers_.extract(key);
}

// Cancelling leaves the executor's timer running, so an operation that ends before its deadline
// costs no system call.
void TaskScheduler::StartTimer() {
  if (timers_.empty()) return;
  const MonotonicTime deadline = timers_.begin()->first.first;
  if (timer_.is_pending() && timer_.deadline() <= deadline) return;
  timer_.Start(deadline, [this] { RunDueTimers(); });
}

void TaskScheduler::RunDueTimers() {
  const MonotonicTime now = GetTime();
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    Task task = std::move(timers_.begin()->second);
    timers_.erase(timers_.begin());
    task();
  }
  StartTimer();
}

Duration TaskScheduler::RecordFailure(RetryState& state) const {
  const MonotonicTime now = GetTime();
  if (!state.first_failure_time) state.first_failure_time = now;
  ++state.failure_count;
  return now - *state.first_failure_time;
}

void TaskScheduler::ScheduleRetry(const RetryState& state, Task task, Duration min_delay) {
  const MonotonicTime now = GetTime();
  const Duration failing_time = now - state.first_failure_time.value_or(now);
  const Duration delay = std::clamp(std::max(failing_time / 10, 2 * min_delay),
                                    options_.min_retry_delay, options_.max_retry_delay);
  const uint64_t step = std::bit_floor(static_cast<uint64_t>(delay.count()) | 1);
  const MonotonicTime earliest = now + std::max(delay / 2, min_delay);
  const uint64_t wait = (retry_phase_ - earliest.time_since_epoch().count()) % step;
  ScheduleTimer(earliest + Duration(wait), std::move(task));
}

}  // namespace nyala::client
