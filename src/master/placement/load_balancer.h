// Plans the transfers and moves that even out the servers' load, and then their bytes. Has no I/O.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "master/placement/leader_balancer.h"
#include "master/placement/load_ledger.h"
#include "master/placement/placement.h"

namespace nyala::master {

struct BalancingPlan {
  std::vector<LeadershipTransfer> transfers;
  std::vector<Replacement> moves;
};

// A round is greedy: the highest server gives away what helps most for each copied byte, so
// leaderships come first. Every step lowers the sum of the squared amounts, so the rounds end.
class LoadBalancer {
 public:
  LoadBalancer(const Catalog& catalog, const ClusterView& view, PendingReplacements& pending,
               LoadLedger& ledger, const MasterOptions& options, Random& random)
      : catalog_(catalog),
        view_(view),
        pending_(pending),
        ledger_(ledger),
        options_(options),
        random_(random) {}

  // Does a bounded amount of work, and adds the moves to `pending`. The caller has just recomputed
  // the ledger.
  BalancingPlan PlanRound(bool may_move_replicas);

 private:
  enum class Quantity : uint8_t { kLoad, kBytes };
  // By server, since when it has been above the goal after it exceeded the trigger.
  using ExcessTimes = absl::btree_map<ServerId, Duration>;

  const ServerBalance& GetBalance(Quantity quantity) const {
    return quantity == Quantity::kLoad ? ledger_.load() : ledger_.bytes();
  }
  // Returns the servers whose excess has lasted for `delay`.
  std::vector<ServerId> UpdateExcessTimes(const ServerBalance& balance, Duration delay,
                                          ExcessTimes& times) const;
  // Calls `relieve_server` with the highest of `source_ids`, until each is at the goal or has
  // failed.
  void RelieveServers(const ServerBalance& balance, const std::vector<ServerId>& source_ids,
                      absl::FunctionRef<bool(ServerId)> relieve_server) const;
  bool HasFailingPeer(ServerId server_id) const;
  bool IsMovable(TabletId tablet_id) const;
  bool TryTransfer(ServerId source_id);
  bool TryMove(Quantity quantity, ServerId source_id);
  std::vector<TabletId> RankTablets(Quantity quantity, ServerId source_id) const;

  const Catalog& catalog_;
  const ClusterView& view_;
  PendingReplacements& pending_;
  LoadLedger& ledger_;
  const MasterOptions& options_;
  Random& random_;
  ExcessTimes load_excess_times_;
  ExcessTimes byte_excess_times_;
  Duration next_byte_round_time_{};

  // Of the current round.
  BalancingPlan plan_;
  absl::btree_set<TabletId> transferred_ids_;
  std::optional<Placer> placer_;
  size_t work_count_ = 0;  // Visited tablets.
};

}  // namespace nyala::master
