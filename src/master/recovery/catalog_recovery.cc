#include "master/recovery/catalog_recovery.h"

#include <array>
#include <memory>
#include <set>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/coding.h"
#include "master/audit_log.h"
#include "master/recovery/catalog_reconciliation.h"
#include "master/recovery/server_survey.h"
#include "proto/tserver_admin.pb.h"
#include "replication/quarantine.h"

namespace nyala::master {
namespace {

using Request = proto::RecoverCatalogRequest;
using Response = proto::RecoverCatalogResponse;

absl::StatusOr<Response> SurveyCopies(replication::Host& host) {
  if (!host.GetQuarantine().IsLoaded()) {
    return absl::UnavailableError("the quarantined logs are being read");
  }
  Response response;
  response.set_requires_all_servers(true);
  response.set_server_id(host.GetServerId().value());
  response.set_cluster_id(host.GetClusterId().value());
  if (const replication::Replica* replica = host.FindReplica(kCatalogTabletId)) {
    response.set_has_leader(static_cast<bool>(replica->GetLeaderId()));
    *response.mutable_copy() = host.SummarizeReplica(kCatalogTabletId);
    *response.mutable_configuration() = response.copy().configuration();
    response.set_is_recovered(host.GetMasterEpoch() != 0);
  }
  for (const proto::QuarantinedDirectory& directory : host.GetQuarantine().GetDirectories()) {
    if (directory.cluster_id() == 0) continue;
    if (response.cluster_id() == 0) response.set_cluster_id(directory.cluster_id());
    if (directory.cluster_id() != response.cluster_id()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s belongs to cluster %016x, and other data of this master to cluster %016x; move one "
          "of them out of the data directory",
          directory.name(), directory.cluster_id(), response.cluster_id()));
    }
    response.add_former_master_ids(directory.server_id());
    for (const proto::QuarantinedReplica& replica : directory.replicas()) {
      if (TabletId(replica.tablet_id()) == kCatalogTabletId &&
          (!response.has_copy() || replication::IsMoreRecent(replica, response.copy()))) {
        *response.mutable_copy() = replica;
        response.set_directory_name(directory.name());
      }
    }
  }
  return response;
}

proto::CreateReplicasRequest MakeCreationRequest(const proto::TableInfo& info,
                                                 const EmptyTablet& tablet,
                                                 const TabletInventory& inventory) {
  proto::CreateReplicasRequest request;
  request.set_table_id(info.table_id());
  request.set_schema(info.schema());
  request.set_partition_schema(info.partition_schema());
  request.set_history_retention_ms(info.history_retention_ms());
  const proto::KeyRange& range = info.ranges(tablet.range_index);
  proto::CreateReplicasRequest::TabletGroup& group = *request.add_groups();
  group.set_range_start(range.lower());
  group.set_range_end(range.upper());
  group.set_bucket_count(range.bucket_count());
  if (tablet.lineage) *group.mutable_lineage() = *tablet.lineage;
  const auto& members = tablet.configuration.members;
  AppendVarint(*group.mutable_tablets(), tablet.id.value(), tablet.bucket, members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    const ServerId server_id = members[index].id.server_id;
    AppendVarint(*group.mutable_tablets(), index);
    *request.add_servers() =
        replication::MakeServerAddress(server_id, inventory.server_addresses.at(server_id));
  }
  return request;
}

// The steps PLAN and FOUND. Each stage may start calls, and the next one runs once all have
// succeeded.
class CatalogRebuild : public std::enable_shared_from_this<CatalogRebuild> {
 public:
  CatalogRebuild(MasterContext& context, Request request, Response survey, rpc::ServerCallPtr call)
      : context_(context),
        request_(std::move(request)),
        response_(std::move(survey)),
        call_(std::move(call)) {
    copy_.SetObserver(copy_view_);
  }

  void ReadCopy() {
    auto on_done = [self = shared_from_this()](const auto& contents) {
      const absl::Status status = contents.ok() ? self->RestoreCopy(*contents) : contents.status();
      status.ok() ? self->SurveyServers() : self->call_->RespondWithError(status);
    };
    if (response_.directory_name().empty()) return on_done(ReadCurrentReplica());
    context_.host.GetQuarantine().ReadReplica(response_.directory_name(), kCatalogTabletId,
                                              std::move(on_done));
  }

 private:
  absl::StatusOr<replication::ReplicaContents> ReadCurrentReplica() const {
    NYALA_ASSIGN_OR_RETURN(auto commands, context_.host.ListUnappliedCommands(kCatalogTabletId));
    return replication::ReplicaContents{context_.catalog.EncodeSnapshot(), std::move(commands)};
  }

  absl::Status RestoreCopy(const replication::ReplicaContents& contents) {
    NYALA_RETURN_IF_ERROR(copy_.RestoreSnapshot(contents.state));
    for (const replication::CommittedCommand& command : contents.commands) {
      NYALA_RETURN_IF_ERROR(copy_.ApplyEncodedCommand(command.payload.view(), command.timestamp));
    }
    return absl::OkStatus();
  }

  void SurveyServers() {
    SurveyTabletServers(context_, ClusterId(response_.cluster_id()), copy_,
                        [this, self = shared_from_this()](absl::StatusOr<ServerSurvey> survey) {
                          if (!survey.ok()) return call_->RespondWithError(survey.status());
                          survey_ = *std::move(survey);
                          RunNextStage();
                        });
  }

  void RunNextStage() {
    static constexpr std::array kStages = {
        &CatalogRebuild::CheckOtherMasters, &CatalogRebuild::PlanCatalog,
        &CatalogRebuild::JoinCluster,       &CatalogRebuild::FenceFormerMasters,
        &CatalogRebuild::BanLostServers,    &CatalogRebuild::CreateEmptyTablets,
        &CatalogRebuild::BootstrapGroup};
    constexpr size_t kReadOnlyStageCount = 2;
    if (stage_index_ == (request_.step() == Request::PLAN ? kReadOnlyStageCount : kStages.size())) {
      return context_.host.RunAfterSync(
          [self = shared_from_this()] { self->call_->Respond(self->response_); });
    }
    ++open_call_count_;
    FinishCall((this->*kStages[stage_index_++])());
  }

  void FinishCall(const absl::Status& status) {
    status_.Update(status);
    if (--open_call_count_ > 0) return;
    status_.ok() ? RunNextStage() : call_->RespondWithError(status_);
  }

  template <typename ServerResponse>
  void CallTabletServer(ServerId server_id, proto::Method method,
                        const google::protobuf::MessageLite& request) {
    ++open_call_count_;
    context_.rpc_client.Call<ServerResponse>(
        {.address = inventory_.server_addresses.at(server_id),
         .cluster_id = ClusterId(response_.cluster_id()),
         .server_id = server_id,
         .timeout = context_.options.rpc_timeout,
         .master_epoch = plan_.snapshot.recovery_timestamp()},
        method, request, {},
        [self = shared_from_this()](const auto& reply) { self->FinishCall(reply.status()); });
  }

  // The operator may have listed only some of the masters that run.
  absl::Status CheckOtherMasters() {
    const auto& configured_addresses = context_.options.master_addresses;
    std::set<std::string> addresses(configured_addresses.begin(), configured_addresses.end());
    for (const auto& [server_id, server] : survey_.descriptions) {
      addresses.insert(server.master_addresses().begin(), server.master_addresses().end());
    }
    for (const std::string& address : addresses) {
      ++open_call_count_;
      context_.IdentifyServer(
          address, [this, self = shared_from_this(), address](const auto& reply) {
            const bool is_unlisted =
                reply.ok() && reply->message.cluster_id() == response_.cluster_id() &&
                !reply->message.replicas().empty() &&
                std::ranges::count(request_.listed_master_ids(), reply->message.server_id()) == 0;
            if (!is_unlisted) return FinishCall(absl::OkStatus());
            FinishCall(absl::FailedPreconditionError(absl::StrFormat(
                "master %s has a replica of the catalog too; add it to --masters", address)));
          });
    }
    return absl::OkStatus();
  }

  absl::Status BuildInventory() {
    for (const auto& [server_id, description] : survey_.descriptions) {
      NYALA_RETURN_IF_ERROR(inventory_.AddResponse(description, ClusterId(response_.cluster_id())));
      inventory_.server_addresses[server_id] = description.address();
    }
    inventory_.lost_names = {request_.lost_servers().begin(), request_.lost_servers().end()};
    NYALA_ASSIGN_OR_RETURN(const auto ban_findings,
                           SelectServersToBan(survey_, inventory_.ListUndescribedTablets(copy_),
                                              inventory_.lost_names));
    for (const auto& [server_id, finding] : ban_findings) response_.add_findings(finding);
    inventory_.lost_server_ids = copy_.lost_server_ids();
    for (const auto& [server_id, addresses] : survey_.addresses) {
      inventory_.server_addresses.try_emplace(
          server_id, addresses.empty() ? FormatServerId(server_id) : *addresses.begin());
      if (survey_.banned_ids.contains(server_id) || ban_findings.contains(server_id)) {
        inventory_.lost_server_ids.insert(server_id);
      }
    }
    return absl::OkStatus();
  }

  absl::Status PlanCatalog() {
    NYALA_RETURN_IF_ERROR(BuildInventory());
    replication::HybridClock& clock = context_.host.GetHybridClock();
    clock.ObserveTimestamp(response_.copy().last_timestamp());
    const Timestamp timestamp = clock.IssueTimestamp();
    // Other recoveries may have started from the same copy, but no ID, version, term or index rises
    // once per microsecond. The number is below 2^53, so it is exact in JSON. The hybrid clock
    // stands still if no tablet server answers.
    first_unused_number_ =
        std::max<Timestamp>(timestamp, context_.runtime.clock.GetWallTimeNanos()) / 1000;
    NYALA_ASSIGN_OR_RETURN(plan_,
                           ReconcileCatalog(copy_, inventory_, timestamp, first_unused_number_));
    for (const std::string& finding : plan_.findings) response_.add_findings(finding);
    return absl::OkStatus();
  }

  // Every server stores the epoch before the new group exists, and then refuses the commands of
  // all earlier groups. The response to a deletion follows a sync, even if it lists no replica.
  absl::Status FenceFormerMasters() {
    NYALA_RETURN_IF_ERROR(CheckOtherRecoveries());
    context_.host.RaiseMasterEpoch(plan_.snapshot.recovery_timestamp());
    for (const auto& [server_id, description] : survey_.descriptions) {
      CallTabletServer<proto::DeleteReplicasResponse>(server_id, proto::METHOD_DELETE_REPLICAS,
                                                      proto::DeleteReplicasRequest());
    }
    return absl::OkStatus();
  }

  // A repeated command may overlap the first one.
  absl::Status CheckOtherRecoveries() const {
    if (context_.FindCatalogReplica() != nullptr) {
      return absl::FailedPreconditionError("the master has joined another group meanwhile");
    }
    if (context_.host.GetMasterEpoch() > plan_.snapshot.recovery_timestamp()) {
      return absl::UnavailableError("a later recovery has started meanwhile");
    }
    return absl::OkStatus();
  }

  // Every server stores the bans before the new group exists. So no lost replica can return, and a
  // later recovery finds the bans whichever copy it starts from.
  absl::Status BanLostServers() {
    proto::RecoverReplicasRequest request;
    for (const ServerId id : inventory_.lost_server_ids) request.add_lost_server_ids(id.value());
    if (request.lost_server_ids().empty()) return absl::OkStatus();
    for (const auto& [server_id, description] : survey_.descriptions) {
      if (inventory_.lost_server_ids.contains(server_id)) continue;
      CallTabletServer<proto::RecoverReplicasResponse>(server_id, proto::METHOD_RECOVER_REPLICAS,
                                                       request);
    }
    return absl::OkStatus();
  }

  absl::Status CreateEmptyTablets() {
    for (const EmptyTablet& tablet : plan_.empty_tablets) {
      proto::CreateReplicasRequest request =
          MakeCreationRequest(plan_.snapshot.tables(tablet.table_index).info(), tablet, inventory_);
      for (const Member& member : tablet.configuration.members) {
        request.set_boot_id(survey_.descriptions.at(member.id.server_id).boot_id());
        CallTabletServer<proto::CreateReplicasResponse>(member.id.server_id,
                                                        proto::METHOD_CREATE_REPLICAS, request);
      }
    }
    return absl::OkStatus();
  }

  // A new tablet server takes no replica until a master has told it the cluster's ID.
  absl::Status JoinCluster() {
    const ClusterId cluster_id(response_.cluster_id());
    if (context_.host.GetClusterId() && context_.host.GetClusterId() != cluster_id) {
      return absl::FailedPreconditionError("the master has joined another cluster meanwhile");
    }
    context_.host.JoinCluster(cluster_id);
    for (const auto& [server_id, description] : survey_.descriptions) {
      if (description.has_joined_cluster() || plan_.empty_tablets.empty()) continue;
      return absl::UnavailableError(
          absl::StrFormat("tablet server %s has not joined the cluster", description.address()));
    }
    return absl::OkStatus();
  }

  absl::Status BootstrapGroup() {
    proto::CatalogSnapshot& snapshot = plan_.snapshot;
    replication::Host& host = context_.host;
    NYALA_RETURN_IF_ERROR(CheckOtherRecoveries());
    std::set<uint64_t> retired_ids(request_.former_master_ids().begin(),
                                   request_.former_master_ids().end());
    retired_ids.insert(snapshot.retired_master_ids().begin(), snapshot.retired_master_ids().end());
    for (const proto::Member& member : response_.copy().configuration().members()) {
      retired_ids.insert(member.server_id());
    }
    snapshot.mutable_retired_master_ids()->Assign(retired_ids.begin(), retired_ids.end());
    context_.runtime.metrics.CountEvent("master_catalog_recoveries_total");
    context_.runtime.logger.LogWarning(
        "An operator rebuilt the master group from %s. DDL after its index %d may be lost",
        response_.directory_name(), response_.copy().last_index());
    for (const std::string& finding : response_.findings()) {
      context_.runtime.logger.LogWarning("Finding of the recovery: %s", finding);
    }
    // The group must also follow those that earlier recoveries have founded from the same copy.
    proto::QuarantinedReplica origin = response_.copy();
    origin.set_last_term(std::max(origin.last_term(), first_unused_number_));
    origin.set_last_index(std::max(origin.last_index(), first_unused_number_));
    origin.set_last_timestamp(snapshot.recovery_timestamp());
    return host.BootstrapGroup(origin, snapshot.SerializeAsString());
  }

  MasterContext& context_;
  const Request request_;
  Response response_;
  const rpc::ServerCallPtr call_;
  Catalog copy_;
  ClusterView copy_view_{copy_, context_.options};
  ServerSurvey survey_;
  TabletInventory inventory_;
  ReconciledCatalog plan_;
  uint64_t first_unused_number_ = 0;
  size_t stage_index_ = 0;
  size_t open_call_count_ = 0;
  absl::Status status_;
};

void HandleRecoverCatalog(MasterContext& context, Request request, rpc::ServerCallPtr call) {
  LogAction(context.runtime.logger, *call,
            "recover the catalog, step " + Request::Step_Name(request.step()));
  absl::StatusOr<Response> survey = SurveyCopies(context.host);
  if (!survey.ok()) return call->RespondWithError(survey.status());
  if (request.step() == Request::SURVEY || request.step() == Request::QUARANTINE) {
    call->Respond(*survey);
    if (request.step() == Request::QUARANTINE && survey->has_configuration() &&
        !survey->has_leader()) {
      context.host.RejoinAsNewServer("an operator is rebuilding the master group");
    }
  } else if (!survey->has_copy()) {
    call->RespondWithError(absl::FailedPreconditionError("the master has no copy of the catalog"));
  } else if (context.view.running_time() < context.options.liveness_timeout) {
    call->RespondWithError(absl::UnavailableError("waiting for the tablet servers' heartbeats"));
  } else {
    std::make_shared<CatalogRebuild>(context, std::move(request), *std::move(survey),
                                     std::move(call))
        ->ReadCopy();
  }
}

}  // namespace

void RegisterCatalogRecovery(MasterContext& context, rpc::RpcServer& rpc_server) {
  rpc_server.RegisterMethod<Request>(proto::METHOD_RECOVER_CATALOG,
                                     std::bind_front(&HandleRecoverCatalog, std::ref(context)));
}

}  // namespace nyala::master
