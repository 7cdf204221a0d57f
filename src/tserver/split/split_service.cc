#include "tserver/split/split_service.h"

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "proto/tserver_split.pb.h"
#include "tserver/split/child_creation.h"
#include "tserver/split/key_suggestion.h"
#include "tserver/tablet.h"
#include "tserver/tablet_call.h"
#include "tserver/tablet_errors.h"

namespace nyala::tserver {
namespace {

// Writes pause while the replicas flush what precedes the split's entry. So they flush beforehand,
// until the rows that arrive meanwhile take no more than this, or hardly become fewer.
constexpr uint64_t kMaxUnflushedBytes = 1 * kMiB;
constexpr int kMaxPreparationCount = 5;

using SplitCall = TabletCall<proto::SplitTabletsResponse>;

void AddError(SplitCall& call, TabletId tablet_id, proto::TabletError error) {
  SplitCall::Result& result = call.StartResult();
  result.set_tablet_id(tablet_id.value());
  *result.mutable_error() = std::move(error);
  call.FinishResult();
}

void AddSplit(SplitCall& call, TabletId tablet_id, proto::TabletSplit split) {
  SplitCall::Result& result = call.StartResult();
  result.set_tablet_id(tablet_id.value());
  *result.mutable_split() = std::move(split);
  call.FinishResult();
}

// The split of one tablet, on its leader.
class SplitOperation : public std::enable_shared_from_this<SplitOperation> {
 public:
  SplitOperation(ServerContext& context, std::shared_ptr<SplitCall> call,
                 const proto::SplitTabletsRequest::Tablet& request)
      : context_(context),
        call_(std::move(call)),
        tablet_id_(request.tablet_id()),
        split_{request.split()} {}

  void ScheduleStep() {
    context_.runtime.executor.Post([self = shared_from_this()] {
      self->context_.tablets.WaitForLeader(self->tablet_id_, {},
                                           [self](Tablet* tablet) { self->RunStep(tablet); });
    });
  }

 private:
  void RunStep(Tablet* tablet) {
    if (tablet == nullptr) return FailSplit(context_.tablets.MakeRoutingError(tablet_id_));
    if (tablet->is_split()) return AddResultAfterCreation(*tablet);
    const uint64_t unflushed_bytes = tablet->store().GetStatistics().memtable_bytes;
    const uint64_t previous_bytes = std::exchange(unflushed_bytes_, unflushed_bytes);
    const bool is_prepared = preparation_count_ == kMaxPreparationCount ||
                             (preparation_count_ > 0 && unflushed_bytes <= kMaxUnflushedBytes) ||
                             (preparation_count_ > 1 && unflushed_bytes > previous_bytes / 4 * 3);
    tablet->pipeline().SubmitAlteration(
        is_prepared ? TabletChange(split_) : SplitPreparation{split_},
        [self = shared_from_this(), tablet](std::optional<proto::TabletError> error) {
          if (error) return self->FailSplit(*std::move(error));
          if (tablet->is_split()) return self->ScheduleStep();
          ++self->preparation_count_;
          tablet->replica().RequestSnapshot(
              [self](const auto* /*snapshot*/) { self->ScheduleStep(); });
        });
  }

  void AddResultAfterCreation(Tablet& parent) {
    Task add_result = [self = shared_from_this(), split = parent.split()->message] {
      AddSplit(*self->call_, self->tablet_id_, split);
    };
    CreateChildren(parent, [host = context_.host, add_result = std::move(add_result)]() mutable {
      host->RunAfterSync(std::move(add_result));
    });
  }

  void FailSplit(proto::TabletError error) { AddError(*call_, tablet_id_, std::move(error)); }

  ServerContext& context_;
  const std::shared_ptr<SplitCall> call_;
  const TabletId tablet_id_;
  const Split split_;
  int preparation_count_ = 0;
  uint64_t unflushed_bytes_ = 0;  // Before the last preparation.
};

void HandleDeriveReplicas(ServerContext& context, const proto::DeriveReplicasRequest& request,
                          rpc::ServerCallPtr call) {
  replication::Host& host = *context.host;
  if (BootId(request.boot_id()) != host.GetBootId()) {
    return call->RespondWithError(
        absl::UnavailableError(absl::StrCat("the request is for boot ", request.boot_id(),
                                            ", but this is boot ", host.GetBootId().value())));
  }
  struct PendingCall {
    rpc::ServerCallPtr call;
    int step_count = 1;
  };
  const auto pending = std::make_shared<PendingCall>(PendingCall{std::move(call)});
  const auto finish_step = [&host, pending] {
    if (--pending->step_count > 0) return;
    host.RunAfterSync([pending] { pending->call->Respond(proto::DeriveReplicasResponse()); });
  };
  for (const proto::DeriveReplicasRequest::Tablet& tablet : request.tablets()) {
    const TabletId ancestor_id(tablet.ancestor_tablet_id());
    const auto derive_replica = [&context, ancestor_id, tablet, finish_step] {
      Tablet* ancestor = context.tablets.FindTablet(ancestor_id);
      if (ancestor == nullptr) return finish_step();
      DeriveReplica(*ancestor, tablet, finish_step);
    };
    ++pending->step_count;
    replication::Replica* replica = host.FindReplica(ancestor_id);
    if (tablet.forces_commit() && replica != nullptr && !replica->GetLeaderId()) {
      replica->ForceCommit([derive_replica](const auto& /*index*/) { derive_replica(); });
    } else {
      derive_replica();
    }
  }
  finish_step();
}

}  // namespace

void RegisterSplitService(ServerContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<proto::SplitTabletsRequest>(
      proto::METHOD_SPLIT_TABLETS,
      [&context](const proto::SplitTabletsRequest& request, rpc::ServerCallPtr rpc_call) {
        const auto call =
            std::make_shared<SplitCall>(context, std::move(rpc_call), request.tablets_size());
        for (const proto::SplitTabletsRequest::Tablet& tablet : request.tablets()) {
          std::make_shared<SplitOperation>(context, call, tablet)->ScheduleStep();
        }
      });
  rpc_server.RegisterMethod<proto::SuggestSplitKeysRequest>(
      proto::METHOD_SUGGEST_SPLIT_KEYS,
      [&context](const proto::SuggestSplitKeysRequest& request, rpc::ServerCallPtr call) {
        SuggestSplitKeys(context, request, std::move(call));
      });
  rpc_server.RegisterMethod<proto::DeriveReplicasRequest>(
      proto::METHOD_DERIVE_REPLICAS,
      [&context](const proto::DeriveReplicasRequest& request, rpc::ServerCallPtr call) {
        HandleDeriveReplicas(context, request, std::move(call));
      });
}

}  // namespace nyala::tserver
