// Reads the extents of corrupt replicas again, since a read error may pass. Otherwise one on every
// replica of a tablet would leave no source for a copy.
#pragma once

#include <map>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class CorruptionRechecker {
 public:
  explicit CorruptionRechecker(ReplicaSet& replicas);

  void AddTablet(TabletId tablet_id);

 private:
  // It outlives a cleared corruption for a while. So the delay keeps growing if a fault that the
  // checksums do not show recurs, until a copy has the time to finish.
  struct Check {
    Duration delay{};
    MonotonicTime due_time;
    size_t first_extent_index = 0;  // The one that failed last.
  };

  void StartNextCheck();
  void VerifyExtents(TabletId tablet_id, const std::vector<storage::ExtentRef>& extents);
  void PostponeCheck(Check& check) const;

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  Timer timer_;
  std::map<TabletId, Check> checks_;
  bool is_verifying_ = false;
};

}  // namespace nyala::replication
