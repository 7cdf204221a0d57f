// Reads every replica's extents back at a slow rate, in order to find damage in cold data.
#pragma once

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class Scrubber {
 public:
  Scrubber(HostEnvironment& environment, ReplicaSet& replicas);

  void ScheduleRound(uint64_t verified_bytes = 0);

 private:
  void RunRound();

  HostEnvironment& environment_;
  ReplicaSet& replicas_;
  Timer timer_;
  // The next extent to verify.
  TabletId tablet_id_;
  size_t extent_index_ = 0;
};

}  // namespace nyala::replication
