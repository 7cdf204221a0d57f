#include "tserver/changes/change_service.h"

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/release.h"
#include "proto/tserver_changes.pb.h"
#include "runtime/scheduler.h"
#include "schema/change_columns.h"
#include "storage/scan/version_page.h"
#include "storage/scan/version_search.h"
#include "tserver/scan/scan_admission.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

using TabletPage = proto::ReadChangesResponse::TabletPage;

// Each waiting task keeps its tablets' segments alive.
constexpr int64_t kMaxQueuedTaskCount = 256;

// What the calls of a server share.
struct ChangeService {
  explicit ChangeService(ServerContext& context)
      : admission(context.runtime, GetDivisibleBytes(context.options) / 16),
        tablet_reads(context.runtime.metrics.GetMetric("change_tablet_reads_total")),
        fences(context.runtime.metrics.GetMetric("change_tablet_fences_total")),
        rows(context.runtime.metrics.GetMetric("change_rows_returned_total")) {}

  ScanAdmission admission;
  int64_t queued_task_count = 0;
  Metric& tablet_reads;
  Metric& fences;
  Metric& rows;
};

// A tablet that may have versions after its position.
struct PendingPage {
  TabletPage page;  // Its position is that of the request.
  Timestamp complete_timestamp = 0;
  std::shared_ptr<storage::ReplaceableContents> contents;
  uint64_t leadership_id = 0;
  // Those of the request that need a search, or 0.
  Timestamp received_timestamp = 0;
  Timestamp delete_timestamp = 0;
};

struct ChangeTask {
  std::vector<PendingPage> pages;
  proto::ReadChangesResponse message;
  rpc::EncodedResponse response;
  size_t row_count = 0;
};

class ChangeCall : public TabletCall<proto::ReadChangesResponse> {
 public:
  ChangeCall(ServerContext& context, ChangeService& service, proto::ReadChangesRequest request,
             rpc::ServerCallPtr call)
      : TabletCall(context, std::move(call), request.reads_size(), request.header()),
        context_(context),
        service_(service),
        request_(std::move(request)),
        max_bytes_(static_cast<int64_t>(std::clamp<uint64_t>(
            request_.max_bytes(), 1, context.options.max_scan_response_bytes))),
        remaining_bytes_(max_bytes_) {}

  void Start() {
    replication::HybridClock& clock = context_.GetHybridClock();
    clock.ObserveClientTimestamp(request_.header().observed_timestamp()).IgnoreError();
    const Timestamp fence = clock.GetTimestamp();
    const ServerId suspect_id = context_.GetSuspectServerId(request_.header());
    for (int index = 0; index < request_.reads_size(); ++index) {
      const TabletId tablet_id(request_.reads(index).tablet_id());
      if (request_.reads(index).fences_clock()) {
        service_.fences.Add();
        context_.tablets.ConfirmLeader(
            tablet_id, suspect_id, fence,
            [self = GetSelf(), index](Tablet* tablet, LogIndex) { self->AddPage(index, tablet); });
      } else {
        service_.tablet_reads.Add();
        context_.tablets.WaitForLeader(
            tablet_id, suspect_id,
            [self = GetSelf(), index](Tablet* tablet) { self->AddPage(index, tablet); });
      }
    }
  }

 private:
  std::shared_ptr<ChangeCall> GetSelf() {
    return std::static_pointer_cast<ChangeCall>(shared_from_this());
  }

  std::optional<proto::TabletError> CheckTablet(Tablet& tablet, Timestamp timestamp,
                                                uint64_t bounds_checksum) {
    if (auto error = tablet.CheckAccess(request_.schema_version(), bounds_checksum)) return error;
    // A forced recovery leaves no mark below this level.
    if (context_.host->GetFeatureLevel() < kRelease06FeatureLevel) {
      return MakeTabletError(proto::TabletError::INVALID_REQUEST,
                             "a change stream needs feature level 5; finalize the upgrade");
    }
    if (!schema_) {
      table_id_ = tablet.table().table_id();
      schema_ = tablet.table().schema();
      partition_schema_ = tablet.table().partition_schema();
    }
    if (table_id_ != tablet.table().table_id()) {
      return MakeTabletError(proto::TabletError::INVALID_REQUEST,
                             "a change stream names two tables' tablets");
    }
    if (const Timestamp floor = tablet.store().GetHistoryFloor(); timestamp < floor) {
      return MakeTabletError(
          proto::TabletError::SNAPSHOT_EXPIRED,
          absl::StrCat("the change stream is at timestamp ", timestamp,
                       ", and the history before timestamp ", floor, " has expired"));
    }
    if (service_.queued_task_count < kMaxQueuedTaskCount) return std::nullopt;
    return MakeOverloadedError("too many change streams are waiting",
                               context_.runtime.random.AddJitter(100ms));
  }

  void AddPage(int index, Tablet* tablet) {
    const proto::ReadChangesRequest::TabletRead& read = request_.reads(index);
    const proto::ChangePosition& position = read.position();
    TabletPage page;
    page.set_read_index(index);
    if (std::optional<proto::TabletError> error =
            tablet != nullptr ? CheckTablet(*tablet, position.timestamp(), read.bounds_checksum())
                              : context_.tablets.MakeRoutingError(TabletId(read.tablet_id()))) {
      Result& result = StartResult();
      *result.add_pages() = std::move(page);
      *result.mutable_error() = *std::move(error);
      return FinishResult();
    }
    page.set_recovery_timestamp(tablet->recovery_timestamp());
    *page.mutable_position() = position;
    // A deposed leader, or one that has yet to be fenced, may be behind the position.
    const Timestamp complete_timestamp = tablet->replica().GetCompleteTimestamp();
    if (complete_timestamp > position.timestamp() &&
        complete_timestamp >= std::max(position.window_end(), read.received_timestamp())) {
      PendingPage pending = PlanSearches(read, *tablet, complete_timestamp);
      Timestamp oldest_timestamp = position.timestamp();
      for (const Timestamp timestamp : {pending.received_timestamp, pending.delete_timestamp}) {
        if (timestamp != 0) oldest_timestamp = std::min(oldest_timestamp, timestamp - 1);
      }
      if (tablet->replica().GetAppliedTimestamp() > position.timestamp() ||
          pending.received_timestamp != 0 || pending.delete_timestamp != 0) {
        pending.page = std::move(page);
        pending.contents = tablet->store().CaptureVersions(oldest_timestamp);
        return QueuePage(std::move(pending));
      }
      page.clear_position();
      page.mutable_position()->set_timestamp(complete_timestamp);
      page.set_leadership_id(pending.leadership_id);
    }
    *StartResult().add_pages() = std::move(page);
    FinishResult();
  }

  // A replica's history only grows within one boot and term. Expired versions prove nothing.
  PendingPage PlanSearches(const proto::ReadChangesRequest::TabletRead& read, Tablet& tablet,
                           Timestamp complete_timestamp) const {
    PendingPage pending{
        .complete_timestamp = complete_timestamp,
        .leadership_id = context_.host->GetBootId().value() + tablet.replica().GetTerm().value()};
    const Timestamp floor = tablet.store().GetHistoryFloor();
    if (read.leadership_id() != pending.leadership_id && read.received_timestamp() > floor) {
      pending.received_timestamp = read.received_timestamp();
    }
    if (read.delete_timestamp() > floor && read.delete_timestamp() <= complete_timestamp) {
      pending.delete_timestamp = read.delete_timestamp();
    }
    return pending;
  }

  // The pages of one loop iteration share a task and a batch.
  void QueuePage(PendingPage page) {
    pending_pages_.push_back(std::move(page));
    if (pending_pages_.size() > 1) return;
    ++service_.queued_task_count;
    context_.runtime.executor.Post([self = GetSelf()] {
      auto task = std::make_shared<ChangeTask>(ChangeTask{std::exchange(self->pending_pages_, {})});
      self->service_.admission.AdmitTask(self->max_bytes_, [self, task] {
        self->SetServerFields(task->message);
        self->context_.runtime.scheduler.RunOnWorker(
            SchedulingGroup::kScan, [self, task] { self->ReadPages(*task); },
            [self, task] { self->FinishTask(*task); });
      });
    });
  }

  void FinishTask(ChangeTask& task) {
    --service_.queued_task_count;
    service_.rows.Add(static_cast<int64_t>(task.row_count));
    service_.admission.TrackResponse(task.response.attachment);
    SendPreparedResponse(std::move(task.response), task.pages.size());
    service_.admission.FinishTask(max_bytes_);
  }

  // This method and the next two run on a worker thread.
  void ReadPages(ChangeTask& task) {
    if (context_.runtime.clock.GetMonotonicTime() > deadline()) remaining_bytes_ = 0;
    schema::ColumnBatchBuilder builder(schema::ListChangeTypes(*schema_));
    Result batch_result;
    for (PendingPage& pending : task.pages) {
      const absl::Status status = ReadPage(pending, builder);
      pending.contents.reset();
      Result& result = pending.page.row_count() != 0 ? batch_result : *task.message.add_results();
      *result.add_pages() = std::move(pending.page);
      if (!status.ok()) *result.mutable_error() = MakeStorageError(status);
    }
    schema::EncodedColumnBatch batch = builder.Finish();
    task.row_count = batch.row_count;
    batch_result.set_batch_size(static_cast<uint32_t>(batch.byte_count));
    if (batch.row_count != 0) *task.message.add_results() = std::move(batch_result);
    task.response = PrepareResponse(task.message, std::move(batch.pieces));
  }

  static absl::Status SearchVersions(PendingPage& pending, const schema::KeyRange& keys) {
    const auto contents = pending.contents->GetContents();
    if (pending.received_timestamp != 0) {
      NYALA_ASSIGN_OR_RETURN(const bool has_version,
                             storage::HasVersionAt(*contents, pending.received_timestamp));
      pending.page.set_lacks_received_version(!has_version);
    }
    if (pending.delete_timestamp != 0) {
      NYALA_ASSIGN_OR_RETURN(
          const bool is_persistent,
          storage::HasPersistentVersionAt(*contents, keys, pending.delete_timestamp));
      pending.page.set_is_delete_persistent(is_persistent);
    }
    pending.page.set_leadership_id(pending.leadership_id);
    return absl::OkStatus();
  }

  absl::Status ReadPage(PendingPage& pending, schema::ColumnBatchBuilder& builder) {
    TabletPage& page = pending.page;
    page.set_has_more(true);
    const int64_t max_bytes = remaining_bytes_;
    if (max_bytes <= 0) return absl::OkStatus();
    const auto& read = request_.reads(static_cast<int>(page.read_index()));
    schema::KeyRange keys{read.start_key(), read.end_key()};
    NYALA_RETURN_IF_ERROR(SearchVersions(pending, keys));
    if (page.lacks_received_version()) return absl::OkStatus();
    proto::ChangePosition& position = *page.mutable_position();
    storage::VersionPageRequest page_request{
        .position = {position.timestamp(), position.window_end(), position.next_key(),
                     position.next_timestamp()},
        .complete_timestamp = pending.complete_timestamp,
        .keys = std::move(keys),
        .max_bytes = static_cast<uint64_t>(max_bytes)};
    if (read.has_other_consumers()) {
      page_request.selects_key = [this, scratch = std::string()](std::string_view key) mutable {
        const schema::ConsumerShare share{request_.consumer_index(), request_.consumer_count()};
        return share.ContainsKey(*schema_, partition_schema_, key, scratch);
      };
    }
    const size_t old_row_count = builder.row_count();
    const size_t old_byte_count = builder.GetByteCount();
    NYALA_ASSIGN_OR_RETURN(
        storage::VersionPosition next,
        storage::ReadVersionPage(*pending.contents->GetContents(), page_request, builder));
    remaining_bytes_ -= static_cast<int64_t>(builder.GetByteCount() - old_byte_count);
    page.set_row_count(static_cast<uint32_t>(builder.row_count() - old_row_count));
    page.set_has_more(next.timestamp < pending.complete_timestamp);
    position.set_timestamp(next.timestamp);
    position.set_window_end(next.window_end);
    position.set_next_key(std::move(next.next_key));
    position.set_next_timestamp(next.next_timestamp);
    return absl::OkStatus();
  }

  ServerContext& context_;
  ChangeService& service_;
  const proto::ReadChangesRequest request_;
  const int64_t max_bytes_;
  std::atomic<int64_t> remaining_bytes_;
  std::vector<PendingPage> pending_pages_;
  // Set once, before the first task.
  TableId table_id_;
  schema::SchemaRef schema_;
  schema::PartitionSchema partition_schema_;
};

}  // namespace

void RegisterChangeService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::ReadChangesRequest>(
      proto::METHOD_READ_CHANGES, [&context, service = std::make_unique<ChangeService>(context)](
                                      proto::ReadChangesRequest request, rpc::ServerCallPtr call) {
        std::make_shared<ChangeCall>(context, *service, std::move(request), std::move(call))
            ->Start();
      });
  rpc_server.RegisterMethod<proto::WatchTableRequest>(
      proto::METHOD_WATCH_TABLE,
      [&context](const proto::WatchTableRequest& request, rpc::ServerCallPtr call) {
        context.watches.HandleWatch(request, std::move(call));
      });
}

}  // namespace nyala::tserver
