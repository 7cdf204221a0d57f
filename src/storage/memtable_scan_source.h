// Scans a memtable: filters by its sorted columns, then transposes the other predicates' columns of
// the visible rows, and the projected columns of the rows that match.
#pragma once

#include <memory>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "storage/scan_source.h"
#include "storage/tablet_contents.h"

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
  struct SortedFilter {
    const ColumnFilter* filter;
    std::shared_ptr<const ColumnVector> column;
  };

  size_t GetBlockEnd() const {
    return std::min(position_ + block_row_count_, index_->versions.size());
  }

  void SelectVisibleRows(size_t begin, size_t end);
  void RemoveUnmatchedRows(const ColumnFilter& filter);
  void RemoveSupersededRows(const Memtable::SortedIndex& newer);
  void ProjectRows();
  const ColumnVector& TransposeSelectedRows(size_t column_index);

  ScanContext& context_;
  const schema::Schema& schema_;
  const size_t block_row_count_;
  const std::shared_ptr<const Memtable::SortedIndex> index_;
  std::vector<std::shared_ptr<const Memtable::SortedIndex>> newer_indexes_;
  absl::InlinedVector<SortedFilter, 2> sorted_filters_;
  absl::InlinedVector<const ColumnFilter*, 4> row_filters_;  // The others.
  size_t position_;
  PodBuffer<const SortedVersion*> rows_;  // Those of the current block that are still selected.
};

}  // namespace nyala::storage
