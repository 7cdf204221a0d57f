// Moves a stopping server's leaderships to other replicas.
#pragma once

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

// See Host::HandOverLeaderships().
void StartLeadershipHandover(HostEnvironment& environment, ReplicaSet& replicas, Task on_done);

}  // namespace nyala::replication
