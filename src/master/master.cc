#include "master/master.h"

#include <optional>

#include "base/check.h"
#include "master/access/catalog_authorizer.h"
#include "master/audit_log.h"
#include "master/catalog/catalog_state_machine.h"
#include "master/cluster_initializer.h"
#include "master/command_router.h"
#include "master/ddl/standby_tables.h"
#include "master/leader.h"
#include "master/metadata_service.h"
#include "master/recovery/catalog_recovery.h"
#include "master/recovery/epoch_monitor.h"
#include "master/recovery/quarantine_review.h"
#include "master/status/status_service.h"
#include "master/view/heartbeat_service.h"
#include "master/view/server_state_logger.h"
#include "replication/scaled_timeouts.h"

namespace nyala::master {
namespace {

// The loop serves its sockets for at least this long between two steps.
constexpr Duration kStepGap = 1ms;

class MasterServer final : public Master, public replication::HostDelegate {
 public:
  MasterServer(const Runtime& runtime, MasterOptions options,
               std::unique_ptr<rpc::RpcServer> rpc_server,
               std::unique_ptr<rpc::RpcClient> rpc_client, std::unique_ptr<replication::Host> host)
      : runtime_(runtime),
        options_(std::move(options)),
        rpc_server_(std::move(rpc_server)),
        rpc_client_(std::move(rpc_client)),
        view_(catalog_, options_),
        command_router_(runtime_, options_, catalog_, view_, *rpc_client_,
                        [this] { return ListOtherMasters(); }),
        context_{runtime_,
                 options_,
                 *host,
                 *rpc_client_,
                 command_router_.client(),
                 catalog_,
                 view_,
                 [this] { RequestStep(); }},
        cluster_initializer_(context_, *rpc_server_),
        heartbeat_service_(context_, *rpc_server_),
        metadata_service_(context_, *rpc_server_),
        status_service_(context_, leader_, *rpc_server_),
        tick_timer_(runtime.executor),
        step_timer_(runtime.executor),
        host_(std::move(host)) {
    catalog_.SetObserver(view_);
    view_.set_is_relocated(host_->IsRelocated());
    rpc_server_->SetAuthorizer(authorizer_);
    RegisterLeaderMethods();
    RegisterCatalogRecovery(context_, *rpc_server_);
  }

  absl::Status StartHost() {
    NYALA_RETURN_IF_ERROR(host_->Start(*this));
    host_->AllowActivationByAllPeers();
    last_tick_time_ = runtime_.clock.GetMonotonicTime();
    tick_timer_.Start(last_tick_time_, [this] { RunTick(); });
    return absl::OkStatus();
  }

  std::string GetAddress() const override { return rpc_server_->GetAddress(); }
  replication::Host& GetHost() override { return *host_; }
  const rpc::Authorizer& GetAuthorizer() const override { return authorizer_; }

  bool ServePage(const HttpRequest& request, HttpResponder& respond) override {
    return status_service_.ServePage(request, respond);
  }

  MetricValues GetLeaderMetrics() override { return status_service_.GetLeaderMetrics(); }

  absl::StatusOr<std::unique_ptr<replication::StateMachine>> CreateStateMachine(
      replication::Replica& replica, replication::Snapshot snapshot) override {
    UpdateLeader();
    NYALA_RETURN_IF_ERROR(catalog_.RestoreSnapshot(snapshot.state));
    host_->RaiseFeatureLevel(catalog_.feature_level());
    host_->RaiseMasterEpoch(catalog_.recovery_timestamp());
    return std::make_unique<CatalogStateMachine>(context_, catalog_, replica,
                                                 [this] { UpdateLeader(); });
  }

  void OnReplicaChanged(TabletId /*tablet_id*/) override { UpdateLeader(); }
  void OnMasterEpochRaised() override { epoch_monitor_.CheckEpoch(); }
  proto::MasterList GetMasterList() const override { return context_.GetMasterList(); }

 private:
  // Registers `handler` to be called as handler(leader, request, call) while this master leads.
  template <typename Request, typename Response, typename Handler>
  void RegisterLeaderMethod(proto::Method method, Handler handler) {
    rpc_server_->RegisterMethod<Request>(
        method, [this, handler](Request request, rpc::ServerCallPtr call) {
          UpdateLeader();
          if (!leader_) return context_.RedirectCall<Response>(*call);
          if constexpr (requires { request.has_issue_timestamp(); }) {
            if (request.has_issue_timestamp() &&
                catalog_.MayHaveLostOutcome(request.request_id(), request.issue_timestamp())) {
              Response response;
              response.mutable_error()->set_code(proto::TabletError::RETRY_RECORD_EXPIRED);
              response.set_issue_timestamp(catalog_.GetIssueTimestamp());
              return call->Respond(response);
            }
          }
          absl::Status status = CheckRequestAccess(catalog_, *call, request);
          if (!status.ok()) return call->RespondWithError(status);
          audit_log_.RecordRequest(request, *call);
          status = leader_->upgrade_service.CheckRequest(request);
          if (!status.ok()) return call->RespondWithError(status);
          handler(*leader_, std::move(request), std::move(call));
        });
  }

  void RegisterLeaderMethods() {
    const auto add_ddl_call = [](Leader& leader, DdlRequest request, rpc::ServerCallPtr call) {
      leader.ddl_service.AddCall(std::move(request), std::move(call));
    };
    RegisterLeaderMethod<proto::CreateTableRequest, proto::CreateTableResponse>(
        proto::METHOD_CREATE_TABLE, add_ddl_call);
    RegisterLeaderMethod<proto::AlterTableRequest, proto::AlterTableResponse>(
        proto::METHOD_ALTER_TABLE, add_ddl_call);
    RegisterLeaderMethod<proto::DropTableRequest, proto::DropTableResponse>(
        proto::METHOD_DROP_TABLE, add_ddl_call);
    RegisterLeaderMethod<proto::SplitTableRequest, proto::SplitTableResponse>(
        proto::METHOD_SPLIT_TABLE, [](Leader& leader, auto request, rpc::ServerCallPtr call) {
          leader.split_service.HandleSplitTable(std::move(request), std::move(call));
        });
    RegisterLeaderMethod<proto::PurgeTableRequest, proto::PurgeTableResponse>(
        proto::METHOD_PURGE_TABLE,
        [](Leader& leader, const auto& request, const rpc::ServerCallPtr& call) {
          leader.purge_service.HandlePurgeTable(request, *call);
        });
    RegisterLeaderMethod<proto::ChangeAccessRequest, proto::ChangeAccessResponse>(
        proto::METHOD_CHANGE_ACCESS,
        [](Leader& leader, const auto& request, rpc::ServerCallPtr call) {
          leader.access_service.HandleChangeAccess(request, std::move(call));
        });
    RegisterLeaderMethod<proto::ReportStandbyProgressRequest, proto::ReportStandbyProgressResponse>(
        proto::METHOD_REPORT_STANDBY_PROGRESS,
        [this](Leader&, auto request, rpc::ServerCallPtr call) {
          HandleReportStandbyProgress(context_, std::move(request), *call);
        });
    RegisterLeaderMethod<proto::AdvanceStandbyCounterRequest, proto::AdvanceStandbyCounterResponse>(
        proto::METHOD_ADVANCE_STANDBY_COUNTER,
        [this](Leader&, const auto& request, rpc::ServerCallPtr call) {
          HandleAdvanceStandbyCounter(context_, request, std::move(call));
        });
    RegisterLeaderMethod<proto::GetClusterStatusRequest, proto::GetClusterStatusResponse>(
        proto::METHOD_GET_CLUSTER_STATUS, [](Leader& leader, const auto&, rpc::ServerCallPtr call) {
          leader.admin_service.HandleGetClusterStatus(std::move(call));
        });
    RegisterLeaderMethod<proto::SetServerModeRequest, proto::SetServerModeResponse>(
        proto::METHOD_SET_SERVER_MODE,
        [](Leader& leader, const auto& request, rpc::ServerCallPtr call) {
          leader.admin_service.HandleSetServerMode(request, std::move(call));
        });
    RegisterLeaderMethod<proto::RecoverTabletsRequest, proto::RecoverTabletsResponse>(
        proto::METHOD_RECOVER_TABLETS,
        [](Leader& leader, const auto& request, rpc::ServerCallPtr call) {
          leader.tablet_recovery.HandleRecoverTablets(request, std::move(call));
        });
    RegisterLeaderMethod<proto::CheckQuarantineRequest, proto::CheckQuarantineResponse>(
        proto::METHOD_CHECK_QUARANTINE,
        [this](Leader&, const auto& request, rpc::ServerCallPtr call) {
          call->Respond(ReviewQuarantine(catalog_, host_->GetClusterId(), request));
        });
    RegisterLeaderMethod<proto::FinalizeUpgradeRequest, proto::FinalizeUpgradeResponse>(
        proto::METHOD_FINALIZE_UPGRADE, [](Leader& leader, const auto&, rpc::ServerCallPtr call) {
          leader.upgrade_service.HandleFinalizeUpgrade(std::move(call));
        });
    RegisterLeaderMethod<proto::GetActivityRequest, proto::GetActivityResponse>(
        proto::METHOD_GET_ACTIVITY, [this](Leader&, const auto&, rpc::ServerCallPtr call) {
          status_service_.surveyor().HandleGetActivity(std::move(call));
        });
    RegisterLeaderMethod<proto::CancelScanRequest, proto::CancelScanResponse>(
        proto::METHOD_CANCEL_SCAN, [this](Leader&, const auto& request, rpc::ServerCallPtr call) {
          status_service_.surveyor().HandleCancelScan(request, std::move(call));
        });
    RegisterLeaderMethod<proto::ChangeMastersRequest, proto::ChangeMastersResponse>(
        proto::METHOD_CHANGE_MASTERS,
        [](Leader& leader, const auto& request, rpc::ServerCallPtr call) {
          leader.master_membership.HandleChangeMasters(request, std::move(call));
        });
  }

  std::vector<std::string> ListOtherMasters() const {
    std::vector<std::string> addresses;
    for (const auto& [master_id, status] : context_.master_statuses) {
      if (master_id != host_->GetServerId() && status.is_live()) {
        addresses.push_back(status.server().address());
      }
    }
    return addresses;
  }

  void UpdateLeader() {
    const replication::Replica* replica = context_.FindCatalogReplica();
    const Term term = replica != nullptr && replica->IsReadyLeader() ? replica->GetTerm() : Term();
    if (leader_ && leader_->term != term) {
      runtime_.logger.LogInfo("Stopped leading the masters");
      context_.healthy_since_time.reset();
      leader_->ddl_service.RedirectCalls();
      leader_->split_service.RedirectCalls();
      leader_->access_service.RedirectCalls();
      leader_.reset();
    }
    if (!leader_ && term) {
      runtime_.logger.LogInfo("Leading the masters in term %d, with %d tablets", term.value(),
                              catalog_.tablets().size());
      if (!catalog_.changing_table_ids().empty()) {
        runtime_.metrics.CountEvent("master_resumed_operations_total");
      }
      leader_.emplace(context_, term);
      RequestStep();
    }
  }

  void RequestStep() {
    if (!leader_ || step_timer_.is_pending()) return;
    if (is_in_step_) {
      needs_step_ = true;
      return;
    }
    step_timer_.Start(next_step_time_, [this] { RunStep(); });
  }

  void RunStep() {
    UpdateLeader();
    step_timer_.Cancel();
    const ClusterChanges changes = view_.TakeChanges();
    if (!leader_) return;
    is_in_step_ = true;
    leader_->RunStep(changes);
    is_in_step_ = false;
    next_step_time_ = runtime_.clock.GetMonotonicTime() + kStepGap;
    if (std::exchange(needs_step_, false)) RequestStep();
  }

  void RunTick() {
    if (!epoch_monitor_.CheckEpoch()) return;
    const MonotonicTime now = runtime_.clock.GetMonotonicTime();
    command_router_.UpdateReachability();
    view_.AdvanceTime(now - std::exchange(last_tick_time_, now));
    if (!host_->GetClusterId()) view_.ResetRegistrationDuration();
    if (!is_activation_allowed_ && heartbeat_service_.HaveWitnessesAnswered()) {
      is_activation_allowed_ = true;
      host_->AllowActivation();
    }
    heartbeat_service_.UpdateLeavingServers();
    cluster_initializer_.SearchForCluster();
    epoch_monitor_.PollTabletServers();
    if (host_->IsRelocated() && host_->IsActive() && view_.HasHeardAllServers()) {
      host_->FinishRelocation();
      view_.set_is_relocated(false);
    }
    RunStep();
    status_service_.RunTick();
    server_state_logger_.LogChanges(view_, runtime_.logger);
    RemoveSupersededCatalogs(context_);
    tick_timer_.Start(now + options_.tick_interval, [this] { RunTick(); });
  }

  Runtime runtime_;
  MasterOptions options_;
  std::unique_ptr<rpc::RpcServer> rpc_server_;
  std::unique_ptr<rpc::RpcClient> rpc_client_;
  Catalog catalog_;
  CatalogAuthorizer authorizer_{catalog_};
  ClusterView view_;
  CommandRouter command_router_;
  MasterContext context_;
  ClusterInitializer cluster_initializer_;
  EpochMonitor epoch_monitor_{context_};
  HeartbeatService heartbeat_service_;
  MetadataService metadata_service_;
  std::optional<Leader> leader_;
  StatusService status_service_;
  AuditLog audit_log_{runtime_.logger, catalog_};
  ServerStateLogger server_state_logger_;

  Timer tick_timer_;
  Timer step_timer_;
  MonotonicTime last_tick_time_;
  MonotonicTime next_step_time_;
  bool is_activation_allowed_ = false;
  bool is_in_step_ = false;
  bool needs_step_ = false;

  std::unique_ptr<replication::Host> host_;  // Last, so that it is destroyed first.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Master>> Master::Start(const Runtime& runtime,
                                                      MasterOptions options) {
  NYALA_ASSIGN_OR_RETURN(std::unique_ptr<rpc::RpcServer> rpc_server,
                         rpc::RpcServer::Listen(runtime, options.listen_address));
  options.host.is_master = true;
  options.host.master_addresses = options.master_addresses;
  if (options.host.advertised_address.empty()) {
    options.host.advertised_address = rpc_server->GetAddress();
  }
  std::unique_ptr<rpc::RpcClient> rpc_client =
      rpc::RpcClient::Create(runtime, replication::MakeRpcClientOptions(options.host));
  NYALA_ASSIGN_OR_RETURN(std::unique_ptr<replication::Host> host,
                         replication::Host::Open(runtime, options.host, *rpc_server, *rpc_client));
  auto master = std::make_unique<MasterServer>(runtime, std::move(options), std::move(rpc_server),
                                               std::move(rpc_client), std::move(host));
  NYALA_RETURN_IF_ERROR(master->StartHost());
  return master;
}

}  // namespace nyala::master
