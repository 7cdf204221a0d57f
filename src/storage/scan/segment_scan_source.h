// Scans a segment: prunes by value ranges, evaluates predicates into a mask, removes invisible
// rows, and only then reads the projected columns.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "storage/scan/scan_source.h"
#include "storage/segment/delete_vector_finder.h"
#include "storage/segment/key_bounds.h"
#include "storage/segment/segment_reader.h"

namespace nyala::storage {

class SegmentScanSource final : public ScanSource {
 public:
  // `vector_finder` and `segment_index` are used for a live segment only.
  SegmentScanSource(ScanContext& context, SegmentReader& reader, DeleteVectorFinder& vector_finder,
                    size_t segment_index)
      : context_(context),
        reader_(reader),
        vector_finder_(vector_finder),
        segment_index_(segment_index) {}

  absl::Status Open(std::string_view end_key);

  bool HasBlock() const override { return !blocks_.empty(); }
  std::string_view GetFirstKey() const override { return next_bounds_.first_key; }
  std::string_view GetLastKey() const override { return next_bounds_.last_key; }
  absl::Status ScanBlock(std::string_view end_key) override;

 private:
  struct BoundFilter {
    const ColumnFilter* filter;
    uint32_t column;
  };

  // What a block's directory tells about the filters.
  struct BlockPlan {
    SegmentReader::DirectoryRef directory;
    bool may_match = true;
    absl::InlinedVector<const BoundFilter*, 4> undecided_filters;
  };

  bool is_history() const { return reader_.segment().summary.kind == SegmentKind::kHistory; }

  absl::Status LoadNextBounds();
  absl::Status ScanRows(const BlockEntry& block, std::string_view end_key);
  bool IsCountOnly() const;
  bool MaySelectRows(const BlockEntry& block) const;
  // Also starts to load the pages that the block's scan will read.
  BlockPlan PlanBlock(SegmentReader::DirectoryRef directory) const;
  void PrefetchNextBlocks();
  // Returns false if that needs more than the block's entry and delete vector.
  absl::StatusOr<bool> TryCountRows(const BlockEntry& block, std::string_view end_key);
  absl::Status ProjectSelectedRows(const BlockDirectory& directory);
  // The result is valid until the next call.
  absl::StatusOr<SegmentReader::PageRef> GetPage(const BlockDirectory& directory, uint32_t column,
                                                 const PageEntry& page, bool may_cache = true);
  absl::Status MaskKeyRange(const BlockEntry& block, const BlockDirectory& directory,
                            std::string_view end_key);
  absl::Status MaskByFilter(const BlockDirectory& directory, const BoundFilter& bound);
  absl::Status MaskUnchangedRows(const BlockDirectory& directory);
  absl::Status MaskInvisibleRows(const BlockEntry& block, const BlockDirectory& directory);
  absl::Status ProjectColumn(const BlockDirectory& directory, uint32_t column,
                             size_t output_column);

  ScanContext& context_;
  SegmentReader& reader_;
  DeleteVectorFinder& vector_finder_;
  const size_t segment_index_;
  std::span<const BlockEntry> blocks_;       // Those that remain.
  KeyBounds next_bounds_;                    // Of blocks_.front().
  KeyBounds bounds_;                         // Of the block before it.
  BlockPlan next_plan_;                      // Of blocks_.front(), if its directory was cached.
  bool had_matches_ = true;                  // The last block that was filtered.
  const PageEntry* scratch_page_ = nullptr;  // Of the current block, and in context_.vector.
  absl::InlinedVector<BoundFilter, 4> filters_;
  absl::InlinedVector<std::optional<uint32_t>, 8> projected_columns_;
};

}  // namespace nyala::storage
