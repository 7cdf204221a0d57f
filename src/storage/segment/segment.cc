#include "storage/segment/segment.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/coding.h"

namespace nyala::storage {
namespace {

constexpr uint8_t kSnapshotFormatVersion = 1;
constexpr uint8_t kDeleteVectorsFormatVersion = 2;
// Release 0.3.0 has a sketch of a live segment's keys here, and accepts zeros.
constexpr size_t kUnusedSummaryBytes = 64;
// Starts the clip that precedes the kind of a clipped segment.
constexpr uint8_t kClipTag = 64;

// Only the first clip of a snapshot has the keys. `keys` is null before it.
// It and the purged bounds precede a snapshot of any version. From kRelease06FeatureLevel.
constexpr char kPurgeTag = 65;

void AppendClip(const SegmentClip& clip, std::shared_ptr<const schema::KeyRange>& keys,
                std::string& output) {
  const bool is_share_measured = clip.is_share_measured;  // It is set after the share.
  AppendVarint(output, kClipTag, is_share_measured, clip.share.load());
  if (std::exchange(keys, clip.keys)) return;
  AppendLengthPrefixed(output, keys->lower);
  AppendLengthPrefixed(output, keys->upper);
}

std::shared_ptr<const SegmentClip> ReadClip(ByteReader& reader,
                                            std::shared_ptr<const schema::KeyRange>& keys) {
  if (!reader.remaining().starts_with(kClipTag)) return nullptr;
  reader.ReadVarint();
  const auto clip = std::make_shared<SegmentClip>();
  clip->is_share_measured = reader.ReadVarint() != 0;
  clip->share = std::min<uint64_t>(reader.ReadVarint(), SegmentClip::kWholeShare);
  if (!keys) {
    keys = std::make_shared<const schema::KeyRange>(schema::KeyRange{
        std::string(reader.ReadLengthPrefixed()), std::string(reader.ReadLengthPrefixed())});
  }
  clip->keys = keys;
  return clip;
}

void AppendSummary(const SegmentSummary& summary, std::string& output) {
  AppendVarint(output, summary.kind, summary.index_size, summary.row_count, summary.tombstone_count,
               summary.min_timestamp, summary.max_timestamp - summary.min_timestamp,
               summary.column_count, summary.next_column_id);
  AppendFixed(output, summary.index_checksum);
  if (summary.kind == SegmentKind::kLive) output.append(kUnusedSummaryBytes, 0);
}

SegmentSummary ReadSummary(ByteReader& reader) {
  SegmentSummary summary;
  const uint64_t kind = reader.ReadVarint();
  if (kind > static_cast<uint64_t>(SegmentKind::kHistory)) reader.MarkFailed();
  summary.kind = static_cast<SegmentKind>(kind);
  summary.index_size = reader.ReadVarint();
  summary.row_count = reader.ReadVarint();
  summary.tombstone_count = reader.ReadVarint();
  summary.min_timestamp = reader.ReadVarint();
  summary.max_timestamp = summary.min_timestamp + reader.ReadVarint();
  summary.column_count = reader.ReadVarint();
  summary.next_column_id = reader.ReadVarint();
  summary.index_checksum = reader.ReadFixed<uint64_t>();
  if (summary.kind == SegmentKind::kLive) reader.ReadBytes(kUnusedSummaryBytes);
  return summary;
}

// The extent of the vectors joins `snapshot.extents`, unless it is there.
void AppendDeleteVectors(const Segment& segment, size_t segment_count, StoreSnapshot& snapshot) {
  const SegmentGarbage& garbage = segment.garbage;
  AppendVarint(snapshot.state, garbage.removed_bytes, garbage.expired_bytes,
               garbage.tombstone_bytes, garbage.max_end, garbage.counted_through,
               garbage.schema_version);
  const StoredDeleteVectorsRef vectors = segment.delete_vectors.GetVectors();
  if (!vectors) return AppendVarint(snapshot.state, 0, 0);
  AppendVarint(snapshot.state, vectors->complete_through, vectors->groups.size());
  if (vectors->groups.empty()) return;
  for (const ByteRange& group : vectors->groups) AppendPositionedRange(group, snapshot.state);
  const auto extents = std::span(snapshot.extents).subspan(segment_count);
  const auto extent = std::ranges::find(extents, vectors->extent);
  AppendVarint(snapshot.state, extent - extents.begin());
  if (extent == extents.end()) snapshot.extents.push_back(vectors->extent);
}

void ReadDeleteVectors(ByteReader& reader, std::span<const ExtentRef> extents,
                       const Segment& segment) {
  segment.garbage = {.removed_bytes = reader.ReadVarint(),
                     .expired_bytes = reader.ReadVarint(),
                     .tombstone_bytes = reader.ReadVarint(),
                     .max_end = reader.ReadVarint(),
                     .counted_through = reader.ReadVarint(),
                     .schema_version = static_cast<schema::SchemaVersion>(reader.ReadVarint())};
  StoredDeleteVectors vectors{.complete_through = reader.ReadVarint()};
  vectors.groups.resize(reader.ReadCount());
  for (ByteRange& group : vectors.groups) group = ReadPositionedRange(reader);
  if (!vectors.groups.empty()) {
    const uint64_t extent_index = reader.ReadVarint();
    if (extent_index >= extents.size()) return reader.MarkFailed();
    vectors.extent = extents[extent_index];
  }
  if (vectors.complete_through == 0) return;
  segment.delete_vectors.SetVectors(std::make_shared<StoredDeleteVectors>(std::move(vectors)));
}

}  // namespace

const schema::KeyRange& SegmentSet::GetClipRange() const {
  static const schema::KeyRange kUnbounded;
  for (const auto* list : {&live, &history}) {
    for (const SegmentRef& segment : *list) {
      if (segment->summary.clip) return *segment->summary.clip->keys;
    }
  }
  return kUnbounded;
}

uint64_t SumSegmentBytes(std::span<const SegmentRef> segments) {
  uint64_t byte_count = 0;
  for (const SegmentRef& segment : segments) byte_count += segment->GetSize();
  return byte_count;
}

StoreSnapshot EncodeSnapshot(Timestamp last_timestamp, Timestamp history_floor,
                             const SegmentSet& segments, FeatureLevel feature_level) {
  StoreSnapshot snapshot;
  std::shared_ptr<const schema::KeyRange> clip_keys;
  const size_t segment_count = segments.live.size() + segments.history.size();
  const bool has_vectors = feature_level >= kRelease06FeatureLevel &&
                           std::ranges::any_of(segments.live, [](const SegmentRef& segment) {
                             return segment->garbage.counted_through != 0;
                           });
  if (const PurgeBounds& purged = segments.purged_bounds; purged.timestamp != 0) {
    AppendVarint(snapshot.state, kPurgeTag, purged.timestamp, purged.tombstone_timestamp);
  }
  AppendVarint(snapshot.state, has_vectors ? kDeleteVectorsFormatVersion : kSnapshotFormatVersion,
               last_timestamp, history_floor);
  if (has_vectors) AppendVarint(snapshot.state, segment_count);
  for (const auto* list : {&segments.live, &segments.history}) {
    for (const SegmentRef& segment : *list) {
      if (segment->summary.clip) AppendClip(*segment->summary.clip, clip_keys, snapshot.state);
      AppendSummary(segment->summary, snapshot.state);
      snapshot.extents.push_back(segment->extent);
    }
  }
  if (!has_vectors) return snapshot;
  for (const SegmentRef& segment : segments.live) {
    AppendDeleteVectors(*segment, segment_count, snapshot);
  }
  return snapshot;
}

absl::StatusOr<DurableState> DecodeSnapshot(const StoreSnapshot& snapshot,
                                            std::atomic<uint64_t>& next_cache_id) {
  DurableState state;
  std::shared_ptr<const schema::KeyRange> clip_keys;
  if (snapshot.state.empty() && snapshot.extents.empty()) return state;
  ByteReader reader(snapshot.state);
  if (snapshot.state.starts_with(kPurgeTag)) {
    reader.ReadVarint();
    state.segments.purged_bounds = {reader.ReadVarint(), reader.ReadVarint()};
  }
  const uint64_t version = reader.ReadVarint();
  if (version != kSnapshotFormatVersion && version != kDeleteVectorsFormatVersion) {
    return absl::DataLossError(absl::StrCat("tablet store snapshot has format version ", version,
                                            ", expected ", kSnapshotFormatVersion, " or ",
                                            kDeleteVectorsFormatVersion));
  }
  state.last_timestamp = reader.ReadVarint();
  state.history_floor = reader.ReadVarint();
  const std::span<const ExtentRef> extents = snapshot.extents;
  const bool has_vectors = version == kDeleteVectorsFormatVersion;
  const size_t segment_count = has_vectors ? reader.ReadVarint() : extents.size();
  if (segment_count > extents.size()) reader.MarkFailed();
  for (const ExtentRef& extent : extents.first(reader.ok() ? segment_count : 0)) {
    std::shared_ptr<const SegmentClip> clip = ReadClip(reader, clip_keys);
    SegmentSummary summary = ReadSummary(reader);
    summary.clip = std::move(clip);
    if (summary.index_size > extent->location().size) reader.MarkFailed();
    if (!reader.ok()) break;
    state.segments.GetSegments(summary.kind)
        .push_back(std::make_shared<Segment>(Segment{summary, extent, next_cache_id++}));
  }
  for (const SegmentRef& segment : state.segments.live) {
    if (has_vectors) ReadDeleteVectors(reader, extents.subspan(segment_count), *segment);
  }
  if (!reader.ok() || !reader.empty()) {
    return absl::DataLossError(absl::StrCat("tablet store snapshot of ", snapshot.state.size(),
                                            " bytes does not describe its ",
                                            snapshot.extents.size(), " extents"));
  }
  return state;
}

}  // namespace nyala::storage
