// Collects the small parts of consecutive blocks, and writes them by column. A scan then reads a
// column of many blocks with one request. See docs/formats/segment.md.
#pragma once

#include <span>
#include <vector>

#include "storage/encoding/page_encoding.h"
#include "storage/segment/segment_caches.h"
#include "storage/segment/segment_file.h"
#include "storage/storage_options.h"

namespace nyala::storage {

class StripeWriter {
 public:
  StripeWriter(const SegmentOptions& options, SegmentFile& file) : options_(options), file_(file) {}

  // Completes the entries of `index`, whose columns are set. Unless `caches` is null, it gets the
  // chunks and directories, so that the segment's first scan reads nothing from the disk.
  void StartSegment(SegmentIndex& index, SegmentCaches* caches, uint64_t cache_id);

  // Adds the next column of the current block, whose `pages` are the consecutive parts of `bytes`.
  void AddColumn(const ValueRange& range, std::span<const EncodedPage> pages,
                 std::string_view bytes);

  // Follows the block's last column.
  void AddBlock(BlockEntry block, std::string_view fingerprints, std::string_view key_filter);

  // Follows the segment's last block.
  void WriteStripe();

 private:
  // Until its stripe is written, the offsets of a buffered part are relative to its stream.
  struct PendingBlock {
    BlockDirectory directory;
    std::vector<bool> is_column_buffered;
  };

  // Each returns where the bytes start, in the stream and in the segment.
  ByteRange BufferBytes(PodBuffer<char>& stream, std::string_view bytes);
  uint64_t WriteStream(PodBuffer<char>& stream);
  void WriteChunk();
  void CacheDirectory(const BlockEntry& block, BlockDirectory directory);

  const SegmentOptions options_;
  SegmentFile& file_;
  SegmentIndex* index_ = nullptr;
  SegmentCaches* caches_ = nullptr;
  SegmentCacheKeys cache_keys_{};
  uint32_t stripe_index_ = 0;

  PendingBlock current_block_;
  std::vector<PendingBlock> pending_blocks_;  // The last ones of index_->blocks.
  std::vector<PodBuffer<char>> column_streams_;
  PodBuffer<char> fingerprint_stream_;
  PodBuffer<char> filter_stream_;
  PodBuffer<char> directory_stream_;
  uint64_t buffered_bytes_ = 0;
  PodBuffer<char> chunk_bytes_;
};

}  // namespace nyala::storage
