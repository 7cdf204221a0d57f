#include "storage/scan/memtable_scan_source.h"

namespace nyala::storage {

MemtableScanSource::MemtableScanSource(ScanContext& context,
                                       std::span<const MemtablePrefix> memtables,
                                       size_t block_row_count)
    : context_(context),
      reader_(context, memtables, block_row_count),
      index_(memtables[0].memtable->GetSortedVersions(memtables[0].version_count)),
      position_(index_->FindLowerBound(context.start_key)) {}

void MemtableScanSource::CollectVersions(std::span<const SortedVersion> rows) {
  const Timestamp timestamp = context_.timestamp;
  const bool selects_every_change = context_.selects_every_change;
  versions_.Resize(rows.size());
  const Version** next = versions_.data();
  for (const SortedVersion& row : rows) {
    *next = row.version;
    // Without a branch, which would be unpredictable.
    next += context_.IsInChangeInterval(row.begin) & (selects_every_change | (row.end > timestamp));
  }
  versions_.Resize(next - versions_.data());
  if (selects_every_change) return;
  const bool keeps_tombstones = context_.selects_only_tombstones;
  KeepIf(versions_,
         [&](const Version* version) { return (version->is_tombstone != 0) == keeps_tombstones; });
}

absl::Status MemtableScanSource::ScanBlock(std::string_view end_key) {
  const bool cuts_end = !end_key.empty() && GetLastKey() >= end_key;
  const size_t end = cuts_end ? index_->FindLowerBound(end_key, position_) : GetBlockEnd();
  context_.examined_row_count += end - position_;
  CollectVersions({index_->versions.data() + position_, end - position_});
  position_ = GetBlockEnd();

  const VersionBlock block{versions_};
  context_.mask.Resize(versions_.size());
  std::ranges::fill(context_.mask, 1);
  reader_.SelectMatchingRows(block);
  if (!context_.selects_every_change) {
    reader_.RemoveSupersededRows(
        block, [&](uint32_t row) { return GetFingerprint(HashKey(versions_[row]->key())); });
  }
  std::swap(matches_, context_.selected_rows);
  reader_.ProjectRows(block, matches_);
  return absl::OkStatus();
}

}  // namespace nyala::storage
