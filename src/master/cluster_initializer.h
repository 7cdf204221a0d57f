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
  absl::Status InitializeCluster(proto::InitializeClusterRequest request);

  MasterContext& context_;
  size_t open_call_count_ = 0;
};

}  // namespace nyala::master
