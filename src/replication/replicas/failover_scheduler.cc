#include "replication/replicas/failover_scheduler.h"

#include <algorithm>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// A tablet is idle after this time without a request.
constexpr Duration kMinIdleDuration = 250ms;
// An election takes three syncs in a row and cannot be undone. One that starts after a much shorter
// silence usually ends later than that silence.
constexpr int kMinSilenceSyncCount = 2;
constexpr Duration kSilenceCheckInterval = 5ms;

}  // namespace

void FailoverScheduler::OnServerSuspected(ServerId server_id) {
  postponement_timers_.erase(server_id);
  CheckSilence(server_id, environment_.GetTime());
}

void FailoverScheduler::CheckSilence(ServerId server_id, MonotonicTime suspicion_time) {
  const ReplicaDependencies& dependencies = replicas_.dependencies();
  const Liveness& liveness = dependencies.liveness;
  const bool is_suspect = liveness.IsSuspect(server_id);
  if (is_suspect && liveness.IsRunning(server_id) &&
      environment_.GetTime() - suspicion_time + liveness.GetTimeout(server_id) <
          kMinSilenceSyncCount * dependencies.log.GetSyncLatency()) {
    silence_timers_.try_emplace(server_id, environment_.runtime.executor)
        .first->second.Start(
            environment_.GetTime() + kSilenceCheckInterval,
            [this, server_id, suspicion_time] { CheckSilence(server_id, suspicion_time); });
    return;
  }
  silence_timers_.erase(server_id);
  if (is_suspect) StartElections(server_id);
}

void FailoverScheduler::StartElections(ServerId server_id) {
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
  const Liveness& liveness = replicas_.dependencies().liveness;
  if (idle_count >= options.min_postponed_election_count && liveness.IsRunning(server_id)) {
    // A server with a longer timeout has longer stalls.
    const auto delay = std::chrono::round<Duration>(
        options.idle_election_delay *
        (1.0 * liveness.GetTimeout(server_id) / options.suspicion_timeout));
    std::erase_if(followers, is_idle);
    environment_.runtime.metrics.GetMetric("elections_postponed_total").Add(idle_count);
    postponement_timers_.try_emplace(server_id, environment_.runtime.executor)
        .first->second.Start(now + delay,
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
