#include "master/status/master_monitor.h"

#include <vector>

#include "absl/strings/str_join.h"

namespace nyala::master {

void MasterMonitor::RunTick() {
  if (context_.view.running_time() < next_poll_time_) return;
  const Configuration configuration = context_.GetMasterConfiguration();
  if (configuration.members.empty()) return;
  auto& statuses = context_.master_statuses;
  std::erase_if(statuses, [&](const auto& entry) {
    return configuration.FindMember(entry.first) == nullptr;
  });
  bool are_all_live = true;
  for (const proto::ServerAddress& master : context_.ListMasters()) {
    const ServerId master_id(master.server_id());
    if (master_id != context_.host.GetServerId()) {
      PollMaster(master);
    } else {
      proto::ServerStatus& status = statuses[master_id];
      *status.mutable_server() = master;
      status.set_is_live(context_.host.IsActive());
      *status.mutable_info() = context_.host.GetServerInfo();
      *status.mutable_disk() = space::ToProto(context_.host.GetSpaceStatus());
      *status.mutable_degradation() = context_.host.GetDegradation(master_id);
    }
    are_all_live &= statuses.contains(master_id) && statuses[master_id].is_live();
  }
  next_poll_time_ =
      context_.view.running_time() +
      2 * (are_all_live ? context_.options.heartbeat_interval : context_.options.tick_interval);
}

void MasterMonitor::PollMaster(const proto::ServerAddress& master) {
  const ServerId master_id(master.server_id());
  if (!polled_ids_.insert(master_id).second) return;
  context_.rpc_client.Call<proto::GetServerStatusResponse>(
      {master.address(), context_.host.GetClusterId(), master_id, context_.options.rpc_timeout},
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [this, master, master_id](const auto& reply) {
        polled_ids_.erase(master_id);
        proto::ServerStatus& status = context_.master_statuses[master_id];
        *status.mutable_server() = master;
        if (master.address().empty()) {
          status.mutable_server()->set_address(context_.GetServerName(master_id));
        }
        status.set_is_live(reply.ok() && reply->message.is_active());
        if (!reply.ok()) return status.mutable_info()->clear_missing_witnesses();
        *status.mutable_info() = reply->message.info();
        *status.mutable_disk() = reply->message.disk();
        *status.mutable_degradation() = reply->message.degradation();
      });
}

std::string DescribeMasterGroupProblem(const MasterContext& context) {
  const Configuration configuration = context.GetMasterConfiguration();
  std::vector<std::string> reasons;
  for (const auto& [master_id, status] : context.master_statuses) {
    if (configuration.FindMember(master_id) == nullptr) continue;
    const std::string& address = status.server().address();
    if (!status.is_live()) {
      reasons.push_back(address + " does not answer, or has not passed its rejoin check");
    } else if (status.info().corrupt_replica_count() != 0) {
      reasons.push_back(address + " has a corrupt replica");
    } else if (status.info().lagging_tablet_count() != 0) {
      reasons.emplace_back("a master has not caught up with the leader");
    }
  }
  if (configuration.HasPendingChange()) reasons.emplace_back("a membership change is pending");
  return absl::StrJoin(reasons, "; ");
}

}  // namespace nyala::master
