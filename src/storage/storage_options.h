// Settings of the storage engine.
#pragma once

#include <cstdint>
#include <functional>

#include "base/release.h"
#include "base/units.h"
#include "storage/encoding/encoding_set.h"

namespace nyala::storage {

// The shape of the segments that are written. Readers accept any.
struct SegmentOptions {
  // A block ends at either limit. The row count is at most 65,535.
  uint32_t block_row_count = 2048;
  uint64_t block_bytes = 1 * kMiB;
  // A block's string column is split into pages of this size, so that a lookup decodes little.
  uint64_t string_page_bytes = 16 * kKiB;
  // StorageOptions::GetSegmentOptions() limits both to the feature level. The second is for
  // history, and for merges of an idle tablet from `min_compact_segment_bytes` on; see
  // segment_layout.h.
  EncodingSet fast_encodings = EncodingSet::kFast;
  EncodingSet compact_encodings = EncodingSet::kCompact;
  uint64_t min_compact_segment_bytes = 1 * kMiB;
  // A block's column joins those of the following blocks if its cells average at most this size.
  uint64_t max_chunked_cell_bytes = 32;
  // Such columns are written once they total this size.
  uint64_t stripe_bytes = 1 * kMiB;
  // Several of them are read and cached together, up to this size.
  uint64_t shared_chunk_bytes = 48 * kKiB;
  // A live segment of about this size gets row groups of about `row_group_bytes`.
  uint64_t min_row_group_segment_bytes = 2 * kMiB;
  uint64_t row_group_bytes = 3 * kKiB;
  // Unless its rows have cold lookups, a block gets them only if they add at most this much to it.
  uint64_t max_row_group_overhead_percent = 25;
  // A block of this many rows omits what is cheap to compute from its keys: string key columns,
  // and fingerprints or a key filter that would be a large part of it.
  uint32_t min_derived_row_count = 256;
  // The index, which a read loads whole, stores about this much of a key.
  uint32_t max_index_key_bytes = 512;
  bool truncates_index_keys = false;  // See StorageOptions::GetSegmentOptions().
};

struct StorageOptions {
  // Returns `segment` with the formats of the current feature level. Called on the loop.
  SegmentOptions GetSegmentOptions() const {
    SegmentOptions result = segment;
    if (get_feature_level() < kRelease06FeatureLevel) {
      result.fast_encodings = result.compact_encodings = EncodingSet::kBasic;
      result.min_row_group_segment_bytes = UINT64_MAX;
      result.min_derived_row_count = UINT32_MAX;
    }
    result.truncates_index_keys = get_feature_level() >= kFencingFeatureLevel;
    return result;
  }

  // Called on the loop. Selects the formats that are written.
  std::function<FeatureLevel()> get_feature_level = [] { return kLatestFeatureLevel; };
  // Called on the loop. See replication::Host::SubtractClockGaps().
  std::function<Timestamp(Timestamp, Duration)> subtract_clock_gaps = [](Timestamp time, Duration) {
    return time;
  };

  // Shared by all memtables. Flushes start when two thirds of it are in use.
  uint64_t memtable_budget_bytes = 1 * kGiB;
  // A tablet is flushed when its memtable reaches either limit.
  uint64_t max_memtable_bytes = 64 * kMiB;
  uint64_t max_memtable_version_count = 262'144;
  // Bounds chunks, decoded pages, indexes, key filters and marks together. A server lowers it to a
  // share of its memory limit.
  uint64_t cache_bytes = 256 * kGiB;
  // Merge on write: a tablet is prepared for scans once it has this many new rows, and at least one
  // for each `probed_rows_per_new_row` in its live segments.
  uint64_t min_prepared_row_count = 256;
  uint64_t probed_rows_per_new_row = 16;
  // While the server applies fewer rows per second than this, a sixteenth of that is enough.
  uint64_t low_write_rate = 10'000;

  SegmentOptions segment;
  // A flush or compaction packs tablets into one file until their input has this size.
  uint64_t packed_file_bytes = 64 * kMiB;
  Duration flush_retry_interval = 1s;

  // A segment is rewritten once the newer ones together are (fan-in - 1) times its size. Between
  // 2 and 16.
  uint32_t compaction_fan_in = 8;
  // Segments below this size count as being of this size when a compaction is chosen.
  uint64_t min_tier_bytes = 64 * kKiB;
  // History segments of this size are no longer merged; they only expire.
  uint64_t history_segment_bytes = 8 * kMiB;
  // A tablet's segments may have this many bytes of other tablets' rows; see clip_policy.h. A
  // repair stores them once for each tablet.
  uint64_t min_clipped_bytes = 64 * kKiB;
  // A compaction returns its worker thread to flushes after this much input.
  uint64_t compaction_step_bytes = 8 * kMiB;
  // A server lowers it to fit its memory limit.
  uint32_t max_concurrent_compactions = 4;
  // Above this number of live segments, a tablet's writes are paced. See WritePacer.
  uint32_t max_live_segment_count = 48;
  // How often all tablets are checked for expired history, sparse files and unrecorded compactions.
  Duration maintenance_interval = 10s;

  // Scans pay for every segment and memtable that they open. Each visit to a live segment beyond
  // the first counts as this many merged bytes; a tablet is merged whole when they reach its size.
  uint64_t segment_visit_bytes = 2 * kKiB;
  // The memtable of a tablet with segments is flushed after this many scans without a write.
  uint32_t idle_memtable_scan_count = 32;

  // A scan keeps the history that it reads, in all tablets of its table, for at least this long.
  Duration scan_pin_duration = 60s;
  // A scan page of more than one row exceeds its requested size by at most this much.
  uint64_t max_scan_page_excess_bytes = 32 * kMiB;
  // A scan page ends after about this many rows, even if few of them matched.
  uint64_t max_scan_page_row_count = 8'000'000;
  // The page of a query also ends after about this time, well before a client repeats its request.
  Duration max_scan_page_duration = 500ms;
};

}  // namespace nyala::storage
