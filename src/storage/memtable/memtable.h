// The versions of a tablet's rows that have not been flushed.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "schema/schema.h"
#include "storage/memtable/column_copies.h"
#include "storage/memtable/version.h"
#include "storage/memtable/version_index.h"
#include "storage/pod_buffer.h"
#include "storage/segment/cache_hint.h"

namespace nyala::storage {

// An append-only list of versions in one schema, so a write is a copy. The hash index for lookups,
// the scan index, and the sorted index for flushes and ordered scans are brought up to date by
// those who need them.
//
// GetSortedVersions(), LockScanIndex() and schema() are thread-safe. The other methods are called
// on the loop, or on any thread after the last Append().
class Memtable {
  struct Chunk;

  // The position of the next version to read.
  struct Cursor {
    const Chunk* chunk = nullptr;
    uint32_t offset = 0;
    uint32_t count = 0;  // Of all versions before it.
  };

 public:
  // By key, then in the order of application.
  struct SortedIndex {
    // The first index at or after `from` whose key is not below `key`. Costs the logarithm of the
    // distance.
    size_t FindLowerBound(std::string_view key, size_t from = 0) const;

    PodBuffer<SortedVersion> versions;
    Cursor cursor;
  };

  struct LockedScanIndex {
    std::shared_lock<std::shared_mutex> lock;
    const VersionIndex& keys;
    const ColumnCopies& columns;
  };

  // `block_row_count` is that of the ColumnCopies.
  Memtable(schema::SchemaRef schema, uint16_t block_row_count)
      : schema_(std::move(schema)),
        copy_size_bound_(ColumnCopies::ComputeSizeBound(*schema_)),
        fixed_bytes_(Version::AlignSize(schema_->fixed_bytes())),
        has_version_column_(schema_->version_column_index().has_value()),
        block_row_count_(block_row_count) {}
  Memtable(const Memtable&) = delete;
  Memtable& operator=(const Memtable&) = delete;
  ~Memtable();

  // A `value` whose data() is null is a tombstone.
  void Append(Timestamp timestamp, std::string_view key, std::string_view value);

  // Start to load what Append() accesses into the processor's cache. The second reads what the
  // first loads.
  void PrefetchFields() const { PrefetchBytes(this, 2 * kCacheLineBytes); }
  void PrefetchFreeSpace() const {
    __builtin_prefetch(last_chunk_);
    PrefetchBytes(free_begin_, 2 * kCacheLineBytes);
    PrefetchBytes(free_end_, 8 * kCacheLineBytes, -8 * static_cast<ptrdiff_t>(kCacheLineBytes));
  }

  // Returns null if there is no version of `key`. Indexes all versions first. Loop only.
  const Version* FindLatest(std::string_view key);

  // Of the versions that the index of FindLatest() lacks. Loop only.
  uint32_t CountUnindexedVersions() const { return version_count_ - hashed_cursor_.count; }
  // Adds the oldest `count` of them.
  void IndexVersions(uint32_t count);

  // Returns an index of at least the first `version_count` versions, which were appended before the
  // caller's task was submitted.
  std::shared_ptr<const SortedIndex> GetSortedVersions(uint32_t version_count) const;

  // Like GetSortedVersions(). The caller holds the lock briefly, and meanwhile takes only those of
  // newer memtables.
  LockedScanIndex LockScanIndex(uint32_t version_count) const;

  // Calls `visit` for those of the first `version_count` versions that are later than `timestamp`,
  // oldest first, until it returns false. Thread-safe, like GetSortedVersions().
  void VisitVersionsAfter(uint32_t version_count, Timestamp timestamp,
                          absl::FunctionRef<bool(const Version&)> visit) const;

  // Prepares for LockScanIndex(), with `depth` 0, 1 and then 2. Thread-safe.
  void PrefetchScanIndex(int depth) const;

  // Adds memory_bytes() to `counter` until this memtable is destroyed. No Append() follows.
  void ChargeMemory(std::shared_ptr<std::atomic<uint64_t>> counter);

  const schema::SchemaRef& schema() const { return schema_; }
  uint32_t version_count() const { return version_count_; }
  Timestamp last_timestamp() const { return last_timestamp_; }
  // Includes an allowance for the indexes.
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct KeyOperations {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    static std::string_view GetKey(const Version* version) { return version->key(); }
    static std::string_view GetKey(std::string_view key) { return key; }
    size_t operator()(const auto& key) const { return absl::Hash<std::string_view>()(GetKey(key)); }
    bool operator()(const auto& left, const auto& right) const {
      return GetKey(left) == GetKey(right);
    }
  };

  struct TimeEntry {
    Cursor cursor;
    Timestamp last_timestamp = 0;  // Of the version before `cursor`.
  };

  struct ScanState {
    ScanState(const schema::Schema& schema, uint32_t block_row_count)
        : columns(schema, block_row_count) {}

    std::shared_mutex mutex;
    CacheHint copies_hint;  // Only its array is used.
    Cursor cursor;
    ColumnCopies columns;
    VersionIndex keys;

    std::mutex time_index_mutex;
    std::vector<TimeEntry> time_index;
  };

  void AddChunk(size_t version_bytes);
  // Returns a cursor that no version after `timestamp` precedes.
  Cursor SeekTimestamp(uint32_t version_count, Timestamp timestamp) const;
  const Version* ReadNextVersion(Cursor& cursor) const;
  ScanState& GetScanState() const;
  void ExtendScanState(uint32_t version_count) const;

  const schema::SchemaRef schema_;
  Chunk* first_chunk_ = nullptr;
  Chunk* last_chunk_ = nullptr;
  // The unused middle of the last chunk. Versions and keys fill it from the front and values from
  // the back, so that sorting and indexing read dense memory.
  char* free_begin_ = nullptr;
  char* free_end_ = nullptr;
  uint32_t version_count_ = 0;
  const ColumnCopies::SizeBound copy_size_bound_;
  const uint16_t fixed_bytes_;  // Of a value, aligned.
  const bool has_version_column_;
  const uint16_t block_row_count_;
  Timestamp last_timestamp_ = 0;
  uint64_t memory_bytes_ = 0;
  std::shared_ptr<std::atomic<uint64_t>> memory_counter_;

  absl::flat_hash_set<const Version*, KeyOperations, KeyOperations> latest_versions_;
  Cursor hashed_cursor_;

  mutable std::mutex sorted_index_mutex_;
  mutable std::shared_ptr<const SortedIndex> sorted_index_;

  mutable std::atomic<ScanState*> scan_state_ = nullptr;  // Owned. Set once.
};

}  // namespace nyala::storage
