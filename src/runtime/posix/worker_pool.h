// The threads of one work queue.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include "runtime/executor.h"

namespace nyala::posix {

struct WorkerPoolOptions {
  const char* thread_name = "";
  int max_thread_count = 1;
  int nice_increment = 0;
  Duration idle_timeout{};
};

// Starts threads on demand. Jobs start in submission order. If the kernel refuses a thread, they
// wait for the running ones, or else for a later attempt.
class WorkerPool {
 public:
  WorkerPool(Executor& executor, WorkerPoolOptions options)
      : executor_(executor), options_(options) {}
  ~WorkerPool() { Stop(); }

  // See Executor::RunOnWorker().
  void Submit(Task work, Task on_done);

  // `callback` runs on the loop each time that a pool without a thread fails to start one.
  void SetStarvationCallback(absl::AnyInvocable<void(const std::system_error&)> callback) {
    on_starved_ = std::move(callback);
  }

  // For another pool's sake: ends the idle threads, and all but one of the others after their jobs.
  // Starts no second thread for `idle_timeout`.
  void ReleaseThreads();

  // Waits for the running jobs. No other job starts afterwards.
  void Stop();

  // Returns whether there was a job to destroy.
  bool DestroyQueuedJobs();

 private:
  struct Job {
    Task work;
    Task on_done;
  };

  // Releases `lock`.
  void StartThread(std::unique_lock<std::mutex>& lock);
  void ScheduleRetry();
  void RunJobs(std::list<std::thread>::iterator own_thread);

  Executor& executor_;
  const WorkerPoolOptions options_;
  std::mutex mutex_;
  std::deque<Job> jobs_;
  std::list<std::thread> threads_;
  std::list<std::thread> exited_threads_;
  // A stack: light load reuses one thread, whose cache is warm, and the others time out.
  std::vector<std::shared_ptr<std::condition_variable>> idle_threads_;
  bool is_stopped_ = false;
  MonotonicTime shortage_end_time_;  // Until then, the pool keeps at most one thread.
  uint64_t release_count_ = 0;       // Of the calls of ReleaseThreads().

  // Used on the loop only.
  absl::AnyInvocable<void(const std::system_error&)> on_starved_;
  bool is_retry_scheduled_ = false;
};

}  // namespace nyala::posix
