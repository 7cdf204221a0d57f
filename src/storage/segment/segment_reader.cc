#include "storage/segment/segment_reader.h"

#include <algorithm>
#include <cstdlib>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"
#include "storage/encoding/page_encoding.h"
#include "storage/storage_options.h"

namespace nyala::storage {
namespace {

// A device request costs about as much CPU time as reading and verifying this much more.
constexpr uint64_t kRequestCostBytes = 64 * kKiB;
// A smaller chunk may have several columns, of which a reader caches only those that it uses.
constexpr uint64_t kMinSingleColumnChunkBytes = SegmentOptions().shared_chunk_bytes + 1;
// Bounds the error of an estimate from a page that holds one long string.
constexpr size_t kMaxReservedBytes = 2 * kMiB;
// The kernel's read-ahead caches a file in large units, which are twice as fast to copy. Near the
// end of a segment it would load other tablets' extents. See journal/decisions/scan-copies.md.
constexpr uint64_t kMinSequentialBytes = 2 * kMiB;

const PodBuffer<char>& GetLargestArray(const ColumnVector& vector) {
  return vector.codes.empty() ? vector.bytes : vector.codes;
}

}  // namespace

absl::Status SegmentReader::MakeDataLossError(const char* problem, uint64_t offset) const {
  const ExtentLocation& location = segment_->extent->location();
  return absl::DataLossError(absl::StrFormat("%s at offset %d of extent file %016x", problem,
                                             location.offset + offset, location.file_id));
}

SegmentReader SegmentReader::CreateForSinglePass(const Segment& segment, SegmentCaches& caches) {
  SegmentReader reader(segment, caches);
  reader.cache_mode_ = GetSinglePassCacheMode(*segment.extent);
  reader.reads_chunks_ = true;
  reader.uses_caches_ = false;
  return reader;
}

absl::Status SegmentReader::PreloadSegment() {
  auto bytes = std::make_shared<PodBuffer<char>>(segment_->GetSize());
  NYALA_RETURN_IF_ERROR(ReadExtent(0, *bytes, cache_mode_));
  preloaded_bytes_ = std::move(bytes);
  return absl::OkStatus();
}

absl::Status SegmentReader::ReadExtent(uint64_t offset, std::span<char> target, CacheMode mode) {
  if (preloaded_bytes_ && offset <= preloaded_bytes_->size() &&
      target.size() <= preloaded_bytes_->size() - offset) {
    std::copy_n(preloaded_bytes_->data() + offset, target.size(), target.data());
    return absl::OkStatus();
  }
  if (read_budget_bytes_ != nullptr) {
    const uint64_t cost_bytes = target.size() + kRequestCostBytes;
    if (cost_bytes > *read_budget_bytes_) return absl::ResourceExhaustedError("read budget spent");
    *read_budget_bytes_ -= cost_bytes;
  }
  ++disk_read_count_;
  return segment_->extent->Read(offset, target, mode);
}

absl::Status SegmentReader::VerifyBytes(const ByteRange& range, std::string_view bytes) const {
  if (ComputeChecksum(bytes) == range.checksum) return absl::OkStatus();
  return MakeDataLossError("segment checksum mismatch", range.offset);
}

absl::Status SegmentReader::HoldChunk(const ChunkEntry& entry, bool is_result_cached) {
  for (const HeldChunk& held : held_chunks_) {
    if (held.entry != &entry) continue;
    last_chunk_ = held.chunk;
    return absl::OkStatus();
  }
  // A join returns to the previous stripe, and a single pass does not.
  const auto is_released = [&](const HeldChunk& held) {
    const int64_t distance = int64_t{held.entry->stripe_index} - entry.stripe_index;
    return std::abs(distance) > (uses_caches_ ? 1 : 0);
  };
  held_chunks_.erase(std::remove_if(held_chunks_.begin(), held_chunks_.end(), is_released),
                     held_chunks_.end());
  const CacheKey key = cache_keys().GetChunkKey(entry);
  last_chunk_ = uses_caches_ ? caches_->pages.Find<Chunk>(key, &entry.hint) : nullptr;
  if (!last_chunk_) {
    const bool has_one_column = entry.bytes.size >= kMinSingleColumnChunkBytes;
    if (!reads_chunks_ || (is_result_cached && !has_one_column)) return absl::OkStatus();
    Chunk chunk{PodBuffer<char>(entry.bytes.size)};
    absl::Status status = ReadExtent(entry.bytes.offset, chunk.bytes, cache_mode_);
    if (status.ok()) status = VerifyBytes(entry.bytes, AsStringView(chunk.bytes));
    if (tolerates_damaged_chunks_ && absl::IsDataLoss(status)) {
      held_chunks_.push_back({&entry, nullptr});
      return absl::OkStatus();
    }
    NYALA_RETURN_IF_ERROR(status);
    last_chunk_ = uses_caches_ && has_one_column && !is_result_cached
                      ? CacheObject(caches_->pages, key, std::move(chunk), &entry.hint)
                      : std::make_shared<const Chunk>(std::move(chunk));
  }
  held_chunks_.push_back({&entry, last_chunk_});
  return absl::OkStatus();
}

SharedBuffer SegmentReader::ShareBytes(std::string_view bytes) {
  if (last_chunk_) return {last_chunk_, bytes};
  is_buffer_shared_ = true;
  return {buffer_, bytes};
}

absl::StatusOr<std::string_view> SegmentReader::ReadVerified(const ByteRange& range,
                                                             bool is_result_cached) {
  if (!range.EndsAtOrBefore(segment_->GetSize())) {
    return MakeDataLossError("range past the end of the segment", 0);
  }
  if (const ChunkEntry* entry = index_ ? index_->FindChunk(range) : nullptr) {
    NYALA_RETURN_IF_ERROR(HoldChunk(*entry, is_result_cached));
    if (last_chunk_) {
      return AsStringView(last_chunk_->bytes)
          .substr(range.offset - entry->bytes.offset, range.size);
    }
  }
  last_chunk_.reset();
  if (!buffer_ || range.offset < buffer_offset_ ||
      range.GetEnd() > buffer_offset_ + buffer_->size()) {
    uint64_t end = range.GetEnd();
    uint64_t begin = range.offset;
    CacheMode cache_mode = cache_mode_;
    if (segment_->GetSize() <= kSmallSegmentBytes) {
      begin = 0;
      end = segment_->GetSize();
    } else if (range.offset >= read_ahead_begin_ && end <= read_ahead_end_) {
      end = read_ahead_end_;
      if (!uses_caches_) begin = read_ahead_begin_;  // A single pass may start with the last page.
      if (is_read_ahead_sequential_ && end + kMinSequentialBytes <= segment_->GetSize()) {
        // Linux reads ahead only for a read that continues the previous one.
        cache_mode = CacheMode::kSequential;
        char first_byte = 0;
        NYALA_RETURN_IF_ERROR(ReadExtent(range.offset, {&first_byte, 1}, cache_mode));
      }
    }
    if (!buffer_ || std::exchange(is_buffer_shared_, false))
      buffer_ = std::make_shared<PodBuffer<char>>();
    buffer_offset_ = begin;
    buffer_->Clear();
    buffer_->Resize(end - buffer_offset_);
    if (absl::Status status = ReadExtent(buffer_offset_, *buffer_, cache_mode); !status.ok()) {
      buffer_->Clear();
      return status;
    }
  }
  const std::string_view bytes(buffer_->data() + (range.offset - buffer_offset_), range.size);
  NYALA_RETURN_IF_ERROR(VerifyBytes(range, bytes));
  return bytes;
}

absl::Status SegmentReader::LoadIndex() {
  if (index_) return absl::OkStatus();
  const SegmentSummary& summary = segment_->summary;
  const CacheKey key = cache_keys().GetIndexKey();
  if (uses_caches_) index_ = caches_->metadata.Find<SegmentIndex>(key, &segment_->index_hint);
  if (index_) {
    segment_->index_hint.RecordArray(index_->GetFirstBlock());
    PrefetchBytes(index_->columns.data(), index_->columns.size() * sizeof(StoredColumn));
    PrefetchBytes(index_->blocks.data(), sizeof(BlockEntry));
    PrefetchBytes(index_->chunks.data(), index_->chunks.size() * sizeof(ChunkEntry));
    return absl::OkStatus();
  }
  const ByteRange range{segment_->GetSize() - summary.index_size, summary.index_size,
                        summary.index_checksum};
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(range));
  std::optional<SegmentIndex> index = SegmentIndex::Decode(bytes, range.offset);
  if (!index) return MakeDataLossError("malformed segment index", range.offset);
  index_ = caches_->metadata.Insert(key, *std::move(index));
  return absl::OkStatus();
}

absl::StatusOr<std::optional<uint32_t>> SegmentReader::FindColumn(
    const schema::Column& column) const {
  const std::optional<uint32_t> position = index_->FindColumn(column.id);
  if (position && index_->columns[*position].is_integer != IsStoredAsInteger(column.type)) {
    return MakeDataLossError("column of the wrong type in the segment", 0);
  }
  return position;
}

absl::StatusOr<BlockDirectory> SegmentReader::ReadDirectory(const BlockEntry& block) {
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(block.directory));
  std::optional<BlockDirectory> directory = BlockDirectory::Decode(bytes, *index_, block);
  if (!directory) return MakeDataLossError("malformed block directory", block.directory.offset);
  return *std::move(directory);
}

SegmentReader::DirectoryRef SegmentReader::FindCachedDirectory(const BlockEntry& block) const {
  DirectoryRef directory = caches_->metadata.Find<BlockDirectory>(
      cache_keys().GetRangeKey(block.directory), &block.directory_hint);
  if (!directory) return nullptr;
  const size_t column_count = directory->columns.size();
  block.directory_hint.RecordArray(directory->columns);
  PrefetchBytes(directory->columns.data(), column_count * sizeof(BlockDirectory::Column));
  PrefetchBytes(directory->pages.data(), column_count * sizeof(PageEntry));
  return directory;
}

absl::StatusOr<SegmentReader::DirectoryRef> SegmentReader::GetDirectory(const BlockEntry& block) {
  if (DirectoryRef cached = FindCachedDirectory(block)) return cached;
  NYALA_ASSIGN_OR_RETURN(BlockDirectory directory, ReadDirectory(block));
  return CacheObject(caches_->metadata, cache_keys().GetRangeKey(block.directory),
                     std::move(directory), &block.directory_hint);
}

bool SegmentReader::IsInCachedChunk(const ByteRange& range) const {
  const ChunkEntry* entry = index_->FindChunk(range);
  return entry != nullptr && entry->hint.GetEntry() != nullptr;
}

bool SegmentReader::NeedsDiskRead(const ByteRange& range) const {
  const bool is_buffered = buffer_ && range.offset >= buffer_offset_ &&
                           range.EndsAtOrBefore(buffer_offset_ + buffer_->size());
  return !is_buffered && range.EndsAtOrBefore(segment_->GetSize()) && !IsInCachedChunk(range);
}

SegmentReader::KeyFilterRef SegmentReader::FindCachedKeyFilter(const BlockEntry& block) const {
  return caches_->pages.Find<KeyFilter>(cache_keys().GetFilterKey(block));
}

absl::StatusOr<SegmentReader::KeyFilterRef> SegmentReader::LoadKeyFilter(const BlockEntry& block,
                                                                         bool keeps_words) {
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(block.filter));
  const size_t table_offset = bytes.size() - block.row_group_table_size;
  return caches_->pages.Insert(
      cache_keys().GetFilterKey(block),
      KeyFilter(bytes.substr(0, keeps_words ? table_offset : 0), bytes.substr(table_offset)));
}

void SegmentReader::ComputeKeyFilter(const BlockEntry& block, const ColumnVector& keys) const {
  caches_->pages.Insert(cache_keys().GetFilterKey(block), KeyFilter(HashKeys(keys)));
}

absl::Status SegmentReader::AppendPage(uint32_t column, const PageEntry& page, ColumnVector& output,
                                       bool is_result_cached) {
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(page.bytes, is_result_cached));
  if (const auto slice = DecodeKeySlicePage(bytes); slice && column >= kSystemColumnCount) {
    return AppendKeySlice(*slice, page, output);
  }
  if (!AppendDecodedPage(bytes, page.row_count, output) ||
      (column == kKeyColumn && output.has_dictionary)) {
    return MakeDataLossError("malformed page", page.bytes.offset);
  }
  return absl::OkStatus();
}

absl::Status SegmentReader::AppendKeySlice(const KeySlice& slice, const PageEntry& page,
                                           ColumnVector& output) {
  const auto make_error = [&] {
    return MakeDataLossError("malformed key slice", page.bytes.offset);
  };
  if (slice.block_index >= index_->blocks.size()) return make_error();
  const BlockEntry& block = index_->blocks[slice.block_index];
  DirectoryRef directory = uses_caches_ ? FindCachedDirectory(block) : nullptr;
  if (!directory) {
    NYALA_ASSIGN_OR_RETURN(BlockDirectory uncached, ReadDirectory(block));
    directory = std::make_shared<const BlockDirectory>(std::move(uncached));
  }
  const PageEntry& key_page = directory->GetPages(kKeyColumn)[0];
  const PageRef cached_keys = uses_caches_ ? FindCachedPage(key_page, nullptr) : nullptr;
  ColumnVector keys(false);
  if (!cached_keys) NYALA_RETURN_IF_ERROR(AppendPage(kKeyColumn, key_page, keys));
  if (block.row_count != page.row_count ||
      !AppendSlicedKeys(slice, cached_keys ? *cached_keys : keys, output)) {
    return make_error();
  }
  return absl::OkStatus();
}

absl::StatusOr<SegmentReader::PageRef> SegmentReader::GetPage(uint32_t column,
                                                              const PageEntry& page,
                                                              const CacheHint* hint) {
  const CacheKey key = cache_keys().GetRangeKey(page.bytes);
  if (auto cached = caches_->pages.Find<ColumnVector>(key, hint)) {
    if (hint != nullptr) hint->RecordArray(GetLargestArray(*cached));
    return cached;
  }
  ColumnVector vector(index_->columns[column].is_integer);
  // A system column is cached by its first scan, which needs the rest of its chunk too.
  NYALA_RETURN_IF_ERROR(AppendPage(column, page, vector, column >= kSystemColumnCount));
  column < kSystemColumnCount ? vector.NarrowCodes() : vector.NarrowCodesOrFractions();
  if (hint != nullptr) hint->RecordArray(GetLargestArray(vector));
  return CacheObject(caches_->pages, key, std::move(vector), hint);
}

absl::StatusOr<SegmentReader::PageRef> SegmentReader::GetSystemPage(const BlockEntry& block,
                                                                    SystemColumn column) {
  NYALA_ASSIGN_OR_RETURN(const auto directory, GetDirectory(block));
  return GetSystemPage(*directory, column);
}

absl::Status SegmentReader::AppendFingerprints(
    const BlockEntry& block, uint32_t first_row, uint32_t end_row,
    absl::FunctionRef<absl::StatusOr<const ColumnVector*>()> load_keys,
    PodBuffer<Fingerprint>& output) {
  const auto append_rows = [&](std::string_view bytes) {
    std::memcpy(output.Extend(end_row - first_row), bytes.data() + first_row * sizeof(Fingerprint),
                (end_row - first_row) * sizeof(Fingerprint));
    return absl::OkStatus();
  };
  const bool is_stored = block.fingerprints.size != 0;
  const CacheKey key = cache_keys().GetFingerprintsKey(block);
  if (!is_stored || !IsInCachedChunk(block.fingerprints)) {
    const auto cached = caches_->pages.Find<BlockFingerprints>(key);
    if (cached) return append_rows(AsStringView(cached->bytes));
  }
  BlockFingerprints fingerprints;
  if (is_stored) {
    NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(block.fingerprints));
    if (IsInCachedChunk(block.fingerprints)) return append_rows(bytes);
    fingerprints.bytes.AppendAll(bytes);
  } else {
    NYALA_ASSIGN_OR_RETURN(const ColumnVector* keys, load_keys());
    if (end_row - first_row < block.row_count) {
      for (size_t row = first_row; row < end_row; ++row) {
        output.Append(GetFingerprint(HashKey(keys->GetEntry(row))));
      }
      return absl::OkStatus();
    }
    EncodeFingerprints(HashKeys(*keys), fingerprints.bytes);
  }
  return append_rows(
      AsStringView(CacheObject(caches_->pages, key, std::move(fingerprints))->bytes));
}

absl::Status SegmentReader::ReadPage(uint32_t column, const PageEntry& page, ColumnVector& output) {
  output.Clear();
  output.is_integer = index_->columns[column].is_integer;
  return AppendPage(column, page, output);
}

absl::Status SegmentReader::DecodePage(uint32_t column, const PageEntry& page,
                                       std::string_view bytes, ColumnVector& output) const {
  output.Clear();
  output.is_integer = index_->columns[column].is_integer;
  if (AppendDecodedPage(bytes, page.row_count, output)) return absl::OkStatus();
  return MakeDataLossError("malformed page", page.bytes.offset);
}

absl::Status SegmentReader::ReadColumn(const BlockDirectory& directory, uint32_t column,
                                       ColumnVector& output) {
  output.Clear();
  output.is_integer = index_->columns[column].is_integer;
  const std::span<const PageEntry> pages = directory.GetPages(column);
  for (const PageEntry& page : pages) {
    NYALA_RETURN_IF_ERROR(AppendPage(column, page, output));
    // String pages have similar sizes. Doubling would copy every byte again, and waste up to half.
    if (&page == pages.data() && pages.size() > 1) {
      output.bytes.Reserve(std::min(output.bytes.size() * (pages.size() + 1), kMaxReservedBytes));
    }
  }
  return absl::OkStatus();
}

absl::Status SegmentReader::ReadColumnRows(const BlockDirectory& directory, uint32_t column,
                                           std::span<const uint32_t> rows, ColumnVector& output) {
  output.Clear();
  output.is_integer = index_->columns[column].is_integer;
  for (const PageEntry& page : directory.GetPages(column)) {
    const auto row = std::ranges::lower_bound(rows, page.first_row);
    if (row != rows.end() && *row < page.first_row + page.row_count) {
      NYALA_RETURN_IF_ERROR(AppendPage(column, page, output));
    } else {
      for (uint32_t count = 0; count < page.row_count; ++count) output.AppendString("");
    }
  }
  return absl::OkStatus();
}

void PrefetchIndexes(std::span<const SegmentRef> segments) {
  for (const SegmentRef& segment : segments) {
    PrefetchBytes(segment.get(), sizeof(Segment));
    segment->index_hint.PrefetchObject();
    segment->index_hint.PrefetchArray();
  }
}

}  // namespace nyala::storage
