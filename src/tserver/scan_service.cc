#include "tserver/scan_service.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <memory>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "proto/tserver.pb.h"
#include "schema/scan_spec.h"
#include "storage/compiled_scan.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// A worker task takes tablets until it has this many, or until they store this much.
constexpr size_t kMaxTabletsPerTask = 128;
constexpr uint64_t kStoredBytesPerTask = 32 * kMiB;
// One tablet may use this fraction of a request's byte budget, so that several run in parallel.
constexpr int kBudgetShareCount = 4;
// Each waiting task keeps its tablets' memtables and segments alive.
constexpr int64_t kMaxQueuedTaskCount = 1024;
// A tablet's last page joins those of other tablets if copying it costs less than a batch of its
// own.
constexpr size_t kMaxMergedPageBytes = 64 * kKiB;
constexpr size_t kMergedBatchBytes = 512 * kKiB;
constexpr double kMergedRowCountMargin = 1.3;
constexpr size_t kPrefetchedTabletCount = 8;

struct ScanMetrics {
  explicit ScanMetrics(Metrics& metrics)
      : requests(metrics.GetMetric("scan_requests_total")),
        rows(metrics.GetMetric("scan_rows_returned_total")),
        bytes(metrics.GetMetric("scan_bytes_returned_total")),
        fences(metrics.GetMetric("scan_tablet_fences_total")),
        follower_pages(metrics.GetMetric("scan_follower_pages_total")),
        follower_refusals(metrics.GetMetric("scan_follower_refusals_total")),
        queued_tasks(metrics.GetMetric("scan_tasks_queued")) {}

  Metric& requests;
  Metric& rows;
  Metric& bytes;
  Metric& fences;
  Metric& follower_pages;
  Metric& follower_refusals;
  Metric& queued_tasks;
};

struct Page {
  int scan_index = 0;
  storage::TabletView view;
};

struct PageResult {
  absl::InlinedVector<int, 1> scan_indexes;  // More than one if last pages were merged.
  absl::StatusOr<std::optional<std::string>> resume_key = std::nullopt;
  schema::EncodedColumnBatch batch;
};

struct TaskResponse {
  rpc::EncodedResponse encoded;
  size_t tablet_count = 0;
};

struct ScanTask {
  std::vector<Page> pages;
  std::vector<TaskResponse> responses;
  int64_t total_row_count = 0;
  int64_t total_byte_count = 0;

  // Of the response that is being built.
  proto::ScanResponse message;
  std::vector<SharedBuffer> attachment;
  size_t attachment_bytes = 0;
  size_t tablet_count = 0;
};

class ScanCall : public TabletCall<proto::ScanResponse> {
 public:
  ScanCall(ServerContext& context, const ScanMetrics& metrics, proto::ScanRequest request,
           schema::ScanSpec spec, rpc::ServerCallPtr call)
      : TabletCall(context, std::move(call), request.scans_size()),
        context_(context),
        metrics_(metrics),
        request_(std::move(request)),
        spec_(std::move(spec)) {
    const uint64_t limit = context.options.max_scan_response_bytes;
    const auto max_bytes = static_cast<int64_t>(
        request_.max_bytes() == 0 ? limit : std::min(request_.max_bytes(), limit));
    // The client of an ordered scan needs a page of every tablet before it can merge them.
    const int share_count = request_.ordered() ? request_.scans_size()
                                               : std::min(request_.scans_size(), kBudgetShareCount);
    remaining_bytes_ = request_.ordered() ? 4 * static_cast<int64_t>(limit) : max_bytes;
    max_page_bytes_ = 1 + max_bytes / std::max(share_count, 1);
  }

  void Start() {
    const std::optional<proto::TabletError> refusal = CheckAdmission();
    for (const auto& scan : request_.scans()) {
      context_.tablets.PrefetchTablet(TabletId(scan.tablet_id()));
    }
    for (const auto& scan : request_.scans()) {
      if (Tablet* tablet = context_.tablets.FindTablet(TabletId(scan.tablet_id()))) {
        tablet->store().PrefetchState();
      }
    }
    for (int index = 0; index < request_.scans_size(); ++index) {
      const TabletId tablet_id(request_.scans(index).tablet_id());
      TabletDirectory& tablets = context_.tablets;
      Tablet* leader = tablets.FindReadyLeader(tablet_id);
      if (refusal) {
        AddError(index, leader != nullptr ? *refusal : tablets.MakeRoutingError(tablet_id));
        continue;
      }
      if (request_.scans(index).has_fence_entry()) {
        AddFollowerPage(index, tablets.FindTablet(tablet_id));
        continue;
      }
      if (leader != nullptr && IsFenced(*leader)) {
        AddPage(index, leader);
        continue;
      }
      metrics_.fences.Add();
      tablets.ConfirmLeader(
          tablet_id, context_.GetSuspectServerId(request_.header()), request_.timestamp(),
          [self = GetSelf(), index](Tablet* tablet, LogIndex) { self->AddPage(index, tablet); });
    }
  }

 private:
  std::shared_ptr<ScanCall> GetSelf() {
    return std::static_pointer_cast<ScanCall>(shared_from_this());
  }

  // Such a replica has every row of the snapshot, and every alteration that preceded the scan, even
  // if it has been deposed.
  bool IsFenced(const Tablet& tablet) const {
    return request_.planning_timestamp() != 0 &&
           tablet.replica().GetCompleteTimestamp() >=
               std::max(request_.timestamp(), request_.planning_timestamp());
  }

  std::optional<proto::TabletError> CheckAdmission() {
    replication::HybridClock& clock = context_.GetHybridClock();
    clock.ObserveClientTimestamp(request_.header().observed_timestamp()).IgnoreError();
    if (const absl::Status status =
            clock.ObserveClientTimestamp(request_.timestamp(), request_.is_timestamp_from_user());
        !status.ok()) {
      return MakeTabletError(proto::TabletError::TIMESTAMP_IN_FUTURE, status.message());
    }
    if (metrics_.queued_tasks.value() < kMaxQueuedTaskCount) return std::nullopt;
    context_.runtime.metrics.CountEvent("scan_requests_overloaded_total");
    return MakeOverloadedError("too many scans are waiting",
                               context_.runtime.random.AddJitter(100ms));
  }

  std::optional<proto::TabletError> CheckTablet(const Tablet& tablet) {
    if (auto error = tablet.CheckAccess(request_.schema_version())) return error;
    if (schema_ == tablet.table().schema() ||
        (schema_ && schema_->encoded() == tablet.schema().encoded())) {
      return std::nullopt;
    }
    const absl::Status status = schema_
                                    ? absl::InvalidArgumentError("a scan names two tables' tablets")
                                    : spec_.Validate(tablet.schema());
    if (!status.ok()) return MakeInvalidRequestError(status);
    schema_ = tablet.table().schema();
    return std::nullopt;
  }

  // A follower that lags refuses instead of waiting, which bounds its cost to one round trip.
  void AddFollowerPage(int scan_index, Tablet* tablet) {
    const proto::FenceEntry& fence = request_.scans(scan_index).fence_entry();
    const replication::AppliedEntry applied =
        tablet != nullptr ? tablet->replica().GetAppliedEntry() : replication::AppliedEntry();
    const bool has_applied_fence =
        applied.index >= fence.index() && applied.timestamp >= fence.timestamp();
    (has_applied_fence ? metrics_.follower_pages : metrics_.follower_refusals).Add();
    AddPage(scan_index, has_applied_fence ? tablet : nullptr);
  }

  void AddPage(int scan_index, Tablet* tablet) {
    const TabletId tablet_id(request_.scans(scan_index).tablet_id());
    std::optional<proto::TabletError> error =
        tablet != nullptr ? CheckTablet(*tablet) : context_.tablets.MakeRoutingError(tablet_id);
    if (error) return AddError(scan_index, *std::move(error));
    absl::StatusOr<storage::TabletView> view = tablet->store().CreateScanView(request_.timestamp());
    if (!view.ok()) {
      context_.runtime.metrics.CountEvent("scans_below_history_floor_total");
      return AddError(scan_index, MakeTabletError(proto::TabletError::SNAPSHOT_EXPIRED,
                                                  view.status().message()));
    }
    tablet->RecordScan(request_.timestamp());
    pages_.push_back({scan_index, *std::move(view)});
    const storage::TabletStoreStatistics statistics = tablet->store().GetStatistics();
    stored_bytes_ += statistics.stored_bytes + statistics.memtable_bytes;
    if (pages_.size() >= kMaxTabletsPerTask || stored_bytes_ >= kStoredBytesPerTask) {
      StartTask();
    } else if (!std::exchange(is_task_scheduled_, true)) {
      context_.runtime.executor.Post([self = GetSelf()] {
        self->is_task_scheduled_ = false;
        if (!self->pages_.empty()) self->StartTask();
      });
    }
  }

  void StartTask() {
    stored_bytes_ = 0;
    auto task = std::make_shared<ScanTask>(ScanTask{std::exchange(pages_, {})});
    SetServerFields(task->message);
    metrics_.queued_tasks.Add();
    context_.runtime.executor.RunOnWorker(
        WorkQueue::kScan, [self = GetSelf(), task] { self->ReadPages(*task); },
        [self = GetSelf(), task] {
          self->metrics_.queued_tasks.Add(-1);
          self->metrics_.rows.Add(task->total_row_count);
          self->metrics_.bytes.Add(task->total_byte_count);
          for (TaskResponse& response : task->responses) {
            self->SendPreparedResponse(std::move(response.encoded), response.tablet_count);
          }
        });
  }

  // This method and the next two run on a worker thread.
  void ReadPages(ScanTask& task) {
    const bool is_abandoned = context_.runtime.clock.GetMonotonicTime() > deadline();
    const storage::CompiledScan scan(*schema_, spec_);
    const std::vector<schema::TypeKind>& types = scan.projected_types;
    schema::ColumnBatchBuilder builder(types);
    schema::ColumnBatchBuilder merged_builder(types);
    PageResult merged;
    const auto finish_merged_result = [&] {
      merged.batch = merged_builder.Finish();
      AddPageResult(task, std::exchange(merged, {}));
    };
    for (size_t index = 0; index < task.pages.size(); ++index) {
      if (index % kPrefetchedTabletCount == 0) {
        const size_t end = std::min(index + kPrefetchedTabletCount, task.pages.size());
        for (size_t next = index; next < end; ++next) task.pages[next].view.PrefetchIndexes();
      }
      const Page& page = task.pages[index];
      const std::string& start_key = request_.scans(page.scan_index).start_key();
      const int64_t max_bytes = std::min(remaining_bytes_.load(), max_page_bytes_);
      if (max_bytes <= 0 || is_abandoned) {
        AddPageResult(task, {{page.scan_index}, start_key});
        continue;
      }
      absl::StatusOr<std::optional<std::string>> resume_key = page.view.ScanPage(
          {scan, start_key, static_cast<uint64_t>(max_bytes), request_.ordered()}, builder);
      if (!resume_key.ok()) {
        builder = schema::ColumnBatchBuilder(types);
        AddPageResult(task, {{page.scan_index}, std::move(resume_key)});
        continue;
      }
      const size_t plain_bytes = builder.GetByteCount();
      if (request_.merges_batches() && !resume_key->has_value() &&
          plain_bytes <= kMaxMergedPageBytes && !builder.HasCompressedValues()) {
        remaining_bytes_ -= static_cast<int64_t>(plain_bytes);
        const bool is_first_merged_page = merged_builder.row_count() == 0;
        merged_builder.MoveRowsFrom(builder);
        if (is_first_merged_page && plain_bytes > 0) {
          merged_builder.ExpectGrowth(
              kMergedRowCountMargin *
              static_cast<double>(
                  std::min(task.pages.size() - index, kMergedBatchBytes / plain_bytes)));
        }
        merged.scan_indexes.push_back(page.scan_index);
        if (merged_builder.GetByteCount() >= kMergedBatchBytes) finish_merged_result();
        continue;
      }
      schema::EncodedColumnBatch batch = builder.Finish();
      remaining_bytes_ -= static_cast<int64_t>(std::max(plain_bytes, batch.byte_count));
      AddPageResult(task, {{page.scan_index}, std::move(resume_key), std::move(batch)});
    }
    if (!merged.scan_indexes.empty()) finish_merged_result();
    if (task.tablet_count > 0) FinishTaskResponse(task);
  }

  void AddPageResult(ScanTask& task, PageResult page) const {
    Result& result = *task.message.add_results();
    result.set_scan_index(page.scan_indexes.front());
    task.tablet_count += page.scan_indexes.size();
    if (!page.resume_key.ok()) {
      *result.mutable_error() = MakeStorageError(page.resume_key.status());
      return;
    }
    result.mutable_merged_scan_indexes()->Add(page.scan_indexes.begin() + 1,
                                              page.scan_indexes.end());
    if (std::optional<std::string>& resume_key = *page.resume_key) {
      result.set_has_more(true);
      result.set_resume_key(*std::move(resume_key));
    }
    result.set_batch_size(static_cast<uint32_t>(page.batch.byte_count));
    std::ranges::move(page.batch.pieces, std::back_inserter(task.attachment));
    task.total_row_count += static_cast<int64_t>(page.batch.row_count);
    task.total_byte_count += static_cast<int64_t>(page.batch.byte_count);
    task.attachment_bytes += page.batch.byte_count;
    if (task.attachment_bytes >= kMaxMergedBytes) FinishTaskResponse(task);
  }

  void FinishTaskResponse(ScanTask& task) const {
    task.responses.push_back({PrepareResponse(task.message, std::exchange(task.attachment, {})),
                              std::exchange(task.tablet_count, 0)});
    task.message.clear_results();
    task.attachment_bytes = 0;
  }

  void AddError(int scan_index, proto::TabletError error) {
    Result& result = StartResult();
    result.set_scan_index(scan_index);
    *result.mutable_error() = std::move(error);
    FinishResult();
  }

  ServerContext& context_;
  ScanMetrics metrics_;
  // Workers read the members up to `remaining_bytes_`, which are set before the first task starts.
  const proto::ScanRequest request_;
  const schema::ScanSpec spec_;
  schema::SchemaRef schema_;
  int64_t max_page_bytes_ = 0;
  std::atomic<int64_t> remaining_bytes_;

  std::vector<Page> pages_;  // For the next task.
  uint64_t stored_bytes_ = 0;
  bool is_task_scheduled_ = false;
};

}  // namespace

void RegisterScanService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::ScanRequest>(
      proto::METHOD_SCAN, [&context, metrics = ScanMetrics(context.runtime.metrics)](
                              proto::ScanRequest request, rpc::ServerCallPtr call) {
        metrics.requests.Add();
        absl::StatusOr<schema::ScanSpec> spec = schema::ScanSpec::Decode(request.scan_spec());
        if (!spec.ok()) return call->RespondWithError(spec.status());
        std::make_shared<ScanCall>(context, metrics, std::move(request), *std::move(spec),
                                   std::move(call))
            ->Start();
      });
}

}  // namespace nyala::tserver
