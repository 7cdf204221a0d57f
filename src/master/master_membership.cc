#include "master/master_membership.h"

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/release.h"
#include "master/witness_lists.h"

namespace nyala::master {
namespace {

void RespondWithProgress(rpc::ServerCall& call, const absl::StatusOr<bool>& is_complete) {
  if (!is_complete.ok()) {
    call.RespondWithError(is_complete.status());
    return;
  }
  proto::ChangeMastersResponse response;
  response.set_is_complete(*is_complete);
  call.Respond(response);
}

}  // namespace

void MasterMembership::RunStep() {
  if (context_.view.running_time() < next_poll_time_) return;
  next_poll_time_ = context_.view.running_time() + context_.options.command_retry_interval;
  WriteWitnessLists();
  for (const proto::ServerAddress& master : context_.ListMasters()) {
    const ServerId member_id(master.server_id());
    if (member_id == context_.host.GetServerId() || !polled_ids_.insert(member_id).second) continue;
    context_.IdentifyServer(
        master.address(),
        guard_.Wrap([this, member_id, address = master.address()](const auto& reply) {
          polled_ids_.erase(member_id);
          if (!reply.ok() || !reply->message.is_master() ||
              reply->message.cluster_id() != context_.host.GetClusterId().value()) {
            return;
          }
          const ServerId new_id(reply->message.server_id());
          const Configuration configuration = context_.GetMasterConfiguration();
          if (configuration.FindMember(new_id) != nullptr ||
              configuration.FindMember(member_id) == nullptr || configuration.HasPendingChange()) {
            return;
          }
          if (reply->message.has_restarted()) return RenewIdentity(new_id, address);
          if (!ReplaceMember(member_id, new_id, address).ok()) return;
          context_.runtime.metrics.CountEvent("master_replaced_masters_total");
          context_.runtime.logger.LogWarning(
              "Master %s has returned without its data; copying the catalog to it", address);
        }));
  }
}

void MasterMembership::WriteWitnessLists() {
  if (context_.catalog.feature_level() < kRelease05FeatureLevel ||
      witness_write_index_ > context_.applied_index) {
    return;
  }
  proto::CatalogCommand command;
  *command.mutable_update_witness_lists() = ListChangedWitnessLists(context_);
  if (command.update_witness_lists().lists().empty()) return;
  witness_write_index_ = context_.ProposeCommand(std::move(command));
}

// An identity with a past may be a rolled-back disk whose witnesses have been replaced. As a
// member, it would be discarded whenever the old disk of such a witness returned.
void MasterMembership::RenewIdentity(ServerId server_id, const std::string& address) {
  context_.runtime.metrics.CountEvent("master_renewed_identities_total");
  proto::RenewIdentityRequest request;
  *request.mutable_configuration() = ToProto(context_.GetMasterConfiguration());
  context_.rpc_client.Call<proto::RenewIdentityResponse>(
      context_.MakeCommandOptions(replication::MakeServerAddress(server_id, address),
                                  context_.options.rpc_timeout),
      proto::METHOD_RENEW_IDENTITY, request, {}, [](const auto& /*reply*/) {});
}

void MasterMembership::HandleChangeMasters(const proto::ChangeMastersRequest& request,
                                           rpc::ServerCallPtr call) {
  if (!request.remove_address().empty()) {
    // The confirmation keeps a deposed leader from reporting that the master is no member.
    context_.FindCatalogReplica()->ConfirmRead(
        guard_.Wrap([this, address = request.remove_address(),
                     call = std::move(call)](const absl::StatusOr<LogIndex>& index) {
          if (index.ok()) {
            RespondWithProgress(*call, RemoveMaster(address));
          } else {
            context_.RedirectCall<proto::ChangeMastersResponse>(*call);
          }
        }));
    return;
  }
  context_.IdentifyServer(
      request.add_address(), guard_.Wrap([this, address = request.add_address(),
                                          call = std::move(call)](const auto& reply) {
        RespondWithProgress(
            *call, reply.ok() ? AddMaster(address, reply->message)
                              : absl::FailedPreconditionError(absl::StrFormat(
                                    "no server answers at '%s' (%s); start 'nyalad master' there",
                                    address, reply.status().message())));
      }));
}

absl::StatusOr<bool> MasterMembership::AddMaster(const std::string& address,
                                                 const proto::GetServerStatusResponse& identity) {
  const ClusterId cluster_id(identity.cluster_id());
  if (!identity.is_master() || (cluster_id && cluster_id != context_.host.GetClusterId())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the server at %s is a tablet server, or a master of another cluster", address));
  }
  if (!cluster_id) return false;  // It has yet to hear from a master in its --masters.
  const ServerId server_id(identity.server_id());
  const Configuration configuration = context_.GetMasterConfiguration();
  if (configuration.HasPendingChange()) return false;
  if (configuration.FindMember(server_id) != nullptr) return true;
  ServerId replaced_id;
  for (const proto::ServerAddress& master : context_.ListMasters()) {
    const ServerId master_id(master.server_id());
    if (context_.GetServerName(master_id) == address) replaced_id = master_id;
  }
  if (!replaced_id && configuration.members.size() >= kMaxReplicationFactor) {
    return absl::FailedPreconditionError(
        absl::StrFormat("a cluster can have at most %d masters", kMaxReplicationFactor));
  }
  NYALA_RETURN_IF_ERROR(ReplaceMember(replaced_id, server_id, address));
  return false;
}

absl::StatusOr<bool> MasterMembership::RemoveMaster(const std::string& address) {
  const Configuration configuration = context_.GetMasterConfiguration();
  for (const proto::ServerAddress& master : context_.ListMasters()) {
    if (context_.GetServerName(ServerId(master.server_id())) != address) continue;
    if (configuration.HasPendingChange()) return false;
    if (configuration.members.size() == 1) {
      return absl::FailedPreconditionError(
          absl::StrFormat("%s is the only master; add another one first", address));
    }
    if (!HaveServersHeardOf(configuration.index)) return false;
    if (context_.view.HasUnknownServer()) return false;
    NYALA_RETURN_IF_ERROR(CheckWitnessQuorums(context_, ServerId(master.server_id())));
    NYALA_RETURN_IF_ERROR(ReplaceMember(ServerId(master.server_id()), {}, {}));
    return false;
  }
  // The servers that have it as a witness must replace it before it may be stopped. The delay
  // covers those whose lists this master lacks.
  constexpr Duration kWitnessHandoverDelay = 5s;
  return HaveServersHeardOf(configuration.index) &&
         context_.view.running_time() - observed_time_ >= kWitnessHandoverDelay &&
         !IsRemovedMasterAWitness(context_);
}

// Tablet servers learn of new masters from the heartbeat responses of the old ones.
bool MasterMembership::HaveServersHeardOf(LogIndex configuration_index) {
  const Duration now = context_.view.running_time();
  if (std::exchange(observed_index_, configuration_index) != configuration_index)
    observed_time_ = now;
  return now - observed_time_ >= 2 * context_.view.GetHeartbeatInterval();
}

absl::Status MasterMembership::ReplaceMember(ServerId old_id, ServerId new_id,
                                             const std::string& new_address) {
  proto::ReplaceReplicaRequest::Replacement replacement;
  replacement.set_tablet_id(kCatalogTabletId.value());
  replacement.set_expected_configuration_index(context_.GetMasterConfiguration().index);
  replacement.set_old_server_id(old_id.value());
  replacement.set_is_repair(old_id && new_id);
  if (new_id) {
    replacement.mutable_new_server()->set_server_id(new_id.value());
    replacement.mutable_new_server()->set_address(new_address);
  }
  const absl::Status status = context_.FindCatalogReplica()->ReplaceReplica(replacement);
  // The refusal may be due to a change that is not committed yet, so the caller retries.
  return status.ok() ? status : absl::UnavailableError(status.message());
}

}  // namespace nyala::master
