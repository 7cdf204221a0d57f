// Compacts many tablets into one file of live segments and one of history, in bounded steps.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "base/checksum.h"
#include "storage/maintenance/compaction_policy.h"
#include "storage/maintenance/store_task.h"
#include "storage/segment/segment_merger.h"
#include "storage/segment/segment_writer.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct CompactionTask {
  uint64_t store_id = 0;
  CancellationFlag is_cancelled;
  CompactionPlan plan;
  schema::SchemaRef schema;
  Timestamp history_floor = 0;
  bool keeps_history_tombstones = false;
  bool shares_defaults = false;

  absl::Status read_status;  // After an error, the outputs are not used.
  std::vector<SegmentFile::PendingSegment> merge_outputs;  // At most one of each kind.
  std::vector<SegmentFile::PendingSegment> copies;         // Of each of plan.relocated.
};

class CompactionJob {
 public:
  CompactionJob(std::shared_ptr<SharedResources> resources, ExtentStore& extent_store,
                std::vector<CompactionTask> tasks);

  // Blocks. Returns true once the outputs are durable, and an error if a write failed.
  absl::StatusOr<bool> RunStep();

  const std::vector<CompactionTask>& tasks() const { return tasks_; }
  uint64_t GetWrittenBytes() const {
    return live_file_.appended_bytes() + history_file_.appended_bytes();
  }

  // After the last step.
  SegmentRef GetSegment(const SegmentFile::PendingSegment& pending) const {
    const bool is_live = pending.summary.kind == SegmentKind::kLive;
    return (is_live ? live_file_ : history_file_).GetSegment(pending);
  }

 private:
  // Each does a part of the current task, and charges it to `remaining_bytes_`.
  absl::Status ContinueCopy(CompactionTask& task);
  absl::Status ContinueMerge(CompactionTask& task);
  void EndTask();

  const std::shared_ptr<SharedResources> resources_;
  std::vector<CompactionTask> tasks_;
  // The two kinds have different lifetimes, and one merge writes both at once.
  SegmentFile live_file_;
  SegmentFile history_file_;
  SegmentWriter live_writer_;
  SegmentWriter history_writer_;

  size_t task_index_ = 0;
  int64_t remaining_bytes_ = 0;  // Of the current step.
  std::optional<SegmentMerger> merger_;
  uint64_t copied_bytes_ = 0;
  ChecksumBuilder copy_checksum_;
  PodBuffer<char> copy_buffer_;
};

}  // namespace nyala::storage
