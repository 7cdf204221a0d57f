// Plans the leadership transfers that even out leaders, per table and overall, and that take them
// off servers in maintenance or draining mode. Has no I/O.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "master/cluster_view.h"
#include "master/tablet_sampler.h"

namespace nyala::master {

struct LeadershipTransfer {
  TabletId tablet_id;
  ServerId old_leader_id;
  ServerId new_leader_id;
};

// A round counts the leaders of each table, and then examines each tablet. The next round starts
// after the retry interval, when reports show the transfers. Every transfer between servers in
// normal mode lowers (sum of squared per-table counts, sum of squared totals), so the rounds end.
class LeaderBalancer {
 public:
  LeaderBalancer(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
                 Random& random)
      : catalog_(catalog), view_(view), options_(options), random_(random) {}

  void NoteChanges(const ClusterChanges& changes);

  // Does a bounded amount of work.
  std::vector<LeadershipTransfer> PlanTransfers();

  bool IsInRound() const { return count_cursor_ || sampler_; }
  bool IsIdle() const { return !needs_round_ && !IsInRound(); }

 private:
  void StartRound();
  void CountLeaders();
  ServerId ChooseNewLeader(const Tablet& tablet, const ServerView& leader);

  const Catalog& catalog_;
  const ClusterView& view_;
  const MasterOptions& options_;
  Random& random_;
  bool needs_round_ = true;
  Duration next_round_time_{};

  TabletId count_cursor_;  // Nonzero while the round counts.
  std::optional<TabletSampler> sampler_;
  size_t server_count_ = 1;
  size_t balancing_transfer_count_ = 0;  // In this round.
  absl::flat_hash_map<ServerId, int64_t> total_counts_;
  absl::flat_hash_map<std::pair<TableId, ServerId>, int64_t> table_counts_;
};

}  // namespace nyala::master
