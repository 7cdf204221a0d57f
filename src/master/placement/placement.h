// Chooses the servers of new replicas; see journal/decisions/placement.md.
#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "master/placement/load_ledger.h"
#include "master/placement/pending_replacements.h"
#include "master/view/cluster_view.h"
#include "master/view/space_ledger.h"
#include "runtime/runtime.h"

namespace nyala::master {

// The difference between two servers' replica counts, of one table or of all, that causes no move.
int32_t GetTableTolerance(int32_t mean_count);
int32_t GetTotalTolerance(int32_t mean_count);

// A move that improves the balance.
struct BalancingMove {
  ServerId source_id;
  ServerId target_id;
  bool exceeds_peer_bound = false;
  bool is_target_at_peer_bound = false;
};

struct ReplacementTarget {
  ServerId server_id;         // Zero if there is none.
  bool lacks_space = false;   // A server would qualify if it had more disk space.
  ServerIds unreachable_ids;  // Would qualify if the tablet's leader could reach them.
  // The copies that `server_id` has yet to receive. Smaller ones count as fractions of this one.
  uint64_t queued_copy_count = 0;
};

// A working copy of the servers' load, for one batch of decisions. A choice needs disk space, and
// puts no two replicas of a tablet on one host. In order of precedence, it keeps them in different
// locations, keeps disk utilization below the ceiling, keeps each server's number of peers near the
// bound, and evens out the replicas of the table and then of all tables. Most choices visit only
// the peers of the tablet's other members, and the rest all servers.
class Placer {
 public:
  Placer(const Catalog& catalog, const ClusterView& view, const PendingReplacements& pending,
         const MasterOptions& options, Random& random);

  // Returns a new tablet's members in election order, and counts them. Returns nothing if too few
  // hosts accept replicas. `tablet_count` is the final size of the table.
  ServerIds PlaceTablet(TableId table_id, uint32_t replication_factor, size_t tablet_count);

  // The next tablets are those of a range that is added to a table. The newest range often takes
  // all writes, so its own leaders and replicas are evened out first, and then the table's.
  void StartAddedRange(TableId table_id);

  // Chooses the server that should replace `old_server_id`, which may be zero. It spreads
  // concurrent copies over many targets, and returns `avoided_id` only if there is no other choice.
  ReplacementTarget ChooseReplacementTarget(TabletId tablet_id, ServerId old_server_id,
                                            ServerId avoided_id);

  // Every move that this returns lowers (host conflicts, location conflicts, excess bytes, sum of
  // squared per-table counts, sum of squared totals) lexicographically, so a sequence of moves
  // ends. A move for counts needs the permission of `ledger`.
  std::optional<BalancingMove> FindBalancingMove(TabletId tablet_id, LoadLedger& ledger);

  // Lower is better. The peer bound ranks between the two parts.
  struct TargetRating {
    bool is_last_resort = false;
    uint64_t cost = 0;
  };

  // Chooses where the replica on `source_id` should move, among the servers that `rate_target`
  // rates and that would add no conflict. Returns zero if there is none.
  ServerId ChooseMoveTarget(
      TabletId tablet_id, ServerId source_id,
      absl::FunctionRef<std::optional<TargetRating>(const ServerView&)> rate_target);
  bool MayGiveReplica(ServerId server_id) const {
    return std::cmp_less(nodes_[node_indexes_.at(server_id)].outgoing_count,
                         options_.max_moves_per_server);
  }

  void CountReplacement(const Replacement& replacement);

  // Whether the choices so far have taken as long as one step of the master may.
  bool HasUsedStepBudget() const;

  // Renews the budget. Returns false if this copy is outdated, and must be replaced: a server has
  // changed, or it is older than `max_age`.
  bool StartNextStep(Duration max_age);

  int32_t GetIncomingCount(ServerId server_id) const {
    return nodes_[node_indexes_.at(server_id)].incoming_count;
  }

  // The number of servers that have a copy to receive.
  size_t receiver_count() const { return receiver_count_; }

 private:
  using NodeIndexes = absl::InlinedVector<uint32_t, kMaxReplicationFactor + 1>;
  using Cost = std::pair<uint64_t, uint64_t>;

  struct Node {
    const ServerView* server = nullptr;
    bool accepts_replicas = false;
    uint32_t location_index = 0;
    uint32_t host_index = 0;
    ReplicaCounts counts;
    int32_t incoming_count = 0;
    int32_t outgoing_count = 0;
    // Scratch space of FindCheapestNode().
    bool is_kept = false;
    uint8_t kept_peer_count = 0;
    uint8_t saturated_kept_peer_count = 0;
    uint32_t live_peer_count = 0;
    std::optional<std::vector<uint32_t>> live_peers;  // Loaded on first use.
  };

  struct LeaderCandidate {
    Cost cost;  // When it was queued. Placing tablets only raises it.
    uint64_t tie_breaker = 0;
    uint32_t node_index = 0;

    friend auto operator<=>(const LeaderCandidate&, const LeaderCandidate&) = default;
  };

  struct TableCounts {
    std::vector<ReplicaCounts> counts;  // By node index.
    // Among the nodes that accept replicas, when the counts were loaded.
    int32_t min_replica_count = 0;
    int32_t mean_replica_count = 0;
    int32_t max_replica_count = 0;                           // Among all nodes.
    std::optional<std::vector<uint32_t>> underloaded_nodes;  // Listed on first use.
    std::priority_queue<LeaderCandidate, std::vector<LeaderCandidate>, std::greater<>> leader_queue;
  };

  // What a node would cost as the next member of a tablet.
  struct Candidate {
    uint32_t node_index = 0;
    uint64_t conflict_score = 0;     // Of the members on the same host or in the same location.
    uint64_t excess_peer_count = 0;  // New peers of servers that are already at the bound.
  };

  // `get_cost` maps a Candidate to a std::optional<Cost>. A node that still holds an old replica of
  // `tablet_id` is skipped. `get_min_cost` maps a number of excess peers to a lower bound on the
  // first part of a Cost. If `node_indexes` is given, only those nodes and the peers are visited.
  template <typename GetCost, typename GetMinCost>
  std::optional<Candidate> FindCheapestNode(TabletId tablet_id, const NodeIndexes& kept,
                                            GetCost get_cost, GetMinCost get_min_cost,
                                            const std::vector<uint32_t>* node_indexes = nullptr);
  uint64_t CountQueuedCopies(uint32_t node_index, uint64_t data_bytes) const;
  bool CanTakeMove(const Candidate& candidate, TabletId tablet_id, uint64_t data_bytes) const;
  uint32_t FindCheapestLeader(TableCounts& table);
  Cost GetLeaderCost(const TableCounts& table, uint32_t node_index) const;
  void QueueLeader(TableCounts& table, uint32_t node_index);
  void RequeueRangeLeaders(TableCounts& table);
  std::vector<uint32_t>& GetLivePeers(uint32_t node_index);

  TableCounts& GetTableCounts(TableId table_id);
  // The nodes with the lowest counts, of the table or in total, among those that can take a move.
  const std::vector<uint32_t>& ListUnderloadedNodes(TableCounts& table);
  void SummarizeCounts(TableCounts& table) const;
  NodeIndexes ListNodes(const Configuration& configuration, ServerId excluded_id) const;
  uint64_t GetConflictScore(const NodeIndexes& kept, uint32_t node_index) const;
  bool IsSaturated(const Node& node) const;
  void AddReplica(TableCounts& table, const NodeIndexes& kept, uint32_t node_index);

  const Catalog& catalog_;
  const ClusterView& view_;
  const MasterOptions& options_;
  Random& random_;
  const uint64_t server_version_;
  const Duration creation_time_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<ServerId, uint32_t> node_indexes_;
  std::vector<uint8_t> kept_counts_by_location_;
  std::vector<uint8_t> kept_counts_by_host_;
  SpaceLedger space_;
  size_t accepting_node_count_ = 0;
  size_t receiver_count_ = 0;
  size_t visit_count_ = 0;
  // Of the added range, by node index. Its leaders leave the queue until every node has had one.
  std::optional<absl::flat_hash_map<uint32_t, uint64_t>> range_replica_counts_;
  std::vector<uint32_t> range_leader_indexes_;
  TableCounts all_tables_;
  absl::node_hash_map<TableId, TableCounts> tables_;
};

}  // namespace nyala::master
