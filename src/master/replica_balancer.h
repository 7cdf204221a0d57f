// Plans the moves that even out replicas and separate those that share a location. Has no I/O.
#pragma once

#include <optional>
#include <vector>

#include "master/cluster_view.h"
#include "master/pending_replacements.h"
#include "master/tablet_sampler.h"

namespace nyala::master {

// Works in rounds over all tablets, and rests after a round without a change or a move.
class ReplicaBalancer {
 public:
  ReplicaBalancer(const Catalog& catalog, const ClusterView& view, PendingReplacements& pending,
                  const MasterOptions& options, Random& random);

  void NoteChanges(const ClusterChanges& changes);

  // Examines one batch of tablets per tick, and adds the moves to `pending`. The caller does not
  // call it while repairs run.
  std::vector<Replacement> PlanMoves();

  bool IsIdle() const { return !needs_round_ && !sampler_; }

 private:
  const Catalog& catalog_;
  const ClusterView& view_;
  PendingReplacements& pending_;
  const MasterOptions& options_;
  Random& random_;
  bool needs_round_ = true;
  bool has_round_moved_ = true;
  bool is_stalled_ = false;  // No move since the start of the previous round.
  std::optional<TabletSampler> sampler_;
  Duration next_batch_time_;
};

}  // namespace nyala::master
