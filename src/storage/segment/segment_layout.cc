#include "storage/segment/segment_layout.h"

#include <algorithm>

namespace nyala::storage {
namespace {

// Without row groups, a cold lookup costs more than the rewrite of this many rows.
constexpr uint64_t kRewrittenRowsPerLookup = 64;
// A merge that is due anyway needs fewer lookups. Filling the cache takes two for each block.
constexpr uint64_t kMergedRowsPerLookup = 256;
// A tablet that is being written soon merges a smaller segment again.
constexpr uint64_t kBusyCompactSizeRatio = 32;

bool HasManyLookups(uint64_t lookup_count, uint64_t rows_per_lookup, const Segment& segment) {
  return lookup_count * rows_per_lookup >= segment.summary.ScaleToClip(segment.summary.row_count);
}

bool NeedsRowGroups(const Segment& segment, const SegmentOptions& options) {
  const uint64_t lookup_count = segment.cold_lookups.GetColumnarCount();
  return segment.GetSize() >= options.min_row_group_segment_bytes && lookup_count != 0 &&
         HasManyLookups(lookup_count, kRewrittenRowsPerLookup, segment);
}

// Half of the space is left for flushes and other merges.
bool FitsWithRowGroups(std::span<const SegmentRef> inputs, uint64_t available_bytes) {
  return SumSegmentBytes(inputs) * (100 + kLookupOverheadPercent) / 100 <= available_bytes / 2;
}

}  // namespace

SegmentLayout ChooseMergeLayout(std::span<const SegmentRef> inputs, bool is_tablet_idle,
                                uint64_t available_bytes, const SegmentOptions& options) {
  const uint64_t input_bytes = SumSegmentBytes(inputs);
  const Segment& largest = **std::ranges::max_element(inputs, {}, &Segment::GetSize);
  const bool is_looked_up =
      HasManyLookups(largest.cold_lookups.GetTotalCount(), kMergedRowsPerLookup, largest) ||
      NeedsRowGroups(*inputs.front(), options);
  if (is_looked_up && FitsWithRowGroups(inputs, available_bytes)) {
    return {input_bytes, LayoutGoal::kFastLookups};
  }
  const bool is_compact = input_bytes / (is_tablet_idle ? 1 : kBusyCompactSizeRatio) >=
                          options.min_compact_segment_bytes;
  return {input_bytes, is_compact ? LayoutGoal::kFewBytes : LayoutGoal::kFastWrite};
}

std::span<const SegmentRef> FindSegmentsForRowGroups(std::span<const SegmentRef> live,
                                                     uint64_t available_bytes,
                                                     const SegmentOptions& options) {
  const auto first = std::ranges::find_if(
      live, [&](const SegmentRef& segment) { return NeedsRowGroups(*segment, options); });
  const std::span<const SegmentRef> inputs(first, live.end());
  return FitsWithRowGroups(inputs, available_bytes) ? inputs : inputs.first(0);
}

}  // namespace nyala::storage
