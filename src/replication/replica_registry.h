// The part of a Host that finds, creates and deletes the server's replicas.
#pragma once

#include <vector>

#include "absl/status/status.h"
#include "proto/common.pb.h"
#include "replication/replica.h"
#include "replication/state_machine.h"

namespace nyala::replication {

// Used on the loop only.
class ReplicaRegistry {
 public:
  virtual ~ReplicaRegistry() = default;

  virtual Replica* FindReplica(TabletId tablet_id) = 0;
  virtual std::vector<TabletId> ListTablets() const = 0;  // Sorted.
  // The tablets whose replicas were not deleted, but have their checkpoints only in a damaged log.
  virtual std::vector<TabletId> ListAbsentTablets() const = 0;  // Sorted.

  // Creates one of a new tablet's first replicas from a snapshot without extents. Does nothing if
  // the replica exists, or was deleted during this boot. The host itself creates later replicas.
  virtual absl::Status CreateReplica(TabletId tablet_id, const proto::Configuration& configuration,
                                     Snapshot snapshot) = 0;

  // Whether this server has a replica of a tablet that a split created at `creation_timestamp`, or
  // may have deleted or lost one, in any boot.
  virtual bool MayHaveHadChildReplica(TabletId tablet_id, Timestamp creation_timestamp) = 0;

  // Creates a replica with an empty log and no vote, and starts an election. The extents of
  // `snapshot` are durable, and no row in them is later than `creation_timestamp`. Requires that
  // the tablet has no replica here.
  virtual absl::Status CreateChildReplica(TabletId tablet_id,
                                          const proto::Configuration& configuration,
                                          Timestamp creation_timestamp, Snapshot snapshot) = 0;

  // Deletes the replica if the committed `configuration` is newer than the one that added it, and
  // leaves it out.
  virtual void DeleteExcludedReplica(TabletId tablet_id,
                                     const proto::Configuration& configuration) = 0;

  // Deletes the replica of a tablet whose drop is committed and sealed.
  virtual void DeleteDroppedReplica(TabletId tablet_id) = 0;
};

}  // namespace nyala::replication
