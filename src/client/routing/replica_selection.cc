#include "client/routing/replica_selection.h"

#include <algorithm>

namespace nyala::client {

Destination SelectReplica(const TabletCall& call) {
  if (call.follower != nullptr && call.last_server == nullptr && !call.follower->is_suspect) {
    return {.server = call.follower};
  }
  const Tablet& tablet = *call.tablet;
  Server* leader = tablet.leader;
  const bool avoids_leader = call.avoids_last_server && call.last_server == leader;
  if (leader != nullptr && !leader->is_suspect && !avoids_leader) return {.server = leader};

  const auto& voters = tablet.voters;
  if (voters.empty()) return {.server = leader};
  const auto previous = std::ranges::find(voters, call.last_server);
  const size_t start =
      previous == voters.end() || (*previous)->is_suspect ? 0 : previous - voters.begin() + 1;
  Destination destination;
  for (size_t step = 0; step < voters.size(); ++step) {
    Server* voter = voters[(start + step) % voters.size()];
    if (voter->is_suspect) {
      destination.suspect = voter;
    } else if (destination.server == nullptr) {
      destination.server = voter;
    }
  }
  if (destination.server == nullptr) {
    // Every voter is suspect, so the attempts themselves are the probes.
    return {.server = voters[call.retry.failure_count % voters.size()]};
  }
  if (leader != nullptr && leader->is_suspect) destination.suspect = leader;
  return destination;
}

}  // namespace nyala::client
