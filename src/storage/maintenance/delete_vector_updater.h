// Runs the DeleteVectorJobs of a server, one at a time. No flush or compaction waits for them, and
// they may run beside a compaction of the same tablet.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "absl/container/btree_set.h"
#include "absl/functional/any_invocable.h"
#include "runtime/runtime.h"
#include "storage/maintenance/delete_vector_job.h"

namespace nyala::storage {

// Used on the loop only.
class DeleteVectorUpdater {
 public:
  // Returns nullopt if the store needs no task, or no longer exists.
  using TaskFactory = absl::AnyInvocable<std::optional<DeleteVectorTask>(uint64_t store_id)>;
  using CompletionCallback =
      absl::AnyInvocable<void(uint64_t store_id, const absl::Status& read_status)>;

  DeleteVectorUpdater(const Runtime& runtime, const StorageOptions& options,
                      ExtentStore& extent_store, TaskFactory create_task,
                      CompletionCallback on_task_done);

  // The store is asked for a task when a job can start, and never inside this call.
  void QueueStore(uint64_t store_id);

 private:
  void ScheduleJob(Duration delay);
  void StartJob();
  void RunStep(std::unique_ptr<DeleteVectorJob> job);
  void CompleteJob(DeleteVectorJob& job);

  const Runtime runtime_;
  const StorageOptions& options_;
  ExtentStore& extent_store_;
  TaskFactory create_task_;
  CompletionCallback on_task_done_;
  std::deque<uint64_t> queue_;
  absl::btree_set<uint64_t> queued_store_ids_;
  bool is_job_running_ = false;
  bool has_backlog_ = false;  // The last job did not empty the queue.
  Timer timer_;
};

}  // namespace nyala::storage
