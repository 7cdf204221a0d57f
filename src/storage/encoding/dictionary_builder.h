// Finds the distinct values of a column that has few of them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "storage/pod_buffer.h"

namespace nyala::storage {

struct Dictionary {
  PodBuffer<uint32_t> first_rows;  // The first row with each entry.
  PodBuffer<int64_t> codes;        // The entry of each row.
};

// Returns false, usually after few rows, if a dictionary would save little. `hash_row(row)` must
// have well-mixed high bits. `accept_entry(row)` is called for each new entry, and may veto it.
template <typename HashRow, typename AreRowsEqual, typename AcceptEntry>
bool BuildDictionary(uint32_t row_count, HashRow hash_row, AreRowsEqual are_rows_equal,
                     AcceptEntry accept_entry, Dictionary& dictionary) {
  constexpr uint32_t kMinRowCount = 16;
  constexpr uint32_t kSampleRowCount = 96;
  constexpr uint32_t kMinSampleRepeatCount = 4;
  if (row_count < kMinRowCount) return false;

  // At most a quarter of the slots are used. Each holds an entry index plus one.
  PodBuffer<uint16_t> slots(std::bit_ceil(2 * row_count));
  std::ranges::fill(slots, 0);
  const int shift = 64 - std::countr_zero(slots.size());
  dictionary.first_rows.Clear();
  dictionary.codes.Resize(row_count);
  for (uint32_t row = 0; row < row_count; ++row) {
    size_t slot = hash_row(row) >> shift;
    while (slots[slot] != 0 && !are_rows_equal(dictionary.first_rows[slots[slot] - 1], row)) {
      slot = (slot + 1) & (slots.size() - 1);
    }
    if (slots[slot] == 0) {
      const size_t entry_count = dictionary.first_rows.size();
      const bool has_few_repeats =
          row >= kSampleRowCount && row - entry_count < kMinSampleRepeatCount;
      if (has_few_repeats || 2 * entry_count >= row_count || !accept_entry(row)) return false;
      dictionary.first_rows.Append(row);
      slots[slot] = static_cast<uint16_t>(entry_count + 1);
    }
    dictionary.codes[row] = slots[slot] - 1;
  }
  return true;
}

inline uint64_t MixHashBits(uint64_t value) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (value ^ (value >> 32)) * kGoldenRatio;
}

}  // namespace nyala::storage
