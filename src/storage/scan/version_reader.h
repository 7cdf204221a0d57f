// Filters and projects a memtable's rows for a scan. It reads the columnar copies where they exist,
// and otherwise transposes the selected rows.
#pragma once

#include <span>

#include "storage/scan/scan_source.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

struct VersionBlock {
  const ColumnCopy* FindCopy(size_t column_index) const {
    return copies != nullptr ? copies->FindCopy(block_index, column_index) : nullptr;
  }

  VersionSpan versions;
  // Unless it is null, `versions` are all rows of its block with `block_index`.
  const ColumnCopies* copies = nullptr;
  size_t block_index = 0;
};

// The selected rows are context.selected_rows, which are indexes in a block.
class VersionReader {
 public:
  // Reads memtables[0]. The others are the tablet's newer memtables. At most `batch_row_count` rows
  // are transposed at a time.
  VersionReader(ScanContext& context, std::span<const MemtablePrefix> memtables,
                size_t batch_row_count)
      : context_(context),
        newer_memtables_(memtables.subspan(1)),
        schema_(*memtables[0].memtable->schema()),
        batch_row_count_(batch_row_count) {}

  // These prepare for SelectMatchingRows(), and for ProjectRows().
  void PrefetchCopies(const VersionBlock& block) const;
  void PrefetchSelectedRows(const VersionBlock& block) const;

  // Selects the rows that match the filters, among those whose byte of context.mask is 1.
  void SelectMatchingRows(const VersionBlock& block);

  // Keeps the selected rows that no newer memtable supersedes. `get_fingerprint` takes a row.
  template <typename GetRowFingerprint>
  void RemoveSupersededRows(const VersionBlock& block, GetRowFingerprint get_fingerprint) {
    for (const MemtablePrefix& newer : newer_memtables_) {
      const auto locked = newer.LockScanIndex();
      KeepIf(context_.selected_rows, [&](uint32_t row) {
        const Fingerprint fingerprint = get_fingerprint(row);
        return !locked.keys.fingerprints().MayContain(fingerprint) ||
               locked.keys.FindFirstTimestamp(block.versions[row]->key(), fingerprint) >
                   context_.timestamp;
      });
    }
  }

  // Gives `rows`, which are not in context.selected_rows, to the sink. Stops at an overflow.
  void ProjectRows(const VersionBlock& block, std::span<const uint32_t> rows);

  // Returns the size of the projected cells of `rows`.
  size_t MeasureProjectedBytes(const VersionBlock& block, std::span<const uint32_t> rows);

  size_t batch_row_count() const { return batch_row_count_; }

 private:
  const ColumnCopy* FindCopy(const VersionBlock& block, const schema::Column& column) const;
  void RemoveUnmatchedRows(const VersionBlock& block, size_t column_index,
                           const ColumnFilter& filter);
  void ProjectSelectedRows(const VersionBlock& block);
  VersionSpan GatherVersions(const VersionBlock& block, std::span<const uint32_t> rows);
  const ColumnVector& TransposeRows(VersionSpan versions, size_t column_index);

  ScanContext& context_;
  const std::span<const MemtablePrefix> newer_memtables_;
  const schema::Schema& schema_;
  const size_t batch_row_count_;
  PodBuffer<const Version*> gathered_versions_;
};

}  // namespace nyala::storage
