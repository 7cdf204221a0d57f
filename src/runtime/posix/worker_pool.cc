#include "runtime/posix/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace nyala::posix {

void WorkerPool::Submit(Task work, Task on_done) {
  std::list<std::thread> exited_threads;
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(work), std::move(on_done)});
    if (!is_stopped_ && jobs_.size() > idle_thread_count_ &&
        std::cmp_less(threads_.size(), options_.max_thread_count)) {
      const auto thread = threads_.emplace(threads_.end());
      *thread = std::thread([this, thread] { RunJobs(thread); });
      exited_threads.swap(exited_threads_);
    }
  }
  job_available_.notify_one();
  for (std::thread& thread : exited_threads) thread.join();
}

void WorkerPool::Stop() {
  std::list<std::thread> threads;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    threads.splice(threads.end(), threads_);
    threads.splice(threads.end(), exited_threads_);
  }
  job_available_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

bool WorkerPool::DestroyQueuedJobs() {
  std::deque<Job> jobs;  // Destroyed after the lock is released: a destructor may submit work.
  const std::lock_guard lock(mutex_);
  jobs.swap(jobs_);
  return !jobs.empty();
}

void WorkerPool::RunJobs(std::list<std::thread>::iterator own_thread) {
  pthread_setname_np(pthread_self(), options_.thread_name);
  // On Linux the nice value belongs to the thread. A failure only leaves the priority unchanged.
  std::ignore = nice(options_.nice_increment);

  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    job_available_.wait_for(lock, options_.idle_timeout,
                            [this] { return is_stopped_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    if (jobs_.empty()) {
      exited_threads_.splice(exited_threads_.end(), threads_, own_thread);
      return;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job.work();
    executor_.Post([job = std::move(job)]() mutable {
      if (job.on_done) job.on_done();
    });
    lock.lock();
  }
}

}  // namespace nyala::posix
