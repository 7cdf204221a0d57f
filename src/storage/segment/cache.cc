#include "storage/segment/cache.h"

#include <algorithm>
#include <bit>

#include "base/units.h"
#include "storage/encoding/dictionary_builder.h"

namespace nyala::storage {
namespace {

// The map slot, the entry, the control block and the allocator's headers.
constexpr uint64_t kEntryOverheadBytes = 176;
// An object must fit in its shard, and the index of a large segment takes megabytes.
constexpr uint64_t kMinShardBytes = 8 * kMiB;

template <typename T>
void MoveFrontToBack(std::list<T>& source, std::list<T>& target) {
  target.splice(target.end(), source, source.begin());
}

}  // namespace

Cache::Cache(uint64_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      shard_count_(
          std::bit_floor(std::clamp<uint64_t>(capacity_bytes / kMinShardBytes, 1, kMaxShardCount))),
      shard_capacity_bytes_(capacity_bytes / shard_count_) {}

// The hash is the same in every process, so that evictions are deterministic.
Cache::Shard& Cache::GetShard(CacheKey key) {
  return shards_[(MixHashBits(MixHashBits(key.first) + key.second) >> 32) & (shard_count_ - 1)];
}

std::shared_ptr<const void> Cache::FindObject(CacheKey key, const CacheHint* hint) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  const auto* entry = static_cast<const Entry*>(hint != nullptr ? hint->GetEntry() : nullptr);
  if (entry == nullptr || entry->key != key || !entry->object) {
    const auto found = shard.entries.find(key);
    if (found == shard.entries.end()) {
      if (hint != nullptr) hint->RecordEntry(nullptr, nullptr);
      return nullptr;
    }
    entry = found->second;
  }
  if (hint != nullptr) hint->RecordEntry(entry, entry->object.get());
  if (entry->was_used == 0) entry->was_used = 1;
  return entry->object;
}

void Cache::Prefetch(std::span<const CacheKey> keys) {
  for (int depth = 0; depth < 3; ++depth) {
    for (const CacheKey& key : keys) {
      Shard& shard = GetShard(key);
      const std::lock_guard lock(shard.mutex);
      if (depth == 0) {
        shard.entries.prefetch(key);
      } else if (const auto found = shard.entries.find(key); found != shard.entries.end()) {
        depth == 1
            ? PrefetchBytes(found->second, sizeof(Entry))
            : PrefetchBytes(found->second->object.get(), kCachedObjectBytes, -kControlBlockBytes);
      }
    }
  }
}

bool Cache::SampleAdmission(CacheKey key, uint64_t object_bytes) {
  constexpr uint64_t kAdmissionPeriod = 8;
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  if (shard.GetUsedBytes() + object_bytes + kEntryOverheadBytes <= shard_capacity_bytes_)
    return true;
  // Without the hash, each repetition of a scan could admit the same objects.
  return (MixHashBits(++shard.admission_count) >> 32) % kAdmissionPeriod == 0;
}

void Cache::InsertObject(CacheKey key, std::shared_ptr<const void> object, uint64_t object_bytes,
                         CachePriority priority, const CacheHint* hint) {
  const uint64_t bytes = object_bytes + kEntryOverheadBytes;
  if (bytes > shard_capacity_bytes_) return;
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  Queue& queue = priority == CachePriority::kLow ? shard.low_queue : shard.normal_queue;
  Entry*& entry = shard.entries[key];
  if (entry == nullptr) {
    if (shard.free_entries.empty()) shard.free_entries.emplace_back();
    entry = &shard.free_entries.front();
    entry->key = key;
    MoveFrontToBack(shard.free_entries, queue.entries);
  }
  queue.used_bytes += bytes - entry->bytes;
  entry->object.swap(object);
  entry->bytes = bytes;
  if (hint != nullptr) hint->RecordEntry(entry, entry->object.get());
  EvictExcess(shard);
}

void Cache::SetCapacityPercent(uint32_t percent) {
  shard_capacity_bytes_ = capacity_bytes_ * percent / 100 / shard_count_;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    EvictExcess(shard);
  }
}

void Cache::EvictExcess(Shard& shard) {
  const uint64_t capacity_bytes = shard_capacity_bytes_;
  while (shard.GetUsedBytes() > capacity_bytes || shard.low_queue.used_bytes > capacity_bytes / 2) {
    Queue& queue =
        shard.low_queue.used_bytes > capacity_bytes / 8 ? shard.low_queue : shard.normal_queue;
    Entry& oldest = queue.entries.front();
    if (oldest.was_used != 0) {
      oldest.was_used = 0;
      MoveFrontToBack(queue.entries, queue.entries);
    } else {
      queue.used_bytes -= oldest.bytes;
      shard.entries.erase(oldest.key);
      oldest = {};
      MoveFrontToBack(queue.entries, shard.free_entries);
    }
  }
}

uint64_t Cache::GetUsedBytes() {
  uint64_t used_bytes = 0;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    used_bytes += shard.GetUsedBytes();
  }
  return used_bytes;
}

}  // namespace nyala::storage
