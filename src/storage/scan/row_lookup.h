// Finds the latest rows of keys in a tablet's live segments.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/tablet_contents.h"
#include "storage/tablet_view.h"

namespace nyala::storage {

// Returns the row value of each key in contents.schema, or nullopt if the row does not exist.
absl::StatusOr<std::vector<std::optional<std::string>>> LookUpInSegments(
    const TabletContents& contents, std::span<const std::string> keys, ValueLimits limits);

}  // namespace nyala::storage
