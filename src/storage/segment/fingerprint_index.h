// Finds rows by 32 bits of their keys' hashes, so that a join compares only keys that are almost
// certainly equal.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "storage/pod_buffer.h"

namespace nyala::storage {

using Fingerprint = uint32_t;

// `key_hash` is from HashKey().
inline Fingerprint GetFingerprint(uint64_t key_hash) { return static_cast<Fingerprint>(key_hash); }

// Replaces `bytes` with the stored form of the fingerprints.
void EncodeFingerprints(std::span<const uint64_t> key_hashes, PodBuffer<char>& bytes);

// Two rows with one fingerprint.
struct FingerprintMatch {
  uint32_t probe_row;
  uint32_t indexed_row;
};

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
  // Numbers a row that is never found.
  void SkipRow(Fingerprint fingerprint) { entries_.Append({fingerprint, kSkippedRow}); }

  Fingerprint GetRowFingerprint(size_t row) const { return entries_[row].fingerprint; }

  // Prepares for FindRow() or AddRow().
  void PrefetchBucket(Fingerprint fingerprint) const {
    __builtin_prefetch(&words_[SelectBucket(fingerprint) / kBucketsPerWord]);
    __builtin_prefetch(&heads_[SelectBucket(fingerprint)]);
  }

  bool MayContain(Fingerprint fingerprint) const {
    return (~words_[SelectBucket(fingerprint) / kBucketsPerWord] & SelectBits(fingerprint)) == 0;
  }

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

  // A join has two steps, each of which overlaps its cache misses. The first replaces `probe_rows`
  // with the indexes of the `probes` that pass the Bloom filter. The second replaces `matches` with
  // every match of `probe_rows`, in any order.
  void ListCandidates(std::span<const Fingerprint> probes, PodBuffer<uint32_t>& probe_rows) const;
  void ListMatches(std::span<const Fingerprint> probes, std::span<const uint32_t> probe_rows,
                   PodBuffer<FingerprintMatch>& matches) const;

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
