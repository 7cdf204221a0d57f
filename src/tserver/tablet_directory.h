// Finds the tablets of a server, and holds requests for them during elections.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "proto/common.pb.h"
#include "replication/host.h"
#include "runtime/runtime.h"

namespace nyala::tserver {

class Tablet;

// Used on the loop only. A Tablet pointer is valid until the current task ends.
class TabletDirectory {
 public:
  // Gets null if the server is not the tablet's ready leader; see MakeRoutingError().
  using LeaderCallback = absl::AnyInvocable<void(Tablet*)>;
  // Likewise, and also gets the index that the tablet has applied.
  using ConfirmationCallback = absl::AnyInvocable<void(Tablet*, LogIndex)>;

  TabletDirectory(const Runtime& runtime, Duration hold_timeout);

  void SetServerId(ServerId server_id) { server_id_ = server_id; }

  // Called by a Tablet. A tablet can be added while the one that it replaces still exists.
  void AddTablet(TabletId tablet_id, Tablet& tablet);
  void RemoveTablet(TabletId tablet_id, const Tablet& tablet);
  void OnLeadershipChanged(TabletId tablet_id);

  // Requests for an expected tablet, which a split is about to create, are held as in an election.
  void SetExpected(TabletId tablet_id, bool is_expected);

  Tablet* FindTablet(TabletId tablet_id) const;
  // Also returns a follower that has applied a split, since its answers are final.
  Tablet* FindReadyLeader(TabletId tablet_id) const;

  // Prepares for a read of the tablet. The cache misses of consecutive calls overlap.
  void PrefetchTablet(TabletId tablet_id) const;

  // In an unspecified order, which must not affect what `visitor` does.
  void VisitTablets(absl::FunctionRef<void(Tablet&)> visitor) const;

  // Takes CatalogSnapshot.unknown_tablet_id_bounds, unless it has those of a later recovery.
  // Returns whether it has taken them.
  bool AdoptRecoveredCatalog(std::vector<uint64_t> unknown_tablet_id_bounds);
  // At the start, takes an earlier result of ListOmittedTablets().
  void RestoreOmittedTablets(const absl::btree_set<TabletId>& tablet_ids);
  // This server's tablets that are unknown to the catalog.
  absl::btree_set<TabletId> ListOmittedTablets() const;
  const std::vector<uint64_t>& unknown_tablet_id_bounds() const {
    return unknown_tablet_id_bounds_;
  }

  // Whether a recovery of the catalog has left the tablet out. No client could find a row that such
  // a tablet stored. It is not sealed, because a seal permits its deletion.
  bool IsUnknownToCatalog(TabletId tablet_id) const {
    const std::vector<uint64_t>& bounds = unknown_tablet_id_bounds_;
    return (std::ranges::upper_bound(bounds, tablet_id.value()) - bounds.begin()) % 2 != 0;
  }

  // NOT_LEADER with a hint, or REPLICA_NOT_FOUND.
  proto::TabletError MakeRoutingError(TabletId tablet_id) const;

  // Calls `on_done` inside this call, unless an election is about to settle the tablet's leader.
  // See RequestHeader.suspect_server_id.
  void WaitForLeader(TabletId tablet_id, ServerId suspect_server_id, LeaderCallback on_done);

  // WaitForLeader(), and then Replica::FenceTimestamp(), or Replica::ConfirmRead() if
  // `fence_timestamp` is zero.
  void ConfirmLeader(TabletId tablet_id, ServerId suspect_server_id, Timestamp fence_timestamp,
                     ConfirmationCallback on_done);

 private:
  struct HeldRequest {
    ServerId suspect_server_id;
    MonotonicTime deadline;
    LeaderCallback on_done;
  };

  bool IsElectionExpected(TabletId tablet_id, ServerId suspect_server_id) const;
  void ConfirmReadyLeader(Tablet& tablet, Timestamp fence_timestamp, ConfirmationCallback on_done);
  void ReleaseRequests(TabletId tablet_id);
  void ScheduleTimeoutCheck();

  Runtime runtime_;
  Duration hold_timeout_;
  ServerId server_id_;
  absl::flat_hash_map<TabletId, Tablet*> tablets_;
  std::map<TabletId, std::vector<HeldRequest>> held_requests_;
  absl::btree_set<TabletId> expected_tablet_ids_;
  std::vector<uint64_t> unknown_tablet_id_bounds_;
  uint64_t last_adopted_bound_ = 0;  // Rises with each recovery.
  Timer timeout_timer_;
  Metric& held_counter_;
};

}  // namespace nyala::tserver
