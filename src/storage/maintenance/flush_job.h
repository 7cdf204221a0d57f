// Writes the memtables of many tablets into one file.
#pragma once

#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "storage/extent_store.h"
#include "storage/maintenance/store_task.h"
#include "storage/memtable/memtable.h"
#include "storage/segment/segment_writer.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct FlushTask {
  uint64_t GetMemoryBytes() const;

  uint64_t store_id = 0;
  CancellationFlag is_cancelled;
  std::vector<std::shared_ptr<const Memtable>> memtables;  // Frozen, oldest first.
  Timestamp history_floor = 0;
  bool keeps_history_tombstones = false;
  bool has_older_segments = false;  // Without any, a tombstone hides nothing and is left out.

  uint32_t failure_count = 0;
  std::vector<SegmentFile::PendingSegment> outputs;  // The live ones are oldest first.
};

class FlushJob {
 public:
  FlushJob(std::shared_ptr<SharedResources> resources, ExtentStore& extent_store,
           std::vector<FlushTask> tasks)
      : resources_(std::move(resources)),
        file_(extent_store.CreateFlushFileWriter()),
        tasks_(std::move(tasks)) {}

  // Blocks. On success, the outputs of the tasks that were not cancelled are durable in file().
  absl::Status Run();

  std::vector<FlushTask>& tasks() { return tasks_; }
  const SegmentFile& file() const { return file_; }

  // Set by the FlushQueue.
  MonotonicTime submission_time;
  MonotonicTime start_time;

 private:
  const std::shared_ptr<SharedResources> resources_;
  const SegmentOptions segment_options_ = resources_->options.GetSegmentOptions();
  SegmentFile file_;
  std::vector<FlushTask> tasks_;
};

}  // namespace nyala::storage
