#include "storage/segment/fingerprint_index.h"

#include <algorithm>
#include <bit>

namespace nyala::storage {

void FingerprintIndex::Reserve(size_t row_count) {
  constexpr size_t kMaxRowsPerBucket = 2;
  if (entries_.empty()) entries_.Reserve(row_count);
  const size_t bucket_count =
      std::bit_ceil(std::max(row_count / kMaxRowsPerBucket, kBucketsPerWord));
  if (bucket_count <= heads_.size()) return;
  bucket_shift_ = 32 - std::countr_zero(bucket_count);
  heads_.Resize(bucket_count);
  std::ranges::fill(heads_, kNoRow);
  words_.Resize(bucket_count / kBucketsPerWord);
  std::ranges::fill(words_, 0);
  for (size_t row = 0; row < entries_.size(); ++row) {
    if (entries_[row].next_row != kSkippedRow) LinkRow(row);
  }
}

void FingerprintIndex::Clear() {
  entries_.Clear();
  heads_.Clear();
  words_.Clear();
}

void FingerprintIndex::ListMatches(std::span<const Fingerprint> fingerprints,
                                   PodBuffer<uint32_t>& indexes) const {
  indexes.Resize(fingerprints.size());
  uint32_t* __restrict candidates = indexes.data();
  size_t count = 0;
  for (uint32_t index = 0; index < fingerprints.size(); ++index) {
    candidates[count] = index;
    count += MayContain(fingerprints[index]) ? 1 : 0;
  }
  indexes.Resize(count);
  KeepIf(indexes, [&](uint32_t index) {
    return FindRow(fingerprints[index], [](uint32_t /*row*/) { return true; }).has_value();
  });
}

}  // namespace nyala::storage
