// Removes a damaged log, and the extent files that its lost records may have named, once every
// replica that lost records has them again, or once their copies need that space and other servers
// have enough intact replicas. Restarts the server if more of that log has become readable, so that
// the start restores those records.
#pragma once

#include "replication/log/data_directory.h"
#include "replication/recovery/intact_replica_survey.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class DamageCleaner {
 public:
  // `data` must outlive this object.
  DamageCleaner(ReplicaSet& replicas, const DataDirectory& data);

  // Requires a confirmed boot: a log that has lost its end does not name the newest extent files.
  void Start();

  // See Host. Empty once the removal of the damaged logs has begun, also after a restart.
  std::vector<TabletId> ListAbsentTablets() const;

  // A replica that has lost its checkpoint may have been replaced, and then never returns.
  void OnClusterHealthy();

  // Whether a restart may restore a replica, if the damaged logs now have `unreadable_block_count`.
  bool ShouldRestart(size_t unreadable_block_count) const;
  // Reads the damaged logs, and restarts the server if ShouldRestart().
  void RetryReads();

 private:
  bool HasRecovered(TabletId tablet_id, LogIndex added_index) const;
  void CheckReplicas();
  void RemoveFiles();
  bool HasDamagedReplicaWithoutLeader() const;
  void ScheduleReadRetry();

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  const DataDirectory& data_;
  IntactReplicaSurvey survey_;
  Timer timer_;
  Timer retry_timer_;
  Duration retry_delay_ = 4s;
  // A lost checkpoint may name any of them, since tablets share files.
  std::shared_ptr<void> retained_files_;
  std::shared_ptr<void> unreferenced_files_;  // Null once their removal has begun.
  bool is_started_ = false;
};

}  // namespace nyala::replication
