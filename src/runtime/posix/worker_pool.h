// The threads of one work queue.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <memory>
#include <mutex>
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

// Starts threads on demand. Jobs start in submission order.
class WorkerPool {
 public:
  WorkerPool(Executor& executor, WorkerPoolOptions options)
      : executor_(executor), options_(options) {}
  ~WorkerPool() { Stop(); }

  // See Executor::RunOnWorker().
  void Submit(Task work, Task on_done);

  // Waits for the running jobs. No other job starts afterwards.
  void Stop();

  // Returns whether there was a job to destroy.
  bool DestroyQueuedJobs();

 private:
  struct Job {
    Task work;
    Task on_done;
  };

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
};

}  // namespace nyala::posix
