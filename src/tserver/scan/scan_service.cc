#include "tserver/scan/scan_service.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <memory>
#include <utility>

#include "proto/tserver_read.pb.h"
#include "proto/tserver_scan.pb.h"
#include "runtime/scheduler.h"
#include "tserver/scan/costly_scan_queue.h"
#include "tserver/scan/page_reader.h"
#include "tserver/scan/query_sink.h"
#include "tserver/scan/scan_admission.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// A worker task takes tablets until it has this many, or until they store this much.
constexpr size_t kMaxTabletsPerTask = 128;
constexpr uint64_t kStoredBytesPerTask = 32 * kMiB;
// The tasks of a query share their results, so more of them cost no more responses.
constexpr size_t kQueryTaskDivisor = 8;
// Each waiting task keeps its tablets' memtables and segments alive.
constexpr int64_t kMaxQueuedTaskCount = 1024;
// One tablet may use this fraction of a request's byte budget, so that several run in parallel.
constexpr int kBudgetShareCount = 4;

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

// What the calls of a server share.
struct ScanService {
  explicit ScanService(ServerContext& context)
      : metrics(context.runtime.metrics),
        admission(context.runtime, GetDivisibleBytes(context.options) / 8),
        // A compiled list takes about eight times its encoded size.
        prepared_scans(context.runtime, GetDivisibleBytes(context.options) / 128),
        query_memory(std::make_shared<QueryMemory>(GetDivisibleBytes(context.options) / 16)),
        costly_scans(context.runtime.clock) {}

  ScanMetrics metrics;
  ScanAdmission admission;
  PreparedScanCache prepared_scans;
  std::shared_ptr<QueryMemory> query_memory;
  CostlyScanQueue costly_scans;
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
  ScanCall(ServerContext& context, ScanService& service, proto::ScanRequest request,
           std::shared_ptr<PreparedScan> prepared, uint64_t scan_id,
           std::shared_ptr<const std::atomic<bool>> is_cancelled, rpc::ServerCallPtr call)
      : TabletCall(context, std::move(call), request.scans_size(), request.header()),
        context_(context),
        metrics_(service.metrics),
        admission_(service.admission),
        costly_scans_(service.costly_scans),
        shared_{context.runtime,
                std::move(request),
                std::move(prepared),
                deadline(),
                std::move(is_cancelled),
                scan_id,
                costly_scans_.IsCostly(scan_id)},
        reader_(HasQuery() ? CreateQueryPageReader(shared_, service.query_memory, costly_scans_)
                           : CreateRowPageReader(shared_)) {
    const uint64_t limit = context.options.max_scan_response_bytes;
    const auto max_bytes = static_cast<int64_t>(std::min(request_.max_bytes(), limit));
    // The client of an ordered scan needs a page of every tablet before it can merge them.
    // QueryMemory bounds the partial results of a query that are built in parallel.
    const int share_count =
        request_.ordered() ? request_.scans_size()
                           : std::min(request_.scans_size(), HasQuery() ? 1 : kBudgetShareCount);
    shared_.remaining_bytes =
        request_.ordered() && max_bytes != 0 ? 4 * static_cast<int64_t>(limit) : max_bytes;
    shared_.max_page_bytes = 1 + max_bytes / std::max(share_count, 1);
    reserved_bytes_ = max_bytes / (HasQuery() ? kBudgetShareCount : 1);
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

  bool HasQuery() const { return shared_.prepared && shared_.prepared->has_query(); }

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
    if (!shared_.prepared) return MakeOverloadedError("the scan's specification is not cached", {});
    if (shared_.is_costly ? !costly_scans_.IsFull()
                          : metrics_.queued_tasks.value() < kMaxQueuedTaskCount)
      return std::nullopt;
    context_.runtime.metrics.CountEvent("scan_requests_overloaded_total");
    return MakeOverloadedError("too many scans are waiting",
                               context_.runtime.random.AddJitter(100ms));
  }

  std::optional<proto::TabletError> CheckTablet(const Tablet& tablet, uint64_t bounds_checksum) {
    if (auto error = tablet.CheckAccess(request_.schema_version(), bounds_checksum)) return error;
    if (shared_.prepared->BindSchema(tablet.table().schema())) return std::nullopt;
    return MakeTabletError(proto::TabletError::INVALID_REQUEST, "a scan names two tables' tablets");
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
    const auto& scan = request_.scans(scan_index);
    const TabletId tablet_id(scan.tablet_id());
    std::optional<proto::TabletError> error = tablet != nullptr
                                                  ? CheckTablet(*tablet, scan.bounds_checksum())
                                                  : context_.tablets.MakeRoutingError(tablet_id);
    if (error) return AddError(scan_index, *std::move(error));
    absl::StatusOr<storage::TabletView> view = tablet->store().CreateScanView(request_.timestamp());
    if (const Timestamp change_start = shared_.prepared->change_start(); change_start != 0) {
      // Checks and pins the history that the changes are read from.
      if (auto start_view = tablet->store().CreateScanView(change_start); !start_view.ok())
        view = std::move(start_view);
    }
    if (!view.ok()) {
      context_.runtime.metrics.CountEvent("scans_below_history_floor_total");
      return AddError(scan_index, MakeTabletError(proto::TabletError::SNAPSHOT_EXPIRED,
                                                  view.status().message()));
    }
    tablet->RecordScan(request_.timestamp());
    pages_.push_back({scan_index, *std::move(view)});
    // A key that excludes none of the tablet's rows would only slow the scan of its memtable.
    const schema::KeyRange& bounds = tablet->GetKeyRange();
    if (scan.start_key() > bounds.lower) pages_.back().start_key = scan.start_key();
    if (bounds.upper.empty() || scan.end_key() < bounds.upper)
      pages_.back().end_key = scan.end_key();
    const storage::TabletStoreStatistics statistics = tablet->store().GetStatistics();
    stored_bytes_ += statistics.stored_bytes + statistics.memtable_bytes;
    if (!std::exchange(is_adding_pages_, true)) {
      ++unfinished_task_count_;
      context_.runtime.executor.Post([self = GetSelf()] { self->FinishAddingPages(); });
    }
    const size_t divisor = HasQuery() ? kQueryTaskDivisor : 1;
    if (pages_.size() >= kMaxTabletsPerTask / divisor ||
        stored_bytes_ >= kStoredBytesPerTask / divisor)
      StartTask();
  }

  // If the other tasks have all ended, one without pages sends the results that the reader holds.
  void FinishAddingPages() {
    is_adding_pages_ = false;
    if (!pages_.empty()) StartTask();
    if (--unfinished_task_count_ == 0 && reader_->HoldsResults()) StartTask();
  }

  void StartTask() {
    ++unfinished_task_count_;
    stored_bytes_ = 0;
    auto task = std::make_shared<ScanTask>(ScanTask{std::exchange(pages_, {})});
    if (!shared_.is_costly) return AdmitTask(task);
    costly_scans_.AddTask([self = GetSelf(), task] { self->AdmitTask(task); });
  }

  void AdmitTask(const std::shared_ptr<ScanTask>& task) {
    metrics_.queued_tasks.Add();
    admission_.AdmitTask(reserved_bytes_, [self = GetSelf(), task] {
      self->SetServerFields(task->message);
      Task work = [self, task] { self->ReadPages(*task); };
      Task on_done = [self, task] { self->FinishTask(*task); };
      const Runtime& runtime = self->context_.runtime;
      if (self->shared_.is_costly) {
        // Scans may have a single thread, but that queue has at least eight.
        runtime.executor.RunOnWorker(WorkQueue::kBulkRead, std::move(work), std::move(on_done));
      } else {
        runtime.scheduler.RunOnWorker(SchedulingGroup::kScan, std::move(work), std::move(on_done));
      }
    });
  }

  void FinishTask(ScanTask& task) {
    metrics_.queued_tasks.Add(-1);
    metrics_.rows.Add(task.total_row_count);
    metrics_.bytes.Add(task.total_byte_count);
    // A client that still waits must raise its timeout, or it would repeat the page without end.
    if (shared_.has_abandoned_page) {
      RespondWithError(absl::DeadlineExceededError("the query has not ended a page in time"));
    }
    for (TaskResponse& response : task.responses) {
      admission_.TrackResponse(response.encoded.attachment);
      SendPreparedResponse(std::move(response.encoded), response.tablet_count);
    }
    admission_.FinishTask(reserved_bytes_);
    if (shared_.is_costly) costly_scans_.FinishTask();
  }

  // This method and the next two run on a worker thread.
  void ReadPages(ScanTask& task) {
    if (shared_.IsAbandoned()) shared_.remaining_bytes = 0;
    const auto add_result = [&](PageResult result) { AddPageResult(task, std::move(result)); };
    if (const absl::Status& status = shared_.prepared->Compile(); !status.ok()) {
      for (const Page& page : task.pages) add_result({{page.scan_index}, status});
    } else {
      reader_->ReadPages(task.pages, add_result);
      if (--unfinished_task_count_ == 0) reader_->Flush(add_result);
    }
    if (task.tablet_count > 0) FinishTaskResponse(task);
  }

  void AddPageResult(ScanTask& task, PageResult page) const {
    Result& result = *task.message.add_results();
    result.set_scan_index(page.scan_indexes.front());
    result.mutable_merged_scan_indexes()->Add(page.scan_indexes.begin() + 1,
                                              page.scan_indexes.end());
    task.tablet_count += page.scan_indexes.size();
    if (const absl::Status& status = page.resume_key.status(); !status.ok()) {
      *result.mutable_error() = absl::IsInvalidArgument(status) ? MakeInvalidRequestError(status)
                                                                : MakeStorageError(status);
      return;
    }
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
  ScanAdmission& admission_;
  CostlyScanQueue& costly_scans_;
  PageReaderContext shared_;
  const proto::ScanRequest& request_ = shared_.request;
  const std::unique_ptr<PageReader> reader_;

  int64_t reserved_bytes_ = 0;                     // For the responses of each task.
  std::atomic<size_t> unfinished_task_count_ = 0;  // Plus 1 while `is_adding_pages_`.
  std::vector<Page> pages_;                        // For the next task.
  uint64_t stored_bytes_ = 0;
  bool is_adding_pages_ = false;
};

}  // namespace

void RegisterScanService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::ScanRequest>(
      proto::METHOD_SCAN, [&context, service = std::make_unique<ScanService>(context)](
                              proto::ScanRequest request, rpc::ServerCallPtr call) {
        service->metrics.requests.Add();
        auto is_cancelled =
            context.activity->TrackScan(*call, request.scan_number(), request.scans());
        if (!is_cancelled) return;
        std::shared_ptr<PreparedScan> prepared =
            service->prepared_scans.ResolveScan(request, *call);
        const uint64_t scan_id = uint64_t{call->caller_id()} << 32 | request.scan_number();
        std::make_shared<ScanCall>(context, *service, std::move(request), std::move(prepared),
                                   scan_id, std::move(is_cancelled), std::move(call))
            ->Start();
      });
}

}  // namespace nyala::tserver
