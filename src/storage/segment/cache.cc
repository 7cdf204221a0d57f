#include "storage/segment/cache.h"

#include "storage/encoding/dictionary_builder.h"

namespace nyala::storage {
namespace {

// The map slot, the queue element, the control block and the allocator's headers.
constexpr uint64_t kEntryOverheadBytes = 160;

}  // namespace

// The hash is the same in every process, so that evictions are deterministic.
Cache::Shard& Cache::GetShard(CacheKey key) {
  return shards_[(MixHashBits(MixHashBits(key.first) + key.second) >> 32) % kShardCount];
}

std::shared_ptr<const void> Cache::FindObject(CacheKey key, const CacheHint* hint) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  const auto* entry =
      static_cast<const Entry*>(hint != nullptr ? hint->FindEntry(shard.generation) : nullptr);
  if (entry == nullptr) {
    const auto found = shard.entries.find(key);
    if (found == shard.entries.end()) return nullptr;
    entry = &found->second;
    if (hint != nullptr) hint->RecordEntry(shard.generation, entry, entry->object.get());
  }
  if (entry->was_used == 0) entry->was_used = 1;
  return entry->object;
}

void Cache::Prefetch(std::span<const CacheKey> keys) {
  for (const CacheKey& key : keys) {
    Shard& shard = GetShard(key);
    const std::lock_guard lock(shard.mutex);
    shard.entries.prefetch(key);
  }
  for (const CacheKey& key : keys) {
    Shard& shard = GetShard(key);
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.entries.find(key);
    if (found == shard.entries.end()) continue;
    PrefetchBytes(found->second.object.get(), kCachedObjectBytes, -kControlBlockBytes);
  }
}

void Cache::InsertObject(CacheKey key, std::shared_ptr<const void> object, uint64_t object_bytes) {
  const uint64_t bytes = object_bytes + kEntryOverheadBytes;
  if (bytes > shard_capacity_bytes_) return;
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  ++shard.generation;
  const auto [entry, is_new] = shard.entries.try_emplace(key);
  if (is_new) shard.eviction_queue.push_back(key);
  shard.used_bytes += bytes - entry->second.bytes;
  entry->second.object.swap(object);
  entry->second.bytes = bytes;
  EvictExcess(shard);
}

void Cache::SetCapacityPercent(uint32_t percent) {
  shard_capacity_bytes_ = capacity_bytes_ * percent / 100 / kShardCount;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    EvictExcess(shard);
  }
}

void Cache::EvictExcess(Shard& shard) {
  while (shard.used_bytes > shard_capacity_bytes_) {
    const auto oldest = shard.entries.find(shard.eviction_queue.front());
    shard.eviction_queue.pop_front();
    if (oldest->second.was_used != 0) {
      oldest->second.was_used = 0;
      shard.eviction_queue.push_back(oldest->first);
    } else {
      shard.used_bytes -= oldest->second.bytes;
      shard.entries.erase(oldest);
      ++shard.generation;
    }
  }
}

uint64_t Cache::GetUsedBytes() {
  uint64_t used_bytes = 0;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    used_bytes += shard.used_bytes;
  }
  return used_bytes;
}

}  // namespace nyala::storage
