#include "storage/maintenance/compaction_state.h"

#include <algorithm>

namespace nyala::storage {
namespace {

// A tablet is idle after this many maintenance passes without a write.
constexpr uint8_t kIdlePassCount = 3;
// Row counts do not reveal the deletion of a few large rows. So after this many passes, a tablet
// with segments is flushed, however few rows were written.
constexpr uint8_t kPeriodicPassCount = 30;
// Rows that supersede less than one of this many parts of a tablet wait for the periodic pass.
constexpr uint64_t kGarbageStepCount = 32;
// A tablet that is being written is flushed early if that may free this many times its memtable.
constexpr uint64_t kMinFreedBytesPerFlushedByte = 4;

}  // namespace

CompactionState::CompactionState(uint64_t store_id)
    : pass_count_(static_cast<uint8_t>(store_id % kPeriodicPassCount)) {}

void CompactionState::RecordMaintenancePass() {
  if (idle_pass_count_ < kIdlePassCount) ++idle_pass_count_;
  if (pass_count_ == kPeriodicPassCount) pass_count_ = 0;
  ++pass_count_;
}

bool CompactionState::IsIdle() const { return idle_pass_count_ == kIdlePassCount; }

void CompactionState::StartCompaction(const CompactionPlan& plan,
                                      std::span<const SegmentRef> live) {
  const Segment* newest_input = (plan.merged.empty() ? plan.relocated : plan.merged).front().get();
  for (const SegmentRef& segment : live) {
    if (plan.HasInput(segment.get())) newest_input = segment.get();
  }
  newest_inputs_.push_front(newest_input);
  if (std::ranges::equal(plan.merged, live)) extra_visit_count_ = 0;
}

void CompactionState::EndCompaction(const CompactionPlan& plan) {
  newest_inputs_.remove_if([&](const Segment* segment) { return plan.HasInput(segment); });
}

std::span<const SegmentRef> CompactionState::GetUnclaimedSegments(
    std::span<const SegmentRef> live) const {
  size_t start = live.size();
  while (start > 0 && std::ranges::count(newest_inputs_, live[start - 1].get()) == 0) --start;
  return live.subspan(start);
}

bool CompactionState::IsEarlyFlushDue(std::span<const SegmentRef> live,
                                      const CompactionContext& context, uint64_t version_count,
                                      uint64_t unflushed_bytes) const {
  const uint64_t superseded_bytes = EstimateSupersededBytes(live, version_count);
  const uint64_t live_bytes = SumSegmentBytes(live);
  if (pass_count_ == kPeriodicPassCount) return live_bytes >= context.options.min_tier_bytes;
  return (context.is_idle || std::min(superseded_bytes, live_bytes) >=
                                 kMinFreedBytesPerFlushedByte * unflushed_bytes) &&
         superseded_bytes > live_bytes / kGarbageStepCount &&
         IsGarbageMergeDue(live, superseded_bytes, context);
}

}  // namespace nyala::storage
