#include "master/recovery/catalog_recovery.h"

#include <map>
#include <memory>
#include <set>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "master/audit_log.h"
#include "master/recovery/catalog_reconciliation.h"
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
  response.set_server_id(host.GetServerId().value());
  response.set_cluster_id(host.GetClusterId().value());
  if (const replication::Replica* replica = host.FindReplica(kCatalogTabletId)) {
    response.set_has_leader(static_cast<bool>(replica->GetLeaderId()));
    *response.mutable_copy() = host.SummarizeReplica(kCatalogTabletId);
    *response.mutable_configuration() = response.copy().configuration();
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

// The steps PLAN and FOUND.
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
      self->status_ = contents.ok() ? self->RestoreCopy(*contents) : contents.status();
      if (self->status_.ok()) self->AskServers();
      self->FinishCall();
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

  void AskServers() {
    for (const std::string& address : context_.options.master_addresses) CheckOtherMaster(address);
    for (const ClusterView* view : {&copy_view_, &context_.view}) {
      for (const auto& [server_id, server] : view->servers()) {
        if (!IsLost(server_id)) DescribeTablets(server.address);
      }
    }
    for (const std::string& address : context_.unregistered_addresses) DescribeTablets(address);
  }

  // The operator may have listed only some of the masters that run.
  void CheckOtherMaster(const std::string& address) {
    if (!checked_master_addresses_.insert(address).second) return;
    ++open_call_count_;
    context_.IdentifyServer(address, [this, self = shared_from_this(), address](const auto& reply) {
      if (reply.ok() && reply->message.cluster_id() == response_.cluster_id() &&
          !reply->message.replicas().empty() &&
          std::ranges::count(request_.listed_master_ids(), reply->message.server_id()) == 0) {
        status_.Update(absl::FailedPreconditionError(absl::StrFormat(
            "master %s has a replica of the catalog too; add it to --masters", address)));
      }
      FinishCall();
    });
  }

  void DescribeTablets(const std::string& address) {
    if (address.empty() || !asked_addresses_.insert(address).second) return;
    ++open_call_count_;
    context_.rpc_client.Call<proto::DescribeTabletsResponse>(
        {.address = address,
         .cluster_id = ClusterId(response_.cluster_id()),
         .timeout = context_.options.rpc_timeout},
        proto::METHOD_DESCRIBE_TABLETS, proto::DescribeTabletsRequest(), {},
        [this, self = shared_from_this(), address](const auto& reply) {
          if (!reply.ok()) {
            silent_addresses_.insert(address);
          } else if (!IsLost(ServerId(reply->message.server_id()))) {
            status_.Update(inventory_.AddResponse(reply->message));
            context_.host.GetHybridClock().ObserveTimestamp(reply->message.timestamp());
            for (const std::string& peer : reply->message.peer_addresses()) DescribeTablets(peer);
            for (const std::string& master : reply->message.master_addresses()) {
              CheckOtherMaster(master);
            }
          }
          FinishCall();
        });
  }

  // The replicas of such a server are outdated, and it quarantines them when it reaches a master.
  bool IsLost(ServerId server_id) const { return copy_.lost_server_ids().contains(server_id); }

  // Leaves out an address if each server that had it is lost, or has answered at another one.
  void CountSilentServers() {
    std::map<std::string, bool> has_silent_server;
    const auto add_server = [&](ServerId server_id, const std::string& address) {
      const bool is_silent = !inventory_.server_ids.contains(server_id) && !IsLost(server_id);
      has_silent_server[address] |= is_silent;
      if (is_silent && !silent_addresses_.contains(address)) {
        inventory_.replaced_server_ids.insert(server_id);
      }
    };
    for (const auto& [id, server] : copy_view_.servers()) add_server(id, server.address);
    for (const auto& [id, address] : inventory_.member_addresses) add_server(id, address);
    for (const std::string& address : silent_addresses_) {
      if (!has_silent_server.try_emplace(address, true).first->second) continue;
      ++inventory_.silent_server_count;
      response_.add_findings(absl::StrFormat(
          "tablet server %s does not answer; DDL that only its replicas know is lost", address));
    }
  }

  void FinishCall() {
    if (--open_call_count_ > 0) return;
    if (status_.ok()) status_ = RebuildCatalog();
    if (!status_.ok()) return call_->RespondWithError(status_);
    context_.host.RunAfterSync(
        [self = shared_from_this()] { self->call_->Respond(self->response_); });
  }

  absl::Status RebuildCatalog() {
    replication::HybridClock& clock = context_.host.GetHybridClock();
    clock.ObserveTimestamp(response_.copy().last_timestamp());
    CountSilentServers();
    const Timestamp timestamp = clock.IssueTimestamp();
    // Other recoveries may have started from the same copy, but no ID, version, term or index rises
    // once per microsecond. The number is below 2^53, so it is exact in JSON. The hybrid clock
    // stands still if no tablet server answers.
    first_unused_number_ =
        std::max<Timestamp>(timestamp, context_.runtime.clock.GetWallTimeNanos()) / 1000;
    NYALA_ASSIGN_OR_RETURN(ReconciledCatalog rebuilt,
                           ReconcileCatalog(copy_, response_.copy().last_timestamp(), inventory_,
                                            timestamp, first_unused_number_));
    for (std::string& finding : rebuilt.findings) response_.add_findings(std::move(finding));
    return request_.step() == Request::FOUND ? FoundGroup(rebuilt.snapshot) : absl::OkStatus();
  }

  absl::Status FoundGroup(proto::CatalogSnapshot& snapshot) {
    replication::Host& host = context_.host;
    const ClusterId cluster_id(response_.cluster_id());
    if (context_.FindCatalogReplica() != nullptr ||
        (host.GetClusterId() && host.GetClusterId() != cluster_id)) {
      return absl::FailedPreconditionError("the master has joined another group meanwhile");
    }
    std::set<uint64_t> retired_ids(request_.former_master_ids().begin(),
                                   request_.former_master_ids().end());
    retired_ids.insert(snapshot.retired_master_ids().begin(), snapshot.retired_master_ids().end());
    for (const proto::Member& member : response_.copy().configuration().members()) {
      retired_ids.insert(member.server_id());
    }
    snapshot.mutable_retired_master_ids()->Assign(retired_ids.begin(), retired_ids.end());
    host.JoinCluster(cluster_id);
    context_.runtime.metrics.CountEvent("master_catalog_recoveries_total");
    context_.runtime.logger.LogWarning(
        "An operator rebuilt the master group from %s. DDL after its index %d may be lost",
        response_.directory_name(), response_.copy().last_index());
    // The group must also follow those that earlier recoveries have founded from the same copy.
    proto::QuarantinedReplica origin = response_.copy();
    origin.set_last_term(std::max(origin.last_term(), first_unused_number_));
    origin.set_last_index(std::max(origin.last_index(), first_unused_number_));
    origin.set_last_timestamp(snapshot.recovery_timestamp());
    return host.FoundGroup(origin, snapshot.SerializeAsString());
  }

  MasterContext& context_;
  const Request request_;
  Response response_;
  const rpc::ServerCallPtr call_;
  Catalog copy_;
  ClusterView copy_view_{copy_, context_.options};
  TabletInventory inventory_;
  std::set<std::string> asked_addresses_;
  std::set<std::string> silent_addresses_;
  std::set<std::string> checked_master_addresses_;
  uint64_t first_unused_number_ = 0;
  size_t open_call_count_ = 1;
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
