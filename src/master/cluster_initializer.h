// Gives a master its cluster: by an explicit initialization, or from the other masters.
#pragma once

#include "master/master_context.h"
#include "rpc/cluster_vote.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// A master with an empty disk never starts a cluster by itself. If most of its --masters belong to
// one, it adopts that cluster's ID and waits, without a vote, until the leader adds it as a new
// member.
class ClusterInitializer {
 public:
  ClusterInitializer(MasterContext& context, rpc::RpcServer& rpc_server);

  // Called every tick.
  void SearchForCluster();

 private:
  // Learns the addresses of masters that have moved. Stops a starting process if most configured
  // masters belong to another cluster.
  void CheckClusterOfOtherMasters();
  absl::Status InitializeCluster(proto::InitializeClusterRequest request);
  void RecordClusterVote(const std::string& address, const proto::GetServerStatusResponse& status);

  MasterContext& context_;
  rpc::ClusterVote cluster_vote_{context_.options.master_addresses};
  bool has_logged_vote_ = false;
  absl::btree_set<std::string> called_addresses_;  // Those with an open call.
  absl::btree_set<std::string> foreign_addresses_;
  Duration next_check_time_{};
  bool has_been_active_ = false;
  bool has_checked_other_masters_ = false;
};

}  // namespace nyala::master
