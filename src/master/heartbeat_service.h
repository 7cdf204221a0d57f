// Receives tablet servers' heartbeats, on every master.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// The cost of a heartbeat follows the size of its report, never the number of tablets.
class HeartbeatService {
 public:
  HeartbeatService(MasterContext& context, rpc::RpcServer& rpc_server);

 private:
  absl::StatusOr<proto::HeartbeatResponse> HandleHeartbeat(const proto::HeartbeatRequest& request);
  bool HasClusterStayedHealthy(const ServerView& server) const;
  void AddDirectoryChanges(const proto::DirectoryVersion& known_version,
                           proto::HeartbeatResponse& response) const;

  MasterContext& context_;
};

}  // namespace nyala::master
