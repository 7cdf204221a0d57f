#include "master/replica_balancer.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "master/placement.h"

namespace nyala::master {

ReplicaBalancer::ReplicaBalancer(const Catalog& catalog, const ClusterView& view,
                                 PendingReplacements& pending, const MasterOptions& options,
                                 Random& random)
    : catalog_(catalog),
      view_(view),
      pending_(pending),
      options_(options),
      random_(random),
      next_batch_time_(view.running_time() + options.replica_balance_delay) {}

void ReplicaBalancer::NoteChanges(const ClusterChanges& changes) {
  needs_round_ = needs_round_ || !changes.empty();
  if (changes.has_server_changed) {
    next_batch_time_ = view_.running_time() + options_.replica_balance_delay;
  }
}

std::vector<Replacement> ReplicaBalancer::PlanMoves() {
  if (IsIdle() || view_.running_time() < next_batch_time_) return {};
  next_batch_time_ = view_.running_time() + options_.tick_interval / 2;
  if (!sampler_) {
    sampler_.emplace(catalog_, random_);
    needs_round_ = !pending_.empty();
    is_stalled_ = !std::exchange(has_round_moved_, false);
  }

  Placer placer(catalog_, view_, pending_, options_, random_);
  std::vector<Replacement> moves;
  absl::flat_hash_set<ServerId> busy_server_ids;
  const auto add_move = [&](TabletId tablet_id, const BalancingMove& move) {
    const Replacement replacement{tablet_id,
                                  catalog_.tablets().Find(tablet_id)->configuration.index,
                                  move.source_id, move.target_id};
    placer.CountReplacement(replacement);
    pending_[tablet_id] = replacement;
    moves.push_back(replacement);
    busy_server_ids.insert({move.source_id, move.target_id});
  };

  std::vector<std::pair<TabletId, BalancingMove>> deferred_moves;
  const size_t batch_size = GetPlacementBatchSize(view_, options_);
  for (size_t count = 0; count < batch_size && !sampler_->IsFinished(); ++count) {
    const TabletId tablet_id = sampler_->TakeTablet();
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    if (tablet == nullptr || pending_.contains(tablet_id) ||
        catalog_.GetTable(tablet->table_id).operation ||
        !view_.IsTabletStable(tablet_id, tablet->configuration)) {
      continue;
    }
    const std::optional<BalancingMove> move = placer.FindBalancingMove(tablet_id);
    if (!move) continue;
    needs_round_ = true;
    if (move->exceeds_peer_bound) {
      deferred_moves.emplace_back(tablet_id, *move);
    } else {
      add_move(tablet_id, *move);
    }
  }
  // A move that exceeds the peer bound is the last resort of both servers, and later moves reuse
  // its new peers. A target that is at the bound itself first uses up the peers that it has.
  for (const auto& [tablet_id, move] : deferred_moves) {
    if (!busy_server_ids.contains(move.source_id) && !busy_server_ids.contains(move.target_id) &&
        placer.GetIncomingCount(move.target_id) == 0 &&
        (is_stalled_ || !move.is_target_at_peer_bound)) {
      add_move(tablet_id, move);
    }
  }
  if (!moves.empty()) {
    has_round_moved_ = true;
    is_stalled_ = false;
  }
  if (sampler_->IsFinished()) sampler_.reset();
  return moves;
}

}  // namespace nyala::master
