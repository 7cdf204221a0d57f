#include "master/recovery/epoch_monitor.h"

#include "absl/strings/str_format.h"

namespace nyala::master {

bool EpochMonitor::CheckEpoch() {
  const Timestamp epoch = context_.host.GetMasterEpoch();
  if (epoch <= context_.catalog.recovery_timestamp() || context_.FindCatalogReplica() == nullptr) {
    return true;
  }
  context_.host.RejoinAsNewServer(absl::StrFormat(
      "the catalog on this disk has master epoch %d, but `nyala master recover` has started "
      "epoch %d",
      context_.catalog.recovery_timestamp(), epoch));
  return false;
}

void EpochMonitor::PollTabletServers() {
  const auto& servers = context_.catalog.servers();
  const Duration now = context_.view.running_time();
  if (now < next_poll_time_ || servers.empty() || context_.view.HasLiveServer()) return;
  next_poll_time_ = now + context_.options.command_retry_interval;
  const auto next = servers.upper_bound(polled_server_id_);
  polled_server_id_ = (next != servers.end() ? next : servers.begin())->first;
  context_.rpc_client.Call<proto::GetServerStatusResponse>(
      {.address = context_.view.GetRoutingAddress(polled_server_id_),
       .timeout = context_.options.rpc_timeout},
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [&host = context_.host](const auto& reply) {
        if (reply.ok() && ClusterId(reply->message.cluster_id()) == host.GetClusterId()) {
          host.RaiseMasterEpoch(reply->message.master_epoch());
        }
      });
}

}  // namespace nyala::master
