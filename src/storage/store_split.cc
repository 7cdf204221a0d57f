#include "storage/store_split.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "storage/segment/key_bounds.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {
namespace {

// Of a memtable, and of a block whose keys are read.
constexpr size_t kSampledKeyCount = 32;
// A segment with fewer blocks within its clip has their keys read.
constexpr size_t kMinUnreadBlockCount = 8;

struct KeySample {
  std::string key;
  uint64_t row_count = 0;  // From `key` up to the next sample of its source.
};

std::span<const BlockEntry> ListOverlappingBlocks(const SegmentReader& reader) {
  std::span<const BlockEntry> blocks = reader.index().blocks;
  const SegmentClip* clip = reader.segment().summary.clip.get();
  const auto is_outside = [&](const BlockEntry& block) {
    return clip != nullptr && !clip->OverlapsKeys(block.first_key, block.last_key);
  };
  while (!blocks.empty() && is_outside(blocks.front())) blocks = blocks.subspan(1);
  while (!blocks.empty() && is_outside(blocks.back())) blocks = blocks.first(blocks.size() - 1);
  return blocks;
}

template <typename GetKey>
void SampleRows(size_t first_row, size_t end_row, GetKey get_key, std::vector<KeySample>& samples) {
  const size_t step = 1 + (end_row - first_row) / kSampledKeyCount;
  for (size_t row = first_row; row < end_row; row += step) {
    samples.push_back({std::string(get_key(row)), std::min(step, end_row - row)});
  }
}

absl::Status SampleSegment(SegmentReader reader, const schema::KeyRange& range,
                           std::vector<KeySample>& samples) {
  NYALA_RETURN_IF_ERROR(reader.LoadIndex());
  const std::span<const BlockEntry> blocks = ListOverlappingBlocks(reader);
  for (const BlockEntry& block : blocks) {
    if (blocks.size() >= kMinUnreadBlockCount && range.Contains(block.first_key) &&
        range.Contains(block.last_key)) {
      NYALA_ASSIGN_OR_RETURN(const KeyBounds bounds, GetKeyBounds(reader, block));
      samples.push_back({std::string(bounds.first_key), block.row_count});
      continue;
    }
    NYALA_ASSIGN_OR_RETURN(const auto keys, reader.GetSystemPage(block, kKeyColumn));
    SampleRows(
        keys->FindLowerBound(range.lower),
        range.upper.empty() ? keys->row_count : keys->FindLowerBound(range.upper),
        [&](size_t row) { return keys->GetEntry(row); }, samples);
  }
  return absl::OkStatus();
}

bool IsClipUnmeasured(const SegmentRef& segment) {
  return segment->summary.clip && !segment->summary.clip->is_share_measured;
}

}  // namespace

absl::StatusOr<StoreSnapshot> ClipSnapshot(const StoreSnapshot& snapshot,
                                           const schema::KeyRange& keys) {
  std::atomic<uint64_t> next_cache_id = 1;
  NYALA_ASSIGN_OR_RETURN(DurableState state, DecodeSnapshot(snapshot, next_cache_id));
  const auto shared_keys = std::make_shared<const schema::KeyRange>(keys);
  for (auto* list : {&state.segments.live, &state.segments.history}) {
    std::erase_if(*list, [](const SegmentRef& segment) {
      return segment->summary.clip && segment->summary.clip->share == 0;
    });
    for (const SegmentRef& segment : *list) {
      // Only `state` refers to the decoded segment.
      SegmentSummary& summary = std::const_pointer_cast<Segment>(segment)->summary;
      const uint32_t share = summary.clip ? summary.clip->share.load() : SegmentClip::kWholeShare;
      const auto clip = std::make_shared<SegmentClip>();
      clip->keys = shared_keys;
      clip->share = (share + 1) / 2;
      summary.clip = clip;
    }
  }
  return EncodeSnapshot(state.last_timestamp, state.history_floor, state.segments);
}

bool HasUnmeasuredClips(const TabletContents& contents) {
  return std::ranges::any_of(contents.segments->live, IsClipUnmeasured) ||
         std::ranges::any_of(contents.segments->history, IsClipUnmeasured);
}

absl::Status MeasureClips(const TabletContents& contents) {
  for (const auto* list : {&contents.segments->live, &contents.segments->history}) {
    for (const SegmentRef& segment : *list) {
      if (!IsClipUnmeasured(segment)) continue;
      const SegmentClip& clip = *segment->summary.clip;
      SegmentReader reader(*segment, contents.resources->caches);
      NYALA_RETURN_IF_ERROR(reader.LoadIndex());
      uint64_t row_count = 0;
      for (const BlockEntry& block : ListOverlappingBlocks(reader)) {
        const bool is_contained = clip.ContainsKeys(block.first_key, block.last_key);
        row_count += is_contained ? block.row_count : (block.row_count + 1) / 2;
      }
      const uint64_t total_count = std::max({segment->summary.row_count, row_count, uint64_t{1}});
      clip.share = (row_count * SegmentClip::kWholeShare + total_count - 1) / total_count;
      clip.is_share_measured = true;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<std::string>> FindMiddleKey(const TabletContents& contents,
                                                         const schema::KeyRange& bounds) {
  std::vector<KeySample> samples;
  for (const SegmentRef& segment : contents.segments->live) {
    NYALA_RETURN_IF_ERROR(SampleSegment({*segment, contents.resources->caches}, bounds, samples));
  }
  for (const MemtablePrefix& prefix : contents.memtables) {
    const auto index = prefix.memtable->GetSortedVersions(prefix.version_count);
    SampleRows(
        0, index->versions.size(), [&](size_t row) { return index->versions[row].version->key(); },
        samples);
  }
  std::ranges::sort(samples, {}, &KeySample::key);
  uint64_t total_count = 0;
  for (const KeySample& sample : samples) total_count += sample.row_count;
  uint64_t lower_count = 0;
  for (const KeySample& sample : samples) {
    if ((2 * lower_count >= total_count || &sample == &samples.back()) &&
        sample.key != samples.front().key) {
      return sample.key;
    }
    lower_count += sample.row_count;
  }
  return std::nullopt;
}

}  // namespace nyala::storage
