#include "schema/integer_set.h"

#include <algorithm>

namespace nyala::schema {

IntegerSet::IntegerSet(std::span<const int64_t> values) {
  constexpr uint64_t kSmallBitmapWordCount = 64;
  constexpr uint64_t kMaxWordsPerValue = 2;
  if (values.empty()) return;
  const auto [minimum, maximum] = std::ranges::minmax(values);
  minimum_ = static_cast<uint64_t>(minimum);
  const uint64_t word_count = (static_cast<uint64_t>(maximum) - minimum_) / 64 + 1;
  if (word_count > kSmallBitmapWordCount + kMaxWordsPerValue * values.size()) {
    sparse_values_.reserve(values.size());
    sparse_values_.insert(values.begin(), values.end());
    return;
  }
  bitmap_.resize(word_count);
  for (const int64_t value : values) {
    const uint64_t offset = static_cast<uint64_t>(value) - minimum_;
    bitmap_[offset / 64] |= uint64_t{1} << (offset % 64);
  }
}

}  // namespace nyala::schema
