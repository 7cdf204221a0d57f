// Finds rows by 32 bits of their keys' hashes, so that a join compares only keys that are almost
// certainly equal.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "storage/pod_buffer.h"

namespace nyala::storage {

using Fingerprint = uint32_t;

// `key_hash` is from HashKey().
inline Fingerprint GetFingerprint(uint64_t key_hash) { return static_cast<Fingerprint>(key_hash); }

// A chained hash table of rows, numbered in the order of their addition, behind a Bloom filter.
class FingerprintIndex {
 public:
  // Makes space for `row_count` rows in all. Precedes the other methods, and follows Clear().
  void Reserve(size_t row_count);
  void Clear();

  void AddRow(Fingerprint fingerprint) {
    entries_.Append({fingerprint, kNoRow});
    LinkRow(entries_.size() - 1);
  }

  // Numbers a row that FindRow() never returns.
  void SkipRow() { entries_.Append({0, kSkippedRow}); }

  // Returns a row with `fingerprint` for which is_match(row) is true.
  template <typename IsMatch>
  std::optional<uint32_t> FindRow(Fingerprint fingerprint, IsMatch is_match) const {
    if (!MayContain(fingerprint)) return std::nullopt;
    for (uint32_t row = heads_[SelectBucket(fingerprint)]; row != kNoRow;
         row = entries_[row].next_row) {
      if (entries_[row].fingerprint == fingerprint && is_match(row)) return row;
    }
    return std::nullopt;
  }

  // Replaces `indexes` with the indexes of those `fingerprints` that a row has.
  void ListMatches(std::span<const Fingerprint> fingerprints, PodBuffer<uint32_t>& indexes) const;

 private:
  static constexpr uint32_t kNoRow = ~uint32_t{0};
  static constexpr uint32_t kSkippedRow = kNoRow - 1;
  static constexpr size_t kBucketsPerWord = 2;

  struct Entry {
    Fingerprint fingerprint;
    uint32_t next_row;
  };

  size_t SelectBucket(Fingerprint fingerprint) const { return fingerprint >> bucket_shift_; }
  static uint64_t SelectBits(Fingerprint fingerprint) {
    return uint64_t{1} << (fingerprint & 63) | uint64_t{1} << (fingerprint >> 6 & 63);
  }
  bool MayContain(Fingerprint fingerprint) const {
    return (~words_[SelectBucket(fingerprint) / kBucketsPerWord] & SelectBits(fingerprint)) == 0;
  }
  void LinkRow(size_t row) {
    Entry& entry = entries_[row];
    const size_t bucket = SelectBucket(entry.fingerprint);
    words_[bucket / kBucketsPerWord] |= SelectBits(entry.fingerprint);
    entry.next_row = std::exchange(heads_[bucket], static_cast<uint32_t>(row));
  }

  int bucket_shift_ = 0;
  PodBuffer<Entry> entries_;
  PodBuffer<uint32_t> heads_;
  PodBuffer<uint64_t> words_;
};

}  // namespace nyala::storage
