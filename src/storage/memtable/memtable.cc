#include "storage/memtable/memtable.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <new>

#include "base/units.h"
#include "schema/row.h"
#include "storage/memtable/version_sort.h"

namespace nyala::storage {
namespace {

// Below malloc's mmap threshold, so that chunks are recycled without page faults.
constexpr size_t kMaxChunkBytes = 64 * kKiB;
constexpr size_t kMinChunkBytes = 256;
constexpr ptrdiff_t kReadAheadBytes = 4096;
constexpr size_t kPrefetchedSlotCount = 16;
constexpr size_t kMaxCopiedBytes = 128;
constexpr size_t kMinValueBytesPerCopiedByte = 4;

constexpr size_t kIndexBytesPerVersion =
    sizeof(SortedVersion) + 2 * sizeof(uintptr_t) + VersionIndex::kTypicalBytesPerVersion;

// Returns the first index in [from, versions.size()) for which `is_before` is false.
template <typename IsBefore>
size_t Gallop(std::span<const SortedVersion> versions, size_t from, IsBefore is_before) {
  size_t step = 1;
  for (; from + step <= versions.size() && is_before(versions[from + step - 1]); step *= 2) {
    from += step;
  }
  const auto candidates = versions.subspan(from, std::min(step - 1, versions.size() - from));
  return from + (std::ranges::partition_point(candidates, is_before) - candidates.begin());
}

// Every version in `newer` was applied after all in `older`.
PodBuffer<SortedVersion> MergeVersions(std::span<const SortedVersion> older,
                                       std::span<const SortedVersion> newer) {
  PodBuffer<SortedVersion> merged(older.size() + newer.size());
  SortedVersion* next = merged.data();
  size_t copied_count = 0;
  for (const SortedVersion& added : newer) {
    const std::string_view key = added.version->key();
    const size_t position = Gallop(older, copied_count, [&](const SortedVersion& existing) {
      return existing.version->key() <= key;
    });
    if (position > copied_count) {
      next = std::copy(older.data() + copied_count, older.data() + position, next);
      if (next[-1].version->key() == key) next[-1].end = added.begin;
      copied_count = position;
    }
    *next++ = added;
  }
  std::ranges::copy(older.subspan(copied_count), next);
  return merged;
}

}  // namespace

// The chunk's contents follow it. A reader dereferences only what was published to it before its
// task started, so the fields need no ordering.
struct Memtable::Chunk {
  std::atomic<Chunk*> next = nullptr;
  std::atomic<uint32_t> record_bytes = 0;
};

Memtable::~Memtable() {
  delete scan_state_.load();
  if (memory_counter_) *memory_counter_ -= memory_bytes_;
  while (first_chunk_ != nullptr)
    ::operator delete(std::exchange(first_chunk_, first_chunk_->next.load()));
}

void Memtable::AddChunk(size_t version_bytes) {
  constexpr size_t kOverheadBytes = sizeof(Chunk) + kPaddingBytes;
  // A power of two is quick to allocate and to reuse. A chunk for few versions is a multiple of
  // their size instead, which wastes nothing if the next ones are alike.
  const size_t target_bytes =
      std::bit_floor(std::clamp<size_t>(memory_bytes_ / 2, kMinChunkBytes, kMaxChunkBytes));
  const size_t fitting_count = std::max<size_t>(target_bytes / version_bytes, 1);
  const size_t content_bytes =
      fitting_count >= 8 ? target_bytes - kOverheadBytes : fitting_count * version_bytes;
  const size_t chunk_bytes = content_bytes + kOverheadBytes;
  auto* chunk = new (::operator new(chunk_bytes)) Chunk;
  if (last_chunk_ == nullptr) {
    first_chunk_ = chunk;
  } else {
    last_chunk_->next.store(chunk, std::memory_order_relaxed);
  }
  last_chunk_ = chunk;
  free_begin_ = reinterpret_cast<char*>(chunk + 1);
  free_end_ = free_begin_ + content_bytes;
  memory_bytes_ += chunk_bytes;
}

void Memtable::Append(Timestamp timestamp, std::string_view key, std::string_view value) {
  const size_t value_size = value.size();
  const bool has_value = value.data() != nullptr;
  const bool is_tombstone =
      !has_value || (has_version_column_ && schema::IsDeletedValue(*schema_, value));
  const bool copies_cells =
      fixed_bytes_ <= std::min(kMaxCopiedBytes, value_size / kMinValueBytesPerCopiedByte);
  const uint32_t copied_size = copies_cells ? fixed_bytes_ : 0;
  const size_t record_size = Version::GetRecordSize(key.size(), copied_size);
  if (record_size + value_size > static_cast<size_t>(free_end_ - free_begin_)) {
    AddChunk(record_size + value_size);
  }
  free_end_ -= value_size;
  // The processor's own prefetcher does not follow the descending values.
  PrefetchBytes(free_end_, value_size, -2 * static_cast<ptrdiff_t>(value_size));
  new (free_begin_) Version{timestamp,
                            has_value ? free_end_ : nullptr,
                            static_cast<uint32_t>(value_size),
                            static_cast<uint32_t>(key.size()),
                            is_tombstone ? 1U : 0U,
                            copied_size};
  key.copy(free_begin_ + sizeof(Version), key.size());
  // `copied_size` is aligned. One copy of that size would compile to a slow string instruction.
  char* const copied_cells = free_begin_ + record_size - copied_size;
  for (size_t offset = 0; offset < copied_size; offset += sizeof(Timestamp)) {
    std::memcpy(copied_cells + offset, value.data() + offset, sizeof(Timestamp));
  }
  value.copy(free_end_, value_size);
  free_begin_ += record_size;
  last_chunk_->record_bytes.store(free_begin_ - reinterpret_cast<char*>(last_chunk_ + 1),
                                  std::memory_order_relaxed);
  ++version_count_;
  last_timestamp_ = timestamp;
  memory_bytes_ += kIndexBytesPerVersion + copy_size_bound_.GetBytes(key.size() + value_size);
}

const Version* Memtable::ReadNextVersion(Cursor& cursor) const {
  if (cursor.chunk == nullptr ||
      cursor.offset == cursor.chunk->record_bytes.load(std::memory_order_relaxed)) {
    cursor.chunk =
        cursor.chunk == nullptr ? first_chunk_ : cursor.chunk->next.load(std::memory_order_relaxed);
    cursor.offset = 0;
    PrefetchBytes<kReadAheadBytes>(cursor.chunk + 1,
                                   cursor.chunk->record_bytes.load(std::memory_order_relaxed));
    PrefetchBytes(cursor.chunk->next.load(std::memory_order_relaxed), 8 * kCacheLineBytes);
  }
  const auto* version = reinterpret_cast<const Version*>(
      reinterpret_cast<const char*>(cursor.chunk + 1) + cursor.offset);
  if (cursor.offset + kReadAheadBytes <
      cursor.chunk->record_bytes.load(std::memory_order_relaxed)) {
    PrefetchBytes(version, version->GetRecordSize(), kReadAheadBytes);
  }
  cursor.offset += version->GetRecordSize();
  ++cursor.count;
  return version;
}

void Memtable::IndexVersions(uint32_t count) {
  // Each growth of the set would read all keys again, in random order.
  if (CountUnindexedVersions() > latest_versions_.size()) {
    latest_versions_.reserve(latest_versions_.size() + CountUnindexedVersions());
  }
  std::array<const Version*, kPrefetchedSlotCount> buffer;
  while (count > 0) {
    const std::span versions = std::span(buffer).first(std::min<size_t>(buffer.size(), count));
    count -= versions.size();
    for (const Version*& version : versions) {
      version = ReadNextVersion(hashed_cursor_);
      latest_versions_.prefetch(version);
    }
    for (const Version* version : versions) {
      // The replacement has an equal key, so its slot stays the same.
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      const_cast<const Version*&>(*latest_versions_.insert(version).first) = version;
    }
  }
}

const Version* Memtable::FindLatest(std::string_view key) {
  if (const uint32_t count = CountUnindexedVersions()) IndexVersions(count);
  const auto found = latest_versions_.find(key);
  return found == latest_versions_.end() ? nullptr : *found;
}

std::shared_ptr<const Memtable::SortedIndex> Memtable::GetSortedVersions(
    uint32_t version_count) const {
  // Concurrent callers need nearly the same result, so they wait instead of repeating the sort.
  const std::lock_guard lock(sorted_index_mutex_);
  if (sorted_index_ && sorted_index_->cursor.count >= version_count) return sorted_index_;
  auto index = std::make_shared<SortedIndex>();
  if (sorted_index_) index->cursor = sorted_index_->cursor;
  PodBuffer<const Version*> added(version_count - index->cursor.count);
  for (const Version*& version : added) version = ReadNextVersion(index->cursor);
  index->versions = SortVersions(added);
  if (sorted_index_) index->versions = MergeVersions(sorted_index_->versions, index->versions);
  return sorted_index_ = std::move(index);
}

Memtable::ScanState& Memtable::GetScanState() const {
  ScanState* state = scan_state_;
  if (state != nullptr) return *state;
  auto created = std::make_unique<ScanState>(*schema_, block_row_count_);
  return scan_state_.compare_exchange_strong(state, created.get()) ? *created.release() : *state;
}

void Memtable::PrefetchScanIndex(int depth) const {
  if (depth == 0) {
    __builtin_prefetch(&schema_);
    __builtin_prefetch(&scan_state_);
  } else if (const ScanState* state = scan_state_) {
    depth == 1 ? PrefetchBytes(state, sizeof(*state)) : state->copies_hint.PrefetchArray();
  }
}

// Adds one batch, which stays in the processor's cache while its columns are transposed.
void Memtable::ExtendScanState(uint32_t version_count) const {
  ScanState& state = GetScanState();
  const std::lock_guard lock(state.mutex);
  if (state.cursor.count >= version_count) return;
  std::array<const Version*, VersionIndex::kMaxAddedVersionCount> buffer;
  const std::span versions = std::span(buffer).first(std::min<size_t>(
      {buffer.size(), version_count - state.cursor.count, state.columns.GetFreeRowCount()}));
  for (const Version*& version : versions) {
    version = ReadNextVersion(state.cursor);
    __builtin_prefetch(version->GetFixedCells());
  }
  state.keys.Reserve(version_count);
  state.keys.AddVersions(versions);
  state.columns.AddVersions(versions);
  state.copies_hint.RecordArray(state.columns.copies());
}

Memtable::LockedScanIndex Memtable::LockScanIndex(uint32_t version_count) const {
  for (ScanState& state = GetScanState();; ExtendScanState(version_count)) {
    std::shared_lock lock(state.mutex);
    if (state.cursor.count >= version_count) return {std::move(lock), state.keys, state.columns};
  }
}

void Memtable::ChargeMemory(std::shared_ptr<std::atomic<uint64_t>> counter) {
  memory_counter_ = std::move(counter);
  *memory_counter_ += memory_bytes_;
}

size_t Memtable::SortedIndex::FindLowerBound(std::string_view key, size_t from) const {
  return Gallop(versions, from,
                [&](const SortedVersion& sorted) { return sorted.version->key() < key; });
}

}  // namespace nyala::storage
