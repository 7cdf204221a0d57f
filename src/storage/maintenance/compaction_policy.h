// Chooses what to compact in one tablet. See journal/decisions/compaction-policy.md.
#pragma once

#include <span>
#include <vector>

#include "schema/schema.h"
#include "storage/extent_store.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_layout.h"
#include "storage/storage_options.h"

namespace nyala::storage {

// Bounds a merge's memory, which holds one block of each input.
inline constexpr size_t kMaxMergedSegmentCount = 32;

struct CompactionPlan {
  bool empty() const { return merged.empty() && relocated.empty(); }
  uint64_t GetInputBytes() const;
  bool HasInput(const Segment* segment) const;

  // Segments of one kind that are replaced by their merge. Live ones are consecutive.
  std::vector<SegmentRef> merged;
  bool keeps_tombstones = true;
  Timestamp dropped_tombstone_timestamp = 0;  // Tombstones up to it are never kept.
  SegmentLayout layout = {};                  // Of a live output.
  // Segments in sparse files, which are copied unchanged.
  std::vector<SegmentRef> relocated;
  // The output of `merged`, if that removes garbage. New rows must leave this space free.
  uint64_t reserved_bytes = 0;
  // The output of a merge that is due and would free space, but does not fit.
  uint64_t blocked_bytes = 0;
};

// The state of a tablet and of its disk, other than the segments.
struct CompactionContext {
  const schema::Schema& schema;  // In which a merge would write.
  const StorageOptions& options;
  const ExtentStore& extent_store;
  SpaceBudget budget;
  Timestamp history_floor = 0;
  uint64_t extra_visit_count = 0;
  bool is_idle = false;  // No row has been written for several maintenance intervals.
};

// The bytes of `live` that `row_count` newer rows may supersede.
uint64_t EstimateSupersededBytes(std::span<const SegmentRef> live, uint64_t row_count);

// Whether all of `live` would be merged if it had `added_garbage_bytes` more than was measured.
bool IsGarbageMergeDue(std::span<const SegmentRef> live, uint64_t added_garbage_bytes,
                       const CompactionContext& context);

bool HasDroppedColumn(const SegmentSummary& summary, const schema::Schema& schema);

// Whether a merge of all live segments costs less than the scans' `extra_visit_count` visits to
// segments beyond the first have.
bool IsMergeAmortized(const SegmentSet& segments, uint64_t extra_visit_count,
                      const StorageOptions& options);

CompactionPlan PlanCompaction(const SegmentSet& segments, const CompactionContext& context);

// For a tablet with running compactions. `newer_segments` are the live ones after all their inputs.
CompactionPlan PlanConcurrentMerge(std::span<const SegmentRef> newer_segments,
                                   const CompactionContext& context);

}  // namespace nyala::storage
