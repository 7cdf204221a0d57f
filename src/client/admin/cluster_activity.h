// `nyala cluster activity`.
#pragma once

#include <vector>

#include "diagnosis/activity.h"
#include "nyala/types.h"

namespace nyala::client {

inline ClusterActivity ConvertActivity(const proto::GetActivityResponse& response) {
  ClusterActivity activity{.unanswered_server_count = response.unanswered_server_count()};
  for (const proto::ScanActivity& scan : response.scans()) {
    activity.scans.push_back({scan.scan_id(), scan.table_name(), scan.caller(), scan.age_seconds(),
                              scan.busy_seconds(), scan.byte_count()});
  }
  for (const proto::ClientActivity& client : response.clients()) {
    const proto::RequestTraffic& traffic = client.traffic();
    activity.clients.push_back(
        {client.client_id(), client.caller(), diagnosis::GetConcurrency(traffic),
         traffic.writes().requests_per_second(), traffic.gets().requests_per_second(),
         traffic.scans().requests_per_second(), diagnosis::GetBytesPerSecond(traffic)});
  }
  const auto convert_usages = [](const auto& usages, std::vector<ClusterActivity::Usage>& output) {
    for (const proto::Usage& usage : usages) {
      output.push_back(
          {usage.id(), usage.name(), diagnosis::GetLoadPercent(usage.load()), usage.data_bytes()});
    }
  };
  convert_usages(response.servers(), activity.servers);
  convert_usages(response.tables(), activity.tables);
  convert_usages(response.tablets(), activity.tablets);
  return activity;
}

}  // namespace nyala::client
