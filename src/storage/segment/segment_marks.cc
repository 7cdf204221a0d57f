#include "storage/segment/segment_marks.h"

#include <algorithm>

#include "base/check.h"

namespace nyala::storage {
namespace {

// A newer block that spans more older blocks than this is divided among them by its keys.
constexpr size_t kMaxJoinedBlockRatio = 8;

// Two segments share no key if the ranges of any key column are disjoint, as those of an event time
// often are.
bool MayShareKeys(const schema::Schema& schema, const SegmentIndex& left,
                  const SegmentIndex& right) {
  return std::ranges::all_of(schema.key_column_indexes(), [&](uint32_t column_index) {
    const schema::ColumnId id = schema.column(column_index).id;
    const std::optional<uint32_t> left_position = left.FindColumn(id);
    const std::optional<uint32_t> right_position = right.FindColumn(id);
    return !left_position || !right_position ||
           left.columns[*left_position].range.OverlapsValues(right.columns[*right_position].range);
  });
}

}  // namespace

// Collects the ends of the rows of one block.
struct MarkFinder::BlockProbe {
  absl::Status LoadKeys() {
    if (keys) return absl::OkStatus();
    NYALA_ASSIGN_OR_RETURN(keys, reader.GetSystemPage(block, kKeyColumn));
    return absl::OkStatus();
  }

  bool IsMarked(uint32_t row) const { return !ends.empty() && ends[row] != kNeverSuperseded; }

  // Newer data is probed oldest first, so a row's first mark is final.
  void MarkRow(uint32_t row, Timestamp end) {
    if (end == kNeverSuperseded || IsMarked(row)) return;
    if (ends.empty()) std::fill_n(ends.Extend(block.row_count), block.row_count, kNeverSuperseded);
    ends[row] = end;
    ++mark_count;
  }

  BlockMarks CollectMarks(Timestamp complete_through) const {
    BlockMarks marks{.complete_through = complete_through};
    if (mark_count == 0) return marks;
    marks.rows.Resize(mark_count);
    marks.ends.Resize(mark_count);
    for (size_t row = 0, index = 0; index < mark_count; ++row) {
      marks.rows[index] = row;
      marks.ends[index] = ends[row];
      index += ends[row] != kNeverSuperseded ? 1 : 0;
    }
    marks.max_end = std::ranges::max(marks.ends);
    return marks;
  }

  SegmentReader& reader;
  const BlockEntry& block;
  bool is_indexed = false;  // In MarkFinder::fingerprint_index_.
  SegmentReader::PageRef keys;
  size_t mark_count = 0;
  PodBuffer<Timestamp> ends;  // Of every row, once one is marked.
};

void BlockMarks::MaskRows(Timestamp timestamp, uint8_t* mask) const {
  const uint16_t* marked_rows = rows.data();
  const size_t count = rows.size();
  if (timestamp >= max_end) {
    for (size_t index = 0; index < count; ++index) mask[marked_rows[index]] = 0;
    return;
  }
  for (size_t index = 0; index < count; ++index) {
    mask[marked_rows[index]] &= ends[index] > timestamp ? 1 : 0;
  }
}

absl::StatusOr<std::shared_ptr<const BlockMarks>> MarkFinder::GetMarks(size_t segment_index,
                                                                       const BlockEntry& block,
                                                                       Timestamp timestamp) {
  SegmentReader& reader = live_readers_[segment_index];
  const Timestamp segment_timestamp = reader.segment().summary.max_timestamp;
  if (timestamp <= segment_timestamp) return nullptr;
  if (segment_index + 1 == live_readers_.size() && contents_.memtables.empty()) return nullptr;

  Cache& cache = contents_.resources->caches.metadata;
  const CacheKey key = reader.cache_keys().GetMarksKey(block);
  std::shared_ptr<const BlockMarks> known = cache.Find<BlockMarks>(key);
  const Timestamp complete_through = known ? known->GetCompleteThrough() : segment_timestamp;
  if (complete_through >= timestamp) return known;

  BlockProbe probe{reader, block};
  const size_t known_count = known ? known->rows.size() : 0;
  for (size_t index = 0; index < known_count; ++index) {
    probe.MarkRow(known->rows[index], known->ends[index]);
  }
  NYALA_RETURN_IF_ERROR(reader.ReadFingerprints(block, fingerprints_));
  for (size_t newer_index = segment_index + 1; newer_index < live_readers_.size(); ++newer_index) {
    if (live_readers_[newer_index].segment().summary.max_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeSegment(newer_index, probe));
  }
  for (const MemtablePrefix& prefix : contents_.memtables) {
    if (prefix.last_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeMemtable(prefix, probe));
  }
  if (known && probe.mark_count == known_count) {
    std::atomic_ref(known->complete_through).store(contents_.last_timestamp);
    return known;
  }
  return cache.Insert(key, probe.CollectMarks(contents_.last_timestamp));
}

absl::Status MarkFinder::ProbeSegment(size_t newer_index, BlockProbe& probe) {
  SegmentReader& newer = live_readers_[newer_index];
  NYALA_RETURN_IF_ERROR(newer.LoadIndex());
  if (!MayShareKeys(*contents_.schema, probe.reader.index(), newer.index()))
    return absl::OkStatus();
  const std::span<const BlockEntry> blocks = newer.index().blocks;
  for (const BlockEntry& block : blocks.subspan(newer.index().FindBlock(probe.block.first_key))) {
    if (block.first_key > probe.block.last_key) break;
    NYALA_RETURN_IF_ERROR(ProbeBlock(newer_index, block, probe));
  }
  return absl::OkStatus();
}

absl::Status MarkFinder::ProbeBlock(size_t newer_index, const BlockEntry& newer_block,
                                    BlockProbe& probe) {
  SegmentReader& newer = live_readers_[newer_index];
  NewerBlock& loaded = newer_blocks_[newer_index];
  if (std::exchange(loaded.entry, &newer_block) != &newer_block) {
    NYALA_RETURN_IF_ERROR(newer.ReadFingerprints(newer_block, loaded.fingerprints));
  }
  std::span<const Fingerprint> fingerprints = loaded.fingerprints;
  uint32_t first_row = 0;
  if (probe.reader.index().blocks.size() > kMaxJoinedBlockRatio * newer.index().blocks.size()) {
    NYALA_ASSIGN_OR_RETURN(const auto keys, newer.GetSystemPage(newer_block, kKeyColumn));
    first_row = keys->FindLowerBound(probe.block.first_key);
    const uint32_t end_row = keys->FindLowerBound(probe.block.last_key + '\0', first_row);
    fingerprints = fingerprints.subspan(first_row, end_row - first_row);
    if (fingerprints.empty()) return absl::OkStatus();
  }
  if (!std::exchange(probe.is_indexed, true)) {
    fingerprint_index_.Clear();
    fingerprint_index_.Reserve(fingerprints_.size());
    for (const Fingerprint fingerprint : fingerprints_) fingerprint_index_.AddRow(fingerprint);
  }
  fingerprint_index_.ListMatches(fingerprints, matches_);
  if (matches_.empty()) return absl::OkStatus();

  NYALA_RETURN_IF_ERROR(probe.LoadKeys());
  NYALA_ASSIGN_OR_RETURN(const auto directory, newer.GetDirectory(newer_block));
  NYALA_ASSIGN_OR_RETURN(const auto keys, newer.GetSystemPage(*directory, kKeyColumn));
  NYALA_ASSIGN_OR_RETURN(const auto begins, newer.GetSystemPage(*directory, kBeginColumn));
  NYALA_ASSIGN_OR_RETURN(const auto spans, newer.GetSystemPage(*directory, kSpanColumn));
  for (const uint32_t index : matches_) {
    const uint32_t newer_row = first_row + index;
    const auto has_key = [&](uint32_t row) {
      return probe.keys->GetEntry(row) == keys->GetEntry(newer_row);
    };
    if (const auto row = fingerprint_index_.FindRow(fingerprints[index], has_key)) {
      probe.MarkRow(*row, static_cast<Timestamp>(begins->GetInteger(newer_row)) -
                              spans->GetInteger(newer_row));
    }
  }
  return absl::OkStatus();
}

absl::Status MarkFinder::ProbeMemtable(const MemtablePrefix& prefix, BlockProbe& probe) {
  const auto lock_index = [&] { return prefix.memtable->LockVersionIndex(prefix.version_count); };
  lock_index().index.fingerprints().ListMatches(fingerprints_, matches_);
  KeepIf(matches_, [&](uint32_t row) { return !probe.IsMarked(row); });
  if (matches_.empty()) return absl::OkStatus();

  NYALA_RETURN_IF_ERROR(probe.LoadKeys());  // May block, so the lock is not held.
  const auto locked = lock_index();
  for (const uint32_t row : matches_) {
    probe.MarkRow(row,
                  locked.index.FindFirstTimestamp(probe.keys->GetEntry(row), fingerprints_[row]));
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
