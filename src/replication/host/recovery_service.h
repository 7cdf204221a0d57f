// Rebuilds tablets that have lost their majority for good. See RecoverReplicasRequest.
#pragma once

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

void RegisterRecoveryService(ReplicaSet& replicas);

}  // namespace nyala::replication
