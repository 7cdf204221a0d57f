#include "master/cluster_initializer.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/checksum.h"
#include "master/audit_log.h"

namespace nyala::master {
namespace {

// Before the catalog has had a leader, nobody could copy it to this master: the initialization may
// still need this master's vote.
bool HasRunningCatalog(const proto::GetServerStatusResponse& status) {
  return status.is_master() && status.cluster_id() != 0 && !status.replicas().empty() &&
         status.replicas(0).applied_index() != 0;
}

// Two masters that have both moved find each other only through --masters. Unless that names this
// master as it advertises itself, its addresses may be aliases.
void UpdateMasterAddress(MasterContext& context, const proto::GetServerStatusResponse& status,
                         const std::string& address) {
  const ServerId master_id(status.server_id());
  const auto is_listed = [&](const std::string& candidate) {
    return std::ranges::count(context.options.master_addresses, candidate) != 0;
  };
  const std::string old_address = context.host.GetServerAddress(master_id);
  if (old_address.empty() && context.host.IsRelocated() && !status.address().empty()) {
    return context.host.SetServerAddress(master_id, status.address());
  }
  // An outdated answer of a name server may have led the call to another master.
  if (!status.address().empty() && status.address() != address) return;
  if (old_address == address || !is_listed(context.options.host.advertised_address)) return;
  if (!is_listed(old_address) && !context.host.IsActive()) {
    return context.host.SetServerAddress(master_id, address);
  }
  if (old_address.empty()) return;
  context.IdentifyServer(old_address,
                         [&context, master_id, old_address, address](const auto& reply) {
                           if ((!reply.ok() || ServerId(reply->message.server_id()) != master_id) &&
                               context.host.GetServerAddress(master_id) == old_address) {
                             context.host.SetServerAddress(master_id, address);
                           }
                         });
}

}  // namespace

ClusterInitializer::ClusterInitializer(MasterContext& context, rpc::RpcServer& rpc_server)
    : context_(context) {
  rpc_server.RegisterMethod<proto::InitializeClusterRequest>(
      proto::METHOD_INITIALIZE_CLUSTER,
      [this](proto::InitializeClusterRequest request, rpc::ServerCallPtr call) {
        LogAction(context_.runtime.logger, *call, "initialize the cluster");
        if (const absl::Status status = InitializeCluster(std::move(request)); !status.ok()) {
          call->RespondWithError(status);
          return;
        }
        context_.host.RunAfterSync([this, call = std::move(call)] {
          proto::InitializeClusterResponse response;
          response.set_cluster_id(context_.host.GetClusterId().value());
          call->Respond(response);
        });
      });
}

absl::Status ClusterInitializer::InitializeCluster(proto::InitializeClusterRequest request) {
  auto& masters = *request.mutable_masters();
  if (masters.empty() || masters.size() > int{kMaxReplicationFactor}) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a cluster needs 1 to %d masters, but %d are listed", kMaxReplicationFactor,
                        masters.size()));
  }
  std::sort(masters.begin(), masters.end(), [](const auto& left, const auto& right) {
    return left.server_id() < right.server_id();
  });
  Configuration configuration;
  std::string encoded_ids;
  for (const proto::ServerAddress& master : masters) {
    const ServerId server_id(master.server_id());
    if (!server_id || master.address().empty() || configuration.FindMember(server_id) != nullptr) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "master '%s' is listed twice, or without an ID or address", master.address()));
    }
    configuration.members.push_back({{server_id}});
    AppendFixed(encoded_ids, server_id.value());
  }

  replication::Host& host = context_.host;
  const std::string& own_address = context_.options.host.advertised_address;
  if (configuration.FindMember(host.GetServerId()) == nullptr) {
    return absl::FailedPreconditionError(absl::StrFormat("master %s has ID %s, which is not listed",
                                                         own_address,
                                                         FormatServerId(host.GetServerId())));
  }
  const ClusterId cluster_id(ComputeChecksum(encoded_ids) | 1);
  if (host.GetClusterId() && host.GetClusterId() != cluster_id) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "master %s already belongs to cluster %016x, which was initialized with other masters",
        own_address, host.GetClusterId().value()));
  }
  // A master that was removed from the group has the cluster ID and no replica. It must not create
  // the first replica again, so the cluster ID is logged after the replica.
  if (host.GetClusterId()) return absl::OkStatus();
  if (context_.FindCatalogReplica() != nullptr &&
      context_.GetMasterConfiguration() != configuration) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "master %s was interrupted while it was initialized with other masters", own_address));
  }
  for (const proto::ServerAddress& master : masters) {
    if (ServerId(master.server_id()) == host.GetServerId()) continue;
    host.SetServerAddress(ServerId(master.server_id()), master.address());
  }
  NYALA_RETURN_IF_ERROR(
      host.CreateReplica(kCatalogTabletId, ToProto(configuration), {Catalog().EncodeSnapshot()}));
  host.JoinCluster(cluster_id);
  context_.runtime.logger.LogInfo("Initialized cluster %016x with %d masters", cluster_id.value(),
                                  masters.size());
  return absl::OkStatus();
}

void ClusterInitializer::CheckClusterOfOtherMasters() {
  const uint64_t cluster_id = context_.host.GetClusterId().value();
  const bool is_first_check = !std::exchange(has_checked_other_masters_, true);
  if (cluster_id == 0 || context_.view.running_time() < next_check_time_) return;
  next_check_time_ = context_.view.running_time() + context_.options.command_retry_interval;
  for (const std::string& address : context_.options.master_addresses) {
    if (address == context_.options.host.advertised_address ||
        !called_addresses_.insert(address).second) {
      continue;
    }
    context_.IdentifyServer(address, [this, cluster_id, address,
                                      is_first_check](const auto& reply) {
      called_addresses_.erase(address);
      foreign_addresses_.erase(address);
      if (reply.ok() && reply->message.is_master() && reply->message.cluster_id() == cluster_id) {
        UpdateMasterAddress(context_, reply->message, address);
      }
      // Another cluster may take the former addresses of a group that is running.
      if (!reply.ok() || !HasRunningCatalog(reply->message) ||
          reply->message.cluster_id() == cluster_id || (!is_first_check && has_been_active_)) {
        return;
      }
      foreign_addresses_.insert(address);
      if (foreign_addresses_.size() <= context_.options.master_addresses.size() / 2) return;
      context_.runtime.process.Terminate(absl::FailedPreconditionError(absl::StrFormat(
          "the data directory %s belongs to cluster %016x, and the masters belong to another "
          "cluster; correct --masters, or pass an empty --data-dir",
          context_.options.host.data_directory, cluster_id)));
    });
  }
}

void ClusterInitializer::SearchForCluster() {
  has_been_active_ |= context_.host.IsActive();
  CheckClusterOfOtherMasters();
  if (context_.host.GetClusterId()) return;
  for (const std::string& address : context_.options.master_addresses) {
    if (address == context_.options.host.advertised_address) {
      cluster_vote_.RecordMaster(address, ClusterId());
    } else if (called_addresses_.insert(address).second) {
      context_.IdentifyServer(address, [this, address](const auto& reply) {
        called_addresses_.erase(address);
        if (!reply.ok() || !reply->message.is_master()) return cluster_vote_.RecordFailure(address);
        RecordClusterVote(address, reply->message);
      });
    }
  }
}

void ClusterInitializer::RecordClusterVote(const std::string& address,
                                           const proto::GetServerStatusResponse& status) {
  const ClusterId cluster_id(status.cluster_id());
  cluster_vote_.RecordMaster(address, cluster_id, status.master_list());
  if (!HasRunningCatalog(status) || context_.host.GetClusterId()) return;
  if (cluster_vote_.FindMajority() == cluster_id) {
    context_.host.JoinCluster(cluster_id);
    context_.runtime.metrics.CountEvent("master_cluster_adoptions_total");
    context_.runtime.logger.LogInfo("Joined cluster %016x of master %s; waiting for its catalog",
                                    cluster_id.value(), address);
  } else if (context_.view.running_time() >= context_.options.liveness_timeout &&
             !std::exchange(has_logged_vote_, true)) {
    context_.runtime.logger.LogWarning("Not joining the cluster of master %s: %s", address,
                                       cluster_vote_.DescribeResults());
  }
}

}  // namespace nyala::master
