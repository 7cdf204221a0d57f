// A growable array of trivially copyable elements that are not initialized.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

namespace nyala::storage {

// This many bytes after the end of an allocated PodBuffer may be read and overwritten, so that
// short strings and bit fields are moved with fixed-size accesses.
inline constexpr size_t kPaddingBytes = 32;

template <typename T>
class PodBuffer {
  static_assert(std::is_trivially_copyable_v<T>);
  static constexpr size_t kElementBytes = sizeof(T);  // NOLINT(bugprone-sizeof-expression)

 public:
  PodBuffer() = default;
  explicit PodBuffer(size_t size) { Resize(size); }
  PodBuffer(PodBuffer&& other) noexcept { *this = std::move(other); }
  PodBuffer& operator=(PodBuffer&& other) noexcept {
    bytes_ = std::move(other.bytes_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }
  ~PodBuffer() = default;

  T* data() { return reinterpret_cast<T*>(bytes_.get()); }
  const T* data() const { return reinterpret_cast<const T*>(bytes_.get()); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t allocated_bytes() const { return bytes_ ? capacity_ * kElementBytes + kPaddingBytes : 0; }

  T* begin() { return data(); }
  T* end() { return data() + size_; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }

  // Allocates even for a size of zero, so that data() is not null afterwards.
  void Resize(size_t size) {
    if (size > capacity_ || !bytes_) Reallocate(std::max(size, 2 * size_));
    size_ = size;
  }
  void Reserve(size_t capacity) {
    if (capacity > capacity_) Reallocate(capacity);
  }
  void Clear() { size_ = 0; }

  // Returns the `count` new elements. Invalidates earlier pointers.
  T* Extend(size_t count) {
    Resize(size_ + count);
    return end() - count;
  }
  void Append(T element) { *Extend(1) = element; }
  void AppendAll(std::span<const T> elements) {
    std::ranges::copy(elements, Extend(elements.size()));
  }

 private:
  [[gnu::noinline]] void Reallocate(size_t capacity) {
    auto bytes = std::make_unique_for_overwrite<char[]>(capacity * kElementBytes + kPaddingBytes);
    if (size_ != 0) std::memcpy(bytes.get(), bytes_.get(), size_ * kElementBytes);
    bytes_ = std::move(bytes);
    capacity_ = capacity;
  }

  std::unique_ptr<char[]> bytes_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Removes the other elements without a branch, which would be unpredictable.
template <typename T, typename Predicate>
void KeepIf(PodBuffer<T>& elements, Predicate predicate) {
  T* next = elements.data();
  for (const T element : elements) {
    *next = element;
    next += predicate(element) ? 1 : 0;
  }
  elements.Resize(next - elements.data());
}

inline std::string_view AsStringView(const PodBuffer<char>& buffer) {
  return {buffer.data(), buffer.size()};
}

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load the first `kMaxBytes` of a range. Its addresses need not be valid.
template <size_t kMaxBytes = 1024>
void PrefetchBytes(const void* start, size_t size, ptrdiff_t offset = 0) {
  const uintptr_t begin = reinterpret_cast<uintptr_t>(start) + offset;
  const uintptr_t end = begin + std::min(size, kMaxBytes);
  for (uintptr_t line = begin / kCacheLineBytes * kCacheLineBytes; line < end;
       line += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
    // GCC removes a call of a function whose only effect is a prefetch, unless it has inlined it.
    asm volatile("");
  }
}

// For a column of a block, which is too short for the hardware's own prefetching.
inline void PrefetchLargeArray(const void* start, size_t size) {
  PrefetchBytes<16'384>(start, size);
}

// Both `source` and `target` are followed by kPaddingBytes of accessible memory, and the padded
// ranges do not overlap.
inline void CopyPadded(char* target, std::string_view source) {
  if (source.size() <= kPaddingBytes) {
    std::memcpy(target, source.data(), kPaddingBytes);
  } else {
    std::memcpy(target, source.data(), source.size());
  }
}

}  // namespace nyala::storage
