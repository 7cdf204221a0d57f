#include "simulation/runtime/simulated_executor.h"

#include <algorithm>
#include <numeric>

namespace nyala::simulation {
namespace {

// Iterations take time, so that a task that keeps posting itself cannot stop the clock.
constexpr Duration kMinIterationDelay = 2us;
constexpr Duration kMaxIterationDelay = 30us;
constexpr Duration kMinWorkDelay = 10us;

}  // namespace

void SimulatedExecutor::Post(Task task) {
  if (!is_running_) return;
  posted_tasks_.push_back(std::move(task));
  ScheduleImmediateIteration();
}

void SimulatedExecutor::RunAfterIo(Task task) {
  if (!is_running_) return;
  after_io_tasks_.push_back(std::move(task));
  ScheduleImmediateIteration();
}

void SimulatedExecutor::PostIoEvent(Task task) {
  if (!is_running_) return;
  io_events_.push_back(std::move(task));
  ScheduleImmediateIteration();
}

TimerId SimulatedExecutor::ScheduleTimer(MonotonicTime deadline, Task task) {
  const TimerId timer_id(next_id_++);
  if (!is_running_) return timer_id;
  timers_.emplace(std::pair(deadline, timer_id), std::move(task));
  timer_deadlines_.emplace(timer_id, deadline);
  if (!is_inside_task_) ScheduleNextIteration();
  return timer_id;
}

void SimulatedExecutor::CancelTimer(TimerId timer_id) {
  const auto deadline = timer_deadlines_.extract(timer_id);
  // The extracted task is destroyed after the map was updated, since it may own another timer.
  if (deadline) timers_.extract(std::pair(deadline.mapped(), timer_id));
}

void SimulatedExecutor::RunOnWorker(WorkQueue queue, Task work, Task on_done) {
  if (!is_running_) return;
  const uint64_t work_id = next_id_++;
  work_by_id_.emplace(work_id, Work{queue, std::move(work), std::move(on_done)});
  if (queue == WorkQueue::kLog) {
    log_work_ids_.push_back(work_id);
    if (log_work_ids_.size() > 1) return;
  }
  ScheduleWork(work_id);
}

void SimulatedExecutor::RunInParallel(uint32_t task_count, uint32_t /*max_thread_count*/,
                                      absl::FunctionRef<void(size_t)> task) {
  std::vector<uint32_t> indexes(task_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  for (; !indexes.empty(); indexes.pop_back()) {
    std::swap(random_.ChooseElement(indexes), indexes.back());
    is_on_worker_ = true;
    task(indexes.back());
    is_on_worker_ = false;
  }
}

void SimulatedExecutor::Start() {
  is_running_ = true;
  is_paused_ = false;
}

void SimulatedExecutor::DropTasks() {
  timer_deadlines_.clear();
  log_work_ids_.clear();
  deferred_work_ids_.clear();
  std::exchange(posted_tasks_, {}).clear();
  std::exchange(io_events_, {}).clear();
  std::exchange(after_io_tasks_, {}).clear();
  std::exchange(timers_, {}).clear();
  std::exchange(work_by_id_, {}).clear();
}

void SimulatedExecutor::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  ScheduleNextIteration();
  ScheduleDeferredWork();
}

void SimulatedExecutor::SetWorkersBlocked(bool are_blocked) {
  are_workers_blocked_ = are_blocked;
  ScheduleDeferredWork();
}

void SimulatedExecutor::SetBlockedQueue(std::optional<WorkQueue> queue) {
  blocked_queue_ = queue;
  ScheduleDeferredWork();
}

void SimulatedExecutor::CoalesceWakeUps(Duration interval, MonotonicTime end_time) {
  coalescing_interval_ = interval;
  coalescing_end_time_ = clock_.ConvertToSimulationTime(end_time);
}

void SimulatedExecutor::ScheduleIteration(Duration time) {
  if (time < coalescing_end_time_ && after_io_tasks_.empty()) {
    time += (coalescing_end_time_ - time) % coalescing_interval_;
  }
  if (time >= next_iteration_time_) return;
  next_iteration_time_ = time;
  events_.ScheduleAt(time, [this, time] {
    if (time != next_iteration_time_) return;
    next_iteration_time_ = Duration::max();
    RunIteration();
  });
}

void SimulatedExecutor::ScheduleImmediateIteration() {
  if (is_inside_task_ || next_iteration_time_ <= GetSimulationTime() + kMaxIterationDelay) return;
  const Duration delay(
      random_.GenerateInRange(kMinIterationDelay.count(), kMaxIterationDelay.count()));
  ScheduleIteration(GetSimulationTime() + delay);
}

void SimulatedExecutor::ScheduleNextIteration() {
  if (!is_running_ || is_paused_) return;
  if (!posted_tasks_.empty() || !io_events_.empty() || !after_io_tasks_.empty()) {
    ScheduleImmediateIteration();
  } else if (!timers_.empty()) {
    const MonotonicTime deadline =
        std::clamp(timers_.begin()->first.first, clock_.GetMonotonicTime() + kMinIterationDelay,
                   clock_.GetMonotonicTime() + 24h);
    ScheduleIteration(clock_.ConvertToSimulationTime(deadline));
  }
}

void SimulatedExecutor::RunIteration() {
  if (!is_running_ || is_paused_) return;
  is_inside_task_ = true;
  // The interface does not order timers against socket events, so both orders occur.
  const bool run_timers_first = random_.GenerateBool();
  if (run_timers_first) RunDueTimers();
  RunTasks(posted_tasks_, posted_tasks_.size());
  const size_t after_io_task_count = after_io_tasks_.size();
  RunTasks(io_events_, io_events_.size());
  if (!run_timers_first) RunDueTimers();
  RunTasks(after_io_tasks_, after_io_task_count);
  is_inside_task_ = false;
  ScheduleNextIteration();
}

void SimulatedExecutor::RunDueTimers() {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const TimerId first_new_timer_id(next_id_);
  while (is_running_ && !timers_.empty()) {
    const auto [deadline, timer_id] = timers_.begin()->first;
    if (deadline > now || timer_id >= first_new_timer_id) return;
    Task task = std::move(timers_.begin()->second);
    timers_.erase(timers_.begin());
    timer_deadlines_.erase(timer_id);
    ChargeTime(task_duration_);
    task();
  }
}

void SimulatedExecutor::RunTasks(std::deque<Task>& tasks, size_t task_count) {
  for (; task_count > 0 && is_running_; --task_count) {
    Task task = std::move(tasks.front());
    tasks.pop_front();
    ChargeTime(task_duration_);
    task();
  }
}

Duration SimulatedExecutor::GenerateWorkDelay() {
  return random_.GenerateDuration(kMinWorkDelay, std::max(kMinWorkDelay, max_work_delay_));
}

void SimulatedExecutor::ScheduleWork(uint64_t work_id) {
  events_.ScheduleAfter(GenerateWorkDelay(), [this, work_id] { RunWork(work_id); });
}

void SimulatedExecutor::RunWork(uint64_t work_id) {
  const auto entry = work_by_id_.find(work_id);
  if (!is_running_ || entry == work_by_id_.end()) return;
  if (is_paused_ || are_workers_blocked_ || entry->second.queue == blocked_queue_) {
    deferred_work_ids_.push_back(work_id);
    return;
  }
  is_inside_task_ = true;
  const Duration loop_busy_end_time = clock_.SetBusyEndTime(GetSimulationTime() + task_duration_);
  is_on_worker_ = true;
  entry->second.work();
  is_on_worker_ = false;
  const Duration end_time = clock_.SetBusyEndTime(loop_busy_end_time);
  is_inside_task_ = false;
  ScheduleNextIteration();
  events_.ScheduleAt(end_time + GenerateWorkDelay(), [this, work_id] { CompleteWork(work_id); });
}

void SimulatedExecutor::CompleteWork(uint64_t work_id) {
  if (!is_running_) return;
  auto entry = work_by_id_.extract(work_id);
  if (!entry) return;
  if (entry.mapped().queue == WorkQueue::kLog) {
    log_work_ids_.pop_front();
    if (!log_work_ids_.empty()) ScheduleWork(log_work_ids_.front());
  }
  Post([work = std::move(entry.mapped())]() mutable {
    if (work.on_done) work.on_done();
  });
}

void SimulatedExecutor::ScheduleDeferredWork() {
  for (const uint64_t work_id : std::exchange(deferred_work_ids_, {})) ScheduleWork(work_id);
}

}  // namespace nyala::simulation
