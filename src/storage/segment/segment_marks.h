// Marks say which rows of a live segment were superseded by newer segments and memtables, and when.
// With them a scan reads each segment by itself, without comparing keys.
//
// A mark is a fact about the tablet's history, not about its files, so it stays true through the
// flushes and compactions of newer data. Marks live in the cache. The ScanPreparer extends them as
// rows are written, and a scan adds only what is newer than that. Keys are joined by their
// fingerprints, and decoded only where those match. See journal/decisions/merge-on-write.md.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/fingerprint_index.h"
#include "storage/segment/segment_reader.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct DeleteVector {
  // Clears the byte of `mask` of each row that is superseded at `timestamp`.
  void MaskRows(Timestamp timestamp, uint8_t* mask) const;

  size_t CountRows(Timestamp timestamp) const;
  size_t GetAllocatedBytes() const {
    return sizeof(*this) + rows.allocated_bytes() + ends.allocated_bytes();
  }

  Timestamp GetCompleteThrough() const { return std::atomic_ref(complete_through).load(); }

  // No mark with an end at or below this is missing. A scan that finds no new mark raises it in the
  // cached object; any of the values that concurrent scans store is true.
  mutable Timestamp complete_through = 0;
  Timestamp max_end = 0;
  PodBuffer<uint16_t> rows;   // Distinct, and in any order.
  PodBuffer<Timestamp> ends;  // Of each of `rows`.
};

// Serves one scan. `live_readers` are the readers of contents.segments->live.
class MarkFinder {
 public:
  MarkFinder(const TabletContents& contents, std::span<SegmentReader> live_readers)
      : contents_(contents), live_readers_(live_readers) {}

  // Returns marks that are complete through `timestamp`, which is at most
  // contents.last_timestamp, or null if nothing is newer than the segment.
  absl::StatusOr<std::shared_ptr<const DeleteVector>> GetMarks(size_t segment_index,
                                                               const BlockEntry& block,
                                                               Timestamp timestamp);

 private:
  struct BlockProbe;

  // Consecutive rows of a newer block, whose fingerprints start at `offset` in newer_fingerprints_.
  struct NewerRows {
    SegmentReader* reader;
    const BlockEntry* block;
    uint32_t first_row;
    uint32_t offset;
  };

  absl::Status ProbeSegments(size_t segment_index, Timestamp complete_through, BlockProbe& probe);
  absl::Status AddNewerRows(SegmentReader& newer, const BlockEntry& newer_block, BlockProbe& probe);
  absl::Status JoinNewerRows(BlockProbe& probe);
  absl::Status ProbeMemtable(size_t memtable_index, BlockProbe& probe);

  const TabletContents& contents_;
  const std::span<SegmentReader> live_readers_;
  // For each memtable, once it is probed: the range of each key column, if that is known.
  std::vector<std::vector<std::optional<ValueRange>>> memtable_key_ranges_;

  // Scratch space for the block whose marks are being computed.
  PodBuffer<Fingerprint> fingerprints_;
  PodBuffer<uint8_t> is_marked_;
  std::vector<NewerRows> newer_rows_;  // Oldest first.
  PodBuffer<Fingerprint> newer_fingerprints_;
  FingerprintIndex fingerprint_index_;
  PodBuffer<uint32_t> candidates_;
  PodBuffer<FingerprintMatch> matches_;
};

}  // namespace nyala::storage
