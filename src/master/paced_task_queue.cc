#include "master/paced_task_queue.h"

namespace nyala::master {
namespace {

constexpr Duration kMaxTimePerIteration = 2ms;

}  // namespace

void PacedTaskQueue::AddTask(Task task) {
  if (tasks_.empty()) runtime_.executor.RunAfterIo([this] { RunTasks(); });
  tasks_.push_back(std::move(task));
}

void PacedTaskQueue::RunTasks() {
  const MonotonicTime deadline = runtime_.clock.GetMonotonicTime() + kMaxTimePerIteration;
  do {
    tasks_.front()();
    tasks_.pop_front();
  } while (!tasks_.empty() && runtime_.clock.GetMonotonicTime() < deadline);
  if (!tasks_.empty()) runtime_.executor.RunAfterIo([this] { RunTasks(); });
}

}  // namespace nyala::master
