// Where a cached object was in memory when it was last found.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "storage/pod_buffer.h"

namespace nyala::storage {

// A cache lookup waits for three dependent loads: the table entry, the object, and its array. The
// object's parent keeps their addresses, so that those loads, and those of several objects,
// overlap. The addresses are only prefetched, so they may be stale. Thread-safe.
class CacheHint {
 public:
  void RecordEntry(const void* entry, const void* object) const {
    StoreIfChanged(entry_, entry);
    StoreIfChanged(object_, object);
  }
  template <typename Array>
  void RecordArray(const Array& array) const {
    StoreIfChanged(array_begin_, array.data());
    StoreIfChanged(array_end_, array.data() + array.size());
  }

  void PrefetchObject() const {
    constexpr ptrdiff_t kControlBlockBytes = 16;
    constexpr size_t kObjectBytes = 128;
    const void* entry = Load(entry_);
    if (entry == nullptr) return;
    __builtin_prefetch(entry);
    PrefetchBytes(Load(object_), kObjectBytes, -kControlBlockBytes);
  }

  // Starts to load one cache line of every `stride` bytes, from the first `max_bytes` of the array.
  void PrefetchArray(size_t max_bytes, size_t stride = kCacheLineBytes) const {
    const auto begin = reinterpret_cast<uintptr_t>(Load(array_begin_));
    const auto end = std::min(reinterpret_cast<uintptr_t>(Load(array_end_)), begin + max_bytes);
    for (uintptr_t address = begin; address < end; address += stride) {
      __builtin_prefetch(reinterpret_cast<const void*>(address));
    }
  }

 private:
  static const void* Load(const void*& address) {
    return std::atomic_ref(address).load(std::memory_order_relaxed);
  }

  // A store would take the cache line away from the other threads that read it.
  static void StoreIfChanged(const void*& address, const void* value) {
    if (Load(address) != value) std::atomic_ref(address).store(value, std::memory_order_relaxed);
  }

  mutable const void* entry_ = nullptr;
  mutable const void* object_ = nullptr;
  mutable const void* array_begin_ = nullptr;
  mutable const void* array_end_ = nullptr;
};

}  // namespace nyala::storage
