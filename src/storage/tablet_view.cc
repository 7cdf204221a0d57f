#include "storage/tablet_view.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/scan/change_scan.h"
#include "storage/scan/compiled_scan.h"
#include "storage/scan/deletion_sink.h"
#include "storage/scan/row_lookup.h"
#include "storage/scan/scanner.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {
namespace {

constexpr uint64_t kChecksumPageBytes = 4 * kMiB;

template <typename T>
absl::StatusOr<T> ReportIfDataLoss(const TabletContents& contents, absl::StatusOr<T> result) {
  if (absl::IsDataLoss(result.status())) {
    contents.resources->report_corruption(contents.store_id, result.status());
  }
  return result;
}

void GatherInKeyOrder(const VectorSink& sink, schema::ColumnBatchBuilder& output) {
  const std::vector<uint32_t> order = sink.SortRows();
  const bool is_sorted = std::ranges::is_sorted(order);
  for (size_t column = 0; column < output.column_count(); ++column) {
    GatherRows(sink.columns()[column], {.rows = order, .is_consecutive = is_sorted},
               output.column(column));
  }
  output.AddRows(order.size());
}

// Returns the sum of the rows' hashes, each of which is chained through the row's cells.
uint64_t SumRowHashes(const VectorSink& sink) {
  std::vector<uint64_t> hashes(sink.row_count());
  for (const ColumnVector& column : sink.columns()) {
    for (size_t row = 0; row < hashes.size(); ++row) {
      if (column.IsNull(row)) {
        hashes[row] = ComputeChecksum({}, ~hashes[row]);
      } else if (column.is_integer) {
        const char* bytes = column.codes.data() + row * sizeof(int64_t);
        hashes[row] = ComputeChecksum({bytes, sizeof(int64_t)}, hashes[row]);
      } else {
        hashes[row] = ComputeChecksum(column.GetEntry(row), hashes[row]);
      }
    }
  }
  return std::reduce(hashes.begin(), hashes.end());
}

ScanContext MakeScanContext(Timestamp timestamp, const ScanPageRequest& request, RowSink& sink) {
  const CompiledScan& scan = request.scan;
  ScanContext context{timestamp, scan.projection, scan.filters,
                      std::max<std::string_view>(request.start_key, scan.key_range.lower), sink};
  if (request.should_end_page) context.should_end_page = &request.should_end_page;
  // The client of an ordered scan may hold two pages of each of thousands of tablets.
  context.has_strict_size = request.is_ordered && scan.deletion_start == 0;
  if (scan.deletion_start != 0) {
    context.change_start = scan.deletion_start;
    context.selects_only_tombstones = true;
  }
  return context;
}

// Lists the keys first, so that only the returned rows of a block are projected.
absl::StatusOr<std::optional<std::string>> ScanFirstRows(const TabletContents& contents,
                                                         Timestamp timestamp,
                                                         const ScanPageRequest& request,
                                                         RowSink& sink) {
  constexpr uint64_t kTypicalKeyBytes = 32;
  const uint64_t row_count = request.scan.max_page_row_count;
  const std::string_view end_key = GetLowerEndKey(request.end_key, request.scan.key_range.upper);
  VectorSink keys({}, true);
  ScanContext key_context = MakeScanContext(timestamp, request, keys);
  key_context.projection = {};
  key_context.has_strict_size = false;
  NYALA_ASSIGN_OR_RETURN(
      std::optional<std::string> next_key,
      ScanKeyRange(contents, key_context, end_key, row_count * kTypicalKeyBytes));
  if (keys.row_count() == 0) return next_key;
  if (keys.row_count() > row_count)
    next_key = keys.columns()[0].GetEntry(keys.SortRows()[row_count]);
  ScanContext context = MakeScanContext(timestamp, request, sink);
  NYALA_ASSIGN_OR_RETURN(
      const std::optional<std::string> resume_key,
      ScanKeyRange(contents, context, next_key ? *next_key : end_key, request.max_bytes));
  return resume_key ? resume_key : next_key;
}

}  // namespace

const schema::SchemaRef& TabletView::schema() const {
  return contents_ ? contents_->schema : replaceable_contents_->schema();
}

std::shared_ptr<const TabletContents> TabletView::GetContents() const {
  return contents_ ? contents_ : replaceable_contents_->GetContents();
}

absl::StatusOr<std::vector<std::optional<std::string>>> TabletView::LookUpRows(
    std::span<const std::string> keys, ValueLimits limits) const {
  return ReportIfDataLoss(*contents_, LookUpInSegments(*contents_, keys, limits));
}

absl::StatusOr<std::optional<std::string>> TabletView::ScanPage(
    const ScanPageRequest& request, schema::ColumnBatchBuilder& output) const {
  const std::shared_ptr<const TabletContents> contents = GetContents();
  if (request.scan.change_start != 0) {
    return ReportIfDataLoss(*contents, ScanChanges(*contents, timestamp_, request, output));
  }
  if (request.scan.deletion_start != 0) {
    DeletionSink sink(*contents->schema, request.scan.projection);
    absl::StatusOr<std::optional<std::string>> resume_key = ScanIntoSink(request, sink);
    if (resume_key.ok()) GatherInKeyOrder(sink.RemoveSupersededRows(), output);
    return resume_key;
  }
  if (!request.is_ordered) {
    BatchSink sink(output);
    return ScanIntoSink(request, sink);
  }
  VectorSink sink(request.scan.projection, true);
  absl::StatusOr<std::optional<std::string>> resume_key =
      request.scan.max_page_row_count == 0
          ? ScanIntoSink(request, sink)
          : ReportIfDataLoss(*contents, ScanFirstRows(*contents, timestamp_, request, sink));
  if (resume_key.ok()) GatherInKeyOrder(sink, output);
  return resume_key;
}

absl::StatusOr<std::optional<std::string>> TabletView::ScanIntoSink(const ScanPageRequest& request,
                                                                    RowSink& sink) const {
  const std::shared_ptr<const TabletContents> contents = GetContents();
  const std::string_view end_key = GetLowerEndKey(request.end_key, request.scan.key_range.upper);
  ScanContext context = MakeScanContext(timestamp_, request, sink);
  return ReportIfDataLoss(*contents, ScanKeyRange(*contents, context, end_key, request.max_bytes));
}

void TabletView::PrefetchForScan(int depth) const {
  const std::shared_ptr<const TabletContents> contents = GetContents();
  if (depth == 0) return PrefetchBytes(contents.get(), sizeof(TabletContents));
  const std::span<const MemtablePrefix> memtables = contents->memtables;
  if (depth == 1) {
    PrefetchBytes(contents->segments.get(), sizeof(SegmentSet));
    return PrefetchBytes(memtables.data(), memtables.size_bytes());
  }
  for (const MemtablePrefix& prefix : memtables) prefix.memtable->PrefetchScanIndex(depth - 2);
  const std::span<const SegmentRef> segments = contents->segments->live;
  if (depth == 2) return PrefetchBytes(segments.data(), segments.size_bytes());
  if (depth == 4) return storage::PrefetchIndexes(segments);
  for (const SegmentRef& segment : segments) PrefetchBytes(segment.get(), sizeof(Segment));
}

absl::StatusOr<RowChecksum> TabletView::ComputeRowChecksum(
    const schema::Schema& schema, const std::function<bool()>& should_stop) const {
  const std::shared_ptr<const TabletContents> contents = GetContents();
  std::vector<const schema::Column*> projection;
  for (const schema::Column& column : schema.columns()) projection.push_back(&column);
  VectorSink sink(projection, false);
  RowChecksum result;
  for (std::optional<std::string> start_key = ""; start_key; sink.Clear()) {
    if (should_stop && should_stop()) return absl::AbortedError("the checksum was interrupted");
    ScanContext context{timestamp_, projection, {}, *start_key, sink};
    NYALA_ASSIGN_OR_RETURN(
        start_key,
        ReportIfDataLoss(*contents, ScanKeyRange(*contents, context, {}, kChecksumPageBytes)));
    result.row_count += sink.row_count();
    result.checksum += SumRowHashes(sink);
  }
  return result;
}

}  // namespace nyala::storage
