// Finds the delete vectors of a tablet's blocks. With them a scan reads each segment by itself,
// without comparing keys.
//
// A vector starts from the cached or the stored one, whichever is newer, and is completed by a join
// with the segments and memtables that are newer still. Keys are joined by their fingerprints, and
// decoded only where those match. See journal/decisions/delete-vectors.md.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/segment/delete_vector.h"
#include "storage/segment/delete_vector_format.h"
#include "storage/segment/fingerprint_index.h"
#include "storage/segment/segment_reader.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// Returns a reader for each of contents.segments->live.
std::vector<SegmentReader> CreateLiveReaders(const TabletContents& contents);

// Serves one operation on one thread. `live_readers` are the readers of contents.segments->live.
class DeleteVectorFinder {
 public:
  DeleteVectorFinder(const TabletContents& contents, std::span<SegmentReader> live_readers)
      : contents_(contents), live_readers_(live_readers) {}

  // Returns a vector that is complete through `timestamp`, which is at most
  // contents.last_timestamp, and caches it. Null stands for an empty one.
  absl::StatusOr<std::shared_ptr<const DeleteVector>> GetVector(size_t segment_index,
                                                                const BlockEntry& block,
                                                                Timestamp timestamp);

  // Lists exactly the rows with an end at or below contents.last_timestamp. Caches nothing.
  absl::StatusOr<DeleteVector> ComputeVectorWithEnds(size_t segment_index, const BlockEntry& block);

 private:
  struct BlockProbe;

  // The decoded system columns of a newer block, which usually overlaps several older ones.
  struct NewerPages {
    const BlockEntry* block = nullptr;
    SegmentReader::DirectoryRef directory;
    std::array<SegmentReader::PageRef, kSystemColumnCount> pages;
  };

  struct SegmentState {
    bool has_checked_slot = false;
    bool has_joined_from_disk = false;
    std::optional<DeleteVectorReader> stored_reader;
    std::array<NewerPages, 4> recent_pages;  // By the block's index, modulo their number.
  };

  // Consecutive rows of a newer block, whose fingerprints start at `offset` in newer_fingerprints_.
  struct NewerRows {
    SegmentReader* reader;
    const BlockEntry* block;
    uint32_t first_row;
    uint32_t offset;
  };

  SegmentState& GetState(const SegmentReader& reader);
  // Combines `cached`, which may be null, with the stored vector. The result is valid from
  // `min_timestamp` on.
  DeleteVector LoadKnownRows(const SegmentReader& reader, const BlockEntry& block,
                             const DeleteVector* cached, Timestamp min_timestamp);
  Timestamp GetStoredTimestamp(const SegmentReader& reader);
  // Returns the rows that `known` lacks.
  absl::StatusOr<DeleteVector> JoinNewerData(size_t segment_index, const BlockEntry& block,
                                             const DeleteVector& known);
  absl::StatusOr<const ColumnVector*> GetNewerPage(SegmentReader& newer, const BlockEntry& block,
                                                   SystemColumn column);
  absl::Status ProbeSegments(size_t segment_index, Timestamp complete_through, BlockProbe& probe);
  absl::Status AddNewerRows(SegmentReader& newer, const BlockEntry& newer_block, BlockProbe& probe);
  absl::Status JoinNewerRows(BlockProbe& probe);
  absl::Status ProbeMemtable(size_t memtable_index, BlockProbe& probe);

  const TabletContents& contents_;
  const std::span<SegmentReader> live_readers_;
  std::vector<SegmentState> states_;  // Of each of `live_readers_`, after the first cache miss.
  // For each memtable, once it is probed: the range of each key column, if that is known.
  std::vector<std::vector<std::optional<ValueRange>>> memtable_key_ranges_;

  // Scratch space for the block whose vector is being computed.
  PodBuffer<Fingerprint> fingerprints_;
  PodBuffer<uint8_t> is_visible_;
  std::vector<NewerRows> newer_rows_;  // Oldest first.
  PodBuffer<Fingerprint> newer_fingerprints_;
  FingerprintIndex fingerprint_index_;
  PodBuffer<uint32_t> candidates_;
  PodBuffer<FingerprintMatch> matches_;
};

}  // namespace nyala::storage
