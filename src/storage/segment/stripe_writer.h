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

  // Adds a column of the current block, whose `pages` are the consecutive parts of `bytes`.
  void AddColumn(uint32_t position, const ValueRange& range, std::span<const EncodedPage> pages,
                 std::string_view bytes);

  // Of the current block's added columns. The offsets of a buffered one are not final.
  const BlockDirectory& GetDirectory() const { return current_block_.directory; }
  bool IsColumnBuffered(uint32_t position) const {
    return current_block_.is_column_buffered[position];
  }

  // Follows the block's last column. Unless it `stores_fingerprints`, they are only cached.
  void AddBlock(BlockEntry block, std::string_view key_filter = {},
                std::string_view fingerprints = {}, bool stores_fingerprints = true);

  // Follows the segment's last block.
  void WriteStripe();

 private:
  // Until its stripe is written, the offsets of a buffered part are relative to its stream.
  struct PendingBlock {
    BlockDirectory directory;
    std::vector<bool> is_column_buffered;
    BlockFingerprints unstored_fingerprints;
  };

  // Each returns where the bytes start, in the stream and in the segment.
  ByteRange BufferBytes(PodBuffer<char>& stream, std::string_view bytes);
  uint64_t WriteStream(PodBuffer<char>& stream);
  void WriteChunk();
  void CacheBlock(const BlockEntry& block, PendingBlock pending);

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
