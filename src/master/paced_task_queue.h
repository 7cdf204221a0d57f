// Spreads a burst of work over loop iterations.
#pragma once

#include <deque>

#include "runtime/runtime.h"

namespace nyala::master {

// Runs tasks in order, for about 2 ms of each loop iteration. Running thousands together would
// delay the heartbeats among the masters. It must live as long as the loop runs.
class PacedTaskQueue {
 public:
  explicit PacedTaskQueue(const Runtime& runtime) : runtime_(runtime) {}

  size_t size() const { return tasks_.size(); }
  void AddTask(Task task);

 private:
  void RunTasks();

  const Runtime& runtime_;
  std::deque<Task> tasks_;
};

}  // namespace nyala::master
