#include "client/routing/replica_selection.h"

#include <algorithm>
#include <tuple>

namespace nyala::client {

Destination SelectReplica(const TabletCall& call) {
  if (call.last_server == nullptr && IsHealthy(call.follower)) {
    return {.server = call.follower};
  }
  const Tablet& tablet = *call.tablet;
  Server* leader = tablet.leader;
  // A voter that still follows an avoided leader redirects the call to it.
  if (call.last_server == nullptr &&
      (leader == nullptr || (leader->is_avoided && !leader->is_suspect))) {
    const auto voter = std::ranges::find_if(tablet.voters, IsHealthy);
    if (voter != tablet.voters.end()) return {.server = *voter};
  }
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

Destination SelectHedgeReplica(const TabletCall& call, Server& overdue_server) {
  if (std::ranges::count(call.attempts, nullptr, &TabletCall::Attempt::request) == 0) return {};
  Server* leader = call.tablet->leader;
  const auto get_rank = [&](const Server* voter) {
    return std::tuple(voter == call.last_redirecting_server && voter != leader, voter->is_suspect,
                      voter->is_avoided, voter != leader);
  };
  Server* best = nullptr;
  for (Server* voter : call.tablet->voters) {
    if (!call.HasAttemptAt(voter) && (best == nullptr || get_rank(voter) < get_rank(best))) {
      best = voter;
    }
  }
  // A follower holds the hedge while the suspect leads, so that must be a server whose answer the
  // call awaits, or which has failed. A healthy one that holds the call may be about to be elected.
  if (leader == nullptr) return {best, IsHealthy(&overdue_server) ? nullptr : &overdue_server};
  if (leader == best) return {best, &overdue_server};
  return {best, leader->is_suspect || call.HasAttemptAt(leader) ? leader : nullptr};
}

Server* SelectRelayCandidate(const Tablet& tablet, const Server& server, uint32_t rotation) {
  absl::InlinedVector<Server*, 3> candidates;
  for (Server* voter : tablet.voters) {
    if (voter != &server && voter->relay == nullptr) candidates.push_back(voter);
  }
  return candidates.empty() ? nullptr : candidates[rotation % candidates.size()];
}

}  // namespace nyala::client
