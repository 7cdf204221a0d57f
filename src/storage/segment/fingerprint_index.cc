#include "storage/segment/fingerprint_index.h"

#include <algorithm>
#include <bit>

#include "base/coding.h"
#include "base/cpu_dispatch.h"

namespace nyala::storage {
namespace {

// Returns their number.
template <typename Accepts>
NYALA_VECTORIZED size_t WriteAcceptedIndexes(std::span<const Fingerprint> probes, Accepts accepts,
                                             uint32_t* __restrict indexes) {
  size_t count = 0;
  for (size_t index = 0; index < probes.size(); ++index) {
    indexes[count] = index;
    count += accepts(probes[index]) ? 1 : 0;
  }
  return count;
}

}  // namespace

void EncodeFingerprints(std::span<const uint64_t> key_hashes, PodBuffer<char>& bytes) {
  bytes.Resize(key_hashes.size() * sizeof(Fingerprint));
  for (size_t row = 0; row < key_hashes.size(); ++row) {
    StoreFixed(bytes.data() + row * sizeof(Fingerprint), GetFingerprint(key_hashes[row]));
  }
}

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

void FingerprintIndex::ListCandidates(std::span<const Fingerprint> probes,
                                      PodBuffer<uint32_t>& probe_rows) const {
  probe_rows.Resize(probes.size());
  // The members are copied, because the loop's stores could otherwise change them.
  const auto may_contain = [words = words_.data(), shift = bucket_shift_](Fingerprint probe) {
    return (~words[(probe >> shift) / kBucketsPerWord] & SelectBits(probe)) == 0;
  };
  probe_rows.Resize(WriteAcceptedIndexes(probes, may_contain, probe_rows.data()));
}

void FingerprintIndex::ListMatches(std::span<const Fingerprint> probes,
                                   std::span<const uint32_t> probe_rows,
                                   PodBuffer<FingerprintMatch>& matches) const {
  matches.Clear();
  if (probe_rows.empty()) return;
  // Each round follows every remaining chain by one entry.
  PodBuffer<FingerprintMatch> cursors(probe_rows.size());
  std::ranges::transform(probe_rows, cursors.data(), [&](uint32_t row) {
    return FingerprintMatch{row, heads_[SelectBucket(probes[row])]};
  });
  while (true) {
    KeepIf(cursors, [](FingerprintMatch cursor) { return cursor.indexed_row != kNoRow; });
    if (cursors.empty()) return;
    FingerprintMatch* next = matches.Extend(cursors.size());
    for (FingerprintMatch& cursor : cursors) {
      const Entry entry = entries_[cursor.indexed_row];
      *next = cursor;
      next += entry.fingerprint == probes[cursor.probe_row] ? 1 : 0;
      cursor.indexed_row = entry.next_row;
    }
    matches.Resize(next - matches.data());
  }
}

}  // namespace nyala::storage
