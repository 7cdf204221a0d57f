// What a tablet keeps in memory, and in its snapshot, about its segments.
//
// A tablet's *live* segments cover consecutive intervals of time, oldest first. Each holds one row
// or tombstone per key: the last version of its interval, and the timestamp of the first. That
// first timestamp is when the key's row in an older segment ended. Versions that were superseded
// within one interval are in *history* segments with both their timestamps. No other row depends on
// a history row, so lookups and recent scans never read history, and it expires without a rewrite.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/release.h"
#include "storage/extent_store.h"
#include "storage/segment/cache_hint.h"
#include "storage/segment/cold_lookup_counter.h"
#include "storage/segment/key_filter.h"
#include "storage/segment/segment_clip.h"
#include "storage/segment/stored_delete_vectors.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

enum class SegmentKind : uint8_t { kLive = 0, kHistory = 1 };

struct SegmentSummary {
  // Estimates the part of `count`, the segment's rows or bytes, that is within `clip`.
  uint64_t ScaleToClip(uint64_t count) const {
    return clip ? (count * clip->share + SegmentClip::kWholeShare - 1) / SegmentClip::kWholeShare
                : count;
  }

  SegmentKind kind = SegmentKind::kLive;
  uint32_t index_size = 0;  // The index ends the extent.
  uint64_t index_checksum = 0;
  uint64_t row_count = 0;  // Includes the tombstones.
  uint64_t tombstone_count = 0;
  Timestamp min_timestamp = 0;  // The lowest begin timestamp.
  Timestamp max_timestamp = 0;  // The highest begin timestamp; for history, the highest end.
  // Of the schema in which it was written. Together they tell whether it holds a dropped column.
  uint32_t column_count = 0;
  uint32_t next_column_id = 0;
  std::shared_ptr<const SegmentClip> clip;  // Null unless an ancestor of the tablet wrote it.
};

// What a merge with all newer live segments would remove from a live segment.
struct SegmentGarbage {
  uint64_t removed_bytes = 0;    // Superseded rows and dropped columns.
  uint64_t expired_bytes = 0;    // The part of them that would not move to history.
  uint64_t tombstone_bytes = 0;  // Only if the merge drops tombstones.
  Timestamp max_end = 0;         // From this history floor on, all of `removed_bytes` is expired.
  // The counts are as of this timestamp and schema. Both are zero before the first count.
  Timestamp counted_through = 0;
  schema::SchemaVersion schema_version = 0;
};

struct Segment {
  uint64_t GetSize() const { return extent->location().size; }
  // The estimated bytes outside of `summary.clip`, which any merge removes.
  uint64_t GetClippedBytes() const { return GetSize() - summary.ScaleToClip(GetSize()); }

  SegmentSummary summary;
  ExtentRef extent;
  uint64_t cache_id = 0;  // Unique in the process. A byte-for-byte copy keeps it.
  CacheHint index_hint;
  // The DeleteVectorUpdater sets both for live segments. A byte-for-byte copy keeps them.
  mutable SegmentGarbage garbage;  // Used on the loop only.
  mutable DeleteVectorSlot delete_vectors;
  ColdLookupCounter cold_lookups;
};

using SegmentRef = std::shared_ptr<const Segment>;

uint64_t SumSegmentBytes(std::span<const SegmentRef> segments);

struct SegmentSet {
  std::vector<SegmentRef>& GetSegments(SegmentKind kind) {
    return kind == SegmentKind::kLive ? live : history;
  }
  // Returns the keys of the clipped segments, or an unbounded range if there is none.
  const schema::KeyRange& GetClipRange() const;

  std::vector<SegmentRef> live;
  std::vector<SegmentRef> history;
  PurgeBounds purged_bounds = {};
};

struct DurableState {
  Timestamp last_timestamp = 0;
  Timestamp history_floor = 0;
  SegmentSet segments;
};

StoreSnapshot EncodeSnapshot(Timestamp last_timestamp, Timestamp history_floor,
                             const SegmentSet& segments,
                             FeatureLevel feature_level = kLatestFeatureLevel);

// Takes the cache IDs from `next_cache_id`.
absl::StatusOr<DurableState> DecodeSnapshot(const StoreSnapshot& snapshot,
                                            std::atomic<uint64_t>& next_cache_id);

}  // namespace nyala::storage
