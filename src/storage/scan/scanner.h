// Scans all segments and memtables of a tablet, a key range at a time.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "storage/scan/scan_source.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// Gives context.sink the matching rows from context.start_key on, until `end_key` (empty is
// unbounded) or until the sink holds `max_bytes`, which it usually exceeds by part of a block per
// source. Returns the key from which to continue, or nullopt if no rows remain.
absl::StatusOr<std::optional<std::string>> ScanKeyRange(const TabletContents& contents,
                                                        ScanContext& context,
                                                        std::string_view end_key,
                                                        uint64_t max_bytes);

}  // namespace nyala::storage
