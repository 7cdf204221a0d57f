#include "replication/host/recovery_service.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "proto/replication.pb.h"
#include "replication/log/shared_log.h"
#include "replication/replicas/checkpointer.h"

namespace nyala::replication {
namespace {

// The new group starts this far ahead in index and term, so that it supersedes whatever the lost
// members did, in the catalog and in clients' caches.
constexpr uint64_t kRecoveryGap = uint64_t{1} << 32;

using TabletResult = proto::RecoverReplicasResponse::TabletResult;

struct RecoveryCall {
  rpc::ServerCallPtr call;
  proto::RecoverReplicasResponse response;
  size_t pending_count = 1;
};

void FinishStep(ReplicaSet& replicas, const std::shared_ptr<RecoveryCall>& recovery) {
  if (--recovery->pending_count > 0) return;
  replicas.dependencies().log.RunAfterSync(
      [recovery] { recovery->call->Respond(recovery->response); });
}

// Returns an empty string if the replica may be recovered.
std::string CheckRecovery(const ReplicaSet& replicas, const HostedReplica* replica,
                          const proto::RecoverReplicasRequest& request) {
  if (replica == nullptr) return "the server has no replica of the tablet";
  if (!replicas.dependencies().liveness.is_serving()) return "the server is not serving";
  if (replica->is_corrupt()) return "the replica is corrupt";
  if (replica->GetLeaderId()) return "the tablet has a leader";
  if (std::ranges::any_of(request.lost_server_ids(), [&](uint64_t server_id) {
        return replicas.dependencies().liveness.IsReachable(ServerId(server_id));
      })) {
    return "a server that was declared lost is reachable";
  }
  const raft::Configuration& configuration = replica->group().GetActiveConfiguration();
  const bool has_majority = configuration.HasQuorum([&](size_t position) {
    return std::ranges::count(request.lost_server_ids(),
                              configuration.members[position].id.server_id.value()) == 0;
  });
  return has_majority ? "a majority of the tablet was not declared lost" : "";
}

absl::Status FoundGroup(ReplicaSet& replicas, TabletId tablet_id, LogIndex index,
                        const StoredCheckpoint& checkpoint) {
  HostedReplica* replica = replicas.FindReplica(tablet_id);
  if (replica == nullptr || replica->group().log().last_index() != index ||
      checkpoint.record.index() != index) {
    return absl::AbortedError("the replica changed during the recovery");
  }
  const Term term(replica->GetTerm().value() + kRecoveryGap);
  raft::SnapshotPosition position{
      .index = index + kRecoveryGap,
      .term = term,
      .configuration = {.index = index + kRecoveryGap, .members = {{replica->group().self()}}},
      .timestamp = checkpoint.record.index_timestamp()};
  const Snapshot snapshot{checkpoint.record.state(), checkpoint.extents};
  absl::Status status = replicas.ReplaceState(*replica, std::move(position), term, snapshot);
  if (status.ok()) {
    replicas.checkpointer().StoreInitialCheckpoint(*replica, snapshot);
    // No majority holds this configuration. If the catalog had it and this disk lost it, the
    // masters would consider the tablet recovered.
    replica->SetConfigurationUnsynced(true);
    replicas.dependencies().log.RunAfterSync([&replicas, tablet_id] {
      if (HostedReplica* synced = replicas.FindReplica(tablet_id)) {
        synced->SetConfigurationUnsynced(false);
        replicas.dependencies().environment.delegate->OnReplicaChanged(tablet_id);
      }
    });
    replicas.dependencies().environment.runtime.metrics.CountEvent("forced_recoveries_total");
  }
  return status;
}

void RecoverReplica(ReplicaSet& replicas, HostedReplica& replica,
                    const std::shared_ptr<RecoveryCall>& recovery, TabletResult& result) {
  raft::Group& group = replica.GetGroupForInput();
  const LogIndex index = group.log().last_index();
  result.set_uncommitted_entry_count(index - group.commit_index());
  group.ForceCommit();
  replica.Process();
  result.set_last_timestamp(group.GetAppliedPosition().timestamp);
  ++recovery->pending_count;
  const TabletId tablet_id = replica.GetTabletId();
  replicas.checkpointer().RequestCheckpoint(tablet_id, [&replicas, &result, recovery, tablet_id,
                                                        index](const StoredCheckpoint* stored) {
    const absl::Status status = stored != nullptr ? FoundGroup(replicas, tablet_id, index, *stored)
                                                  : absl::AbortedError("the replica was deleted");
    result.set_refusal(std::string(status.message()));
    FinishStep(replicas, recovery);
  });
}

void RecoverReplicas(ReplicaSet& replicas, const proto::RecoverReplicasRequest& request,
                     rpc::ServerCallPtr call) {
  const auto recovery = std::make_shared<RecoveryCall>(RecoveryCall{std::move(call)});
  // This server may have waited for the lost ones as its witnesses.
  for (const uint64_t server_id : request.lost_server_ids()) {
    replicas.dependencies().history_checker.DeclareServerLost(ServerId(server_id));
  }
  replicas.dependencies().publisher.UpdateWitnessedOffset();
  for (const uint64_t tablet_id : request.tablet_ids()) {
    TabletResult& result = *recovery->response.add_results();
    result.set_tablet_id(tablet_id);
    HostedReplica* replica = replicas.FindReplica(TabletId(tablet_id));
    result.set_refusal(CheckRecovery(replicas, replica, request));
    if (!result.refusal().empty()) continue;
    if (recovery->pending_count == 1) {
      for (const uint64_t server_id : request.lost_server_ids()) {
        replicas.dependencies().history_checker.BanServer(ServerId(server_id));
      }
    }
    RecoverReplica(replicas, *replica, recovery, result);
  }
  FinishStep(replicas, recovery);
}

}  // namespace

void RegisterRecoveryService(ReplicaSet& replicas) {
  replicas.dependencies().environment.rpc_server.RegisterMethod<proto::RecoverReplicasRequest>(
      proto::METHOD_RECOVER_REPLICAS, std::bind_front(&RecoverReplicas, std::ref(replicas)));
}

}  // namespace nyala::replication
