// Raises the catalog's feature level on the leader. See docs/upgrades.md.
#pragma once

#include "master/master_context.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

class UpgradeService {
 public:
  explicit UpgradeService(MasterContext& context) : context_(context) {}

  // Gives a catalog without a level the highest that the running servers support.
  void RunStep();

  void HandleFinalizeUpgrade(rpc::ServerCallPtr call);

  // Fails if `request` needs a level that the cluster has not reached.
  absl::Status CheckRequest(const proto::CreateTableRequest& request) const;
  absl::Status CheckRequest(const proto::AlterTableRequest& request) const;
  static absl::Status CheckRequest(const google::protobuf::MessageLite& /*request*/) { return {}; }

 private:
  struct Support {
    FeatureLevel level = 0;        // The highest that all running servers support.
    std::string limiting_address;  // Of a running server that supports less than another one.
    std::string silent_address;    // Of a server that holds replicas, and may run any release.
  };

  Support ComputeSupport() const;
  LogIndex ProposeLevel(FeatureLevel level) const;
  absl::Status CheckRangeOptions(bool are_used) const;

  MasterContext& context_;
  bool has_proposed_first_level_ = false;
  CallbackGuard guard_;
};

}  // namespace nyala::master
