// Scans a memtable in key order, for a scan of a key range or of several pages.
#pragma once

#include <memory>

#include "storage/scan/scan_source.h"
#include "storage/scan/version_reader.h"

namespace nyala::storage {

class MemtableScanSource final : public ScanSource {
 public:
  // Scans memtables[0]. The others are the tablet's newer memtables.
  MemtableScanSource(ScanContext& context, std::span<const MemtablePrefix> memtables,
                     size_t block_row_count);

  bool HasBlock() const override { return position_ < index_->versions.size(); }
  std::string_view GetFirstKey() const override {
    return index_->versions[position_].version->key();
  }
  std::string_view GetLastKey() const override {
    return index_->versions[GetBlockEnd() - 1].version->key();
  }
  absl::Status ScanBlock(std::string_view end_key) override;

 private:
  size_t GetBlockEnd() const {
    return std::min(position_ + reader_.batch_row_count(), index_->versions.size());
  }
  // Sets `versions_` to those of `rows` that the scan's timestamps select.
  void CollectVersions(std::span<const SortedVersion> rows);

  ScanContext& context_;
  VersionReader reader_;
  const std::shared_ptr<const Memtable::SortedIndex> index_;
  size_t position_;
  PodBuffer<const Version*> versions_;
  PodBuffer<uint32_t> matches_;
};

}  // namespace nyala::storage
