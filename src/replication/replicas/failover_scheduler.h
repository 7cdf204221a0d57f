// Decides when the followers of a suspect server start their elections, and logs how long those
// take. Most suspicions end within milliseconds, so a tablet without traffic keeps its leader until
// it has a request or the silence lasts. While log syncs are slow, an election is too, so every
// tablet waits. See journal/decisions/postponed-elections.md and noisy-machines.md.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "base/ids.h"
#include "replication/host_environment.h"

namespace nyala::replication {

class ReplicaSet;

class FailoverScheduler {
 public:
  FailoverScheduler(HostEnvironment& environment, ReplicaSet& replicas)
      : environment_(environment), replicas_(replicas) {}

  void OnServerSuspected(ServerId server_id);

  // Whether the followers of `server_id` keep it as their leader for now, although it is suspect.
  bool AwaitsLongerSilence(ServerId server_id) const { return silence_timers_.contains(server_id); }

  // Logs the duration once the elections that the last suspicion started at once have ended.
  void CheckCompletion();

 private:
  void CheckSilence(ServerId server_id, MonotonicTime suspicion_time);
  void StartElections(ServerId server_id);
  void StartPostponedElections(ServerId server_id);

  HostEnvironment& environment_;
  ReplicaSet& replicas_;
  std::map<ServerId, Timer> silence_timers_;
  std::map<ServerId, Timer> postponement_timers_;
  std::vector<TabletId> pending_tablet_ids_;
  size_t tablet_count_ = 0;
  MonotonicTime start_time_;
};

}  // namespace nyala::replication
