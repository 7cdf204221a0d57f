// The load and the bytes that each server will have once the planned moves are done.
#pragma once

#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "master/placement/pending_replacements.h"
#include "master/placement/server_balance.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

// A server's own measurement follows a move only after seconds. So this attributes the load of each
// tablet to its current leader and its future members. See docs/placement.md.
class LoadLedger {
 public:
  // Is empty, and so permits every move, until the first Recompute().
  LoadLedger(const Catalog& catalog, const ClusterView& view) : catalog_(catalog), view_(view) {}

  // Takes time in proportion to the servers and the listed tablets.
  void Recompute(const PendingReplacements& pending, const MasterOptions& options);

  const ServerBalance& load() const { return load_; }
  const ServerBalance& bytes() const { return bytes_; }
  // Those of ClusterView::tablet_loads() of which the server had a replica at Recompute().
  const std::vector<TabletId>& ListBusyTablets(ServerId server_id) const;

  // What a move of the replica on `server_id` takes along.
  int64_t GetReplicaLoad(TabletId tablet_id, ServerId server_id) const;
  int64_t GetReplicaBytes(TabletId tablet_id) const {
    return static_cast<int64_t>(view_.GetLeader(tablet_id).data_bytes);
  }

  // For the balancers of counts. A refusal is recorded.
  bool PermitsMove(TabletId tablet_id, ServerId source_id, ServerId target_id);
  bool PermitsTransfer(TabletId tablet_id, ServerId source_id, ServerId target_id);
  // The sources of the refusals since the last call.
  absl::btree_set<ServerId> TakeRefusedSources() { return std::exchange(refused_ids_, {}); }

  void CountMove(const Replacement& move);
  void CountTransfer(TabletId tablet_id, ServerId source_id, ServerId target_id);

 private:
  void AddUnlistedLoad(const ServerView& server);

  const Catalog& catalog_;
  const ClusterView& view_;
  ServerBalance load_;
  ServerBalance bytes_;
  absl::flat_hash_map<ServerId, std::vector<TabletId>> busy_tablet_ids_;
  absl::btree_set<ServerId> refused_ids_;
};

}  // namespace nyala::master
