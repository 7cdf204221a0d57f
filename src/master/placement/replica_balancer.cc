#include "master/placement/replica_balancer.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "master/placement/failure_domains.h"
#include "master/placement/placement.h"

namespace nyala::master {
namespace {

// After this many moves in a row that exceed the peer bound, a better one is unlikely to exist.
constexpr size_t kMaxDeferredMoveCount = 1024;

// How many replicas the servers below the mean of `replica_counts` need to come within tolerance.
size_t SumDeficits(const std::vector<int32_t>& replica_counts) {
  int64_t total_count = 0;
  for (const int32_t count : replica_counts) total_count += count;
  const auto mean_count =
      static_cast<int32_t>(total_count / std::max<int64_t>(std::ssize(replica_counts), 1));
  const int32_t target_count = mean_count - GetTotalTolerance(mean_count) / 2;
  size_t deficit = 0;
  for (const int32_t count : replica_counts) deficit += std::max(target_count - count, 0);
  return deficit;
}

}  // namespace

ReplicaBalancer::ReplicaBalancer(const Catalog& catalog, const ClusterView& view,
                                 PendingReplacements& pending, LoadLedger& ledger,
                                 const MasterOptions& options, Random& random)
    : catalog_(catalog),
      view_(view),
      pending_(pending),
      ledger_(ledger),
      options_(options),
      random_(random),
      next_batch_time_(view.running_time() + options.replica_balance_delay) {}

void ReplicaBalancer::NoteChanges(const ClusterChanges& changes) {
  if (changes.has_server_changed || changes.has_space_changed || changes.has_placement_changed) {
    needs_round_ = true;
    concentrated_count_.reset();
  }
  if (changes.has_server_changed) {
    next_batch_time_ = view_.running_time() + options_.replica_balance_delay;
  }
}

std::vector<Replacement> ReplicaBalancer::PlanMoves() {
  if (IsIdle() || view_.running_time() < next_batch_time_) return {};
  if (!survey_ && !sampler_) {
    survey_.emplace(catalog_, view_, random_);
    needs_round_ = !pending_.empty();
    had_running_moves_ = !pending_.empty() || view_.HasLearners();
    is_stalled_ = !std::exchange(has_round_moved_, false);
  }
  if (survey_) {
    if (!survey_->RunStep()) return {};
    sampler_.emplace(catalog_, survey_->server_ids(), random_);
    survey_.reset();
  }
  std::vector<Replacement> moves;
  if (!sampler_->IsFinished()) moves = ExamineBatch(*sampler_);
  if (sampler_->IsFinished()) sampler_.reset();
  is_rebalancing_ = has_round_moved_ || (is_rebalancing_ && (sampler_ || had_running_moves_));
  if (!sampler_ || !pending_.empty() || view_.HasLearners()) {
    next_batch_time_ = view_.running_time() + options_.tick_interval / 2;
  }
  return moves;
}

size_t ReplicaBalancer::EstimateUnplannedMoveCount() const {
  if (IsIdle() && pending_.empty() && !view_.HasLearners()) return 0;
  if (!is_rebalancing_) {
    if (!concentrated_count_) concentrated_count_ = CountConcentratedTablets(catalog_, view_);
    return *concentrated_count_;
  }
  std::map<std::string_view, std::vector<int32_t>> counts_by_location;
  std::vector<int32_t> all_counts;
  for (const auto& [server_id, server] : view_.servers()) {
    if (!server.AcceptsReplicas()) continue;
    all_counts.push_back(catalog_.load().GetServerLoad(server_id).counts.replica_count);
    counts_by_location[server.location].push_back(all_counts.back());
  }
  const bool keeps_locations = std::ranges::all_of(catalog_.tables(), [&](const auto& entry) {
    return entry.second.GetReplicationFactor() == counts_by_location.size();
  });
  if (!keeps_locations) counts_by_location = {{"", std::move(all_counts)}};
  size_t move_count = 0;
  for (const auto& [location, counts] : counts_by_location) move_count += SumDeficits(counts);
  return std::max(move_count, pending_.size() + 1) - pending_.size();
}

std::vector<Replacement> ReplicaBalancer::ExamineBatch(TabletSampler& sampler) {
  Placer placer(catalog_, view_, pending_, options_, random_);
  std::vector<Replacement> moves;
  absl::flat_hash_set<ServerId> busy_server_ids;
  const auto add_move = [&](TabletId tablet_id, const BalancingMove& move) {
    const Replacement replacement{tablet_id,
                                  catalog_.tablets().Find(tablet_id)->configuration.index,
                                  move.source_id, move.target_id};
    placer.CountReplacement(replacement);
    ledger_.CountMove(replacement);
    pending_[tablet_id] = replacement;
    moves.push_back(replacement);
    busy_server_ids.insert({move.source_id, move.target_id});
  };

  std::vector<std::pair<TabletId, BalancingMove>> deferred_moves;
  for (size_t count = 0;
       count < options_.batch_tablet_count && !placer.HasUsedStepBudget() && !sampler.IsFinished();
       ++count) {
    const TabletId tablet_id = sampler.TakeTablet();
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    if (tablet == nullptr || pending_.contains(tablet_id) ||
        catalog_.reserved_splits().contains(tablet_id) ||
        catalog_.GetTable(tablet->table_id).operation ||
        !view_.IsTabletStable(tablet_id, tablet->configuration)) {
      continue;
    }
    const std::optional<BalancingMove> move = placer.FindBalancingMove(tablet_id, ledger_);
    if (!move) continue;
    needs_round_ = true;
    if (move->exceeds_peer_bound) {
      deferred_moves.emplace_back(tablet_id, *move);
    } else {
      add_move(tablet_id, *move);
    }
  }
  deferred_move_count_ += deferred_moves.size();
  is_stalled_ |= deferred_move_count_ >= kMaxDeferredMoveCount;
  // A move that exceeds the peer bound is the last resort of both servers, and later moves reuse
  // its new peers. A target that is at the bound itself first uses up the peers that it has.
  for (const auto& [tablet_id, move] : deferred_moves) {
    if (!pending_.contains(tablet_id) && !busy_server_ids.contains(move.source_id) &&
        !busy_server_ids.contains(move.target_id) && placer.GetIncomingCount(move.target_id) == 0 &&
        (is_stalled_ || !move.is_target_at_peer_bound)) {
      add_move(tablet_id, move);
    }
  }
  if (!moves.empty()) {
    has_round_moved_ = true;
    is_stalled_ = false;
    deferred_move_count_ = 0;
  }
  return moves;
}

}  // namespace nyala::master
