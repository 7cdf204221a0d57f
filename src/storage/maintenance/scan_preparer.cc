#include "storage/maintenance/scan_preparer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/segment/delete_vector_finder.h"

namespace nyala::storage {
namespace {

// Lets the tablets that become due together share a job.
constexpr Duration kInterval = 50ms;
// At a low write rate, a pass needs this many times fewer new rows.
constexpr uint64_t kLowWriteRateDivisor = 16;
// The pauses between large batches are no low write rate.
constexpr uint32_t kMinLowRateIntervalCount = 6;
// A job keeps flushed memtables in memory until it ends.
constexpr uint64_t kMaxJobRowCount = 32'768;
constexpr size_t kMaxJobTaskCount = 128;
// A tablet whose keys are not cached is left to its scans, instead of being read in every pass.
constexpr uint64_t kReadBytesPerNewRow = 64;

// Newest first, because those segments are the most likely to be cached and to be scanned.
absl::Status PrepareTablet(const PreparationTask& task) {
  const TabletContents& contents = *task.contents;
  // A frozen memtable will soon be a segment, so only the delete vectors may need its index.
  if (!contents.memtables.empty()) contents.memtables.back().LockScanIndex();

  uint64_t read_budget_bytes = task.new_row_count * kReadBytesPerNewRow;
  std::vector<SegmentReader> readers = CreateLiveReaders(contents);
  for (SegmentReader& reader : readers) {
    reader.EnableChunkReads();
    reader.SetReadBudget(read_budget_bytes);
  }
  DeleteVectorFinder vector_finder(contents, readers);
  for (size_t index = readers.size(); index-- > 0;) {
    NYALA_RETURN_IF_ERROR(readers[index].LoadIndex());
    for (const BlockEntry& block : readers[index].index().blocks) {
      NYALA_RETURN_IF_ERROR(
          vector_finder.GetVector(index, block, contents.last_timestamp).status());
    }
  }
  return absl::OkStatus();
}

// Returns the number of tablets that were not prepared completely. Damage is found again, and
// reported, by whoever needs the data.
int64_t PrepareTablets(std::vector<PreparationTask> tasks) {
  int64_t incomplete_count = 0;
  for (PreparationTask& task : tasks) {
    incomplete_count += PrepareTablet(task).ok() ? 0 : 1;
    task.contents.reset();
  }
  return incomplete_count;
}

}  // namespace

uint32_t ComputeDueRowCount(const SegmentSet& segments, const StorageOptions& options) {
  uint64_t row_count = 0;
  for (const SegmentRef& segment : segments.live) row_count += segment->summary.row_count;
  return std::min<uint64_t>(
      std::max(options.min_prepared_row_count, row_count / options.probed_rows_per_new_row),
      UINT32_MAX);
}

PreparationUrgency GetPreparationUrgency(uint64_t new_row_count, uint32_t due_row_count) {
  if (new_row_count >= due_row_count) return PreparationUrgency::kDue;
  return new_row_count * kLowWriteRateDivisor >= due_row_count ? PreparationUrgency::kAtLowWriteRate
                                                               : PreparationUrgency::kNone;
}

ScanPreparer::ScanPreparer(const Runtime& runtime, const StorageOptions& options,
                           TaskFactory create_task)
    : runtime_(runtime),
      options_(options),
      create_task_(std::move(create_task)),
      timer_(runtime.executor) {}

void ScanPreparer::QueueStore(uint64_t store_id, PreparationUrgency urgency) {
  if (urgency == PreparationUrgency::kDue) {
    waiting_store_ids_.erase(store_id);
    due_store_ids_.push_back(store_id);
  } else {
    waiting_store_ids_.insert(store_id);
  }
  if (!timer_.is_pending()) StartInterval();
}

void ScanPreparer::StartInterval() {
  timer_.Start(runtime_.clock.GetMonotonicTime() + kInterval, [this] { EndInterval(); });
}

void ScanPreparer::EndInterval() {
  const bool is_rate_low = written_row_count_ * (1s / kInterval) < options_.low_write_rate;
  low_rate_interval_count_ = is_rate_low ? low_rate_interval_count_ + 1 : 0;
  written_row_count_ = 0;
  StartJob();
  if (!due_store_ids_.empty() || !waiting_store_ids_.empty()) StartInterval();
}

void ScanPreparer::StartJob() {
  if (is_job_running_) return;
  std::vector<PreparationTask> tasks;
  uint64_t row_count = 0;
  const auto is_full = [&] {
    return row_count >= kMaxJobRowCount || tasks.size() == kMaxJobTaskCount;
  };
  while (!is_full()) {
    std::optional<PreparationTask> task;
    if (!due_store_ids_.empty()) {
      task = create_task_(due_store_ids_.front());
      due_store_ids_.pop_front();
    } else if (low_rate_interval_count_ >= kMinLowRateIntervalCount &&
               !waiting_store_ids_.empty()) {
      task = create_task_(*waiting_store_ids_.begin());
      waiting_store_ids_.erase(waiting_store_ids_.begin());
    } else {
      break;
    }
    if (!task) continue;
    row_count += task->new_row_count;
    tasks.push_back(*std::move(task));
  }
  if (tasks.empty()) return;

  is_job_running_ = true;
  runtime_.metrics.GetMetric("storage_scan_preparations_total").Add(std::ssize(tasks));
  ComputeOnWorker(
      runtime_.executor, WorkQueue::kBackground,
      [tasks = std::move(tasks)]() mutable { return PrepareTablets(std::move(tasks)); },
      [this, was_full = is_full()](int64_t incomplete_count) {
        runtime_.metrics.GetMetric("storage_incomplete_scan_preparations_total")
            .Add(incomplete_count);
        is_job_running_ = false;
        // Otherwise the stores that became due meanwhile wait for others to join them.
        if (was_full) StartJob();
      });
}

}  // namespace nyala::storage
