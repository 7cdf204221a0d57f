#include "storage/maintenance/compaction_state.h"

#include <algorithm>

namespace nyala::storage {
namespace {

// A tablet is idle after this many maintenance passes without a write.
constexpr uint8_t kIdlePassCount = 3;
// Row counts do not reveal the deletion of a few large rows. So after this many passes, a tablet
// with segments is flushed and measured, however few rows were written.
constexpr uint8_t kPeriodicPassCount = 30;
// Rows that supersede less than one of this many parts of a tablet wait for the periodic pass.
constexpr uint64_t kMeasurementStepCount = 32;
// A tablet that is being written is flushed early if that may free this many times its memtable.
constexpr uint64_t kMinFreedBytesPerFlushedByte = 4;

}  // namespace

void CompactionState::AddUnmeasuredRows(uint64_t row_count) {
  unmeasured_row_count_ = std::min<uint64_t>(unmeasured_row_count_ + row_count, UINT32_MAX);
}

void CompactionState::RecordMaintenancePass() {
  if (idle_pass_count_ < kIdlePassCount) ++idle_pass_count_;
  // The measurement follows the flush, which the previous pass has requested.
  if (pass_count_ == kPeriodicPassCount) {
    pass_count_ = 0;
    is_periodic_measurement_due_ = true;
  }
  ++pass_count_;
}

bool CompactionState::IsIdle() const { return idle_pass_count_ == kIdlePassCount; }

bool CompactionState::IsMeasurementDue(std::span<const SegmentRef> live,
                                       const CompactionContext& context, bool is_flushing) const {
  const uint64_t live_bytes = SumSegmentBytes(live);
  if (live.empty() || live_bytes < context.options.min_tier_bytes) return false;
  if (is_periodic_measurement_due_ && !is_flushing) {
    return unmeasured_row_count_ > 0 || HasDroppedColumn(live[0]->summary, context.schema);
  }
  const uint64_t added_bytes = EstimateSupersededBytes(live, unmeasured_row_count_);
  return added_bytes > live_bytes / kMeasurementStepCount &&
         IsGarbageMergeDue(live, added_bytes, context);
}

bool CompactionState::TryStartMeasurement(std::span<const SegmentRef> live,
                                          const CompactionContext& context, bool is_flushing) {
  // Frequent flushes must not cause only measurements.
  if (is_measurement_unused_) {
    is_measurement_unused_ = false;
    return false;
  }
  const bool is_due = IsMeasurementDue(live, context, is_flushing);
  if (!is_flushing) is_periodic_measurement_due_ = false;
  if (!is_due) return false;
  is_job_running_ = is_measurement_unused_ = true;
  unmeasured_row_count_ = 0;
  return true;
}

void CompactionState::StartCompaction(bool merges_all_segments) {
  is_job_running_ = true;
  if (merges_all_segments) extra_visit_count_ = 0;
}

void CompactionState::AbandonJob() {
  // The next periodic measurement replaces one that has failed.
  if (is_measurement_unused_) AddUnmeasuredRows(1);
  is_job_running_ = false;
}

bool CompactionState::IsEarlyFlushDue(std::span<const SegmentRef> live,
                                      const CompactionContext& context, uint64_t version_count,
                                      uint64_t unflushed_bytes) const {
  const uint64_t superseded_bytes = EstimateSupersededBytes(live, version_count);
  const uint64_t live_bytes = SumSegmentBytes(live);
  if (pass_count_ == kPeriodicPassCount) return live_bytes >= context.options.min_tier_bytes;
  return (context.is_idle || std::min(superseded_bytes, live_bytes) >=
                                 kMinFreedBytesPerFlushedByte * unflushed_bytes) &&
         superseded_bytes > live_bytes / kMeasurementStepCount &&
         IsGarbageMergeDue(live, superseded_bytes, context);
}

}  // namespace nyala::storage
