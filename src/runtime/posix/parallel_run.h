// One call of Executor::RunInParallel().
#pragma once

#include <atomic>
#include <cstdint>

#include "absl/functional/function_ref.h"

namespace nyala::posix {

// Threads claim ranges of indexes, so the caller never waits for a thread that has not started.
// Shared, since such a thread may call RunTasks() after the caller has returned.
class ParallelRun {
 public:
  ParallelRun(uint32_t task_count, uint32_t thread_count, absl::FunctionRef<void(size_t)> task);

  // Returns when no index is left to claim. Thread-safe.
  void RunTasks();

  // Returns when every task has ended. Follows RunTasks().
  void WaitForTasks() const;

 private:
  const absl::FunctionRef<void(size_t)> task_;
  const uint32_t task_count_;
  const uint32_t tasks_per_claim_;
  std::atomic<uint32_t> next_index_ = 0;
  std::atomic<uint32_t> unfinished_count_;
};

}  // namespace nyala::posix
