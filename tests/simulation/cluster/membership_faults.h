// Administrative commands that keep memberships and leaderships changing during other faults.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "proto/master.pb.h"
#include "rpc/rpc_client.h"
#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

// The commands come from a node of their own, so partitions delay them until they are stale, as
// those of a deposed master are.
class MembershipFaults {
 public:
  explicit MembershipFaults(FaultEnvironment& environment);
  MembershipFaults(const MembershipFaults&) = delete;
  MembershipFaults& operator=(const MembershipFaults&) = delete;
  ~MembershipFaults() { node_.Crash(CrashKind::kKill); }

  std::vector<Fault> ListFaults();

 private:
  std::string MoveReplicas();
  void SendStaleReplacements(const SimulatedServer& server, proto::ReplaceReplicaRequest request);
  std::string TransferLeaderships();
  std::string SetServerMode(proto::ServerMode mode);
  std::string StartServerWithDuplicateAddress();
  std::string RemoveAndAddMaster();
  void SendRequestedStates();

  // The status of a random subset of the replicas that `server` leads.
  std::vector<proto::ReplicaStatus> ChooseLeaders(const SimulatedServer& server);

  template <typename Response>
  void SendRequest(const SimulatedServer& server, proto::Method method,
                   const google::protobuf::MessageLite& request) {
    rpc_client_.Call<Response>({.address = server.address}, method, request, {},
                               [](const absl::StatusOr<rpc::Reply<Response>>&) {});
  }

  FaultEnvironment& environment_;
  SimulatedNode& node_;
  rpc::RpcClient& rpc_client_;
  std::map<std::string, proto::ServerMode> server_modes_;  // By address.
  proto::ChangeMastersRequest master_change_;
};

}  // namespace nyala::simulation
