// Retires a master whose group `nyala master recover` has replaced.
#pragma once

#include "master/master_context.h"

namespace nyala::master {

// A recovery stores its epoch on every tablet server before it creates the new group. Heartbeats,
// witnesses and the other masters pass the epoch on; see Host::GetMasterEpoch().
class EpochMonitor {
 public:
  explicit EpochMonitor(MasterContext& context) : context_(context) {}

  // Quarantines this master's data, and returns false, if its catalog is of an earlier epoch.
  bool CheckEpoch();

  // Called every tick. Tablet servers may have stopped sending heartbeats to a replaced group, so
  // this asks one of them at a time while none is live.
  void PollTabletServers();

 private:
  MasterContext& context_;
  ServerId polled_server_id_;
  Duration next_poll_time_ = context_.options.liveness_timeout;
};

}  // namespace nyala::master
