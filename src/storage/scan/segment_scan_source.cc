#include "storage/scan/segment_scan_source.h"

#include <algorithm>

#include "base/check.h"
#include "base/cpu_dispatch.h"
#include "storage/encoding/page_encoding.h"

namespace nyala::storage {
namespace {

// A scan of fewer blocks of a larger segment reads single pages instead of chunks.
constexpr size_t kMinChunkedBlockCount = 4;

bool HasSelectedRow(std::span<const uint8_t> mask) {
  return std::memchr(mask.data(), 1, mask.size()) != nullptr;
}

// Keeps the rows whose integer, as an unsigned number, is at most `limit`.
NYALA_VECTORIZED void KeepRowsAtMost(const ColumnVector& vector, uint64_t limit,
                                     uint8_t* __restrict mask) {
  vector.VisitCodes([=, base = vector.base, count = size_t{vector.row_count}](const auto* codes) {
    for (size_t row = 0; row < count; ++row) mask[row] &= base + codes[row] <= limit ? 1 : 0;
  });
}

// The decoders read past the end of a page.
SharedBuffer CopyWithPadding(std::string_view bytes) {
  const auto copy = std::make_shared<PodBuffer<char>>();
  copy->AppendAll(bytes);
  return {copy, AsStringView(*copy)};
}

// Caching a decoded page costs several times as much as decoding it from a cached chunk. Pages wait
// for different numbers of scans in this range, so that no scan pays for all of them.
constexpr uint8_t kMinScansBeforeCaching = 3;
constexpr uint8_t kMaxScansBeforeCaching = 18;

uint8_t GetScanCount(const BlockDirectory::Column& column) {
  return std::atomic_ref(column.scan_count).load(std::memory_order_relaxed);
}

// Counts a scan of the column, and starts to load it if `is_read_likely`.
void PrepareColumn(const BlockDirectory::Column& column, bool is_read_likely) {
  if (is_read_likely) {
    column.page_hint.PrefetchObject();
    column.page_hint.PrefetchLargeArray();
  }
  if (const uint8_t count = GetScanCount(column); count <= kMaxScansBeforeCaching) {
    std::atomic_ref(column.scan_count).store(count + 1, std::memory_order_relaxed);
  }
}

bool IsDecodedPageWorthCaching(const BlockDirectory::Column& column, const PageEntry& page) {
  return GetScanCount(column) >
         kMinScansBeforeCaching +
             page.bytes.checksum % (kMaxScansBeforeCaching - kMinScansBeforeCaching + 1);
}

// True for strings that are compressed well or cut from the keys. The next scan caches those.
bool IsCostlyToDecode(const PageEntry& page, const ColumnVector& decoded) {
  return !decoded.has_dictionary && decoded.bytes.size() > size_t{2} * page.bytes.size;
}

// A block may store a long default once, as the first entry of a dictionary. The block's size then
// does not bound the copies.
size_t CountSharedDefaultBytes(const ColumnVector& vector, RowSelection selection) {
  if (!vector.has_dictionary || vector.GetEntry(0).size() < kMinSharedDefaultBytes) return 0;
  return vector.GetEntry(0).size() * std::ranges::count_if(selection.rows, [&](uint32_t row) {
           return vector.GetInteger(row - selection.first_row) == 0;
         });
}

void PrefetchBlockMetadata(const BlockEntry& block) {
  for (const CacheHint* hint : {&block.directory_hint, &block.marks_hint}) {
    hint->PrefetchObject();
    hint->PrefetchArray();
  }
  __builtin_prefetch(block.first_key.data());
  __builtin_prefetch(block.last_key.data());
}

}  // namespace

absl::Status SegmentScanSource::Open(std::string_view end_key) {
  NYALA_RETURN_IF_ERROR(reader_.LoadIndex());
  const SegmentIndex& index = reader_.index();
  NYALA_ASSIGN_OR_RETURN(const size_t first_block, FindBlock(reader_, context_.start_key));
  size_t end_block = index.blocks.size();
  if (!end_key.empty()) {
    NYALA_ASSIGN_OR_RETURN(const size_t last_block, FindBlock(reader_, end_key));
    end_block = last_block + 1;
  }
  if (end_block - first_block >= std::min(kMinChunkedBlockCount, index.blocks.size())) {
    reader_.EnableChunkReads();
  }
  for (const ColumnFilter& filter : context_.filters) {
    NYALA_ASSIGN_OR_RETURN(const std::optional<uint32_t> column,
                           reader_.FindColumn(filter.column()));
    if (!column) {
      if (!filter.MatchesDefault()) return absl::OkStatus();
      continue;
    }
    const RangeMatch match = filter.MatchRange(index.columns[*column].range);
    if (match == RangeMatch::kNoRows) return absl::OkStatus();
    if (match == RangeMatch::kSomeRows) filters_.push_back({&filter, *column});
  }
  for (const schema::Column* column : context_.projection) {
    NYALA_ASSIGN_OR_RETURN(projected_columns_.emplace_back(), reader_.FindColumn(*column));
  }
  blocks_ = std::span(index.blocks).subspan(first_block);
  if (!blocks_.empty()) PrefetchBlockMetadata(blocks_.front());
  PrefetchNextBlocks();
  return LoadNextBounds();
}

absl::Status SegmentScanSource::LoadNextBounds() {
  if (blocks_.empty()) return absl::OkStatus();
  NYALA_ASSIGN_OR_RETURN(next_bounds_, GetKeyBounds(reader_, blocks_.front()));
  return absl::OkStatus();
}

bool SegmentScanSource::IsCountOnly() const {
  return filters_.empty() && projected_columns_.empty() && context_.change_start == 0 &&
         !is_history() && !context_.sink.NeedsKeys();
}

bool SegmentScanSource::MaySelectRows(const BlockEntry& block) const {
  if (context_.selects_only_tombstones && !block.has_tombstones) return false;
  return context_.MaySelectRows(block.min_timestamp, block.max_timestamp) &&
         (!is_history() || context_.selects_every_change ||
          block.max_timestamp > context_.timestamp);
}

SegmentScanSource::BlockPlan SegmentScanSource::PlanBlock(
    SegmentReader::DirectoryRef directory) const {
  BlockPlan plan{std::move(directory)};
  const std::span<const BlockDirectory::Column> columns = plan.directory->columns;
  for (const BoundFilter& bound : filters_) {
    const RangeMatch match = bound.filter->MatchRange(columns[bound.column].range);
    plan.may_match = match != RangeMatch::kNoRows;
    if (!plan.may_match) return plan;
    if (match == RangeMatch::kSomeRows) plan.undecided_filters.push_back(&bound);
  }
  for (const BoundFilter* bound : plan.undecided_filters)
    PrepareColumn(columns[bound->column], had_matches_ || bound == plan.undecided_filters[0]);
  for (const std::optional<uint32_t>& column : projected_columns_) {
    if (column && std::ranges::count(plan.undecided_filters, *column, &BoundFilter::column) == 0) {
      PrepareColumn(columns[*column], had_matches_);
    }
  }
  return plan;
}

// Each step reads what the previous call started to load for that block.
void SegmentScanSource::PrefetchNextBlocks() {
  if (blocks_.empty() || IsCountOnly()) return;
  if (blocks_.size() > 2) PrefetchBytes(&blocks_[2], sizeof(BlockEntry));
  if (blocks_.size() > 1) PrefetchBlockMetadata(blocks_[1]);
  if (!MaySelectRows(blocks_[0])) return;
  if (auto directory = reader_.FindCachedDirectory(blocks_[0])) {
    next_plan_ = PlanBlock(std::move(directory));
  }
}

absl::StatusOr<bool> SegmentScanSource::TryCountRows(const BlockEntry& block,
                                                     std::string_view end_key) {
  if (block.has_tombstones || block.max_timestamp > context_.timestamp ||
      bounds_.first_key < context_.start_key || (!end_key.empty() && bounds_.last_key >= end_key)) {
    return false;
  }
  NYALA_ASSIGN_OR_RETURN(const auto superseded,
                         vector_finder_.GetVector(segment_index_, block, context_.timestamp));
  const size_t row_count =
      block.row_count - (superseded ? superseded->CountRows(context_.timestamp) : 0);
  context_.examined_row_count += block.row_count;
  if (row_count != 0) context_.sink.AddRows(row_count);
  return true;
}

absl::Status SegmentScanSource::ScanBlock(std::string_view end_key) {
  const BlockEntry& block = blocks_.front();
  blocks_ = blocks_.subspan(1);
  bounds_ = std::exchange(next_bounds_, {});
  NYALA_RETURN_IF_ERROR(ScanRows(block, end_key));
  return LoadNextBounds();
}

absl::Status SegmentScanSource::ScanRows(const BlockEntry& block, std::string_view end_key) {
  BlockPlan plan = std::move(next_plan_);
  next_plan_.directory = nullptr;
  if (!MaySelectRows(block)) return absl::OkStatus();
  if (IsCountOnly()) {
    NYALA_ASSIGN_OR_RETURN(const bool is_counted, TryCountRows(block, end_key));
    if (is_counted) return absl::OkStatus();
  }
  if (!plan.directory) {
    NYALA_ASSIGN_OR_RETURN(auto directory, reader_.GetDirectory(block));
    plan = PlanBlock(std::move(directory));
  }
  if (end_key.empty() || bounds_.last_key < end_key) PrefetchNextBlocks();
  if (!plan.may_match) return absl::OkStatus();

  const SegmentReader::DirectoryRef& directory = plan.directory;
  context_.examined_row_count += block.row_count;
  scratch_page_ = nullptr;
  NYALA_RETURN_IF_ERROR(MaskKeyRange(block, *directory, end_key));
  for (const BoundFilter* bound : plan.undecided_filters) {
    NYALA_RETURN_IF_ERROR(MaskByFilter(*directory, *bound));
  }
  if (context_.change_start != 0) NYALA_RETURN_IF_ERROR(MaskUnchangedRows(*directory));
  had_matches_ = HasSelectedRow(context_.mask);
  if (!had_matches_) return absl::OkStatus();
  if (!context_.selects_every_change) NYALA_RETURN_IF_ERROR(MaskInvisibleRows(block, *directory));

  ListSelectedRows(context_.mask, 0, context_.selected_rows);
  return ProjectSelectedRows(*directory);
}

absl::Status SegmentScanSource::ProjectSelectedRows(const BlockDirectory& directory) {
  PodBuffer<uint32_t>& rows = context_.selected_rows;
  if (rows.empty()) return absl::OkStatus();
  for (size_t output_column = 0; output_column < projected_columns_.size(); ++output_column) {
    if (!context_.ApplySinkFilter(output_column, rows)) return absl::OkStatus();
    if (const std::optional<uint32_t> column = projected_columns_[output_column]) {
      NYALA_RETURN_IF_ERROR(ProjectColumn(directory, *column, output_column));
    } else {
      context_.AppendDefaultCells(output_column, rows.size());
    }
    if (context_.has_overflowed) return absl::OkStatus();
  }
  if (context_.sink.NeedsKeys()) {
    NYALA_RETURN_IF_ERROR(ProjectColumn(directory, kKeyColumn, projected_columns_.size()));
  }
  if (!context_.has_overflowed) context_.sink.AddRows(rows.size());
  return absl::OkStatus();
}

absl::Status SegmentScanSource::MaskKeyRange(const BlockEntry& block,
                                             const BlockDirectory& directory,
                                             std::string_view end_key) {
  PodBuffer<uint8_t>& mask = context_.mask;
  mask.Resize(block.row_count);
  std::ranges::fill(mask, 1);
  const bool cuts_start = bounds_.first_key < context_.start_key;
  const bool cuts_end = !end_key.empty() && bounds_.last_key >= end_key;
  if (!cuts_start && !cuts_end) return absl::OkStatus();
  NYALA_ASSIGN_OR_RETURN(const auto keys, reader_.GetSystemPage(directory, kKeyColumn));
  if (cuts_start) std::fill_n(mask.begin(), keys->FindLowerBound(context_.start_key), 0);
  if (cuts_end) std::fill(mask.begin() + keys->FindLowerBound(end_key), mask.end(), 0);
  return absl::OkStatus();
}

absl::StatusOr<SegmentReader::PageRef> SegmentScanSource::GetPage(const BlockDirectory& directory,
                                                                  uint32_t column,
                                                                  const PageEntry& page,
                                                                  bool may_cache) {
  SegmentReader::PageRef scratch(SegmentReader::PageRef(), &context_.vector);
  if (&page == scratch_page_) return scratch;
  const CacheHint* hint = directory.FindPageHint(column);
  const BlockDirectory::Column& entry = directory.columns[column];
  if (may_cache && IsDecodedPageWorthCaching(entry, page))
    return reader_.GetPage(column, page, hint);
  if (!reader_.IsInCachedChunk(page.bytes)) {
    if (may_cache && GetScanCount(entry) > 1) return reader_.GetPage(column, page, hint);
    if (SegmentReader::PageRef cached = reader_.FindCachedPage(page, hint)) return cached;
  }
  NYALA_RETURN_IF_ERROR(reader_.ReadPage(column, page, context_.vector));
  if (IsCostlyToDecode(page, context_.vector)) {
    std::atomic_ref(entry.scan_count).store(kMaxScansBeforeCaching, std::memory_order_relaxed);
  }
  scratch_page_ = &page;
  return scratch;
}

absl::Status SegmentScanSource::MaskByFilter(const BlockDirectory& directory,
                                             const BoundFilter& bound) {
  for (const PageEntry& page : directory.GetPages(bound.column)) {
    const std::span<uint8_t> mask(context_.mask.data() + page.first_row, page.row_count);
    if (!HasSelectedRow(mask)) continue;
    NYALA_ASSIGN_OR_RETURN(const auto vector, GetPage(directory, bound.column, page));
    bound.filter->FilterRows(*vector, mask);
  }
  return absl::OkStatus();
}

absl::Status SegmentScanSource::MaskUnchangedRows(const BlockDirectory& directory) {
  NYALA_ASSIGN_OR_RETURN(const auto begins, reader_.GetSystemPage(directory, kBeginColumn));
  if (context_.selects_only_tombstones) {
    NYALA_ASSIGN_OR_RETURN(const auto flags, reader_.GetSystemPage(directory, kTombstoneColumn));
    for (size_t row = 0; row < flags->row_count; ++row)
      context_.mask[row] &= flags->GetInteger(row);
  }
  NYALA_ASSIGN_OR_RETURN(const auto spans, reader_.GetSystemPage(directory, kSpanColumn));
  for (size_t row = 0; row < begins->row_count; ++row) {
    const Timestamp begin = begins->GetInteger(row);
    if (context_.IsInChangeInterval(begin)) continue;
    // When this history row ended, or when the row of this live key in an older segment did.
    const Timestamp span = spans->GetInteger(row);
    if (!context_.selects_every_change ||
        !context_.IsInChangeInterval(is_history() ? begin + span : begin - span)) {
      context_.mask[row] = 0;
    }
  }
  return absl::OkStatus();
}

absl::Status SegmentScanSource::MaskInvisibleRows(const BlockEntry& block,
                                                  const BlockDirectory& directory) {
  const Timestamp timestamp = context_.timestamp;
  uint8_t* mask = context_.mask.data();
  if (block.has_tombstones && !context_.selects_only_tombstones) {
    NYALA_ASSIGN_OR_RETURN(const auto flags, reader_.GetSystemPage(directory, kTombstoneColumn));
    KeepRowsAtMost(*flags, 0, mask);
  }
  if (block.max_timestamp > timestamp) {
    NYALA_ASSIGN_OR_RETURN(const auto begins, reader_.GetSystemPage(directory, kBeginColumn));
    KeepRowsAtMost(*begins, timestamp, mask);
    if (is_history()) {
      NYALA_ASSIGN_OR_RETURN(const auto spans, reader_.GetSystemPage(directory, kSpanColumn));
      for (size_t row = 0; row < block.row_count; ++row) {
        const Timestamp end =
            static_cast<Timestamp>(begins->GetInteger(row)) + spans->GetInteger(row);
        mask[row] &= end > timestamp ? 1 : 0;
      }
      return absl::OkStatus();
    }
  }
  NYALA_ASSIGN_OR_RETURN(const auto superseded,
                         vector_finder_.GetVector(segment_index_, block, timestamp));
  if (superseded) superseded->MaskRows(timestamp, mask);
  return absl::OkStatus();
}

absl::Status SegmentScanSource::ProjectColumn(const BlockDirectory& directory, uint32_t column,
                                              size_t output_column) {
  std::span<const uint32_t> rows = context_.selected_rows;
  std::span<const PageEntry> pages = directory.GetPages(column);
  // Long strings decompress about as fast as they load from memory, and would displace much else.
  const bool is_bulk_read = pages.size() >= kMinBulkPageCount && rows.size() >= pages.size();
  schema::ColumnBuilder* string_builder =
      is_bulk_read ? context_.sink.FindStringBuilder(output_column) : nullptr;
  // A few pages must not retain the buffer of the whole column.
  const bool shares_buffer = 2 * rows.size() > pages.back().first_row + pages.back().row_count;
  while (pages.back().first_row > rows.back()) pages = pages.first(pages.size() - 1);
  if (rows.size() >= pages.size()) {
    const uint64_t begin = pages.front().bytes.offset;
    const uint64_t end = pages.back().bytes.GetEnd();
    uint64_t block_bytes = 0;
    if (is_bulk_read) {
      for (const PageEntry& page : directory.pages) block_bytes += page.bytes.size;
    }
    reader_.SetReadAhead(begin, end,
                         /*is_sequential=*/is_bulk_read && 2 * (end - begin) > block_bytes);
  }
  for (const PageEntry& page : pages) {
    const uint32_t end_row = page.first_row + page.row_count;
    const size_t count = &page == &pages.back()
                             ? rows.size()
                             : std::ranges::lower_bound(rows, end_row) - rows.begin();
    if (count == 0) continue;
    if (string_builder != nullptr && count == page.row_count) {
      NYALA_ASSIGN_OR_RETURN(const std::string_view bytes, reader_.ReadVerified(page.bytes));
      const SharedBuffer stored_page =
          shares_buffer ? reader_.ShareBytes(bytes) : CopyWithPadding(bytes);
      if (TryForwardStringPage(stored_page, page.row_count, *string_builder)) {
        rows = rows.subspan(count);
        continue;
      }
    }
    NYALA_ASSIGN_OR_RETURN(const auto vector, GetPage(directory, column, page, !is_bulk_read));
    const RowSelection selection{rows.first(count), page.first_row,
                                 rows[count - 1] - rows[0] == count - 1};
    if (const size_t byte_count = CountSharedDefaultBytes(*vector, selection);
        byte_count > 0 && context_.CheckDefaultOverflow(byte_count)) {
      return absl::OkStatus();
    }
    context_.sink.AppendCells(output_column, *vector, selection);
    if (context_.has_strict_size && pages.size() > 1 && context_.CheckOverflow()) break;
    rows = rows.subspan(count);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
