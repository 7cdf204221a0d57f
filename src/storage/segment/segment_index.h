// The two levels of a segment's index. See docs/formats/segment.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/ids.h"
#include "schema/schema.h"
#include "storage/encoding/value_range.h"
#include "storage/segment/cache_hint.h"
#include "storage/segment/hit_predictor.h"

namespace nyala::storage {

// The first stored columns of every segment. The schema's columns follow.
enum SystemColumn : uint32_t {
  kKeyColumn = 0,
  kBeginColumn = 1,
  // In a live segment, the begin minus the first timestamp; in history, the end minus the begin.
  kSpanColumn = 2,
  kTombstoneColumn = 3,
  kSystemColumnCount = 4,
};

// A checksummed range of a segment's extent.
struct ByteRange {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  uint64_t GetEnd() const { return offset + size; }
  bool EndsAtOrBefore(uint64_t end) const { return offset <= end && size <= end - offset; }
};

void AppendPositionedRange(const ByteRange& range, std::string& output);
ByteRange ReadPositionedRange(ByteReader& reader);

// Small parts of the blocks of one stripe, which are read and cached together.
struct ChunkEntry {
  ByteRange bytes;
  uint32_t stripe_index = 0;
  CacheHint hint;
};

struct BlockEntry {
  // Bounds of the block's keys. Truncated ones may reach into other blocks; see GetKeyBounds().
  std::string first_key;
  std::string last_key;
  uint32_t row_count = 0;
  bool has_tombstones = false;
  Timestamp min_timestamp = 0;  // As in SegmentSummary.
  Timestamp max_timestamp = 0;
  uint64_t version_1_offset = 0;  // Of its first page.
  // Both are empty in history. A live block's empty ones are computed from its keys.
  ByteRange fingerprints;
  ByteRange filter;
  ByteRange directory;
  uint32_t row_group_table_size = 0;    // The table ends `filter`. Zero without row groups.
  uint32_t row_group_bytes = 0;         // Of all groups.
  mutable uint32_t lookup_history = 0;  // For LookupAdmission.
  CacheHint directory_hint;
  CacheHint marks_hint;
};

struct StoredColumn {
  schema::ColumnId id = 0;  // Zero for a system column.
  bool is_integer = false;
  ValueRange range;  // Not for system columns.
};

struct SegmentIndex {
  // Starts the column list with the system columns.
  SegmentIndex();

  // `data_size` is that of the blocks. Returns nullopt if `bytes` is malformed.
  static std::optional<SegmentIndex> Decode(std::string_view bytes, uint64_t data_size);
  std::string Encode() const;

  // Returns the position of the column in `columns`.
  std::optional<uint32_t> FindColumn(schema::ColumnId id) const;

  // Whether `block_key`, a key of a BlockEntry, shares only `truncated_key_size` bytes with its
  // row's key.
  bool IsKeyTruncated(std::string_view block_key) const {
    return truncated_key_size != 0 && block_key.size() >= truncated_key_size;
  }

  // Empty if there is no block.
  std::span<const BlockEntry> GetFirstBlock() const {
    return {blocks.data(), blocks.empty() ? 0U : 1U};
  }
  // Returns the chunk that contains `range`, if there is one.
  const ChunkEntry* FindChunk(const ByteRange& range) const;

  size_t GetAllocatedBytes() const;

  static constexpr uint64_t kFormatVersion = 2;
  static constexpr uint64_t kTruncatedKeysFormatVersion = 3;
  static constexpr uint64_t kRowGroupsFormatVersion = 4;

  uint64_t format_version = kFormatVersion;
  uint64_t truncated_key_size = 0;    // Zero if no key is truncated.
  std::vector<StoredColumn> columns;  // IDs ascend.
  std::vector<BlockEntry> blocks;
  std::vector<ChunkEntry> chunks;  // Offsets ascend.
  HitPredictor hit_predictor;
};

struct PageEntry {
  ByteRange bytes;
  uint32_t first_row = 0;
  uint32_t row_count = 0;
};

struct BlockDirectory {
  struct Column {
    ValueRange range;  // Not for system columns.
    uint32_t first_page = 0;
    uint16_t page_count = 0;
    mutable uint8_t scan_count = 0;  // Accessed atomically. It stops at a small number.
    // Of its decoded page and that page's codes, if it has only one. While that is not cached, the
    // array is the column's part of a cached chunk.
    CacheHint page_hint;
  };

  // Returns nullopt if `bytes` is malformed.
  static std::optional<BlockDirectory> Decode(std::string_view bytes, const SegmentIndex& index,
                                              const BlockEntry& block);
  std::string Encode() const;

  // The pages cover the block's rows in order, and are adjacent. A system column or an integer
  // column has one.
  std::span<const PageEntry> GetPages(uint32_t column) const {
    return {pages.data() + columns[column].first_page, columns[column].page_count};
  }

  // Of all its pages, without a checksum.
  ByteRange GetColumnRange(uint32_t column) const {
    const uint64_t offset = GetPages(column).front().bytes.offset;
    return {offset, static_cast<uint32_t>(GetPages(column).back().bytes.GetEnd() - offset)};
  }
  const CacheHint* FindPageHint(uint32_t column) const {
    return columns[column].page_count == 1 ? &columns[column].page_hint : nullptr;
  }

  size_t GetAllocatedBytes() const {
    return sizeof(*this) + columns.capacity() * sizeof(Column) +
           pages.capacity() * sizeof(PageEntry);
  }

  std::vector<Column> columns;
  std::vector<PageEntry> pages;
};

}  // namespace nyala::storage
