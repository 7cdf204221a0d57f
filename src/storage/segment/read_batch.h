// Reads many small ranges of segments in parallel, on one thread.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "storage/segment/segment_reader.h"

namespace nyala::storage {

// Works in rounds: the caller requests ranges, calls ReadRanges(), and then reads them through
// their SegmentReader, which verifies them. The segments must outlive it.
class ReadBatch {
 public:
  // Returns true if the next read of `reader` will find `range` in memory. Otherwise requests it,
  // unless the round is full.
  bool PrepareOrRequest(SegmentReader& reader, const ByteRange& range);

  // The two steps of that. RequestRange() also adds to a full round.
  bool PrepareRange(SegmentReader& reader, const ByteRange& range) const;
  void RequestRange(const SegmentReader& reader, const ByteRange& range);

  bool HasRequests() const { return !requests_.empty(); }
  bool IsRoundFull() const;

  // Sorts the requests, coalesces neighbors and reads them. Drops the last round's results. Blocks.
  absl::Status ReadRanges();

 private:
  struct Read {
    const Segment* segment;
    uint64_t offset;
    uint64_t end;
    std::shared_ptr<PodBuffer<char>> bytes = nullptr;
    bool is_complete = false;
  };

  void CoalesceRequests();

  std::vector<Read> requests_;
  uint64_t requested_bytes_ = 0;
  std::vector<Read> results_;  // Disjoint, and sorted by cache ID and offset.
};

}  // namespace nyala::storage
