#include "storage/segment_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"

namespace nyala::storage {

void SegmentFile::Append(std::string_view bytes) {
  status_.Update(writer_->Append(bytes));
  appended_bytes_ += bytes.size();
}

SegmentFile::PendingSegment SegmentFile::EndSegment(const SegmentSummary& summary) {
  writer_->EndExtent();
  segment_start_ = appended_bytes_;
  return {summary, extent_count_++};
}

void SegmentFile::AbandonSegment() {
  if (appended_bytes_ != segment_start_) EndSegment({});
}

absl::Status SegmentFile::Finish() {
  NYALA_ASSIGN_OR_RETURN(extents_, writer_->Finish());
  return absl::OkStatus();
}

SegmentRef SegmentFile::GetSegment(const PendingSegment& pending, uint64_t cache_id) const {
  return std::make_shared<Segment>(
      Segment{pending.summary, extents_[pending.extent_index], cache_id});
}

void SegmentWriter::StartSegment(SegmentKind kind, const schema::Schema& schema) {
  schema_ = &schema;
  summary_ = {.kind = kind,
              .min_timestamp = std::numeric_limits<Timestamp>::max(),
              .column_count = static_cast<uint32_t>(schema.column_count()),
              .next_column_id = schema.next_column_id()};
  index_.blocks.clear();
  index_.columns.resize(kSystemColumnCount);
  for (const schema::Column& column : schema.columns()) {
    index_.columns.push_back({.id = column.id, .is_integer = IsStoredAsInteger(column.type)});
  }
  while (columns_.size() < index_.columns.size()) columns_.emplace_back(true);
  for (size_t position = 0; position < index_.columns.size(); ++position) {
    columns_[position].Clear();
    columns_[position].is_integer = index_.columns[position].is_integer;
  }
  block_offset_ = 0;
  reserved_row_count_ = 0;
  reserved_bytes_ = 0;
}

BlockEntry SegmentWriter::DescribeBlock() {
  const ColumnVector& keys = columns_[kKeyColumn];
  BlockEntry block{.first_key = std::string(keys.GetEntry(0)),
                   .last_key = std::string(keys.GetEntry(keys.row_count - 1)),
                   .row_count = keys.row_count,
                   .min_timestamp = std::numeric_limits<Timestamp>::max(),
                   .offset = block_offset_};
  const std::span<const int64_t> begins = columns_[kBeginColumn].GetPlainIntegers();
  const std::span<const int64_t> spans = columns_[kSpanColumn].GetPlainIntegers();
  const bool is_history = summary_.kind == SegmentKind::kHistory;
  for (size_t row = 0; row < block.row_count; ++row) {
    const Timestamp begin = begins[row];
    block.min_timestamp = std::min(block.min_timestamp, begin);
    block.max_timestamp = std::max(block.max_timestamp, is_history ? begin + spans[row] : begin);
  }
  const size_t tombstone_count =
      std::ranges::count(columns_[kTombstoneColumn].GetPlainIntegers(), 1);
  block.has_tombstones = tombstone_count != 0;

  summary_.row_count += block.row_count;
  summary_.tombstone_count += tombstone_count;
  summary_.min_timestamp = std::min(summary_.min_timestamp, block.min_timestamp);
  summary_.max_timestamp = std::max(summary_.max_timestamp, block.max_timestamp);
  return block;
}

ByteRange SegmentWriter::DescribeBytes(size_t start, size_t size) const {
  return {block_offset_ + start, static_cast<uint32_t>(size),
          ComputeChecksum({block_bytes_.data() + start, size})};
}

void SegmentWriter::EncodeColumn(uint32_t position) {
  ColumnVector& column = columns_[position];
  NYALA_CHECK(column.row_count == reserved_row_count_, "column ", position, " has ",
              column.row_count, " rows, but ", reserved_row_count_, " were reserved");
  BlockDirectory::Column entry{.first_page = static_cast<uint32_t>(directory_.pages.size())};
  if (position >= kSystemColumnCount) {
    entry.range =
        ValueRange::Compute(column, schema_->column(position - kSystemColumnCount).type.kind);
    index_.columns[position].range.Include(entry.range);
  }
  size_t page_start = block_bytes_.size();
  encoded_pages_.clear();
  if (position == kKeyColumn) {
    EncodeKeyPage(column, block_bytes_, encoded_pages_);
  } else {
    EncodeColumnPages(column, options_.string_page_bytes, block_bytes_, encoded_pages_);
  }
  uint32_t first_row = 0;
  for (const EncodedPage& page : encoded_pages_) {
    directory_.pages.push_back({DescribeBytes(page_start, page.size), first_row, page.row_count});
    page_start += page.size;
    first_row += page.row_count;
  }
  entry.page_count = encoded_pages_.size();
  directory_.columns.push_back(entry);
}

void SegmentWriter::EncodeKeyFilter() {
  const ColumnVector& keys = columns_[kKeyColumn];
  PodBuffer<uint64_t> key_hashes(keys.row_count);
  for (size_t row = 0; row < keys.row_count; ++row) {
    key_hashes[row] = HashKey(keys.GetEntry(row));
    summary_.key_sketch.AddKey(key_hashes[row]);
  }
  block_bytes_.AppendAll(KeyFilter(key_hashes).GetBytes());
}

void SegmentWriter::WriteBlock() {
  if (reserved_row_count_ == 0) return;
  BlockEntry block = DescribeBlock();
  block_bytes_.Clear();
  directory_.columns.clear();
  directory_.pages.clear();
  for (uint32_t position = 0; position < index_.columns.size(); ++position) EncodeColumn(position);

  const size_t filter_start = block_bytes_.size();
  if (summary_.kind == SegmentKind::kLive) EncodeKeyFilter();
  const size_t directory_start = block_bytes_.size();
  block_bytes_.AppendAll(directory_.Encode());
  block.filter = DescribeBytes(filter_start, directory_start - filter_start);
  block.directory = DescribeBytes(directory_start, block_bytes_.size() - directory_start);

  file_.Append(AsStringView(block_bytes_));
  block_offset_ += block_bytes_.size();
  index_.blocks.push_back(std::move(block));
  for (ColumnVector& column : columns()) column.Clear();
  reserved_row_count_ = 0;
  reserved_bytes_ = 0;
}

std::optional<SegmentFile::PendingSegment> SegmentWriter::EndSegment() {
  WriteBlock();
  if (index_.blocks.empty()) return std::nullopt;
  const std::string index_bytes = index_.Encode();
  summary_.index_size = index_bytes.size();
  summary_.index_checksum = ComputeChecksum(index_bytes);
  file_.Append(index_bytes);
  return file_.EndSegment(summary_);
}

}  // namespace nyala::storage
