#include "master/placement/leader_balancer.h"

#include <algorithm>

namespace nyala::master {
namespace {

// The servers' windows do not bound their sum, which can saturate the network of a large cluster.
// See journal/scale-runs.md.
constexpr size_t kMaxBalancingTransfersPerRound = 1000;
// A server that loses leaderships may be failing, which the master learns within this time.
constexpr Duration kVerdictDelay = 1s;

// The difference between two servers' leader counts that causes no transfer.
int64_t GetTolerance(size_t tablet_count, size_t server_count) {
  constexpr size_t kTolerancePercent = 4;
  return std::max<int64_t>(
      1, static_cast<int64_t>(tablet_count * kTolerancePercent / 100 / server_count));
}

}  // namespace

void LeaderBalancer::NoteChanges(const ClusterChanges& changes) {
  counts_.NoteChanges(changes);
  changed_server_ids_.insert(changes.server_ids.begin(), changes.server_ids.end());
  if (!changes.has_placement_changed) return;
  // A new member may be the better leader.
  for (const TabletId tablet_id : changes.tablet_ids) {
    const ServerId leader_id = view_.GetLeader(tablet_id).server_id;
    if (leader_id) changed_server_ids_.insert(leader_id);
  }
}

std::vector<LeadershipTransfer> LeaderBalancer::PlanTransfers() {
  const bool is_round_due = !sampler_ && view_.running_time() >= next_round_time_;
  if (is_round_due) counts_.RecountAssumedLeaders();
  counts_.CountChangedTablets(options_.batch_tablet_count, changed_server_ids_);
  if (is_round_due && counts_.IsCurrent() && !changed_server_ids_.empty()) StartRound();
  if (!sampler_) return {};

  std::vector<LeadershipTransfer> transfers;
  for (size_t count = 0; count <= options_.batch_tablet_count / 2 && !sampler_->IsFinished();
       ++count) {
    const TabletId tablet_id = sampler_->TakeTablet();
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    const ServerView* leader = view_.FindServer(view_.FindLiveLeader(tablet_id));
    if (tablet == nullptr || leader == nullptr) continue;
    const bool is_balancing = leader->AcceptsReplicas();
    if (is_balancing && tablet->configuration.HasPendingChange()) continue;
    const ServerId new_leader_id = ChooseNewLeader(*tablet, *leader);
    if (!new_leader_id || counts_.GetLeader(tablet_id) != leader->id) continue;
    if (is_balancing && ++balancing_transfer_count_ > kMaxBalancingTransfersPerRound) {
      changed_server_ids_.insert({leader->id, new_leader_id});
      continue;
    }
    if (is_balancing && windows_[new_leader_id].transfer_count++ == 0) {
      windows_[new_leader_id].initial_leader_count = view_.FindServer(new_leader_id)->leader_count;
    }
    counts_.AssumeLeader(tablet_id, tablet->table_id, new_leader_id);
    changed_server_ids_.insert({leader->id, new_leader_id});
    transfers.push_back({tablet_id, leader->id, new_leader_id});
  }
  if (sampler_->IsFinished()) {
    sampler_.reset();
    next_round_time_ = view_.running_time() + options_.command_retry_interval;
  }
  return transfers;
}

void LeaderBalancer::StartRound() {
  balancing_transfer_count_ = 0;
  server_count_ = std::max<size_t>(1, view_.CountServersAcceptingReplicas());
  sampler_.emplace(catalog_, std::exchange(changed_server_ids_, {}), random_);
  for (const auto& [server_id, window] : std::exchange(windows_, {})) {
    const ServerView* server = view_.FindServer(server_id);
    if (server != nullptr && window.transfer_count == window.limit &&
        server->leader_count >= window.initial_leader_count + window.limit / 2) {
      windows_[server_id].limit = 2 * window.limit;
    }
  }
}

ServerId LeaderBalancer::ChooseNewLeader(const Tablet& tablet, const ServerView& leader) {
  const auto get_counts = [&](ServerId server_id) {
    return counts_.GetCounts(tablet.table_id, server_id);
  };
  const auto leader_counts = get_counts(leader.id);
  const int64_t table_tolerance =
      GetTolerance(catalog_.GetTable(tablet.table_id).tablet_ids.size(), server_count_);
  const int64_t total_tolerance = GetTolerance(catalog_.tablets().size(), server_count_);

  ServerId best_id;
  std::pair<int64_t, int64_t> best_counts;
  for (const Member& member : tablet.configuration.members) {
    const ServerView* server = view_.FindServer(member.id.server_id);
    if (member.role != Role::kVoter || server == nullptr || server == &leader ||
        !server->AcceptsReplicas()) {
      continue;
    }
    const auto counts = get_counts(server->id);
    if (leader.AcceptsReplicas()) {
      const int64_t table_difference = leader_counts.first - counts.first;
      if (table_difference <= table_tolerance &&
          (table_difference <= 0 || leader_counts.second - counts.second <= total_tolerance)) {
        continue;
      }
      if (!server->leadership_backoff.HasEnded(view_.running_time()) ||
          counts_.GetLastLossTime(server->id) > view_.running_time() - kVerdictDelay) {
        changed_server_ids_.insert(server->id);
        continue;
      }
      const auto window = windows_.find(server->id);
      if (window != windows_.end() && window->second.transfer_count == window->second.limit)
        continue;
    } else if (server->IsDegraded()) {
      changed_server_ids_.insert(leader.id);
      continue;
    }
    if (!best_id || counts < best_counts) {
      best_id = server->id;
      best_counts = counts;
    }
  }
  return best_id;
}

}  // namespace nyala::master
