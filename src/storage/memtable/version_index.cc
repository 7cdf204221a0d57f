#include "storage/memtable/version_index.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/cpu_dispatch.h"
#include "storage/segment/key_filter.h"

namespace nyala::storage {
namespace {

constexpr uint32_t kNoNextRow = ~uint32_t{0};

NYALA_VECTORIZED void MaskRowsAtLeast(std::span<const uint32_t> rows, uint32_t minimum,
                                      uint8_t* __restrict mask) {
  for (size_t index = 0; index < rows.size(); ++index) mask[index] = rows[index] >= minimum ? 1 : 0;
}

}  // namespace

void VersionIndex::Reserve(size_t version_count) {
  if (versions_.empty()) versions_.Reserve(version_count);
  fingerprints_.Reserve(version_count);
}

void VersionIndex::AddVersions(VersionSpan versions) {
  std::array<Fingerprint, kMaxAddedVersionCount> fingerprints;
  for (size_t index = 0; index < versions.size(); ++index) {
    fingerprints[index] = GetFingerprint(HashKey(versions[index]->key()));
    fingerprints_.PrefetchBucket(fingerprints[index]);
  }
  if (!last_rows_.empty()) PrefetchFirstVersions({fingerprints.data(), versions.size()});
  for (size_t index = 0; index < versions.size(); ++index) {
    AddVersion(versions[index], fingerprints[index]);
  }
}

void VersionIndex::PrefetchFirstVersions(std::span<const Fingerprint> fingerprints) const {
  PodBuffer<uint32_t> candidates;
  PodBuffer<FingerprintMatch> matches;
  fingerprints_.ListCandidates(fingerprints, candidates);
  fingerprints_.ListMatches(fingerprints, candidates, matches);
  for (const auto [probe_row, row] : matches) {
    PrefetchBytes(versions_[row], 2 * sizeof(Version));
    __builtin_prefetch(&next_rows_[last_rows_[std::min<size_t>(row, last_rows_.size() - 1)]]);
  }
}

void VersionIndex::AddVersion(const Version* version, Fingerprint fingerprint) {
  const auto row = static_cast<uint32_t>(versions_.size());
  const std::optional<uint32_t> first_row = FindFirstRow(version->key(), fingerprint);
  versions_.Append(version);
  first_row ? fingerprints_.SkipRow(fingerprint) : fingerprints_.AddRow(fingerprint);
  if (!first_row && version->is_tombstone == 0) return;

  while (next_rows_.size() <= row) {
    last_rows_.Append(next_rows_.size());
    next_rows_.Append(kNoNextRow);
  }
  if (version->is_tombstone != 0) next_rows_[row] = 0;
  if (!first_row) return;
  uint32_t& next_row = next_rows_[std::exchange(last_rows_[*first_row], row)];
  next_row = std::min(next_row, row);
}

size_t VersionIndex::CountVersionsThrough(Timestamp timestamp) const {
  return std::ranges::upper_bound(versions_, timestamp, {}, &Version::timestamp) -
         versions_.begin();
}

void VersionIndex::MaskVisibleRows(size_t first_row, uint32_t visible_count,
                                   std::span<uint8_t> mask) const {
  std::ranges::fill(mask, 1);
  if (first_row >= next_rows_.size()) return;
  const size_t count = std::min(mask.size(), next_rows_.size() - first_row);
  MaskRowsAtLeast({next_rows_.data() + first_row, count}, visible_count, mask.data());
}

Timestamp VersionIndex::FindFirstTimestamp(std::string_view key, Fingerprint fingerprint) const {
  const std::optional<uint32_t> row = FindFirstRow(key, fingerprint);
  return row ? versions_[*row]->timestamp : kNeverSuperseded;
}

}  // namespace nyala::storage
