// Writes the delete vectors of many tablets into one file, and counts their garbage, in bounded
// steps.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "absl/status/status.h"
#include "storage/maintenance/delete_vector_policy.h"
#include "storage/maintenance/store_task.h"
#include "storage/segment/delete_vector_format.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct DeleteVectorTask {
  DeleteVectorAction action = DeleteVectorAction::kUpdate;
  // It has no memtable, and the schema in which a merge would write. Only the task refers to it.
  std::shared_ptr<TabletContents> contents;
  CancellationFlag is_cancelled;
  Timestamp history_floor = 0;
};

class DeleteVectorJob {
 public:
  struct TaskResult {
    uint64_t store_id = 0;
    absl::Status read_status;
  };

  DeleteVectorJob(ExtentStore& extent_store, std::vector<DeleteVectorTask> tasks);
  ~DeleteVectorJob();

  // Blocks. Returns true after the last step.
  bool RunStep(uint64_t max_row_count);

  // Called on the loop, after the last step. Garbage is counted even if no vector was written.
  void InstallResults();

  const std::vector<TaskResult>& task_results() const { return task_results_; }
  const absl::StatusOr<std::vector<ExtentRef>>& extents() const { return extents_; }

 private:
  class TabletJoin;

  struct SegmentResult {
    // A merge may replace the segment meanwhile, and must then free its space.
    std::weak_ptr<const Segment> segment;
    std::optional<SegmentGarbage> garbage;
    StoredDeleteVectors vectors;
    std::optional<size_t> extent_index;  // Replaces vectors.extent.
  };

  // Each returns whether the task is complete.
  absl::StatusOr<bool> ContinueUpdate(const DeleteVectorTask& task);
  absl::StatusOr<bool> RelocateVectors(const DeleteVectorTask& task);

  const ExtentStore& extent_store_;
  const bool writes_vectors_;  // Not while the disk space is low.
  std::vector<DeleteVectorTask> tasks_;
  DeleteVectorFile file_;
  std::unique_ptr<TabletJoin> join_;  // Of the current task.
  int64_t remaining_row_count_ = 0;   // Of the current step.

  std::vector<TaskResult> task_results_;
  std::vector<SegmentResult> segment_results_;
  absl::StatusOr<std::vector<ExtentRef>> extents_;
};

}  // namespace nyala::storage
