#include "storage/maintenance/delete_vector_policy.h"

#include <algorithm>
#include <cstdint>

namespace nyala::storage {
namespace {

// The disk reads that open a segment cost about as much as the join of this many rows.
constexpr uint64_t kSegmentCostInRows = 8192;
// The rows that an update may join for each new row.
constexpr uint64_t kBusyJoinRatio = 4;
constexpr uint64_t kGarbageJoinRatio = 32;  // If its result may make a merge due.
constexpr uint64_t kIdleJoinRatio = 256;
constexpr uint64_t kPeriodicJoinRatio = 1024;
// Row counts do not reveal the deletion of a few large rows. So a periodic update follows this many
// maintenance intervals after the last one, and may join this many rows for any change.
constexpr uint64_t kPeriodicIntervalCount = 30;
constexpr uint64_t kPeriodicRowCount = 131'072;
// The join of a smaller tablet costs less than another small segment does.
constexpr uint64_t kMinIdleFlushRowCount = 131'072;

// The rows with which some older segment has not been joined.
struct Backlog {
  // Called oldest segment first.
  void AddSegment(const SegmentSummary& summary, Timestamp joined_through) {
    if (summary.max_timestamp > min_joined_through) row_count += summary.row_count;
    min_joined_through =
        std::min(min_joined_through, std::max(joined_through, summary.max_timestamp));
  }

  uint64_t row_count = 0;
  Timestamp min_joined_through = UINT64_MAX;
};

bool IsUpdateDue(std::span<const SegmentRef> live, const CompactionContext& context,
                 Timestamp server_timestamp, bool is_compaction_running) {
  const uint64_t live_bytes = SumSegmentBytes(live);
  if (live.empty() || live_bytes < context.options.min_tier_bytes) return false;
  // The two differ after damage, and after an update that could not write.
  Backlog unstored;
  Backlog uncounted;
  uint64_t row_count = 0;
  uint64_t cold_join_row_count = 0;
  for (const SegmentRef& segment : live) {
    const SegmentSummary& summary = segment->summary;
    const SegmentGarbage& garbage = segment->garbage;
    if (garbage.schema_version != context.schema.version() &&
        HasDroppedColumn(summary, context.schema) && !is_compaction_running) {
      return true;
    }
    const StoredDeleteVectorsRef vectors = segment->delete_vectors.GetVectors();
    unstored.AddSegment(summary, vectors ? vectors->complete_through : 0);
    uncounted.AddSegment(summary, garbage.counted_through);
    if (garbage.counted_through == 0) {
      uncounted.row_count = std::max(uncounted.row_count, summary.tombstone_count);
    }
    row_count += summary.row_count;
    cold_join_row_count += segment->delete_vectors.GetColdJoinRowCount();
  }

  if (unstored.row_count > 0 && !context.budget.is_low) {
    const uint64_t ratio = context.is_idle ? kIdleJoinRatio : kBusyJoinRatio;
    if (unstored.row_count * ratio >= row_count + kSegmentCostInRows * live.size()) return true;
    if (2 * cold_join_row_count >= row_count) return true;
  }
  if (uncounted.row_count == 0 || is_compaction_running) return false;
  const uint64_t added_bytes = EstimateSupersededBytes(live, uncounted.row_count);
  if (added_bytes * kGarbageJoinRatio > live_bytes &&
      IsGarbageMergeDue(live, added_bytes, context)) {
    return true;
  }
  const uint64_t period = kPeriodicIntervalCount * context.options.maintenance_interval.count();
  return uncounted.min_joined_through + period <= server_timestamp &&
         (context.budget.is_low ||
          uncounted.row_count * kPeriodicJoinRatio + kPeriodicRowCount >= row_count);
}

}  // namespace

std::optional<DeleteVectorAction> ChooseDeleteVectorAction(std::span<const SegmentRef> live,
                                                           const CompactionContext& context,
                                                           Timestamp server_timestamp,
                                                           bool is_compaction_running) {
  if (IsUpdateDue(live, context, server_timestamp, is_compaction_running)) {
    return DeleteVectorAction::kUpdate;
  }
  for (const SegmentRef& segment : live) {
    if (AreInSparseFile(segment->delete_vectors.GetVectors(), context.extent_store)) {
      return DeleteVectorAction::kRelocate;
    }
  }
  return std::nullopt;
}

bool IsIdleFlushDue(std::span<const SegmentRef> live, uint64_t version_count) {
  uint64_t row_count = 0;
  for (const SegmentRef& segment : live) row_count += segment->summary.row_count;
  return row_count >= kMinIdleFlushRowCount && version_count * kIdleJoinRatio >= row_count;
}

bool AreInSparseFile(const StoredDeleteVectorsRef& vectors, const ExtentStore& extent_store) {
  return vectors && vectors->extent && extent_store.IsInSparseFile(*vectors->extent);
}

}  // namespace nyala::storage
