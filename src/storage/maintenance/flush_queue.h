// Packs the flushes of many stores into jobs, and runs each job until it succeeds.
#pragma once

#include <deque>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/functional/any_invocable.h"
#include "runtime/runtime.h"
#include "storage/maintenance/flush_job.h"

namespace nyala::storage {

// Used on the loop only. `extent_store` must outlive it.
class FlushQueue {
 public:
  // `on_flushed` runs on the loop once the outputs of a job are durable.
  FlushQueue(const Runtime& runtime, std::shared_ptr<SharedResources> resources,
             ExtentStore& extent_store, absl::AnyInvocable<void(FlushJob&)> on_flushed);

  // The tasks of one loop iteration share jobs.
  void AddTask(FlushTask task);

  // Whether the oldest job has written nothing for seconds.
  bool IsHung() const;
  // Whether that has lasted long, or a flush that is still needed has failed several times in a
  // row.
  bool IsStalled() const;
  bool IsStalled(uint64_t store_id) const { return stalled_store_ids_.contains(store_id); }

 private:
  void StartJobs();
  void RunJob(std::vector<FlushTask> tasks);
  void ScheduleProgressCheck();
  void ForgetJob(const FlushJob& job);
  void CompleteJob(FlushJob& job);
  void RetryJobLater(FlushJob& job, const absl::Status& cause);

  const Runtime runtime_;
  const std::shared_ptr<SharedResources> resources_;
  ExtentStore& extent_store_;
  absl::AnyInvocable<void(FlushJob&)> on_flushed_;
  std::vector<FlushTask> ready_tasks_;
  std::vector<FlushTask> failed_tasks_;
  absl::btree_set<uint64_t> stalled_store_ids_;
  bool is_failing_ = false;
  Timer retry_timer_;
  std::deque<const FlushJob*> running_jobs_;  // Oldest first.
  // Of the oldest job. Checks are counted, so that a pause of the process is no hang.
  uint64_t checked_bytes_ = 0;
  int idle_check_count_ = 0;
  Timer progress_timer_{runtime_.executor};
};

}  // namespace nyala::storage
