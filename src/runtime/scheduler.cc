#include "runtime/scheduler.h"

#include <algorithm>
#include <array>
#include <deque>
#include <mutex>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "runtime/adaptive_rate_limiter.h"
#include "runtime/queueing_delay_limiter.h"
#include "runtime/worker_limit.h"

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

struct GroupOptions {
  const char* name;
  int loop_share;  // Relative to those of the other groups.
  WorkQueue work_queue;
  WorkerLimit::Bounds worker_bounds;
  Duration burst_duration{};  // Work time that needs no pause, whatever the worker limit.
};

// By SchedulingGroup. Work for which a caller waits starts without a limit.
constexpr std::array<GroupOptions, 7> kGroupOptions = {{
    {"lookup", 4, WorkQueue::kRead, {.min = 1}},
    {"control", 8, WorkQueue::kBackground, {.min = 1}},
    {"scan", 4, WorkQueue::kScan, {.min = 0.25}, 100ms},
    {"repair", 4, WorkQueue::kCopy, {.min = 0.25, .initial = 0.5}},
    {"compaction", 2, WorkQueue::kBackground, {.min = 0.05, .initial = 0.5}},
    {"verification", 1, WorkQueue::kScan, {.min = 0.25}},
    {"scrub", 1, WorkQueue::kScan, {.min = 0.001, .initial = 0.005, .max = 0.005}},
}};

// By PacedResource, up to kPeerLinks.
constexpr std::array kRateMetricNames = {"scheduler_disk_read_bytes_per_second",
                                         "scheduler_disk_write_bytes_per_second",
                                         "scheduler_catch_up_bytes_per_second"};

size_t GetRateIndex(PacedResource resource) {
  return static_cast<size_t>(resource == PacedResource::kFlushWrites ? PacedResource::kDiskWrites
                                                                     : resource);
}

// A slice is half as long as the foreground's work since the last one, within these bounds.
constexpr Duration kMinSliceDuration = 1ms;
constexpr Duration kMaxSliceDuration = 4ms;
// A hung disk or a paused process lengthens one piece of work arbitrarily.
constexpr Seconds kMaxWorkPause = 1s;

// See DiskContention. The memory outlasts the pause between two waves of compactions.
constexpr Duration kMinSlowSyncDuration = 20ms;
constexpr Duration kSlowSyncMemory = 30s;
constexpr Duration kActivityMemory = 1s;

struct Work {
  Task work;
  Task on_done;
};

struct Group {
  explicit Group(const GroupOptions& group_options)
      : options(group_options), worker_limit(options.worker_bounds) {}

  double GetWorkerLimit() const { return std::max(worker_limit.value(), raised_min_worker_limit); }

  // Returns the remainder of the pause before the next work. None may be running.
  Duration UpdatePause(MonotonicTime now) {
    const double limit = GetWorkerLimit();
    const Seconds paused = now - std::exchange(excess_update_time, now);
    excess_work = std::clamp<Seconds>(excess_work - paused * limit, {},
                                      options.burst_duration + kMaxWorkPause * limit);
    return std::chrono::duration_cast<Duration>((excess_work - options.burst_duration) / limit);
  }

  const GroupOptions& options;

  std::deque<Task> tasks;
  Duration virtual_time{};  // Time on the loop, divided by the share.

  std::deque<Work> queued_work;
  WorkerLimit worker_limit;
  double raised_min_worker_limit = 0;
  uint32_t running_count = 0;
  uint32_t peak_running_count = 0;  // In the current period.
  // Work time beyond a worker limit below 1. Pauses reduce it.
  Seconds excess_work{};
  MonotonicTime excess_update_time;
  MonotonicTime work_start_time = MonotonicTime::min();  // Of the latest work.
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

  MonotonicTime ReserveBytes(PacedResource resource, uint64_t byte_count) override {
    const std::lock_guard lock(rate_mutex_);
    AdaptiveRateLimiter& limiter = GetRateLimiter(resource);
    metrics_.GetMetric(kRateMetricNames.at(GetRateIndex(resource)))
        .Set(static_cast<int64_t>(limiter.bytes_per_second()));
    const MonotonicTime now = clock_.GetMonotonicTime();
    if (resource == PacedResource::kFlushWrites)
      return limiter.ReserveWithPriority(byte_count, now);
    const MonotonicTime start_time = limiter.Reserve(byte_count, now);
    if (resource == PacedResource::kPeerLinks) return start_time;
    metrics_.GetMetric("scheduler_disk_spare_bytes_per_second")
        .Set(static_cast<int64_t>(queueing_delay_limiter_.GetBytesPerSecond(now)));
    return std::max(start_time, queueing_delay_limiter_.Reserve(byte_count, now));
  }

  uint64_t GetBytesPerSecond(PacedResource resource) override {
    const std::lock_guard lock(rate_mutex_);
    return static_cast<uint64_t>(GetRateLimiter(resource).bytes_per_second());
  }

  void WaitForBytes(PacedResource resource, uint64_t byte_count) override {
    const MonotonicTime start_time = ReserveBytes(resource, byte_count);
    const MonotonicTime now = clock_.GetMonotonicTime();
    if (start_time > now) executor_.SleepOnWorker(start_time - now);
  }

  void RecordLogSync(Duration latency, Duration disk_latency, uint64_t byte_count) override {
    for (Group& group : state_.groups) group.worker_limit.RecordForegroundLatency(latency);
    UpdateWorkerLimits();
    const std::lock_guard lock(rate_mutex_);
    const MonotonicTime now = clock_.GetMonotonicTime();
    state_.sync_time = now;
    if (disk_latency >= kMinSlowSyncDuration) state_.slow_sync_time = now;
    for (AdaptiveRateLimiter& limiter : rate_limiters_) {
      limiter.RecordForegroundBytes(byte_count, now);
    }
    GetRateLimiter(PacedResource::kDiskReads).RecordForegroundLatency(disk_latency, now);
    GetRateLimiter(PacedResource::kDiskWrites).RecordForegroundLatency(disk_latency, now);
    queueing_delay_limiter_.RecordLogSync(disk_latency, byte_count, now);
  }

  void RecordLogSyncStart() override {
    const std::lock_guard lock(rate_mutex_);
    queueing_delay_limiter_.RecordLogSyncStart(clock_.GetMonotonicTime());
  }

  Duration GetLogQueueingDelay() override {
    const std::lock_guard lock(rate_mutex_);
    return queueing_delay_limiter_.GetQueueingDelay(clock_.GetMonotonicTime());
  }

  void SetDiskUrgencyFactor(double factor) override {
    const std::lock_guard lock(rate_mutex_);
    queueing_delay_limiter_.SetUrgencyFactor(factor);
  }

  DiskContention GetDiskContention() const override {
    const MonotonicTime now = clock_.GetMonotonicTime();
    if (now >= state_.sync_time + kActivityMemory ||
        now >= state_.slow_sync_time + kSlowSyncMemory) {
      return DiskContention::kNone;
    }
    const Group& repair = state_.groups[static_cast<size_t>(SchedulingGroup::kRepair)];
    return now < repair.work_start_time + kActivityMemory ? DiskContention::kSlowSyncsAndCopies
                                                          : DiskContention::kSlowSyncs;
  }

  void RecordPeerRoundTrip(Duration latency) override {
    const std::lock_guard lock(rate_mutex_);
    GetRateLimiter(PacedResource::kPeerLinks)
        .RecordForegroundLatency(latency, clock_.GetMonotonicTime());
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
    rate_limiters_ = {};
    queueing_delay_limiter_ = {};
  }

 private:
  struct State {
    std::vector<Group> groups{kGroupOptions.begin(), kGroupOptions.end()};
    bool is_slice_scheduled = false;  // Or running.
    MonotonicTime slice_end_time;
    Duration virtual_time{};  // Of the group that ran last.
    MonotonicTime period_start_time;
    MonotonicTime sync_time = MonotonicTime::min();
    MonotonicTime slow_sync_time = MonotonicTime::min();
  };

  Group& GetGroup(SchedulingGroup group_id) { return state_.groups[static_cast<size_t>(group_id)]; }

  AdaptiveRateLimiter& GetRateLimiter(PacedResource resource) {
    return rate_limiters_.at(GetRateIndex(resource));
  }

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
    for (Group& group : state_.groups) {
      period.peak_running_count = std::exchange(group.peak_running_count, group.running_count);
      period.has_queued_work = !group.queued_work.empty();
      group.worker_limit.EndPeriod(period);
    }
  }

  void StartDueWork() {
    UpdateWorkerLimits();
    const MonotonicTime now = clock_.GetMonotonicTime();
    for (Group& group : state_.groups) {
      const double limit = group.GetWorkerLimit();
      while (!group.queued_work.empty() && group.running_count + 1 <= std::max(limit, 1.0)) {
        if (const Duration pause = limit < 1 ? group.UpdatePause(now) : 0s; pause > 0s) {
          // The limit may rise during the pause.
          const bool may_rise = limit < group.options.worker_bounds.max;
          EndPauseAt(now + (may_rise ? std::min(pause, WorkerLimit::kPeriod) : pause));
          break;
        }
        StartWork(group);
      }
    }
  }

  void EndPauseAt(MonotonicTime time) {
    if (pause_timer_.is_pending() && pause_timer_.deadline() <= time) return;
    pause_timer_.Start(time, [this] { StartDueWork(); });
  }

  void StartWork(Group& group) {
    Work work = std::move(group.queued_work.front());
    group.queued_work.pop_front();
    group.work_start_time = clock_.GetMonotonicTime();
    group.peak_running_count = std::max(group.peak_running_count, ++group.running_count);
    ComputeOnWorker(
        executor_, group.options.work_queue,
        [&clock = clock_, work = std::move(work.work)]() mutable {
          const MonotonicTime start_time = clock.GetMonotonicTime();
          work();
          return clock.GetMonotonicTime() - start_time;
        },
        [this, &group, on_done = std::move(work.on_done)](Duration duration) mutable {
          --group.running_count;
          const double limit = group.GetWorkerLimit();
          group.excess_work = limit < 1 ? group.excess_work + duration * (1 - limit) : 0s;
          group.excess_update_time = clock_.GetMonotonicTime();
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
  std::mutex rate_mutex_;
  std::array<AdaptiveRateLimiter, kRateMetricNames.size()> rate_limiters_;
  QueueingDelayLimiter queueing_delay_limiter_;
};

}  // namespace

std::unique_ptr<Scheduler> Scheduler::Create(const Clock& clock, Executor& executor,
                                             Metrics& metrics) {
  return std::make_unique<GroupScheduler>(clock, executor, metrics);
}

}  // namespace nyala
