// Decides which lookups add their decoded pages to the cache.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace nyala::storage {

// Decoding a block's pages costs about ten lookups of its row groups, and displaces other objects.
// That pays only if the block is looked up again before they are evicted. So a clock counts the
// bytes that all misses would insert, and a block is admitted while its own misses are close to
// each other on that clock. Thread-safe.
class LookupAdmission {
 public:
  explicit LookupAdmission(uint64_t cache_bytes) : max_distance_(cache_bytes / 4 / kTickBytes) {}

  // `history` belongs to the block, and is zero at first. Returns whether the block is admitted.
  bool RecordMiss(uint32_t& history, uint64_t decoded_bytes) {
    const uint32_t now = clock_.fetch_add(decoded_bytes / kTickBytes + 1) << kCountBits;
    const uint32_t previous = std::atomic_ref(history).load(std::memory_order_relaxed);
    const uint32_t distance = (now - (previous & ~kAdmittedCount)) >> kCountBits;
    const uint32_t count =
        distance <= max_distance_ ? std::min((previous & kAdmittedCount) + 1, kAdmittedCount) : 1;
    std::atomic_ref(history).store(now | count, std::memory_order_relaxed);
    return count == kAdmittedCount;
  }

 private:
  static constexpr uint64_t kTickBytes = 4 * kKiB;
  // A history is the time of the last miss, above the number of consecutive close misses.
  static constexpr uint32_t kCountBits = 2;
  static constexpr uint32_t kAdmittedCount = (1U << kCountBits) - 1;

  const uint64_t max_distance_;
  std::atomic<uint32_t> clock_ = 0;
};

}  // namespace nyala::storage
