// A probabilistic summary of a set of keys.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "storage/encoding/column_vector.h"
#include "storage/pod_buffer.h"

namespace nyala::storage {

inline uint64_t HashKey(std::string_view key) { return ComputeChecksum(key); }
PodBuffer<uint64_t> HashKeys(const ColumnVector& keys);

// A Bloom filter in which each key sets bits of a single word, so a probe is one load.
class KeyFilter {
 public:
  explicit KeyFilter(std::span<const uint64_t> key_hashes);

  // `words` may be empty, for an object that only caches the block's `row_group_table`.
  KeyFilter(std::string_view words, std::string_view row_group_table);

  bool HasWords() const { return !words_.empty(); }

  // Requires HasWords().
  bool MayContain(uint64_t key_hash) const {
    const uint64_t bits = SelectBits(key_hash);
    return (words_[SelectWord(key_hash)] & bits) == bits;
  }

  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(words_.data()), words_.size() * sizeof(uint64_t)};
  }
  std::string_view GetRowGroupTable() const { return row_group_table_; }
  size_t GetAllocatedBytes() const {
    return sizeof(*this) + words_.allocated_bytes() + row_group_table_.size();
  }

 private:
  size_t SelectWord(uint64_t key_hash) const { return (key_hash >> 32) * words_.size() >> 32; }
  static uint64_t SelectBits(uint64_t key_hash) {
    uint64_t bits = 0;
    for (int shift = 0; shift < 30; shift += 6) bits |= uint64_t{1} << ((key_hash >> shift) & 63);
    return bits;
  }

  PodBuffer<uint64_t> words_;
  std::string row_group_table_;
};

}  // namespace nyala::storage
