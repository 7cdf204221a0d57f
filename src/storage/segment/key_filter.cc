#include "storage/segment/key_filter.h"

#include <algorithm>

namespace nyala::storage {
namespace {

constexpr size_t kBitsPerKey = 12;  // About 1% false positives.

}  // namespace

PodBuffer<uint64_t> HashKeys(const ColumnVector& keys) {
  PodBuffer<uint64_t> key_hashes(keys.row_count);
  for (size_t row = 0; row < keys.row_count; ++row) key_hashes[row] = HashKey(keys.GetEntry(row));
  return key_hashes;
}

KeyFilter::KeyFilter(std::span<const uint64_t> key_hashes)
    : words_(key_hashes.size() * kBitsPerKey / 64 + 1) {
  std::ranges::fill(words_, 0);
  for (const uint64_t key_hash : key_hashes) words_[SelectWord(key_hash)] |= SelectBits(key_hash);
}

KeyFilter::KeyFilter(std::string_view words, std::string_view row_group_table)
    : row_group_table_(row_group_table) {
  if (words.empty()) return;
  words_.Resize(words.size() / sizeof(uint64_t));
  std::memcpy(words_.data(), words.data(), words_.size() * sizeof(uint64_t));
}

}  // namespace nyala::storage
