// Chooses what to compact in one tablet. See journal/compaction-policy.md.
#pragma once

#include <vector>

#include "schema/schema.h"
#include "storage/extent_store.h"
#include "storage/segment/segment.h"
#include "storage/storage_options.h"

namespace nyala::storage {

struct CompactionPlan {
  bool empty() const { return merged.empty() && relocated.empty(); }
  uint64_t GetInputBytes() const;

  // Segments of one kind that are replaced by their merge. Live ones are consecutive.
  std::vector<SegmentRef> merged;
  bool keeps_tombstones = true;
  // Segments in sparse files, which are copied unchanged.
  std::vector<SegmentRef> relocated;
};

// Whether a merge of all live segments costs less than the scans' `extra_visit_count` visits to
// segments beyond the first have.
bool IsMergeAmortized(const SegmentSet& segments, uint64_t extra_visit_count,
                      const StorageOptions& options);

// `schema` is the one in which a merge would write.
CompactionPlan PlanCompaction(const SegmentSet& segments, const schema::Schema& schema,
                              uint64_t extra_visit_count, const StorageOptions& options,
                              const ExtentStore& extent_store);

}  // namespace nyala::storage
