#include "replication/host/admin_service.h"

#include <algorithm>
#include <functional>

#include "proto/replication.pb.h"
#include "replication/log/server_state.h"
#include "replication/proto_conversion.h"
#include "replication/recovery/replica_summary.h"

namespace nyala::replication {
namespace {

proto::ReplicaStatus GetDetailedStatus(const HostedReplica& replica) {
  const raft::Group& group = replica.group();
  const raft::Configuration& active = group.GetActiveConfiguration();
  proto::ReplicaStatus status = replica.GetStatus();
  status.set_has_pending_change(active.HasPendingChange() ||
                                active.index != group.applied_configuration().index);
  status.set_is_corrupt(replica.is_corrupt());
  status.set_applied_index(group.applied_index());
  status.set_last_index(group.log().last_index());
  status.set_last_term(group.log().last_term().value());
  status.set_commit_index(group.commit_index());
  status.set_commit_timestamp(GetEntryTimestamp(group, group.commit_index()));
  if (group.HasLostEntries()) {
    status.set_lost_last_term(group.lost_log_end().first.value());
    status.set_lost_last_index(group.lost_log_end().second);
  }
  if (active.index != group.applied_configuration().index) {
    *status.mutable_uncommitted_configuration() = ToProto(active);
  }
  for (const raft::Member& member : active.members) {
    if (group.is_leader() && !group.IsCaughtUp(member.id.server_id)) {
      status.add_lagging_server_ids(member.id.server_id.value());
    }
  }
  return status;
}

void GetServerStatus(Host& host, ReplicaSet& replicas, size_t unreadable_block_count,
                     const proto::GetServerStatusRequest& request, rpc::ServerCallPtr call) {
  const ServerState& state = replicas.dependencies().server_state;
  proto::GetServerStatusResponse response;
  response.set_server_id(state.server_id().value());
  *response.mutable_degradation() = host.GetDegradation(host.GetServerId());
  response.set_boot_id(state.boot_id().value());
  response.set_cluster_id(state.cluster_id().value());
  response.set_is_master(state.is_master());
  *response.mutable_disk() = space::ToProto(replicas.dependencies().environment.space->status());
  response.set_is_active(replicas.dependencies().liveness.is_serving());
  response.set_has_restarted(state.GetBootHistory().positions_size() > 1);
  response.set_has_quarantined_data(host.HasQuarantinedData());
  response.set_has_damaged_log(!replicas.dependencies().server_state.damaged_replicas().empty());
  response.set_has_unreadable_log(response.has_damaged_log() && unreadable_block_count > 0);
  *response.mutable_info() = host.GetServerInfo();
  response.set_master_epoch(state.master_epoch());
  response.set_address(state.GetAddress(state.server_id()));
  if (request.include_masters()) {
    *response.mutable_master_list() = replicas.dependencies().environment.delegate->GetMasterList();
  }
  if (request.include_replicas()) {
    for (const auto& [tablet_id, replica] : replicas.replicas()) {
      proto::ReplicaStatus& status = *response.add_replicas() = GetDetailedStatus(*replica);
      if (!request.is_for_health_check()) continue;
      if (!status.is_leader()) status.clear_committed_configuration();
      status.clear_last_index();
      status.clear_last_term();
      status.clear_commit_index();
      status.clear_commit_timestamp();
    }
  }
  call->Respond(response);
}

void ReplaceReplicas(ReplicaSet& replicas, const proto::ReplaceReplicaRequest& request,
                     rpc::ServerCallPtr call) {
  proto::ReplaceReplicaResponse response;
  for (const auto& replacement : request.replacements()) {
    HostedReplica* replica = replicas.FindReplica(TabletId(replacement.tablet_id()));
    const absl::Status status = replica != nullptr ? replica->ReplaceReplica(replacement)
                                                   : absl::NotFoundError("no such replica");
    if (status.ok()) continue;
    proto::ReplaceReplicaResponse::Refusal& refusal = *response.add_refusals();
    refusal.set_tablet_id(replacement.tablet_id());
    proto::TabletError& error = *refusal.mutable_error();
    if (replica == nullptr) {
      error.set_code(proto::TabletError::REPLICA_NOT_FOUND);
    } else if (absl::IsUnavailable(status)) {
      error = replica->MakeNotLeaderError();
    } else {
      error.set_code(proto::TabletError::INVALID_REQUEST);
    }
    error.set_message(std::string(status.message()));
  }
  call->Respond(response);
}

// A retired replica serves no reads and is not repaired, so it keeps a lost server as a member.
bool IsMemberOfOnlyRetiredReplicas(ReplicaSet& replicas, ServerId server_id) {
  bool is_member = false;
  for (const auto& [tablet_id, replica] : replicas.replicas()) {
    if (replica->group().GetActiveConfiguration().FindMember(server_id) == nullptr) continue;
    if (!replica->GetStateMachine().IsRetired()) return false;
    is_member = true;
  }
  return is_member;
}

void TransferLeaderships(Host& host, ReplicaSet& replicas, const CatchUpSender& catch_up_sender,
                         const proto::TransferLeadershipRequest& request, rpc::ServerCallPtr call) {
  const bool has_suspect_peer = std::ranges::any_of(host.ListSuspectPeers(), [&](ServerId peer_id) {
    return !IsMemberOfOnlyRetiredReplicas(replicas, peer_id);
  });
  for (const auto& transfer : request.transfers()) {
    HostedReplica* replica = replicas.FindReplica(TabletId(transfer.tablet_id()));
    const ServerId target_id(transfer.new_leader_id());
    // The master learns of a silent or degraded server later than its peers do.
    if (std::ranges::count(host.ListSuspectPeers(), target_id) > 0) continue;
    // Reads already wait for witnesses then, and an election would add its delay to theirs.
    if (transfer.is_balancing() && has_suspect_peer) continue;
    // A server that is still catching up on other tablets would be slow to lead this one.
    if (replica != nullptr && replica->IsReadyLeader() && !catch_up_sender.HasBacklog(target_id)) {
      replica->GetGroupForInput().TransferLeadership(target_id);
    }
  }
  call->Respond(proto::TransferLeadershipResponse());
}

void RenewIdentity(Host& host, ReplicaSet& replicas, const proto::RenewIdentityRequest& request,
                   rpc::ServerCallPtr call) {
  const absl::StatusOr<raft::Configuration> proof = FromProto(request.configuration());
  const HostedReplica* replica = replicas.FindReplica(kCatalogTabletId);
  if (!replicas.dependencies().server_state.is_master() || !proof.ok() ||
      (replica != nullptr && !proof->Excludes(replica->group().self()))) {
    call->RespondWithError(absl::FailedPreconditionError("the server may hold a current replica"));
    return;
  }
  call->Respond(proto::RenewIdentityResponse());
  host.RejoinAsNewServer("this disk's identity is not a member of the master group");
}

}  // namespace

void RegisterAdminService(Host& host, ReplicaSet& replicas, const CatchUpSender& catch_up_sender,
                          size_t unreadable_block_count) {
  rpc::RpcServer& server = replicas.dependencies().environment.rpc_server;
  server.RegisterMethod<proto::GetServerStatusRequest>(
      proto::METHOD_GET_SERVER_STATUS, std::bind_front(&GetServerStatus, std::ref(host),
                                                       std::ref(replicas), unreadable_block_count));
  server.RegisterMethod<proto::ReplaceReplicaRequest>(
      proto::METHOD_REPLACE_REPLICA, std::bind_front(&ReplaceReplicas, std::ref(replicas)));
  server.RegisterMethod<proto::TransferLeadershipRequest>(
      proto::METHOD_TRANSFER_LEADERSHIP,
      std::bind_front(&TransferLeaderships, std::ref(host), std::ref(replicas),
                      std::cref(catch_up_sender)));
  server.RegisterMethod<proto::RenewIdentityRequest>(
      proto::METHOD_RENEW_IDENTITY,
      std::bind_front(&RenewIdentity, std::ref(host), std::ref(replicas)));
}

}  // namespace nyala::replication
