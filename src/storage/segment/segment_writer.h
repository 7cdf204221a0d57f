// Writes segments, a block at a time.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "schema/schema.h"
#include "storage/encoding/column_vector.h"
#include "storage/encoding/page_encoding.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_index.h"
#include "storage/segment/segment_layout.h"
#include "storage/segment/stripe_writer.h"
#include "storage/storage_options.h"

namespace nyala::storage {

// Writes any number of segments, one after the other, and reuses its buffers. For each row in key
// order, the caller calls ReserveRow(); it appends the reserved rows to every column, in batches of
// any size, before it calls WriteBlock() or EndSegment().
class SegmentWriter {
 public:
  SegmentWriter(const SegmentOptions& options, SegmentFile& file, SegmentCaches& caches)
      : options_(options), file_(file), caches_(caches), stripe_writer_(options, file) {}

  // `schema` must live until the segment ends.
  void StartSegment(SegmentKind kind, const schema::Schema& schema);

  // May follow StartSegment(). Has no effect on history.
  void SetLayout(const SegmentLayout& layout);

  // `row_bytes` is about the size of the row's key and cells. Returns true if the block is full.
  bool ReserveRow(size_t row_bytes) {
    // A decoded cell takes 8 bytes, however narrow its type is.
    reserved_bytes_ += std::max(row_bytes, schema_->column_count() * sizeof(int64_t));
    return ++reserved_row_count_ >= options_.block_row_count ||
           reserved_bytes_ >= options_.block_bytes;
  }

  // A row of this size is the last of its block, and takes most of its memory.
  uint64_t GetMinLargeRowBytes() const { return 2 * options_.block_bytes; }

  // The system columns, then those of the schema.
  std::span<ColumnVector> columns() { return {columns_.data(), index_.columns.size()}; }

  // The empty string at `row` of the column at `position` stands for the column's default, which
  // the block then stores once. The rows of a column ascend.
  void MarkDefaultCell(uint32_t position, uint32_t row) { default_rows_[position].push_back(row); }

  void WriteBlock();

  // Returns nullopt, and writes nothing, if the segment has no rows.
  std::optional<SegmentFile::PendingSegment> EndSegment();

 private:
  BlockEntry DescribeBlock();
  void TruncateKeys(BlockEntry& block);
  // Those that can be computed from the current block's keys.
  bool MayOmitDerivedParts() const { return reserved_row_count_ >= options_.min_derived_row_count; }
  bool TryEncodeKeySlice(uint32_t position);
  EncodingSet ChooseEncodings() const;
  void EncodeColumn(uint32_t position, EncodingSet encodings);
  // Writes the block's row groups and returns their table, or returns an empty string.
  std::string TryAddRowGroups(BlockEntry& block);
  void AddLiveBlock(BlockEntry block);

  const SegmentOptions options_;
  SegmentFile& file_;
  SegmentCaches& caches_;
  StripeWriter stripe_writer_;
  const schema::Schema* schema_ = nullptr;
  SegmentSummary summary_;
  SegmentIndex index_;
  uint64_t cache_id_ = 0;
  uint64_t max_row_group_overhead_percent_ = 0;
  bool prefers_few_bytes_ = false;
  uint32_t reserved_row_count_ = 0;
  uint64_t reserved_bytes_ = 0;

  std::vector<ColumnVector> columns_;
  std::vector<std::vector<uint32_t>> default_rows_;  // Of each of `columns_`.
  PodBuffer<char> column_bytes_;
  std::vector<EncodedPage> encoded_pages_;
};

}  // namespace nyala::storage
