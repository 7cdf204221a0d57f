#include "runtime/executor.h"

namespace nyala {

void Timer::Start(MonotonicTime deadline, Task task) {
  Cancel();
  deadline_ = deadline;
  timer_id_ = executor_.ScheduleTimer(deadline, [this, task = std::move(task)]() mutable {
    timer_id_ = TimerId();
    task();
  });
}

void Timer::Cancel() {
  if (timer_id_) executor_.CancelTimer(std::exchange(timer_id_, TimerId()));
}

}  // namespace nyala
