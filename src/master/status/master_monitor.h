// Keeps MasterContext::master_statuses current by polling the other masters.
#pragma once

#include "absl/container/btree_set.h"
#include "master/master_context.h"

namespace nyala::master {

class MasterMonitor {
 public:
  explicit MasterMonitor(MasterContext& context) : context_(context) {}

  void RunTick();

 private:
  void PollMaster(const proto::ServerAddress& master);

  MasterContext& context_;
  Duration next_poll_time_{};
  absl::btree_set<ServerId> polled_ids_;  // With a call in progress.
};

// Empty if every master is a live voter that has caught up.
std::string DescribeMasterGroupProblem(const MasterContext& context);

}  // namespace nyala::master
