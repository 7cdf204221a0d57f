#include "storage/segment_marks.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace nyala::storage {
namespace {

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

// Removes the other elements without a branch, which would be unpredictable.
template <typename T, typename Predicate>
void KeepIf(PodBuffer<T>& elements, Predicate predicate) {
  T* next = elements.data();
  for (const T element : elements) {
    *next = element;
    next += predicate(element) ? 1 : 0;
  }
  elements.Resize(next - elements.data());
}

}  // namespace

// Looks up newer keys in one block, and collects the ends of the rows that it finds. It reads the
// key filter and the keys only once they are needed.
class MarkFinder::BlockProbe {
 public:
  BlockProbe(SegmentReader& reader, const BlockEntry& block, const schema::Schema& schema)
      : reader_(reader), block_(block) {
    const uint32_t last_key_column = schema.key_column_indexes().back();
    const std::optional<uint32_t> position = index().FindColumn(schema.column(last_key_column).id);
    if (position && schema.slot(last_key_column).width == sizeof(int64_t)) {
      const ValueRange& range = index().columns[*position].range;
      min_suffix_ = static_cast<uint64_t>(range.minimum) ^ (uint64_t{1} << 63);
      suffix_span_ = static_cast<uint64_t>(range.maximum) - static_cast<uint64_t>(range.minimum);
    }
  }

  // A test that is cheaper than hashing: whether the last key column, if it has eight bytes, is in
  // the segment's range. It rejects every event that is later than the segment's events.
  bool IsSuffixInRange(std::string_view key) const {
    if (key.size() < sizeof(uint64_t)) return true;
    const auto suffix = LoadFixed<uint64_t>(key.data() + key.size() - sizeof(uint64_t));
    return __builtin_bswap64(suffix) - min_suffix_ <= suffix_span_;
  }

  bool has_marks() const { return !ends_.empty(); }

  const BlockEntry& block() const { return block_; }
  const SegmentIndex& index() const { return reader_.index(); }

  absl::StatusOr<const KeyFilter*> GetKeyFilter() {
    if (!filter_) {
      NYALA_ASSIGN_OR_RETURN(filter_, reader_.GetKeyFilter(block_));
    }
    return filter_.get();
  }

  absl::Status LoadKeys() {
    if (keys_) return absl::OkStatus();
    NYALA_ASSIGN_OR_RETURN(const auto directory, reader_.GetDirectory(block_));
    NYALA_ASSIGN_OR_RETURN(keys_, reader_.GetSystemPage(*directory, kKeyColumn));
    return absl::OkStatus();
  }

  // After LoadKeys(). Searches from `row` on, and advances it. Returns whether `key` is there.
  bool SeekKey(std::string_view key, uint32_t& row) const {
    row = keys_->FindLowerBound(key, row);
    return row < keys_->row_count && keys_->GetEntry(row) == key;
  }

  void MarkRow(uint32_t row, Timestamp end) {
    if (ends_.empty())
      std::fill_n(ends_.Extend(block_.row_count), block_.row_count, kNeverSuperseded);
    ends_[row] = std::min(ends_[row], end);
  }

  // Adds `known`, which may be null, to what was found.
  BlockMarks CollectMarks(const BlockMarks* known, Timestamp complete_through) {
    BlockMarks marks{.complete_through = complete_through};
    for (size_t index = 0; known != nullptr && index < known->rows.size(); ++index) {
      MarkRow(known->rows[index], known->ends[index]);
    }
    if (ends_.empty()) return marks;
    const size_t count = ends_.size() - std::ranges::count(ends_, kNeverSuperseded);
    marks.rows.Resize(count);
    marks.ends.Resize(count);
    for (size_t row = 0, index = 0; index < count; ++row) {
      marks.rows[index] = row;
      marks.ends[index] = ends_[row];
      index += ends_[row] != kNeverSuperseded ? 1 : 0;
    }
    if (count != 0) marks.max_end = std::ranges::max(marks.ends);
    return marks;
  }

 private:
  SegmentReader& reader_;
  const BlockEntry& block_;
  uint64_t min_suffix_ = 0;  // As encoded in a key.
  uint64_t suffix_span_ = std::numeric_limits<uint64_t>::max();
  std::shared_ptr<const KeyFilter> filter_;
  SegmentReader::PageRef keys_;
  PodBuffer<Timestamp> ends_;  // Of every row, once one is marked.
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
  const CacheKey key = reader.GetMarksKey(block);
  std::shared_ptr<const BlockMarks> known = cache.Find<BlockMarks>(key);
  const Timestamp complete_through = known ? known->GetCompleteThrough() : segment_timestamp;
  if (complete_through >= timestamp) return known;

  BlockProbe probe(reader, block, *contents_.schema);
  for (size_t newer_index = segment_index + 1; newer_index < live_readers_.size(); ++newer_index) {
    if (live_readers_[newer_index].segment().summary.max_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeSegment(newer_index, probe));
  }
  for (const MemtablePrefix& prefix : contents_.memtables) {
    if (prefix.last_timestamp <= complete_through) continue;
    NYALA_RETURN_IF_ERROR(ProbeMemtable(prefix, complete_through, probe));
  }
  if (known && !probe.has_marks()) {
    std::atomic_ref(known->complete_through).store(contents_.last_timestamp);
    return known;
  }
  return cache.Insert(key, probe.CollectMarks(known.get(), contents_.last_timestamp));
}

absl::Status MarkFinder::ProbeSegment(size_t newer_index, BlockProbe& probe) {
  SegmentReader& newer = live_readers_[newer_index];
  NYALA_RETURN_IF_ERROR(newer.LoadIndex());
  if (!MayShareKeys(*contents_.schema, probe.index(), newer.index())) return absl::OkStatus();
  const std::span<const BlockEntry> blocks = newer.index().blocks;
  for (const BlockEntry& block : blocks.subspan(newer.index().FindBlock(probe.block().first_key))) {
    if (block.first_key > probe.block().last_key) break;
    NYALA_RETURN_IF_ERROR(ProbeBlock(newer_index, block, probe));
  }
  return absl::OkStatus();
}

absl::Status MarkFinder::ProbeBlock(size_t newer_index, const BlockEntry& newer_block,
                                    BlockProbe& probe) {
  SegmentReader& newer = live_readers_[newer_index];
  HashedKeys& hashed = hashed_keys_[newer_index];
  if (hashed.block != &newer_block) {
    NYALA_ASSIGN_OR_RETURN(hashed.directory, newer.GetDirectory(newer_block));
    NYALA_ASSIGN_OR_RETURN(hashed.keys, newer.GetSystemPage(*hashed.directory, kKeyColumn));
    hashed.hashes.Resize(newer_block.row_count);
    std::ranges::fill(hashed.hashes, 0);
    hashed.block = &newer_block;
  }
  const ColumnVector& keys = *hashed.keys;
  const uint32_t begin = keys.FindLowerBound(probe.block().first_key);
  // This may include one key above the block, which is then not found.
  const uint32_t end =
      std::min(keys.FindLowerBound(probe.block().last_key, begin) + 1, keys.row_count);
  PodBuffer<uint32_t> candidates(end - begin);
  std::iota(candidates.begin(), candidates.end(), begin);
  KeepIf(candidates, [&](uint32_t row) { return probe.IsSuffixInRange(keys.GetEntry(row)); });
  if (candidates.empty()) return absl::OkStatus();

  NYALA_ASSIGN_OR_RETURN(const KeyFilter* filter, probe.GetKeyFilter());
  for (const uint32_t row : candidates) {
    if (hashed.hashes[row] == 0) hashed.hashes[row] = HashKey(keys.GetEntry(row));
  }
  KeepIf(candidates, [&](uint32_t row) { return filter->MayContain(hashed.hashes[row]); });
  if (candidates.empty()) return absl::OkStatus();

  NYALA_RETURN_IF_ERROR(probe.LoadKeys());
  SegmentReader::PageRef begins;
  SegmentReader::PageRef spans;
  uint32_t older_row = 0;
  for (const uint32_t row : candidates) {
    if (!probe.SeekKey(keys.GetEntry(row), older_row)) continue;
    if (!begins) {
      NYALA_ASSIGN_OR_RETURN(begins, newer.GetSystemPage(*hashed.directory, kBeginColumn));
      NYALA_ASSIGN_OR_RETURN(spans, newer.GetSystemPage(*hashed.directory, kSpanColumn));
    }
    probe.MarkRow(older_row,
                  static_cast<Timestamp>(begins->GetInteger(row)) - spans->GetInteger(row));
  }
  return absl::OkStatus();
}

absl::Status MarkFinder::ProbeMemtable(const MemtablePrefix& prefix, Timestamp complete_through,
                                       BlockProbe& probe) {
  constexpr size_t kPrefetchDistance = 16;
  const auto index = prefix.memtable->GetSortedVersions(prefix.version_count);
  const size_t begin = index->FindLowerBound(probe.block().first_key);
  const size_t end = index->FindLowerBound(probe.block().last_key + '\0', begin);
  // Only the first version of a key can end a row, and an earlier probe saw those that are older.
  PodBuffer<const SortedVersion*> added(end - begin);
  size_t added_count = 0;
  for (size_t position = begin; position < end; ++position) {
    const SortedVersion& sorted = index->versions[position];
    const bool is_first =
        position == begin || index->versions[position - 1].end == kNeverSuperseded;
    added[added_count] = &sorted;
    added_count += is_first && sorted.begin > complete_through ? 1 : 0;
  }
  added.Resize(added_count);
  KeepIf(added, [&, position = size_t{0}](const SortedVersion* sorted) mutable {
    if (++position + kPrefetchDistance < added_count) {
      PrefetchBytes(added[position + kPrefetchDistance]->version, 2 * sizeof(Version));
    }
    return probe.IsSuffixInRange(sorted->version->key());
  });
  if (added.empty()) return absl::OkStatus();

  NYALA_ASSIGN_OR_RETURN(const KeyFilter* filter, probe.GetKeyFilter());
  KeepIf(added, [&](const SortedVersion* sorted) {
    return filter->MayContain(HashKey(sorted->version->key()));
  });
  if (added.empty()) return absl::OkStatus();

  NYALA_RETURN_IF_ERROR(probe.LoadKeys());
  uint32_t older_row = 0;
  for (const SortedVersion* sorted : added) {
    if (probe.SeekKey(sorted->version->key(), older_row)) probe.MarkRow(older_row, sorted->begin);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
