#include "master/placement/load_balancer.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>

namespace nyala::master {
namespace {

// What a move costs apart from its copy, as bytes.
constexpr int64_t kMoveOverheadBytes = 16 * kMiB;
// A round visits about this many times MasterOptions::batch_tablet_count tablets.
constexpr size_t kBatchesPerRound = 16;
// Sizes fluctuate with flushes and compactions. In units of MasterOptions::replica_balance_delay.
constexpr int kByteExcessDelayFactor = 2;

}  // namespace

BalancingPlan LoadBalancer::PlanRound(bool may_move_replicas) {
  const Duration now = view_.running_time();
  work_count_ = 0;
  RelieveServers(
      ledger_.load(),
      UpdateExcessTimes(ledger_.load(), options_.leader_balance_delay, load_excess_times_),
      [&](ServerId source_id) {
        return TryTransfer(source_id) || (may_move_replicas && TryMove(Quantity::kLoad, source_id));
      });

  const std::vector<ServerId> source_ids = UpdateExcessTimes(
      ledger_.bytes(), kByteExcessDelayFactor * options_.replica_balance_delay, byte_excess_times_);
  // The servers report their bytes, which lag behind a move by seconds.
  if (!pending_.empty() || view_.HasLearners()) {
    next_byte_round_time_ = now + options_.replica_balance_delay / 2;
  } else if (may_move_replicas && now >= next_byte_round_time_) {
    next_byte_round_time_ = now + options_.replica_balance_delay / 2;
    RelieveServers(ledger_.bytes(), source_ids,
                   [&](ServerId source_id) { return TryMove(Quantity::kBytes, source_id); });
  }
  placer_.reset();
  transferred_ids_.clear();
  return std::exchange(plan_, {});
}

std::vector<ServerId> LoadBalancer::UpdateExcessTimes(const ServerBalance& balance, Duration delay,
                                                      ExcessTimes& times) const {
  const ExcessTimes previous_times = std::exchange(times, {});
  const Duration now = view_.running_time();
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, server] : view_.servers()) {
    const auto previous = previous_times.find(server_id);
    const Duration start_time = previous == previous_times.end() ? now : previous->second;
    const bool is_due = now - start_time >= delay;
    if (!server.IsInService() ||
        balance.GetAmount(server_id) <= (is_due ? balance.GetGoal() : balance.GetTrigger())) {
      continue;
    }
    times[server_id] = start_time;
    if (is_due && !HasFailingPeer(server_id)) server_ids.push_back(server_id);
  }
  return server_ids;
}

// The server's load falls again when that peer returns, or is replaced.
bool LoadBalancer::HasFailingPeer(ServerId server_id) const {
  const auto& peers = catalog_.load().GetServerLoad(server_id).shared_tablet_counts;
  return std::ranges::any_of(peers, [&](const auto& entry) {
    const ServerView* peer = view_.FindServer(entry.first);
    return peer != nullptr &&
           (peer->state == ServerState::kSilent ||
            (peer->IsInService() && !peer->MayGainLeaderships(view_.running_time())));
  });
}

void LoadBalancer::RelieveServers(const ServerBalance& balance,
                                  const std::vector<ServerId>& source_ids,
                                  absl::FunctionRef<bool(ServerId)> relieve_server) const {
  if (source_ids.empty()) return;
  // Servers that nothing can relieve must not use up the budget of every round.
  const bool is_shuffled = random_.GenerateBelow(4) == 0;
  std::priority_queue<std::pair<int64_t, ServerId>> queue;
  const auto enqueue = [&](ServerId server_id) {
    const int64_t amount = balance.GetAmount(server_id);
    if (amount <= balance.GetGoal()) return;
    queue.emplace(is_shuffled ? static_cast<int64_t>(random_.GenerateBelow(amount)) : amount,
                  server_id);
  };
  std::ranges::for_each(source_ids, enqueue);
  while (!queue.empty() && work_count_ < kBatchesPerRound * options_.batch_tablet_count &&
         !(placer_ && placer_->HasUsedStepBudget())) {
    const ServerId source_id = queue.top().second;
    queue.pop();
    if (relieve_server(source_id)) enqueue(source_id);
  }
}

bool LoadBalancer::IsMovable(TabletId tablet_id) const {
  const Tablet* tablet = catalog_.tablets().Find(tablet_id);
  return tablet != nullptr && !pending_.contains(tablet_id) &&
         !transferred_ids_.contains(tablet_id) && !catalog_.reserved_splits().contains(tablet_id) &&
         !catalog_.GetTable(tablet->table_id).operation &&
         view_.IsTabletStable(tablet_id, tablet->configuration);
}

bool LoadBalancer::TryTransfer(ServerId source_id) {
  const ServerBalance& balance = ledger_.load();
  LeadershipTransfer best;
  double best_gain = 0;
  for (const TabletId tablet_id : ledger_.ListBusyTablets(source_id)) {
    ++work_count_;
    if (view_.FindLiveLeader(tablet_id) != source_id || !IsMovable(tablet_id)) continue;
    const int64_t amount = view_.GetTabletLoad(tablet_id).leader_load;
    for (const Member& member : catalog_.tablets().Find(tablet_id)->configuration.members) {
      const ServerView& target = *view_.FindServer(member.id.server_id);
      if (!target.MayLead() || !target.MayGainLeaderships(view_.running_time()) ||
          !balance.IsImprovement(source_id, target.id, amount)) {
        continue;
      }
      const double gain =
          static_cast<double>(amount) *
          static_cast<double>(balance.GetAmount(source_id) - balance.GetAmount(target.id) - amount);
      if (gain <= best_gain) continue;
      best = {tablet_id, source_id, target.id, /*is_balancing=*/true};
      best_gain = gain;
    }
  }
  if (!best.tablet_id) return false;
  ledger_.CountTransfer(best.tablet_id, source_id, best.new_leader_id);
  transferred_ids_.insert(best.tablet_id);
  plan_.transfers.push_back(best);
  return true;
}

std::vector<TabletId> LoadBalancer::RankTablets(Quantity quantity, ServerId source_id) const {
  std::vector<std::pair<double, TabletId>> ranks;
  const ServerBalance& bytes = ledger_.bytes();
  for (const TabletId tablet_id : quantity == Quantity::kLoad
                                      ? ledger_.ListBusyTablets(source_id)
                                      : catalog_.load().GetServerLoad(source_id).tablet_ids) {
    const int64_t byte_count = ledger_.GetReplicaBytes(tablet_id);
    if (quantity == Quantity::kLoad) {
      ranks.emplace_back(static_cast<double>(ledger_.GetReplicaLoad(tablet_id, source_id)) /
                             static_cast<double>(byte_count + kMoveOverheadBytes),
                         tablet_id);
    } else if (byte_count != 0) {
      // The size that is closest to the excess needs the fewest moves.
      ranks.emplace_back(-std::abs(bytes.GetAmount(source_id) - bytes.GetMean() - byte_count),
                         tablet_id);
    }
  }
  std::ranges::sort(ranks, std::greater());
  std::vector<TabletId> tablet_ids;
  tablet_ids.reserve(ranks.size());
  for (const auto& [rank, tablet_id] : ranks) tablet_ids.push_back(tablet_id);
  return tablet_ids;
}

bool LoadBalancer::TryMove(Quantity quantity, ServerId source_id) {
  if (!placer_) placer_.emplace(catalog_, view_, pending_, options_, random_);
  if (!placer_->MayGiveReplica(source_id)) return false;
  const ServerBalance& balance = GetBalance(quantity);
  const std::vector<TabletId> tablet_ids = RankTablets(quantity, source_id);
  work_count_ += tablet_ids.size();
  for (const TabletId tablet_id : tablet_ids) {
    if (placer_->HasUsedStepBudget()) break;
    if (!IsMovable(tablet_id) || view_.IsTabletInflated(tablet_id)) continue;
    const Configuration& configuration = catalog_.tablets().Find(tablet_id)->configuration;
    if (configuration.FindMember(source_id) == nullptr) continue;
    const int64_t load = ledger_.GetReplicaLoad(tablet_id, source_id);
    const int64_t amount = quantity == Quantity::kLoad ? load : ledger_.GetReplicaBytes(tablet_id);
    if (!balance.IsImprovement(source_id, {}, amount)) continue;  // Not even for an empty target.
    const auto rate_target = [&](const ServerView& target) -> std::optional<Placer::TargetRating> {
      if (target.IsDegraded() || !balance.IsImprovement(source_id, target.id, amount) ||
          (quantity == Quantity::kBytes &&
           !ledger_.load().IsHarmless(source_id, target.id, load))) {
        return std::nullopt;
      }
      const int64_t target_amount = std::max<int64_t>(balance.GetAmount(target.id), 0);
      return Placer::TargetRating{target_amount + amount > balance.GetGoal(),
                                  static_cast<uint64_t>(target_amount)};
    };
    const ServerId target_id = placer_->ChooseMoveTarget(tablet_id, source_id, rate_target);
    if (!target_id) continue;
    const Replacement move{tablet_id, configuration.index, source_id, target_id};
    placer_->CountReplacement(move);
    ledger_.CountMove(move);
    pending_[tablet_id] = move;
    plan_.moves.push_back(move);
    return true;
  }
  return false;
}

}  // namespace nyala::master
