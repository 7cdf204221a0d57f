// The Executor of a real process.
#pragma once

#include <array>
#include <atomic>
#include <fstream>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "runtime/executor.h"
#include "runtime/posix/poller.h"
#include "runtime/posix/posix_runtime.h"
#include "runtime/posix/reply_poller.h"
#include "runtime/posix/thread_usage.h"
#include "runtime/posix/worker_pool.h"
#include "runtime/slow_operation_log.h"

namespace nyala::posix {

// An iteration polls all sockets, then runs their callbacks, the posted tasks, the timers that were
// due before the poll, and the RunAfterIo() tasks that were queued before the poll. Tasks queued
// meanwhile wait for the next iteration, so no source of work starves another.
class EventLoop final : public Executor {
 public:
  EventLoop(const PosixRuntimeOptions& options, Logger& logger, Metrics& metrics);

  bool IsRunning() const override { return !is_stopped_; }
  void Post(Task task) override;
  void RunAfterIo(Task task) override { after_io_tasks_.push_back(std::move(task)); }
  TimerId ScheduleTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId timer_id) override { TakeTimer(timer_id); }
  void RunOnWorker(WorkQueue queue, Task work, Task on_done) override;
  void RunInParallel(uint32_t task_count, uint32_t max_thread_count,
                     absl::FunctionRef<void(size_t)> task) override;

  bool IsSaturated() const override { return is_saturated_; }
  void SleepOnWorker(Duration duration) override;
  double GetBusyPercent() const override;
  Duration ReadProcessorWaitTime() override;

  void ExpectReply() override { is_reply_expected_ = true; }
  void CoalesceWakeUps(Duration interval, MonotonicTime end_time) override;

  bool ShouldOffload() const { return is_saturated_ && offload_thread_count_ > 0; }

  uint32_t offload_thread_count() const { return offload_thread_count_; }

  // Runs `work` on an offload thread. There must be one.
  void Offload(Task work) { worker_pools_.back().Submit(std::move(work), nullptr); }

  // See PosixRuntime.
  void Run();
  void RunOrPost(Task task);
  void Stop();

  // Waits for running work, and destroys the tasks that have not run. Precedes the destructor.
  void Shutdown();

  Poller& poller() { return poller_; }

 private:
  MonotonicTime GetNextTimerDeadline() const;
  bool WaitForEvent();
  bool SleepForCoalescing();
  bool PollForReply();
  double ComputeBusyPercent(Duration period) const;
  double ComputeMeanBusyPercent(Duration period) const;
  void UpdateLoad(MonotonicTime now);
  void RunTasks(std::vector<Task>& tasks);
  void RunTimers(MonotonicTime now);
  Task TakeTimer(TimerId timer_id);

  Poller poller_;
  std::atomic<bool> is_stopped_ = false;
  std::vector<Task> after_io_tasks_;

  std::mutex mutex_;
  std::vector<Task> posted_tasks_;  // Guarded by `mutex_`.
  bool needs_wake_up_ = false;      // Guarded by `mutex_`.

  // Held by a thread that runs tasks for the sleeping loop. Locked after `mutex_`.
  std::mutex caller_mutex_;

  const Duration reply_poll_timeout_;
  ReplyPoller reply_poller_;
  bool is_reply_expected_ = false;

  Duration coalescing_interval_{};
  MonotonicTime coalescing_end_time_;
  MonotonicTime earliest_wake_up_time_;

  absl::btree_map<std::pair<MonotonicTime, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, MonotonicTime> timer_deadlines_;
  uint64_t next_timer_id_ = 1;

  const uint32_t offload_thread_count_;
  const int min_offload_busy_percent_;
  MonotonicTime load_period_start_;
  Duration idle_duration_{};  // Since `load_period_start_`.
  ThreadUsage thread_usage_;  // At `load_period_start_`.
  SlowOperationLog slow_iteration_log_;
  double mean_busy_percent_ = 0;
  bool is_saturated_ = false;
  bool is_mostly_idle_ = true;
  std::ifstream scheduler_statistics_;  // Of the loop's thread. Opened at its first use.

  MonotonicTime next_thread_warning_time_;
  std::array<WorkerPool, 8> worker_pools_;  // By WorkQueue, then the offload threads.
};

}  // namespace nyala::posix
