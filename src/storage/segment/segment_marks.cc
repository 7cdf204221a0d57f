#include "storage/segment/segment_marks.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/segment/key_bounds.h"

namespace nyala::storage {
namespace {

// A newer block that spans more older blocks than this is divided among them by its keys.
constexpr size_t kMaxJoinedBlockRatio = 8;
// Bounds the memory of a join with an older block that spans many newer ones.
constexpr size_t kMaxJoinedRowCount = 16'384;

const ValueRange* FindValueRange(const SegmentIndex& index, const schema::Column& column) {
  const std::optional<uint32_t> position = index.FindColumn(column.id);
  return position ? &index.columns[*position].range : nullptr;
}

// Two sets of rows share no key if the ranges of any key column are disjoint, as those of an event
// time often are. find_newer_range(column_index) returns null if the range is not known.
template <typename FindNewerRange>
bool MayShareKeys(const schema::Schema& schema, const SegmentIndex& older,
                  FindNewerRange find_newer_range) {
  return std::ranges::all_of(schema.key_column_indexes(), [&](uint32_t column_index) {
    const ValueRange* older_range = FindValueRange(older, schema.column(column_index));
    const ValueRange* newer_range = find_newer_range(column_index);
    return older_range == nullptr || newer_range == nullptr ||
           older_range->OverlapsValues(*newer_range);
  });
}

// The loads of all matches overlap, which those between the comparisons of their keys would not.
void PrefetchKeys(const ColumnVector& keys, std::span<const FingerprintMatch> matches) {
  for (const FingerprintMatch match : matches) {
    __builtin_prefetch(keys.GetEntry(match.probe_row).data());
  }
}

}  // namespace

// Collects the new marks of one block. It reads nothing of the block until that is needed.
struct MarkFinder::BlockProbe {
  // Sets `fingerprints` and `is_marked`.
  absl::Status LoadFingerprints() {
    if (std::exchange(has_fingerprints, true)) return absl::OkStatus();
    is_marked.Resize(block.row_count);
    std::ranges::fill(is_marked, 0);
    for (const uint16_t row : known_rows) is_marked[row] = 1;
    fingerprints.Clear();
    return reader.AppendFingerprints(block, 0, block.row_count, fingerprints);
  }

  absl::Status LoadKeys() {
    if (keys) return absl::OkStatus();
    NYALA_ASSIGN_OR_RETURN(keys, reader.GetSystemPage(block, kKeyColumn));
    return absl::OkStatus();
  }

  // Newer data is probed oldest first, so a row's first mark is final.
  void MarkRowIfKeyEquals(uint32_t row, std::string_view key, Timestamp end) {
    if (is_marked[row] != 0 || keys->GetEntry(row) != key) return;
    is_marked[row] = 1;
    added.rows.Append(row);
    added.ends.Append(end);
    added.max_end = std::max(added.max_end, end);
  }

  SegmentReader& reader;
  const BlockEntry& block;
  std::span<const uint16_t> known_rows;
  PodBuffer<Fingerprint>& fingerprints;
  PodBuffer<uint8_t>& is_marked;
  bool has_fingerprints = false;
  SegmentReader::PageRef keys;
  KeyBounds bounds;  // Set before AddNewerRows().
  DeleteVector added;
};

void DeleteVector::MaskRows(Timestamp timestamp, uint8_t* mask) const {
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

size_t DeleteVector::CountRows(Timestamp timestamp) const {
  if (timestamp >= max_end) return rows.size();
  return std::ranges::count_if(ends, [=](Timestamp end) { return end <= timestamp; });
}

absl::StatusOr<std::shared_ptr<const DeleteVector>> MarkFinder::GetMarks(size_t segment_index,
                                                                         const BlockEntry& block,
                                                                         Timestamp timestamp) {
  SegmentReader& reader = live_readers_[segment_index];
  const Timestamp segment_timestamp = reader.segment().summary.max_timestamp;
  if (timestamp <= segment_timestamp) return nullptr;
  if (segment_index + 1 == live_readers_.size() && contents_.memtables.empty()) return nullptr;

  Cache& cache = contents_.resources->caches.metadata;
  const CacheKey key = reader.cache_keys().GetMarksKey(block);
  std::shared_ptr<const DeleteVector> known = cache.Find<DeleteVector>(key, &block.marks_hint);
  const Timestamp complete_through = known ? known->GetCompleteThrough() : segment_timestamp;
  if (complete_through >= timestamp) return known;

  BlockProbe probe{reader, block, {}, fingerprints_, is_marked_};
  if (known) probe.known_rows = known->rows;
  NYALA_RETURN_IF_ERROR(ProbeSegments(segment_index, complete_through, probe));
  for (size_t index = 0; index < contents_.memtables.size(); ++index) {
    if (contents_.memtables[index].last_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeMemtable(index, probe));
  }
  if (known && probe.added.rows.empty()) {
    std::atomic_ref(known->complete_through).store(contents_.last_timestamp);
    return known;
  }

  DeleteVector marks{.complete_through = contents_.last_timestamp};
  marks.rows.Reserve(probe.known_rows.size() + probe.added.rows.size());
  marks.ends.Reserve(probe.known_rows.size() + probe.added.rows.size());
  for (const DeleteVector* part : {known.get(), &std::as_const(probe.added)}) {
    if (part == nullptr || part->rows.empty()) continue;
    marks.rows.AppendAll(part->rows);
    marks.ends.AppendAll(part->ends);
    marks.max_end = std::max(marks.max_end, part->max_end);
  }
  block.marks_hint.RecordArray(marks.rows);
  return cache.Insert(key, std::move(marks), &block.marks_hint);
}

absl::Status MarkFinder::ProbeSegments(size_t segment_index, Timestamp complete_through,
                                       BlockProbe& probe) {
  const schema::Schema& schema = *contents_.schema;
  newer_rows_.clear();
  newer_fingerprints_.Clear();
  for (SegmentReader& newer : live_readers_.subspan(segment_index + 1)) {
    if (newer.segment().summary.max_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(newer.LoadIndex());
    const auto find_range = [&](uint32_t column_index) {
      return FindValueRange(newer.index(), schema.column(column_index));
    };
    if (!MayShareKeys(schema, probe.reader.index(), find_range)) continue;
    const std::span<const BlockEntry> blocks = newer.index().blocks;
    NYALA_ASSIGN_OR_RETURN(probe.bounds, GetKeyBounds(probe.reader, probe.block));
    NYALA_ASSIGN_OR_RETURN(const size_t first_block, FindBlock(newer, probe.bounds.first_key));
    for (const BlockEntry& block : blocks.subspan(first_block)) {
      NYALA_ASSIGN_OR_RETURN(const KeyBounds bounds, GetKeyBounds(newer, block));
      if (bounds.first_key > probe.bounds.last_key) break;
      NYALA_RETURN_IF_ERROR(AddNewerRows(newer, block, probe));
      if (newer_fingerprints_.size() >= kMaxJoinedRowCount) {
        NYALA_RETURN_IF_ERROR(JoinNewerRows(probe));
      }
    }
  }
  return JoinNewerRows(probe);
}

absl::Status MarkFinder::AddNewerRows(SegmentReader& newer, const BlockEntry& newer_block,
                                      BlockProbe& probe) {
  uint32_t first_row = 0;
  uint32_t end_row = newer_block.row_count;
  if (probe.reader.index().blocks.size() > kMaxJoinedBlockRatio * newer.index().blocks.size()) {
    NYALA_ASSIGN_OR_RETURN(const auto keys, newer.GetSystemPage(newer_block, kKeyColumn));
    first_row = keys->FindLowerBound(probe.bounds.first_key);
    end_row = keys->FindLowerBound(probe.bounds.last_key, first_row);
    if (end_row < keys->row_count && keys->GetEntry(end_row) == probe.bounds.last_key) ++end_row;
    if (first_row == end_row) return absl::OkStatus();
  }
  newer_rows_.push_back(
      {&newer, &newer_block, first_row, static_cast<uint32_t>(newer_fingerprints_.size())});
  return newer.AppendFingerprints(newer_block, first_row, end_row, newer_fingerprints_);
}

absl::Status MarkFinder::JoinNewerRows(BlockProbe& probe) {
  if (newer_rows_.empty()) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(probe.LoadFingerprints());

  // Indexing a row costs several times as much as probing for it.
  const bool indexes_older_rows = fingerprints_.size() < newer_fingerprints_.size();
  const auto& indexed = indexes_older_rows ? fingerprints_ : newer_fingerprints_;
  const auto& probes = indexes_older_rows ? newer_fingerprints_ : fingerprints_;
  fingerprint_index_.Clear();
  fingerprint_index_.Reserve(indexed.size());
  for (const Fingerprint fingerprint : indexed) fingerprint_index_.AddRow(fingerprint);
  fingerprint_index_.ListCandidates(probes, candidates_);
  fingerprint_index_.ListMatches(probes, candidates_, matches_);
  if (indexes_older_rows) {
    for (FingerprintMatch& match : matches_) std::swap(match.probe_row, match.indexed_row);
  }
  KeepIf(matches_, [&](FingerprintMatch match) { return is_marked_[match.probe_row] == 0; });

  std::span<FingerprintMatch> remaining = matches_;
  for (size_t index = 0; !remaining.empty(); ++index) {
    const auto& [newer, block, first_row, offset] = newer_rows_[index];
    const uint32_t end_offset =
        index + 1 < newer_rows_.size() ? newer_rows_[index + 1].offset : newer_fingerprints_.size();
    const auto end =
        std::partition(remaining.begin(), remaining.end(),
                       [=](FingerprintMatch match) { return match.indexed_row < end_offset; });
    const std::span matches(remaining.begin(), end);
    remaining = remaining.subspan(matches.size());
    if (matches.empty()) continue;

    NYALA_RETURN_IF_ERROR(probe.LoadKeys());
    PrefetchKeys(*probe.keys, matches);
    NYALA_ASSIGN_OR_RETURN(const auto directory, newer->GetDirectory(*block));
    NYALA_ASSIGN_OR_RETURN(const auto keys, newer->GetSystemPage(*directory, kKeyColumn));
    NYALA_ASSIGN_OR_RETURN(const auto begins, newer->GetSystemPage(*directory, kBeginColumn));
    NYALA_ASSIGN_OR_RETURN(const auto spans, newer->GetSystemPage(*directory, kSpanColumn));
    for (const FingerprintMatch match : matches) {
      const uint32_t row = match.indexed_row - offset + first_row;
      probe.MarkRowIfKeyEquals(
          match.probe_row, keys->GetEntry(row),
          static_cast<Timestamp>(begins->GetInteger(row)) - spans->GetInteger(row));
    }
  }
  newer_rows_.clear();
  newer_fingerprints_.Clear();
  return absl::OkStatus();
}

absl::Status MarkFinder::ProbeMemtable(size_t memtable_index, BlockProbe& probe) {
  const MemtablePrefix& prefix = contents_.memtables[memtable_index];
  const schema::Schema& schema = *prefix.memtable->schema();
  memtable_key_ranges_.resize(contents_.memtables.size());
  std::vector<std::optional<ValueRange>>& key_ranges = memtable_key_ranges_[memtable_index];
  if (key_ranges.empty()) {
    const auto locked = prefix.LockScanIndex();
    key_ranges.reserve(schema.key_column_indexes().size());
    for (const uint32_t column_index : schema.key_column_indexes()) {
      key_ranges.push_back(locked.columns.FindValueRange(column_index));
    }
  }
  const auto find_range = [&](uint32_t column_index) {
    const std::optional<ValueRange>& range = key_ranges[schema.slot(column_index).position];
    return range ? &*range : nullptr;
  };
  if (!MayShareKeys(schema, probe.reader.index(), find_range)) return absl::OkStatus();

  // Reading the block may wait for the disk, so the memtable is not locked meanwhile.
  NYALA_RETURN_IF_ERROR(probe.LoadFingerprints());
  PodBuffer<const Version*> versions;
  {
    const auto locked = prefix.LockScanIndex();
    locked.keys.fingerprints().ListCandidates(fingerprints_, candidates_);
    KeepIf(candidates_, [&](uint32_t row) { return is_marked_[row] == 0; });
    locked.keys.fingerprints().ListMatches(fingerprints_, candidates_, matches_);
    if (matches_.empty()) return absl::OkStatus();
    versions.Resize(matches_.size());
    for (size_t index = 0; index < matches_.size(); ++index) {
      versions[index] = locked.keys.versions()[matches_[index].indexed_row];
      PrefetchBytes(versions[index], 2 * sizeof(Version));
    }
  }
  NYALA_RETURN_IF_ERROR(probe.LoadKeys());
  PrefetchKeys(*probe.keys, matches_);
  for (size_t index = 0; index < matches_.size(); ++index) {
    probe.MarkRowIfKeyEquals(matches_[index].probe_row, versions[index]->key(),
                             versions[index]->timestamp);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
