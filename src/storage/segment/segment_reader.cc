#include "storage/segment/segment_reader.h"

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"
#include "storage/encoding/page_encoding.h"
#include "storage/storage_options.h"

namespace nyala::storage {
namespace {

// Reading this much costs about as much as a second system call, so such a segment is read whole.
constexpr uint64_t kSmallSegmentBytes = 16 * kKiB;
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

absl::Status SegmentReader::ReadExtent(uint64_t offset, std::span<char> target, CacheMode mode) {
  if (read_budget_bytes_ != nullptr) {
    const uint64_t cost_bytes = target.size() + kRequestCostBytes;
    if (cost_bytes > *read_budget_bytes_) return absl::ResourceExhaustedError("read budget spent");
    *read_budget_bytes_ -= cost_bytes;
  }
  return segment_->extent->Read(offset, target, mode);
}

absl::Status SegmentReader::VerifyBytes(const ByteRange& range, std::string_view bytes) const {
  if (ComputeChecksum(bytes) == range.checksum) return absl::OkStatus();
  return MakeDataLossError("segment checksum mismatch", range.offset);
}

absl::Status SegmentReader::HoldChunk(const ChunkEntry& entry, bool is_result_cached) {
  if (!held_chunks_.empty() && held_chunks_[0].entry->stripe_index != entry.stripe_index) {
    held_chunks_.clear();
  }
  for (const HeldChunk& held : held_chunks_) {
    if (held.entry != &entry) continue;
    last_chunk_ = held.chunk;
    return absl::OkStatus();
  }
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
                      ? caches_->pages.Insert(key, std::move(chunk), &entry.hint)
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
  return caches_->metadata.Insert(cache_keys().GetRangeKey(block.directory), std::move(directory),
                                  &block.directory_hint);
}

bool SegmentReader::IsInCachedChunk(const ByteRange& range) const {
  const ChunkEntry* entry = index_->FindChunk(range);
  return entry != nullptr && entry->hint.GetEntry() != nullptr;
}

absl::StatusOr<std::shared_ptr<const KeyFilter>> SegmentReader::GetKeyFilter(
    const BlockEntry& block) {
  if (block.filter.size == 0) return MakeDataLossError("missing key filter", block.filter.offset);
  const CacheKey key = cache_keys().GetRangeKey(block.filter);
  if (auto cached = caches_->metadata.Find<KeyFilter>(key)) return cached;
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(block.filter));
  return caches_->metadata.Insert(key, KeyFilter(bytes));
}

absl::Status SegmentReader::AppendPage(uint32_t column, const PageEntry& page, ColumnVector& output,
                                       bool is_result_cached) {
  NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, ReadVerified(page.bytes, is_result_cached));
  if (!AppendDecodedPage(bytes, page.row_count, output) ||
      (column == kKeyColumn && output.has_dictionary)) {
    return MakeDataLossError("malformed page", page.bytes.offset);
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
  return caches_->pages.Insert(key, std::move(vector), hint);
}

absl::StatusOr<SegmentReader::PageRef> SegmentReader::GetSystemPage(const BlockEntry& block,
                                                                    SystemColumn column) {
  NYALA_ASSIGN_OR_RETURN(const auto directory, GetDirectory(block));
  return GetSystemPage(*directory, column);
}

absl::Status SegmentReader::AppendFingerprints(const BlockEntry& block, uint32_t first_row,
                                               uint32_t end_row, PodBuffer<Fingerprint>& output) {
  if (block.fingerprints.size != 0) {
    const CacheKey key = cache_keys().GetRangeKey(block.fingerprints);
    const auto cached =
        IsInCachedChunk(block.fingerprints) ? nullptr : caches_->pages.Find<BlockFingerprints>(key);
    NYALA_ASSIGN_OR_RETURN(const std::string_view bytes,
                           cached ? AsStringView(cached->bytes) : ReadVerified(block.fingerprints));
    if (!cached && !IsInCachedChunk(block.fingerprints)) {
      BlockFingerprints copy;
      copy.bytes.AppendAll(bytes);
      caches_->pages.Insert(key, std::move(copy));
    }
    std::memcpy(output.Extend(end_row - first_row), bytes.data() + first_row * sizeof(Fingerprint),
                (end_row - first_row) * sizeof(Fingerprint));
    return absl::OkStatus();
  }
  NYALA_ASSIGN_OR_RETURN(const auto keys, GetSystemPage(block, kKeyColumn));
  for (size_t row = first_row; row < end_row; ++row) {
    output.Append(GetFingerprint(HashKey(keys->GetEntry(row))));
  }
  return absl::OkStatus();
}

absl::Status SegmentReader::ReadPage(uint32_t column, const PageEntry& page, ColumnVector& output) {
  output.Clear();
  output.is_integer = index_->columns[column].is_integer;
  return AppendPage(column, page, output);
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
