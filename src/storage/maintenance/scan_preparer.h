// Merge on write: a leader indexes and transposes its new versions, and finds the rows that
// they supersede, before a scan asks for that. The results are only caches, which a scan completes
// where they are missing. See journal/decisions/merge-on-write.md.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/functional/any_invocable.h"
#include "runtime/runtime.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

enum class PreparationUrgency : uint8_t {
  kNone,
  kAtLowWriteRate,  // See StorageOptions::low_write_rate.
  kDue,
};

// A pass probes every row of a tablet's segments, so it waits until this many rows are new.
uint32_t ComputeDueRowCount(const SegmentSet& segments, const StorageOptions& options);

PreparationUrgency GetPreparationUrgency(uint64_t new_row_count, uint32_t due_row_count);

struct PreparationTask {
  std::shared_ptr<const TabletContents> contents;
  uint64_t new_row_count = 0;
};

// Used on the loop only. It runs one job at a time.
class ScanPreparer {
 public:
  // Returns nullopt if the store no longer exists.
  using TaskFactory = absl::AnyInvocable<std::optional<PreparationTask>(uint64_t store_id)>;

  ScanPreparer(const Runtime& runtime, const StorageOptions& options, TaskFactory create_task);

  // Called when the urgency of a store has risen.
  void QueueStore(uint64_t store_id, PreparationUrgency urgency);
  void CountWrittenRows(uint64_t row_count) { written_row_count_ += row_count; }

 private:
  void StartInterval();
  void EndInterval();
  void StartJob();

  const Runtime runtime_;
  const StorageOptions& options_;
  TaskFactory create_task_;
  std::deque<uint64_t> due_store_ids_;
  absl::btree_set<uint64_t> waiting_store_ids_;  // With kAtLowWriteRate.
  uint64_t written_row_count_ = 0;               // Since the last interval ended.
  uint64_t low_rate_interval_count_ = 0;         // Consecutive ones.
  bool is_job_running_ = false;
  Timer timer_;
};

}  // namespace nyala::storage
