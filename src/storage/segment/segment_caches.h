// What a server keeps in memory of its segments.
#pragma once

#include <atomic>
#include <cstdint>

#include "storage/pod_buffer.h"
#include "storage/segment/cache.h"
#include "storage/segment/lookup_admission.h"
#include "storage/segment/segment_index.h"

namespace nyala::storage {

// The verified bytes of a ChunkEntry.
struct Chunk {
  size_t GetAllocatedBytes() const { return sizeof(*this) + bytes.allocated_bytes(); }

  PodBuffer<char> bytes;
};

// Most chunks are cached by their writer, and many are never read.
template <>
inline constexpr CachePriority kCachePriority<Chunk> = CachePriority::kLow;

// Of a block that does not store them, or whose chunk is not cached.
struct BlockFingerprints : Chunk {};

template <>
inline constexpr CachePriority kCachePriority<BlockFingerprints> = CachePriority::kLow;

// Pages have their own cache, so that a large scan does not evict what is expensive to rebuild.
struct SegmentCaches {
  explicit SegmentCaches(uint64_t total_bytes)
      : metadata(total_bytes / 4),
        pages(total_bytes - total_bytes / 4),
        lookup_admission(total_bytes - total_bytes / 4) {}

  Cache metadata;  // Indexes, key bounds, directories, and marks.
  Cache pages;     // Decoded pages, chunks and key filters.
  LookupAdmission lookup_admission;
  std::atomic<uint64_t> next_cache_id = 1;
};

// The keys of one segment's objects.
struct SegmentCacheKeys {
  // Of a directory or a decoded page.
  CacheKey GetRangeKey(const ByteRange& range) const { return {cache_id, range.offset}; }
  CacheKey GetChunkKey(const ChunkEntry& chunk) const {
    return {cache_id, uint64_t{1} << 62 | chunk.bytes.offset};
  }
  CacheKey GetBoundsKey(const BlockEntry& block) const {
    return {cache_id, uint64_t{1} << 61 | block.directory.offset};
  }
  CacheKey GetFilterKey(const BlockEntry& block) const {
    return {cache_id, uint64_t{3} << 61 | block.directory.offset};
  }
  CacheKey GetFingerprintsKey(const BlockEntry& block) const {
    return {cache_id, uint64_t{4} << 61 | block.directory.offset};
  }
  CacheKey GetIndexKey() const { return {cache_id, ~uint64_t{0}}; }
  CacheKey GetMarksKey(const BlockEntry& block) const {
    return {cache_id, ~block.directory.GetEnd()};
  }

  uint64_t cache_id;
};

}  // namespace nyala::storage
