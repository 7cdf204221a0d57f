#include "storage/maintenance/purge_progress.h"

#include <algorithm>
#include <span>

namespace nyala::storage {

void PurgeProgress::RecordFlushStart() {
  if (stage_ == Stage::kUnflushed) stage_ = Stage::kFlushing;
}

void PurgeProgress::RecordFlushEnd() {
  if (stage_ == Stage::kFlushing) stage_ = Stage::kFlushed;
}

void PurgeProgress::RepeatMerges() {
  stage_ = std::min(stage_, Stage::kFlushed);
  final_input_id_ = 0;
}

CompactionPlan PurgeProgress::PlanMerge(const SegmentSet& segments,
                                        const CompactionContext& context) {
  final_input_id_ = 0;
  if (stage_ < Stage::kFlushed) return {};
  if (stage_ == Stage::kFlushed) {
    for (const SegmentRef& segment : segments.history) old_history_ids_.insert(segment->cache_id);
    stage_ = Stage::kMergingLive;
  }
  if (segments.live.empty()) stage_ = Stage::kMergingHistory;
  CompactionPlan plan = stage_ == Stage::kMergingLive ? PlanLiveMerge(segments, context)
                                                      : PlanHistoryMerge(segments, context);
  for (const SegmentRef& input : plan.merged) {
    plan.reserved_bytes += input->summary.ScaleToClip(input->GetSize());
  }
  if (plan.reserved_bytes <= context.budget.writable_bytes) return plan;
  final_input_id_ = 0;
  return {};
}

CompactionPlan PurgeProgress::PlanLiveMerge(const SegmentSet& segments,
                                            const CompactionContext& context) {
  const std::span<const SegmentRef> inputs =
      std::span(segments.live).first(std::min(segments.live.size(), kMaxMergedSegmentCount));
  if (inputs.size() == segments.live.size() ||
      inputs.back()->summary.max_timestamp >= history_floor_) {
    final_input_id_ = inputs.front()->cache_id;
  }
  return {.merged = {inputs.begin(), inputs.end()},
          .dropped_tombstone_timestamp = context.schema.version_column_index()
                                             ? bounds_.tombstone_timestamp
                                             : bounds_.timestamp,
          .layout = ChooseMergeLayout(inputs, context.is_idle, context.budget.available_bytes,
                                      context.options.GetSegmentOptions())};
}

// A segment of history expires as a whole, so the output has about the usual size.
CompactionPlan PurgeProgress::PlanHistoryMerge(const SegmentSet& segments,
                                               const CompactionContext& context) const {
  CompactionPlan plan;
  for (const SegmentRef& segment : segments.history) {
    if (plan.merged.size() == kMaxMergedSegmentCount ||
        plan.GetInputBytes() >= context.options.history_segment_bytes) {
      break;
    }
    if (old_history_ids_.contains(segment->cache_id)) plan.merged.push_back(segment);
  }
  return plan;
}

void PurgeProgress::RecordCompaction(const CompactionPlan& plan) {
  if (!plan.merged.empty() && plan.merged.front()->cache_id == final_input_id_) {
    stage_ = Stage::kMergingHistory;
  }
}

bool PurgeProgress::IsFinished(const SegmentSet& segments) const {
  return stage_ == Stage::kMergingHistory &&
         std::ranges::none_of(segments.history, [&](const SegmentRef& segment) {
           return old_history_ids_.contains(segment->cache_id);
         });
}

}  // namespace nyala::storage
