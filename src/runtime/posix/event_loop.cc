#include "runtime/posix/event_loop.h"

#include <cmath>
#include <thread>

#include "absl/container/inlined_vector.h"
#include "runtime/posix/parallel_run.h"

namespace nyala::posix {
namespace {

// Flushes free the memory that writes wait for, so they rank above scans.
constexpr int kScanNiceIncrement = 10;
constexpr int kBackgroundNiceIncrement = 5;
constexpr Duration kThreadWarningInterval = 1min;
constexpr Duration kLoadPeriod = 20ms;
// Polling counts as busy, so this also bounds the CPU time that it takes.
constexpr int kMaxPollingBusyPercent = 40;
// Of RunOrPost(): a task, its batching, its socket write. The loop runs any further tasks.
constexpr int kMaxCallerRoundCount = 3;
constexpr std::chrono::duration<double> kMeanLoadPeriod = 200ms;

}  // namespace

EventLoop::EventLoop(const PosixRuntimeOptions& options, Logger& logger, Metrics& metrics)
    : reply_poll_timeout_(options.reply_poll_timeout),
      offload_thread_count_(options.offload_thread_count),
      min_offload_busy_percent_(options.min_offload_busy_percent),
      slow_iteration_log_(logger, metrics.GetMetric("slow_loop_iterations_total"),
                          "event loop iteration"),
      worker_pools_{{
          {*this, {"nyala-log", 1, 0, options.worker_idle_timeout}},
          {*this, {"nyala-read", options.read_thread_count, 0, options.worker_idle_timeout}},
          {*this,
           {"nyala-bulk-read", options.bulk_read_thread_count, kBackgroundNiceIncrement,
            options.worker_idle_timeout}},
          {*this,
           {"nyala-scan", options.scan_thread_count, kScanNiceIncrement,
            options.worker_idle_timeout}},
          {*this,
           {"nyala-backgrnd", options.background_thread_count, kBackgroundNiceIncrement,
            options.worker_idle_timeout}},
          {*this,
           {"nyala-flush", options.transfer_thread_count, kBackgroundNiceIncrement,
            options.worker_idle_timeout}},
          {*this,
           {"nyala-copy", options.transfer_thread_count, kBackgroundNiceIncrement,
            options.worker_idle_timeout}},
          {*this, {"nyala-offload", options.offload_thread_count, 0, options.worker_idle_timeout}},
      }} {
  for (WorkerPool& pool : worker_pools_) {
    pool.SetStarvationCallback([this, &logger](const std::system_error& error) {
      for (WorkerPool& other_pool : worker_pools_) other_pool.ReleaseThreads();
      const MonotonicTime now = std::chrono::steady_clock::now();
      if (now < next_thread_warning_time_) return;
      next_thread_warning_time_ = now + kThreadWarningInterval;
      logger.LogWarning(
          "cannot start a worker thread, so its jobs wait: %s; raise pids.max or RLIMIT_NPROC",
          error.what());
    });
  }
}

void EventLoop::Post(Task task) {
  std::unique_lock lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  const bool needs_wake_up = std::exchange(needs_wake_up_, false);
  lock.unlock();
  if (needs_wake_up) poller_.WakeUp();
}

void EventLoop::RunOrPost(Task task) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(needs_wake_up_, false)) {
    posted_tasks_.push_back(std::move(task));
    return;
  }
  {
    const std::lock_guard caller_lock(caller_mutex_);
    lock.unlock();
    after_io_tasks_.push_back(std::move(task));
    for (int round = 0; round < kMaxCallerRoundCount && !after_io_tasks_.empty(); ++round) {
      std::vector<Task> tasks = std::exchange(after_io_tasks_, {});
      RunTasks(tasks);
    }
  }
  poller_.WakeUp();
}

TimerId EventLoop::ScheduleTimer(MonotonicTime deadline, Task task) {
  const TimerId timer_id(next_timer_id_++);
  timers_.emplace(std::pair(deadline, timer_id), std::move(task));
  timer_deadlines_.emplace(timer_id, deadline);
  return timer_id;
}

Task EventLoop::TakeTimer(TimerId timer_id) {
  const auto deadline = timer_deadlines_.extract(timer_id);
  if (!deadline) return nullptr;
  return std::move(timers_.extract(std::pair(deadline.mapped(), timer_id)).mapped());
}

void EventLoop::RunOnWorker(WorkQueue queue, Task work, Task on_done) {
  worker_pools_.at(static_cast<size_t>(queue)).Submit(std::move(work), std::move(on_done));
}

void EventLoop::SleepOnWorker(Duration duration) { std::this_thread::sleep_for(duration); }

void EventLoop::RunInParallel(uint32_t task_count, uint32_t max_thread_count,
                              absl::FunctionRef<void(size_t)> task) {
  const uint32_t thread_count =
      std::max(std::min({max_thread_count, task_count, offload_thread_count_ + 1}), 1U);
  const auto run = std::make_shared<ParallelRun>(task_count, thread_count, task);
  for (uint32_t index = 1; index < thread_count; ++index) Offload([run] { run->RunTasks(); });
  run->RunTasks();
  run->WaitForTasks();
}

double EventLoop::ComputeBusyPercent(Duration period) const {
  return 100 * std::chrono::duration<double>(period - idle_duration_) / period;
}

double EventLoop::ComputeMeanBusyPercent(Duration period) const {
  return std::lerp(mean_busy_percent_, ComputeBusyPercent(period),
                   std::min(period / kMeanLoadPeriod, 1.0));
}

// A long iteration counts before it ends, since the heartbeats that it sends report the load.
double EventLoop::GetBusyPercent() const {
  const Duration period = std::chrono::steady_clock::now() - load_period_start_;
  return period < kLoadPeriod ? mean_busy_percent_ : ComputeMeanBusyPercent(period);
}

Duration EventLoop::ReadProcessorWaitTime() {
  if (!scheduler_statistics_.is_open()) scheduler_statistics_.open("/proc/thread-self/schedstat");
  int64_t run_nanoseconds = 0;
  int64_t wait_nanoseconds = 0;
  scheduler_statistics_.clear();
  scheduler_statistics_.seekg(0) >> run_nanoseconds >> wait_nanoseconds;
  return Duration(wait_nanoseconds);
}

void EventLoop::UpdateLoad(MonotonicTime now) {
  const Duration period = now - load_period_start_;
  if (period < kLoadPeriod) return;
  // A period ends with its first long iteration, and includes less than kLoadPeriod before that.
  const ThreadUsage earlier_usage =
      std::exchange(thread_usage_, ThreadUsage::MeasureCurrentThread());
  slow_iteration_log_.RecordOperation(
      period - idle_duration_, now, [&] { return thread_usage_.DescribeIncrease(earlier_usage); });
  const double busy_percent = ComputeBusyPercent(period);
  is_saturated_ = busy_percent >= min_offload_busy_percent_;
  is_mostly_idle_ = busy_percent < kMaxPollingBusyPercent;
  mean_busy_percent_ = ComputeMeanBusyPercent(period);
  load_period_start_ = now;
  idle_duration_ = {};
}

void EventLoop::Run() {
  std::vector<Task> posted_tasks;
  std::vector<Task> after_io_tasks;
  load_period_start_ = std::chrono::steady_clock::now();
  thread_usage_ = ThreadUsage::MeasureCurrentThread();
  while (!is_stopped_) {
    poller_.ReserveEvents();
    const bool has_polled = after_io_tasks_.empty() && WaitForEvent();
    after_io_tasks.swap(after_io_tasks_);
    const MonotonicTime now = std::chrono::steady_clock::now();
    UpdateLoad(now);
    // The process may have been paused since the wait, and timeouts must see what has arrived.
    if (!has_polled || !after_io_tasks.empty() || GetNextTimerDeadline() <= now) poller_.Poll();
    poller_.DispatchEvents([this] {
      if (!is_stopped_) ReportProgress();
      return !is_stopped_;
    });
    {
      const std::lock_guard lock(mutex_);
      posted_tasks.swap(posted_tasks_);
    }
    RunTasks(posted_tasks);
    RunTimers(now);
    RunTasks(after_io_tasks);
  }
  Shutdown();
}

void EventLoop::Stop() {
  is_stopped_ = true;
  poller_.WakeUp();
}

void EventLoop::CoalesceWakeUps(Duration interval, MonotonicTime end_time) {
  coalescing_interval_ = interval;
  coalescing_end_time_ = end_time;
  earliest_wake_up_time_ = std::chrono::steady_clock::now() + interval;
}

// No socket or thread can end this sleep, so none pays for a wake-up. Returns whether it has slept.
bool EventLoop::SleepForCoalescing() {
  if (earliest_wake_up_time_ >= coalescing_end_time_) return false;
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_until(earliest_wake_up_time_);
  const MonotonicTime end_time = std::chrono::steady_clock::now();
  idle_duration_ += end_time - start_time;
  earliest_wake_up_time_ = end_time + coalescing_interval_;
  return true;
}

MonotonicTime EventLoop::GetNextTimerDeadline() const {
  return timers_.empty() ? MonotonicTime::max() : timers_.begin()->first.first;
}

// Returns whether it has polled the sockets last.
bool EventLoop::WaitForEvent() {
  if (SleepForCoalescing()) return false;
  if (std::exchange(is_reply_expected_, false) && PollForReply()) return true;
  const MonotonicTime wait_start = std::chrono::steady_clock::now();
  if (GetNextTimerDeadline() <= wait_start) return false;
  poller_.WakeUpAt(GetNextTimerDeadline());
  std::unique_lock lock(mutex_);
  // A poll may have consumed the wake-up of Stop().
  if (!posted_tasks_.empty() || is_stopped_) return false;
  needs_wake_up_ = true;
  lock.unlock();
  poller_.Wait();
  idle_duration_ += std::chrono::steady_clock::now() - wait_start;
  lock.lock();
  needs_wake_up_ = false;
  lock.unlock();
  const std::lock_guard wait_for_caller(caller_mutex_);
  return true;
}

// Returns whether the loop has work. Any socket event counts as the reply.
bool EventLoop::PollForReply() {
  if (reply_poll_timeout_ == Duration::zero() || !is_mostly_idle_ || !reply_poller_.StartWait()) {
    return false;
  }
  const MonotonicTime deadline = std::chrono::steady_clock::now() + reply_poll_timeout_;
  while (true) {
    // The thread that will reply may be waiting for this core.
    std::this_thread::yield();
    const bool has_event = poller_.Poll();
    if (std::chrono::steady_clock::now() >= deadline) {
      reply_poller_.RecordTimeout();
      return has_event;
    }
    if (has_event) {
      reply_poller_.RecordReply();
      return true;
    }
    const std::lock_guard lock(mutex_);
    if (!posted_tasks_.empty()) return true;
  }
}

void EventLoop::RunTasks(std::vector<Task>& tasks) {
  for (Task& queued_task : tasks) {
    Task task = std::move(queued_task);
    if (is_stopped_) continue;
    ReportProgress();
    task();
  }
  tasks.clear();
}

void EventLoop::RunTimers(MonotonicTime now) {
  absl::InlinedVector<TimerId, 16> due_timer_ids;
  for (const auto& [key, task] : timers_) {
    if (key.first > now) break;
    due_timer_ids.push_back(key.second);
  }
  for (const TimerId timer_id : due_timer_ids) {
    if (Task task = TakeTimer(timer_id); task && !is_stopped_) task();
  }
}

void EventLoop::Shutdown() {
  for (WorkerPool& pool : worker_pools_) pool.Stop();
  // The destructor of a task may queue another one.
  for (bool has_tasks = true; has_tasks;) {
    std::vector<Task> posted_tasks;
    {
      const std::lock_guard lock(mutex_);
      posted_tasks.swap(posted_tasks_);
    }
    timer_deadlines_.clear();
    const auto timers = std::exchange(timers_, {});
    const std::vector<Task> after_io_tasks = std::exchange(after_io_tasks_, {});
    has_tasks = !posted_tasks.empty() || !timers.empty() || !after_io_tasks.empty();
    for (WorkerPool& pool : worker_pools_) has_tasks |= pool.DestroyQueuedJobs();
  }
}

}  // namespace nyala::posix
