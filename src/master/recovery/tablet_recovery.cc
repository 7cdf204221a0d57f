#include "master/recovery/tablet_recovery.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/proto_conversion.h"
#include "replication/quarantine.h"

namespace nyala::master {
namespace {

void CopyRecord(const proto::RecoveryRecord& record,
                proto::RecoverTabletsResponse::Tablet& result) {
  result.set_survivor_address(record.survivor().address());
  result.set_last_timestamp(record.commit_timestamp());
  result.set_uncommitted_entry_count(record.uncommitted_entry_count());
}

// An address that is named only for the loss of a later server does not count.
bool SharesNamedServer(const proto::RecoveryRecord& record, const auto& named_servers) {
  const auto is_same_server = [](const auto& named, const auto& earlier) {
    return named.address() == earlier.address() &&
           (named.server_id() == 0 || named.server_id() == earlier.server_id());
  };
  return std::ranges::find_first_of(named_servers, record.named_servers(), is_same_server) !=
         named_servers.end();
}

// Null if the server has not answered, or has no replica of the tablet.
template <typename Replica>
const Replica* FindReplica(const std::map<ServerId, std::map<TabletId, Replica>>& answers,
                           ServerId server_id, TabletId tablet_id) {
  const auto answer = answers.find(server_id);
  if (answer == answers.end()) return nullptr;
  const auto found = answer->second.find(tablet_id);
  return found == answer->second.end() ? nullptr : &found->second;
}

}  // namespace

void TabletRecovery::HandleRecoverTablets(proto::RecoverTabletsRequest request,
                                          rpc::ServerCallPtr call) {
  const auto recovery = std::make_shared<Recovery>(Recovery{std::move(request), std::move(call)});
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, recovery](const absl::StatusOr<LogIndex>& index) {
        if (!index.ok()) {
          context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
        } else if (const absl::Status status = ResolveAddresses(*recovery); !status.ok()) {
          recovery->call->RespondWithError(status);
        } else {
          SurveySurvivors(recovery);
        }
      }));
}

absl::Status TabletRecovery::ResolveAddresses(Recovery& recovery) const {
  if (context_.view.HasUnknownServer() || repair_planner_.HasBacklog()) {
    return absl::UnavailableError("the master has not assessed all tablets yet");
  }
  recovery.lost_ids = context_.catalog.lost_server_ids();
  for (const std::string& address : recovery.request.lost_addresses()) {
    // After the loss of a disk, a live server with a new ID may have the same address.
    bool is_known = false;
    bool has_lost_server = false;
    // While that server starts, it is not live either, but it may hold quarantined replicas.
    ServerId successor_id;
    for (const auto& [server_id, server] : context_.view.servers()) {
      if (server.address == address && server.state == ServerState::kLost &&
          context_.view.IsServerListed(server)) {
        successor_id = FindSuccessor(server_id);
      }
    }
    for (const auto& [server_id, server] : context_.view.servers()) {
      if (server.address != address) continue;
      is_known = true;
      if (server.IsLive() || server_id == successor_id) continue;
      has_lost_server = true;
      recovery.lost_ids.insert(server_id);
      *recovery.named_servers.Add() = replication::MakeServerAddress(server_id, address);
    }
    if (!has_lost_server) recovery.named_servers.Add()->set_address(address);
    if (context_.catalog.removed_addresses().contains(address)) continue;
    if (!is_known) return MakeUnknownAddressError(address);
    if (!has_lost_server) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "tablet server %s is live; name only servers that are lost for good", address));
    }
  }
  return absl::OkStatus();
}

void TabletRecovery::SurveySurvivors(const RecoveryRef& recovery) {
  std::map<ServerId, proto::RecoverReplicasRequest> preparations;
  std::map<ServerId, proto::InspectQuarantineRequest> inspections;
  for (const auto& [tablet_id, problem] : repair_planner_.problems()) {
    const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
    if (tablet == nullptr || context_.view.FindLiveLeader(tablet_id)) continue;
    proto::RecoverTabletsResponse::Tablet& result = recovery->results[tablet_id];
    result.set_tablet_id(tablet_id.value());
    result.set_table_name(context_.catalog.GetTable(tablet->table_id).info.name());
    ServerIds member_ids;
    size_t successor_count = 0;
    for (const Member& member : tablet->configuration.members) {
      if (!recovery->lost_ids.contains(member.id.server_id)) {
        member_ids.push_back(member.id.server_id);
      } else if (const ServerId successor_id = FindSuccessor(member.id.server_id)) {
        inspections[successor_id].add_tablet_ids(tablet_id.value());
        ++successor_count;
      }
    }
    for (const ServerId member_id : member_ids) {
      proto::RecoverReplicasRequest& preparation = preparations[member_id];
      // The only candidate is used as it is.
      if (member_ids.size() + successor_count > 1) {
        preparation.add_verified_tablet_ids(tablet_id.value());
      }
    }
    if (const ServerId id = FindPreviousSurvivor(*recovery, tablet_id))
      preparations.try_emplace(id);
  }
  for (const auto& [tablet_id, record] : context_.catalog.recovery_records()) {
    const ServerId server_id(record.survivor().server_id());
    if (context_.view.IsServerLive(server_id) &&
        SharesNamedServer(record, recovery->named_servers)) {
      preparations.try_emplace(server_id);  // For AddEarlierResults().
    }
  }
  recovery->revocation_index = context_.FindCatalogReplica()->GetAppliedEntry().index + 1;
  recovery->open_call_count = preparations.size() + inspections.size();
  if (recovery->open_call_count == 0) return CommitSurvivors(recovery);

  for (auto& [server_id, inspection] : inspections) {
    inspection.set_cluster_id(context_.host.GetClusterId().value());
    InspectQuarantine(recovery, server_id, inspection);
  }
  for (auto& [server_id, preparation] : preparations) {
    PrepareServer(recovery, server_id, std::move(preparation));
  }
}

void TabletRecovery::PrepareServer(const RecoveryRef& recovery, ServerId server_id,
                                   proto::RecoverReplicasRequest request) {
  if (recovery->request.is_dry_run()) return SurveyServer(recovery, server_id);
  request.set_catalog_index(recovery->revocation_index);
  if (const ServerView* server = context_.view.FindServer(server_id)) {
    request.set_boot_id(server->boot_id.value());
  }
  context_.CallTabletServer<proto::RecoverReplicasResponse>(
      server_id, proto::METHOD_RECOVER_REPLICAS, request,
      guard_.Wrap([this, recovery, server_id](const auto& reply) {
        if (!reply.ok()) {
          if (--recovery->open_call_count == 0) CommitSurvivors(recovery);
          return;
        }
        if (reply->message.is_idle()) recovery->revoked_ids.insert(server_id);
        for (const uint64_t tablet_id : reply->message.unverified_tablet_ids()) {
          recovery->unverified_replicas[TabletId(tablet_id)] = server_id;
        }
        SurveyServer(recovery, server_id);
      }));
}

void TabletRecovery::SurveyServer(const RecoveryRef& recovery, ServerId server_id) {
  proto::GetServerStatusRequest request;
  request.set_include_replicas(true);
  const ServerView* server = context_.view.FindServer(server_id);
  const BootId boot_id = server != nullptr ? server->boot_id : BootId();
  context_.CallTabletServer<proto::GetServerStatusResponse>(
      server_id, proto::METHOD_GET_SERVER_STATUS, request,
      guard_.Wrap([this, recovery, server_id, boot_id](const auto& reply) {
        // A survivor may be inactive until its witnesses are declared lost.
        if (reply.ok()) {
          if (reply->message.has_damaged_log()) {
            recovery->entry_source_ids.insert(server_id);
            recovery->damaged_log_boot_ids[server_id] = boot_id;
          }
          if (reply->message.has_unreadable_log()) recovery->unreadable_log_ids.insert(server_id);
          if (reply->message.info().has_retained_directory_count()) {
            recovery->retaining_ids.insert(server_id);
          }
          auto& replicas = recovery->surveyed_replicas[server_id];
          for (const proto::ReplicaStatus& status : reply->message.replicas()) {
            const TabletId id(status.tablet_id());
            if (recovery->results.contains(id) ||
                context_.catalog.recovery_records().contains(id)) {
              replicas[id] = status;
            }
          }
        }
        if (--recovery->open_call_count == 0) CommitSurvivors(recovery);
      }));
}

ServerId TabletRecovery::FindSuccessor(ServerId lost_id) const {
  const ServerView* server =
      context_.view.FindServerByAddress(context_.GetTabletServerAddress(lost_id).address());
  // With a short repair delay, a server is dead before it has restarted.
  constexpr Duration kMinSilence = 10s;
  const bool may_answer = server != nullptr &&
                          (server->state != ServerState::kDead ||
                           context_.view.running_time() - server->silence_start_time < kMinSilence);
  return may_answer && server->id != lost_id ? server->id : ServerId();
}

void TabletRecovery::InspectQuarantine(const RecoveryRef& recovery, ServerId server_id,
                                       const proto::InspectQuarantineRequest& request) {
  context_.CallTabletServer<proto::InspectQuarantineResponse>(
      server_id, proto::METHOD_INSPECT_QUARANTINE, request,
      guard_.Wrap([this, recovery, server_id](const auto& reply) {
        if (reply.ok()) {
          recovery->entry_source_ids.insert(server_id);
          auto& replicas = recovery->quarantined_replicas[server_id];
          for (const bool is_corrupt : {false, true}) {
            for (const proto::QuarantinedReplica& summary :
                 is_corrupt ? reply->message.corrupt_replicas() : reply->message.replicas()) {
              const auto [best, is_new] = replicas.try_emplace(TabletId(summary.tablet_id()));
              if (is_new || replication::IsMoreRecent(summary, best->second.summary)) {
                best->second = {summary, is_corrupt};
              }
            }
          }
        }
        if (--recovery->open_call_count == 0) CommitSurvivors(recovery);
      }));
}

ServerId TabletRecovery::FindPreviousSurvivor(const Recovery& recovery, TabletId tablet_id) const {
  const ServerId server_id = context_.catalog.FindSurvivor(tablet_id);
  return recovery.lost_ids.contains(server_id) ? ServerId() : server_id;
}

// A previous survivor that has bootstrapped its group has the highest term, and so is chosen again.
absl::StatusOr<RecoverySource> TabletRecovery::ChooseSource(const Recovery& recovery,
                                                            TabletId tablet_id) const {
  NYALA_ASSIGN_OR_RETURN(const auto candidates, ListCandidates(recovery, tablet_id));
  const ServerId previous_id = FindPreviousSurvivor(recovery, tablet_id);
  RecoverySource source = SelectRecoverySource(candidates, previous_id);
  const bool replaces_previous = previous_id && previous_id != source.replica.server_id;
  std::vector<ServerId> holder_ids = source.peer_ids;  // They may have rows that `source` lacks.
  holder_ids.push_back(FindUnreadableLog(recovery, tablet_id, source.replica));
  for (const ServerId server_id : holder_ids) {
    if (!server_id || recovery.retaining_ids.contains(server_id)) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the release on %s would delete rows that only it may have; upgrade that server, and "
        "repeat the command",
        context_.GetTabletServerAddress(server_id).address()));
  }
  // Release 0.3.0 neither joins survivors nor revokes requests.
  if (context_.catalog.feature_level() < kFencingFeatureLevel &&
      (replaces_previous || !source.peer_ids.empty())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "its recovery needs feature level %d; finalize the upgrade, and repeat the command",
        kFencingFeatureLevel));
  }
  if (!replaces_previous || recovery.request.is_dry_run() ||
      (recovery.revoked_ids.contains(previous_id) &&
       last_declaration_index_ < recovery.revocation_index)) {
    return source;
  }
  return absl::UnavailableError(
      absl::StrFormat("%s may still be running an earlier recovery; repeat the command",
                      context_.GetTabletServerAddress(previous_id).address()));
}

absl::StatusOr<std::vector<RecoveryCandidate>> TabletRecovery::ListCandidates(
    const Recovery& recovery, TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return absl::NotFoundError("the tablet was dropped");
  if (const auto unverified = recovery.unverified_replicas.find(tablet_id);
      unverified != recovery.unverified_replicas.end()) {
    return absl::UnavailableError(
        absl::StrFormat("%s has not verified its replica yet; repeat the command",
                        context_.GetTabletServerAddress(unverified->second).address()));
  }

  ServerIds member_ids;
  for (const Member& member : tablet->configuration.members) {
    member_ids.push_back(member.id.server_id);
  }
  // The previous survivor is no member if it has imported a quarantined replica.
  if (const ServerId previous_id = FindPreviousSurvivor(recovery, tablet_id);
      previous_id && tablet->configuration.FindMember(previous_id) == nullptr) {
    member_ids.push_back(previous_id);
  }
  std::vector<RecoveryCandidate> candidates;
  std::string damaged_log_address;
  for (const ServerId member_id : member_ids) {
    const bool is_lost = recovery.lost_ids.contains(member_id);
    const ServerId server_id = is_lost ? FindSuccessor(member_id) : member_id;
    if (!server_id) continue;
    const std::string address = context_.GetTabletServerAddress(server_id).address();
    if (is_lost) {
      if (!recovery.quarantined_replicas.contains(server_id)) {
        return absl::UnavailableError(absl::StrFormat(
            "%s has not verified its quarantined data yet; repeat the command", address));
      }
      if (const auto* replica = FindReplica(recovery.quarantined_replicas, server_id, tablet_id)) {
        candidates.push_back({server_id, replica->summary.last_term(),
                              replica->summary.last_index(), replica->is_corrupt,
                              /*is_quarantined=*/true});
      }
    } else if (!recovery.surveyed_replicas.contains(server_id)) {
      return absl::UnavailableError(
          absl::StrFormat("its member %s does not answer; start it, or name it as lost", address));
    } else if (const auto* replica =
                   FindReplica(recovery.surveyed_replicas, server_id, tablet_id)) {
      candidates.push_back(
          {server_id, replica->last_term(), replica->last_index(), replica->is_corrupt()});
    }
    const auto surveyed_boot = recovery.damaged_log_boot_ids.find(server_id);
    if (surveyed_boot == recovery.damaged_log_boot_ids.end()) continue;
    damaged_log_address = address;
    // That start may have restored a more recent replica than the survey has.
    if (const ServerView* server = context_.view.FindServer(server_id);
        server != nullptr && server->boot_id != surveyed_boot->second) {
      return absl::UnavailableError(
          absl::StrFormat("%s has restarted; repeat the command", address));
    }
  }
  if (candidates.empty() && !damaged_log_address.empty()) {
    return absl::UnavailableError(
        absl::StrFormat("its replica may be in the damaged log of %s; restart that server once its "
                        "disk gives no read errors, and repeat the command. Only if the damage is "
                        "permanent, drop its range or its table",
                        damaged_log_address));
  }
  if (candidates.empty()) {
    return absl::DataLossError(
        "no replica was found; start every named server that still has its disk, and repeat the "
        "command. Only if that finds none, export any retained replica of it as docs/recovery.md "
        "describes, and drop its range or its table");
  }
  return candidates;
}

ServerId TabletRecovery::FindUnreadableLog(const Recovery& recovery, TabletId tablet_id,
                                           const RecoveryCandidate& source) const {
  const Configuration& configuration = context_.catalog.tablets().Find(tablet_id)->configuration;
  for (const ServerId server_id : recovery.unreadable_log_ids) {
    const auto* replica = FindReplica(recovery.surveyed_replicas, server_id, tablet_id);
    if (replica == nullptr ? configuration.FindMember(server_id) != nullptr ||
                                 server_id == FindPreviousSurvivor(recovery, tablet_id)
                           : std::pair(source.last_term, source.last_index) <
                                 std::pair(replica->lost_last_term(), replica->lost_last_index())) {
      return server_id;
    }
  }
  return {};
}

proto::RecoveryRecord TabletRecovery::MakeRecord(const Recovery& recovery, TabletId tablet_id,
                                                 const RecoveryCandidate& source) const {
  proto::RecoveryRecord record;
  record.set_tablet_id(tablet_id.value());
  *record.mutable_survivor() = context_.GetTabletServerAddress(source.server_id);
  *record.mutable_named_servers() = recovery.named_servers;
  const auto copy_commit_position = [&](const auto& replica) {
    if (!replica.has_commit_timestamp()) return;
    record.set_commit_timestamp(replica.commit_timestamp());
    record.set_uncommitted_entry_count(replica.last_index() - replica.commit_index());
  };
  if (source.is_quarantined) {
    copy_commit_position(recovery.quarantined_replicas.at(source.server_id).at(tablet_id).summary);
  } else {
    copy_commit_position(recovery.surveyed_replicas.at(source.server_id).at(tablet_id));
  }
  return record;
}

// A joint configuration takes effect before it commits, and so before the catalog has it.
bool TabletRecovery::HasLostMajority(const Recovery& recovery, TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return false;
  const auto has_quorum = [&](const Configuration& configuration) {
    return configuration.HasQuorum([&](size_t index) {
      return !recovery.lost_ids.contains(configuration.members[index].id.server_id);
    });
  };
  return !has_quorum(tablet->configuration) ||
         std::ranges::any_of(recovery.surveyed_replicas, [&](const auto& server) {
           const auto replica = server.second.find(tablet_id);
           if (replica == server.second.end()) return false;
           const auto latest = replication::FromProto(replica->second.uncommitted_configuration());
           return latest.ok() && latest->index > tablet->configuration.index &&
                  !has_quorum(*latest);
         });
}

void TabletRecovery::CommitSurvivors(const RecoveryRef& recovery) {
  std::erase_if(recovery->results,
                [&](const auto& result) { return !HasLostMajority(*recovery, result.first); });
  proto::CatalogCommand command;
  proto::Losses& losses = *command.mutable_declare_losses();
  for (const ServerId server_id : recovery->lost_ids) losses.add_server_ids(server_id.value());
  for (auto& [tablet_id, result] : recovery->results) {
    const absl::StatusOr<RecoverySource> source = ChooseSource(*recovery, tablet_id);
    if (!source.ok()) {
      result.set_refusal(std::string(source.status().message()));
      continue;
    }
    recovery->sources[tablet_id] = *source;
    const ServerId survivor_id = source->replica.server_id;
    const ServerId previous_id = FindPreviousSurvivor(*recovery, tablet_id);
    if (context_.catalog.FindSurvivor(tablet_id)) recovery->resumed_tablet_ids.insert(tablet_id);
    proto::Losses::Survivor& survivor = *losses.add_survivors();
    survivor.set_tablet_id(tablet_id.value());
    survivor.set_server_id(survivor_id.value());
    survivor.set_replaces_previous(previous_id && previous_id != survivor_id);
    *survivor.mutable_record() = MakeRecord(*recovery, tablet_id, source->replica);
    CopyRecord(survivor.record(), result);
    result.set_is_corrupt(source->replica.is_corrupt);
    if (const ServerId id = FindUnreadableLog(*recovery, tablet_id, source->replica)) {
      result.set_unreadable_log_address(context_.GetTabletServerAddress(id).address());
    }
  }
  if (recovery->request.is_dry_run()) return Respond(*recovery);

  for (const auto& [id, server] : context_.view.servers()) recovery->boot_ids[id] = server.boot_id;
  const LogIndex index = context_.ProposeCommand(std::move(command));
  if (index == 0) return context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
  last_declaration_index_ = recovery->commit_index = index;
  context_.FindCatalogReplica()->WaitUntilApplied(
      index, guard_.Wrap([this, recovery](const absl::StatusOr<LogIndex>& applied_index) {
        if (applied_index.ok()) {
          SendRecoverReplicas(recovery);
        } else {
          context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
        }
      }));
}

void TabletRecovery::SendRecoverReplicas(const RecoveryRef& recovery) {
  std::map<ServerId, proto::RecoverReplicasRequest> requests;
  std::map<ServerId, absl::btree_set<TableId>> table_ids;
  for (auto& [tablet_id, result] : recovery->results) {
    if (!result.refusal().empty()) continue;
    const RecoverySource& source = recovery->sources.at(tablet_id);
    const ServerId survivor_id = source.replica.server_id;
    if (context_.catalog.FindSurvivor(tablet_id) != survivor_id) {
      result.set_refusal("a concurrent request has changed the tablet; repeat the command");
      continue;
    }
    result.set_refusal(
        "the survivor did not answer, and may still be rebuilding; repeat the command");
    requests[survivor_id].add_tablet_ids(tablet_id.value());
    const Tablet& tablet = *context_.catalog.tablets().Find(tablet_id);
    *requests[survivor_id].add_configurations() = ToProto(tablet.configuration);
    if (context_.catalog.FindVisibleTable(tablet.table_id) != nullptr) {
      table_ids[survivor_id].insert(tablet.table_id);
    }
    for (const ServerId server_id : source.peer_ids) {
      auto& damaged = *requests[survivor_id].add_damaged_survivors();
      damaged.set_tablet_id(tablet_id.value());
      *damaged.mutable_server() = context_.GetTabletServerAddress(server_id);
      damaged.set_retains_replica(recovery->retaining_ids.contains(server_id));
    }
    if (auto quarantined = recovery->quarantined_replicas[survivor_id].extract(tablet_id)) {
      *requests[survivor_id].add_quarantined_replicas() = std::move(quarantined.mapped().summary);
    }
  }
  if (requests.empty()) return SendBans(recovery);

  recovery->open_call_count = requests.size();
  for (auto& [survivor_id, request] : requests) {
    request.set_catalog_index(recovery->commit_index);
    request.set_boot_id(recovery->boot_ids[survivor_id].value());
    for (const ServerId lost_id : context_.catalog.lost_server_ids()) {
      request.add_lost_server_ids(lost_id.value());
    }
    for (const TableId table_id : table_ids[survivor_id]) {
      const proto::TableInfo& info = context_.catalog.GetTable(table_id).info;
      proto::RecoverReplicasRequest::Table& table = *request.add_tables();
      table.set_table_id(table_id.value());
      table.set_schema(info.schema());
      table.set_history_retention_ms(info.history_retention_ms());
    }
    for (const ServerId server_id : recovery->entry_source_ids) {
      *request.add_entry_sources() = context_.GetTabletServerAddress(server_id);
    }
    context_.CallTabletServer<proto::RecoverReplicasResponse>(
        survivor_id, proto::METHOD_RECOVER_REPLICAS, request,
        guard_.Wrap([this, recovery](const auto& reply) {
          for (int index = 0; reply.ok() && index < reply->message.results_size(); ++index) {
            RecordOutcome(*recovery, reply->message.results(index));
          }
          if (--recovery->open_call_count == 0) SendBans(recovery);
        }));
  }
}

// Any server may be a witness of a lost one, and the masters may fail before the next heartbeat.
void TabletRecovery::SendBans(const RecoveryRef& recovery) {
  constexpr Duration kBanTimeout = 2s;
  proto::RecoverReplicasRequest request;
  for (const ServerId lost_id : context_.catalog.lost_server_ids()) {
    request.add_lost_server_ids(lost_id.value());
  }
  std::vector<proto::ServerAddress> recipients = context_.ListMasters();
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.state != ServerState::kLost && server.state != ServerState::kDead) {
      recipients.push_back(context_.GetTabletServerAddress(server_id));
    }
  }
  recovery->open_call_count = recipients.size();
  for (const proto::ServerAddress& server : recipients) {
    context_.command_client.Call<proto::RecoverReplicasResponse>(
        {server.address(), context_.host.GetClusterId(), ServerId(server.server_id()), kBanTimeout},
        proto::METHOD_RECOVER_REPLICAS, request,
        guard_.Wrap([this, recovery](const auto& /*reply*/) {
          if (--recovery->open_call_count == 0) Respond(*recovery);
        }));
  }
}

void TabletRecovery::RecordOutcome(
    Recovery& recovery, const proto::RecoverReplicasResponse::TabletResult& outcome) const {
  const TabletId tablet_id(outcome.tablet_id());
  if (!recovery.results.contains(tablet_id)) return;
  proto::RecoverTabletsResponse::Tablet& result = recovery.results[tablet_id];
  result.set_refusal(outcome.refusal());
  result.set_last_timestamp(outcome.last_timestamp());
  result.set_uncommitted_entry_count(outcome.uncommitted_entry_count());
  result.set_is_corrupt(!outcome.is_joined() && (result.is_corrupt() || outcome.is_corrupt()));
  if (outcome.refusal().empty()) ++recovery.recovered_count;
  // After an earlier request, the survivor may count the entries of its forced commit as committed.
  const auto record = context_.catalog.recovery_records().find(tablet_id);
  if (record != context_.catalog.recovery_records().end() &&
      record->second.has_commit_timestamp() &&
      (recovery.resumed_tablet_ids.contains(tablet_id) || outcome.last_timestamp() == 0)) {
    CopyRecord(record->second, result);
    result.set_uncommitted_entry_count(
        std::max(result.uncommitted_entry_count(), outcome.uncommitted_entry_count()));
  }
}

// The response to the request that rebuilt a tablet may have been lost.
void TabletRecovery::AddEarlierResults(Recovery& recovery) const {
  for (const auto& [tablet_id, record] : context_.catalog.recovery_records()) {
    if (recovery.results.contains(tablet_id) ||
        !SharesNamedServer(record, recovery.named_servers)) {
      continue;
    }
    const TableId table_id = context_.catalog.tablets().Find(tablet_id)->table_id;
    proto::RecoverTabletsResponse::Tablet& result = recovery.results[tablet_id];
    result.set_tablet_id(tablet_id.value());
    result.set_table_name(context_.catalog.GetTable(table_id).info.name());
    CopyRecord(record, result);
    const auto* replica =
        FindReplica(recovery.surveyed_replicas, ServerId(record.survivor().server_id()), tablet_id);
    result.set_is_corrupt(replica != nullptr && replica->is_corrupt());
  }
}

void TabletRecovery::Respond(Recovery& recovery) const {
  if (!recovery.request.is_dry_run()) AddEarlierResults(recovery);
  proto::RecoverTabletsResponse response;
  size_t recovered_count = 0;
  for (auto& [tablet_id, result] : recovery.results) {
    if (result.refusal().empty()) ++recovered_count;
    *response.add_tablets() = std::move(result);
  }
  if (!recovery.request.is_dry_run()) {
    context_.runtime.metrics.GetMetric("master_recovered_tablets_total")
        .Add(static_cast<int64_t>(recovery.recovered_count));
    context_.runtime.logger.LogWarning(
        "An operator declared %d servers lost. %d of %d tablets without a majority were rebuilt "
        "from one replica, and may lack acknowledged writes",
        recovery.request.lost_addresses_size(), recovered_count, recovery.results.size());
  }
  recovery.call->Respond(response);
}

}  // namespace nyala::master
