#include "storage/segment/read_batch.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace nyala::storage {
namespace {

// These bound a round's memory, and how long it delays other reads of the disk.
constexpr size_t kMaxRequestCount = 32;
constexpr uint64_t kMaxRequestedBytes = 512 * kKiB;
// A smaller gap lies in device blocks that are read anyway.
constexpr uint64_t kMaxCoalescedGapBytes = kDeviceBlockBytes;

constexpr auto kGetPosition = [](const auto& read) {
  return std::pair(read.segment->cache_id, read.offset);
};

}  // namespace

bool ReadBatch::PrepareOrRequest(SegmentReader& reader, const ByteRange& range) {
  if (PrepareRange(reader, range)) return true;
  if (!IsRoundFull()) RequestRange(reader, range);
  return false;
}

bool ReadBatch::PrepareRange(SegmentReader& reader, const ByteRange& range) const {
  const auto next = std::ranges::upper_bound(
      results_, std::pair(reader.segment().cache_id, range.offset), {}, kGetPosition);
  if (next != results_.begin()) {
    const Read& read = *(next - 1);
    if (read.segment->cache_id == reader.segment().cache_id && range.EndsAtOrBefore(read.end)) {
      reader.AdoptBuffer(read.offset, read.bytes);
      return true;
    }
  }
  return !reader.NeedsDiskRead(range);
}

void ReadBatch::RequestRange(const SegmentReader& reader, const ByteRange& range) {
  const Segment& segment = reader.segment();
  requests_.push_back(segment.GetSize() <= SegmentReader::kSmallSegmentBytes
                          ? Read{&segment, 0, segment.GetSize()}
                          : Read{&segment, range.offset, range.GetEnd()});
  requested_bytes_ += range.size;
}

bool ReadBatch::IsRoundFull() const {
  return requests_.size() >= kMaxRequestCount || requested_bytes_ >= kMaxRequestedBytes;
}

void ReadBatch::CoalesceRequests() {
  std::ranges::sort(requests_, {}, kGetPosition);
  results_.clear();
  for (const Read& request : requests_) {
    if (!results_.empty() && results_.back().segment->cache_id == request.segment->cache_id &&
        request.offset < results_.back().end + kMaxCoalescedGapBytes) {
      results_.back().end = std::max(results_.back().end, request.end);
    } else {
      results_.push_back(request);
    }
  }
  requests_.clear();
  requested_bytes_ = 0;
}

absl::Status ReadBatch::ReadRanges() {
  CoalesceRequests();
  for (Read& read : results_) {
    read.bytes = std::make_shared<PodBuffer<char>>(read.end - read.offset);
    read.is_complete =
        results_.size() > 1 && read.segment->extent->ReadOrPrefetch(read.offset, *read.bytes);
  }
  // The last read tends to complete last, so this order usually waits once.
  for (auto read = results_.rbegin(); read != results_.rend(); ++read) {
    if (read->is_complete) continue;
    NYALA_RETURN_IF_ERROR(
        read->segment->extent->Read(read->offset, *read->bytes, CacheMode::kRandom));
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
