#include "runtime/posix/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>
#include <utility>

namespace nyala::posix {
namespace {

constexpr Duration kRetryDelay = 2ms;

}  // namespace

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
    StartThread(lock);
  }
}

void WorkerPool::StartThread(std::unique_lock<std::mutex>& lock) {
  if (!threads_.empty() && std::chrono::steady_clock::now() < shortage_end_time_) {
    return lock.unlock();
  }
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::thread([this, thread] { RunJobs(thread); });
  } catch (const std::system_error& error) {
    threads_.erase(thread);
    const bool is_starved = threads_.empty();
    lock.unlock();
    if (!is_starved) return;
    if (on_starved_) on_starved_(error);
    return ScheduleRetry();
  }
  std::list<std::thread> exited_threads = std::exchange(exited_threads_, {});
  lock.unlock();
  for (std::thread& exited_thread : exited_threads) exited_thread.join();
}

void WorkerPool::ScheduleRetry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  executor_.ScheduleTimer(std::chrono::steady_clock::now() + kRetryDelay, [this] {
    is_retry_scheduled_ = false;
    std::unique_lock lock(mutex_);
    if (threads_.empty() && !jobs_.empty() && !is_stopped_) StartThread(lock);
  });
}

void WorkerPool::ReleaseThreads() {
  const std::lock_guard lock(mutex_);
  shortage_end_time_ = std::chrono::steady_clock::now() + options_.idle_timeout;
  ++release_count_;
  for (const auto& wake_up : std::exchange(idle_threads_, {})) wake_up->notify_one();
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
  uint64_t release_count = release_count_;
  while (!is_stopped_) {
    if (std::exchange(release_count, release_count_) != release_count_ &&
        (jobs_.empty() || threads_.size() > 1)) {
      exited_threads_.splice(exited_threads_.end(), threads_, own_thread);
      return;
    }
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
