// What a scan needs to know about a memtable's keys, at a fraction of the cost of sorting them.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "storage/memtable/version.h"
#include "storage/pod_buffer.h"
#include "storage/segment/fingerprint_index.h"

namespace nyala::storage {

// Its rows are the versions in the order of their application.
class VersionIndex {
 public:
  static constexpr size_t kTypicalBytesPerVersion = 24;

  // Makes space for `version_count` versions in all. Precedes their AddVersion().
  void Reserve(size_t version_count);
  void AddVersion(const Version* version);

  // Appends the rows [begin, end).
  void AppendVersions(size_t begin, size_t end, PodBuffer<SortedVersion>& output) const;

  size_t CountVersionsThrough(Timestamp timestamp) const;

  // Returns kNeverSuperseded if there is no version of `key`.
  Timestamp FindFirstTimestamp(std::string_view key, Fingerprint fingerprint) const;

  // Of the first version of each key.
  const FingerprintIndex& fingerprints() const { return fingerprints_; }

 private:
  struct Succession {
    Timestamp end;
    uint32_t last_row;  // Of the key. Set in its first version only.
  };

  std::optional<uint32_t> FindFirstRow(std::string_view key, Fingerprint fingerprint) const {
    return fingerprints_.FindRow(fingerprint,
                                 [&](uint32_t row) { return versions_[row]->key() == key; });
  }

  PodBuffer<const Version*> versions_;
  FingerprintIndex fingerprints_;
  PodBuffer<Succession> successions_;  // Of the rows before the last repetition of a key.
};

}  // namespace nyala::storage
