#include "storage/segment/delete_vector_finder.h"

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

// Collects the newly superseded rows of one block. It reads nothing of the block until that is
// needed.
struct DeleteVectorFinder::BlockProbe {
  // Sets `fingerprints` and `is_visible`.
  absl::Status LoadFingerprints() {
    if (std::exchange(has_fingerprints, true)) return absl::OkStatus();
    is_visible.Resize(block.row_count);
    std::ranges::fill(is_visible, 1);
    known.MaskRows(UINT64_MAX, is_visible.data());
    fingerprints.Clear();
    const auto load_keys = [this] { return LoadKeys(); };
    return reader.AppendFingerprints(block, 0, block.row_count, load_keys, fingerprints);
  }

  absl::StatusOr<const ColumnVector*> LoadKeys() {
    if (keys) return keys.get();
    NYALA_ASSIGN_OR_RETURN(keys, reader.GetSystemPage(block, kKeyColumn));
    return keys.get();
  }

  // Newer data is probed oldest first, so a row's first end is final.
  void AddRowIfKeyEquals(uint32_t row, std::string_view key, Timestamp end) {
    if (is_visible[row] == 0 || keys->GetEntry(row) != key) return;
    is_visible[row] = 0;
    added.AddRow(row, end);
  }

  SegmentReader& reader;
  const BlockEntry& block;
  const DeleteVector& known;
  PodBuffer<Fingerprint>& fingerprints;
  PodBuffer<uint8_t>& is_visible;
  bool has_fingerprints = false;
  SegmentReader::PageRef keys;
  KeyBounds bounds;  // Set before AddNewerRows().
  DeleteVector added;
};

std::vector<SegmentReader> CreateLiveReaders(const TabletContents& contents) {
  std::vector<SegmentReader> readers;
  readers.reserve(contents.segments->live.size());
  for (const SegmentRef& segment : contents.segments->live) {
    readers.emplace_back(*segment, contents.resources->caches);
  }
  return readers;
}

absl::StatusOr<std::shared_ptr<const DeleteVector>> DeleteVectorFinder::GetVector(
    size_t segment_index, const BlockEntry& block, Timestamp timestamp) {
  const SegmentReader& reader = live_readers_[segment_index];
  if (timestamp <= reader.segment().summary.max_timestamp) return nullptr;
  if (segment_index + 1 == live_readers_.size() && contents_.memtables.empty()) return nullptr;

  Cache& cache = contents_.resources->caches.metadata;
  const CacheKey key = reader.cache_keys().GetMarksKey(block);
  std::shared_ptr<const DeleteVector> cached = cache.Find<DeleteVector>(key, &block.marks_hint);
  const bool is_cached_valid = cached && cached->bitmap_max_end <= timestamp;
  if (is_cached_valid && cached->GetCompleteThrough() >= timestamp) return cached;

  const DeleteVector* known = cached.get();
  DeleteVector loaded;
  if (!is_cached_valid || cached->GetCompleteThrough() < GetStoredTimestamp(reader)) {
    loaded = LoadKnownRows(reader, block, cached.get(), timestamp);
    known = &loaded;
  }
  DeleteVector added;
  if (known->GetCompleteThrough() < timestamp) {
    NYALA_ASSIGN_OR_RETURN(added, JoinNewerData(segment_index, block, *known));
  }
  if (known == cached.get() && added.rows.empty()) {
    std::atomic_ref(cached->complete_through)
        .store(std::max(added.complete_through, cached->GetCompleteThrough()));
    return cached;
  }
  DeleteVector vector = known->CombineWith(added);
  block.marks_hint.RecordArray(vector.rows);
  return cache.Insert(key, std::move(vector), &block.marks_hint);
}

absl::StatusOr<DeleteVector> DeleteVectorFinder::ComputeVectorWithEnds(size_t segment_index,
                                                                       const BlockEntry& block) {
  const SegmentReader& reader = live_readers_[segment_index];
  const auto cached = contents_.resources->caches.metadata.Find<DeleteVector>(
      reader.cache_keys().GetMarksKey(block), &block.marks_hint);
  const DeleteVector known = LoadKnownRows(reader, block, cached.get(), /*min_timestamp=*/0);
  NYALA_ASSIGN_OR_RETURN(DeleteVector vector, JoinNewerData(segment_index, block, known));
  vector.AddRowsEndingIn(known, 0, contents_.last_timestamp);
  return vector;
}

DeleteVectorFinder::SegmentState& DeleteVectorFinder::GetState(const SegmentReader& reader) {
  states_.resize(live_readers_.size());
  return states_[&reader - live_readers_.data()];
}

Timestamp DeleteVectorFinder::GetStoredTimestamp(const SegmentReader& reader) {
  SegmentState& state = GetState(reader);
  if (!std::exchange(state.has_checked_slot, true)) {
    if (StoredDeleteVectorsRef stored = reader.segment().delete_vectors.GetVectors()) {
      state.stored_reader.emplace(std::move(stored), reader.index().blocks);
    }
  }
  return state.stored_reader ? state.stored_reader->stored()->complete_through : 0;
}

DeleteVector DeleteVectorFinder::LoadKnownRows(const SegmentReader& reader, const BlockEntry& block,
                                               const DeleteVector* cached,
                                               Timestamp min_timestamp) {
  const Timestamp cached_timestamp = cached != nullptr ? cached->GetCompleteThrough() : 0;
  const bool needs_stored_rows = GetStoredTimestamp(reader) > cached_timestamp ||
                                 (cached != nullptr && cached->bitmap_max_end > min_timestamp);
  DeleteVector known{.complete_through = reader.segment().summary.max_timestamp};
  std::optional<DeleteVectorReader>& stored_reader = GetState(reader).stored_reader;
  if (needs_stored_rows && stored_reader) {
    if (auto stored = stored_reader->ReadVector(block, min_timestamp); stored.ok()) {
      known = *std::move(stored);
    } else {
      reader.segment().delete_vectors.DiscardVectors(stored_reader->stored());
      stored_reader.reset();
    }
  }
  if (cached != nullptr && cached_timestamp > known.complete_through &&
      cached->bitmap_max_end <= known.complete_through) {
    known.AddRowsEndingIn(*cached, known.complete_through + 1, UINT64_MAX);
    known.complete_through = cached_timestamp;
  }
  return known;
}

absl::StatusOr<DeleteVector> DeleteVectorFinder::JoinNewerData(size_t segment_index,
                                                               const BlockEntry& block,
                                                               const DeleteVector& known) {
  SegmentReader& reader = live_readers_[segment_index];
  const Timestamp complete_through = known.GetCompleteThrough();
  BlockProbe probe{reader, block, known, fingerprints_, is_visible_};
  const uint32_t previous_read_count = reader.disk_read_count();
  NYALA_RETURN_IF_ERROR(ProbeSegments(segment_index, complete_through, probe));
  if (probe.has_fingerprints) {
    // One read serves all blocks of a stripe.
    bool& has_joined_from_disk = GetState(reader).has_joined_from_disk;
    has_joined_from_disk |= reader.disk_read_count() != previous_read_count;
    if (has_joined_from_disk) reader.segment().delete_vectors.CountColdJoinRows(block.row_count);
  }
  for (size_t index = 0; index < contents_.memtables.size(); ++index) {
    if (contents_.memtables[index].last_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeMemtable(index, probe));
  }
  probe.added.complete_through = contents_.last_timestamp;
  return std::move(probe.added);
}

absl::StatusOr<const ColumnVector*> DeleteVectorFinder::GetNewerPage(SegmentReader& newer,
                                                                     const BlockEntry& block,
                                                                     SystemColumn column) {
  auto& recent_pages = GetState(newer).recent_pages;
  NewerPages& recent = recent_pages[(&block - newer.index().blocks.data()) % recent_pages.size()];
  if (recent.block != &block) {
    NYALA_ASSIGN_OR_RETURN(auto directory, newer.GetDirectory(block));
    recent = {&block, std::move(directory)};
  }
  if (!recent.pages[column]) {
    NYALA_ASSIGN_OR_RETURN(recent.pages[column], newer.GetSystemPage(*recent.directory, column));
  }
  return recent.pages[column].get();
}

absl::Status DeleteVectorFinder::ProbeSegments(size_t segment_index, Timestamp complete_through,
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
      if (block.max_timestamp <= complete_through) continue;
      NYALA_RETURN_IF_ERROR(AddNewerRows(newer, block, probe));
      if (newer_fingerprints_.size() >= kMaxJoinedRowCount) {
        NYALA_RETURN_IF_ERROR(JoinNewerRows(probe));
      }
    }
  }
  return JoinNewerRows(probe);
}

absl::Status DeleteVectorFinder::AddNewerRows(SegmentReader& newer, const BlockEntry& newer_block,
                                              BlockProbe& probe) {
  uint32_t first_row = 0;
  uint32_t end_row = newer_block.row_count;
  const auto load_keys = [&] { return GetNewerPage(newer, newer_block, kKeyColumn); };
  if (probe.reader.index().blocks.size() > kMaxJoinedBlockRatio * newer.index().blocks.size()) {
    NYALA_ASSIGN_OR_RETURN(const auto* keys, load_keys());
    first_row = keys->FindLowerBound(probe.bounds.first_key);
    end_row = keys->FindLowerBound(probe.bounds.last_key, first_row);
    if (end_row < keys->row_count && keys->GetEntry(end_row) == probe.bounds.last_key) ++end_row;
    if (first_row == end_row) return absl::OkStatus();
  }
  newer_rows_.push_back(
      {&newer, &newer_block, first_row, static_cast<uint32_t>(newer_fingerprints_.size())});
  return newer.AppendFingerprints(newer_block, first_row, end_row, load_keys, newer_fingerprints_);
}

absl::Status DeleteVectorFinder::JoinNewerRows(BlockProbe& probe) {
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
  KeepIf(matches_, [&](FingerprintMatch match) { return is_visible_[match.probe_row] != 0; });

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

    NYALA_RETURN_IF_ERROR(probe.LoadKeys().status());
    PrefetchKeys(*probe.keys, matches);
    NYALA_ASSIGN_OR_RETURN(const auto* keys, GetNewerPage(*newer, *block, kKeyColumn));
    NYALA_ASSIGN_OR_RETURN(const auto* begins, GetNewerPage(*newer, *block, kBeginColumn));
    NYALA_ASSIGN_OR_RETURN(const auto* spans, GetNewerPage(*newer, *block, kSpanColumn));
    for (const FingerprintMatch match : matches) {
      const uint32_t row = match.indexed_row - offset + first_row;
      probe.AddRowIfKeyEquals(
          match.probe_row, keys->GetEntry(row),
          static_cast<Timestamp>(begins->GetInteger(row)) - spans->GetInteger(row));
    }
  }
  newer_rows_.clear();
  newer_fingerprints_.Clear();
  return absl::OkStatus();
}

absl::Status DeleteVectorFinder::ProbeMemtable(size_t memtable_index, BlockProbe& probe) {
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
    KeepIf(candidates_, [&](uint32_t row) { return is_visible_[row] != 0; });
    locked.keys.fingerprints().ListMatches(fingerprints_, candidates_, matches_);
    if (matches_.empty()) return absl::OkStatus();
    versions.Resize(matches_.size());
    for (size_t index = 0; index < matches_.size(); ++index) {
      versions[index] = locked.keys.versions()[matches_[index].indexed_row];
      PrefetchBytes(versions[index], 2 * sizeof(Version));
    }
  }
  NYALA_RETURN_IF_ERROR(probe.LoadKeys().status());
  PrefetchKeys(*probe.keys, matches_);
  for (size_t index = 0; index < matches_.size(); ++index) {
    probe.AddRowIfKeyEquals(matches_[index].probe_row, versions[index]->key(),
                            versions[index]->timestamp);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
