#include "storage/segment/cache.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "base/units.h"
#include "storage/segment/segment_caches.h"

namespace nyala::storage {
namespace {

struct CachedNumber {
  size_t GetAllocatedBytes() const { return 100; }

  int value = 0;
};

TEST(CacheTest, HintsChangeNoResultAcrossReplacementsEvictionsAndRehashes) {
  constexpr uint64_t kKeyCount = 500;
  Cache cache(64'000);
  std::vector<CacheHint> hints(kKeyCount);
  std::mt19937 random(1);
  int hit_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    const CacheKey key(1, random() % kKeyCount);
    if (step % 5000 == 0) cache.SetCapacityPercent(10 + random() % 90);
    // Phases without insertions let the hints stay valid.
    if (step % 5000 > 3000 && random() % 4 == 0) {
      cache.Insert(key, CachedNumber{step}, step % 2 == 0 ? &hints[key.second] : nullptr);
    }
    const auto found = cache.Find<CachedNumber>(key, &hints[key.second]);
    ASSERT_EQ(found, cache.Find<CachedNumber>(key)) << "step " << step;
    hit_count += found != nullptr ? 1 : 0;
  }
  EXPECT_GT(hit_count, 10'000);
}

TEST(CacheTest, OnlyAFullCacheRefusesScannedObjects) {
  Cache cache(1 * kMiB);
  uint64_t object_count = 0;
  const auto scan_objects = [&](int count) {
    int admitted_count = 0;
    for (; count > 0; --count) {
      const CacheKey key(1, ++object_count);
      if (!cache.SampleAdmission(key, CachedNumber().GetAllocatedBytes())) continue;
      cache.Insert(key, CachedNumber());
      ++admitted_count;
    }
    return admitted_count;
  };
  EXPECT_EQ(scan_objects(3000), 3000);
  scan_objects(3000);
  EXPECT_NEAR(scan_objects(8000), 1000, 150);
}

TEST(CacheTest, StreamOfChunksEvictsNoOtherObject) {
  constexpr uint64_t kObjectCount = 2300;
  Cache cache(1 * kMiB);
  uint64_t chunk_count = 0;
  const auto insert_chunks = [&] {
    for (int index = 0; index < 2000; ++index) {
      cache.Insert({1, ++chunk_count}, Chunk{PodBuffer<char>(1 * kKiB)});
    }
  };
  insert_chunks();
  EXPECT_LE(cache.GetUsedBytes(), kMiB / 2);

  for (uint64_t index = 0; index < kObjectCount; ++index) cache.Insert({2, index}, CachedNumber());
  insert_chunks();
  for (uint64_t index = 0; index < kObjectCount; ++index) {
    ASSERT_NE(cache.Find<CachedNumber>({2, index}), nullptr) << index;
  }
  EXPECT_NE(cache.Find<Chunk>({1, chunk_count}), nullptr);
  EXPECT_LE(cache.GetUsedBytes(), 1 * kMiB);
}

}  // namespace
}  // namespace nyala::storage
