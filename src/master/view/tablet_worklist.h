// The tablets that the cluster's changes may have affected, and that a component has yet to visit.
#pragma once

#include <vector>

#include "absl/container/btree_set.h"
#include "absl/functional/function_ref.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

// Starts with all tablets. A changed server stands for its tablets, and a creation for a range of
// IDs, so noting a change never costs a visit to each.
class TabletWorklist {
 public:
  TabletWorklist(const Catalog& catalog, const ClusterView& view)
      : catalog_(catalog), view_(view) {}

  void NoteChanges(const ClusterChanges& changes);
  void AddTablet(TabletId tablet_id);
  void AddRange(TabletId first_id);

  bool empty() const { return tablet_ids_.size() == 0 && !IsSweeping(); }
  // Whether it holds a server or a range.
  bool IsSweeping() const {
    return !server_ids_.empty() || !server_tablet_ids_.empty() || cursor_ || next_cursor_;
  }

  // Visits up to `max_count` single tablets, and as many of the others. A tablet may be visited
  // more than once, and may no longer exist. `visit` may add to this list.
  void VisitTablets(size_t max_count, absl::FunctionRef<void(TabletId)> visit);

 private:
  void AddServer(ServerId server_id);
  void TakeTabletsOfServers(size_t max_count, std::vector<TabletId>& output);

  const Catalog& catalog_;
  const ClusterView& view_;
  // A set, which is read in a circle. The longer its backlog, the more sequential the visits are.
  TabletMap<bool> tablet_ids_;
  TabletId next_tablet_id_;
  absl::btree_set<ServerId> server_ids_;
  std::vector<TabletId> server_tablet_ids_;  // The unvisited tablets of one more server.
  // Each range reaches to the last tablet. Zero is no range.
  TabletId cursor_;
  TabletId next_cursor_ = kCatalogTabletId;
};

}  // namespace nyala::master
