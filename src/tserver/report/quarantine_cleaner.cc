#include "tserver/report/quarantine_cleaner.h"

#include "replication/quarantine.h"

namespace nyala::tserver {

void QuarantineCleaner::OnClusterHealthy(const std::string& leader_address) {
  constexpr Duration kCheckInterval = 10s;
  replication::Quarantine& quarantine = host_.GetQuarantine();
  const auto& directories = quarantine.GetDirectories();
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  if (directories.empty() || !quarantine.IsLoaded() || now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  proto::CheckQuarantineRequest request;
  request.mutable_directories()->Assign(directories.begin(), directories.end());
  rpc_client_.Call<proto::CheckQuarantineResponse>(
      {.address = leader_address, .cluster_id = host_.GetClusterId(), .timeout = kCheckInterval},
      proto::METHOD_CHECK_QUARANTINE, request, {}, [&quarantine](const auto& reply) {
        if (!reply.ok()) return;
        for (const std::string& name : reply->message.superseded_names()) {
          quarantine.RemoveDirectory(name);
        }
      });
}

}  // namespace nyala::tserver
