// Raises the catalog's feature level on the leader. See docs/upgrades.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "master/master_context.h"
#include "proto/purge.pb.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

class UpgradeService {
 public:
  explicit UpgradeService(MasterContext& context) : context_(context) {}

  // Gives a catalog without a level the highest that the running servers support.
  void RunStep();

  // Asks each server for its release, raises the level, and responds once each has synced it.
  void HandleFinalizeUpgrade(rpc::ServerCallPtr call);

  // Fails if `request` needs a level that the cluster has not reached.
  absl::Status CheckRequest(const proto::CreateTableRequest& request) const;
  absl::Status CheckRequest(const proto::AlterTableRequest& request) const;
  absl::Status CheckRequest(const proto::SplitTableRequest& request) const;
  absl::Status CheckRequest(const proto::PurgeTableRequest& request) const;
  absl::Status CheckRequest(const proto::ChangeAccessRequest& request) const;
  static absl::Status CheckRequest(const google::protobuf::MessageLite& /*request*/) { return {}; }

 private:
  struct Support {
    FeatureLevel level = 0;        // The highest that all running servers support.
    std::string limiting_address;  // Of a running server that supports less than another one.
    std::string silent_address;    // Of a server that holds replicas, and may run any release.
  };

  struct ServerRelease {
    ServerId server_id;
    std::string address;
    bool is_master = false;
    bool has_replicas = true;
    bool is_live = false;
    proto::ServerInfo info;
  };

  // One round of status calls for a FinalizeUpgrade call.
  struct Survey {
    rpc::ServerCallPtr call;
    std::vector<ServerRelease> servers;
    size_t pending_call_count = 0;
  };

  // From the last heartbeats and polls. Omits the tablet servers that are lost.
  std::vector<ServerRelease> ListServerReleases() const;
  Support ComputeSupport(const std::vector<ServerRelease>& servers) const;
  void StartSurvey(rpc::ServerCallPtr call);
  void FinishSurvey(Survey& survey);
  void WaitForSyncedLevels(Survey& survey);
  LogIndex ProposeLevel(FeatureLevel level) const;
  absl::Status CheckRangeOptions(bool are_used) const;
  absl::Status CheckLevel(FeatureLevel needed_level, const char* features) const;

  MasterContext& context_;
  bool has_proposed_first_level_ = false;
  CallbackGuard guard_;
};

}  // namespace nyala::master
