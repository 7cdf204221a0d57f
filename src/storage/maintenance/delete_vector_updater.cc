#include "storage/maintenance/delete_vector_updater.h"

#include <utility>
#include <vector>

#include "runtime/scheduler.h"

namespace nyala::storage {
namespace {

// Lets the tablets of several flushes share a job and a file.
constexpr Duration kBatchingDelay = 50ms;
// A job retains the segments of the tasks that it has yet to run, so it takes tasks only until they
// have the rows of this many steps.
constexpr uint64_t kMaxJobStepCount = 4;
// About what the join reads for a row: its fingerprint and its key.
constexpr uint64_t kReadBytesPerRow = 16;

uint64_t GetStepRowCount(const StorageOptions& options) {
  return options.compaction_step_bytes / kReadBytesPerRow;
}

}  // namespace

DeleteVectorUpdater::DeleteVectorUpdater(const Runtime& runtime, const StorageOptions& options,
                                         ExtentStore& extent_store, TaskFactory create_task,
                                         CompletionCallback on_task_done)
    : runtime_(runtime),
      options_(options),
      extent_store_(extent_store),
      create_task_(std::move(create_task)),
      on_task_done_(std::move(on_task_done)),
      timer_(runtime.executor) {}

void DeleteVectorUpdater::QueueStore(uint64_t store_id) {
  if (queued_store_ids_.insert(store_id).second) queue_.push_back(store_id);
  if (!is_job_running_ && !timer_.is_pending()) ScheduleJob(kBatchingDelay);
}

void DeleteVectorUpdater::ScheduleJob(Duration delay) {
  timer_.Start(runtime_.clock.GetMonotonicTime() + delay, [this] { StartJob(); });
}

void DeleteVectorUpdater::StartJob() {
  std::vector<DeleteVectorTask> tasks;
  uint64_t row_count = 0;
  while (!queue_.empty() && tasks.size() < kMaxTasksPerJob &&
         row_count <= kMaxJobStepCount * GetStepRowCount(options_)) {
    std::optional<DeleteVectorTask> task = create_task_(queue_.front());
    queued_store_ids_.erase(queue_.front());
    queue_.pop_front();
    if (!task) continue;
    for (const SegmentRef& segment : task->contents->segments->live) {
      row_count += segment->summary.row_count;
    }
    runtime_.metrics.CountEvent(task->action == DeleteVectorAction::kUpdate
                                    ? "storage_delete_vector_updates_total"
                                    : "storage_delete_vector_relocations_total");
    tasks.push_back(*std::move(task));
  }
  if (tasks.empty()) return;
  is_job_running_ = true;
  has_backlog_ = !queue_.empty();
  RunStep(std::make_unique<DeleteVectorJob>(extent_store_, std::move(tasks)));
}

void DeleteVectorUpdater::RunStep(std::unique_ptr<DeleteVectorJob> job) {
  const auto run = [running = job.get(), row_count = GetStepRowCount(options_)] {
    return running->RunStep(row_count);
  };
  ComputeOnWorker(runtime_.scheduler, SchedulingGroup::kCompaction, run,
                  [this, job = std::move(job)](bool is_complete) mutable {
                    is_complete ? CompleteJob(*job) : RunStep(std::move(job));
                  });
}

void DeleteVectorUpdater::CompleteJob(DeleteVectorJob& job) {
  job.InstallResults();
  bool has_failed = !job.extents().ok();
  if (!has_failed) {
    for (const ExtentRef& extent : *job.extents()) {
      runtime_.metrics.GetMetric("storage_delete_vector_bytes_total")
          .Add(static_cast<int64_t>(extent->location().size));
    }
  }
  for (const auto& [store_id, read_status] : job.task_results()) {
    has_failed |= !read_status.ok();
    on_task_done_(store_id, read_status);
  }
  is_job_running_ = false;
  if (has_failed) {
    runtime_.metrics.CountEvent("storage_delete_vector_failures_total");
    ScheduleJob(options_.flush_retry_interval);
  } else {
    ScheduleJob(has_backlog_ ? Duration(0) : kBatchingDelay);
  }
}

}  // namespace nyala::storage
