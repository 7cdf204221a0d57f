#include "storage/maintenance/flush_queue.h"

#include <memory>
#include <utility>

namespace nyala::storage {
namespace {

// Fewer failures are not worth the transfer of the server's leaderships.
constexpr uint32_t kMinStalledFailureCount = 3;
constexpr Duration kProgressCheckInterval = 1s;
// The sync of a large file on a busy disk takes seconds.
constexpr int kMinHungCheckCount = 5;
// A stall also moves the server's replicas.
constexpr int kMinStalledCheckCount = 60;

}  // namespace

FlushQueue::FlushQueue(const Runtime& runtime, std::shared_ptr<SharedResources> resources,
                       ExtentStore& extent_store, absl::AnyInvocable<void(FlushJob&)> on_flushed)
    : runtime_(runtime),
      resources_(std::move(resources)),
      extent_store_(extent_store),
      on_flushed_(std::move(on_flushed)),
      retry_timer_(runtime.executor) {}

void FlushQueue::AddTask(FlushTask task) {
  ready_tasks_.push_back(std::move(task));
  if (ready_tasks_.size() == 1) runtime_.executor.RunAfterIo([this] { StartJobs(); });
}

bool FlushQueue::IsHung() const { return idle_check_count_ >= kMinHungCheckCount; }

bool FlushQueue::IsStalled() const {
  return !stalled_store_ids_.empty() || idle_check_count_ >= kMinStalledCheckCount;
}

void FlushQueue::StartJobs() {
  std::vector<FlushTask> tasks;
  uint64_t bytes = 0;
  for (FlushTask& task : std::exchange(ready_tasks_, {})) {
    if (*task.is_cancelled) {
      stalled_store_ids_.erase(task.store_id);
      continue;
    }
    bytes += task.GetMemoryBytes();
    tasks.push_back(std::move(task));
    if (bytes >= resources_->options.packed_file_bytes || tasks.size() == kMaxTasksPerJob) {
      RunJob(std::exchange(tasks, {}));
      bytes = 0;
    }
  }
  if (!tasks.empty()) RunJob(std::move(tasks));
}

void FlushQueue::RunJob(std::vector<FlushTask> tasks) {
  auto job = std::make_unique<FlushJob>(resources_, extent_store_, std::move(tasks));
  job->submission_time = runtime_.clock.GetMonotonicTime();
  const auto run = [&clock = runtime_.clock, running = job.get()] {
    running->start_time = clock.GetMonotonicTime();
    return running->Run();
  };
  running_jobs_.push_back(job.get());
  if (running_jobs_.size() == 1) ScheduleProgressCheck();
  ComputeOnWorker(runtime_.executor, WorkQueue::kFlush, run,
                  [this, job = std::move(job)](const absl::Status& status) {
                    ForgetJob(*job);
                    status.ok() ? CompleteJob(*job) : RetryJobLater(*job, status);
                  });
}

void FlushQueue::ScheduleProgressCheck() {
  progress_timer_.Start(runtime_.clock.GetMonotonicTime() + kProgressCheckInterval, [this] {
    const uint64_t byte_count = running_jobs_.front()->file().appended_bytes();
    if (std::exchange(checked_bytes_, byte_count) != byte_count) {
      idle_check_count_ = 0;
    } else if (++idle_check_count_ == kMinHungCheckCount) {
      runtime_.metrics.CountEvent("storage_hung_flushes_total");
      runtime_.logger.LogWarning("A flush has written nothing for %d s",
                                 kMinHungCheckCount * kProgressCheckInterval / 1s);
    }
    ScheduleProgressCheck();
  });
}

void FlushQueue::ForgetJob(const FlushJob& job) {
  if (running_jobs_.front() == &job) {
    checked_bytes_ = 0;
    idle_check_count_ = 0;
  }
  std::erase(running_jobs_, &job);
  if (running_jobs_.empty()) progress_timer_.Cancel();
}

void FlushQueue::CompleteJob(FlushJob& job) {
  if (std::exchange(is_failing_, false)) runtime_.logger.LogInfo("Flushes succeed again");
  Metrics& metrics = runtime_.metrics;
  metrics.CountEvent("storage_flush_jobs_total");
  metrics.GetMetric("storage_flushed_tablets_total").Add(std::ssize(job.tasks()));
  metrics.GetMetric("storage_flush_bytes_total")
      .Add(static_cast<int64_t>(job.file().appended_bytes()));
  for (const FlushTask& task : job.tasks()) stalled_store_ids_.erase(task.store_id);
  on_flushed_(job);
  // Freeing a large memtable takes milliseconds, which would stall the loop.
  runtime_.executor.RunOnWorker(
      WorkQueue::kRead, [tasks = std::move(job.tasks())]() mutable { tasks.clear(); }, nullptr);
}

void FlushQueue::RetryJobLater(FlushJob& job, const absl::Status& cause) {
  runtime_.metrics.CountEvent("storage_flush_failures_total");
  if (!std::exchange(is_failing_, true)) {
    runtime_.logger.LogError("Cannot flush %d tablets; retrying until it succeeds: %s",
                             job.tasks().size(), cause.ToString());
  }
  for (FlushTask& task : job.tasks()) {
    if (++task.failure_count >= kMinStalledFailureCount) stalled_store_ids_.insert(task.store_id);
    failed_tasks_.push_back(std::move(task));
  }
  if (retry_timer_.is_pending()) return;
  retry_timer_.Start(runtime_.clock.GetMonotonicTime() + resources_->options.flush_retry_interval,
                     [this] {
                       for (FlushTask& task : std::exchange(failed_tasks_, {}))
                         AddTask(std::move(task));
                     });
}

}  // namespace nyala::storage
