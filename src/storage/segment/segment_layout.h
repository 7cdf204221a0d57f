// Adapts the layout of a merged segment to how its inputs were read. Row groups make cold lookups
// several times faster, but double the size of narrow rows. Zstandard does the opposite. See
// journal/decisions/segment-layout.md.
#pragma once

#include <cstdint>
#include <span>

#include "storage/segment/segment.h"
#include "storage/storage_options.h"

namespace nyala::storage {

enum class LayoutGoal : uint8_t {
  kFastWrite,    // Row groups only where they add little.
  kFastLookups,  // Row groups also for narrow rows.
  kFewBytes,     // Like kFastWrite, with Zstandard for narrow rows.
};

// The most that row groups add for LayoutGoal::kFastLookups. Their copies compress less.
inline constexpr uint64_t kLookupOverheadPercent = 400;

struct SegmentLayout {
  uint64_t expected_bytes = 0;
  LayoutGoal goal = LayoutGoal::kFastWrite;
};

SegmentLayout ChooseMergeLayout(std::span<const SegmentRef> inputs, bool is_tablet_idle,
                                uint64_t available_bytes, const SegmentOptions& options);

// Returns `live` from the first segment whose lookups have cost more for lack of row groups than
// its rewrite would. Returns nothing if there is none, or if the output might not fit.
std::span<const SegmentRef> FindSegmentsForRowGroups(std::span<const SegmentRef> live,
                                                     uint64_t available_bytes,
                                                     const SegmentOptions& options);

}  // namespace nyala::storage
