// Reads the pages of a scan that has no query.
#include <algorithm>

#include "proto/tserver_scan.pb.h"
#include "tserver/scan/page_reader.h"

namespace nyala::tserver {
namespace {

// A tablet's last page joins those of other tablets if copying it costs less than a batch of its
// own.
constexpr size_t kMaxMergedPageBytes = 64 * kKiB;
constexpr size_t kMergedBatchBytes = 512 * kKiB;
constexpr double kMergedRowCountMargin = 1.3;
constexpr size_t kPrefetchedTabletCount = 8;
// A filter that matches few large rows fills no page. This is well before a client repeats its
// request, and long enough to amortize the start of a page on a slow disk.
constexpr Duration kMaxPageDuration = 2s;

class RowPageReader final : public PageReader {
 public:
  explicit RowPageReader(PageReaderContext& context) : context_(context) {}

  void ReadPages(std::span<const Page> pages, PageResultCallback on_result) override {
    const proto::ScanRequest& request = context_.request;
    const storage::CompiledScan& scan = context_.prepared->scan();
    schema::ColumnBatchBuilder builder(scan.projected_types);
    schema::ColumnBatchBuilder merged_builder(scan.projected_types);
    PageResult merged;
    const auto finish_merged_result = [&] {
      merged.batch = merged_builder.Finish();
      on_result(std::exchange(merged, {}));
    };
    for (size_t index = 0; index < pages.size(); ++index) {
      PrefetchNextPages(pages, index);
      const Page& page = pages[index];
      const int64_t max_bytes = std::min(context_.remaining_bytes.load(), context_.max_page_bytes);
      if (max_bytes <= 0 || context_.IsAbandoned()) {
        on_result(context_.MakeUnreadResult(page.scan_index));
        continue;
      }
      const auto should_end_page = [this, end_time = context_.runtime.clock.GetMonotonicTime() +
                                                     kMaxPageDuration] {
        return *context_.is_cancelled || context_.runtime.clock.GetMonotonicTime() >= end_time;
      };
      absl::StatusOr<std::optional<std::string>> resume_key =
          page.view.ScanPage({scan, page.start_key, static_cast<uint64_t>(max_bytes),
                              request.ordered(), page.end_key, should_end_page},
                             builder);
      if (!resume_key.ok()) {
        builder = schema::ColumnBatchBuilder(scan.projected_types);
        on_result({{page.scan_index}, std::move(resume_key)});
        continue;
      }
      const size_t plain_bytes = builder.GetByteCount();
      if (request.merges_batches() && !resume_key->has_value() &&
          plain_bytes <= kMaxMergedPageBytes && !builder.HasCompressedValues()) {
        context_.remaining_bytes -= static_cast<int64_t>(plain_bytes);
        const bool is_first_merged_page = merged_builder.row_count() == 0;
        merged_builder.MoveRowsFrom(builder);
        if (is_first_merged_page && plain_bytes > 0) {
          merged_builder.ExpectGrowth(
              kMergedRowCountMargin *
              static_cast<double>(std::min(pages.size() - index, kMergedBatchBytes / plain_bytes)));
        }
        merged.scan_indexes.push_back(page.scan_index);
        if (merged_builder.GetByteCount() >= kMergedBatchBytes) finish_merged_result();
        continue;
      }
      schema::EncodedColumnBatch batch = builder.Finish();
      context_.remaining_bytes -= static_cast<int64_t>(std::max(plain_bytes, batch.byte_count));
      on_result({{page.scan_index}, std::move(resume_key), std::move(batch)});
    }
    if (!merged.scan_indexes.empty()) finish_merged_result();
  }

 private:
  PageReaderContext& context_;
};

}  // namespace

void PrefetchNextPages(std::span<const Page> pages, size_t index) {
  if (index % kPrefetchedTabletCount != 0) return;
  const size_t end = std::min(index + kPrefetchedTabletCount, pages.size());
  for (int depth = 0; depth < storage::TabletView::kPrefetchDepthCount; ++depth) {
    for (const Page& page : pages.subspan(index, end - index)) page.view.PrefetchForScan(depth);
  }
}

std::unique_ptr<PageReader> CreateRowPageReader(PageReaderContext& context) {
  return std::make_unique<RowPageReader>(context);
}

}  // namespace nyala::tserver
