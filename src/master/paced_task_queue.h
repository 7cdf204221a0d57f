// Spreads a burst of work over loop iterations.
#pragma once

#include <deque>

#include "runtime/runtime.h"

namespace nyala::master {

// Runs tasks in order, for about 2 ms of each loop iteration. Running thousands together would
// delay the heartbeats among the masters. It must live as long as the loop runs.
class PacedTaskQueue {
 public:
  // After `max_paced_duration` without being empty, the queue takes 100 ms of each iteration, so
  // that other long tasks cannot starve it.
  explicit PacedTaskQueue(const Runtime& runtime, Duration max_paced_duration = Duration::max())
      : runtime_(runtime), max_paced_duration_(max_paced_duration) {}

  size_t size() const { return tasks_.size(); }
  void AddTask(Task task);

 private:
  void RunTasks();

  const Runtime& runtime_;
  const Duration max_paced_duration_;
  std::deque<Task> tasks_;
  MonotonicTime backlog_start_time_;
};

}  // namespace nyala::master
