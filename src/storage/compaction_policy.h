// Chooses what to compact in one tablet. See journal/compaction-policy.md.
#pragma once

#include <vector>

#include "schema/schema.h"
#include "storage/extent_store.h"
#include "storage/segment.h"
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

// `schema` is the one in which a merge would write.
CompactionPlan PlanCompaction(const SegmentSet& segments, const schema::Schema& schema,
                              const StorageOptions& options, const ExtentStore& extent_store);

}  // namespace nyala::storage
