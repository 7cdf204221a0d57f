#include "storage/scan/scanner.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "storage/scan/memtable_scan_source.h"
#include "storage/scan/segment_scan_source.h"
#include "storage/scan/unsorted_memtable_scan.h"

namespace nyala::storage {
namespace {

using Sources = std::vector<std::unique_ptr<ScanSource>>;

// Keeps every string column of a page far below the 2 GiB that its offsets can address.
constexpr uint64_t kMaxScanPageBytes = 256 * kMiB;
constexpr uint64_t kMinSampleBytes = 32 * kKiB;
constexpr uint64_t kMaxReservedBytes = 8 * kMiB;
// The size of this many rows predicts how many fill a page.
constexpr size_t kSampleRowCount = 4;
// This many memtable rows stay in the processor's cache while their columns are transposed.
constexpr uint64_t kMaxTransposedRowCount = 512;

size_t ChooseBlockRowCount(const MemtablePrefix& prefix, const SegmentOptions& options,
                           uint64_t max_bytes) {
  const uint64_t row_bytes = prefix.memory_bytes / prefix.version_count;
  return std::clamp<uint64_t>(std::min(options.block_bytes, max_bytes) / row_bytes, 1,
                              std::min<uint64_t>(kMaxTransposedRowCount, options.block_row_count));
}

bool HasBlockBelow(const ScanSource& source, std::string_view end_key) {
  return source.HasBlock() && (end_key.empty() || source.GetFirstKey() < end_key);
}

struct PageLimits {
  std::string_view end_key;
  uint64_t max_bytes;
  uint64_t max_row_count;
  uint64_t stored_row_count;  // Of all sources.
  MonotonicTime deadline;
};

// Extrapolates the page's size from its first rows, so that the output is not copied as it grows.
void ReserveOutput(const ScanContext& context, const PageLimits& limits) {
  constexpr double kRowCountMargin = 1.1;
  constexpr double kByteCountMargin = 2;  // The blocks that straddle the resume key add to a page.
  const auto divide = [](uint64_t total, uint64_t part) {
    return static_cast<double>(total) / static_cast<double>(part);
  };
  context.sink.ExpectGrowth(std::min(
      kRowCountMargin * divide(limits.stored_row_count, context.examined_row_count),
      kByteCountMargin *
          divide(std::min(limits.max_bytes, kMaxReservedBytes), context.sink.GetByteCount())));
}

absl::Status CheckOverflow(ScanContext& context) {
  return context.CheckOverflow() ? absl::AbortedError("scan page overflow") : absl::OkStatus();
}

absl::Status ScanBlock(ScanSource& source, std::string_view end_key, ScanContext& context) {
  NYALA_RETURN_IF_ERROR(source.ScanBlock(end_key));
  return CheckOverflow(context);
}

// Scans whole blocks in the order of their last keys. After any block, the rows up to its last key
// that were not scanned are therefore in blocks that straddle that key, and only those need to be
// cut by comparing keys.
absl::StatusOr<std::optional<std::string>> ScanSources(Sources& sources, ScanContext& context,
                                                       const PageLimits& limits) {
  const std::string_view end_key = limits.end_key;
  std::erase_if(sources, [&](const auto& source) { return !HasBlockBelow(*source, end_key); });
  bool is_output_reserved = false;
  while (!sources.empty()) {
    const auto next = std::ranges::min_element(sources, {}, &ScanSource::GetLastKey);
    const std::string_view last_key = (*next)->GetLastKey();
    NYALA_RETURN_IF_ERROR(ScanBlock(**next, end_key, context));
    std::unique_ptr<ScanSource> exhausted;  // Owns `last_key`.
    if (!HasBlockBelow(**next, end_key)) {
      exhausted = std::move(*next);
      sources.erase(next);
    }
    if (sources.empty()) break;
    const size_t byte_count = context.sink.GetByteCount();
    if (byte_count < limits.max_bytes && context.examined_row_count < limits.max_row_count &&
        context.sink.GetTime() < limits.deadline &&
        (context.should_end_page == nullptr || !(*context.should_end_page)())) {
      if (byte_count >= kMinSampleBytes && !std::exchange(is_output_reserved, true)) {
        ReserveOutput(context, limits);
      }
      continue;
    }

    std::string resume_key = std::string(last_key) + '\0';
    if (!end_key.empty() && resume_key >= end_key) continue;
    for (const auto& source : sources) {
      while (HasBlockBelow(*source, resume_key)) {
        NYALA_RETURN_IF_ERROR(ScanBlock(*source, resume_key, context));
      }
    }
    return resume_key;
  }
  return std::nullopt;
}

void ClearPage(ScanContext& context) {
  context.sink.Clear();
  context.has_overflowed = false;
  context.examined_row_count = 0;
  context.default_bytes = 0;
}

// Fails, and sets context.has_overflowed, if the sink exceeds context.max_sink_bytes.
absl::StatusOr<std::optional<std::string>> TryScanKeyRange(const TabletContents& contents,
                                                           ScanContext& context,
                                                           std::string_view end_key,
                                                           uint64_t max_bytes) {
  SharedResources& resources = *contents.resources;
  for (const SegmentRef& segment : contents.segments->history) {
    PrefetchBytes(segment.get(), sizeof(Segment));
  }
  PrefetchIndexes(contents.segments->live);
  const schema::KeyRange& bounds = contents.segments->GetClipRange();
  context.start_key = std::max<std::string_view>(context.start_key, bounds.lower);
  end_key = GetLowerEndKey(end_key, bounds.upper);
  if (!end_key.empty() && context.start_key >= end_key) return std::nullopt;
  std::vector<SegmentReader> readers = CreateLiveReaders(contents);
  for (const SegmentRef& segment : contents.segments->history) {
    if (segment->summary.max_timestamp >
        (context.selects_every_change ? context.change_start : context.timestamp)) {
      readers.emplace_back(*segment, resources.caches);
    }
  }
  DeleteVectorFinder vector_finder(contents,
                                   std::span(readers).first(contents.segments->live.size()));

  const Duration max_duration = resources.options.max_scan_page_duration;
  PageLimits limits{end_key, max_bytes, resources.options.max_scan_page_row_count, 0,
                    context.sink.GetTime() + max_duration};
  Sources sources;
  sources.reserve(readers.size() + contents.memtables.size());
  for (size_t index = 0; index < readers.size(); ++index) {
    const SegmentSummary& summary = readers[index].segment().summary;
    if (!context.MaySelectRows(summary.min_timestamp, summary.max_timestamp)) continue;
    limits.stored_row_count += summary.row_count;
    auto source =
        std::make_unique<SegmentScanSource>(context, readers[index], vector_finder, index);
    NYALA_RETURN_IF_ERROR(source->Open(end_key));
    sources.push_back(std::move(source));
  }
  // A sorted memtable is better for a range that may be short, or for a later page of all rows.
  const bool has_key_range = context.start_key != bounds.lower || end_key != bounds.upper;
  const bool needs_key_order = context.needs_key_order || context.selects_only_tombstones ||
                               end_key != bounds.upper ||
                               (has_key_range && context.filters.empty()) ||
                               (context.sink.NeedsKeys() && context.change_start == 0);
  const uint64_t max_unsorted_bytes =
      context.sink.RetainsCells() || has_key_range ? max_bytes : UINT64_MAX;
  std::vector<UnsortedMemtableScan> unsorted_scans;
  for (std::span memtables(contents.memtables); !memtables.empty();
       memtables = memtables.subspan(1)) {
    if (memtables[0].last_timestamp <= context.change_start) continue;
    const size_t block_row_count =
        ChooseBlockRowCount(memtables[0], resources.options.segment,
                            context.has_strict_size ? max_bytes / 2 : UINT64_MAX);
    if (UnsortedMemtableScan scan(context, memtables, block_row_count);
        !needs_key_order && scan.FindMatchingRows(max_unsorted_bytes)) {
      unsorted_scans.push_back(std::move(scan));
      continue;
    }
    limits.stored_row_count += memtables[0].version_count;
    sources.push_back(std::make_unique<MemtableScanSource>(context, memtables, block_row_count));
  }
  NYALA_ASSIGN_OR_RETURN(std::optional<std::string> resume_key,
                         ScanSources(sources, context, limits));
  const MonotonicTime deadline = context.sink.GetTime() + max_duration;
  for (UnsortedMemtableScan& scan : unsorted_scans) {
    if (!scan.ProjectRows(resume_key ? *resume_key : end_key, deadline)) {
      // A page can end early only in key order.
      ClearPage(context);
      context.needs_key_order = true;
      return TryScanKeyRange(contents, context, end_key, max_bytes);
    }
    NYALA_RETURN_IF_ERROR(CheckOverflow(context));
  }
  return resume_key;
}

// Lists the keys of the next matching rows, and scans a shorter prefix of them until it fits.
absl::StatusOr<std::optional<std::string>> ScanFewerRows(const TabletContents& contents,
                                                         ScanContext& context,
                                                         std::string_view end_key,
                                                         uint64_t max_bytes) {
  DistinctKeySink key_sink({});
  ScanContext key_context{context.timestamp,
                          {},
                          context.filters,
                          context.start_key,
                          key_sink,
                          context.change_start,
                          context.selects_every_change,
                          context.selects_only_tombstones,
                          context.should_end_page};
  NYALA_ASSIGN_OR_RETURN(std::optional<std::string> next_key,
                         TryScanKeyRange(contents, key_context, end_key, 1));
  const VectorSink& keys = key_sink.rows();
  const std::vector<uint32_t> order = keys.SortRows();
  size_t row_count = order.size();
  if (context.has_strict_size && row_count > kSampleRowCount) {
    ClearPage(context);
    const auto result = TryScanKeyRange(
        contents, context, keys.columns()[0].GetEntry(order[kSampleRowCount]), max_bytes);
    if (!result.ok() && !context.has_overflowed) return result.status();
    row_count = std::clamp<size_t>(kSampleRowCount * max_bytes / (context.sink.GetByteCount() + 1),
                                   1, row_count);
  }
  for (;; row_count /= 2) {
    if (row_count < order.size()) next_key = keys.columns()[0].GetEntry(order[row_count]);
    if (row_count <= 1) context.max_sink_bytes = context.max_default_bytes = UINT64_MAX;
    ClearPage(context);
    auto resume_key = TryScanKeyRange(contents, context, next_key ? *next_key : end_key, max_bytes);
    if (context.has_overflowed) continue;
    if (resume_key.ok() && !resume_key->has_value()) return next_key;
    return resume_key;
  }
}

}  // namespace

absl::StatusOr<std::optional<std::string>> ScanKeyRange(const TabletContents& contents,
                                                        ScanContext& context,
                                                        std::string_view end_key,
                                                        uint64_t max_bytes) {
  max_bytes = std::clamp<uint64_t>(max_bytes, 1, kMaxScanPageBytes);
  const StorageOptions& options = contents.resources->options;
  context.max_sink_bytes = max_bytes + std::min(options.max_scan_page_excess_bytes,
                                                context.has_strict_size ? max_bytes : UINT64_MAX);
  context.max_default_bytes =
      std::min(context.max_sink_bytes, 2 * std::max(max_bytes, options.segment.block_bytes));
  auto resume_key = TryScanKeyRange(contents, context, end_key, max_bytes);
  return context.has_overflowed ? ScanFewerRows(contents, context, end_key, max_bytes) : resume_key;
}

}  // namespace nyala::storage
