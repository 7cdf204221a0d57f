#include "storage/segment/segment_index.h"

#include <algorithm>

#include "base/coding.h"
#include "storage/encoding/integer_encoding.h"
#include "storage/segment/fingerprint_index.h"

namespace nyala::storage {
namespace {

void AppendByteRange(const ByteRange& range, std::string& output) {
  AppendVarint(output, range.size);
  AppendFixed(output, range.checksum);
}

// Reads a range that starts at `offset`, and advances `offset` past it.
ByteRange ReadByteRange(ByteReader& reader, uint64_t& offset) {
  ByteRange range{.offset = offset, .size = static_cast<uint32_t>(reader.ReadVarint())};
  range.checksum = reader.ReadFixed<uint64_t>();
  offset += range.size;
  return range;
}

// In format version 1 the block starts at `offset`.
BlockEntry ReadBlockEntry(ByteReader& reader, uint64_t format_version, uint64_t offset) {
  BlockEntry block;
  block.first_key = reader.ReadLengthPrefixed();
  block.last_key = reader.ReadLengthPrefixed();
  block.row_count = reader.ReadVarint();
  block.has_tombstones = reader.ReadVarint() != 0;
  block.min_timestamp = reader.ReadVarint();
  block.max_timestamp = block.min_timestamp + reader.ReadVarint();
  if (format_version == 1) {
    block.version_1_offset = offset;
    offset += static_cast<uint32_t>(reader.ReadVarint());
    block.filter = ReadByteRange(reader, offset);
    block.directory = ReadByteRange(reader, offset);
  } else {
    block.fingerprints = ReadPositionedRange(reader);
    block.filter = ReadPositionedRange(reader);
    block.directory = ReadPositionedRange(reader);
  }
  if (format_version >= SegmentIndex::kRowGroupsFormatVersion) {
    block.row_group_table_size = reader.ReadVarint();
    if (block.row_group_table_size != 0) {
      block.row_group_bytes = reader.ReadVarint();
      if (block.row_group_table_size >= block.filter.size) reader.MarkFailed();
    }
  }
  if ((block.fingerprints.size != 0 &&
       block.fingerprints.size != block.row_count * sizeof(Fingerprint)) ||
      block.row_count == 0 || block.row_count > kMaxSequenceLength || block.first_key.empty() ||
      block.first_key > block.last_key ||
      (block.filter.size - block.row_group_table_size) % sizeof(uint64_t) != 0 ||
      block.directory.size == 0) {
    reader.MarkFailed();
  }
  return block;
}

}  // namespace

void AppendPositionedRange(const ByteRange& range, std::string& output) {
  AppendVarint(output, range.offset);
  AppendByteRange(range, output);
}

ByteRange ReadPositionedRange(ByteReader& reader) {
  uint64_t offset = reader.ReadVarint();
  return ReadByteRange(reader, offset);
}

SegmentIndex::SegmentIndex() : columns(kSystemColumnCount, {.is_integer = true}) {
  columns[kKeyColumn].is_integer = false;
}

std::string SegmentIndex::Encode() const {
  std::string output;
  uint64_t version = truncated_key_size == 0 ? kFormatVersion : kTruncatedKeysFormatVersion;
  if (std::ranges::any_of(blocks, &BlockEntry::row_group_table_size)) {
    version = kRowGroupsFormatVersion;
  }
  AppendVarint(output, version);
  if (version >= kTruncatedKeysFormatVersion) AppendVarint(output, truncated_key_size);
  AppendVarint(output, columns.size() - kSystemColumnCount);
  for (const StoredColumn& column : std::span(columns).subspan(kSystemColumnCount)) {
    AppendVarint(output, column.id, column.is_integer);
    column.range.AppendTo(output);
  }
  AppendVarint(output, blocks.size());
  for (const BlockEntry& block : blocks) {
    AppendLengthPrefixed(output, block.first_key);
    AppendLengthPrefixed(output, block.last_key);
    AppendVarint(output, block.row_count, block.has_tombstones, block.min_timestamp,
                 block.max_timestamp - block.min_timestamp);
    AppendPositionedRange(block.fingerprints, output);
    AppendPositionedRange(block.filter, output);
    AppendPositionedRange(block.directory, output);
    if (version >= kRowGroupsFormatVersion) AppendVarint(output, block.row_group_table_size);
    if (block.row_group_table_size != 0) AppendVarint(output, block.row_group_bytes);
  }
  AppendVarint(output, chunks.size());
  for (const ChunkEntry& chunk : chunks) {
    AppendPositionedRange(chunk.bytes, output);
    AppendVarint(output, chunk.stripe_index);
  }
  return output;
}

std::optional<SegmentIndex> SegmentIndex::Decode(std::string_view bytes, uint64_t data_size) {
  ByteReader reader(bytes);
  SegmentIndex index;
  index.format_version = reader.ReadVarint();
  if (index.format_version == 0 || index.format_version > kRowGroupsFormatVersion) {
    return std::nullopt;
  }
  if (index.format_version >= kTruncatedKeysFormatVersion) {
    index.truncated_key_size = reader.ReadVarint();
  }
  const size_t column_count = kSystemColumnCount + reader.ReadCount();
  index.columns.reserve(column_count);
  while (index.columns.size() < column_count && reader.ok()) {
    StoredColumn column{.id = static_cast<schema::ColumnId>(reader.ReadVarint())};
    column.is_integer = reader.ReadVarint() != 0;
    column.range = ValueRange::Read(reader);
    if (column.id <= index.columns.back().id) return std::nullopt;
    index.columns.push_back(column);
  }
  const size_t block_count = reader.ReadCount();
  index.blocks.reserve(block_count);
  uint64_t offset = 0;
  while (index.blocks.size() < block_count && reader.ok()) {
    BlockEntry block = ReadBlockEntry(reader, index.format_version, offset);
    offset = block.directory.GetEnd();
    std::string_view previous_key;
    if (!index.blocks.empty()) previous_key = index.blocks.back().last_key;
    if (index.IsKeyTruncated(previous_key)) {
      previous_key = previous_key.substr(0, index.truncated_key_size);
    }
    if (block.first_key < previous_key) return std::nullopt;
    index.blocks.push_back(std::move(block));
  }
  if (index.format_version > 1) index.chunks.resize(reader.ReadCount());
  uint64_t chunk_end = 0;
  for (ChunkEntry& chunk : index.chunks) {
    chunk.bytes = ReadPositionedRange(reader);
    chunk.stripe_index = reader.ReadVarint();
    if (chunk.bytes.offset < chunk_end || !chunk.bytes.EndsAtOrBefore(data_size))
      return std::nullopt;
    chunk_end = chunk.bytes.GetEnd();
  }
  if (!reader.ok() || !reader.empty() || offset != data_size) return std::nullopt;
  return index;
}

std::optional<uint32_t> SegmentIndex::FindColumn(schema::ColumnId id) const {
  // The position follows from the ID until a column is dropped.
  const size_t position = size_t{id} + kSystemColumnCount - 1;
  if (position < columns.size() && columns[position].id == id) return position;
  const auto found = std::ranges::lower_bound(columns, id, {}, &StoredColumn::id);
  if (found == columns.end() || found->id != id) return std::nullopt;
  return found - columns.begin();
}

const ChunkEntry* SegmentIndex::FindChunk(const ByteRange& range) const {
  const auto found = std::ranges::partition_point(
      chunks, [&](const ChunkEntry& chunk) { return !range.EndsAtOrBefore(chunk.bytes.GetEnd()); });
  return found != chunks.end() && found->bytes.offset <= range.offset ? &*found : nullptr;
}

size_t SegmentIndex::GetAllocatedBytes() const {
  size_t bytes = sizeof(*this) + columns.capacity() * sizeof(StoredColumn) +
                 chunks.capacity() * sizeof(ChunkEntry);
  for (const BlockEntry& block : blocks) {
    bytes += sizeof(block) + block.first_key.capacity() + block.last_key.capacity();
  }
  return bytes;
}

std::string BlockDirectory::Encode() const {
  std::string output;
  AppendVarint(output, pages.size());
  for (uint32_t column = 0; column < columns.size(); ++column) {
    if (column >= kSystemColumnCount) columns[column].range.AppendTo(output);
    AppendVarint(output, GetPages(column)[0].bytes.offset);
    for (const PageEntry& page : GetPages(column)) {
      AppendVarint(output, page.row_count);
      AppendByteRange(page.bytes, output);
    }
  }
  return output;
}

std::optional<BlockDirectory> BlockDirectory::Decode(std::string_view bytes,
                                                     const SegmentIndex& index,
                                                     const BlockEntry& block) {
  ByteReader reader(bytes);
  BlockDirectory directory;
  directory.pages.reserve(reader.ReadCount());
  directory.columns.resize(index.columns.size());
  uint64_t offset = block.version_1_offset;
  for (uint32_t position = 0; position < index.columns.size(); ++position) {
    Column& column = directory.columns[position];
    if (position >= kSystemColumnCount) column.range = ValueRange::Read(reader);
    if (index.format_version > 1) offset = reader.ReadVarint();
    column.first_page = directory.pages.size();
    for (uint32_t row = 0; row < block.row_count; ++column.page_count) {
      const uint64_t row_count = reader.ReadVarint();
      const ByteRange range = ReadByteRange(reader, offset);
      if (row_count == 0 || row_count > block.row_count - row || range.size == 0)
        return std::nullopt;
      directory.pages.push_back({range, row, static_cast<uint32_t>(row_count)});
      row += row_count;
    }
    const bool has_one_page = position < kSystemColumnCount || index.columns[position].is_integer;
    if (has_one_page && column.page_count != 1) return std::nullopt;
  }
  if (!reader.ok() || !reader.empty()) return std::nullopt;
  return directory;
}

}  // namespace nyala::storage
