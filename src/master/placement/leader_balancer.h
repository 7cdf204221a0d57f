// Plans the leadership transfers that even out leaders, per table and overall, and that take them
// off servers that should not lead. Has no I/O.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "master/placement/leader_counts.h"
#include "master/placement/load_ledger.h"
#include "master/placement/tablet_sampler.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

struct LeadershipTransfer {
  TabletId tablet_id;
  ServerId old_leader_id;
  ServerId new_leader_id;
  bool is_balancing = false;  // The old leader may keep the leadership.
};

// A round compares each server whose state or leader count has changed with its peers, and examines
// the tablets of those that should give up leaderships. The next
// round starts after the retry interval, when reports show the transfers. Every transfer for
// balance lowers (sum of squared per-table counts, sum of squared totals), so the rounds end.
class LeaderBalancer {
 public:
  LeaderBalancer(const Catalog& catalog, const ClusterView& view, LoadLedger& ledger,
                 const MasterOptions& options, Random& random)
      : catalog_(catalog),
        view_(view),
        ledger_(ledger),
        options_(options),
        random_(random),
        counts_(catalog, view) {}

  void NoteChanges(const ClusterChanges& changes);

  // Does a bounded amount of work.
  std::vector<LeadershipTransfer> PlanTransfers();

  // Whether PlanTransfers() should be called again at once.
  bool IsInRound() const { return !counts_.IsCurrent() || !uncompared_ids_.empty() || sampler_; }
  bool IsIdle() const { return changed_server_ids_.empty() && !IsInRound(); }

 private:
  // The leaderships that a server may get for balance in one round. The limit doubles after each
  // round that has reached it with success, so a server that returns takes its load gradually.
  struct TransferWindow {
    uint32_t limit = 16;
    uint32_t transfer_count = 0;
    uint32_t initial_leader_count = 0;
  };

  void StartRound();
  void CompareServers();
  void AddRequiredSource(const ServerView& server);
  void CompareServerPair(const ServerView& source, const ServerView& target);
  bool MayGainLeaderships(const ServerView& server) const;
  int64_t GetTolerance(size_t tablet_count) const;
  bool ImprovesBalance(TableId table_id, ServerId source_id, ServerId target_id) const;
  ServerId ChooseNewLeader(TabletId tablet_id, const Tablet& tablet, const ServerView& leader);

  const Catalog& catalog_;
  const ClusterView& view_;
  LoadLedger& ledger_;
  const MasterOptions& options_;
  Random& random_;
  LeaderCounts counts_;
  absl::btree_set<ServerId> changed_server_ids_;    // For the next round.
  absl::btree_set<ServerId> postponed_server_ids_;  // Compared only with the wider tolerance.
  Duration next_round_time_{};

  absl::btree_set<ServerId> uncompared_ids_;
  absl::btree_set<ServerId> source_ids_;
  bool has_required_transfers_ = false;  // A source should lead no tablet.
  std::optional<TabletSampler> sampler_;
  size_t server_count_ = 1;
  size_t tolerance_percent_ = 0;
  absl::btree_map<ServerId, TransferWindow> windows_;
  size_t balancing_transfer_count_ = 0;  // That this round has found.
};

}  // namespace nyala::master
