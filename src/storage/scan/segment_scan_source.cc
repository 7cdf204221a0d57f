#include "storage/scan/segment_scan_source.h"

#include <algorithm>

#include "base/check.h"
#include "base/cpu_dispatch.h"
#include "storage/encoding/page_encoding.h"

namespace nyala::storage {
namespace {

constexpr size_t kMinBulkPageCount = 8;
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

// A few lines of each memory page start its address translation and the hardware's own prefetching.
void PrefetchPage(const BlockDirectory& directory, uint32_t column) {
  constexpr size_t kMaxBytes = 16 * kKiB;
  constexpr size_t kStride = 512;
  const CacheHint& hint = directory.columns[column].page_hint;
  hint.PrefetchObject();
  hint.PrefetchArray(kMaxBytes, kStride);
}

}  // namespace

absl::Status SegmentScanSource::Open(std::string_view end_key) {
  NYALA_RETURN_IF_ERROR(reader_.LoadIndex());
  const SegmentIndex& index = reader_.index();
  const size_t first_block = index.FindBlock(context_.start_key);
  const size_t end_block = end_key.empty() ? index.blocks.size() : index.FindBlock(end_key) + 1;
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
  PrefetchNextBlock();
  return absl::OkStatus();
}

void SegmentScanSource::PrefetchNextBlock() const {
  if (blocks_.empty()) return;
  const BlockEntry& block = blocks_.front();
  block.directory_hint.PrefetchObject();
  block.directory_hint.PrefetchArray(1 * kKiB);
  __builtin_prefetch(block.first_key.data());
  __builtin_prefetch(block.last_key.data());
  if (blocks_.size() > 1) PrefetchBytes(&blocks_[1], sizeof(BlockEntry));
}

absl::Status SegmentScanSource::ScanBlock(std::string_view end_key) {
  const BlockEntry& block = blocks_.front();
  blocks_ = blocks_.subspan(1);
  if (!context_.MaySelectRows(block.min_timestamp, block.max_timestamp) ||
      (is_history() && !context_.selects_every_change &&
       block.max_timestamp <= context_.timestamp)) {
    return absl::OkStatus();
  }
  PrefetchNextBlock();
  NYALA_ASSIGN_OR_RETURN(const auto directory, reader_.GetDirectory(block));
  absl::InlinedVector<const BoundFilter*, 4> undecided_filters;
  for (const BoundFilter& bound : filters_) {
    const RangeMatch match = bound.filter->MatchRange(directory->columns[bound.column].range);
    if (match == RangeMatch::kNoRows) return absl::OkStatus();
    if (match == RangeMatch::kAllRows) continue;
    undecided_filters.push_back(&bound);
    PrefetchPage(*directory, bound.column);
  }
  for (const std::optional<uint32_t>& column : projected_columns_) {
    if (column) PrefetchPage(*directory, *column);
  }

  context_.examined_row_count += block.row_count;
  const std::atomic_ref was_scanned(directory->was_scanned);
  is_repeated_scan_ = was_scanned.load(std::memory_order_relaxed);
  if (!is_repeated_scan_) was_scanned.store(true, std::memory_order_relaxed);
  scratch_page_ = nullptr;
  NYALA_RETURN_IF_ERROR(MaskKeyRange(block, *directory, end_key));
  for (const BoundFilter* bound : undecided_filters) {
    NYALA_RETURN_IF_ERROR(MaskByFilter(*directory, *bound));
  }
  if (context_.change_start != 0) NYALA_RETURN_IF_ERROR(MaskUnchangedRows(*directory));
  if (!HasSelectedRow(context_.mask)) return absl::OkStatus();
  if (!context_.selects_every_change) NYALA_RETURN_IF_ERROR(MaskInvisibleRows(block, *directory));

  ListSelectedRows(context_.mask, 0, context_.selected_rows);
  PodBuffer<uint32_t>& rows = context_.selected_rows;
  if (rows.empty()) return absl::OkStatus();
  for (size_t output_column = 0; output_column < projected_columns_.size(); ++output_column) {
    if (!context_.ApplySinkFilter(output_column, rows)) return absl::OkStatus();
    if (const std::optional<uint32_t> column = projected_columns_[output_column]) {
      NYALA_RETURN_IF_ERROR(ProjectColumn(*directory, *column, output_column));
    } else {
      context_.AppendDefaultCells(output_column, rows.size());
    }
  }
  if (context_.sink.NeedsKeys()) {
    NYALA_RETURN_IF_ERROR(ProjectColumn(*directory, kKeyColumn, projected_columns_.size()));
  }
  context_.sink.AddRows(rows.size());
  return absl::OkStatus();
}

absl::Status SegmentScanSource::MaskKeyRange(const BlockEntry& block,
                                             const BlockDirectory& directory,
                                             std::string_view end_key) {
  PodBuffer<uint8_t>& mask = context_.mask;
  mask.Resize(block.row_count);
  std::ranges::fill(mask, 1);
  const bool cuts_start = block.first_key < context_.start_key;
  const bool cuts_end = !end_key.empty() && block.last_key >= end_key;
  if (!cuts_start && !cuts_end) return absl::OkStatus();
  NYALA_ASSIGN_OR_RETURN(const auto keys, reader_.GetSystemPage(directory, kKeyColumn));
  if (cuts_start) std::fill_n(mask.begin(), keys->FindLowerBound(context_.start_key), 0);
  if (cuts_end) std::fill(mask.begin() + keys->FindLowerBound(end_key), mask.end(), 0);
  return absl::OkStatus();
}

// Caching a decoded page costs several times as much as decoding it, so a first scan does not.
absl::StatusOr<SegmentReader::PageRef> SegmentScanSource::GetPage(const BlockDirectory& directory,
                                                                  uint32_t column,
                                                                  const PageEntry& page,
                                                                  bool may_cache) {
  const CacheHint* hint = directory.FindPageHint(column);
  if (may_cache && is_repeated_scan_) return reader_.GetPage(column, page, hint);
  if (&page == scratch_page_)
    return SegmentReader::PageRef(SegmentReader::PageRef(), &context_.vector);
  auto vector = reader_.GetPageWithoutCaching(column, page, context_.vector, hint);
  if (vector.ok() && vector->get() == &context_.vector) scratch_page_ = &page;
  return vector;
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
  if (block.has_tombstones) {
    NYALA_ASSIGN_OR_RETURN(const auto flags, reader_.GetSystemPage(directory, kTombstoneColumn));
    KeepRowsAtMost(*flags, 0, mask);
  }
  NYALA_ASSIGN_OR_RETURN(const auto marks, mark_finder_.GetMarks(segment_index_, block, timestamp));
  if (marks) marks->MaskRows(timestamp, mask);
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
    context_.sink.AppendCells(
        output_column, *vector,
        {rows.first(count), page.first_row, rows[count - 1] - rows[0] == count - 1});
    rows = rows.subspan(count);
  }
  return absl::OkStatus();
}

}  // namespace nyala::storage
