// What a scan needs to know about a memtable's keys, at a fraction of the cost of sorting them.
#pragma once

#include <optional>
#include <string_view>

#include "storage/memtable/version.h"
#include "storage/pod_buffer.h"
#include "storage/segment/fingerprint_index.h"

namespace nyala::storage {

// Its rows are the versions in the order of their application.
class VersionIndex {
 public:
  static constexpr size_t kTypicalBytesPerVersion = 32;
  static constexpr size_t kMaxAddedVersionCount = 256;

  // Makes space for `version_count` versions in all. Precedes their AddVersions().
  void Reserve(size_t version_count);
  void AddVersions(VersionSpan versions);

  VersionSpan versions() const { return versions_; }
  size_t CountVersionsThrough(Timestamp timestamp) const;

  // Sets `mask`, which starts at `first_row`, to 1 for each row that is no tombstone and that is
  // the last of its key among the first `visible_count` rows, and to 0 for the others.
  void MaskVisibleRows(size_t first_row, uint32_t visible_count, std::span<uint8_t> mask) const;

  // Returns kNeverSuperseded if there is no version of `key`.
  Timestamp FindFirstTimestamp(std::string_view key, Fingerprint fingerprint) const;

  // Finds the first version of each key.
  const FingerprintIndex& fingerprints() const { return fingerprints_; }

 private:
  std::optional<uint32_t> FindFirstRow(std::string_view key, Fingerprint fingerprint) const {
    return fingerprints_.FindRow(fingerprint,
                                 [&](uint32_t row) { return versions_[row]->key() == key; });
  }
  void PrefetchFirstVersions(std::span<const Fingerprint> fingerprints) const;
  void AddVersion(const Version* version, Fingerprint fingerprint);

  PodBuffer<const Version*> versions_;
  FingerprintIndex fingerprints_;
  // These two end with the last row that is a tombstone or repeats a key.
  PodBuffer<uint32_t> next_rows_;  // The next version of the row's key. Zero for a tombstone.
  PodBuffer<uint32_t> last_rows_;  // The last version of the key, in its first version only.
};

}  // namespace nyala::storage
