// Lets replicas expire history beyond their last write. A replica that lags does not know whether
// its table's retention has changed, so it asks its leader. See
// journal/bugs/raised-retention-on-lagging-replica.md.
#pragma once

#include <vector>

#include "absl/container/btree_set.h"
#include "rpc/rpc_client.h"
#include "tserver/server_context.h"

namespace nyala::tserver {

// Used on the loop only.
class RetentionChecker {
 public:
  RetentionChecker(ServerContext& context, rpc::RpcClient& rpc_client)
      : context_(context), rpc_client_(rpc_client) {}

  // Starts the checks that stores need, except with leaders that have yet to answer earlier ones.
  void CheckRetentions();

 private:
  void CheckLedTablet(TabletId tablet_id, Timestamp start_time);
  void ConfirmRetention(Tablet& tablet, Duration retention, Timestamp start_time);
  void AskLeader(ServerId leader_id, const std::vector<TabletId>& tablet_ids, Timestamp start_time);

  ServerContext& context_;
  rpc::RpcClient& rpc_client_;
  // Of the checks in progress.
  absl::btree_set<ServerId> asked_leader_ids_;
  absl::btree_set<TabletId> confirming_tablet_ids_;
};

}  // namespace nyala::tserver
