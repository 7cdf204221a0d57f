#include "master/placement/leader_balancer.h"

#include <algorithm>

namespace nyala::master {
namespace {

// The servers' windows do not bound their sum, which can saturate the network of a large cluster.
// See journal/decisions/scale-runs.md.
constexpr size_t kMaxBalancingTransfersPerRound = 1000;
// A server that loses leaderships may be failing, which the master learns within this time.
constexpr Duration kVerdictDelay = 1s;

// The difference between two servers' leader counts that causes no transfer, relative to the mean.
constexpr size_t kTolerancePercent = 4;
// While a server cannot lead, its peers keep its leaderships. Spreading them further would be
// undone when it returns.
constexpr size_t kTolerancePercentDuringFailure = 12;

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
  const bool is_round_due =
      uncompared_ids_.empty() && !sampler_ && view_.running_time() >= next_round_time_;
  if (is_round_due) counts_.RecountAssumedLeaders();
  counts_.CountChangedTablets(options_.batch_tablet_count, changed_server_ids_);
  if (is_round_due && counts_.IsCurrent() &&
      !(changed_server_ids_.empty() && postponed_server_ids_.empty())) {
    StartRound();
  }
  if (!uncompared_ids_.empty()) CompareServers();
  if (!sampler_) return {};

  std::vector<LeadershipTransfer> transfers;
  for (size_t count = 0; count <= options_.batch_tablet_count / 2 && !sampler_->IsFinished();
       ++count) {
    const TabletId tablet_id = sampler_->TakeTablet();
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    const ServerView* leader = view_.FindServer(view_.FindLiveLeader(tablet_id));
    if (tablet == nullptr || leader == nullptr) continue;
    const bool is_balancing = leader->MayLead();
    if (is_balancing && tablet->configuration.HasPendingChange()) continue;
    const ServerId new_leader_id = ChooseNewLeader(tablet_id, *tablet, *leader);
    if (!new_leader_id || counts_.GetLeader(tablet_id) != leader->id) continue;
    if (is_balancing && ++balancing_transfer_count_ > kMaxBalancingTransfersPerRound) {
      changed_server_ids_.insert({leader->id, new_leader_id});
      continue;
    }
    if (is_balancing && windows_[new_leader_id].transfer_count++ == 0) {
      windows_[new_leader_id].initial_leader_count = view_.FindServer(new_leader_id)->leader_count;
    }
    ledger_.CountTransfer(tablet_id, leader->id, new_leader_id);
    counts_.AssumeLeader(tablet_id, tablet->table_id, new_leader_id);
    changed_server_ids_.insert({leader->id, new_leader_id});
    transfers.push_back({tablet_id, leader->id, new_leader_id, is_balancing});
  }
  const bool is_at_limit =
      balancing_transfer_count_ >= kMaxBalancingTransfersPerRound && !has_required_transfers_;
  if (is_at_limit) changed_server_ids_.merge(source_ids_);
  if (is_at_limit || sampler_->IsFinished()) {
    sampler_.reset();
    next_round_time_ = view_.running_time() + options_.command_retry_interval;
  }
  return transfers;
}

void LeaderBalancer::StartRound() {
  balancing_transfer_count_ = 0;
  server_count_ = std::max<size_t>(1, view_.CountServersThatMayLead());
  uncompared_ids_ = std::exchange(changed_server_ids_, {});
  const bool awaits_return = std::ranges::any_of(view_.servers(), [&](const auto& entry) {
    const ServerView& server = entry.second;
    return server.state == ServerState::kSilent ||
           (server.MayLead() && !MayGainLeaderships(server));
  });
  tolerance_percent_ = awaits_return ? kTolerancePercentDuringFailure : kTolerancePercent;
  if (awaits_return) {
    postponed_server_ids_.insert(uncompared_ids_.begin(), uncompared_ids_.end());
  } else {
    uncompared_ids_.merge(std::exchange(postponed_server_ids_, {}));
  }
  source_ids_.clear();
  has_required_transfers_ = false;
  for (const auto& [server_id, window] : std::exchange(windows_, {})) {
    const ServerView* server = view_.FindServer(server_id);
    if (server != nullptr && window.transfer_count == window.limit &&
        server->leader_count >= window.initial_leader_count + window.limit / 2) {
      windows_[server_id].limit = 2 * window.limit;
    }
  }
}

void LeaderBalancer::CompareServers() {
  for (size_t work_count = 0; work_count < options_.batch_tablet_count && !uncompared_ids_.empty();
       ++work_count) {
    const ServerId server_id = uncompared_ids_.extract(uncompared_ids_.begin()).value();
    if (!view_.IsServerLive(server_id)) continue;
    const ServerView& server = *view_.FindServer(server_id);
    if (!server.MayLead()) AddRequiredSource(server);
    const auto& peers = catalog_.load().GetServerLoad(server_id).shared_tablet_counts;
    for (const auto& [peer_id, tablet_count] : peers) {
      if (!view_.IsServerLive(peer_id)) continue;
      CompareServerPair(server, *view_.FindServer(peer_id));
      CompareServerPair(*view_.FindServer(peer_id), server);
    }
    work_count +=
        peers.size() * std::min<size_t>(catalog_.tables().size(), server.leader_count + 1);
  }
  if (!uncompared_ids_.empty()) return;
  sampler_.emplace(catalog_, source_ids_, random_);
  // Otherwise a server that has lost its busy tablets would get idle ones in return.
  if (!source_ids_.empty()) sampler_->PrioritizeTablets(counts_.failed_over_ids(), random_);
}

void LeaderBalancer::AddRequiredSource(const ServerView& server) {
  if (server.leader_count == 0) return;
  source_ids_.insert(server.id);
  has_required_transfers_ = true;
}

void LeaderBalancer::CompareServerPair(const ServerView& source, const ServerView& target) {
  if (!target.MayLead()) return;
  if (!source.MayLead()) return AddRequiredSource(source);
  if (!counts_.LeadsAnyTable(source.id, [&](TableId table_id) {
        return catalog_.tables().contains(table_id) &&
               ImprovesBalance(table_id, source.id, target.id);
      })) {
    return;
  }
  if (MayGainLeaderships(target)) {
    source_ids_.insert(source.id);
  } else {
    changed_server_ids_.insert(target.id);
  }
}

bool LeaderBalancer::MayGainLeaderships(const ServerView& server) const {
  return server.MayGainLeaderships(view_.running_time()) &&
         counts_.GetLastLossTime(server.id) <= view_.running_time() - kVerdictDelay;
}

int64_t LeaderBalancer::GetTolerance(size_t tablet_count) const {
  return std::max<int64_t>(
      1, static_cast<int64_t>(tablet_count * tolerance_percent_ / 100 / server_count_));
}

bool LeaderBalancer::ImprovesBalance(TableId table_id, ServerId source_id,
                                     ServerId target_id) const {
  const auto source_counts = counts_.GetCounts(table_id, source_id);
  const auto target_counts = counts_.GetCounts(table_id, target_id);
  const int64_t table_difference = source_counts.first - target_counts.first;
  return table_difference > 0 &&
         (table_difference > GetTolerance(catalog_.GetTable(table_id).tablet_ids.size()) ||
          source_counts.second - target_counts.second > GetTolerance(catalog_.tablets().size()));
}

ServerId LeaderBalancer::ChooseNewLeader(TabletId tablet_id, const Tablet& tablet,
                                         const ServerView& leader) {
  ServerId best_id;
  std::pair<int64_t, int64_t> best_counts;
  for (const Member& member : tablet.configuration.members) {
    const ServerView* server = view_.FindServer(member.id.server_id);
    if (member.role != Role::kVoter || server == nullptr || server == &leader ||
        !server->MayLead()) {
      continue;
    }
    const auto counts = counts_.GetCounts(tablet.table_id, server->id);
    if (leader.MayLead()) {
      if (!ImprovesBalance(tablet.table_id, leader.id, server->id) ||
          !ledger_.PermitsTransfer(tablet_id, leader.id, server->id)) {
        continue;
      }
      if (!MayGainLeaderships(*server)) {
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
