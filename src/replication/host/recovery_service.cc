#include "replication/host/recovery_service.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "absl/time/time.h"
#include "base/check.h"
#include "proto/replication.pb.h"
#include "replication/host/recovery_preparer.h"
#include "replication/host/salvaged_entry_transfer.h"
#include "replication/host/survivor_joiner.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/checkpointer.h"

namespace nyala::replication {
namespace {

using TabletResult = proto::RecoverReplicasResponse::TabletResult;

// A repetition must not report the entries up to `forced_index` as committed.
struct ForcedCommit {
  LogIndex forced_index = 0;
  LogIndex commit_index = 0;
  Timestamp commit_timestamp = 0;
};

struct RebuiltTablet {
  TabletResult result;
  google::protobuf::RepeatedPtrField<proto::ServerAddress> named_servers;
};

// A join that cannot repair its replica. It may have outlasted the deadline of its call.
struct FailedJoin {
  LogIndex index = 0;
  std::vector<ServerId> survivor_ids;
  absl::Status status;
};

// What the calls of one server share.
struct RecoveryServiceState {
  std::shared_ptr<RecoveryPreparer> preparer;
  storage::ExtentStore& extent_store;
  std::weak_ptr<SurvivorJoiner> joiner;  // Owned by its running step, since it owns calls.
  std::map<TabletId, ForcedCommit> forced_commits;  // Until the group is founded.
  std::map<TabletId, RebuiltTablet> rebuilt_tablets;
  std::map<TabletId, FailedJoin> failed_joins;  // Until a call is answered before its deadline.
};

struct RecoveryCall {
  std::shared_ptr<RecoveryServiceState> state;
  rpc::ServerCallPtr call;
  std::shared_ptr<const void> admission;
  proto::RecoverReplicasRequest request;
  proto::RecoverReplicasResponse response;
  size_t pending_count = 1;
  EntryPoolMap pools;  // From the damaged logs of all reachable members.
};

void FinishStep(ReplicaSet& replicas, const std::shared_ptr<RecoveryCall>& recovery) {
  if (--recovery->pending_count > 0) return;
  replicas.dependencies().log.RunAfterSync([&replicas, recovery] {
    if (replicas.dependencies().environment.GetTime() < recovery->call->deadline()) {
      for (const uint64_t tablet_id : recovery->request.tablet_ids()) {
        recovery->state->failed_joins.erase(TabletId(tablet_id));
      }
    }
    recovery->call->Respond(recovery->response);
  });
}

// The replica may have missed a change of membership.
raft::Configuration GetLatestConfiguration(const HostedReplica& replica,
                                           const proto::RecoverReplicasRequest& request) {
  const raft::Configuration& active = replica.group().GetActiveConfiguration();
  const auto index = std::ranges::find(request.tablet_ids(), replica.GetTabletId().value()) -
                     request.tablet_ids().begin();
  if (index >= request.configurations_size()) return active;
  const auto committed = FromProto(request.configurations(static_cast<int>(index)));
  return committed.ok() && committed->index > active.index ? *committed : active;
}

// Returns an empty string if the replica may be recovered.
std::string CheckRecovery(const ReplicaSet& replicas, const HostedReplica* replica,
                          const proto::RecoverReplicasRequest& request) {
  if (replica == nullptr) return "the server has no replica of the tablet";
  if (!replicas.dependencies().liveness.is_serving()) return "the server is not serving";
  // The masters choose a replica with damaged extents only if no candidate is intact.
  if (replica->is_corrupt() && !replica->has_failed_read()) return "the replica is corrupt";
  if (replica->GetLeaderId()) return "the tablet has a leader";
  if (std::ranges::any_of(request.lost_server_ids(), [&](uint64_t server_id) {
        return replicas.dependencies().liveness.IsReachable(ServerId(server_id));
      })) {
    return "a server that was declared lost is reachable";
  }
  const raft::Configuration configuration = GetLatestConfiguration(*replica, request);
  // An interrupted import. Its configuration may be long outdated.
  if (replica->group().self().added_index > replica->group().log().last_index()) return "";
  const bool has_majority = configuration.HasQuorum([&](size_t position) {
    return std::ranges::count(request.lost_server_ids(),
                              configuration.members[position].id.server_id.value()) == 0;
  });
  return has_majority ? "a majority of the tablet was not declared lost" : "";
}

// Of a group that follows the entry at `last_index`, and whose only member is `self`.
raft::SnapshotPosition MakeFirstPosition(raft::ReplicaId self, LogIndex last_index, Term term,
                                         Timestamp timestamp) {
  return {.index = last_index + kRecoveryGap,
          .term = Term(term.value() + kRecoveryGap),
          .configuration = {.index = last_index + kRecoveryGap, .members = {{self}}},
          .timestamp = timestamp};
}

absl::Status FoundGroup(ReplicaSet& replicas, TabletId tablet_id, LogIndex index,
                        const proto::Checkpoint& record, Snapshot snapshot,
                        const proto::RecoverReplicasRequest& request) {
  HostedReplica* replica = replicas.FindReplica(tablet_id);
  if (replica == nullptr || replica->group().log().last_index() != index ||
      record.index() != index) {
    return absl::AbortedError("the replica changed during the recovery");
  }
  raft::SnapshotPosition position = MakeFirstPosition(replica->group().self(), index,
                                                      replica->GetTerm(), record.index_timestamp());
  const Term term = position.term;
  if (snapshot.common_state) {
    NYALA_ASSIGN_OR_RETURN(snapshot.common_state,
                           replicas.dependencies().environment.delegate->UpdateRecoveredState(
                               snapshot.common_state, request));
  }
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

// `index` must not precede the applied index.
Timestamp GetEntryTimestamp(const raft::Group& group, LogIndex index) {
  return index == group.applied_index() ? group.applied_timestamp()
                                        : group.log().GetEntry(index).timestamp;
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

void FoundGroupAfterJoin(ReplicaSet& replicas, const StoredCheckpoint& checkpoint,
                         const ForcedCommit& commit, const std::shared_ptr<RecoveryCall>& recovery,
                         SurvivorJoiner::Callback on_done) {
  const proto::Checkpoint& record = checkpoint.record;
  SurvivorJoiner::Request request{
      .record = record,
      .snapshot = {record.state(), checkpoint.extents,
                   replicas.dependencies().server_state.common_states().FindState(
                       record.common_state_id())},
      .commit_index = commit.commit_index,
      .found_group = [&replicas, record, recovery, index = commit.forced_index](Snapshot snapshot) {
        return FoundGroup(replicas, TabletId(record.tablet_id()), index, record,
                          std::move(snapshot), recovery->request);
      }};
  std::vector<ServerId> survivor_ids;
  for (const auto& survivor : recovery->request.damaged_survivors()) {
    if (survivor.tablet_id() != record.tablet_id()) continue;
    request.survivors.push_back(survivor.server());
    survivor_ids.emplace_back(survivor.server().server_id());
    request.has_intact_survivor |= survivor.is_intact();
  }
  if (!request.survivors.empty()) {
    RecoveryServiceState& state = *recovery->state;
    const TabletId tablet_id(record.tablet_id());
    if (const auto failed = state.failed_joins.find(tablet_id);
        failed != state.failed_joins.end() && request.has_intact_survivor &&
        failed->second.index == record.index() && failed->second.survivor_ids == survivor_ids) {
      return on_done(failed->second.status);
    }
    auto record_result = [recovery, tablet_id, index = record.index(), survivor_ids,
                          on_done =
                              std::move(on_done)](const absl::StatusOr<bool>& result) mutable {
      if (absl::IsFailedPrecondition(result.status())) {
        recovery->state->failed_joins[tablet_id] = {index, survivor_ids, result.status()};
      }
      on_done(result);
    };
    std::shared_ptr<SurvivorJoiner> joiner = state.joiner.lock();
    if (!joiner)
      state.joiner = joiner = std::make_shared<SurvivorJoiner>(replicas, state.extent_store);
    return joiner->JoinSurvivors(std::move(request), std::move(record_result));
  }
  const absl::Status status = request.found_group(std::move(request.snapshot));
  on_done(status.ok() ? absl::StatusOr<bool>(false) : status);
}

void RecordRebuiltTablet(ReplicaSet& replicas, RecoveryCall& recovery, const TabletResult& result) {
  const TabletId tablet_id(result.tablet_id());
  recovery.state->forced_commits.erase(tablet_id);
  recovery.state->rebuilt_tablets[tablet_id] = {result, recovery.request.named_servers()};
  replicas.dependencies().environment.runtime.logger.LogWarning(
      "Tablet %d was rebuilt from this server's replica; writes after %s may be lost",
      tablet_id.value(),
      absl::FormatTime(absl::FromUnixNanos(static_cast<int64_t>(result.last_timestamp())),
                       absl::UTCTimeZone()));
}

// Forgets a result once its addresses are named only for the loss of later servers.
void ReportRebuiltTablets(RecoveryCall& recovery) {
  std::erase_if(recovery.state->rebuilt_tablets, [&](const auto& entry) {
    bool has_later_server = false;
    for (const proto::ServerAddress& named : recovery.request.named_servers()) {
      for (const proto::ServerAddress& earlier : entry.second.named_servers) {
        if (named.address() != earlier.address()) continue;
        if (named.server_id() == 0 || named.server_id() == earlier.server_id()) {
          *recovery.response.add_rebuilt_tablets() = entry.second.result;
          return false;
        }
        has_later_server = true;
      }
    }
    return has_later_server;
  });
}

void RecoverReplica(ReplicaSet& replicas, HostedReplica& replica,
                    const std::shared_ptr<RecoveryCall>& recovery, TabletResult& result) {
  raft::Group& group = replica.GetGroupForInput();
  const auto pool = recovery->pools.extract(replica.GetTabletId());
  const LogIndex commit_index =
      pool ? ExtendRunningLog(group, pool.mapped()) : group.commit_index();
  const LogIndex index = group.log().last_index();
  const TabletId tablet_id = replica.GetTabletId();
  const auto [entry, is_new] = recovery->state->forced_commits.try_emplace(tablet_id);
  ForcedCommit& commit = entry->second;
  if (is_new || commit.forced_index != commit_index) {
    commit = {index, commit_index, GetEntryTimestamp(group, commit_index)};
  }
  commit.forced_index = index;
  result.set_uncommitted_entry_count(index - commit.commit_index);
  // A deposed leader's uncommitted entries can be later than writes that its successor
  // acknowledged.
  result.set_last_timestamp(commit.commit_timestamp);
  result.set_is_corrupt(replica.is_corrupt());
  result.set_configuration_index(index + kRecoveryGap);
  group.ForceCommit();
  replica.Process();
  ++recovery->pending_count;
  const auto on_done = [&replicas, &result, recovery](const absl::StatusOr<bool>& is_joined) {
    result.set_refusal(std::string(is_joined.status().message()));
    result.set_is_joined(is_joined.value_or(false));
    if (result.is_joined()) result.set_is_corrupt(false);
    if (is_joined.ok()) RecordRebuiltTablet(replicas, *recovery, result);
    FinishStep(replicas, recovery);
  };
  const auto found_group = [&replicas, recovery, commit, on_done](const StoredCheckpoint* stored) {
    if (stored == nullptr) return on_done(absl::AbortedError("the replica was deleted"));
    FoundGroupAfterJoin(replicas, *stored, commit, recovery, on_done);
  };
  if (group.applied_index() == index) {
    return replicas.checkpointer().RequestCheckpoint(tablet_id, found_group);
  }
  // The replica defers applying while its server is over the memory limit.
  replica.WaitUntilApplied(index, [&replicas, tablet_id, found_group](const auto& applied_index) {
    if (!applied_index.ok()) return found_group(nullptr);
    replicas.checkpointer().RequestCheckpoint(tablet_id, found_group);
  });
}

void BanLostServers(ReplicaSet& replicas, const proto::RecoverReplicasRequest& request) {
  for (const uint64_t server_id : request.lost_server_ids()) {
    replicas.dependencies().history_checker.BanServer(ServerId(server_id));
  }
}

// The replica is a member of no configuration until FoundGroup(), so it neither votes nor leads.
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

void RecoverFromQuarantine(ReplicaSet& replicas, QuarantineStore& quarantine,
                           const std::string& directory_name,
                           const std::vector<TabletResult*>& results,
                           const std::shared_ptr<RecoveryCall>& recovery) {
  std::vector<TabletId> tablet_ids;
  tablet_ids.reserve(results.size());
  for (const TabletResult* result : results) tablet_ids.emplace_back(result->tablet_id());
  ++recovery->pending_count;
  auto on_imported = [&replicas, results, recovery](absl::StatusOr<ImportedDirectory> imported) {
    HostEnvironment& environment = replicas.dependencies().environment;
    absl::Status status = imported.status();
    if (status.ok()) {
      environment.hybrid_clock.ObserveTimestamp(imported->server.clock);
      const std::optional<std::string>& shared_state = imported->server.shared_state;
      if (shared_state) status = environment.delegate->MergeSharedState(*shared_state);
      if (imported->server.is_shared_state_outdated) {
        environment.delegate->OnSharedStateLost(imported->server.clock);
      }
    }
    for (TabletResult* result : results) {
      const TabletId id(result->tablet_id());
      // The log must have no entry of a replica before its checkpoint.
      if (const auto pool = recovery->pools.extract(id); pool && status.ok()) {
        RecoveredReplica& recovered = imported->replicas.at(id).recovered;
        pool.mapped().ExtendLog(recovered);
        for (const raft::Entry& entry : recovered.entries) {
          environment.hybrid_clock.ObserveTimestamp(entry.timestamp);
          recovered.hard_state.term = std::max(recovered.hard_state.term, entry.term);
        }
      }
      const absl::StatusOr<HostedReplica*> replica =
          status.ok() ? AddImportedReplica(replicas, id, std::move(imported->replicas.at(id)),
                                           imported->server)
                      : status;
      result->set_refusal(std::string(replica.status().message()));
      if (!replica.ok()) continue;
      environment.runtime.metrics.CountEvent("quarantined_replicas_imported_total");
      RecoverReplica(replicas, **replica, recovery, *result);
    }
    FinishStep(replicas, recovery);
  };
  quarantine.ImportReplicas(directory_name, std::move(tablet_ids), std::move(on_imported));
}

// `fetch_status` is that of `recovery->pools`.
void RecoverTablets(ReplicaSet& replicas, QuarantineStore& quarantine,
                    const proto::RecoverReplicasRequest& request,
                    const std::shared_ptr<RecoveryCall>& recovery,
                    const absl::Status& fetch_status) {
  std::map<uint64_t, std::optional<std::string>> directory_names;
  for (const proto::QuarantinedReplica& replica : request.quarantined_replicas()) {
    directory_names[replica.tablet_id()] = quarantine.FindDirectory(replica);
  }
  std::map<std::string, std::vector<TabletResult*>> imports;
  bool are_servers_banned = false;
  for (const uint64_t tablet_id : request.tablet_ids()) {
    TabletResult& result = *recovery->response.add_results();
    result.set_tablet_id(tablet_id);
    HostedReplica* replica = replicas.FindReplica(TabletId(tablet_id));
    const std::optional<std::string>& directory_name = directory_names[tablet_id];
    if (!fetch_status.ok()) {
      result.set_refusal(std::string(fetch_status.message()));
    } else if (replica != nullptr || !directory_name) {
      result.set_refusal(CheckRecovery(replicas, replica, request));
    } else if (quarantine.is_importing()) {
      result.set_refusal("the server is still importing quarantined data; repeat the command");
    }
    if (!result.refusal().empty()) continue;
    if (!std::exchange(are_servers_banned, true)) BanLostServers(replicas, request);
    if (replica != nullptr) {
      RecoverReplica(replicas, *replica, recovery, result);
    } else if (directory_name) {
      imports[*directory_name].push_back(&result);
    }
  }
  for (const auto& [directory_name, results] : imports) {
    RecoverFromQuarantine(replicas, quarantine, directory_name, results, recovery);
  }
  FinishStep(replicas, recovery);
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

void RecoverReplicas(ReplicaSet& replicas, QuarantineStore& quarantine,
                     const std::shared_ptr<RecoveryServiceState>& state,
                     const proto::RecoverReplicasRequest& request, rpc::ServerCallPtr call) {
  const auto admission = state->preparer->AdmitRequest(request);
  if (!admission.ok()) return call->RespondWithError(admission.status());
  if (request.tablet_ids().empty() && request.lost_server_ids().empty()) {
    return state->preparer->PrepareReplicas(request, std::move(call));
  }
  const auto recovery =
      std::make_shared<RecoveryCall>(RecoveryCall{state, std::move(call), *admission, request});
  // This server may have waited for the lost ones as its witnesses.
  for (const uint64_t server_id : request.lost_server_ids()) {
    replicas.dependencies().history_checker.DeclareServerLost(ServerId(server_id));
  }
  replicas.dependencies().publisher.UpdateWitnessedOffset();
  if (request.tablet_ids().empty()) {
    BanLostServers(replicas, request);
    ReportRebuiltTablets(*recovery);
  }
  FetchSalvagedEntries(replicas.dependencies().environment,
                       {request.entry_sources().begin(), request.entry_sources().end()},
                       MakeEntryRequest(replicas, request),
                       [&replicas, &quarantine, recovery](absl::StatusOr<EntryPoolMap> pools) {
                         if (pools.ok()) recovery->pools = std::move(*pools);
                         RecoverTablets(replicas, quarantine, recovery->request, recovery,
                                        pools.status());
                       });
}

}  // namespace

proto::QuarantinedReplica SummarizeLog(const HostedReplica& replica) {
  const raft::Group& group = replica.group();
  const raft::Log& log = group.log();
  proto::QuarantinedReplica summary;
  summary.set_tablet_id(replica.GetTabletId().value());
  summary.set_added_index(group.self().added_index);
  *summary.mutable_configuration() = ToProto(group.GetActiveConfiguration());
  summary.set_last_index(log.last_index());
  summary.set_last_term(log.last_term().value());
  summary.set_commit_index(group.commit_index());
  summary.set_commit_timestamp(GetEntryTimestamp(group, group.commit_index()));
  summary.set_last_timestamp(log.size() == 0 ? group.applied_timestamp()
                                             : log.GetEntry(log.last_index()).timestamp);
  return summary;
}

absl::Status FoundGroupFromState(ReplicaSet& replicas, const proto::QuarantinedReplica& origin,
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

void RegisterRecoveryService(ReplicaSet& replicas, QuarantineStore& quarantine,
                             storage::ExtentStore& extent_store) {
  const auto state = std::make_shared<RecoveryServiceState>(
      RecoveryServiceState{std::make_shared<RecoveryPreparer>(replicas), extent_store});
  replicas.dependencies().environment.rpc_server.RegisterMethod<proto::RecoverReplicasRequest>(
      proto::METHOD_RECOVER_REPLICAS,
      std::bind_front(&RecoverReplicas, std::ref(replicas), std::ref(quarantine), state));
}

}  // namespace nyala::replication
