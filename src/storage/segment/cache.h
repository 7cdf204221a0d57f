// A bounded cache of immutable objects that were read or derived from segments.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "storage/segment/cache_hint.h"

namespace nyala::storage {

// A segment's cache ID, and a number that identifies the object, and its type, within the segment.
using CacheKey = std::pair<uint64_t, uint64_t>;

using CacheKeys = absl::InlinedVector<CacheKey, 16>;

// Low-priority objects may use half of a cache, and give way to the others down to an eighth.
enum class CachePriority : uint8_t { kNormal, kLow };

template <typename T>
inline constexpr CachePriority kCachePriority = CachePriority::kNormal;

// Thread-safe. Evicts by the second-chance algorithm. The entries of a segment that no longer
// exists are evicted like any others.
class Cache {
 public:
  explicit Cache(uint64_t capacity_bytes);

  // Evicts down to a share of the constructor's capacity, and stays there.
  void SetCapacityPercent(uint32_t percent);

  // Updates `hint`, if there is one.
  template <typename T>
  std::shared_ptr<const T> Find(CacheKey key, const CacheHint* hint = nullptr) {
    return std::static_pointer_cast<const T>(FindObject(key, hint));
  }

  // Replaces the object that has `key`, if there is one.
  template <typename T>
  std::shared_ptr<const T> Insert(CacheKey key, T object, const CacheHint* hint = nullptr) {
    auto shared = std::make_shared<const T>(std::move(object));
    InsertObject(key, shared, shared->GetAllocatedBytes(), kCachePriority<T>, hint);
    return shared;
  }

  // Whether to insert an object that may never be used again. A full cache admits one in eight, so
  // a large scan or batch of lookups displaces little, and a repeated one is cached all the same.
  bool SampleAdmission(CacheKey key, uint64_t object_bytes);

  // Prepares for a Find() of each of `keys`, which have no hints. Each Find() alone waits for four
  // dependent loads from memory; this makes the loads of all keys overlap.
  void Prefetch(std::span<const CacheKey> keys);

  uint64_t GetUsedBytes();

 private:
  static constexpr size_t kMaxShardCount = 8;

  // It never moves and is never freed, so a hint may point to it. A free one has no object.
  struct Entry {
    CacheKey key;
    std::shared_ptr<const void> object;
    uint64_t bytes : 63 = 0;
    mutable uint64_t was_used : 1 = 0;
  };

  struct Queue {
    std::list<Entry> entries;
    uint64_t used_bytes = 0;
  };

  struct alignas(64) Shard {
    uint64_t GetUsedBytes() const { return normal_queue.used_bytes + low_queue.used_bytes; }

    std::mutex mutex;
    absl::flat_hash_map<CacheKey, Entry*> entries;
    Queue normal_queue;
    Queue low_queue;
    std::list<Entry> free_entries;
    uint64_t admission_count = 0;
  };

  Shard& GetShard(CacheKey key);
  std::shared_ptr<const void> FindObject(CacheKey key, const CacheHint* hint);
  void InsertObject(CacheKey key, std::shared_ptr<const void> object, uint64_t object_bytes,
                    CachePriority priority, const CacheHint* hint);
  void EvictExcess(Shard& shard);  // Requires the shard's lock.

  const uint64_t capacity_bytes_;
  const size_t shard_count_;  // A power of two. The other shards stay empty.
  std::atomic<uint64_t> shard_capacity_bytes_;
  std::array<Shard, kMaxShardCount> shards_;
};

}  // namespace nyala::storage
