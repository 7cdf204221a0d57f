// Gives a master its cluster: by an explicit initialization, or from the other masters.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// A master with an empty disk never starts a cluster by itself. If another master has a cluster ID,
// it adopts that ID and waits, without a vote, until the leader adds it as a new member.
class ClusterInitializer {
 public:
  ClusterInitializer(MasterContext& context, rpc::RpcServer& rpc_server);

  // Called every tick.
  void SearchForCluster();

 private:
  // Stops the process if most configured masters belong to another cluster.
  void CheckClusterOfOtherMasters();
  absl::Status InitializeCluster(proto::InitializeClusterRequest request);

  MasterContext& context_;
  size_t open_call_count_ = 0;
  size_t foreign_master_count_ = 0;
  bool has_checked_other_masters_ = false;
};

}  // namespace nyala::master
