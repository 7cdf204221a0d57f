// Detects from the tablet servers' reports that the catalog has lost committed commands.
#pragma once

#include "master/master_context.h"

namespace nyala::master {

// A replica is created only after its tablet's ID has committed in the catalog. So a leader that
// has not assigned a reported ID is either deposed, or runs on a disk whose rollback no witness has
// noticed. Its catalog lacks that tablet's rows.
class RollbackDetector {
 public:
  explicit RollbackDetector(MasterContext& context) : context_(context) {}

  // Returns whether the catalog may be acted on. If not, and a majority confirms the leadership,
  // the master quarantines its replica, from which `nyala master recover` can rebuild the catalog.
  bool CheckCatalog(const ClusterChanges& changes);

 private:
  void FindSkippedTablet(const ServerView& server);
  TabletId FindUnassignedTablet() const;  // Zero if no server has reported one.

  MasterContext& context_;
  uint64_t checked_skip_bound_ = 0;  // The last one when all servers were checked.
  TabletId skipped_tablet_id_;
  bool is_confirming_ = false;
  CallbackGuard guard_;
};

}  // namespace nyala::master
