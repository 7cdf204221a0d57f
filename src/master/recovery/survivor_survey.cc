#include "master/recovery/survivor_survey.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/proto_conversion.h"
#include "replication/quarantine.h"

namespace nyala::master {

bool SurvivorSurvey::SharesNamedServer(const proto::RecoveryRecord& record) const {
  const auto is_same_server = [](const auto& named, const auto& earlier) {
    return named.address() == earlier.address() &&
           (named.server_id() == 0 || named.server_id() == earlier.server_id());
  };
  return std::ranges::find_first_of(named_servers, record.named_servers(), is_same_server) !=
         named_servers.end();
}

absl::Status SurvivorSurveyor::ResolveAddresses(const proto::RecoverTabletsRequest& request,
                                                SurvivorSurvey& survey) const {
  if (context_.view.HasUnknownServer() || repair_planner_.HasBacklog()) {
    return absl::UnavailableError("the master has not assessed all tablets yet");
  }
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (!server.IsLive() || !server.info.is_reading_quarantine()) continue;
    return absl::UnavailableError(
        absl::StrFormat("%s is still reading its quarantined logs", server.address));
  }
  survey.is_dry_run = request.is_dry_run();
  survey.lost_ids = context_.catalog.lost_server_ids();
  for (const std::string& address : request.lost_addresses()) {
    // After the loss of a disk, a live server with a new ID may have the same address.
    bool is_known = false;
    bool has_lost_server = false;
    // While that server starts, it is not live either, but it may hold quarantined replicas.
    ServerId successor_id;
    for (const auto& [server_id, server] : context_.view.servers()) {
      if (server.address == address && server.state == ServerState::kLost &&
          context_.view.IsServerListed(server)) {
        successor_id = FindServerAtAddress(server_id);
      }
    }
    for (const auto& [server_id, server] : context_.view.servers()) {
      if (server.address != address) continue;
      is_known = true;
      if (server.IsLive() || server_id == successor_id) continue;
      has_lost_server = true;
      survey.lost_ids.insert(server_id);
      *survey.named_servers.Add() = replication::MakeServerAddress(server_id, address);
    }
    if (!has_lost_server) survey.named_servers.Add()->set_address(address);
    if (context_.catalog.removed_addresses().contains(address)) continue;
    if (!is_known) return MakeUnknownAddressError(address);
    if (!has_lost_server) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "tablet server %s is live; name only servers that are lost for good", address));
    }
  }
  return absl::OkStatus();
}

void SurvivorSurveyor::SurveySurvivors(SurvivorSurvey& survey, Task on_done) {
  std::map<ServerId, proto::RecoverReplicasRequest> preparations;
  std::map<ServerId, proto::InspectQuarantineRequest> inspections;
  for (const auto& [tablet_id, problem] : repair_planner_.problems()) {
    const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
    if (tablet == nullptr || context_.view.FindLiveLeader(tablet_id)) continue;
    survey.table_names[tablet_id] = context_.catalog.GetTable(tablet->table_id).info.name();
    if (context_.catalog.reserved_splits().contains(tablet_id)) {
      survey.splitting_ids.push_back(tablet_id);
    }
    ServerIds member_ids;
    size_t successor_count = 0;
    for (const Member& member : tablet->configuration.members) {
      if (!survey.lost_ids.contains(member.id.server_id)) {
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
    if (const ServerId id = FindPreviousSurvivor(survey, tablet_id)) preparations.try_emplace(id);
  }
  for (const auto& [tablet_id, record] : context_.catalog.recovery_records()) {
    const ServerId server_id(record.survivor().server_id());
    if (context_.view.IsServerLive(server_id) && survey.SharesNamedServer(record)) {
      preparations.try_emplace(server_id);  // For TabletRecovery::AddEarlierResults().
    }
  }
  for (const auto& [parent_id, record] : context_.catalog.published_splits()) {
    for (const TabletId id : GetChildIds(record.split)) survey.parent_ids[id] = parent_id;
  }
  survey.revocation_index = context_.FindCatalogReplica()->GetAppliedEntry().index + 1;
  const size_t call_count = preparations.size() + inspections.size();
  if (call_count == 0) return on_done();

  const auto round = std::make_shared<Round>(Round{survey, call_count, std::move(on_done)});
  for (auto& [server_id, inspection] : inspections) {
    inspection.set_cluster_id(context_.host.GetClusterId().value());
    InspectQuarantine(round, server_id, inspection);
  }
  for (auto& [server_id, preparation] : preparations) {
    PrepareServer(round, server_id, std::move(preparation));
  }
}

void SurvivorSurveyor::PrepareServer(const RoundRef& round, ServerId server_id,
                                     proto::RecoverReplicasRequest request) {
  if (round->survey.is_dry_run) return SurveyServer(round, server_id);
  request.set_catalog_index(round->survey.revocation_index);
  if (const ServerView* server = context_.view.FindServer(server_id)) {
    request.set_boot_id(server->boot_id.value());
  }
  context_.CallTabletServer<proto::RecoverReplicasResponse>(
      server_id, proto::METHOD_RECOVER_REPLICAS, request,
      guard_.Wrap([this, round, server_id](const auto& reply) {
        if (!reply.ok()) return round->FinishCall();
        if (reply->message.is_idle()) round->survey.revoked_ids.insert(server_id);
        for (const uint64_t tablet_id : reply->message.unverified_tablet_ids()) {
          round->survey.unverified_replicas[TabletId(tablet_id)] = server_id;
        }
        SurveyServer(round, server_id);
      }));
}

void SurvivorSurveyor::SurveyServer(const RoundRef& round, ServerId server_id) {
  proto::GetServerStatusRequest request;
  request.set_include_replicas(true);
  const ServerView* server = context_.view.FindServer(server_id);
  const BootId boot_id = server != nullptr ? server->boot_id : BootId();
  context_.CallTabletServer<proto::GetServerStatusResponse>(
      server_id, proto::METHOD_GET_SERVER_STATUS, request,
      guard_.Wrap([this, round, server_id, boot_id](const auto& reply) {
        // A survivor may be inactive until its witnesses are declared lost.
        if (reply.ok()) {
          if (reply->message.has_damaged_log()) {
            round->survey.entry_source_ids.insert(server_id);
            round->survey.damaged_log_boot_ids[server_id] = boot_id;
          }
          if (reply->message.has_unreadable_log())
            round->survey.unreadable_log_ids.insert(server_id);
          if (reply->message.info().has_retained_directory_count()) {
            round->survey.retaining_ids.insert(server_id);
          }
          auto& replicas = round->survey.surveyed_replicas[server_id];
          for (const proto::ReplicaStatus& status : reply->message.replicas()) {
            const TabletId id(status.tablet_id());
            if (round->survey.table_names.contains(id) ||
                context_.catalog.published_splits().contains(id) ||
                context_.catalog.recovery_records().contains(id)) {
              replicas[id] = status;
            }
          }
        }
        round->FinishCall();
      }));
}

bool SurvivorSurveyor::MayAnswer(const ServerView& server) const {
  // With a short repair delay, a server is dead before it has restarted.
  constexpr Duration kMinSilence = 10s;
  return server.state != ServerState::kDead ||
         context_.view.running_time() - server.silence_start_time < kMinSilence;
}

ServerId SurvivorSurveyor::FindServerAtAddress(ServerId lost_id) const {
  const ServerView* server =
      context_.view.FindServerByAddress(context_.GetTabletServerAddress(lost_id).address());
  return server != nullptr && server->id != lost_id && MayAnswer(*server) ? server->id : ServerId();
}

ServerId SurvivorSurveyor::FindSuccessor(ServerId lost_id) const {
  const ServerId id_at_address = FindServerAtAddress(lost_id);
  ServerId holder_id;
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (std::ranges::count(server.info.quarantined_server_ids(), lost_id.value()) > 0 &&
        server.state != ServerState::kLost && MayAnswer(server) &&
        (!holder_id || server_id == id_at_address)) {
      holder_id = server_id;
    }
  }
  return holder_id ? holder_id : id_at_address;
}

void SurvivorSurveyor::InspectQuarantine(const RoundRef& round, ServerId server_id,
                                         const proto::InspectQuarantineRequest& request) {
  context_.CallTabletServer<proto::InspectQuarantineResponse>(
      server_id, proto::METHOD_INSPECT_QUARANTINE, request,
      guard_.Wrap([round, server_id](const auto& reply) {
        if (reply.ok()) {
          round->survey.entry_source_ids.insert(server_id);
          if (reply->message.has_unreadable_log()) {
            round->survey.unreadable_quarantine_ids.insert(server_id);
          }
          auto& replicas = round->survey.quarantined_replicas[server_id];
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
        round->FinishCall();
      }));
}

ServerId SurvivorSurveyor::FindPreviousSurvivor(const SurvivorSurvey& survey,
                                                TabletId tablet_id) const {
  const ServerId server_id = context_.catalog.FindSurvivor(tablet_id);
  return survey.lost_ids.contains(server_id) ? ServerId() : server_id;
}

// A previous survivor that has bootstrapped its group has the highest term, and so is chosen again.
absl::StatusOr<RecoverySource> SurvivorSurveyor::ChooseSource(
    const SurvivorSurvey& survey, TabletId tablet_id, LogIndex last_declaration_index) const {
  NYALA_ASSIGN_OR_RETURN(const auto candidates, ListCandidates(survey, tablet_id));
  const ServerId previous_id = FindPreviousSurvivor(survey, tablet_id);
  RecoverySource source = SelectRecoverySource(candidates, previous_id);
  const bool replaces_previous = previous_id && previous_id != source.replica.server_id;
  std::vector<ServerId> holder_ids = source.peer_ids;  // They may have rows that `source` lacks.
  // A quarantined log stays in its directory.
  if (const ServerId id = FindUnreadableLog(survey, tablet_id, source.replica);
      survey.unreadable_log_ids.contains(id)) {
    holder_ids.push_back(id);
  }
  for (const ServerId server_id : holder_ids) {
    if (!server_id || survey.retaining_ids.contains(server_id)) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "the release on %s would delete rows that only it may have; upgrade that server, and "
        "repeat the command",
        context_.GetServerName(server_id)));
  }
  // Release 0.3.0 neither joins survivors nor revokes requests.
  if (context_.catalog.feature_level() < kFencingFeatureLevel &&
      (replaces_previous || !source.peer_ids.empty())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "its recovery needs feature level %d; finalize the upgrade, and repeat the command",
        kFencingFeatureLevel));
  }
  if (!replaces_previous || survey.is_dry_run ||
      (survey.revoked_ids.contains(previous_id) &&
       last_declaration_index < survey.revocation_index)) {
    return source;
  }
  return absl::UnavailableError(
      absl::StrFormat("%s may still be running an earlier recovery; repeat the command",
                      context_.GetServerName(previous_id)));
}

absl::StatusOr<std::vector<RecoveryCandidate>> SurvivorSurveyor::ListCandidates(
    const SurvivorSurvey& survey, TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return absl::NotFoundError("the tablet was dropped");
  if (const auto unverified = survey.unverified_replicas.find(tablet_id);
      unverified != survey.unverified_replicas.end()) {
    return absl::UnavailableError(
        absl::StrFormat("%s has not verified its replica yet; repeat the command",
                        context_.GetServerName(unverified->second)));
  }

  ServerIds member_ids;
  for (const Member& member : tablet->configuration.members) {
    member_ids.push_back(member.id.server_id);
  }
  // The previous survivor is no member if it has imported a quarantined replica.
  if (const ServerId previous_id = FindPreviousSurvivor(survey, tablet_id);
      previous_id && tablet->configuration.FindMember(previous_id) == nullptr) {
    member_ids.push_back(previous_id);
  }
  std::vector<RecoveryCandidate> candidates;
  std::string damaged_log_address;
  for (const ServerId member_id : member_ids) {
    const bool is_lost = survey.lost_ids.contains(member_id);
    const ServerId server_id = is_lost ? FindSuccessor(member_id) : member_id;
    if (!server_id) continue;
    const std::string address = context_.GetServerName(server_id);
    if (is_lost) {
      if (!survey.quarantined_replicas.contains(server_id)) {
        return absl::UnavailableError(absl::StrFormat(
            "%s has not verified its quarantined data yet; repeat the command", address));
      }
      if (const auto* replica = FindReplica(survey.quarantined_replicas, server_id, tablet_id)) {
        candidates.push_back({server_id, replica->summary.last_term(),
                              replica->summary.last_index(), replica->is_corrupt,
                              /*is_quarantined=*/true});
      }
    } else if (!survey.surveyed_replicas.contains(server_id)) {
      return absl::UnavailableError(
          absl::StrFormat("its member %s does not answer; start it, or name it as lost", address));
    } else if (const auto* replica = FindReplica(survey.surveyed_replicas, server_id, tablet_id)) {
      candidates.push_back(
          {server_id, replica->last_term(), replica->last_index(), replica->is_corrupt()});
    }
    const auto surveyed_boot = survey.damaged_log_boot_ids.find(server_id);
    if (surveyed_boot == survey.damaged_log_boot_ids.end()) continue;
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
    candidates = ListAncestorCandidates(survey, tablet_id, tablet->configuration);
  }
  if (candidates.empty()) {
    return absl::DataLossError(
        "no replica was found; start every named server that still has its disk, and repeat the "
        "command. Only if that finds none, export any retained replica of it as docs/recovery.md "
        "describes, and drop its range or its table");
  }
  return candidates;
}

std::vector<RecoveryCandidate> SurvivorSurveyor::ListAncestorCandidates(
    const SurvivorSurvey& survey, TabletId tablet_id, const Configuration& configuration) const {
  std::vector<RecoveryCandidate> candidates;
  for (TabletId id = tablet_id; candidates.empty() && survey.parent_ids.contains(id);) {
    id = survey.parent_ids.at(id);
    for (const auto& [server_id, replicas] : survey.surveyed_replicas) {
      const auto* replica = FindReplica(survey.surveyed_replicas, server_id, id);
      const Member* member = configuration.FindMember(server_id);
      // The first pass may have rebuilt the ancestor from quarantine, under a new server ID.
      const bool is_survivor = context_.catalog.WasRebuiltFrom(tablet_id, server_id);
      if (replica == nullptr || replica->is_corrupt() ||
          (member != nullptr ? !member->can_vote() : !is_survivor)) {
        continue;
      }
      candidates.push_back({.server_id = server_id,
                            .last_term = replica->last_term(),
                            .last_index = replica->last_index(),
                            .ancestor_id = id});
    }
  }
  return candidates;
}

ServerId SurvivorSurveyor::FindUnreadableLog(const SurvivorSurvey& survey, TabletId tablet_id,
                                             const RecoveryCandidate& source) const {
  const Configuration& configuration = context_.catalog.tablets().Find(tablet_id)->configuration;
  for (const ServerId server_id : survey.unreadable_log_ids) {
    const auto* replica = FindReplica(survey.surveyed_replicas, server_id, tablet_id);
    if (replica == nullptr ? configuration.FindMember(server_id) != nullptr ||
                                 server_id == FindPreviousSurvivor(survey, tablet_id)
                           : std::pair(source.last_term, source.last_index) <
                                 std::pair(replica->lost_last_term(), replica->lost_last_index())) {
      return server_id;
    }
  }
  // Once an earlier request has rebuilt the tablet, no entry can be added.
  if (replication::HasRecoveryGap(configuration.index, source.last_index)) return {};
  for (const Member& member : configuration.members) {
    if (!survey.lost_ids.contains(member.id.server_id)) continue;
    const ServerId successor_id = FindSuccessor(member.id.server_id);
    if (survey.unreadable_quarantine_ids.contains(successor_id)) return successor_id;
  }
  return {};
}

proto::RecoveryRecord SurvivorSurveyor::MakeRecord(const SurvivorSurvey& survey, TabletId tablet_id,
                                                   const RecoveryCandidate& source) const {
  proto::RecoveryRecord record;
  record.set_tablet_id(tablet_id.value());
  *record.mutable_survivor() = context_.GetTabletServerAddress(source.server_id);
  *record.mutable_named_servers() = survey.named_servers;
  const auto copy_commit_position = [&](const auto& replica) {
    if (!replica.has_commit_timestamp()) return;
    record.set_commit_timestamp(replica.commit_timestamp());
    record.set_uncommitted_entry_count(replica.last_index() - replica.commit_index());
  };
  if (source.is_quarantined) {
    copy_commit_position(survey.quarantined_replicas.at(source.server_id).at(tablet_id).summary);
  } else if (source.ancestor_id) {
    copy_commit_position(survey.surveyed_replicas.at(source.server_id).at(source.ancestor_id));
  } else {
    copy_commit_position(survey.surveyed_replicas.at(source.server_id).at(tablet_id));
  }
  return record;
}

// A joint configuration takes effect before it commits, and so before the catalog has it.
bool SurvivorSurveyor::HasLostMajority(const SurvivorSurvey& survey, TabletId tablet_id) const {
  const Tablet* tablet = context_.catalog.tablets().Find(tablet_id);
  if (tablet == nullptr) return false;
  const auto has_quorum = [&](const Configuration& configuration) {
    return configuration.HasQuorum([&](size_t index) {
      return !survey.lost_ids.contains(configuration.members[index].id.server_id);
    });
  };
  return !has_quorum(tablet->configuration) ||
         std::ranges::any_of(survey.surveyed_replicas, [&](const auto& server) {
           const auto replica = server.second.find(tablet_id);
           if (replica == server.second.end()) return false;
           const auto latest = replication::FromProto(replica->second.uncommitted_configuration());
           return latest.ok() && latest->index > tablet->configuration.index &&
                  !has_quorum(*latest);
         });
}

}  // namespace nyala::master
