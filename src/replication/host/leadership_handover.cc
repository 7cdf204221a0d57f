#include "replication/host/leadership_handover.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace nyala::replication {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kPollInterval = 5ms;
// The first voter does not take over if it is cut off from the leader, or lacks the verdict. It
// alternates with the others, since two campaigns at once would split the vote.
constexpr Duration kMinTakeoverInterval = 15ms;
constexpr int kTakeoverResponseTimeCount = 2;
constexpr int kFastTakeoverAttemptCount = 12;
constexpr Duration kSlowTakeoverInterval = 250ms;
// Two for an election, three to bring a follower up to date, and three for a repeated request.
constexpr int kResponseTimeCountBeforeHandover = 8;

void WaitForNewLeaders(HostEnvironment& environment, ReplicaSet& replicas,
                       std::vector<TabletId> tablet_ids, MonotonicTime deadline, Task on_done) {
  environment.runtime.executor.ScheduleTimer(
      environment.GetTime() + kPollInterval,
      [&environment, &replicas, tablet_ids = std::move(tablet_ids), deadline,
       on_done = std::move(on_done)]() mutable {
        const size_t handed_over_count = std::ranges::count_if(tablet_ids, [&](TabletId tablet_id) {
          const HostedReplica* replica = replicas.FindReplica(tablet_id);
          return replica == nullptr || (replica->GetLeaderId() && !replica->group().is_leader());
        });
        if (handed_over_count == tablet_ids.size() || environment.GetTime() >= deadline) {
          environment.runtime.logger.LogInfo("Handed over %d of %d leaderships", handed_over_count,
                                             tablet_ids.size());
          on_done();
        } else {
          WaitForNewLeaders(environment, replicas, std::move(tablet_ids), deadline,
                            std::move(on_done));
        }
      });
}

// The successor of a slow server would need that server for each commit, so the requests that have
// waited for one election are served before the next.
void PostponeHandover(ReplicaSet& replicas, HostedReplica& replica) {
  const ReplicaDependencies& dependencies = replicas.dependencies();
  replica.GetGroupForInput().SetAvoidsLeadership(false);
  dependencies.environment.runtime.executor.ScheduleTimer(
      dependencies.environment.GetTime() +
          kResponseTimeCountBeforeHandover * dependencies.liveness.typical_response_time(),
      [&replicas, tablet_id = replica.GetTabletId()] {
        if (HostedReplica* found = replicas.FindReplica(tablet_id)) {
          found->UpdateLeadershipAvoidance();
        }
      });
}

// A TimeoutNow from a slow leader would wait in the queue that makes it slow, so its followers do
// not wait for one. The first healthy voter makes the even attempts, and the others the odd ones.
// A voter without a rival makes all of them, and also those that have no `attempt_index`.
void TakeOverLeaderships(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                         ServerId leader_id, std::optional<int> attempt_index) {
  const DegradationStatus& verdict = verdicts.at(leader_id);
  // A replica that avoids leadership may be the only link between the leader and the successor. It
  // then takes over in order to hand over.
  if (replicas.AvoidsLeaderships() &&
      verdict.degradation.reason() != proto::Degradation::UNREACHABLE_FOR_PEERS) {
    return;
  }
  const Liveness& liveness = replicas.dependencies().liveness;
  // FailoverScheduler replaces a suspect leader, with pre-votes.
  if (liveness.IsSuspect(leader_id)) return;
  const auto is_healthy_voter = [&](const raft::Member& member) {
    const ServerId server_id = member.id.server_id;
    return member.can_vote() && !verdicts.contains(server_id) && liveness.IsReachable(server_id) &&
           !liveness.IsSuspect(server_id);
  };
  for (const auto& [tablet_id, replica] : replicas.replicas()) {
    const raft::Group& group = replica->group();
    // A leader that has won with the only complete log must first send it.
    if (group.leader_id() != leader_id || group.log().last_term() != group.term() ||
        replica->is_corrupt()) {
      continue;
    }
    const raft::Configuration& configuration = group.GetActiveConfiguration();
    const auto& members = configuration.members;
    const auto* successor = std::ranges::find_if(members, [&](const raft::Member& member) {
      return is_healthy_voter(member) &&
             !replicas.dependencies().transport.IsOutOfService(member.id.server_id);
    });
    if (successor == members.end()) successor = std::ranges::find_if(members, is_healthy_voter);
    if (successor == members.end()) continue;
    // A voter that does not hear the leader only sends pre-votes, which this one refuses.
    const bool has_rival = std::ranges::any_of(members, [&](const raft::Member& member) {
      return member.id != group.self() && is_healthy_voter(member) &&
             !verdict.cut_off_observer_ids.contains(member.id.server_id);
    });
    if (has_rival &&
        (!attempt_index || (successor->id == group.self()) != (*attempt_index % 2 == 0))) {
      continue;
    }
    // A leader with a longer log refuses its vote, so its own handover is quicker then. A slow one
    // would only be deposed, since its vote takes as long as its handover.
    const bool needs_vote_of_leader = !configuration.HasQuorum([&](size_t member_index) {
      return members[member_index].id == group.self() || is_healthy_voter(members[member_index]);
    });
    if (needs_vote_of_leader &&
        (attempt_index.value_or(0) < kFastTakeoverAttemptCount ||
         verdict.degradation.reason() == proto::Degradation::SLOW_RESPONSES)) {
      continue;
    }
    replica->GetGroupForInput().Campaign();
    if (!has_rival && replicas.degradation_reason() == proto::Degradation::SLOW_RESPONSES) {
      PostponeHandover(replicas, *replica);
    }
  }
}

// Repeats while the verdict lasts: a leader that is cut off from its witnesses commits nothing, and
// its only reachable follower may have been degraded at the first attempt.
void ScheduleTakeover(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                      ServerId leader_id, int attempt_index) {
  const ReplicaDependencies& dependencies = replicas.dependencies();
  const Duration delay =
      (attempt_index < kFastTakeoverAttemptCount ? kMinTakeoverInterval : kSlowTakeoverInterval) +
      kTakeoverResponseTimeCount * dependencies.liveness.typical_response_time();
  dependencies.environment.runtime.executor.ScheduleTimer(
      dependencies.environment.GetTime() + delay, [&replicas, &verdicts, leader_id, attempt_index,
                                                   start_time = verdicts.at(leader_id).start_time] {
        const auto verdict = verdicts.find(leader_id);
        if (verdict == verdicts.end() || verdict->second.start_time != start_time) return;
        TakeOverLeaderships(replicas, verdicts, leader_id, attempt_index);
        ScheduleTakeover(replicas, verdicts, leader_id, attempt_index + 1);
      });
}

bool DelaysMessages(const proto::Degradation& degradation) {
  return degradation.reason() == proto::Degradation::SLOW_RESPONSES ||
         degradation.reason() == proto::Degradation::UNREACHABLE_FOR_PEERS;
}

}  // namespace

bool AreAcknowledgementsLate(const DegradationStatusMap& verdicts, ServerId server_id) {
  const auto verdict = verdicts.find(server_id);
  if (verdict == verdicts.end()) return false;
  const proto::Degradation& degradation = verdict->second.degradation;
  return DelaysMessages(degradation) || degradation.reason() == proto::Degradation::SLOW_DISK;
}

void StartLeadershipHandover(HostEnvironment& environment, ReplicaSet& replicas, Task on_done) {
  std::vector<TabletId> led_tablet_ids;
  for (const auto& [tablet_id, replica] : replicas.replicas()) {
    const raft::Group& group = replica->group();
    if (group.is_leader() && group.GetActiveConfiguration().members.size() > 1) {
      led_tablet_ids.push_back(tablet_id);
    }
  }
  replicas.AvoidLeaderships();
  WaitForNewLeaders(environment, replicas, std::move(led_tablet_ids),
                    environment.GetTime() + kTimeout, std::move(on_done));
}

void ApplyHealthVerdict(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                        ServerId server_id) {
  const auto verdict = verdicts.find(server_id);
  const ReplicaDependencies& dependencies = replicas.dependencies();
  if (server_id == dependencies.server_state.server_id()) {
    return replicas.SetDegradationReason(verdict != verdicts.end()
                                             ? verdict->second.degradation.reason()
                                             : proto::Degradation::NONE);
  }
  if (verdict == verdicts.end()) {
    // The leaders probe it, and so learn that it accepts leaderships again.
    if (dependencies.liveness.IsReachable(server_id)) replicas.OnServerUp(server_id);
  } else if (verdict->second.has_quorum) {
    const bool are_messages_late = DelaysMessages(verdict->second.degradation);
    if (are_messages_late) {
      TakeOverLeaderships(replicas, verdicts, server_id, /*attempt_index=*/0);
    }
    // Whatever the reason: new connections also fail on a congested link, which delays a handover.
    ScheduleTakeover(replicas, verdicts, server_id, /*attempt_index=*/are_messages_late ? 1 : 0);
  }
}

void TakeOverWithoutRivals(ReplicaSet& replicas, const DegradationStatusMap& verdicts,
                           ServerId leader_id) {
  if (leader_id == replicas.dependencies().server_state.server_id()) return;
  TakeOverLeaderships(replicas, verdicts, leader_id, /*attempt_index=*/std::nullopt);
}

}  // namespace nyala::replication
