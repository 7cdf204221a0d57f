// Asks the other servers whether each tablet that has lost log records here is intact on them.
#pragma once

#include <functional>

#include "replication/host_environment.h"
#include "replication/log/server_state.h"

namespace nyala::replication {

class IntactReplicaSurvey {
 public:
  IntactReplicaSurvey(HostEnvironment& environment, ServerState& server_state)
      : environment_(environment), server_state_(server_state) {}

  // Does nothing within a few seconds of the last survey. Calls `on_intact`, at most once, if each
  // of ServerState::damaged_replicas() has a leader, and a majority of its voters on other servers
  // are not corrupt and have a log that is at least as recent as the damaged one was.
  void StartIfDue(std::function<void()> on_intact);

 private:
  HostEnvironment& environment_;
  ServerState& server_state_;
  MonotonicTime next_start_time_;
};

}  // namespace nyala::replication
