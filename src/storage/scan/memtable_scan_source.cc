#include "storage/scan/memtable_scan_source.h"

namespace nyala::storage {

MemtableScanSource::MemtableScanSource(ScanContext& context,
                                       std::span<const MemtablePrefix> memtables,
                                       size_t block_row_count)
    : context_(context),
      reader_(context, memtables),
      block_row_count_(block_row_count),
      index_(memtables[0].memtable->GetSortedVersions(memtables[0].version_count)),
      position_(index_->FindLowerBound(context.start_key)) {}

absl::Status MemtableScanSource::ScanBlock(std::string_view end_key) {
  const bool cuts_end = !end_key.empty() && GetLastKey() >= end_key;
  const size_t end = cuts_end ? index_->FindLowerBound(end_key, position_) : GetBlockEnd();
  context_.examined_row_count += end - position_;
  reader_.SelectRows({index_->versions.data() + position_, end - position_});
  position_ = GetBlockEnd();
  reader_.FilterRows();
  reader_.ProjectRows();
  return absl::OkStatus();
}

}  // namespace nyala::storage
