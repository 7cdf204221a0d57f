#include "tserver/checksum_service.h"

#include <deque>
#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "proto/tserver.pb.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// How long a follower may take to apply the leader's fence index.
constexpr Duration kCatchUpTimeout = 5s;
// Few enough that scans, which share the workers, wait behind little.
constexpr int kMaxRunningTaskCount = 4;

class ChecksumCall : public TabletCall<proto::ChecksumReplicasResponse> {
 public:
  ChecksumCall(ServerContext& context, proto::ChecksumReplicasRequest request,
               rpc::ServerCallPtr call)
      : TabletCall(context, std::move(call), request.replicas_size()),
        context_(context),
        request_(std::move(request)),
        is_catching_up_(request_.replicas_size()) {}

  void Start() {
    const absl::Status status =
        context_.GetHybridClock().ObserveClientTimestamp(request_.timestamp());
    for (int index = 0; index < request_.replicas_size(); ++index) {
      if (!status.ok()) {
        AddError(index, MakeTabletError(proto::TabletError::TIMESTAMP_IN_FUTURE, status.message()));
      } else if (request_.replicas(index).fence_index() != 0) {
        WaitUntilCaughtUp(index);
      } else {
        context_.tablets.ConfirmLeader(GetTabletId(index), {}, request_.timestamp(),
                                       [self = GetSelf(), index](Tablet* tablet, LogIndex applied) {
                                         self->QueueReplica(index, tablet, applied);
                                       });
      }
    }
    // A follower that never catches up keeps the call alive through its callback.
    context_.runtime.executor.ScheduleTimer(
        context_.runtime.clock.GetMonotonicTime() + kCatchUpTimeout,
        [weak_self = std::weak_ptr(GetSelf())] {
          if (const auto self = weak_self.lock()) self->FailLaggingReplicas();
        });
  }

 private:
  struct ReadyReplica {
    int index = 0;
    LogIndex fence_index = 0;
    schema::SchemaRef schema;
    storage::TabletView view;
  };

  std::shared_ptr<ChecksumCall> GetSelf() {
    return std::static_pointer_cast<ChecksumCall>(shared_from_this());
  }

  TabletId GetTabletId(int index) const { return TabletId(request_.replicas(index).tablet_id()); }

  void WaitUntilCaughtUp(int index) {
    Tablet* tablet = context_.tablets.FindTablet(GetTabletId(index));
    if (tablet == nullptr) return AddError(index, MakeReplicaNotFoundError(GetTabletId(index)));
    const LogIndex fence_index = request_.replicas(index).fence_index();
    is_catching_up_[index] = true;
    tablet->replica().WaitUntilApplied(fence_index, [self = GetSelf(), index, fence_index](
                                                        const absl::StatusOr<LogIndex>& applied) {
      if (!self->is_catching_up_[index]) return;
      self->is_catching_up_[index] = false;
      Tablet* follower = self->context_.tablets.FindTablet(self->GetTabletId(index));
      self->QueueReplica(index, applied.ok() ? follower : nullptr, fence_index);
    });
  }

  void FailLaggingReplicas() {
    for (int index = 0; index < request_.replicas_size(); ++index) {
      if (!is_catching_up_[index]) continue;
      is_catching_up_[index] = false;
      AddError(index, MakeOverloadedError(absl::StrCat("the replica has not applied log index ",
                                                       request_.replicas(index).fence_index()),
                                          1s));
    }
  }

  void QueueReplica(int index, Tablet* tablet, LogIndex fence_index) {
    if (tablet == nullptr) {
      return AddError(index, context_.tablets.MakeRoutingError(GetTabletId(index)));
    }
    schema::SchemaRef schema = tablet->table().schema();
    const auto& replica = request_.replicas(index);
    if (replica.fence_index() != 0 && replica.schema() != schema->encoded()) {
      // The tablet was altered in between. The caller starts again with the leader.
      return AddError(index, MakeTabletError(proto::TabletError::SCHEMA_OUTDATED,
                                             "the replica has another schema than the request"));
    }
    if (auto error = tablet->CheckAccess(schema->version())) {
      return AddError(index, *std::move(error));
    }
    absl::StatusOr<storage::TabletView> view = tablet->store().CreateScanView(request_.timestamp());
    if (!view.ok()) {
      return AddError(
          index, MakeTabletError(proto::TabletError::SNAPSHOT_EXPIRED, view.status().message()));
    }
    queue_.push_back({index, fence_index, std::move(schema), *std::move(view)});
    StartTask();
  }

  void StartTask() {
    // Once the caller has given up, the queue is released with the call.
    if (queue_.empty() || running_task_count_ >= kMaxRunningTaskCount ||
        context_.runtime.clock.GetMonotonicTime() > deadline()) {
      return;
    }
    ++running_task_count_;
    const ReadyReplica replica = std::move(queue_.front());
    queue_.pop_front();
    ComputeOnWorker(
        context_.runtime.executor, WorkQueue::kScan,
        [replica] { return replica.view.ComputeRowChecksum(*replica.schema); },
        [self = GetSelf(), replica](const absl::StatusOr<storage::RowChecksum>& checksum) {
          --self->running_task_count_;
          self->AddChecksum(replica, checksum);
          self->StartTask();
        });
  }

  void AddChecksum(const ReadyReplica& replica,
                   const absl::StatusOr<storage::RowChecksum>& checksum) {
    if (!checksum.ok()) return AddError(replica.index, MakeStorageError(checksum.status()));
    Result& result = StartResult();
    result.set_tablet_id(GetTabletId(replica.index).value());
    result.set_fence_index(replica.fence_index);
    result.set_schema(replica.schema->encoded());
    result.set_row_count(checksum->row_count);
    result.set_checksum(checksum->checksum);
    FinishResult();
  }

  void AddError(int index, proto::TabletError error) {
    Result& result = StartResult();
    result.set_tablet_id(GetTabletId(index).value());
    *result.mutable_error() = std::move(error);
    FinishResult();
  }

  ServerContext& context_;
  proto::ChecksumReplicasRequest request_;
  std::vector<bool> is_catching_up_;
  std::deque<ReadyReplica> queue_;
  int running_task_count_ = 0;
};

}  // namespace

void RegisterChecksumService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::ChecksumReplicasRequest>(
      proto::METHOD_CHECKSUM_REPLICAS,
      [&context](proto::ChecksumReplicasRequest request, rpc::ServerCallPtr call) {
        std::make_shared<ChecksumCall>(context, std::move(request), std::move(call))->Start();
      });
}

}  // namespace nyala::tserver
