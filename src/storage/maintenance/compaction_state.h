// Decides when one tablet's garbage is measured, and keeps the counts that its compactions depend
// on.
#pragma once

#include <cstdint>
#include <span>

#include "storage/maintenance/compaction_policy.h"
#include "storage/segment/segment.h"

namespace nyala::storage {

// A tablet runs one job at a time: a measurement of its superseded rows, or a compaction. Time is
// counted in maintenance passes.
class CompactionState {
 public:
  // For rows that may supersede those of older segments.
  void AddUnmeasuredRows(uint64_t row_count);
  void RecordWrite() { idle_pass_count_ = 0; }
  void RecordScan(size_t live_segment_count) { extra_visit_count_ += live_segment_count - 1; }
  void RecordMaintenancePass();

  bool is_job_running() const { return is_job_running_; }
  bool IsIdle() const;
  uint8_t pass_count() const { return pass_count_; }
  uint64_t extra_visit_count() const { return extra_visit_count_; }

  // Returns whether a measurement of `live` was due, and is now running.
  bool TryStartMeasurement(std::span<const SegmentRef> live, const CompactionContext& context,
                           bool is_flushing);
  void StartCompaction(bool merges_all_segments);
  void CompleteJob() { is_job_running_ = false; }
  void AbandonJob();

  // Whether flushing a memtable of `version_count` versions and `unflushed_bytes` may free much of
  // `live`. Deletes are small, so they reach no limit of the memtable.
  bool IsEarlyFlushDue(std::span<const SegmentRef> live, const CompactionContext& context,
                       uint64_t version_count, uint64_t unflushed_bytes) const;

 private:
  bool IsMeasurementDue(std::span<const SegmentRef> live, const CompactionContext& context,
                        bool is_flushing) const;

  uint64_t extra_visit_count_ = 0;  // See IsMergeAmortized(). Since the last merge of all segments.
  uint32_t unmeasured_row_count_ = 0;  // Flushed since the last measurement began.
  uint8_t idle_pass_count_ = 0;        // Since the last write, up to a limit.
  uint8_t pass_count_ = 0;             // Since the last periodic flush.
  bool is_job_running_ : 1 = false;
  bool is_periodic_measurement_due_ : 1 = false;
  bool is_measurement_unused_ : 1 = false;  // No compaction has been planned since it began.
};

}  // namespace nyala::storage
