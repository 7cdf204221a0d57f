#include "master/admin_service.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "absl/strings/str_format.h"
#include "diagnosis/witness_survey.h"
#include "master/ddl/standby_tables.h"
#include "master/status/master_monitor.h"
#include "rpc/degradation.h"

namespace nyala::master {
namespace {

uint32_t CountOmittedReplicas(const Catalog& catalog, const ServerView& server) {
  const std::vector<uint64_t>& bounds = catalog.unknown_tablet_id_bounds();
  uint32_t replica_count = 0;
  for (size_t index = 0; index + 1 < bounds.size(); index += 2) {
    replica_count += std::distance(server.inventory.lower_bound(TabletId(bounds[index])),
                                   server.inventory.lower_bound(TabletId(bounds[index + 1])));
    replica_count += std::ranges::count_if(server.info.absent_tablet_ids(), [&](uint64_t id) {
      return bounds[index] <= id && id < bounds[index + 1];
    });
  }
  return replica_count;
}

// Names a tablet that lacks a majority without `server_id`, because another voter is unavailable
// too.
std::string DescribeDependentTablet(const MasterContext& context, ServerId server_id) {
  const auto is_unavailable = [&](ServerId other_id) {
    const ServerView* other = context.view.FindServer(other_id);
    return other == nullptr || !other->IsLive() || other->mode == proto::SERVER_MODE_MAINTENANCE;
  };
  const ServerLoad& load = context.catalog.load().GetServerLoad(server_id);
  if (std::ranges::none_of(load.shared_tablet_counts,
                           [&](const auto& peer) { return is_unavailable(peer.first); })) {
    return {};
  }
  for (const TabletId tablet_id : load.tablet_ids) {
    const Tablet* tablet = context.catalog.tablets().Find(tablet_id);
    if (tablet == nullptr || tablet->configuration.FindMember(server_id) == nullptr) continue;
    size_t voter_count = 0;
    size_t remaining_count = 0;
    ServerId unavailable_id;
    for (const Member& member : tablet->configuration.members) {
      if (member.role == Role::kLearner || member.role == Role::kIncoming) continue;
      ++voter_count;
      if (member.id.server_id == server_id) continue;
      if (is_unavailable(member.id.server_id)) {
        unavailable_id = member.id.server_id;
      } else {
        ++remaining_count;
      }
    }
    if (!unavailable_id || remaining_count >= GetMajority(voter_count)) continue;
    return absl::StrFormat(
        "tablet %d needs it for a majority, while %s is down or in maintenance mode",
        tablet_id.value(), context.GetServerName(unavailable_id));
  }
  return {};
}

void AddStopBlockedReasons(const MasterContext& context, proto::GetClusterStatusResponse& cluster) {
  std::optional<diagnosis::WitnessSurvey> survey;
  for (proto::ServerStatus& server : *cluster.mutable_tservers()) {
    if (!server.is_live() || server.mode() == proto::SERVER_MODE_NORMAL) continue;
    if (!survey) survey.emplace(cluster);
    std::string reason = DescribeDependentTablet(context, ServerId(server.server().server_id()));
    server.set_stop_blocked_reason(reason.empty() ? survey->DescribeDependentServer(server)
                                                  : reason);
  }
}

}  // namespace

template <typename Response, typename Answer>
replication::Replica::IndexCallback AdminService::AnswerOnSuccess(rpc::ServerCallPtr call,
                                                                  Answer answer) {
  return guard_.Wrap([this, call = std::move(call),
                      answer = std::move(answer)](const absl::StatusOr<LogIndex>& index) mutable {
    if (index.ok()) {
      answer(std::move(call));
    } else {
      context_.RedirectCall<Response>(*call);
    }
  });
}

void AdminService::HandleGetClusterStatus(rpc::ServerCallPtr call) {
  context_.FindCatalogReplica()->ConfirmMajority(AnswerOnSuccess<proto::GetClusterStatusResponse>(
      std::move(call), [this](const rpc::ServerCallPtr& confirmed) {
        proto::GetClusterStatusResponse response = DescribeCluster();
        // A user's backup or import needs the cluster's ID and size, but these may name any table.
        if (confirmed->user_name()) {
          response.clear_delayed_operations();
          response.clear_delayed_expiries();
          response.clear_standby_tables();
          response.clear_repair_blocked_reason();
        }
        confirmed->Respond(response);
      }));
}

proto::GetClusterStatusResponse AdminService::DescribeCluster() const {
  proto::GetClusterStatusResponse response;
  response.set_cluster_id(context_.host.GetClusterId().value());
  response.set_leader_master_id(context_.host.GetServerId().value());
  const auto name_server = [&](proto::ServerAddress server) {
    if (server.address().empty()) {
      response.add_unroutable_server_ids(server.server_id());
      server.set_address(context_.GetServerName(ServerId(server.server_id())));
    }
    return server;
  };
  for (proto::ServerAddress& master : context_.ListMasters()) {
    *response.add_masters() = name_server(std::move(master));
  }
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (!context_.view.IsServerListed(server)) continue;
    const ServerLoad& load = context_.catalog.load().GetServerLoad(server_id);
    proto::ServerStatus& output = *response.add_tservers();
    *output.mutable_server() = name_server(context_.GetTabletServerAddress(server_id));
    output.set_location(server.location);
    *output.mutable_info() = server.info;
    output.set_is_lost(server.state == ServerState::kLost);
    output.set_is_live(server.IsLive());
    output.set_replica_count(load.member_count);
    output.set_omitted_replica_count(CountOmittedReplicas(context_.catalog, server));
    output.set_may_have_omitted_replicas(!context_.catalog.unknown_tablet_id_bounds().empty() &&
                                         server.state != ServerState::kLost &&
                                         server.report_state != ReportState::kComplete);
    output.set_leader_count(server.IsLive() ? server.leader_count : 0);
    output.set_mode(server.mode);
    if (server.IsDegraded()) *output.mutable_degradation() = server.degradation;
    if (context_.view.running_time() - server.heartbeat_time >=
        context_.view.GetLivenessTimeout()) {
      output.mutable_info()->clear_missing_witnesses();
    }
    if (server.IsLive()) {
      // Those tablets have their own finding, and no replica from which they could be restored.
      const size_t unavailable_count =
          std::ranges::count_if(server.corrupt_tablet_ids, [&](TabletId tablet_id) {
            const auto problem = repair_planner_.problems().find(tablet_id);
            return problem != repair_planner_.problems().end() && problem->second.IsUnavailable();
          });
      response.set_lagging_count(response.lagging_count() + server.info.lagging_tablet_count() +
                                 server.info.corrupt_replica_count() - unavailable_count);
    }
    if (server.disk) *output.mutable_disk() = *server.disk;
    output.set_peer_count(static_cast<uint32_t>(load.shared_tablet_counts.size()));
  }
  response.set_repair_blocked_reason(repair_planner_.DescribeBlockedRepair());
  for (std::string& line : operation_driver_.DescribeDelayedOperations()) {
    response.add_delayed_operations(std::move(line));
  }
  for (std::string& line : split_driver_.DescribeDelayedSplits()) {
    response.add_delayed_operations(std::move(line));
  }
  for (const auto& [table_id, problem] : range_roller_.problems()) {
    response.add_delayed_operations(problem);
  }
  for (const auto& [table_id, message] : range_roller_.delayed_expiries()) {
    response.add_delayed_expiries(message);
  }
  for (const auto& [master_id, status] : context_.master_statuses) {
    *response.add_master_statuses() = status;
  }
  AddStopBlockedReasons(context_, response);
  DescribeStandbyTables(context_, response);
  response.set_master_group_problem(DescribeMasterGroupProblem(context_));
  response.set_feature_level(context_.catalog.feature_level());
  response.set_wall_time_seconds(Duration(context_.runtime.clock.GetWallTimeNanos()) / 1s);
  response.set_moving_count(repair_planner_.CountTablets(TabletCondition::kMoveQueued) +
                            repair_planner_.CountTablets(TabletCondition::kMoving) +
                            replica_balancer_.EstimateUnplannedMoveCount());
  response.set_tablet_count(context_.catalog.tablets().size());
  response.set_under_replicated_count(repair_planner_.under_replicated_count());
  response.set_unavailable_count(repair_planner_.CountUnavailableTablets());
  response.set_pending_change_count(repair_planner_.CountChangingTablets() +
                                    repair_planner_.CountTablets(TabletCondition::kChangingLeader));
  return response;
}

void AdminService::HandleSetServerMode(const proto::SetServerModeRequest& request,
                                       rpc::ServerCallPtr call) {
  context_.FindCatalogReplica()->ConfirmRead(AnswerOnSuccess<proto::SetServerModeResponse>(
      std::move(call), std::bind_front(&AdminService::ChangeServerMode, this, request)));
}

void AdminService::ChangeServerMode(const proto::SetServerModeRequest& request,
                                    rpc::ServerCallPtr call) {
  using Response = proto::SetServerModeResponse;
  if (decision_index_ > context_.applied_index) {
    auto change_mode = std::bind_front(&AdminService::ChangeServerMode, this, request);
    return context_.FindCatalogReplica()->WaitUntilApplied(
        decision_index_, AnswerOnSuccess<Response>(std::move(call), std::move(change_mode)));
  }
  const absl::StatusOr<const ServerView*> server = ValidateModeChange(request);
  if (!server.ok()) return call->RespondWithError(server.status());
  const ServerId server_id = (*server)->id;
  if ((*server)->mode == request.mode()) return call->Respond(DescribeProgress(server_id));
  const LogIndex index = catalog_writer_.WriteServerMode(**server, request.mode());
  if (index == 0) return context_.RedirectCall<Response>(*call);
  decision_index_ = index;
  context_.runtime.logger.LogInfo("Tablet server %s changes to mode %s", request.address(),
                                  proto::ServerMode_Name(request.mode()));
  context_.FindCatalogReplica()->WaitUntilApplied(
      index, AnswerOnSuccess<Response>(std::move(call),
                                       [this, server_id](const rpc::ServerCallPtr& applied) {
                                         applied->Respond(DescribeProgress(server_id));
                                       }));
}

void AdminService::DrainDegradedServer() {
  constexpr size_t kServersPerDrainedServer = 10;
  const ClusterView& view = context_.view;
  if (view.running_time() < next_drain_check_time_) return;
  next_drain_check_time_ = view.running_time() + context_.options.command_retry_interval;
  const ServerView* candidate = nullptr;
  size_t affected_count = 0;
  for (const auto& [server_id, server] : view.servers()) {
    if (server.IsDegraded() || (server.IsLive() && server.mode == proto::SERVER_MODE_DRAINING)) {
      ++affected_count;
    }
    if (server.IsDegraded() && server.IsInService() &&
        std::chrono::milliseconds(server.degradation.duration_ms()) >=
            context_.options.degraded_drain_delay) {
      candidate = &server;
    }
  }
  if (candidate == nullptr ||
      affected_count > std::max<size_t>(1, view.servers().size() / kServersPerDrainedServer)) {
    return;
  }
  proto::SetServerModeRequest request;
  request.set_address(candidate->address);
  request.set_mode(proto::SERVER_MODE_DRAINING);
  if (decision_index_ > context_.applied_index || !ValidateModeChange(request).ok()) return;
  decision_index_ = catalog_writer_.WriteServerMode(*candidate, request.mode());
  if (decision_index_ == 0) return;
  context_.runtime.metrics.CountEvent("master_degraded_drains_total");
  context_.runtime.logger.LogWarning("Draining tablet server %s, which stays degraded: %s",
                                     candidate->address,
                                     rpc::DescribeDegradation(candidate->degradation));
}

proto::SetServerModeResponse AdminService::DescribeProgress(ServerId server_id) const {
  proto::SetServerModeResponse response;
  response.set_replica_count(context_.catalog.load().GetServerLoad(server_id).member_count);
  if (const ServerView* server = context_.view.FindServer(server_id);
      server != nullptr && server->IsLive()) {
    response.set_leader_count(server->leader_count);
  }
  return response;
}

absl::StatusOr<const ServerView*> AdminService::ValidateModeChange(
    const proto::SetServerModeRequest& request) const {
  if (!proto::ServerMode_IsValid(request.mode())) {
    return absl::InvalidArgumentError(absl::StrFormat("mode %d is unknown", request.mode()));
  }
  if (context_.view.HasUnknownServer()) {
    return absl::UnavailableError("some tablet servers have not reported yet");
  }
  const ServerView* server = context_.view.FindServerByAddress(request.address());
  if (server == nullptr) return MakeUnknownAddressError(request.address());
  if (request.mode() != proto::SERVER_MODE_DRAINING || server->mode == request.mode()) {
    return server;
  }
  const size_t other_count = context_.view.CountHostsAcceptingReplicas(server->id);
  for (const auto& [table_id, table] : context_.catalog.tables()) {
    const ReplicaLoad::TableLoad& load = context_.catalog.load().GetTableLoad(table_id);
    const auto counts = load.find(server->id);
    const bool has_replicas = counts != load.end() && counts->second.replica_count != 0;
    const bool may_get_replicas = server->AcceptsReplicas() && table.operation &&
                                  table.operation->stage() == proto::TableOperation::CREATING;
    if ((has_replicas || may_get_replicas) && table.GetReplicationFactor() > other_count) {
      return absl::FailedPreconditionError(
          absl::StrFormat("cannot drain %s: table '%s' has replication factor %d, but %s",
                          request.address(), table.info.name(), table.GetReplicationFactor(),
                          context_.view.DescribeAcceptingServers(server->id)));
    }
  }
  return server;
}

}  // namespace nyala::master
