// One node's event loop and worker queues.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "runtime/executor.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/machine_capacity.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_clock.h"

namespace nyala::simulation {

// One loop iteration is one event, and so is each piece of work. Work in queues other than kLog
// runs in any order. A stopped executor drops what is submitted to it.
class SimulatedExecutor final : public Executor {
 public:
  SimulatedExecutor(EventQueue& events, SeededRandom& random, SimulatedClock& clock)
      : events_(events), random_(random), clock_(clock) {}

  bool IsRunning() const override { return is_running_; }
  void Post(Task task) override;
  void RunAfterIo(Task task) override;
  TimerId ScheduleTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId timer_id) override;
  void RunOnWorker(WorkQueue queue, Task work, Task on_done) override;
  void SleepOnWorker(Duration duration) override { ChargeTime(duration); }
  bool IsSaturated() const override { return true; }  // Options decide what runs in parallel.
  void CoalesceWakeUps(Duration interval, MonotonicTime end_time) override;
  double GetBusyPercent() const override { return busy_percent_; }
  void RunInParallel(uint32_t task_count, uint32_t max_thread_count,
                     absl::FunctionRef<void(size_t)> task) override;

  // Keeps the running thread, which is the loop or a worker, busy for `duration`.
  void ChargeTime(Duration duration) { clock_.SetBusyEndTime(GetSimulationTime() + duration); }
  Duration GetSimulationTime() const { return clock_.GetSimulationTime(); }
  void SetTaskDuration(Duration duration) { task_duration_ = duration; }
  // Sets only the result of GetBusyPercent(), which no simulated work changes.
  void SetBusyPercent(double percent) { busy_percent_ = percent; }

  // Runs `task` when the loop next polls its sockets.
  void PostIoEvent(Task task);

  void Start();
  // No task starts after this call. May be called inside a task.
  void Stop() { is_running_ = false; }
  // Destroys the pending tasks of a stopped executor. Must not be called inside a task.
  void DropTasks();

  void SetPaused(bool is_paused);
  // While the workers are blocked, as by a hung disk, the loop runs and no work does.
  void SetWorkersBlocked(bool are_blocked);
  // Likewise for the workers of one queue, or of none.
  void SetBlockedQueue(std::optional<WorkQueue> queue);
  // The upper bound of the delay before a piece of work, and of the delay before its `on_done`.
  void SetMaxWorkDelay(Duration delay) { max_work_delay_ = delay; }

  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  bool is_inside_task() const { return is_inside_task_; }
  bool is_on_worker() const { return is_on_worker_; }

 private:
  struct Work {
    WorkQueue queue;
    Task work;
    Task on_done;
  };

  void ScheduleIteration(Duration time);
  void ScheduleImmediateIteration();
  void ScheduleNextIteration();
  void RunIteration();
  void RunDueTimers();
  // Runs the first `task_count` tasks of `tasks`.
  void RunTasks(std::deque<Task>& tasks, size_t task_count);
  void ScheduleWork(uint64_t work_id);
  void RunWork(uint64_t work_id);
  void CompleteWork(uint64_t work_id);
  void ScheduleDeferredWork();
  Duration GenerateWorkDelay();

  EventQueue& events_;
  SeededRandom& random_;
  SimulatedClock& clock_;

  bool is_running_ = false;
  bool is_paused_ = false;
  bool is_inside_task_ = false;
  bool is_on_worker_ = false;
  bool are_workers_blocked_ = false;
  std::optional<WorkQueue> blocked_queue_;
  Duration max_work_delay_ = 2ms;
  Duration task_duration_{0};
  double busy_percent_ = 0;
  Duration next_iteration_time_ = Duration::max();
  Duration coalescing_interval_{0};
  Duration coalescing_end_time_{0};  // In simulation time.
  uint64_t next_id_ = 1;

  std::deque<Task> posted_tasks_;
  std::deque<Task> io_events_;
  std::deque<Task> after_io_tasks_;
  absl::btree_map<std::pair<MonotonicTime, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, MonotonicTime> timer_deadlines_;
  std::map<uint64_t, Work> work_by_id_;
  std::deque<uint64_t> log_work_ids_;  // Only the first is scheduled.
  std::vector<uint64_t> deferred_work_ids_;
};

}  // namespace nyala::simulation
