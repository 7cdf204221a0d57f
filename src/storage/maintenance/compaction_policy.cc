#include "storage/maintenance/compaction_policy.h"

#include <algorithm>
#include <span>

#include "storage/maintenance/clip_policy.h"

namespace nyala::storage {
namespace {

using Segments = std::span<const SegmentRef>;

// The share of garbage at which segments are merged. Each rewritten byte then frees this much.
constexpr double kBusyGarbageShare = 1.0 / 2;
constexpr double kIdleGarbageShare = 1.0 / 8;
constexpr double kMinGarbageShare = 1.0 / 16;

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

struct MergeEstimate {
  // With margins for the error of the measurement, and for another encoding.
  uint64_t GetOutputBytes() const {
    const uint64_t kept_bytes = input_bytes - freed_bytes - clipped_bytes;
    return kept_bytes + std::min(kept_bytes, freed_bytes + clipped_bytes) / 8 + kept_bytes / 32;
  }

  uint64_t input_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t freed_bytes = 0;    // The part of the garbage that does not move to history.
  uint64_t clipped_bytes = 0;  // Likewise, but the other child of a split may still use them.
};

// `inputs` is a suffix of `live`.
MergeEstimate EstimateMerge(Segments inputs, Segments live, const CompactionContext& context) {
  const bool drops_tombstones =
      inputs.size() == live.size() && !context.schema.version_column_index();
  MergeEstimate estimate;
  for (const SegmentRef& segment : inputs) {
    const SegmentGarbage& garbage = segment->garbage;
    const uint64_t tombstone_bytes = drops_tombstones ? garbage.tombstone_bytes : 0;
    const uint64_t expired_bytes =
        garbage.max_end <= context.history_floor ? garbage.removed_bytes : garbage.expired_bytes;
    const SegmentClip* clip = segment->summary.clip.get();
    const uint64_t clipped_bytes =
        clip != nullptr && clip->is_share_measured ? segment->GetClippedBytes() : 0;
    const uint64_t own_bytes = segment->GetSize() - clipped_bytes;
    estimate.input_bytes += segment->GetSize();
    estimate.clipped_bytes += clipped_bytes;
    estimate.garbage_bytes +=
        clipped_bytes + std::min(garbage.removed_bytes + tombstone_bytes, own_bytes);
    estimate.freed_bytes += std::min(expired_bytes + tombstone_bytes, own_bytes);
  }
  return estimate;
}

// A merge needs space for its output. So it is due before that much garbage in every tablet would
// exceed the space that its output leaves, with a margin for the rows that arrive meanwhile.
bool HasMuchGarbage(const MergeEstimate& estimate, const CompactionContext& context) {
  const double spare_bytes = static_cast<double>(context.budget.available_bytes) -
                             1.5 * static_cast<double>(estimate.GetOutputBytes());
  const auto file_bytes = static_cast<double>(context.extent_store.GetUsage().file_bytes + 1);
  const double share = std::clamp(spare_bytes / file_bytes, kMinGarbageShare,
                                  context.is_idle ? kIdleGarbageShare : kBusyGarbageShare);
  return estimate.input_bytes >= context.options.min_tier_bytes &&
         static_cast<double>(estimate.garbage_bytes) >=
             share * static_cast<double>(estimate.input_bytes);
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

// If all of `live` has much garbage, returns the longest suffix that has much too and whose output
// fits. Sets the byte counts of `plan`.
Segments ChooseGarbageSegments(Segments live, const CompactionContext& context,
                               CompactionPlan& plan) {
  if (!IsGarbageMergeDue(live, 0, context)) return {};
  if (live.size() > kMaxMergedSegmentCount) {
    // The next merge can then include the oldest segment.
    const size_t count = live.size() - kMaxMergedSegmentCount + 1;
    return LimitBytes(live.last(std::min(count, kMaxMergedSegmentCount)),
                      context.budget.writable_bytes);
  }
  for (Segments inputs = live; !inputs.empty(); inputs = inputs.subspan(1)) {
    const MergeEstimate estimate = EstimateMerge(inputs, live, context);
    if (!HasMuchGarbage(estimate, context)) continue;
    const bool frees_space = static_cast<double>(estimate.freed_bytes) >=
                             kMinGarbageShare * static_cast<double>(estimate.input_bytes);
    if (estimate.GetOutputBytes() <=
        (frees_space ? context.budget.writable_bytes : context.budget.available_bytes)) {
      plan.reserved_bytes = estimate.GetOutputBytes();
      return inputs;
    }
    if (frees_space && plan.blocked_bytes == 0) plan.blocked_bytes = estimate.GetOutputBytes();
  }
  return {};
}

Segments ChooseLiveSegments(const SegmentSet& segments, const CompactionContext& context,
                            CompactionPlan& plan) {
  const Segments live = segments.live;
  const StorageOptions& options = context.options;
  const SpaceBudget& budget = context.budget;
  const auto limit = [](Segments inputs, uint64_t budget_bytes) {
    return LimitBytes(inputs.last(std::min(inputs.size(), kMaxMergedSegmentCount)), budget_bytes);
  };
  if (const Segments inputs = ChooseGarbageSegments(live, context, plan); !inputs.empty()) {
    return inputs;
  }
  if (IsMergeAmortized(segments, context.extra_visit_count, options))
    return limit(live, budget.available_bytes);
  if (const Segments inputs =
          FindSegmentsForRowGroups(live, budget.available_bytes, options.GetSegmentOptions());
      !inputs.empty()) {
    return inputs.first(std::min(inputs.size(), kMaxMergedSegmentCount));
  }
  const Segments tier = limit(FindTier(live, options.compaction_fan_in, options.min_tier_bytes),
                              budget.available_bytes);
  if (!tier.empty()) return tier;
  const auto first_stale = std::ranges::find_if(live, [&](const SegmentRef& segment) {
    return HasDroppedColumn(segment->summary, context.schema);
  });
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

// Small segments share their files, so a merge of them rarely frees a file. Its output would take
// the space that relocations need.
bool MustYieldToRelocations(Segments inputs, const CompactionContext& context) {
  const ExtentUsage usage = context.extent_store.GetUsage();
  return usage.has_relocatable_file &&
         SumSegmentBytes(inputs) < context.options.packed_file_bytes &&
         usage.file_bytes - usage.referenced_bytes >
             std::max(usage.file_bytes / 8, context.budget.writable_bytes);
}

}  // namespace

uint64_t CompactionPlan::GetInputBytes() const {
  return SumSegmentBytes(merged) + SumSegmentBytes(relocated);
}

bool CompactionPlan::HasInput(const Segment* segment) const {
  const auto is_same = [&](const SegmentRef& input) { return input.get() == segment; };
  return std::ranges::any_of(merged, is_same) || std::ranges::any_of(relocated, is_same);
}

// The oldest segment may have much larger rows than those that supersede them.
uint64_t EstimateSupersededBytes(Segments live, uint64_t row_count) {
  uint64_t stored_row_count = 0;
  for (const SegmentRef& segment : live) stored_row_count += segment->summary.row_count;
  if (live.empty() || live[0]->summary.row_count == 0) return 0;
  const uint64_t row_bytes = std::max(SumSegmentBytes(live) / stored_row_count,
                                      live[0]->GetSize() / live[0]->summary.row_count);
  return row_count * (row_bytes + 1);
}

bool IsGarbageMergeDue(Segments live, uint64_t added_garbage_bytes,
                       const CompactionContext& context) {
  MergeEstimate estimate = EstimateMerge(live, live, context);
  estimate.garbage_bytes += added_garbage_bytes;
  return !live.empty() && HasMuchGarbage(estimate, context);
}

bool HasDroppedColumn(const SegmentSummary& summary, const schema::Schema& schema) {
  const auto remaining_columns_end =
      std::ranges::lower_bound(schema.columns(), summary.next_column_id, {}, &schema::Column::id);
  return remaining_columns_end - schema.columns().begin() < summary.column_count;
}

bool IsMergeAmortized(const SegmentSet& segments, uint64_t extra_visit_count,
                      const StorageOptions& options) {
  const uint64_t visit_bytes = extra_visit_count * options.segment_visit_bytes;
  if (segments.live.size() < 2 || visit_bytes == 0 || visit_bytes < options.min_tier_bytes)
    return false;
  return visit_bytes >= SumSegmentBytes(segments.live);
}

CompactionPlan PlanCompaction(const SegmentSet& segments, const CompactionContext& context) {
  CompactionPlan plan = PlanClipRemoval(segments, context);
  if (!plan.empty()) return plan;
  const SpaceBudget& budget = context.budget;
  const Segments live = ChooseLiveSegments(segments, context, plan);
  if (MustYieldToRelocations(live, context)) {
    plan.reserved_bytes = 0;
  } else if (live.empty()) {
    const std::vector<SegmentRef> history =
        ChooseHistorySegments(segments.history, context.options);
    const Segments merged = LimitBytes(history, budget.available_bytes);
    plan.merged.assign(merged.begin(), merged.end());
  } else {
    plan.merged.assign(live.begin(), live.end());
    plan.layout = ChooseMergeLayout(live, context.is_idle, budget.available_bytes,
                                    context.options.GetSegmentOptions());
    plan.keeps_tombstones =
        live.size() < segments.live.size() || context.schema.version_column_index();
  }
  for (const auto* list : {&segments.live, &segments.history}) {
    for (const SegmentRef& segment : *list) {
      if (context.extent_store.IsInSparseFile(*segment->extent) &&
          std::ranges::find(plan.merged, segment) == plan.merged.end() &&
          plan.GetInputBytes() + segment->GetSize() <= budget.writable_bytes) {
        plan.relocated.push_back(segment);
      }
    }
  }
  return plan;
}

// It waits for two tiers' worth of segments. Otherwise such merges could overlap without end, and
// PlanCompaction() would never run.
CompactionPlan PlanConcurrentMerge(Segments newer_segments, const CompactionContext& context) {
  const StorageOptions& options = context.options;
  if (newer_segments.size() < size_t{2} * options.compaction_fan_in) return {};
  const Segments tier =
      LimitBytes(FindTier(newer_segments, options.compaction_fan_in, options.min_tier_bytes),
                 context.budget.available_bytes);
  if (tier.empty()) return {};
  CompactionPlan plan{.merged = {tier.begin(), tier.end()}};
  plan.layout = ChooseMergeLayout(tier, context.is_idle, context.budget.available_bytes,
                                  options.GetSegmentOptions());
  return plan;
}

}  // namespace nyala::storage
