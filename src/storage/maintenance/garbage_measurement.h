// Estimates how many bytes a merge would remove from each live segment of a tablet. See
// journal/bugs/garbage-keeps-disk-full.md.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/segment.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// Returns one estimate for each of contents.segments->live, from the marks and the page sizes of a
// sample of their blocks. `contents` has no memtable, and the schema in which a merge would write.
// Blocks.
absl::StatusOr<std::vector<SegmentGarbage>> MeasureGarbage(const TabletContents& contents,
                                                           Timestamp history_floor);

}  // namespace nyala::storage
