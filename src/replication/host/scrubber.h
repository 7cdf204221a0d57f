// Reads every replica's extents back, in order to find damage in cold data. Its scheduling group
// sets the rate.
#pragma once

#include <list>

#include "replication/recovery/extent_verification.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class Scrubber {
 public:
  Scrubber(HostEnvironment& environment, ReplicaSet& replicas);

  // A round reads all extents, and schedules the next one.
  void ScheduleRound();

 private:
  struct Item {
    TabletId tablet_id;
    storage::ExtentRef extent;
    ExtentVerifier verifier{*extent};
    absl::Status status;
  };

  void SelectItems();
  void RunStep();
  // Returns null once the extent has been replaced.
  HostedReplica* FindOwner(const Item& item) const;
  void ReportFailure(const Item& item);

  HostEnvironment& environment_;
  ReplicaSet& replicas_;
  Timer timer_;
  std::list<Item> items_;  // Of the current step. A large extent stays for several steps.
  // The next extent to select.
  TabletId tablet_id_;
  size_t extent_index_ = 0;
};

}  // namespace nyala::replication
