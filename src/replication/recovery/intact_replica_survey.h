// Asks the other servers whether tablets whose replicas here lack data are intact on them.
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
  // tablet of `replicas` has a leader, and a majority of its voters on other servers are not
  // corrupt and have a log that is at least as recent as the given one.
  void StartIfDue(VotingStateMap replicas, std::function<void()> on_intact);
  bool IsDue() const { return environment_.GetTime() >= next_start_time_; }

 private:
  HostEnvironment& environment_;
  ServerState& server_state_;
  MonotonicTime next_start_time_;
};

}  // namespace nyala::replication
