// Reads the pages of a scan that has a query. Each worker adds its tablets to one partial result. A
// full result is sent at once, and the others are merged when no task of the request remains.
#include <mutex>

#include "base/check.h"
#include "query/batch_conversion.h"
#include "tserver/scan/costly_scan_queue.h"
#include "tserver/scan/page_reader.h"
#include "tserver/scan/query_sink.h"

namespace nyala::tserver {
namespace {

// A request starts no tablet later than this after its first. That bounds its silence, the work
// that a failure loses, and the wait of other scans.
constexpr Duration kTimeSlice = 500ms;
// A page that computes for longer cannot end between blocks in time. See CostlyScanQueue.
constexpr Duration kMaxPageComputeTime = 2s;
// Of the rows that one ordered page examines.
constexpr size_t kMaxOrderedInputBytes = 4 * kMiB;

using ResumeKey = absl::StatusOr<std::optional<std::string>>;

// Sets the batch of `result`, or its error.
void FinishResult(query::QueryEvaluator& evaluator, PageResult& result) {
  const absl::StatusOr<query::Batch> batch = evaluator.Finish();
  if (batch.ok()) {
    result.batch = query::EncodeRows(*batch, 0, batch->row_count);
  } else {
    result.resume_key = batch.status();
  }
}

class QueryPageReader final : public PageReader {
 public:
  QueryPageReader(PageReaderContext& context, std::shared_ptr<QueryMemory> memory,
                  CostlyScanQueue& costly_scans)
      : context_(context), memory_(std::move(memory)), costly_scans_(costly_scans) {}

  void ReadPages(std::span<const Page> pages, PageResultCallback on_result) override {
    Partial partial = TakePartial();
    // The client's next request for these tablets goes to the queue.
    if (!context_.is_costly && costly_scans_.IsCostly(context_.scan_id))
      context_.remaining_bytes = 0;
    for (size_t index = 0; index < pages.size(); ++index) {
      PrefetchNextPages(pages, index);
      if (context_.remaining_bytes > 0 && CheckTimeSlice()) {
        ReadPage(pages[index], partial, on_result);
      } else {
        on_result(context_.MakeUnreadResult(pages[index].scan_index));
      }
    }
    if (!partial.sink) return;
    if (!GetQuery().merge_query) return SendResult(FinishPartial(partial), on_result);
    const std::lock_guard lock(mutex_);
    idle_partials_.push_back(std::move(partial));
  }

  bool HoldsResults() override {
    const std::lock_guard lock(mutex_);
    return !idle_partials_.empty();
  }

  void Flush(PageResultCallback on_result) override {
    const query::CompiledQuery& query = GetQuery();
    for (Partial partial = TakePartial(); partial.sink;) {
      if (!HoldsResults()) return SendResult(FinishPartial(partial), on_result);
      query::QueryEvaluator merger(*query.merge_query);
      PageResult merged;
      do {
        const PageResult result = FinishPartial(partial);
        merged.scan_indexes.insert(merged.scan_indexes.end(), result.scan_indexes.begin(),
                                   result.scan_indexes.end());
        if (!result.resume_key.ok()) merged.resume_key = result.resume_key;
        merger.AddBatch(query::JoinPieces(result.batch, query.partial_kinds));
        partial = TakePartial();
      } while (partial.sink && std::cmp_less(merger.GetByteCount(), context_.max_page_bytes));
      FinishResult(merger, merged);
      SendResult(std::move(merged), on_result);
    }
  }

 private:
  struct Partial {
    std::unique_ptr<QuerySink> sink;  // Null if it has no tablet.
    absl::InlinedVector<int, 1> scan_indexes;
  };

  const query::CompiledQuery& GetQuery() const { return context_.prepared->query(); }

  Partial TakePartial() {
    const std::lock_guard lock(mutex_);
    if (idle_partials_.empty()) return {};
    Partial partial = std::move(idle_partials_.back());
    idle_partials_.pop_back();
    return partial;
  }

  bool CheckTimeSlice() {
    const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
    std::call_once(slice_once_, [&] { slice_end_ = now + kTimeSlice; });
    return now < slice_end_;
  }

  bool ShouldInterrupt(Duration compute_time) {
    if (context_.IsAbandoned()) {
      context_.has_abandoned_page = true;
      return true;
    }
    if (compute_time < kMaxPageComputeTime) return false;
    costly_scans_.MarkCostly(context_.scan_id);
    return !context_.is_costly;
  }

  void ReadPage(const Page& page, Partial& partial, PageResultCallback on_result) {
    if (!partial.sink) {
      partial.sink = std::make_unique<QuerySink>(
          GetQuery(), context_.max_page_bytes, memory_, context_.runtime.clock,
          [this](Duration compute_time) { return ShouldInterrupt(compute_time); });
    }
    partial.sink->StartPage();
    const size_t clear_count = partial.sink->clear_count();
    ResumeKey resume_key = ScanPage(page, *partial.sink);
    // The rows of one tablet cannot be taken out of a partial result, so the others are read again.
    const bool is_interrupted = partial.sink->is_interrupted();
    if (!resume_key.ok() || is_interrupted || partial.sink->clear_count() != clear_count) {
      for (const int scan_index : partial.scan_indexes)
        on_result(context_.MakeUnreadResult(scan_index));
      partial.scan_indexes.clear();
    }
    if (!resume_key.ok()) {
      partial.sink.reset();
      return on_result({{page.scan_index}, std::move(resume_key)});
    }
    if (is_interrupted) {
      context_.runtime.metrics.CountEvent("query_pages_interrupted_total");
      context_.remaining_bytes = 0;
      partial.sink.reset();
      return on_result(context_.MakeUnreadResult(page.scan_index));
    }
    partial.scan_indexes.push_back(page.scan_index);
    if (!resume_key->has_value() && !partial.sink->IsFull() && context_.request.merges_batches())
      return;
    std::swap(partial.scan_indexes.front(), partial.scan_indexes.back());
    SendResult(FinishPartial(partial, std::move(resume_key)), on_result);
  }

  ResumeKey ScanPage(const Page& page, QuerySink& sink) const {
    const storage::CompiledScan& scan = context_.prepared->scan();
    storage::ScanPageRequest request{scan,
                                     page.start_key,
                                     static_cast<uint64_t>(context_.max_page_bytes),
                                     context_.request.ordered(),
                                     page.end_key,
                                     [&] { return sink.is_interrupted(); }};
    if (!request.is_ordered) return page.view.ScanIntoSink(request, sink);
    std::optional<std::string> resume_key;
    const MonotonicTime deadline = sink.GetTime() + kTimeSlice;
    for (size_t input_bytes = 0;; request.start_key = *resume_key) {
      schema::ColumnBatchBuilder builder(scan.projected_types);
      NYALA_ASSIGN_OR_RETURN(resume_key, page.view.ScanPage(request, builder));
      const size_t byte_count = builder.GetByteCount();
      sink.evaluator().AddBatch(query::JoinPieces(builder.Finish(), scan.projected_types));
      input_bytes += byte_count;
      if (!resume_key || sink.IsFull() || sink.is_interrupted() ||
          2 * byte_count < request.max_bytes || input_bytes >= kMaxOrderedInputBytes ||
          sink.GetTime() >= deadline)
        return resume_key;
    }
  }

  // Leaves `partial` without a tablet.
  static PageResult FinishPartial(Partial& partial, ResumeKey resume_key = std::nullopt) {
    PageResult result{.resume_key = std::move(resume_key)};
    result.scan_indexes.swap(partial.scan_indexes);
    FinishResult(partial.sink->evaluator(), result);
    partial.sink.reset();
    return result;
  }

  void SendResult(PageResult result, PageResultCallback on_result) {
    context_.remaining_bytes -= static_cast<int64_t>(result.batch.byte_count);
    on_result(std::move(result));
  }

  PageReaderContext& context_;
  const std::shared_ptr<QueryMemory> memory_;
  CostlyScanQueue& costly_scans_;
  std::once_flag slice_once_;
  MonotonicTime slice_end_;
  std::mutex mutex_;
  std::vector<Partial> idle_partials_;
};

}  // namespace

std::unique_ptr<PageReader> CreateQueryPageReader(PageReaderContext& context,
                                                  std::shared_ptr<QueryMemory> memory,
                                                  CostlyScanQueue& costly_scans) {
  return std::make_unique<QueryPageReader>(context, std::move(memory), costly_scans);
}

}  // namespace nyala::tserver
