// Scans a memtable in the order of its writes, which needs no sort and reads memory sequentially.
// A page can end only at a key, so this requires that all matching rows fit in one page.
#pragma once

#include <span>
#include <string_view>

#include "storage/scan/version_reader.h"

namespace nyala::storage {

class UnsortedMemtableScan {
 public:
  // Scans memtables[0]. The others are the tablet's newer memtables. The scan has no start key.
  UnsortedMemtableScan(ScanContext& context, std::span<const MemtablePrefix> memtables)
      : context_(context), prefix_(memtables[0]), reader_(context, memtables) {}

  // Filters rows until it is known whether the matching ones have at most about `max_bytes`, or are
  // no more than the `block_row_count` that any page may have.
  bool CheckOutputFits(uint64_t max_bytes, size_t block_row_count);

  // Gives the sink the visible, matching rows below `end_key`. An empty `end_key` is unbounded.
  void ScanRows(std::string_view end_key);

 private:
  // Adds the matching rows of the next batch to `matches_`. Returns false if no row remains.
  bool FilterNextBatch();

  ScanContext& context_;
  const MemtablePrefix& prefix_;
  VersionReader reader_;
  size_t next_row_ = 0;
  PodBuffer<SortedVersion> matches_;  // Not yet given to the sink.
};

}  // namespace nyala::storage
