#include "replication/replicas/failover_scheduler.h"

#include <algorithm>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// A tablet is idle after this time without a request.
constexpr Duration kMinIdleDuration = 250ms;

}  // namespace

void FailoverScheduler::OnServerSuspected(ServerId server_id) {
  const MonotonicTime now = environment_.GetTime();
  const HostOptions& options = environment_.options;
  std::vector<HostedReplica*> followers;
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    if (replica->GetLeaderId() == server_id) followers.push_back(replica.get());
  }
  const auto is_idle = [&](const HostedReplica* replica) {
    return replica->last_request_time() < now - kMinIdleDuration;
  };
  const int64_t idle_count = std::ranges::count_if(followers, is_idle);
  if (idle_count >= options.min_postponed_election_count &&
      replicas_.dependencies().liveness.IsRunning(server_id)) {
    std::erase_if(followers, is_idle);
    environment_.runtime.metrics.GetMetric("elections_postponed_total").Add(idle_count);
    postponement_timers_.try_emplace(server_id, environment_.runtime.executor)
        .first->second.Start(now + options.idle_election_delay,
                             [this, server_id] { StartPostponedElections(server_id); });
  }
  if (followers.empty()) return;
  pending_tablet_ids_.clear();
  for (HostedReplica* replica : followers) {
    replica->AbandonSuspectLeader();
    pending_tablet_ids_.push_back(replica->GetTabletId());
  }
  tablet_count_ = followers.size();
  start_time_ = now;
}

void FailoverScheduler::StartPostponedElections(ServerId server_id) {
  postponement_timers_.erase(server_id);
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    if (replica->GetLeaderId() == server_id) replica->AbandonSuspectLeader();
  }
}

void FailoverScheduler::CheckCompletion() {
  if (pending_tablet_ids_.empty()) return;
  for (; !pending_tablet_ids_.empty(); pending_tablet_ids_.pop_back()) {
    const HostedReplica* replica = replicas_.FindReplica(pending_tablet_ids_.back());
    const bool has_leader = replica == nullptr || replica->IsReadyLeader() ||
                            (replica->GetLeaderId() && !replica->group().is_leader());
    if (!has_leader) return;
  }
  environment_.runtime.logger.LogInfo("%d tablets have a leader again, %d ms after the suspicion",
                                      tablet_count_, (environment_.GetTime() - start_time_) / 1ms);
}

}  // namespace nyala::replication
