#include "runtime/scheduler.h"

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "runtime/worker_limit.h"

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

struct GroupOptions {
  const char* name;
  int loop_share;  // Relative to those of the other groups.
  WorkQueue work_queue;
  double min_worker_limit;
  double initial_worker_limit;
};

// By SchedulingGroup. Work for which a caller waits starts without a limit.
constexpr std::array<GroupOptions, 7> kGroupOptions = {{
    {"lookup", 4, WorkQueue::kRead, 1, WorkerLimit::kMaxLimit},
    {"control", 8, WorkQueue::kBackground, 1, WorkerLimit::kMaxLimit},
    {"scan", 4, WorkQueue::kScan, 1, WorkerLimit::kMaxLimit},
    {"repair", 4, WorkQueue::kCopy, 0.25, 0.5},
    {"balancing", 1, WorkQueue::kBackground, 0.05, 0.5},
    {"compaction", 2, WorkQueue::kBackground, 0.05, 0.5},
    {"verification", 1, WorkQueue::kScan, 0.25, WorkerLimit::kMaxLimit},
}};

// A slice is half as long as the foreground's work since the last one, within these bounds.
constexpr Duration kMinSliceDuration = 1ms;
constexpr Duration kMaxSliceDuration = 4ms;
// A hung disk or a paused process lengthens one piece of work arbitrarily.
constexpr Seconds kMaxWorkPause = 1s;

struct Work {
  Task work;
  Task on_done;
};

struct Group {
  explicit Group(const GroupOptions& group_options)
      : options(group_options),
        worker_limit(options.min_worker_limit, options.initial_worker_limit) {}

  double GetWorkerLimit() const { return std::max(worker_limit.value(), raised_min_worker_limit); }

  const GroupOptions& options;

  std::deque<Task> tasks;
  Duration virtual_time{};  // Time on the loop, divided by the share.

  std::deque<Work> queued_work;
  WorkerLimit worker_limit;
  double raised_min_worker_limit = 0;
  uint32_t running_count = 0;
  uint32_t peak_running_count = 0;  // In the current period.
  MonotonicTime last_work_start_time;
  Duration last_work_duration{};
};

class GroupScheduler final : public Scheduler {
 public:
  GroupScheduler(const Clock& clock, Executor& executor, Metrics& metrics)
      : clock_(clock), executor_(executor), metrics_(metrics), pause_timer_(executor) {}

  void Post(SchedulingGroup group_id, Task task) override {
    Group& group = GetGroup(group_id);
    if (group.tasks.empty()) group.virtual_time = std::max(group.virtual_time, state_.virtual_time);
    group.tasks.push_back(std::move(task));
    if (!state_.is_slice_scheduled) ScheduleSlice();
  }

  bool ShouldYield() const override { return clock_.GetMonotonicTime() >= state_.slice_end_time; }

  void RunOnWorker(SchedulingGroup group_id, Task work, Task on_done) override {
    UpdateWorkerLimits();
    GetGroup(group_id).queued_work.push_back({std::move(work), std::move(on_done)});
    StartDueWork();
  }

  size_t GetQueueLength(SchedulingGroup group_id) const override {
    const Group& group = state_.groups[static_cast<size_t>(group_id)];
    return group.tasks.size() + group.queued_work.size();
  }

  double GetWorkerLimit(SchedulingGroup group_id) override {
    UpdateWorkerLimits();
    return GetGroup(group_id).GetWorkerLimit();
  }

  void SetMinWorkerLimit(SchedulingGroup group_id, double worker_limit) override {
    GetGroup(group_id).raised_min_worker_limit = worker_limit;
    StartDueWork();
  }

  void RecordLogSync(Duration latency) override {
    const double seconds = Seconds(latency).count();
    state_.sync_seconds += seconds;
    state_.squared_sync_seconds += seconds * seconds;
    UpdateWorkerLimits();
  }

  void Reset() override {
    // The destructor of a task may queue another one.
    for (bool had_tasks = true; had_tasks;) {
      const State state = std::exchange(state_, State());
      had_tasks = std::ranges::any_of(state.groups, [](const Group& group) {
        return !group.tasks.empty() || !group.queued_work.empty();
      });
    }
    pause_timer_.Cancel();
  }

 private:
  struct State {
    std::vector<Group> groups{kGroupOptions.begin(), kGroupOptions.end()};
    bool is_slice_scheduled = false;  // Or running.
    MonotonicTime slice_end_time;
    Duration virtual_time{};  // Of the group that ran last.
    MonotonicTime period_start_time;
    double sync_seconds = 0;
    double squared_sync_seconds = 0;
  };

  Group& GetGroup(SchedulingGroup group_id) { return state_.groups[static_cast<size_t>(group_id)]; }

  Metric& GetMetric(const char* name, const Group& group) {
    return metrics_.GetMetric(absl::StrCat("scheduler_", group.options.name, "_", name));
  }

  void ScheduleSlice() {
    state_.is_slice_scheduled = true;
    executor_.RunAfterIo([this, start_time = clock_.GetMonotonicTime()] {
      RunSlice(clock_.GetMonotonicTime() - start_time);
    });
  }

  Group* FindNextGroup() {
    Group* next = nullptr;
    for (Group& group : state_.groups) {
      if (group.tasks.empty()) continue;
      if (next == nullptr || group.virtual_time < next->virtual_time) next = &group;
    }
    return next;
  }

  void RunSlice(Duration foreground_duration) {
    MonotonicTime now = clock_.GetMonotonicTime();
    state_.slice_end_time =
        now + std::clamp(foreground_duration / 2, kMinSliceDuration, kMaxSliceDuration);
    // Bounds the slice even if a task keeps posting itself on a clock that does not advance.
    size_t task_count = 0;
    for (const Group& group : state_.groups) task_count += group.tasks.size();
    for (; task_count > 0 && now < state_.slice_end_time && executor_.IsRunning(); --task_count) {
      Group& group = *FindNextGroup();
      state_.virtual_time = group.virtual_time;
      Task task = std::move(group.tasks.front());
      group.tasks.pop_front();
      task();
      const MonotonicTime start_time = std::exchange(now, clock_.GetMonotonicTime());
      group.virtual_time += std::max<Duration>(now - start_time, 1us) / group.options.loop_share;
    }
    state_.is_slice_scheduled = false;
    if (FindNextGroup() != nullptr) ScheduleSlice();
  }

  void UpdateWorkerLimits() {
    const MonotonicTime now = clock_.GetMonotonicTime();
    if (now - state_.period_start_time < WorkerLimit::kPeriod) return;
    WorkerLimit::Period period{.duration = now - std::exchange(state_.period_start_time, now)};
    if (state_.sync_seconds > 0) {
      // Each sync counts by its duration, as does the number of writes that wait for it.
      period.foreground_latency = std::chrono::duration_cast<Duration>(Seconds(
          std::exchange(state_.squared_sync_seconds, 0) / std::exchange(state_.sync_seconds, 0)));
    }
    for (Group& group : state_.groups) {
      period.peak_running_count = std::exchange(group.peak_running_count, group.running_count);
      period.has_queued_work = !group.queued_work.empty();
      group.worker_limit.RecordPeriod(period);
    }
  }

  void StartDueWork() {
    UpdateWorkerLimits();
    const MonotonicTime now = clock_.GetMonotonicTime();
    for (Group& group : state_.groups) {
      const double limit = group.GetWorkerLimit();
      while (!group.queued_work.empty() && group.running_count + 1 <= std::max(limit, 1.0)) {
        const Seconds duration = group.last_work_duration;
        const MonotonicTime due_time =
            group.last_work_start_time + std::chrono::duration_cast<Duration>(
                                             std::min(duration / limit, duration + kMaxWorkPause));
        if (limit < 1 && now < due_time) {
          // The limit may rise during the pause.
          EndPauseAt(std::min(due_time, now + WorkerLimit::kPeriod));
          break;
        }
        StartWork(group, now);
      }
    }
  }

  void EndPauseAt(MonotonicTime time) {
    if (pause_timer_.is_pending() && pause_timer_.deadline() <= time) return;
    pause_timer_.Start(time, [this] { StartDueWork(); });
  }

  void StartWork(Group& group, MonotonicTime now) {
    Work work = std::move(group.queued_work.front());
    group.queued_work.pop_front();
    group.peak_running_count = std::max(group.peak_running_count, ++group.running_count);
    group.last_work_start_time = now;
    ComputeOnWorker(
        executor_, group.options.work_queue,
        [&clock = clock_, work = std::move(work.work)]() mutable {
          const MonotonicTime start_time = clock.GetMonotonicTime();
          work();
          return clock.GetMonotonicTime() - start_time;
        },
        [this, &group, on_done = std::move(work.on_done)](Duration duration) mutable {
          --group.running_count;
          group.last_work_duration = duration;
          GetMetric("worker_microseconds_total", group).Add(duration / 1us);
          GetMetric("worker_limit_percent", group)
              .Set(static_cast<int64_t>(100 * group.GetWorkerLimit()));
          StartDueWork();
          if (on_done) on_done();
        });
  }

  const Clock& clock_;
  Executor& executor_;
  Metrics& metrics_;
  Timer pause_timer_;
  State state_;
};

}  // namespace

std::unique_ptr<Scheduler> Scheduler::Create(const Clock& clock, Executor& executor,
                                             Metrics& metrics) {
  return std::make_unique<GroupScheduler>(clock, executor, metrics);
}

}  // namespace nyala
