// Gives provisional drops of ranges their final timestamp, on the leader. See RangeSealer.
#pragma once

#include <map>
#include <utility>

#include "master/ddl/range_sealer.h"

namespace nyala::master {

class DropConfirmer {
 public:
  explicit DropConfirmer(MasterContext& context) : context_(context) {}

  // Visits the tables at most once per tick.
  void RunStep();

 private:
  MasterContext& context_;
  // By table ID and version, since only an observation after the last drop counts.
  std::map<std::pair<TableId, uint64_t>, ClockSynchronizer> synchronizers_;
  Duration next_step_time_{};
  LogIndex proposal_index_ = 0;
};

}  // namespace nyala::master
