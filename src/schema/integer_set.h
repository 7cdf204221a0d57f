// The values of an IN list, for a membership test in constant time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"

namespace nyala::schema {

// A bitmap if the values are dense, and otherwise a hash set.
class IntegerSet {
 public:
  IntegerSet() = default;
  explicit IntegerSet(std::span<const int64_t> values);

  bool Contains(int64_t value) const {
    if (!sparse_values_.empty()) return sparse_values_.contains(value);
    const uint64_t offset = static_cast<uint64_t>(value) - minimum_;
    return offset / 64 < bitmap_.size() && (bitmap_[offset / 64] >> (offset % 64) & 1) != 0;
  }

 private:
  uint64_t minimum_ = 0;
  std::vector<uint64_t> bitmap_;
  absl::flat_hash_set<int64_t> sparse_values_;
};

}  // namespace nyala::schema
