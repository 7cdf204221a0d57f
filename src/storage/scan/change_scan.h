// Scans the last state of each key that changed in an interval of time. It reads only the blocks
// and memtable versions that were written in or after that interval.
#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "storage/tablet_contents.h"
#include "storage/tablet_view.h"

namespace nyala::storage {

// Like TabletView::ScanPage(), for the changes in (request.scan.change_start, `timestamp`]. The
// states at the start take one more short scan for each key.
absl::StatusOr<std::optional<std::string>> ScanChanges(const TabletContents& contents,
                                                       Timestamp timestamp,
                                                       const ScanPageRequest& request,
                                                       schema::ColumnBatchBuilder& output);

}  // namespace nyala::storage
