#include "master/leader_balancer.h"

#include <algorithm>

namespace nyala::master {
namespace {

// The difference between two servers' leader counts that causes no transfer.
int64_t GetTolerance(size_t tablet_count, size_t server_count) {
  constexpr size_t kTolerancePercent = 4;
  return std::max<int64_t>(
      1, static_cast<int64_t>(tablet_count * kTolerancePercent / 100 / server_count));
}

}  // namespace

void LeaderBalancer::NoteChanges(const ClusterChanges& changes) {
  needs_round_ = needs_round_ || !changes.empty();
}

std::vector<LeadershipTransfer> LeaderBalancer::PlanTransfers() {
  if (!IsInRound()) {
    if (!needs_round_ || view_.running_time() < next_round_time_) return {};
    StartRound();
  }
  if (count_cursor_) CountLeaders();
  if (count_cursor_) return {};

  std::vector<LeadershipTransfer> transfers;
  for (size_t count = 0; count < options_.batch_tablet_count && !sampler_->IsFinished(); ++count) {
    const TabletId tablet_id = sampler_->TakeTablet();
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    const ServerView* leader = view_.FindServer(view_.FindLiveLeader(tablet_id));
    if (tablet == nullptr || leader == nullptr) continue;
    const bool is_balancing = leader->AcceptsReplicas();
    if (is_balancing && (tablet->configuration.HasPendingChange() ||
                         balancing_transfer_count_ >= options_.max_balancing_transfer_count)) {
      continue;
    }
    const ServerId new_leader_id = ChooseNewLeader(*tablet, *leader);
    if (!new_leader_id) continue;
    if (is_balancing) ++balancing_transfer_count_;
    --total_counts_[leader->id];
    --table_counts_[{tablet->table_id, leader->id}];
    ++total_counts_[new_leader_id];
    ++table_counts_[{tablet->table_id, new_leader_id}];
    transfers.push_back({tablet_id, leader->id, new_leader_id});
    needs_round_ = true;
  }
  if (sampler_->IsFinished()) {
    sampler_.reset();
    total_counts_.clear();
    table_counts_.clear();
    next_round_time_ = view_.running_time() + options_.command_retry_interval;
  }
  return transfers;
}

void LeaderBalancer::StartRound() {
  needs_round_ = false;
  balancing_transfer_count_ = 0;
  count_cursor_ = kCatalogTabletId;
  server_count_ = std::max<size_t>(1, view_.CountServersAcceptingReplicas());
}

void LeaderBalancer::CountLeaders() {
  count_cursor_ = catalog_.tablets().VisitFrom(
      count_cursor_, size_t{4} * options_.batch_tablet_count,
      [&](TabletId tablet_id, const Tablet& tablet) {
        const ServerId leader_id = view_.GetLeader(tablet_id).server_id;
        ++total_counts_[leader_id];
        ++table_counts_[{tablet.table_id, leader_id}];
      });
  if (!count_cursor_) sampler_.emplace(catalog_, random_);
}

ServerId LeaderBalancer::ChooseNewLeader(const Tablet& tablet, const ServerView& leader) {
  const auto get_counts = [&](ServerId server_id) {
    return std::pair(table_counts_[{tablet.table_id, server_id}], total_counts_[server_id]);
  };
  const auto leader_counts = get_counts(leader.id);
  const int64_t table_tolerance =
      GetTolerance(catalog_.GetTable(tablet.table_id).tablet_ids.size(), server_count_);
  const int64_t total_tolerance = GetTolerance(catalog_.tablets().size(), server_count_);

  ServerId best_id;
  std::pair<int64_t, int64_t> best_counts;
  for (const Member& member : tablet.configuration.members) {
    const ServerView* server = view_.FindServer(member.server_id);
    if (member.role != proto::Member::VOTER || server == nullptr || server == &leader ||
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
      if (view_.running_time() - server->state_start_time < options_.leader_balance_delay) {
        needs_round_ = true;
        continue;
      }
    }
    if (!best_id || counts < best_counts) {
      best_id = server->id;
      best_counts = counts;
    }
  }
  return best_id;
}

}  // namespace nyala::master
