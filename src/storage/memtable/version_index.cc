#include "storage/memtable/version_index.h"

#include "storage/segment/key_filter.h"

namespace nyala::storage {

void VersionIndex::Reserve(size_t version_count) {
  if (versions_.empty()) versions_.Reserve(version_count);
  fingerprints_.Reserve(version_count);
}

void VersionIndex::AddVersion(const Version* version) {
  const auto row = static_cast<uint32_t>(versions_.size());
  const Fingerprint fingerprint = GetFingerprint(HashKey(version->key()));
  const std::optional<uint32_t> first_row = FindFirstRow(version->key(), fingerprint);
  versions_.Append(version);
  if (!first_row) return fingerprints_.AddRow(fingerprint);
  fingerprints_.SkipRow();
  while (successions_.size() < row) {
    successions_.Append({kNeverSuperseded, static_cast<uint32_t>(successions_.size())});
  }
  successions_[std::exchange(successions_[*first_row].last_row, row)].end = version->timestamp;
}

void VersionIndex::AppendVersions(size_t begin, size_t end,
                                  PodBuffer<SortedVersion>& output) const {
  constexpr size_t kPrefetchDistance = 64;
  SortedVersion* next = output.Extend(end - begin);
  for (size_t row = begin; row < end; ++row) {
    __builtin_prefetch(versions_[std::min(row + kPrefetchDistance, versions_.size() - 1)]);
    const Version* version = versions_[row];
    *next++ = {version, version->GetVisibleCells(), version->timestamp,
               row < successions_.size() ? successions_[row].end : kNeverSuperseded};
  }
}

size_t VersionIndex::CountVersionsThrough(Timestamp timestamp) const {
  return std::ranges::upper_bound(versions_, timestamp, {}, &Version::timestamp) -
         versions_.begin();
}

Timestamp VersionIndex::FindFirstTimestamp(std::string_view key, Fingerprint fingerprint) const {
  const std::optional<uint32_t> row = FindFirstRow(key, fingerprint);
  return row ? versions_[*row]->timestamp : kNeverSuperseded;
}

}  // namespace nyala::storage
