// Writes segments, a block at a time.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "schema/schema.h"
#include "storage/column_vector.h"
#include "storage/extent_store.h"
#include "storage/page_encoding.h"
#include "storage/segment.h"
#include "storage/segment_index.h"
#include "storage/storage_options.h"

namespace nyala::storage {

// An ExtentFileWriter whose extents are segments. Once a write has failed, Finish() fails.
class SegmentFile {
 public:
  // Identifies a segment until the file is durable.
  struct PendingSegment {
    SegmentSummary summary;
    size_t extent_index = 0;
  };

  explicit SegmentFile(ExtentStore& store) : writer_(store.CreateFileWriter()) {}

  void Append(std::string_view bytes);
  PendingSegment EndSegment(const SegmentSummary& summary);
  // Drops what was appended since the last segment ended.
  void AbandonSegment();

  absl::Status Finish();

  // After Finish().
  SegmentRef GetSegment(const PendingSegment& pending, uint64_t cache_id) const;

  const absl::Status& status() const { return status_; }
  uint64_t appended_bytes() const { return appended_bytes_; }

 private:
  std::unique_ptr<ExtentFileWriter> writer_;
  absl::Status status_;
  uint64_t appended_bytes_ = 0;
  uint64_t segment_start_ = 0;
  size_t extent_count_ = 0;
  std::vector<ExtentRef> extents_;
};

// Writes any number of segments, one after the other, and reuses its buffers. For each row in key
// order, the caller calls ReserveRow(); it appends the reserved rows to every column, in batches of
// any size, before it calls WriteBlock() or EndSegment().
class SegmentWriter {
 public:
  SegmentWriter(const SegmentOptions& options, SegmentFile& file)
      : options_(options), file_(file) {}

  // `schema` must live until the segment ends.
  void StartSegment(SegmentKind kind, const schema::Schema& schema);

  // `row_bytes` is about the size of the row's key and cells. Returns true if the block is full.
  bool ReserveRow(size_t row_bytes) {
    reserved_bytes_ += row_bytes;
    return ++reserved_row_count_ >= options_.block_row_count ||
           reserved_bytes_ >= options_.block_bytes;
  }

  // The system columns, then those of the schema.
  std::span<ColumnVector> columns() { return {columns_.data(), index_.columns.size()}; }

  void WriteBlock();

  // Returns nullopt, and writes nothing, if the segment has no rows.
  std::optional<SegmentFile::PendingSegment> EndSegment();

 private:
  BlockEntry DescribeBlock();
  void EncodeColumn(uint32_t position);
  void EncodeKeyFilter();
  // Describes block_bytes_ from `start` on.
  ByteRange DescribeBytes(size_t start, size_t size) const;

  const SegmentOptions options_;
  SegmentFile& file_;
  const schema::Schema* schema_ = nullptr;
  SegmentSummary summary_;
  SegmentIndex index_;
  uint64_t block_offset_ = 0;
  uint32_t reserved_row_count_ = 0;
  uint64_t reserved_bytes_ = 0;

  std::vector<ColumnVector> columns_;
  BlockDirectory directory_;
  PodBuffer<char> block_bytes_;
  std::vector<EncodedPage> encoded_pages_;
};

}  // namespace nyala::storage
