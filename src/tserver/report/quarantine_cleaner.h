// Removes the quarantined directories that the leader master finds superseded.
#pragma once

#include <string>

#include "replication/host.h"
#include "rpc/rpc_client.h"

namespace nyala::tserver {

class QuarantineCleaner {
 public:
  QuarantineCleaner(const Runtime& runtime, replication::Host& host, rpc::RpcClient& rpc_client)
      : runtime_(runtime), host_(host), rpc_client_(rpc_client) {}

  // The leader master has reported that every tablet has all of its replicas.
  void OnClusterHealthy(const std::string& leader_address);

 private:
  const Runtime runtime_;
  replication::Host& host_;
  rpc::RpcClient& rpc_client_;
  MonotonicTime next_check_time_;
};

}  // namespace nyala::tserver
