// `nyala cluster check`.
#pragma once

#include "client/admin/catalog_client.h"
#include "client/routing/master_client.h"
#include "proto/master.pb.h"

namespace nyala::client {

ClusterStatus ConvertClusterStatus(const proto::GetClusterStatusResponse& response);

// Takes the servers and tablets from the leader master, and everything else from each server.
void CheckCluster(CoreContext& context, MasterClient& masters, CatalogClient& catalog,
                  const ClusterCheckOptions& options,
                  absl::AnyInvocable<void(ClusterHealth)> on_done);

}  // namespace nyala::client
