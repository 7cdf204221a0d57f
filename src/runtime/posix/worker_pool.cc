#include "runtime/posix/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace nyala::posix {

void WorkerPool::Submit(Task work, Task on_done) {
  std::unique_lock lock(mutex_);
  jobs_.push_back({std::move(work), std::move(on_done)});
  if (is_stopped_) return;
  if (!idle_threads_.empty()) {
    const std::shared_ptr<std::condition_variable> wake_up = std::move(idle_threads_.back());
    idle_threads_.pop_back();
    lock.unlock();
    wake_up->notify_one();
  } else if (std::cmp_less(threads_.size(), options_.max_thread_count)) {
    const auto thread = threads_.emplace(threads_.end());
    *thread = std::thread([this, thread] { RunJobs(thread); });
    std::list<std::thread> exited_threads = std::exchange(exited_threads_, {});
    lock.unlock();
    for (std::thread& exited_thread : exited_threads) exited_thread.join();
  }
}

void WorkerPool::Stop() {
  std::list<std::thread> threads;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    threads.splice(threads.end(), threads_);
    threads.splice(threads.end(), exited_threads_);
    for (const auto& wake_up : idle_threads_) wake_up->notify_one();
  }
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

  const auto wake_up = std::make_shared<std::condition_variable>();
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (jobs_.empty()) {
      idle_threads_.push_back(wake_up);
      const std::cv_status status = wake_up->wait_for(lock, options_.idle_timeout);
      std::erase(idle_threads_, wake_up);
      if (status == std::cv_status::timeout && jobs_.empty() && !is_stopped_) {
        exited_threads_.splice(exited_threads_.end(), threads_, own_thread);
        return;
      }
      continue;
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
