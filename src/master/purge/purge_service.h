// Serves PurgeTable on the leader. See docs/purge.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "master/master_context.h"
#include "master/purge/purge_driver.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// The catalog has no record of a purge. The client's next request starts it on a new leader.
class PurgeService {
 public:
  explicit PurgeService(MasterContext& context) : context_(context) {}

  void HandlePurgeTable(const proto::PurgeTableRequest& request, rpc::ServerCall& call);
  void RunStep();

 private:
  struct Purge {
    std::unique_ptr<PurgeDriver> driver;
    Duration expiry_time{};
  };

  MasterContext& context_;
  std::map<std::pair<uint64_t, uint64_t>, Purge> purges_;  // By table ID and request ID.
};

}  // namespace nyala::master
