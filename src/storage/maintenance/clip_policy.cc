#include "storage/maintenance/clip_policy.h"

#include <algorithm>
#include <span>
#include <vector>

namespace nyala::storage {
namespace {

uint64_t SumClippedBytes(std::span<const SegmentRef> segments) {
  uint64_t byte_count = 0;
  for (const SegmentRef& segment : segments) byte_count += segment->GetClippedBytes();
  return byte_count;
}

uint64_t SumOwnBytes(std::span<const SegmentRef> segments) {
  return SumSegmentBytes(segments) - SumClippedBytes(segments);
}

// Consecutive segments from the first clipped one to the last, or as many as one merge takes.
std::vector<SegmentRef> ChooseLiveSegments(std::span<const SegmentRef> live) {
  while (!live.empty() && live.front()->GetClippedBytes() == 0) live = live.subspan(1);
  live = live.first(std::min(live.size(), kMaxMergedSegmentCount));
  while (!live.empty() && live.back()->GetClippedBytes() == 0) live = live.first(live.size() - 1);
  return {live.begin(), live.end()};
}

// A segment of history expires as a whole, so the output has about the usual size.
std::vector<SegmentRef> ChooseHistorySegments(std::span<const SegmentRef> history,
                                              const StorageOptions& options) {
  std::vector<SegmentRef> inputs;
  for (const SegmentRef& segment : history) {
    if (inputs.size() == kMaxMergedSegmentCount ||
        SumOwnBytes(inputs) >= options.history_segment_bytes)
      break;
    if (segment->GetClippedBytes() != 0) inputs.push_back(segment);
  }
  return inputs;
}

}  // namespace

bool HasExcessClippedBytes(const SegmentSet& segments, const StorageOptions& options) {
  const uint64_t clipped_bytes = SumClippedBytes(segments.live) + SumClippedBytes(segments.history);
  return clipped_bytes >= options.min_clipped_bytes &&
         clipped_bytes > 2 * (SumOwnBytes(segments.live) + SumOwnBytes(segments.history));
}

CompactionPlan PlanClipRemoval(const SegmentSet& segments, const CompactionContext& context) {
  if (!HasExcessClippedBytes(segments, context.options)) return {};
  CompactionPlan plan;
  plan.merged = SumClippedBytes(segments.live) >= SumClippedBytes(segments.history)
                    ? ChooseLiveSegments(segments.live)
                    : ChooseHistorySegments(segments.history, context.options);
  // The inputs stay on the disk for the other tablets, so the merge frees nothing by itself.
  plan.reserved_bytes = SumOwnBytes(plan.merged);
  return plan.reserved_bytes <= context.budget.available_bytes / 2 ? plan : CompactionPlan();
}

}  // namespace nyala::storage
