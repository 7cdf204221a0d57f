#include "master/recovery/tablet_recovery.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "proto/tserver_split.pb.h"
#include "replication/proto_conversion.h"

namespace nyala::master {
namespace {

void CopyRecord(const proto::RecoveryRecord& record,
                proto::RecoverTabletsResponse::Tablet& result) {
  result.set_survivor_address(record.survivor().address());
  result.set_last_timestamp(record.commit_timestamp());
  result.set_uncommitted_entry_count(record.uncommitted_entry_count());
}

}  // namespace

void TabletRecovery::HandleRecoverTablets(proto::RecoverTabletsRequest request,
                                          rpc::ServerCallPtr call) {
  const auto recovery = std::make_shared<Recovery>(Recovery{std::move(request), std::move(call)});
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, recovery](const absl::StatusOr<LogIndex>& index) {
        if (!index.ok()) {
          context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
        } else if (const absl::Status status =
                       surveyor_.ResolveAddresses(recovery->request, recovery->survey);
                   !status.ok()) {
          recovery->call->RespondWithError(status);
        } else {
          surveyor_.SurveySurvivors(recovery->survey,
                                    [this, recovery] { CommitSurvivors(recovery); });
        }
      }));
}

void TabletRecovery::CommitSurvivors(const RecoveryRef& recovery) {
  const SurvivorSurvey& survey = recovery->survey;
  for (const auto& [tablet_id, table_name] : survey.table_names) {
    if (!surveyor_.HasLostMajority(survey, tablet_id)) continue;
    proto::RecoverTabletsResponse::Tablet& result = recovery->results[tablet_id];
    result.set_tablet_id(tablet_id.value());
    result.set_table_name(table_name);
  }
  proto::CatalogCommand command;
  proto::Losses& losses = *command.mutable_declare_losses();
  for (const ServerId server_id : survey.lost_ids) losses.add_server_ids(server_id.value());
  for (auto& [tablet_id, result] : recovery->results) {
    const absl::StatusOr<RecoverySource> source =
        surveyor_.ChooseSource(survey, tablet_id, last_declaration_index_);
    if (!source.ok()) {
      result.set_refusal(std::string(source.status().message()));
      continue;
    }
    if (const ServerId id = surveyor_.FindUnreadableLog(survey, tablet_id, source->replica)) {
      result.set_unreadable_log_address(context_.GetServerName(id));
      if (!recovery->request.is_dry_run() && !recovery->request.accepts_loss()) {
        result.set_refusal(
            absl::StrFormat("read errors in the log of %s may hide later writes. If they can end, "
                            "end them, restart "
                            "that server and repeat the command; otherwise pass --accept-loss",
                            result.unreadable_log_address()));
        continue;
      }
    }
    recovery->sources[tablet_id] = *source;
    const ServerId survivor_id = source->replica.server_id;
    const ServerId previous_id = surveyor_.FindPreviousSurvivor(survey, tablet_id);
    if (context_.catalog.FindSurvivor(tablet_id)) recovery->resumed_tablet_ids.insert(tablet_id);
    proto::Losses::Survivor& survivor = *losses.add_survivors();
    survivor.set_tablet_id(tablet_id.value());
    survivor.set_server_id(survivor_id.value());
    survivor.set_replaces_previous(previous_id && previous_id != survivor_id);
    *survivor.mutable_record() = surveyor_.MakeRecord(survey, tablet_id, source->replica);
    CopyRecord(survivor.record(), result);
    result.set_is_corrupt(source->replica.is_corrupt);
  }
  if (recovery->request.is_dry_run()) return Respond(*recovery);

  for (const auto& [id, server] : context_.view.servers()) recovery->boot_ids[id] = server.boot_id;
  const LogIndex index = context_.ProposeCommand(std::move(command));
  if (index == 0) return context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
  last_declaration_index_ = recovery->commit_index = index;
  context_.FindCatalogReplica()->WaitUntilApplied(
      index, guard_.Wrap([this, recovery](const absl::StatusOr<LogIndex>& applied_index) {
        if (applied_index.ok()) {
          DeriveReplicas(recovery);
        } else {
          context_.RedirectCall<proto::RecoverTabletsResponse>(*recovery->call);
        }
      }));
}

// The ancestor itself is never rebuilt, since it would accept writes if it lacks its split's entry.
void TabletRecovery::DeriveReplicas(const RecoveryRef& recovery) {
  std::map<ServerId, proto::DeriveReplicasRequest> requests;
  for (const auto& [tablet_id, source] : recovery->sources) {
    const ServerId survivor_id = source.replica.server_id;
    if (!source.replica.ancestor_id || context_.catalog.FindSurvivor(tablet_id) != survivor_id) {
      continue;
    }
    const Tablet& tablet = *context_.catalog.tablets().Find(tablet_id);
    proto::DeriveReplicasRequest::Tablet& output = *requests[survivor_id].add_tablets();
    output.set_ancestor_tablet_id(source.replica.ancestor_id.value());
    *output.mutable_lineage() =
        context_.catalog.GetTable(tablet.table_id).children.GetLineage(tablet_id);
    Configuration configuration = tablet.configuration;
    if (configuration.FindMember(survivor_id) == nullptr) {
      // Beside only lost members, the new replica has no majority until it is rebuilt.
      configuration.members.erase(
          std::remove_if(configuration.members.begin(), configuration.members.end(),
                         [&](const Member& member) {
                           return !recovery->survey.lost_ids.contains(member.id.server_id);
                         }),
          configuration.members.end());
      configuration.members.push_back({{survivor_id}});
    }
    *output.mutable_configuration() = ToProto(configuration);
    const auto split = context_.catalog.published_splits().find(source.replica.ancestor_id);
    if (split == context_.catalog.published_splits().end()) continue;
    const Configuration ancestor = MakeChildConfiguration(split->second.split);
    output.set_forces_commit(!ancestor.HasQuorum([&](size_t index) {
      return !recovery->survey.lost_ids.contains(ancestor.members[index].id.server_id);
    }));
  }
  if (requests.empty()) return SendRecoverReplicas(recovery);
  recovery->open_call_count = requests.size();
  for (auto& [survivor_id, request] : requests) {
    request.set_boot_id(recovery->boot_ids[survivor_id].value());
    context_.CallTabletServer<proto::DeriveReplicasResponse>(
        survivor_id, proto::METHOD_DERIVE_REPLICAS, request,
        guard_.Wrap([this, recovery](const auto& /*reply*/) {
          if (--recovery->open_call_count == 0) SendRecoverReplicas(recovery);
        }));
  }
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
      damaged.set_retains_replica(recovery->survey.retaining_ids.contains(server_id));
    }
    if (auto quarantined = recovery->survey.quarantined_replicas[survivor_id].extract(tablet_id)) {
      *requests[survivor_id].add_quarantined_replicas() = std::move(quarantined.mapped().summary);
    }
  }
  if (requests.empty()) return SendBans(recovery);

  recovery->open_call_count = requests.size();
  for (auto& [survivor_id, request] : requests) {
    request.set_catalog_index(recovery->commit_index);
    request.set_refuses_loss(!recovery->request.accepts_loss());
    request.set_has_recovered_catalog(context_.catalog.recovery_timestamp() != 0);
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
    for (const ServerId server_id : recovery->survey.entry_source_ids) {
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
        context_.MakeCommandOptions(server, kBanTimeout), proto::METHOD_RECOVER_REPLICAS, request,
        guard_.Wrap([this, recovery](const auto& /*reply*/) {
          if (--recovery->open_call_count != 0) return;
          RecoverChildren(recovery,
                          context_.runtime.clock.GetMonotonicTime() + context_.options.rpc_timeout);
        }));
  }
}

// If a rebuilt tablet has the entry of its reserved split, its children have the lost members. They
// are rebuilt in a second pass, once the split is published.
void TabletRecovery::RecoverChildren(const RecoveryRef& recovery, MonotonicTime deadline) {
  const Catalog& catalog = context_.catalog;
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  bool is_pending = false;
  bool has_published_split = false;
  for (const TabletId tablet_id : recovery->survey.splitting_ids) {
    is_pending |=
        catalog.reserved_splits().contains(tablet_id) && recovery->sources.contains(tablet_id);
    has_published_split |= catalog.published_splits().contains(tablet_id);
  }
  is_pending |= has_published_split && context_.view.has_changes();
  if (is_pending && now < deadline) {
    context_.runtime.executor.ScheduleTimer(
        now + context_.options.tick_interval,
        guard_.Wrap([this, recovery, deadline] { RecoverChildren(recovery, deadline); }));
  } else if (has_published_split) {
    HandleRecoverTablets(std::move(recovery->request), std::move(recovery->call));
  } else {
    Respond(*recovery);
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
  const bool is_derived = static_cast<bool>(recovery.sources[tablet_id].replica.ancestor_id);
  // After an earlier request, the survivor may count the entries of its forced commit as committed.
  const auto record = context_.catalog.recovery_records().find(tablet_id);
  if (record != context_.catalog.recovery_records().end() &&
      record->second.has_commit_timestamp() &&
      (recovery.resumed_tablet_ids.contains(tablet_id) || is_derived ||
       outcome.last_timestamp() == 0)) {
    CopyRecord(record->second, result);
    result.set_uncommitted_entry_count(
        std::max(result.uncommitted_entry_count(), outcome.uncommitted_entry_count()));
  }
}

// The response to the request that rebuilt a tablet may have been lost.
void TabletRecovery::AddEarlierResults(Recovery& recovery) const {
  for (const auto& [tablet_id, record] : context_.catalog.recovery_records()) {
    if (recovery.results.contains(tablet_id) || !recovery.survey.SharesNamedServer(record)) {
      continue;
    }
    const TableId table_id = context_.catalog.tablets().Find(tablet_id)->table_id;
    proto::RecoverTabletsResponse::Tablet& result = recovery.results[tablet_id];
    result.set_tablet_id(tablet_id.value());
    result.set_table_name(context_.catalog.GetTable(table_id).info.name());
    CopyRecord(record, result);
    const auto* replica = FindReplica(recovery.survey.surveyed_replicas,
                                      ServerId(record.survivor().server_id()), tablet_id);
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
