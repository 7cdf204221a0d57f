#include "master/paced_task_queue.h"

namespace nyala::master {
namespace {

constexpr Duration kMaxTimePerIteration = 2ms;
constexpr Duration kMaxOverdueTimePerIteration = 100ms;

}  // namespace

void PacedTaskQueue::AddTask(Task task) {
  if (tasks_.empty()) {
    backlog_start_time_ = runtime_.clock.GetMonotonicTime();
    runtime_.executor.RunAfterIo([this] { RunTasks(); });
  }
  tasks_.push_back(std::move(task));
}

void PacedTaskQueue::RunTasks() {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  const bool is_overdue = now - backlog_start_time_ > max_paced_duration_;
  const MonotonicTime deadline =
      now + (is_overdue ? kMaxOverdueTimePerIteration : kMaxTimePerIteration);
  do {
    tasks_.front()();
    tasks_.pop_front();
  } while (!tasks_.empty() && runtime_.clock.GetMonotonicTime() < deadline);
  if (!tasks_.empty()) runtime_.executor.RunAfterIo([this] { RunTasks(); });
}

}  // namespace nyala::master
