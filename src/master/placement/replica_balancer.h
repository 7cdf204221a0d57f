// Plans the moves that even out replicas and separate those that share a location. Has no I/O.
#pragma once

#include <optional>
#include <vector>

#include "master/placement/imbalance_survey.h"
#include "master/placement/load_ledger.h"
#include "master/placement/pending_replacements.h"
#include "master/placement/tablet_sampler.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

// A round surveys the servers' counts, and then examines the tablets of the servers that it found.
// The balancer rests after a round without a change or a move.
class ReplicaBalancer {
 public:
  ReplicaBalancer(const Catalog& catalog, const ClusterView& view, PendingReplacements& pending,
                  LoadLedger& ledger, const MasterOptions& options, Random& random);

  void NoteChanges(const ClusterChanges& changes);

  // Does a bounded amount of work, and adds the moves to `pending`. The caller does not
  // call it while repairs run.
  std::vector<Replacement> PlanMoves();

  bool IsIdle() const { return !needs_round_ && !survey_ && !sampler_; }

  // Whether PlanMoves() should be called again at once. While moves run, it works once per tick.
  bool HasBacklog() const {
    return (survey_ || sampler_) && view_.running_time() >= next_batch_time_;
  }

  // Moves are planned a few at a time. This estimates how many will follow them. It is positive
  // from the first move until a round finds none while none is running. Before the first
  // move, it counts the tablets whose majority must leave one host or location.
  size_t EstimateUnplannedMoveCount() const;

 private:
  std::vector<Replacement> ExamineBatch(TabletSampler& sampler);

  const Catalog& catalog_;
  const ClusterView& view_;
  PendingReplacements& pending_;
  LoadLedger& ledger_;
  const MasterOptions& options_;
  Random& random_;
  bool needs_round_ = true;
  bool has_round_moved_ = true;
  bool had_running_moves_ = false;  // At the start of this round.
  bool is_rebalancing_ = false;
  bool is_stalled_ = false;  // A whole round, or many deferred moves, have passed without a move.
  size_t deferred_move_count_ = 0;  // Since the last move.
  std::optional<ImbalanceSurvey> survey_;
  std::optional<TabletSampler> sampler_;
  Duration next_batch_time_;
  mutable std::optional<size_t> concentrated_count_;  // Caches CountConcentratedTablets().
};

}  // namespace nyala::master
