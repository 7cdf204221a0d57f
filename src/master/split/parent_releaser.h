// Frees the rows of split tablets, and later has their replicas deleted. See docs/splits.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "master/master_context.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

// A lagging replica creates its children from the parent, and a forced recovery may derive a lost
// child from it. So the parent keeps its rows until every descendant has synced all of its
// replicas. It keeps its retry records for MasterOptions::split_parent_retention more, counted anew
// by each leader. The catalog then forgets the split, and GarbageCollector deletes the replicas.
class ParentReleaser {
 public:
  explicit ParentReleaser(MasterContext& context) : context_(context) {}

  void RunStep();

 private:
  // A parent whose rows no descendant needs.
  struct RedundantParent {
    Duration expiry_time{};  // A running time.
    bool has_released_rows = false;
  };

  bool NeedsParentRows(TabletId child_id) const;
  // The members of the children that may not have synced their replicas.
  std::set<ServerId> ListUnsyncedServers(TabletId parent_id, const proto::TabletSplit& split) const;
  void RequestSync(ServerId server_id, std::vector<TabletId> parent_ids);
  void SendRelease(ServerId server_id, proto::AlterTabletsRequest request);

  MasterContext& context_;
  std::map<TabletId, RedundantParent> redundant_parents_;
  // By the parent, until it is redundant.
  std::map<TabletId, std::set<ServerId>> synced_server_ids_;
  Duration next_step_time_{};
  TabletId cursor_;  // The next parent to visit.
  CallbackGuard guard_;
};

}  // namespace nyala::master
