// Counts the rows that lookups have read from a segment, and whose pages the cache did not keep.
#pragma once

#include <atomic>
#include <cstdint>

namespace nyala::storage {

// Thread-safe. The counts are not stored.
class ColdLookupCounter {
 public:
  void CountLookup(bool has_row_groups) const {
    std::atomic_ref(has_row_groups ? row_group_count_ : columnar_count_)
        .fetch_add(1, std::memory_order_relaxed);
  }

  // Of those that have read a page of each column.
  uint64_t GetColumnarCount() const { return LoadCount(columnar_count_); }
  uint64_t GetTotalCount() const { return GetColumnarCount() + LoadCount(row_group_count_); }

 private:
  static uint64_t LoadCount(uint64_t& count) {
    return std::atomic_ref(count).load(std::memory_order_relaxed);
  }

  mutable uint64_t columnar_count_ = 0;
  mutable uint64_t row_group_count_ = 0;
};

}  // namespace nyala::storage
