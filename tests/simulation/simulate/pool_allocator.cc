// Replaces the global operator new of nyala-simulate, which has one thread, by a free list for each
// size class. The C library's allocator took a fifth of a seed's CPU time.
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

namespace {

constexpr size_t kAlignmentBytes = __STDCPP_DEFAULT_NEW_ALIGNMENT__;
constexpr size_t kSizeClassCount = 128;
constexpr size_t kPageBytes = size_t{16} << 10;
constexpr size_t kPageCount = size_t{32} << 10;

struct FreeBlock {
  FreeBlock* next;
};

// Each page holds blocks of one size class. Pages that are never used occupy no memory.
struct Pool {
  std::array<FreeBlock*, kSizeClassCount> free_lists;
  size_t used_page_count;
  std::array<uint8_t, kPageCount> size_class_by_page;
  alignas(64) std::array<std::byte, kPageCount * kPageBytes> pages;
};

Pool pool;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void PushFreeBlock(void* block, size_t size_class) {
  pool.free_lists[size_class] = new (block) FreeBlock{pool.free_lists[size_class]};
}

[[gnu::noinline]] void* AllocateWithoutFreeList(size_t byte_count, size_t size_class) {
  if (size_class >= kSizeClassCount || pool.used_page_count == kPageCount) {
    void* block = std::malloc(byte_count);
    if (block == nullptr) std::abort();
    return block;
  }
  std::byte* page = &pool.pages[pool.used_page_count * kPageBytes];
  pool.size_class_by_page[pool.used_page_count++] = static_cast<uint8_t>(size_class);
  const size_t block_bytes = (size_class + 1) * kAlignmentBytes;
  for (size_t index = kPageBytes / block_bytes - 1; index > 0; --index) {
    PushFreeBlock(page + index * block_bytes, size_class);
  }
  return page;
}

}  // namespace

void* operator new(size_t byte_count) {
  const size_t size_class = (byte_count - 1) / kAlignmentBytes;
  if (size_class >= kSizeClassCount || pool.free_lists[size_class] == nullptr) {
    return AllocateWithoutFreeList(byte_count, size_class);
  }
  FreeBlock* next_block = pool.free_lists[size_class]->next;
  __builtin_prefetch(next_block);
  return std::exchange(pool.free_lists[size_class], next_block);
}

void operator delete(void* block) noexcept {
  const size_t page_index =
      (reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(&pool.pages)) / kPageBytes;
  if (page_index >= kPageCount) return std::free(block);
  PushFreeBlock(block, pool.size_class_by_page[page_index]);
}

void operator delete(void* block, size_t /*byte_count*/) noexcept { operator delete(block); }
