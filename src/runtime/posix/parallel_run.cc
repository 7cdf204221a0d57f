#include "runtime/posix/parallel_run.h"

#include <algorithm>

#include "base/units.h"

namespace nyala::posix {
namespace {

constexpr uint32_t kMaxTasksPerClaim = 4;
constexpr uint32_t kMinClaimsPerThread = 16;
// The last claims usually end sooner than a sleeping thread wakes up.
constexpr Duration kSpinTimeout = 50us;

}  // namespace

ParallelRun::ParallelRun(uint32_t task_count, uint32_t thread_count,
                         absl::FunctionRef<void(size_t)> task)
    : task_(task),
      task_count_(task_count),
      tasks_per_claim_(
          std::clamp(task_count / (thread_count * kMinClaimsPerThread), 1U, kMaxTasksPerClaim)),
      unfinished_count_(task_count) {}

void ParallelRun::RunTasks() {
  uint32_t finished_count = 0;
  while (true) {
    const uint32_t first_index = next_index_.fetch_add(tasks_per_claim_, std::memory_order_relaxed);
    if (first_index >= task_count_) break;
    const uint32_t end_index = std::min(first_index + tasks_per_claim_, task_count_);
    for (uint32_t index = first_index; index < end_index; ++index) task_(index);
    finished_count += end_index - first_index;
  }
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count) {
    unfinished_count_.notify_one();
  }
}

void ParallelRun::WaitForTasks() const {
  const MonotonicTime spin_deadline = std::chrono::steady_clock::now() + kSpinTimeout;
  while (const uint32_t unfinished_count = unfinished_count_.load()) {
    if (std::chrono::steady_clock::now() >= spin_deadline) unfinished_count_.wait(unfinished_count);
  }
}

}  // namespace nyala::posix
