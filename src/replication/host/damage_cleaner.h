// Removes a damaged log, and the extent files that its lost records may have named, once every
// replica that lost records has them again.
#pragma once

#include "replication/replicas/replica_set.h"
#include "storage/extent_store.h"

namespace nyala::replication {

class DamageCleaner {
 public:
  DamageCleaner(ReplicaSet& replicas, storage::ExtentStore& extent_store);

  // Requires a confirmed boot: a log that has lost its end does not name the newest extent files.
  void Start();

  // A replica that has lost its checkpoint may have been replaced, and then never returns.
  void OnClusterHealthy();

 private:
  bool HasRecovered(TabletId tablet_id, LogIndex added_index) const;
  void CheckReplicas();
  void RemoveFiles();

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  storage::ExtentStore& extent_store_;
  Timer timer_;
  std::shared_ptr<void> unreferenced_files_;  // Null once their removal has begun.
  bool is_started_ = false;
};

}  // namespace nyala::replication
