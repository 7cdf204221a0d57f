// Gives up the extents of a lagging or corrupt replica whose copy fits only in their space.
// Otherwise its tablet would lack a replica for good. See
// journal/bugs/copy-larger-than-free-space.md.
#pragma once

#include "replication/copy/copy_receiver.h"
#include "replication/recovery/intact_replica_survey.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class StaleExtentRemover {
 public:
  StaleExtentRemover(ReplicaSet& replicas, storage::ExtentStore& extent_store,
                     CopyReceiver& copy_receiver);

 private:
  void MakeSpaceForCopy(TabletId tablet_id, uint64_t copy_bytes);
  HostedReplica* FindWaitingReplica(TabletId tablet_id) const;
  void RequestCheckpoint(TabletId tablet_id);
  void RemoveExtents(HostedReplica& replica, proto::Checkpoint checkpoint);

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  storage::ExtentStore& extent_store_;
  CopyReceiver& copy_receiver_;
  IntactReplicaSurvey survey_;
};

}  // namespace nyala::replication
