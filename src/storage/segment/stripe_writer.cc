#include "storage/segment/stripe_writer.h"

#include "base/checksum.h"

namespace nyala::storage {
namespace {

ByteRange DescribeBytes(uint64_t offset, std::string_view bytes) {
  return {offset, static_cast<uint32_t>(bytes.size()), ComputeChecksum(bytes)};
}

}  // namespace

void StripeWriter::StartSegment(SegmentIndex& index, SegmentCaches* caches, uint64_t cache_id) {
  index_ = &index;
  caches_ = caches;
  cache_keys_ = {cache_id};
  stripe_index_ = 0;
  // An abandoned segment leaves its last stripe behind.
  pending_blocks_.clear();
  column_streams_.resize(index.columns.size());
  for (PodBuffer<char>& stream : column_streams_) stream.Clear();
  fingerprint_stream_.Clear();
  filter_stream_.Clear();
  buffered_bytes_ = 0;
}

void StripeWriter::AddColumn(uint32_t position, const ValueRange& range,
                             std::span<const EncodedPage> pages, std::string_view bytes) {
  BlockDirectory& directory = current_block_.directory;
  uint64_t row_count = 0;
  for (const EncodedPage& page : pages) row_count += page.row_count;
  const bool is_buffered = bytes.size() <= row_count * options_.max_chunked_cell_bytes;
  PodBuffer<char>& stream = column_streams_[position];
  uint64_t offset = is_buffered ? stream.size() : file_.GetSegmentBytes();
  if (is_buffered) {
    stream.AppendAll(bytes);
    buffered_bytes_ += bytes.size();
  } else {
    file_.Append(bytes);
  }
  current_block_.is_column_buffered.resize(index_->columns.size());
  current_block_.is_column_buffered[position] = is_buffered;
  directory.columns.resize(index_->columns.size());
  BlockDirectory::Column& column = directory.columns[position];
  column.range = range;
  column.first_page = directory.pages.size();
  column.page_count = pages.size();
  uint32_t first_row = 0;
  for (const EncodedPage& page : pages) {
    directory.pages.push_back(
        {DescribeBytes(offset, bytes.substr(0, page.size)), first_row, page.row_count});
    bytes.remove_prefix(page.size);
    offset += page.size;
    first_row += page.row_count;
  }
}

void StripeWriter::AddBlock(BlockEntry block, std::string_view key_filter,
                            std::string_view fingerprints, bool stores_fingerprints) {
  if (!stores_fingerprints) {
    current_block_.unstored_fingerprints.bytes.AppendAll(fingerprints);
    buffered_bytes_ += std::exchange(fingerprints, {}).size();
  }
  block.fingerprints = BufferBytes(fingerprint_stream_, fingerprints);
  block.filter = BufferBytes(filter_stream_, key_filter);
  index_->blocks.push_back(std::move(block));
  buffered_bytes_ += current_block_.directory.GetAllocatedBytes();
  pending_blocks_.push_back(std::exchange(current_block_, {}));
  if (buffered_bytes_ >= options_.stripe_bytes) WriteStripe();
}

ByteRange StripeWriter::BufferBytes(PodBuffer<char>& stream, std::string_view bytes) {
  stream.AppendAll(bytes);
  buffered_bytes_ += bytes.size();
  return DescribeBytes(stream.size() - bytes.size(), bytes);
}

void StripeWriter::WriteStripe() {
  for (uint32_t position = 0; position < column_streams_.size(); ++position) {
    const uint64_t offset = WriteStream(column_streams_[position]);
    for (auto& [directory, is_column_buffered, fingerprints] : pending_blocks_) {
      if (!is_column_buffered[position]) continue;
      const BlockDirectory::Column& column = directory.columns[position];
      for (uint32_t page = 0; page < column.page_count; ++page) {
        directory.pages[column.first_page + page].bytes.offset += offset;
      }
    }
  }
  const std::span<BlockEntry> blocks = std::span(index_->blocks).last(pending_blocks_.size());
  const auto write_block_parts = [&](PodBuffer<char>& stream, ByteRange BlockEntry::*part) {
    const uint64_t offset = WriteStream(stream);
    for (BlockEntry& block : blocks) (block.*part).offset += offset;
  };
  write_block_parts(fingerprint_stream_, &BlockEntry::fingerprints);
  write_block_parts(filter_stream_, &BlockEntry::filter);
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index].directory =
        BufferBytes(directory_stream_, pending_blocks_[index].directory.Encode());
  }
  write_block_parts(directory_stream_, &BlockEntry::directory);
  WriteChunk();
  for (size_t index = 0; caches_ != nullptr && index < blocks.size(); ++index) {
    CacheBlock(blocks[index], std::move(pending_blocks_[index]));
  }
  pending_blocks_.clear();
  buffered_bytes_ = 0;
  ++stripe_index_;
}

void StripeWriter::CacheBlock(const BlockEntry& block, PendingBlock pending) {
  if (!pending.unstored_fingerprints.bytes.empty()) {
    caches_->pages.Insert(cache_keys_.GetFingerprintsKey(block),
                          std::move(pending.unstored_fingerprints));
  }
  BlockDirectory& directory = pending.directory;
  for (uint32_t column = 0; column < directory.columns.size(); ++column) {
    const ByteRange range = directory.GetColumnRange(column);
    if (const ChunkEntry* chunk = index_->FindChunk(range)) {
      directory.columns[column].page_hint.RecordSubarray(
          chunk->hint, range.offset - chunk->bytes.offset, range.size);
    }
  }
  block.directory_hint.RecordArray(directory.columns);
  caches_->metadata.Insert(cache_keys_.GetRangeKey(block.directory), std::move(directory),
                           &block.directory_hint);
}

uint64_t StripeWriter::WriteStream(PodBuffer<char>& stream) {
  if (chunk_bytes_.size() + stream.size() > options_.shared_chunk_bytes) WriteChunk();
  const uint64_t offset = file_.GetSegmentBytes() + chunk_bytes_.size();
  chunk_bytes_.AppendAll(stream);
  stream.Clear();
  return offset;
}

void StripeWriter::WriteChunk() {
  if (chunk_bytes_.empty()) return;
  const std::string_view bytes = AsStringView(chunk_bytes_);
  index_->chunks.push_back({DescribeBytes(file_.GetSegmentBytes(), bytes), stripe_index_});
  file_.Append(bytes);
  if (caches_ != nullptr) {
    Chunk chunk;
    chunk.bytes.AppendAll(bytes);
    const ChunkEntry& entry = index_->chunks.back();
    entry.hint.RecordArray(chunk.bytes);
    caches_->pages.Insert(cache_keys_.GetChunkKey(entry), std::move(chunk), &entry.hint);
  }
  chunk_bytes_.Clear();
}

}  // namespace nyala::storage
