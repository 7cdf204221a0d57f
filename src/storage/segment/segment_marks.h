// Marks say which rows of a live segment were superseded by newer segments and memtables, and when.
// With them a scan reads each segment by itself, without comparing keys.
//
// A mark is a fact about the tablet's history, not about its files, so it stays true through the
// flushes and compactions of newer data. The first scan that needs a block's marks computes them,
// later ones add only what was written since, and they live in the cache. Followers, and tables
// that nobody scans, never compute any. Keys are joined by their fingerprints, and decoded only
// where those match. See journal/first-scans.md.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/fingerprint_index.h"
#include "storage/segment/segment_reader.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct BlockMarks {
  // Clears the byte of `mask` of each row that is superseded at `timestamp`.
  void MaskRows(Timestamp timestamp, uint8_t* mask) const;

  size_t GetAllocatedBytes() const {
    return sizeof(*this) + rows.allocated_bytes() + ends.allocated_bytes();
  }

  Timestamp GetCompleteThrough() const { return std::atomic_ref(complete_through).load(); }

  // No mark with an end at or below this is missing. A scan that finds no new mark raises it in the
  // cached object; any of the values that concurrent scans store is true.
  mutable Timestamp complete_through = 0;
  Timestamp max_end = 0;
  PodBuffer<uint16_t> rows;
  PodBuffer<Timestamp> ends;  // Of each of `rows`.
};

// Serves one scan. `live_readers` are the readers of contents.segments->live.
class MarkFinder {
 public:
  MarkFinder(const TabletContents& contents, std::span<SegmentReader> live_readers)
      : contents_(contents), live_readers_(live_readers), newer_blocks_(live_readers.size()) {}

  // Returns marks that are complete through `timestamp`, which is at most
  // contents.last_timestamp, or null if nothing is newer than the segment.
  absl::StatusOr<std::shared_ptr<const BlockMarks>> GetMarks(size_t segment_index,
                                                             const BlockEntry& block,
                                                             Timestamp timestamp);

 private:
  struct BlockProbe;

  // The last block of a newer segment that was probed for.
  struct NewerBlock {
    const BlockEntry* entry = nullptr;
    PodBuffer<Fingerprint> fingerprints;
  };

  absl::Status ProbeSegment(size_t newer_index, BlockProbe& probe);
  absl::Status ProbeBlock(size_t newer_index, const BlockEntry& newer_block, BlockProbe& probe);
  absl::Status ProbeMemtable(const MemtablePrefix& prefix, BlockProbe& probe);

  const TabletContents& contents_;
  const std::span<SegmentReader> live_readers_;
  std::vector<NewerBlock> newer_blocks_;  // By segment.

  // Of the block whose marks are being computed.
  PodBuffer<Fingerprint> fingerprints_;
  FingerprintIndex fingerprint_index_;
  PodBuffer<uint32_t> matches_;
};

}  // namespace nyala::storage
