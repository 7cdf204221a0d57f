// Chooses the merges that remove other tablets' rows from the segments that a split has left to a
// tablet. Until then, a copy of the tablet transfers and stores those rows too.
#pragma once

#include "storage/maintenance/compaction_policy.h"

namespace nyala::storage {

// Whether those rows take more than twice the bytes of the tablet's own, so that one split in the
// middle causes no merge.
bool HasExcessClippedBytes(const SegmentSet& segments, const StorageOptions& options);

// Is empty without such an excess, or if the output does not fit.
CompactionPlan PlanClipRemoval(const SegmentSet& segments, const CompactionContext& context);

}  // namespace nyala::storage
