// Steps that several scenarios on a ListCluster share.
#pragma once

#include <initializer_list>

#include "replication/replicas/hosted_replica.h"
#include "unit/replication/list_cluster.h"

namespace nyala::replication {

inline constexpr TabletId kTablet{1};

// The replica must exist.
inline HostedReplica& GetReplica(ListCluster& cluster, size_t server,
                                 TabletId tablet_id = kTablet) {
  return dynamic_cast<HostedReplica&>(*cluster.GetHost(server).FindReplica(tablet_id));
}

inline bool WaitForConvergence(ListCluster& cluster, Duration timeout = 30s) {
  for (Duration waited{}; waited < timeout && !cluster.HasConverged(); waited += 50ms) {
    cluster.world().RunFor(50ms);
  }
  return cluster.HasConverged();
}

// All of `servers` are down before the first one starts.
inline void RestartAfterPowerLoss(ListCluster& cluster, std::initializer_list<size_t> servers) {
  for (const size_t server : servers) {
    cluster.GetNode(server).Crash(simulation::CrashKind::kPowerLoss);
  }
  for (const size_t server : servers) cluster.GetNode(server).Start();
}

// Returns once the old replica is deleted. Both servers must run.
inline bool MoveReplica(ListCluster& cluster, size_t old_server, size_t new_server,
                        TabletId tablet_id = kTablet) {
  const ServerId old_server_id = cluster.GetHost(old_server).GetServerId();
  return cluster.ReplaceReplica(tablet_id, old_server_id, new_server).ok() &&
         cluster.world().RunUntil([&] {
           return cluster.FindList(old_server, tablet_id) == nullptr && cluster.HasAllLeaders();
         });
}

}  // namespace nyala::replication
