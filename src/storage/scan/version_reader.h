// Filters and projects a memtable's rows for a scan, by transposing one column at a time.
#pragma once

#include <span>

#include "storage/scan/scan_source.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

class VersionReader {
 public:
  // The rows of one batch stay in the processor's cache while their columns are transposed.
  static constexpr size_t kMaxBatchRowCount = 512;

  // Reads memtables[0]. The others are the tablet's newer memtables.
  VersionReader(ScanContext& context, std::span<const MemtablePrefix> memtables)
      : context_(context), memtables_(memtables), schema_(*memtables[0].memtable->schema()) {}

  // Selects the visible ones of `versions` whose keys are below `end_key`, unless that is empty.
  void SelectRows(std::span<const SortedVersion> versions, std::string_view end_key = {});

  // Keeps the selected rows that match the filters, and that no newer memtable supersedes.
  void FilterRows();

  // Gives the selected rows to the sink.
  void ProjectRows();

  // Returns the size of the projected cells of the selected rows.
  size_t MeasureProjectedBytes();

  std::span<const SortedVersion* const> rows() const { return rows_; }

 private:
  void RemoveUnmatchedRows(const ColumnFilter& filter);
  const ColumnVector& TransposeSelectedRows(size_t column_index);

  ScanContext& context_;
  const std::span<const MemtablePrefix> memtables_;
  const schema::Schema& schema_;
  PodBuffer<const SortedVersion*> rows_;
};

}  // namespace nyala::storage
