#include "replication/host/leadership_handover.h"

#include <algorithm>
#include <vector>

namespace nyala::replication {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kPollInterval = 5ms;
// The first voter does not take over if it is cut off from the leader, or lacks the verdict.
constexpr Duration kTakeoverTimeout = 60ms;
constexpr Duration kMaxTakeoverInterval = 500ms;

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

// A TimeoutNow from a slow leader would wait in the queue that makes it slow, so the first healthy
// voter does not wait for one.
void TakeOverLeaderships(ReplicaSet& replicas, const VerdictMap& verdicts, ServerId leader_id,
                         bool is_first_voter_overdue) {
  const auto is_healthy_voter = [&](const raft::Member& member) {
    return member.can_vote() && !verdicts.contains(member.id.server_id) &&
           replicas.dependencies().liveness.IsReachable(member.id.server_id);
  };
  for (const auto& [tablet_id, replica] : replicas.replicas()) {
    const raft::Group& group = replica->group();
    const auto& members = group.GetActiveConfiguration().members;
    const auto* successor = std::ranges::find_if(members, is_healthy_voter);
    const bool is_first = successor != members.end() && successor->id == group.self();
    // A replica that avoids leadership may be the only link between the leader and the successor.
    // It takes over in order to hand over.
    const bool may_campaign =
        !replica->is_corrupt() && (!replicas.AvoidsLeaderships() || successor != members.end());
    if (group.leader_id() == leader_id && may_campaign && (is_first || is_first_voter_overdue)) {
      replica->GetGroupForInput().Campaign();
    }
  }
}

// Repeats while the verdict lasts: a leader that is cut off from its witnesses commits nothing, and
// its only reachable follower may have been degraded at the first attempt.
void ScheduleTakeover(ReplicaSet& replicas, const VerdictMap& verdicts, ServerId leader_id,
                      Duration delay) {
  const HostEnvironment& environment = replicas.dependencies().environment;
  environment.runtime.executor.ScheduleTimer(
      environment.GetTime() + delay,
      [&replicas, &verdicts, leader_id, delay, start_time = verdicts.at(leader_id).start_time] {
        const auto verdict = verdicts.find(leader_id);
        if (verdict == verdicts.end() || verdict->second.start_time != start_time) return;
        TakeOverLeaderships(replicas, verdicts, leader_id, /*is_first_voter_overdue=*/true);
        ScheduleTakeover(replicas, verdicts, leader_id, std::min(2 * delay, kMaxTakeoverInterval));
      });
}

}  // namespace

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

void ApplyHealthVerdict(ReplicaSet& replicas, const VerdictMap& verdicts, ServerId server_id) {
  const auto verdict = verdicts.find(server_id);
  const ReplicaDependencies& dependencies = replicas.dependencies();
  if (server_id == dependencies.server_state.server_id()) {
    return replicas.SetDegraded(verdict != verdicts.end());
  }
  using proto::Degradation;
  const Degradation::Reason reason =
      verdict != verdicts.end() ? verdict->second.degradation.reason() : Degradation::NONE;
  const bool are_messages_late =
      reason == Degradation::SLOW_RESPONSES || reason == Degradation::UNREACHABLE_FOR_PEERS;
  replicas.stragglers().SetDegraded(server_id,
                                    are_messages_late || reason == Degradation::SLOW_DISK);
  if (verdict == verdicts.end()) {
    // The leaders probe it, and so learn that it accepts leaderships again.
    if (dependencies.liveness.IsReachable(server_id)) replicas.OnServerUp(server_id);
  } else if (verdict->second.has_quorum) {
    if (are_messages_late) {
      TakeOverLeaderships(replicas, verdicts, server_id, /*is_first_voter_overdue=*/false);
    }
    // Whatever the reason: new connections also fail on a congested link, which delays a handover.
    ScheduleTakeover(replicas, verdicts, server_id, kTakeoverTimeout);
  }
}

}  // namespace nyala::replication
