#include "tserver/checksum_service.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "proto/tserver_admin.pb.h"
#include "runtime/scheduler.h"
#include "tserver/tablet.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// How long a follower may take to apply the leader's fence index.
constexpr Duration kCatchUpTimeout = 5s;
// Few enough that scans, which share the workers, wait behind little.
constexpr int kMaxRunningTaskCount = 4;
// The replicas of one task double up to this count while tasks read fewer than kSmallTaskRowCount.
constexpr size_t kMaxTaskReplicaCount = 64;
constexpr uint64_t kSmallTaskRowCount = 1024;

// Sends one response, after the last replica.
class ChecksumCall : public std::enable_shared_from_this<ChecksumCall> {
 public:
  ChecksumCall(ServerContext& context, proto::ChecksumReplicasRequest request,
               rpc::ServerCallPtr call)
      : context_(context),
        request_(std::move(request)),
        call_(std::move(call)),
        deadline_(call_->deadline()),
        is_catching_up_(request_.replicas_size()) {
    std::string_view schema;
    for (const auto& replica : request_.replicas()) {
      if (!replica.schema().empty() || !request_.omits_repeated_schemas()) {
        schema = replica.schema();
      }
      expected_schemas_.push_back(schema);
    }
  }

  void Start() {
    RespondIfComplete();
    const absl::Status status =
        context_.GetHybridClock().ObserveClientTimestamp(request_.timestamp());
    for (int index = 0; index < request_.replicas_size(); ++index) {
      if (!status.ok()) {
        AddError(index, MakeTabletError(proto::TabletError::TIMESTAMP_IN_FUTURE, status.message()));
      } else if (request_.replicas(index).fence_index() != 0) {
        WaitUntilCaughtUp(index);
      } else {
        context_.tablets.ConfirmLeader(
            GetTabletId(index), {}, request_.timestamp(),
            [self = shared_from_this(), index](Tablet* tablet, LogIndex applied) {
              self->QueueReplica(index, tablet, applied);
            });
      }
    }
    // A follower that never catches up keeps the call alive through its callback.
    context_.runtime.executor.ScheduleTimer(
        context_.runtime.clock.GetMonotonicTime() + kCatchUpTimeout,
        [weak_self = weak_from_this()] {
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
  using Checksums = std::vector<absl::StatusOr<storage::RowChecksum>>;

  TabletId GetTabletId(int index) const { return TabletId(request_.replicas(index).tablet_id()); }

  void WaitUntilCaughtUp(int index) {
    Tablet* tablet = context_.tablets.FindTablet(GetTabletId(index));
    if (tablet == nullptr) return AddError(index, MakeReplicaNotFoundError(GetTabletId(index)));
    const LogIndex fence_index = request_.replicas(index).fence_index();
    is_catching_up_[index] = true;
    tablet->replica().WaitUntilApplied(fence_index, [self = shared_from_this(), index, fence_index](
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
    if (request_.replicas(index).fence_index() != 0 &&
        expected_schemas_[index] != schema->encoded()) {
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
        context_.runtime.clock.GetMonotonicTime() > deadline_) {
      return;
    }
    ++running_task_count_;
    const auto end = queue_.begin() + std::min(task_replica_count_, queue_.size());
    const auto replicas = std::make_shared<const std::vector<ReadyReplica>>(
        std::make_move_iterator(queue_.begin()), std::make_move_iterator(end));
    queue_.erase(queue_.begin(), end);
    ComputeOnWorker(
        context_.runtime.scheduler, SchedulingGroup::kVerification,
        [replicas, &clock = context_.runtime.clock, deadline = deadline_] {
          const auto is_expired = [&] { return clock.GetMonotonicTime() > deadline; };
          Checksums checksums;
          for (const ReadyReplica& replica : *replicas) {
            checksums.push_back(replica.view.ComputeRowChecksum(*replica.schema, is_expired));
          }
          return checksums;
        },
        [self = shared_from_this(), replicas](const Checksums& checksums) {
          self->FinishTask(*replicas, checksums);
        });
  }

  void FinishTask(const std::vector<ReadyReplica>& replicas, const Checksums& checksums) {
    // As in StartTask(), the caller has given up.
    if (context_.runtime.clock.GetMonotonicTime() > deadline_) return;
    uint64_t row_count = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (checksums[index].ok()) {
        row_count += checksums[index]->row_count;
        AddChecksum(replicas[index], *checksums[index]);
      } else {
        AddError(replicas[index].index, MakeStorageError(checksums[index].status()));
      }
    }
    task_replica_count_ = row_count < kSmallTaskRowCount
                              ? std::min(2 * task_replica_count_, kMaxTaskReplicaCount)
                              : 1;
    --running_task_count_;
    StartTask();
  }

  void AddChecksum(const ReadyReplica& replica, const storage::RowChecksum& checksum) {
    auto& result = *response_.add_results();
    result.set_tablet_id(GetTabletId(replica.index).value());
    result.set_fence_index(replica.fence_index);
    if (!request_.omits_repeated_schemas() || replica.schema->encoded() != previous_schema_) {
      previous_schema_ = replica.schema->encoded();
      result.set_schema(previous_schema_);
    }
    result.set_row_count(checksum.row_count);
    result.set_checksum(checksum.checksum);
    RespondIfComplete();
  }

  void AddError(int index, proto::TabletError error) {
    auto& result = *response_.add_results();
    result.set_tablet_id(GetTabletId(index).value());
    *result.mutable_error() = std::move(error);
    RespondIfComplete();
  }

  void RespondIfComplete() {
    if (response_.results_size() == request_.replicas_size()) call_->Respond(response_);
  }

  ServerContext& context_;
  const proto::ChecksumReplicasRequest request_;
  rpc::ServerCallPtr call_;
  const MonotonicTime deadline_;
  std::vector<std::string_view> expected_schemas_;  // One for each replica of `request_`.
  std::vector<bool> is_catching_up_;
  std::deque<ReadyReplica> queue_;
  int running_task_count_ = 0;
  size_t task_replica_count_ = 1;
  proto::ChecksumReplicasResponse response_;
  std::string previous_schema_;  // Of `response_`.
};

}  // namespace

void RegisterChecksumService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::ChecksumReplicasRequest>(
      proto::METHOD_CHECKSUM_REPLICAS,
      [&context, last_check = std::pair<uint32_t, Timestamp>()](
          proto::ChecksumReplicasRequest request, rpc::ServerCallPtr call) mutable {
        // A check sends many requests, which share its timestamp.
        const std::pair<uint32_t, Timestamp> check(call->caller_id(), request.timestamp());
        if (std::exchange(last_check, check) != check) {
          context.runtime.logger.LogInfo("Audit: client %08x at %s: compute checksums",
                                         call->caller_id(), call->DescribeCaller());
        }
        std::make_shared<ChecksumCall>(context, std::move(request), std::move(call))->Start();
      });
}

}  // namespace nyala::tserver
