// Writes the memtables of many tablets into one file.
#pragma once

#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "storage/extent_store.h"
#include "storage/memtable.h"
#include "storage/segment_writer.h"
#include "storage/storage_options.h"
#include "storage/store_task.h"

namespace nyala::storage {

struct FlushTask {
  uint64_t GetMemoryBytes() const;

  uint64_t store_id = 0;
  CancellationFlag is_cancelled;
  std::vector<std::shared_ptr<const Memtable>> memtables;  // Frozen, oldest first.
  Timestamp history_floor = 0;
  bool has_older_segments = false;  // Without any, a tombstone hides nothing and is left out.

  std::vector<SegmentFile::PendingSegment> outputs;  // The live ones are oldest first.
};

class FlushJob {
 public:
  FlushJob(const SegmentOptions& options, ExtentStore& extent_store, std::vector<FlushTask> tasks)
      : options_(options), file_(extent_store), tasks_(std::move(tasks)) {}

  // Blocks. On success, the outputs of the tasks that were not cancelled are durable in file().
  absl::Status Run();

  std::vector<FlushTask>& tasks() { return tasks_; }
  const SegmentFile& file() const { return file_; }

 private:
  const SegmentOptions options_;
  SegmentFile file_;
  std::vector<FlushTask> tasks_;
};

}  // namespace nyala::storage
