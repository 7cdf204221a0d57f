// Adapts the parts of a host to its disk space. See journal/decisions/disk-space.md.
#pragma once

#include "replication/replicas/replica_set.h"
#include "storage/extent_store.h"

namespace nyala::replication {

// Starts the environment's SpaceMonitor. After each measurement, it announces a full disk to the
// peers, sets the budget of compactions, and fits the environment's `log_file_bytes` and
// `max_log_bytes` to the available space.
void StartSpaceController(ReplicaSet& replicas, storage::ExtentStore& extent_store);

}  // namespace nyala::replication
