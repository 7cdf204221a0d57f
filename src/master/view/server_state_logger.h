// Logs the changes of the tablet servers' states.
#pragma once

#include <map>

#include "master/view/cluster_view.h"
#include "runtime/runtime.h"

namespace nyala::master {

class ServerStateLogger {
 public:
  // Logs one line per state and second, however many servers have entered that state.
  void LogChanges(const ClusterView& view, Logger& logger);

 private:
  std::map<ServerId, ServerState> logged_states_;
  Duration next_log_time_{};
};

}  // namespace nyala::master
