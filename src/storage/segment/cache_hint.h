// Where a cached object was in memory when it was last found.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "storage/pod_buffer.h"

namespace nyala::storage {

// What std::make_shared() puts before an object.
inline constexpr ptrdiff_t kControlBlockBytes = 16;
// How much of a cached object is prefetched.
inline constexpr size_t kCachedObjectBytes = 128;

// A cache lookup waits for three dependent loads: the table entry, the object, and its array. The
// object's parent keeps their addresses, so that those loads, and those of several objects,
// overlap. Prefetched addresses may be stale. Thread-safe. A hint is used with one key only.
class CacheHint {
 public:
  CacheHint() = default;
  // A copy is empty, since its owner may use it with another key.
  CacheHint(const CacheHint& /*other*/) noexcept {}
  CacheHint& operator=(const CacheHint&) = delete;

  // These two require the lock of the key's shard. `generation` changes whenever an entry of the
  // shard may move, and is never zero.
  const void* FindEntry(uint64_t generation) const {
    return generation == generation_ ? Load(entry_) : nullptr;
  }
  void RecordEntry(uint64_t generation, const void* entry, const void* object) const {
    generation_ = generation;
    StoreIfChanged(entry_, entry);
    StoreIfChanged(object_, object);
  }
  template <typename Array>
  void RecordArray(const Array& array) const {
    StoreIfChanged(array_begin_, array.data());
    StoreIfChanged(array_end_, array.data() + array.size());
  }

  void PrefetchObject() const {
    const void* entry = Load(entry_);
    if (entry == nullptr) return;
    __builtin_prefetch(entry);
    PrefetchBytes(Load(object_), kCachedObjectBytes, -kControlBlockBytes);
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

  mutable uint64_t generation_ = 0;
  mutable const void* entry_ = nullptr;
  mutable const void* object_ = nullptr;
  mutable const void* array_begin_ = nullptr;
  mutable const void* array_end_ = nullptr;
};

}  // namespace nyala::storage
