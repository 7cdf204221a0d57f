#include "master/recovery/tablet_recovery.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/proto_conversion.h"
#include "replication/quarantine.h"

namespace nyala::master {
namespace {

using replication::FormatQuarantineAdvice;

// In a joint configuration, both halves need a majority.
bool HasMajorityWithout(const Configuration& configuration,
                        const absl::btree_set<ServerId>& lost_ids) {
  for (const Role role : {Role::kOutgoing, Role::kIncoming}) {
    size_t voter_count = 0;
    size_t remaining_count = 0;
    for (const Member& member : configuration.members) {
      if (member.role != Role::kVoter && member.role != role) continue;
      ++voter_count;
      if (!lost_ids.contains(member.id.server_id)) ++remaining_count;
    }
    if (remaining_count < GetMajority(voter_count)) return false;
  }
  return true;
}

struct Candidate {
  ServerId server_id;
  uint64_t last_term = 0;
  LogIndex last_index = 0;
  bool is_corrupt = false;
  bool may_corruption_pass = false;
  bool is_quarantined = false;
};

// Adds the server's replica of the tablet, if it has one. Returns false if it has not answered.
template <typename Replica>
bool AddCandidate(const std::map<ServerId, std::map<TabletId, Replica>>& answers,
                  ServerId server_id, TabletId tablet_id, std::vector<Candidate>& candidates) {
  const auto answer = answers.find(server_id);
  if (answer == answers.end()) return false;
  if (const auto found = answer->second.find(tablet_id); found != answer->second.end()) {
    Candidate candidate{server_id, found->second.last_term(), found->second.last_index()};
    if constexpr (std::is_same_v<Replica, proto::QuarantinedReplica>) {
      candidate.is_quarantined = true;
    } else {
      candidate.is_corrupt = found->second.is_corrupt();
      candidate.may_corruption_pass = found->second.may_corruption_pass();
    }
    candidates.push_back(candidate);
  }
  return true;
}

void CopyOutcome(const proto::RecoverReplicasResponse::TabletResult& outcome,
                 proto::RecoverTabletsResponse::Tablet& result) {
  result.set_refusal(outcome.refusal());
  result.set_last_timestamp(outcome.last_timestamp());
  result.set_uncommitted_entry_count(outcome.uncommitted_entry_count());
  result.set_is_corrupt(!outcome.is_joined() && (result.is_corrupt() || outcome.is_corrupt()));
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
    recovery->configuration_indexes[tablet_id] = tablet->configuration.index;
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
          auto& replicas = recovery->surveyed_replicas[server_id];
          for (const proto::ReplicaStatus& status : reply->message.replicas()) {
            const TabletId tablet_id(status.tablet_id());
            if (recovery->results.contains(tablet_id)) replicas[tablet_id] = status;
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
          for (const proto::QuarantinedReplica& replica : reply->message.replicas()) {
            auto& best = replicas.try_emplace(TabletId(replica.tablet_id()), replica).first->second;
            if (replication::IsMoreRecent(replica, best)) best = replica;
          }
        }
        if (--recovery->open_call_count == 0) CommitSurvivors(recovery);
      }));
}

ServerId TabletRecovery::FindPreviousSurvivor(const Recovery& recovery, TabletId tablet_id) const {
  const ServerId server_id = context_.catalog.FindSurvivor(tablet_id);
  return recovery.lost_ids.contains(server_id) ? ServerId() : server_id;
}

ServerIds TabletRecovery::ListDamagedSurvivors(const Recovery& recovery, TabletId tablet_id,
                                               ServerId survivor_id) const {
  std::vector<Candidate> candidates;
  AddCandidate(recovery.surveyed_replicas, survivor_id, tablet_id, candidates);
  if (std::ranges::none_of(candidates, &Candidate::is_corrupt)) return {};
  for (const Member& member : context_.catalog.tablets().Find(tablet_id)->configuration.members) {
    AddCandidate(recovery.surveyed_replicas, member.id.server_id, tablet_id, candidates);
  }
  ServerIds server_ids;
  for (const Candidate& candidate : candidates) {
    if (candidate.server_id != survivor_id) server_ids.push_back(candidate.server_id);
  }
  return server_ids;
}

bool TabletRecovery::HasIntactReplica(const Recovery& recovery, TabletId tablet_id,
                                      ServerId server_id) {
  return !recovery.surveyed_replicas.at(server_id).at(tablet_id).is_corrupt();
}

// A previous survivor that has founded its group has the highest term, and so is chosen again.
absl::StatusOr<ServerId> TabletRecovery::ChooseSurvivor(const Recovery& recovery,
                                                        TabletId tablet_id) const {
  NYALA_ASSIGN_OR_RETURN(const ServerId best_id, FindMostRecentReplica(recovery, tablet_id));
  // Release 0.3.0 would found its group without a copy of the others.
  if (context_.catalog.feature_level() < kFencingFeatureLevel &&
      !ListDamagedSurvivors(recovery, tablet_id, best_id).empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "its survivors are all corrupt, and joining them needs feature level %d; finalize the "
        "upgrade, or keep %s and %s",
        kFencingFeatureLevel, context_.GetTabletServerAddress(best_id).address(),
        FormatQuarantineAdvice("each other survivor")));
  }
  const ServerId previous_id = FindPreviousSurvivor(recovery, tablet_id);
  if (!previous_id || previous_id == best_id) return best_id;
  const std::string address = context_.GetTabletServerAddress(previous_id).address();
  if (context_.catalog.feature_level() < kFencingFeatureLevel) {
    return absl::FailedPreconditionError(
        absl::StrFormat("an earlier run has chosen %s, whose replica is not the most recent; %s",
                        address, FormatQuarantineAdvice("that server")));
  }
  if (recovery.request.is_dry_run() || (recovery.revoked_ids.contains(previous_id) &&
                                        last_declaration_index_ < recovery.revocation_index)) {
    return best_id;
  }
  return absl::UnavailableError(
      absl::StrFormat("%s may still be running an earlier recovery; repeat the command", address));
}

absl::StatusOr<ServerId> TabletRecovery::FindMostRecentReplica(const Recovery& recovery,
                                                               TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return absl::NotFoundError("the tablet was dropped");
  if (const auto unverified = recovery.unverified_replicas.find(tablet_id);
      unverified != recovery.unverified_replicas.end()) {
    return absl::UnavailableError(
        absl::StrFormat("%s has not verified its replica yet; repeat the command",
                        context_.GetTabletServerAddress(unverified->second).address()));
  }

  std::vector<Candidate> candidates;
  // It is no member if it has imported a quarantined replica.
  const ServerId previous_id = FindPreviousSurvivor(recovery, tablet_id);
  if (previous_id &&
      !AddCandidate(recovery.surveyed_replicas, previous_id, tablet_id, candidates)) {
    return absl::UnavailableError(
        absl::StrFormat("its survivor %s does not answer; start it, or name it as lost",
                        context_.GetTabletServerAddress(previous_id).address()));
  }
  std::string damaged_log_address;
  for (const Member& member : tablet->configuration.members) {
    const bool is_lost = recovery.lost_ids.contains(member.id.server_id);
    const ServerId server_id = is_lost ? FindSuccessor(member.id.server_id) : member.id.server_id;
    if (!server_id) continue;
    const std::string address = context_.GetTabletServerAddress(server_id).address();
    if (is_lost) {
      if (!AddCandidate(recovery.quarantined_replicas, server_id, tablet_id, candidates)) {
        return absl::UnavailableError(absl::StrFormat(
            "%s has not verified its quarantined data yet; repeat the command", address));
      }
    } else if (!AddCandidate(recovery.surveyed_replicas, server_id, tablet_id, candidates)) {
      return absl::UnavailableError(
          absl::StrFormat("its member %s does not answer; start it, or name it as lost", address));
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
        "no intact replica was found; start every named server that still has its disk, and repeat "
        "the command. Only if that finds none, drop its range or its table");
  }
  const Candidate best = std::ranges::max(candidates, {}, [&](const Candidate& each) {
    return std::tuple(each.last_term, each.last_index, !each.is_corrupt,
                      each.server_id == previous_id, !each.is_quarantined);
  });
  // The server would delete an unreadable log that may have later entries than `best`.
  for (const ServerId server_id : recovery.unreadable_log_ids) {
    if (server_id != previous_id && tablet->configuration.FindMember(server_id) == nullptr)
      continue;
    const auto& replicas = recovery.surveyed_replicas.at(server_id);
    const auto replica = replicas.find(tablet_id);
    if (replica == replicas.end() ||
        std::pair(best.last_term, best.last_index) <
            std::pair(replica->second.lost_last_term(), replica->second.lost_last_index())) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "its last writes may be in the unreadable log of %s; restart that server once its disk "
          "gives no read errors. To recover without the unreadable blocks, stop it, replace its "
          "damaged log with a copy that has zeros for them as docs/recovery.md describes, and "
          "start it. Alternatively %s, which loses each tablet whose only replica has a corrupt "
          "extent",
          context_.GetTabletServerAddress(server_id).address(), FormatQuarantineAdvice("it")));
    }
  }
  // Without an intact candidate, the rebuilt tablet fails only the reads of the damaged blocks.
  if (!best.is_corrupt || std::ranges::all_of(candidates, &Candidate::is_corrupt)) {
    return best.server_id;
  }
  // The new group would delete that replica, with the only copy of its last entries.
  const std::string address = context_.GetTabletServerAddress(best.server_id).address();
  if (best.may_corruption_pass) {
    return absl::UnavailableError(
        absl::StrFormat("its most recent replica, on %s, had a failed read that may be transient; "
                        "repeat the command",
                        address));
  }
  // Its server joins it with the intact one, and refuses the recovery if any row stays damaged.
  if (context_.catalog.feature_level() >= kFencingFeatureLevel &&
      std::ranges::any_of(
          ListDamagedSurvivors(recovery, tablet_id, best.server_id),
          [&](ServerId server_id) { return HasIntactReplica(recovery, tablet_id, server_id); })) {
    return best.server_id;
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("its most recent replica, on %s, is corrupt; %s", address,
                      FormatQuarantineAdvice("that server")));
}

// A joint configuration takes effect before it commits, and so before the catalog has it.
bool TabletRecovery::HasLostMajority(const Recovery& recovery, TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return false;
  return !HasMajorityWithout(tablet->configuration, recovery.lost_ids) ||
         std::ranges::any_of(recovery.surveyed_replicas, [&](const auto& server) {
           const auto replica = server.second.find(tablet_id);
           if (replica == server.second.end()) return false;
           const auto latest = replication::FromProto(replica->second.uncommitted_configuration());
           return latest.ok() && latest->index > tablet->configuration.index &&
                  !HasMajorityWithout(*latest, recovery.lost_ids);
         });
}

void TabletRecovery::CommitSurvivors(const RecoveryRef& recovery) {
  std::erase_if(recovery->results,
                [&](const auto& result) { return !HasLostMajority(*recovery, result.first); });
  proto::CatalogCommand command;
  proto::Losses& losses = *command.mutable_declare_losses();
  for (const ServerId server_id : recovery->lost_ids) losses.add_server_ids(server_id.value());
  for (auto& [tablet_id, result] : recovery->results) {
    const absl::StatusOr<ServerId> survivor_id = ChooseSurvivor(*recovery, tablet_id);
    if (!survivor_id.ok()) {
      result.set_refusal(std::string(survivor_id.status().message()));
      continue;
    }
    result.set_survivor_address(context_.GetTabletServerAddress(*survivor_id).address());
    std::vector<Candidate> candidates;
    AddCandidate(recovery->surveyed_replicas, *survivor_id, tablet_id, candidates);
    result.set_is_corrupt(std::ranges::any_of(candidates, &Candidate::is_corrupt));
    proto::Losses::Survivor& survivor = *losses.add_survivors();
    survivor.set_tablet_id(tablet_id.value());
    survivor.set_server_id(survivor_id->value());
    const ServerId previous_id = FindPreviousSurvivor(*recovery, tablet_id);
    survivor.set_replaces_previous(previous_id && previous_id != *survivor_id);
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
    // A concurrent request may have committed another survivor first.
    const ServerId survivor_id = context_.catalog.FindSurvivor(tablet_id);
    result.set_survivor_address(context_.GetTabletServerAddress(survivor_id).address());
    result.set_refusal("the survivor did not answer; repeat the command");
    if (!survivor_id) continue;
    requests[survivor_id].add_tablet_ids(tablet_id.value());
    const Tablet& tablet = *context_.catalog.tablets().Find(tablet_id);
    *requests[survivor_id].add_configurations() = ToProto(tablet.configuration);
    if (context_.catalog.FindVisibleTable(tablet.table_id) != nullptr) {
      table_ids[survivor_id].insert(tablet.table_id);
    }
    for (const ServerId server_id : ListDamagedSurvivors(*recovery, tablet_id, survivor_id)) {
      auto& damaged = *requests[survivor_id].add_damaged_survivors();
      damaged.set_tablet_id(tablet_id.value());
      *damaged.mutable_server() = context_.GetTabletServerAddress(server_id);
      damaged.set_is_intact(HasIntactReplica(*recovery, tablet_id, server_id));
    }
    if (auto quarantined = recovery->quarantined_replicas[survivor_id].extract(tablet_id)) {
      *requests[survivor_id].add_quarantined_replicas() = std::move(quarantined.mapped());
    }
  }
  if (requests.empty()) return SendBans(recovery);

  recovery->open_call_count = requests.size();
  for (auto& [survivor_id, request] : requests) {
    *request.mutable_named_servers() = recovery->named_servers;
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
            const auto& outcome = reply->message.results(index);
            const auto result = recovery->results.find(TabletId(outcome.tablet_id()));
            if (result == recovery->results.end()) continue;
            CopyOutcome(outcome, result->second);
            if (!outcome.refusal().empty()) continue;
            ++recovery->recovered_count;
            recovery->configuration_indexes[result->first] = UINT64_MAX;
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
  *request.mutable_named_servers() = recovery->named_servers;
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
        guard_.Wrap([this, recovery, address = server.address()](const auto& reply) {
          for (int index = 0; reply.ok() && index < reply->message.rebuilt_tablets_size();
               ++index) {
            AddEarlierResult(*recovery, address, reply->message.rebuilt_tablets(index));
          }
          if (--recovery->open_call_count == 0) Respond(*recovery);
        }));
  }
}

// The request that rebuilt the tablet may have timed out. A tablet that has lost its majority again
// since then keeps its refusal.
void TabletRecovery::AddEarlierResult(
    Recovery& recovery, const std::string& survivor_address,
    const proto::RecoverReplicasResponse::TabletResult& outcome) const {
  const TabletId tablet_id(outcome.tablet_id());
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return;
  const auto [entry, is_new] = recovery.results.try_emplace(tablet_id);
  LogIndex& configuration_index = recovery.configuration_indexes[tablet_id];
  if (!is_new && outcome.configuration_index() <= configuration_index) return;
  configuration_index = outcome.configuration_index();
  proto::RecoverTabletsResponse::Tablet& result = entry->second;
  result.set_tablet_id(tablet_id.value());
  result.set_table_name(context_.catalog.GetTable(tablet->table_id).info.name());
  result.set_survivor_address(survivor_address);
  CopyOutcome(outcome, result);
}

void TabletRecovery::Respond(Recovery& recovery) const {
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
