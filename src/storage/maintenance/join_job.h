// Writes an intact snapshot from the damaged snapshots of several replicas of one tablet.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/segment_merger.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// See TabletStore::PrepareReconstruction(). Sets the history floor and the filters of `settings`.
// Blocks.
absl::StatusOr<StoreSnapshot> JoinSnapshots(const std::vector<StoreSnapshot>& snapshots,
                                            SegmentMerger::Settings settings,
                                            const SegmentOptions& segment_options,
                                            SharedResources& resources, ExtentStore& extent_store);

}  // namespace nyala::storage
