// Where a cached object was in memory when it was last found.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "storage/pod_buffer.h"

namespace nyala::storage {

// What std::make_shared() puts before an object.
inline constexpr ptrdiff_t kControlBlockBytes = 16;
// How much of a cache entry, and of a cached object, is prefetched.
inline constexpr size_t kCacheEntryBytes = 40;
inline constexpr size_t kCachedObjectBytes = 128;

// A cache lookup waits for five dependent loads: two in the hash table, the entry, the object, and
// its array. The object's parent keeps the last three addresses, so that those loads, and those of
// several objects, overlap. The addresses may be stale. Thread-safe. A hint and its copies are used
// with one key of one cache only.
class CacheHint {
 public:
  CacheHint() = default;
  CacheHint(const CacheHint& other) noexcept
      : entry_(Load(other.entry_)),
        object_(Load(other.object_)),
        array_begin_(Load(other.array_begin_)),
        array_end_(Load(other.array_end_)) {}
  CacheHint& operator=(const CacheHint&) = delete;

  const void* GetEntry() const { return Load(entry_); }
  void RecordEntry(const void* entry, const void* object) const {
    StoreIfChanged(entry_, entry);
    StoreIfChanged(object_, object);
  }

  template <typename Array>
  void RecordArray(const Array& array) const {
    StoreIfChanged(array_begin_, array.data());
    StoreIfChanged(array_end_, array.data() + array.size());
  }

  void RecordSubarray(const CacheHint& parent, size_t offset, size_t size) const {
    const uintptr_t begin = reinterpret_cast<uintptr_t>(Load(parent.array_begin_)) + offset;
    StoreIfChanged(array_begin_, reinterpret_cast<const void*>(begin));
    StoreIfChanged(array_end_, reinterpret_cast<const void*>(begin + size));
  }

  void PrefetchObject() const {
    const void* entry = Load(entry_);
    if (entry == nullptr) return;
    PrefetchBytes(entry, kCacheEntryBytes);
    PrefetchBytes(Load(object_), kCachedObjectBytes, -kControlBlockBytes);
  }

  void PrefetchArray() const { PrefetchBytes(Load(array_begin_), GetArraySize()); }
  void PrefetchLargeArray() const {
    storage::PrefetchLargeArray(Load(array_begin_), GetArraySize());
  }

 private:
  size_t GetArraySize() const {
    return reinterpret_cast<uintptr_t>(Load(array_end_)) -
           reinterpret_cast<uintptr_t>(Load(array_begin_));
  }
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
