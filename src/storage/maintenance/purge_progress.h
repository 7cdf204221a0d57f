// Chooses the merges of one tablet's purge. See journal/decisions/purge.md.
#pragma once

#include <cstdint>

#include "absl/container/flat_hash_set.h"
#include "storage/maintenance/compaction_policy.h"
#include "storage/segment/segment.h"

namespace nyala::storage {

// A purge waits for a snapshot, which flushes the memtables and gives the merges the current
// schema. Any merge that starts later leaves out the dropped columns and the history below the
// floor. So one merge of the oldest live segments, and one of each older history segment, suffice.
class PurgeProgress {
 public:
  // `history_floor` is the store's, and no version within `bounds` is later.
  PurgeProgress(PurgeBounds bounds, Timestamp history_floor)
      : bounds_(bounds), history_floor_(history_floor) {}

  const PurgeBounds& bounds() const { return bounds_; }

  void RecordFlushStart();
  void RecordFlushEnd();

  // Requires that no compaction is running. The plan is empty if no merge is due, or if it does
  // not fit in the budget.
  CompactionPlan PlanMerge(const SegmentSet& segments, const CompactionContext& context);
  void RecordCompaction(const CompactionPlan& plan);
  // The store has gone back to the segments of its last snapshot.
  void RepeatMerges();

  // Requires that no compaction is running.
  bool IsFinished(const SegmentSet& segments) const;

 private:
  enum class Stage : uint8_t { kUnflushed, kFlushing, kFlushed, kMergingLive, kMergingHistory };

  CompactionPlan PlanLiveMerge(const SegmentSet& segments, const CompactionContext& context);
  CompactionPlan PlanHistoryMerge(const SegmentSet& segments,
                                  const CompactionContext& context) const;

  const PurgeBounds bounds_;
  const Timestamp history_floor_;
  Stage stage_ = Stage::kUnflushed;
  // The cache ID of the first input of the running merge that ends kMergingLive, or zero.
  uint64_t final_input_id_ = 0;
  absl::flat_hash_set<uint64_t> old_history_ids_;  // Cache IDs, which relocations keep.
};

}  // namespace nyala::storage
