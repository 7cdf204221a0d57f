// Detects from the tablet servers' reports that the catalog has lost committed commands.
#pragma once

#include "master/master_context.h"

namespace nyala::master {

// A replica is created only after its tablet's ID has committed in the catalog. So a leader that
// has not assigned a reported ID is either deposed, or runs on a disk whose rollback no witness has
// noticed. It would then give that ID, and so those rows, to another table.
class RollbackDetector {
 public:
  explicit RollbackDetector(MasterContext& context) : context_(context) {}

  // Returns whether the catalog may be acted on. If not, and a majority confirms the leadership,
  // the master quarantines its replica, from which `nyala master recover` can rebuild the catalog.
  bool CheckCatalog();

 private:
  MasterContext& context_;
  bool is_confirming_ = false;
  CallbackGuard guard_;
};

}  // namespace nyala::master
