// Keeps the counts that one tablet's compactions depend on.
#pragma once

#include <cstdint>
#include <forward_list>
#include <span>

#include "storage/maintenance/compaction_policy.h"
#include "storage/segment/segment.h"

namespace nyala::storage {

// Time is counted in maintenance passes.
class CompactionState {
 public:
  // `store_id` offsets the periodic flush, or all stores of a server would have it at once.
  explicit CompactionState(uint64_t store_id);

  void RecordWrite() { idle_pass_count_ = 0; }
  void RecordScan(size_t live_segment_count) { extra_visit_count_ += live_segment_count - 1; }
  void RecordMaintenancePass();

  bool is_job_running() const { return !newest_inputs_.empty(); }
  bool IsIdle() const;
  uint8_t pass_count() const { return pass_count_; }
  uint64_t extra_visit_count() const { return extra_visit_count_; }

  void StartCompaction(const CompactionPlan& plan, std::span<const SegmentRef> live);
  void EndCompaction(const CompactionPlan& plan);
  // The suffix of `live` that is newer than the inputs of all running compactions.
  std::span<const SegmentRef> GetUnclaimedSegments(std::span<const SegmentRef> live) const;

  // Whether flushing a memtable of `version_count` versions and `unflushed_bytes` may free much of
  // `live`. Deletes are small, so they reach no limit of the memtable.
  bool IsEarlyFlushDue(std::span<const SegmentRef> live, const CompactionContext& context,
                       uint64_t version_count, uint64_t unflushed_bytes) const;

 private:
  // One input of each running compaction: its newest live one, if it has any.
  std::forward_list<const Segment*> newest_inputs_;
  uint64_t extra_visit_count_ = 0;  // See IsMergeAmortized(). Since the last merge of all segments.
  uint8_t idle_pass_count_ = 0;     // Since the last write, up to a limit.
  uint8_t pass_count_ = 0;          // Since the last periodic flush.
};

}  // namespace nyala::storage
