#include "replication/recovery/tablet_rebuilder.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "absl/time/time.h"
#include "base/check.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/recovery/replica_summary.h"
#include "replication/recovery/salvaged_entry_transfer.h"
#include "replication/replicas/checkpointer.h"

namespace nyala::replication {
namespace {

// The catalog's configuration. Its index is 0 if the request has none.
raft::Configuration GetRequestedConfiguration(TabletId tablet_id,
                                              const proto::RecoverReplicasRequest& request) {
  const auto index =
      std::ranges::find(request.tablet_ids(), tablet_id.value()) - request.tablet_ids().begin();
  if (index >= request.configurations_size()) return {};
  return FromProto(request.configurations(static_cast<int>(index))).value_or(raft::Configuration());
}

bool HasQuorumWithoutLostServers(const raft::Configuration& configuration,
                                 const proto::RecoverReplicasRequest& request) {
  return configuration.HasQuorum([&](size_t index) {
    return std::ranges::count(request.lost_server_ids(),
                              configuration.members[index].id.server_id.value()) == 0;
  });
}

bool IsInterruptedImport(const raft::Group& group) {
  return group.self().added_index > group.log().last_index();
}

// Whether an earlier request has rebuilt the tablet, and the catalog does not have that group yet.
bool IsRebuilt(const HostedReplica& replica, const proto::RecoverReplicasRequest& request) {
  const raft::Configuration& active = replica.group().GetActiveConfiguration();
  const raft::Configuration requested = GetRequestedConfiguration(replica.GetTabletId(), request);
  return !requested.members.empty() && HasRecoveryGap(requested.index, active.index) &&
         !IsInterruptedImport(replica.group()) && HasQuorumWithoutLostServers(active, request);
}

// Returns an empty string if the replica may be recovered.
std::string CheckRecovery(const ReplicaSet& replicas, const HostedReplica* replica,
                          const proto::RecoverReplicasRequest& request) {
  if (replica == nullptr) return "the server has no replica of the tablet";
  if (!replicas.dependencies().liveness.is_serving()) {
    return "the server is not serving yet; repeat the command";
  }
  if (replica->is_corrupt() && !replica->has_failed_read()) {
    return "the replica has a command that its server's release cannot apply";
  }
  if (replica->GetLeaderId()) return "the tablet has a leader";
  if (std::ranges::any_of(request.lost_server_ids(), [&](uint64_t server_id) {
        return replicas.dependencies().liveness.IsReachable(ServerId(server_id));
      })) {
    return "a server that was declared lost is reachable";
  }
  if (IsInterruptedImport(replica->group())) return "";  // Its configuration may be long outdated.
  // The replica may have missed a change of membership.
  const raft::Configuration& active = replica->group().GetActiveConfiguration();
  const raft::Configuration requested = GetRequestedConfiguration(replica->GetTabletId(), request);
  return HasQuorumWithoutLostServers(requested.index > active.index ? requested : active, request)
             ? "a majority of the tablet was not declared lost"
             : "";
}

absl::Status MakeReplicaChangedError() {
  return absl::AbortedError("the replica changed during the recovery; repeat the command");
}

absl::Status MakeUpgradeRequiredError() {
  return absl::FailedPreconditionError(
      "its most recent replica is corrupt, and release 0.4.0 would delete the other survivors; "
      "upgrade their servers and the masters, and repeat the command");
}

absl::Status MakeReadErrorRefusal() {
  return absl::FailedPreconditionError(
      "its most recent replica is corrupt, and its survivors could not be read completely within "
      "30 "
      "s, so the others did not repair it. If the read errors can end, end them and repeat the "
      "command; otherwise pass --accept-loss, which leaves some rows unreadable");
}

// An empty `refusal` means success.
void AddResult(TabletId tablet_id, std::string refusal, proto::RecoverReplicasResponse& response) {
  proto::RecoverReplicasResponse::TabletResult& result = *response.add_results();
  result.set_tablet_id(tablet_id.value());
  result.set_refusal(std::move(refusal));
}

// Of a group that follows the entry at `last_index`, and whose only member is `self`.
raft::SnapshotPosition MakeFirstPosition(raft::ReplicaId self, LogIndex last_index, Term term,
                                         Timestamp timestamp) {
  return {.index = last_index + kRecoveryGap,
          .term = Term(term.value() + kRecoveryGap),
          .configuration = {.index = last_index + kRecoveryGap, .members = {{self}}},
          .timestamp = timestamp};
}

// Returns the last index that is known to be committed.
LogIndex ExtendRunningLog(raft::Group& group, const EntryPool& pool) {
  const LogIndex commit_index = group.commit_index();
  const auto entries = group.log().GetEntriesFrom(commit_index + 1);
  RecoveredReplica tail{.checkpoint = proto::Checkpoint(),
                        .first_index = commit_index + 1,
                        .entries = {entries.begin(), entries.end()}};
  tail.checkpoint->set_index(commit_index);
  tail.checkpoint->set_index_term(group.log().GetTerm(commit_index).value());
  pool.ExtendLog(tail);
  group.ForceReplaceUncommittedEntries(tail.entries);
  return tail.GetCommitIndex();
}

void BanLostServers(ReplicaSet& replicas, const proto::RecoverReplicasRequest& request) {
  for (const uint64_t server_id : request.lost_server_ids()) {
    replicas.dependencies().history_checker.BanServer(ServerId(server_id));
  }
}

// The replica is a member of no configuration until BootstrapGroup(), so it neither votes nor
// leads.
absl::StatusOr<HostedReplica*> AddImportedReplica(ReplicaSet& replicas, TabletId tablet_id,
                                                  ImportedReplica imported,
                                                  const RecoveredServer& server) {
  RecoveredReplica& recovered = imported.recovered;
  NYALA_ASSIGN_OR_RETURN(raft::SnapshotPosition position,
                         GetSnapshotPosition(*recovered.checkpoint));
  const LogIndex added_index = position.index + recovered.entries.size() + kRecoveryGap;
  if (replicas.FindReplica(tablet_id) != nullptr || replicas.IsDeleted(tablet_id, added_index)) {
    return absl::AbortedError("the tablet changed during the import; repeat the command");
  }
  // Their offsets are those of another log. The first checkpoint covers them all.
  for (raft::Entry& entry : recovered.entries) {
    entry.stored_offset = replicas.dependencies().log.file_log().GetAppendedOffset();
  }
  const auto common_state = server.common_states.find(recovered.checkpoint->common_state_id());
  return replicas.AddReplica(
      std::make_unique<HostedReplica>(replicas, tablet_id, added_index, recovered.hard_state,
                                      std::move(position), std::move(recovered.entries),
                                      recovered.commit_index),
      {recovered.checkpoint->state(), std::move(imported.extents),
       common_state == server.common_states.end() ? nullptr : common_state->second});
}

proto::ReadSalvagedEntriesRequest MakeEntryRequest(const ReplicaSet& replicas,
                                                   const proto::RecoverReplicasRequest& request) {
  std::map<uint64_t, LogIndex> commit_indexes;
  for (const proto::QuarantinedReplica& replica : request.quarantined_replicas()) {
    commit_indexes[replica.tablet_id()] = replica.commit_index();
  }
  proto::ReadSalvagedEntriesRequest entry_request;
  entry_request.set_cluster_id(replicas.dependencies().server_state.cluster_id().value());
  for (const uint64_t tablet_id : request.tablet_ids()) {
    const HostedReplica* replica = replicas.FindReplica(TabletId(tablet_id));
    auto& tablet = *entry_request.add_tablets();
    tablet.set_tablet_id(tablet_id);
    tablet.set_first_index(
        (replica != nullptr ? replica->group().commit_index() : commit_indexes[tablet_id]) + 1);
  }
  return entry_request;
}

}  // namespace

TabletRebuilder::TabletRebuilder(ReplicaSet& replicas, QuarantineStore& quarantine,
                                 ReplicaRetainer& retainer, storage::ExtentStore& extent_store)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      quarantine_(quarantine),
      preparer_(replicas, retainer),
      reconstructor_(replicas, extent_store) {}

void TabletRebuilder::Start() {
  environment_.rpc_server.RegisterMethod<proto::RecoverReplicasRequest>(
      proto::METHOD_RECOVER_REPLICAS, std::bind_front(&TabletRebuilder::HandleRequest, this));
}

void TabletRebuilder::HandleRequest(proto::RecoverReplicasRequest request,
                                    rpc::ServerCallPtr server_call) {
  const auto admission = preparer_.AdmitRequest(request);
  if (!admission.ok()) return server_call->RespondWithError(admission.status());
  if (request.tablet_ids().empty() && request.lost_server_ids().empty()) {
    return preparer_.PrepareReplicas(request, std::move(server_call));
  }
  // This server may have waited for the lost ones as its witnesses.
  for (const uint64_t server_id : request.lost_server_ids()) {
    replicas_.dependencies().history_checker.DeclareServerLost(ServerId(server_id));
  }
  replicas_.dependencies().publisher.UpdateWitnessedOffset();
  if (request.tablet_ids().empty()) BanLostServers(replicas_, request);
  const auto call =
      std::make_shared<Call>(Call{std::move(server_call), *admission, std::move(request)});
  const auto& sources = call->request.entry_sources();
  FetchSalvagedEntries(environment_, {sources.begin(), sources.end()},
                       MakeEntryRequest(replicas_, call->request),
                       [this, call](absl::StatusOr<EntryPoolMap> pools) {
                         if (pools.ok()) call->pools = std::move(*pools);
                         RecoverTablets(call, pools.status());
                       });
}

// `fetch_status` is that of `call->pools`.
void TabletRebuilder::RecoverTablets(const CallRef& call, const absl::Status& fetch_status) {
  const proto::RecoverReplicasRequest& request = call->request;
  std::map<uint64_t, std::optional<std::string>> directory_names;
  for (const proto::QuarantinedReplica& replica : request.quarantined_replicas()) {
    directory_names[replica.tablet_id()] = quarantine_.FindDirectory(replica);
  }
  std::map<std::string, std::vector<TabletId>> imports;
  bool are_servers_banned = false;
  for (const uint64_t id : request.tablet_ids()) {
    const TabletId tablet_id(id);
    if (const auto running = rebuilds_.find(tablet_id); running != rebuilds_.end()) {
      running->second.calls.push_back(call);
      ++call->pending_step_count;
      continue;
    }
    HostedReplica* replica = replicas_.FindReplica(tablet_id);
    if (replica != nullptr && IsRebuilt(*replica, request)) {
      AddResult(tablet_id, /*refusal=*/"", call->response);
      continue;
    }
    const std::optional<std::string>& directory_name = directory_names[id];
    std::string refusal;
    if (unreported_read_error_ids_.erase(tablet_id) != 0 && request.refuses_loss()) {
      refusal = std::string(MakeReadErrorRefusal().message());
    } else if (!fetch_status.ok()) {
      refusal = std::string(fetch_status.message());
    } else if (replica != nullptr || !directory_name) {
      refusal = CheckRecovery(replicas_, replica, request);
    } else if (quarantine_.is_importing()) {
      refusal = "the server is still importing quarantined data; repeat the command";
    }
    if (!refusal.empty()) {
      AddResult(tablet_id, std::move(refusal), call->response);
      continue;
    }
    if (!std::exchange(are_servers_banned, true)) BanLostServers(replicas_, request);
    if (replica != nullptr) {
      ForceCommit(call, *replica);
    } else if (directory_name) {
      imports[*directory_name].push_back(tablet_id);
    }
  }
  for (const auto& [directory_name, tablet_ids] : imports) {
    ++call->pending_step_count;
    quarantine_.ImportReplicas(
        directory_name, tablet_ids,
        std::bind_front(&TabletRebuilder::AddImportedReplicas, this, call, tablet_ids));
  }
  FinishStep(call);
}

void TabletRebuilder::AddImportedReplicas(const CallRef& call,
                                          const std::vector<TabletId>& tablet_ids,
                                          absl::StatusOr<ImportedDirectory> imported) {
  absl::Status status = imported.status();
  if (status.ok()) {
    environment_.hybrid_clock.ObserveTimestamp(imported->server.clock);
    const std::optional<std::string>& shared_state = imported->server.shared_state;
    if (shared_state) status = environment_.delegate->MergeSharedState(*shared_state);
    if (imported->server.is_shared_state_outdated) {
      environment_.delegate->OnSharedStateLost(imported->server.clock);
    }
  }
  for (const TabletId tablet_id : tablet_ids) {
    if (!status.ok()) {
      AddResult(tablet_id, std::string(status.message()), call->response);
      continue;
    }
    ImportedReplica& contents = imported->replicas.at(tablet_id);
    // The log must have no entry of a replica before its checkpoint.
    if (const auto pool = call->pools.extract(tablet_id)) {
      RecoveredReplica& recovered = contents.recovered;
      pool.mapped().ExtendLog(recovered);
      for (const raft::Entry& entry : recovered.entries) {
        environment_.hybrid_clock.ObserveTimestamp(entry.timestamp);
        recovered.hard_state.term = std::max(recovered.hard_state.term, entry.term);
      }
    }
    const bool is_corrupt = contents.is_corrupt;
    const absl::StatusOr<HostedReplica*> replica =
        AddImportedReplica(replicas_, tablet_id, std::move(contents), imported->server);
    if (!replica.ok()) {
      AddResult(tablet_id, std::string(replica.status().message()), call->response);
      continue;
    }
    environment_.runtime.metrics.CountEvent("quarantined_replicas_imported_total");
    if (is_corrupt) {
      (*replica)->ReportCorruption(absl::DataLossError("its quarantined replica is corrupt"));
    }
    ForceCommit(call, **replica);
  }
  FinishStep(call);
}

void TabletRebuilder::FinishStep(const CallRef& call) {
  if (--call->pending_step_count > 0) return;
  replicas_.dependencies().log.RunAfterSync([call] { call->server_call->Respond(call->response); });
}

void TabletRebuilder::ForceCommit(const CallRef& call, HostedReplica& replica) {
  const TabletId tablet_id = replica.GetTabletId();
  raft::Group& group = replica.GetGroupForInput();
  const auto pool = call->pools.extract(tablet_id);
  Rebuild& rebuild = rebuilds_[tablet_id];
  rebuild.commit_index = pool ? ExtendRunningLog(group, pool.mapped()) : group.commit_index();
  rebuild.last_index = group.log().last_index();
  rebuild.calls.push_back(call);
  ++call->pending_step_count;
  rebuild.result.set_tablet_id(tablet_id.value());
  rebuild.result.set_uncommitted_entry_count(rebuild.last_index - rebuild.commit_index);
  // A deposed leader's uncommitted entries can be later than writes that its successor
  // acknowledged.
  rebuild.result.set_last_timestamp(GetEntryTimestamp(group, rebuild.commit_index));
  replica.ForceCommit([this, tablet_id](const auto& applied_index) {
    if (!applied_index.ok()) return ReconstructSnapshot(tablet_id, nullptr);
    replicas_.checkpointer().RequestCheckpoint(
        tablet_id, std::bind_front(&TabletRebuilder::ReconstructSnapshot, this, tablet_id));
  });
}

void TabletRebuilder::ReconstructSnapshot(TabletId tablet_id, const StoredCheckpoint* checkpoint) {
  const Rebuild& rebuild = rebuilds_.at(tablet_id);
  if (checkpoint == nullptr || checkpoint->record.index() != rebuild.last_index) {
    return FinishRebuild(tablet_id, MakeReplicaChangedError());
  }
  const proto::Checkpoint& record = checkpoint->record;
  Snapshot snapshot{
      record.state(), checkpoint->extents,
      replicas_.dependencies().server_state.common_states().FindState(record.common_state_id())};
  std::vector<proto::ServerAddress> survivors;
  bool are_survivors_retained = true;
  for (const auto& survivor : rebuild.calls.front()->request.damaged_survivors()) {
    if (survivor.tablet_id() != tablet_id.value()) continue;
    survivors.push_back(survivor.server());
    are_survivors_retained &= survivor.retains_replica();
  }
  const Timestamp timestamp = record.index_timestamp();
  if (survivors.empty()) {
    return FinishRebuild(tablet_id, BootstrapGroup(tablet_id, timestamp, std::move(snapshot)));
  }
  auto on_done = [this, tablet_id, timestamp, snapshot,
                  are_survivors_retained](const absl::StatusOr<Snapshot>& intact) {
    if (!intact.ok()) {
      environment_.runtime.logger.LogError("Cannot reconstruct the damaged rows of tablet %d: %s",
                                           tablet_id.value(), intact.status().ToString());
      if (!are_survivors_retained) return FinishRebuild(tablet_id, MakeUpgradeRequiredError());
      const Call& call = *rebuilds_.at(tablet_id).calls.back();
      if (absl::IsUnavailable(intact.status()) && call.request.refuses_loss()) {
        if (call.server_call->deadline() <= environment_.GetTime()) {
          unreported_read_error_ids_.insert(tablet_id);
        }
        return FinishRebuild(tablet_id, MakeReadErrorRefusal());
      }
    }
    // A copy from an equally recent peer may have restored the replica during the attempt.
    if (HostedReplica* replica = replicas_.FindReplica(tablet_id);
        !intact.ok() && replica != nullptr && !replica->is_corrupt() &&
        replica->recovery().extents != snapshot.extents) {
      return FinishRebuild(tablet_id, MakeReplicaChangedError());
    }
    rebuilds_.at(tablet_id).result.set_is_joined(intact.ok());
    FinishRebuild(tablet_id, BootstrapGroup(tablet_id, timestamp, intact.value_or(snapshot)));
  };
  reconstructor_.ReconstructSnapshot({record, std::move(snapshot), rebuild.commit_index,
                                      std::move(survivors), std::move(on_done)});
}

absl::Status TabletRebuilder::BootstrapGroup(TabletId tablet_id, Timestamp timestamp,
                                             Snapshot snapshot) {
  Rebuild& rebuild = rebuilds_.at(tablet_id);
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  if (replica == nullptr || replica->group().log().last_index() != rebuild.last_index) {
    return MakeReplicaChangedError();
  }
  rebuild.result.set_is_corrupt(replica->is_corrupt() && !rebuild.result.is_joined());
  const raft::SnapshotPosition position =
      MakeFirstPosition(replica->group().self(), rebuild.last_index, replica->GetTerm(), timestamp);
  if (snapshot.common_state) {
    NYALA_ASSIGN_OR_RETURN(snapshot.common_state,
                           environment_.delegate->UpdateRecoveredState(
                               snapshot.common_state, rebuild.calls.back()->request));
  }
  environment_.delegate->MarkSnapshotRecovered(snapshot);
  NYALA_RETURN_IF_ERROR(replicas_.ReplaceState(*replica, position, position.term, snapshot));
  replicas_.checkpointer().StoreInitialCheckpoint(*replica, std::move(snapshot));
  if (rebuild.result.is_corrupt()) {
    replica->ReportCorruption(absl::DataLossError("it was rebuilt from a corrupt replica"));
  }
  // No majority holds this configuration. If the catalog had it and this disk lost it, the masters
  // would consider the tablet recovered.
  replica->SetConfigurationUnsynced(true);
  replicas_.dependencies().log.RunAfterSync([this, tablet_id] {
    if (HostedReplica* synced = replicas_.FindReplica(tablet_id)) {
      synced->SetConfigurationUnsynced(false);
      environment_.delegate->OnReplicaChanged(tablet_id);
    }
  });
  environment_.runtime.metrics.CountEvent("forced_recoveries_total");
  environment_.runtime.logger.LogWarning(
      "Tablet %d was rebuilt from this server's replica; writes after %s may be lost",
      tablet_id.value(),
      absl::FormatTime(absl::FromUnixNanos(static_cast<int64_t>(rebuild.result.last_timestamp())),
                       absl::UTCTimeZone()));
  return absl::OkStatus();
}

void TabletRebuilder::FinishRebuild(TabletId tablet_id, const absl::Status& status) {
  Rebuild rebuild = std::move(rebuilds_.extract(tablet_id).mapped());
  rebuild.result.set_refusal(std::string(status.message()));
  for (const CallRef& call : rebuild.calls) {
    *call->response.add_results() = rebuild.result;
    FinishStep(call);
  }
}

absl::Status BootstrapGroupFromState(ReplicaSet& replicas, const proto::QuarantinedReplica& origin,
                                     std::string state) {
  const raft::ReplicaId self{replicas.dependencies().server_state.server_id(),
                             origin.last_index() + kRecoveryGap};
  const raft::SnapshotPosition position = MakeFirstPosition(
      self, origin.last_index(), Term(origin.last_term()), origin.last_timestamp());
  Snapshot snapshot{.state = std::move(state)};
  auto created =
      std::make_unique<HostedReplica>(replicas, TabletId(origin.tablet_id()), self.added_index,
                                      raft::HardState{position.term}, position);
  NYALA_ASSIGN_OR_RETURN(HostedReplica * replica,
                         replicas.AddReplica(std::move(created), snapshot));
  replicas.checkpointer().StoreInitialCheckpoint(*replica, std::move(snapshot));
  return absl::OkStatus();
}

}  // namespace nyala::replication
