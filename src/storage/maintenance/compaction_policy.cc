#include "storage/maintenance/compaction_policy.h"

#include <algorithm>
#include <span>

namespace nyala::storage {
namespace {

using Segments = std::span<const SegmentRef>;

// Bounds a merge's memory, which holds one block of each input.
constexpr size_t kMaxMergedSegmentCount = 32;

// Returns the longest suffix whose first segment is at most 1 / `fan_in` of its size. Merging only
// such suffixes rewrites a byte about log(tablet size / flush size) / log(fan_in) times.
Segments FindTier(Segments segments, uint64_t fan_in, uint64_t min_tier_bytes) {
  // With a higher fan-in, segments of unequal size would rarely reach it within one merge.
  fan_in = std::min<uint64_t>(fan_in, kMaxMergedSegmentCount / 2);
  Segments tier;
  uint64_t total_bytes = 0;
  for (size_t count = 1; count <= std::min(segments.size(), kMaxMergedSegmentCount); ++count) {
    const uint64_t bytes = std::max(segments.last(count)[0]->GetSize(), min_tier_bytes);
    total_bytes += bytes;
    if (count > 1 && bytes * fan_in <= total_bytes) tier = segments.last(count);
  }
  return tier;
}

// Whether a merge of all live segments would remove about half of their rows.
bool HasMuchGarbage(Segments live, bool drops_tombstones, uint64_t min_bytes) {
  KeySketch sketch;
  uint64_t bytes = 0;
  uint64_t row_count = 0;
  uint64_t max_row_count = 0;
  uint64_t tombstone_count = 0;
  for (const SegmentRef& segment : live) {
    sketch.Include(segment->summary.key_sketch);
    bytes += segment->GetSize();
    row_count += segment->summary.row_count;
    max_row_count = std::max(max_row_count, segment->summary.row_count);
    if (drops_tombstones) tombstone_count += segment->summary.tombstone_count;
  }
  if (live.size() < 2 || bytes < min_bytes) return false;
  // The exact lower bound keeps an unlucky estimate from causing a merge after every flush.
  const double key_count = std::max(sketch.EstimateKeyCount(), static_cast<double>(max_row_count));
  return static_cast<double>(row_count) >= 2 * (key_count - static_cast<double>(tombstone_count));
}

bool HasDroppedColumn(const SegmentSummary& summary, const schema::Schema& schema) {
  const auto remaining_columns_end =
      std::ranges::lower_bound(schema.columns(), summary.next_column_id, {}, &schema::Column::id);
  return remaining_columns_end - schema.columns().begin() < summary.column_count;
}

// Returns the longest suffix that fits in half of `budget_bytes`, unless that leaves nothing to
// merge. The other half is for flushes and other compactions.
Segments LimitBytes(Segments segments, uint64_t budget_bytes) {
  size_t count = 0;
  for (uint64_t total_bytes = 0; count < segments.size(); ++count) {
    total_bytes += segments.last(count + 1)[0]->GetSize();
    if (total_bytes > budget_bytes / 2) return segments.last(count < 2 ? 0 : count);
  }
  return segments;
}

Segments ChooseLiveSegments(Segments live, const schema::Schema& schema, bool is_merge_amortized,
                            const StorageOptions& options, const SpaceBudget& budget) {
  const auto limit = [](Segments segments, uint64_t budget_bytes) {
    return LimitBytes(segments.last(std::min(segments.size(), kMaxMergedSegmentCount)),
                      budget_bytes);
  };
  if (HasMuchGarbage(live, !schema.version_column_index(), options.min_tier_bytes))
    return limit(live, budget.writable_bytes);
  if (is_merge_amortized) return limit(live, budget.available_bytes);
  const Segments tier = limit(FindTier(live, options.compaction_fan_in, options.min_tier_bytes),
                              budget.available_bytes);
  if (!tier.empty()) return tier;
  const auto first_stale = std::ranges::find_if(
      live, [&](const SegmentRef& segment) { return HasDroppedColumn(segment->summary, schema); });
  return limit({first_stale, live.end()}, budget.writable_bytes);
}

// Only scans of old timestamps read history, so it is merged half as eagerly.
std::vector<SegmentRef> ChooseHistorySegments(Segments history, const StorageOptions& options) {
  std::vector<SegmentRef> small_segments;
  for (const SegmentRef& segment : history) {
    if (segment->GetSize() < options.history_segment_bytes) small_segments.push_back(segment);
  }
  std::ranges::stable_sort(small_segments, std::greater(), &Segment::GetSize);
  const Segments tier =
      FindTier(small_segments, 2 * options.compaction_fan_in, options.min_tier_bytes);
  return {tier.begin(), tier.end()};
}

}  // namespace

uint64_t CompactionPlan::GetInputBytes() const {
  uint64_t bytes = 0;
  for (const SegmentRef& segment : merged) bytes += segment->GetSize();
  for (const SegmentRef& segment : relocated) bytes += segment->GetSize();
  return bytes;
}

bool IsMergeAmortized(const SegmentSet& segments, uint64_t extra_visit_count,
                      const StorageOptions& options) {
  const uint64_t visit_bytes = extra_visit_count * options.segment_visit_bytes;
  if (segments.live.size() < 2 || visit_bytes == 0 || visit_bytes < options.min_tier_bytes)
    return false;
  uint64_t bytes = 0;
  for (const SegmentRef& segment : segments.live) bytes += segment->GetSize();
  return visit_bytes >= bytes;
}

CompactionPlan PlanCompaction(const SegmentSet& segments, const schema::Schema& schema,
                              uint64_t extra_visit_count, const StorageOptions& options,
                              const ExtentStore& extent_store) {
  CompactionPlan plan;
  const SpaceBudget budget = extent_store.GetSpaceBudget();
  const Segments live =
      ChooseLiveSegments(segments.live, schema,
                         IsMergeAmortized(segments, extra_visit_count, options), options, budget);
  if (live.empty()) {
    const std::vector<SegmentRef> history = ChooseHistorySegments(segments.history, options);
    const Segments merged = LimitBytes(history, budget.available_bytes);
    plan.merged.assign(merged.begin(), merged.end());
  } else {
    plan.merged.assign(live.begin(), live.end());
    plan.keeps_tombstones = live.size() < segments.live.size() || schema.version_column_index();
  }
  for (const auto* list : {&segments.live, &segments.history}) {
    for (const SegmentRef& segment : *list) {
      if (extent_store.IsInSparseFile(*segment->extent) &&
          std::ranges::find(plan.merged, segment) == plan.merged.end() &&
          plan.GetInputBytes() + segment->GetSize() <= budget.writable_bytes) {
        plan.relocated.push_back(segment);
      }
    }
  }
  return plan;
}

}  // namespace nyala::storage
