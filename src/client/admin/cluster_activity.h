// `nyala cluster activity`.
#pragma once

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
  return activity;
}

}  // namespace nyala::client
