#include "storage/memtable/version_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/coding.h"

namespace nyala::storage {
namespace {

constexpr size_t kDigitBytes = sizeof(uint64_t);
constexpr size_t kMaxInsertionSortSize = 24;

// `digit` is eight bytes of the key, big-endian and padded with zeros. No key is a prefix of
// another, so the padding makes no two keys equal.
struct Item {
  uint64_t digit;
  const Version* version;
};

// A range of items whose keys share their first `key_offset` bytes.
struct Group {
  size_t begin;
  size_t end;
  size_t key_offset;
};

// A version's record is padded to a multiple of eight bytes, and so is `key_offset`.
uint64_t LoadDigit(const Version& version, size_t key_offset) {
  if (key_offset >= version.key_size) return 0;
  const uint64_t digit = __builtin_bswap64(LoadFixed<uint64_t>(version.key().data() + key_offset));
  const size_t size = version.key_size - key_offset;
  return size >= kDigitBytes ? digit : digit & ~(~uint64_t{0} >> (8 * size));
}

void SortByInsertion(std::span<Item> items) {
  for (size_t sorted_count = 1; sorted_count < items.size(); ++sorted_count) {
    const Item item = items[sorted_count];
    size_t index = sorted_count;
    for (; index > 0 && items[index - 1].digit > item.digit; --index)
      items[index] = items[index - 1];
    items[index] = item;
  }
}

// A stable radix sort from the most significant bit that differs. `scratch` is as long as `items`.
void SortByDigit(std::span<Item> items, Item* scratch) {
  constexpr int kMaxRadixBits = 10;
  if (items.size() <= kMaxInsertionSortSize) return SortByInsertion(items);
  uint64_t differing_bits = 0;
  bool is_sorted = true;
  for (size_t index = 1; index < items.size(); ++index) {
    differing_bits |= items[index].digit ^ items[0].digit;
    is_sorted &= items[index - 1].digit <= items[index].digit;
  }
  if (is_sorted) return;

  const int radix_bits = std::min<int>(kMaxRadixBits, std::bit_width(items.size()));
  const int shift = std::max<int>(std::bit_width(differing_bits), radix_bits) - radix_bits;
  const size_t bucket_count = size_t{1} << radix_bits;
  const auto get_bucket = [&](const Item& item) {
    return (item.digit >> shift) & (bucket_count - 1);
  };
  std::array<uint32_t, size_t{1} << kMaxRadixBits> positions;
  std::fill_n(positions.begin(), bucket_count, 0);
  for (const Item& item : items) ++positions[get_bucket(item)];
  for (uint32_t bucket = 0, position = 0; bucket < bucket_count; ++bucket) {
    position += std::exchange(positions[bucket], position);
  }
  for (const Item& item : items) scratch[positions[get_bucket(item)]++] = item;
  std::copy_n(scratch, items.size(), items.begin());
  for (uint32_t bucket = 0, begin = 0; bucket < bucket_count; begin = positions[bucket++]) {
    const size_t size = positions[bucket] - begin;
    if (size > 1) SortByDigit(items.subspan(begin, size), scratch);
  }
}

}  // namespace

PodBuffer<SortedVersion> SortVersions(std::span<const Version* const> versions) {
  constexpr size_t kPrefetchDistance = 16;
  const size_t count = versions.size();
  PodBuffer<Item> items(count);
  PodBuffer<Item> scratch(count);
  std::vector<bool> has_successor(count);  // Whether the next item has the same key.
  for (size_t index = 0; index < count; ++index) items[index].version = versions[index];

  std::vector<Group> groups = {{0, count, 0}};
  while (!groups.empty()) {
    const Group group = groups.back();
    groups.pop_back();
    size_t max_key_size = 0;
    for (size_t index = group.begin; index < group.end; ++index) {
      max_key_size = std::max<size_t>(max_key_size, items[index].version->key_size);
      items[index].digit = LoadDigit(*items[index].version, group.key_offset);
    }
    SortByDigit({items.data() + group.begin, items.data() + group.end}, scratch.data());
    const size_t next_offset = group.key_offset + kDigitBytes;
    for (size_t begin = group.begin, end = begin; begin < group.end; begin = end) {
      while (end < group.end && items[end].digit == items[begin].digit) ++end;
      if (end - begin == 1) continue;
      if (next_offset < max_key_size) {
        groups.push_back({begin, end, next_offset});
      } else {
        for (size_t index = begin; index + 1 < end; ++index) has_successor[index] = true;
      }
    }
  }

  PodBuffer<SortedVersion> sorted(count);
  for (size_t index = 0; index < count; ++index) {
    if (index + kPrefetchDistance < count)
      __builtin_prefetch(items[index + kPrefetchDistance].version);
    const Version* version = items[index].version;
    sorted[index] = {version, version->timestamp,
                     has_successor[index] ? items[index + 1].version->timestamp : kNeverSuperseded};
  }
  return sorted;
}

}  // namespace nyala::storage
