#include "master/placement/placement.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace nyala::master {
namespace {

// The imbalance that a new table may have before a server takes a peer beyond the bound. It is
// below the imbalance that rebalancing tolerates, so that a new table causes no move.
constexpr int32_t kCreationSlackPercent = 3;
constexpr int32_t kBalanceTolerancePercent = 8;
constexpr int32_t kMinTableSlack = 2;

// A repair accepts a target with this many more queued copies in order to avoid one excess peer.
constexpr uint64_t kCopiesPerExcessPeer = 32;
// Likewise, in order to avoid a degraded target.
constexpr uint64_t kCopiesPerDegradedTarget = 32;

// A shared host outweighs any number of shared locations, which score 1 each.
constexpr uint64_t kHostConflictScore = kMaxReplicationFactor + 1;

// The unit of work is the visit to one candidate, which takes about 10 ns.
constexpr size_t kMaxVisitsPerStep = 150'000;
constexpr size_t kMaxUnderloadedNodeCount = 32;
constexpr size_t kVisitsPerChoice = 50;
constexpr size_t kVisitsPerLoadedCount = 4;

// Packs three counts below 2^21 so that they compare lexicographically.
uint64_t PackCounts(uint64_t first, uint64_t second, uint64_t third) {
  return (first << 42) + (second << 21) + third;
}

}  // namespace

int32_t GetTableTolerance(int32_t mean_count) {
  return std::max(kMinTableSlack, GetTotalTolerance(mean_count));
}

int32_t GetTotalTolerance(int32_t mean_count) {
  return std::max(1, mean_count * kBalanceTolerancePercent / 100);
}

Placer::Placer(const Catalog& catalog, const ClusterView& view, const PendingReplacements& pending,
               const MasterOptions& options, Random& random)
    : catalog_(catalog),
      view_(view),
      options_(options),
      random_(random),
      server_version_(view.server_version()),
      creation_time_(view.running_time()),
      space_(view) {
  absl::flat_hash_map<std::string_view, uint32_t> location_indexes;
  absl::flat_hash_map<std::string_view, uint32_t> host_indexes;
  const bool has_several_hosts = view.HasSeveralHosts();
  nodes_.reserve(view.servers().size());
  node_indexes_.reserve(view.servers().size());
  for (const auto& [server_id, server] : view.servers()) {
    const auto node_index = static_cast<uint32_t>(nodes_.size());
    node_indexes_[server_id] = node_index;
    const ServerLoad& load = catalog.load().GetServerLoad(server_id);
    // A server without a location is its own failure domain.
    const uint32_t location_index =
        server.location.empty()
            ? node_index
            : location_indexes.try_emplace(server.location, node_index).first->second;
    const uint32_t host_index =
        server.host.empty() || !has_several_hosts
            ? node_index
            : host_indexes.try_emplace(server.host, node_index).first->second;
    nodes_.push_back({&server, server.AcceptsReplicas(), location_index, host_index, load.counts,
                      load.incoming_count, load.outgoing_count});
    nodes_.back().live_peer_count = static_cast<uint32_t>(load.shared_tablet_counts.size());
    if (server.AcceptsReplicas()) ++accepting_node_count_;
    if (load.incoming_count > 0) ++receiver_count_;
  }
  kept_counts_by_location_.resize(nodes_.size());
  kept_counts_by_host_.resize(nodes_.size());
  for (const Node& node : nodes_) {
    if (node.accepts_replicas || node.server->IsLive()) continue;
    const ServerLoad& load = catalog.load().GetServerLoad(node.server->id);
    for (const auto& [peer_id, tablet_count] : load.shared_tablet_counts) {
      const auto peer = node_indexes_.find(peer_id);
      if (peer != node_indexes_.end()) --nodes_[peer->second].live_peer_count;
    }
  }
  for (const auto& [tablet_id, replacement] : pending) CountReplacement(replacement);
  for (const Node& node : nodes_) all_tables_.counts.push_back(node.counts);
  SummarizeCounts(all_tables_);
}

void Placer::StartAddedRange(TableId table_id) {
  RequeueRangeLeaders(GetTableCounts(table_id));
  range_replica_counts_.emplace();
}

ServerIds Placer::PlaceTablet(TableId table_id, uint32_t replication_factor, size_t tablet_count) {
  if (accepting_node_count_ < replication_factor) return {};
  TableCounts& table = GetTableCounts(table_id);
  const uint64_t slack =
      std::max<uint64_t>(kMinTableSlack, tablet_count * replication_factor * kCreationSlackPercent /
                                             100 / accepting_node_count_);
  const auto get_follower_cost = [&](const Candidate& candidate) -> std::optional<Cost> {
    const Node& node = nodes_[candidate.node_index];
    if (!node.accepts_replicas || candidate.conflict_score >= kHostConflictScore)
      return std::nullopt;
    const ReplicaCounts& counts = table.counts[candidate.node_index];
    const uint64_t ceiling_cost = space_.StaysBelowCeiling(candidate.node_index, 0) ? 0 : 1;
    if (range_replica_counts_) {
      const auto entry = range_replica_counts_->find(candidate.node_index);
      const uint64_t range_count = entry == range_replica_counts_->end() ? 0 : entry->second;
      return Cost(
          PackCounts(candidate.conflict_score, ceiling_cost,
                     range_count + candidate.excess_peer_count * kMinTableSlack),
          PackCounts(candidate.excess_peer_count, counts.replica_count, node.counts.replica_count));
    }
    // On a tie, a server that has yet to get its share of the leaders keeps the room for them.
    return Cost(
        PackCounts(candidate.conflict_score, ceiling_cost,
                   counts.replica_count + candidate.excess_peer_count * slack),
        PackCounts(candidate.excess_peer_count, counts.replica_count - counts.first_member_count,
                   node.counts.replica_count));
  };

  const auto get_min_cost = [&](uint64_t excess_peer_count) {
    return range_replica_counts_ ? excess_peer_count * kMinTableSlack
                                 : table.min_replica_count + excess_peer_count * slack;
  };

  NodeIndexes members = {FindCheapestLeader(table)};
  while (members.size() < replication_factor) {
    const auto follower = FindCheapestNode({}, members, get_follower_cost, get_min_cost);
    if (!follower) return {};
    members.push_back(follower->node_index);
  }
  // The second member takes over from a lost leader.
  if (members.size() > 2) {
    std::swap(members[1], members[1 + random_.GenerateBelow(members.size() - 1)]);
  }

  ++table.counts[members[0]].first_member_count;
  ++nodes_[members[0]].counts.first_member_count;
  ServerIds server_ids;
  NodeIndexes added;
  for (const uint32_t node_index : members) {
    AddReplica(table, added, node_index);
    if (range_replica_counts_) ++(*range_replica_counts_)[node_index];
    added.push_back(node_index);
    server_ids.push_back(nodes_[node_index].server->id);
  }
  return server_ids;
}

ReplacementTarget Placer::ChooseReplacementTarget(TabletId tablet_id, ServerId old_server_id,
                                                  ServerId avoided_id) {
  const Tablet& tablet = *catalog_.tablets().Find(tablet_id);
  const TableCounts& table = GetTableCounts(tablet.table_id);
  const uint64_t data_bytes = view_.GetLeader(tablet_id).data_bytes;
  const NodeIndexes kept = ListNodes(tablet.configuration, old_server_id);
  // A tablet that was placed while the cluster had one host may keep the conflicts that it has.
  const auto old_node = node_indexes_.find(old_server_id);
  const uint64_t max_host_conflict_count =
      old_node == node_indexes_.end()
          ? 0
          : GetConflictScore(kept, old_node->second) / kHostConflictScore;
  ReplacementTarget no_target;
  // A voter whose copy fails would catch up where it is, if its server had the space.
  no_target.lacks_space = old_node != node_indexes_.end() && view_.IsServerLive(old_server_id) &&
                          view_.FindFailedVoter(tablet_id) == old_server_id &&
                          !space_.HasRoom(old_node->second, data_bytes);
  const auto get_cost = [&](const Candidate& candidate) -> std::optional<Cost> {
    const Node& node = nodes_[candidate.node_index];
    if ((!node.accepts_replicas && !node.server->IsInService()) ||
        node.server->id == old_server_id ||
        candidate.conflict_score / kHostConflictScore > max_host_conflict_count) {
      return std::nullopt;
    }
    if (!node.accepts_replicas || !space_.HasRoom(candidate.node_index, data_bytes)) {
      no_target.lacks_space = true;
      return std::nullopt;
    }
    if (view_.FindLinkFailure(tablet_id, node.server->id) != nullptr) {
      if (!node.server->inventory.contains(tablet_id)) {
        no_target.unreachable_ids.push_back(node.server->id);
      }
      return std::nullopt;
    }
    const bool is_above_ceiling = !space_.StaysBelowCeiling(candidate.node_index, data_bytes);
    const uint64_t queued_copy_count = CountQueuedCopies(candidate.node_index, data_bytes) +
                                       (node.server->IsDegraded() ? kCopiesPerDegradedTarget : 0);
    return Cost(
        PackCounts(node.server->id == avoided_id ? 1 : 0,
                   2 * candidate.conflict_score + (is_above_ceiling ? 1 : 0),
                   queued_copy_count + candidate.excess_peer_count * kCopiesPerExcessPeer),
        PackCounts(0, table.counts[candidate.node_index].replica_count, node.counts.replica_count));
  };
  const std::optional<Candidate> target = FindCheapestNode(
      tablet_id, kept, get_cost,
      [](uint64_t excess_peer_count) { return excess_peer_count * kCopiesPerExcessPeer; });
  if (!target) return no_target;
  return {.server_id = nodes_[target->node_index].server->id,
          .queued_copy_count = CountQueuedCopies(target->node_index, data_bytes)};
}

// The target with the most bytes ends the repair, so copies below `data_bytes` count as fractions.
uint64_t Placer::CountQueuedCopies(uint32_t node_index, uint64_t data_bytes) const {
  return std::min<uint64_t>(
      nodes_[node_index].incoming_count,
      data_bytes == 0 ? UINT64_MAX : space_.GetIncomingBytes(node_index) / data_bytes);
}

std::optional<BalancingMove> Placer::FindBalancingMove(TabletId tablet_id, LoadLedger& ledger) {
  const Tablet& tablet = *catalog_.tablets().Find(tablet_id);
  TableCounts& table = GetTableCounts(tablet.table_id);
  const std::vector<uint32_t>& underloaded_nodes = ListUnderloadedNodes(table);
  const int32_t table_tolerance = GetTableTolerance(table.mean_replica_count);
  const int32_t total_tolerance = GetTotalTolerance(all_tables_.mean_replica_count);
  visit_count_ += 2 * kVisitsPerChoice;
  const auto move_limit = static_cast<int32_t>(options_.max_moves_per_server);
  const uint64_t data_bytes = view_.GetLeader(tablet_id).data_bytes;

  const NodeIndexes members = ListNodes(tablet.configuration, {});
  std::optional<BalancingMove> best_move;
  std::tuple<bool, bool, int32_t> best_rank;
  for (const uint32_t source_index : members) {
    const Node& source = nodes_[source_index];
    const auto is_improvement = [&](int32_t target_table_count, int32_t target_total_count) {
      const int32_t table_difference =
          table.counts[source_index].replica_count - target_table_count;
      return table_difference > table_tolerance ||
             (table_difference > 0 &&
              source.counts.replica_count - target_total_count > total_tolerance);
    };
    const uint64_t source_conflict_score = GetConflictScore(members, source_index);
    // Empty tablets leave a server that is low on space too, since it cannot store their writes.
    const bool is_low = source.server->IsLowOnSpace();
    const bool frees_space = space_.HasExcessBytes(source_index) && (is_low || data_bytes > 0);
    const bool is_for_counts = source_conflict_score == 0 && !frees_space;
    if (source.outgoing_count >= move_limit ||
        (is_for_counts &&
         (underloaded_nodes.empty() ||
          !is_improvement(table.min_replica_count, all_tables_.min_replica_count) ||
          view_.IsTabletInflated(tablet_id)))) {
      continue;
    }

    const auto get_cost = [&](const Candidate& candidate) -> std::optional<Cost> {
      const Node& node = nodes_[candidate.node_index];
      const int32_t table_count = table.counts[candidate.node_index].replica_count;
      if (candidate.node_index == source_index ||
          candidate.conflict_score > source_conflict_score ||
          !CanTakeMove(candidate, tablet_id, data_bytes)) {
        return std::nullopt;
      }
      const bool is_required =
          candidate.conflict_score < source_conflict_score || (frees_space && is_low);
      if (!is_required &&
          !(space_.StaysBelowCeiling(candidate.node_index, data_bytes) &&
            (frees_space || (is_improvement(table_count, node.counts.replica_count) &&
                             ledger.PermitsMove(tablet_id, source.server->id, node.server->id))))) {
        return std::nullopt;
      }
      return Cost(PackCounts(candidate.conflict_score, candidate.excess_peer_count, table_count),
                  node.counts.replica_count);
    };
    const std::optional<Candidate> target = FindCheapestNode(
        tablet_id, ListNodes(tablet.configuration, source.server->id), get_cost,
        [](uint64_t excess_peer_count) { return PackCounts(0, excess_peer_count, 0); },
        is_for_counts ? &underloaded_nodes : nullptr);
    if (!target) continue;
    const bool exceeds_peer_bound = target->excess_peer_count != 0 && !(frees_space && is_low);
    const std::tuple rank(!frees_space, exceeds_peer_bound,
                          -table.counts[source_index].replica_count);
    if (!best_move || rank < best_rank) {
      const Node& node = nodes_[target->node_index];
      best_move = {source.server->id, node.server->id, exceeds_peer_bound, IsSaturated(node)};
      best_rank = rank;
    }
  }
  return best_move;
}

bool Placer::CanTakeMove(const Candidate& candidate, TabletId tablet_id,
                         uint64_t data_bytes) const {
  const Node& node = nodes_[candidate.node_index];
  return node.accepts_replicas &&
         std::cmp_less(node.incoming_count, options_.max_moves_per_server) &&
         space_.HasRoom(candidate.node_index, data_bytes) &&
         view_.FindLinkFailure(tablet_id, node.server->id) == nullptr;
}

ServerId Placer::ChooseMoveTarget(
    TabletId tablet_id, ServerId source_id,
    absl::FunctionRef<std::optional<TargetRating>(const ServerView&)> rate_target) {
  const NodeIndexes kept = ListNodes(catalog_.tablets().Find(tablet_id)->configuration, source_id);
  const uint64_t max_conflict_score = GetConflictScore(kept, node_indexes_.at(source_id));
  const uint64_t data_bytes = view_.GetLeader(tablet_id).data_bytes;
  const auto get_cost = [&](const Candidate& candidate) -> std::optional<Cost> {
    if (candidate.conflict_score > max_conflict_score ||
        !CanTakeMove(candidate, tablet_id, data_bytes) ||
        !space_.StaysBelowCeiling(candidate.node_index, data_bytes)) {
      return std::nullopt;
    }
    const std::optional<TargetRating> rating = rate_target(*nodes_[candidate.node_index].server);
    if (!rating) return std::nullopt;
    return Cost(PackCounts(candidate.conflict_score, rating->is_last_resort ? 1 : 0,
                           candidate.excess_peer_count),
                rating->cost);
  };
  const std::optional<Candidate> target =
      FindCheapestNode(tablet_id, kept, get_cost, std::identity());
  return target ? nodes_[target->node_index].server->id : ServerId();
}

void Placer::CountReplacement(const Replacement& replacement) {
  const Tablet* tablet = catalog_.tablets().Find(replacement.tablet_id);
  const auto target = node_indexes_.find(replacement.new_server_id);
  if (tablet == nullptr || target == node_indexes_.end() ||
      tablet->configuration.index != replacement.expected_configuration_index) {
    return;
  }
  TableCounts& table = GetTableCounts(tablet->table_id);
  AddReplica(table, ListNodes(tablet->configuration, replacement.old_server_id), target->second);
  if (nodes_[target->second].incoming_count == 0) ++receiver_count_;
  if (std::cmp_greater_equal(++nodes_[target->second].incoming_count,
                             options_.max_moves_per_server) &&
      table.underloaded_nodes) {
    std::erase(*table.underloaded_nodes, target->second);
  }
  const uint64_t data_bytes = view_.GetLeader(replacement.tablet_id).data_bytes;
  space_.AddIncomingBytes(target->second, data_bytes);
  if (const auto source = node_indexes_.find(replacement.old_server_id);
      source != node_indexes_.end()) {
    --table.counts[source->second].replica_count;
    --nodes_[source->second].counts.replica_count;
    ++nodes_[source->second].outgoing_count;
    space_.AddOutgoingBytes(source->second, data_bytes);
  }
}

bool Placer::HasUsedStepBudget() const { return visit_count_ >= kMaxVisitsPerStep; }

bool Placer::StartNextStep(Duration max_age) {
  visit_count_ = 0;
  // With an outdated minimum, every choice would visit all servers.
  for (auto& [table_id, table] : tables_) SummarizeCounts(table);
  return view_.server_version() == server_version_ &&
         view_.running_time() - creation_time_ <= max_age;
}

Placer::Cost Placer::GetLeaderCost(const TableCounts& table, uint32_t node_index) const {
  const ReplicaCounts& counts = table.counts[node_index];
  const ReplicaCounts& totals = nodes_[node_index].counts;
  return {PackCounts(space_.StaysBelowCeiling(node_index, 0) ? 0 : 1, counts.first_member_count,
                     counts.replica_count),
          PackCounts(0, totals.first_member_count, totals.replica_count)};
}

void Placer::QueueLeader(TableCounts& table, uint32_t node_index) {
  table.leader_queue.push({GetLeaderCost(table, node_index), random_.GenerateUint64(), node_index});
}

void Placer::RequeueRangeLeaders(TableCounts& table) {
  for (const uint32_t node_index : std::exchange(range_leader_indexes_, {}))
    QueueLeader(table, node_index);
}

uint32_t Placer::FindCheapestLeader(TableCounts& table) {
  auto& queue = table.leader_queue;
  if (queue.empty() || !space_.StaysBelowCeiling(queue.top().node_index, 0))
    RequeueRangeLeaders(table);
  if (queue.empty()) {
    for (uint32_t node_index = 0; node_index < nodes_.size(); ++node_index) {
      if (nodes_[node_index].accepts_replicas) QueueLeader(table, node_index);
    }
  }
  while (queue.top().cost != GetLeaderCost(table, queue.top().node_index)) {
    const uint32_t node_index = queue.top().node_index;
    queue.pop();
    QueueLeader(table, node_index);
  }
  const uint32_t node_index = queue.top().node_index;
  if (range_replica_counts_) {
    queue.pop();
    range_leader_indexes_.push_back(node_index);
  }
  return node_index;
}

template <typename GetCost, typename GetMinCost>
std::optional<Placer::Candidate> Placer::FindCheapestNode(
    TabletId tablet_id, const NodeIndexes& kept, GetCost get_cost, GetMinCost get_min_cost,
    const std::vector<uint32_t>* node_indexes) {
  visit_count_ += kVisitsPerChoice;
  size_t saturated_kept_count = 0;
  absl::InlinedVector<uint32_t, 128> peer_indexes;
  for (const uint32_t kept_index : kept) {
    Node& node = nodes_[kept_index];
    node.is_kept = true;
    ++kept_counts_by_location_[node.location_index];
    ++kept_counts_by_host_[node.host_index];
    const bool is_saturated = IsSaturated(node);
    if (is_saturated) ++saturated_kept_count;
    for (const uint32_t peer_index : GetLivePeers(kept_index)) {
      if (nodes_[peer_index].kept_peer_count++ == 0) peer_indexes.push_back(peer_index);
      if (is_saturated) ++nodes_[peer_index].saturated_kept_peer_count;
    }
  }

  std::optional<Candidate> best;
  Cost best_cost(std::numeric_limits<uint64_t>::max(), 0);
  const auto visit_nodes = [&](size_t count, auto get_node_index) {
    visit_count_ += count;
    size_t position = random_.GenerateBelow(count);  // Breaks ties.
    for (size_t step = 0; step < count; ++step) {
      if (++position == count) position = 0;
      const auto node_index = static_cast<uint32_t>(get_node_index(position));
      const Node& node = nodes_[node_index];
      if (node.is_kept) continue;
      const Candidate candidate{node_index,
                                kept_counts_by_location_[node.location_index] +
                                    kHostConflictScore * kept_counts_by_host_[node.host_index],
                                IsSaturated(node)
                                    ? kept.size() - node.kept_peer_count
                                    : saturated_kept_count - node.saturated_kept_peer_count};
      const std::optional<Cost> cost = get_cost(candidate);
      if (cost && *cost < best_cost && !(tablet_id && node.server->inventory.contains(tablet_id))) {
        best = candidate;
        best_cost = *cost;
      }
    }
  };
  // Any other node would be an excess peer of every saturated member.
  if (saturated_kept_count > 0 && !peer_indexes.empty()) {
    visit_nodes(peer_indexes.size(), [&](size_t position) { return peer_indexes[position]; });
  }
  if (best_cost.first >= get_min_cost(saturated_kept_count)) {
    if (node_indexes == nullptr) {
      visit_nodes(nodes_.size(), std::identity());
    } else {
      visit_nodes(node_indexes->size(), [&](size_t position) { return (*node_indexes)[position]; });
    }
  }

  for (const uint32_t kept_index : kept) {
    nodes_[kept_index].is_kept = false;
    kept_counts_by_location_[nodes_[kept_index].location_index] = 0;
    kept_counts_by_host_[nodes_[kept_index].host_index] = 0;
  }
  for (const uint32_t peer_index : peer_indexes) {
    nodes_[peer_index].kept_peer_count = nodes_[peer_index].saturated_kept_peer_count = 0;
  }
  return best;
}

std::vector<uint32_t>& Placer::GetLivePeers(uint32_t node_index) {
  Node& node = nodes_[node_index];
  if (node.live_peers) return *node.live_peers;
  std::vector<uint32_t>& peers = node.live_peers.emplace();
  const ServerLoad& load = catalog_.load().GetServerLoad(node.server->id);
  for (const auto& [peer_id, tablet_count] : load.shared_tablet_counts) {
    const auto peer = node_indexes_.find(peer_id);
    if (peer != node_indexes_.end() &&
        (nodes_[peer->second].accepts_replicas || nodes_[peer->second].server->IsLive())) {
      peers.push_back(peer->second);
    }
  }
  visit_count_ += kVisitsPerLoadedCount * peers.size();
  std::ranges::sort(peers);  // The hash map's order must not break ties.
  return peers;
}

Placer::TableCounts& Placer::GetTableCounts(TableId table_id) {
  const auto [entry, is_new] = tables_.try_emplace(table_id);
  TableCounts& table = entry->second;
  if (is_new) {
    visit_count_ += nodes_.size();
    table.counts.resize(nodes_.size());
    for (const auto& [server_id, counts] : catalog_.load().GetTableLoad(table_id)) {
      const auto node = node_indexes_.find(server_id);
      if (node != node_indexes_.end()) table.counts[node->second] = counts;
    }
    SummarizeCounts(table);
  }
  return table;
}

const std::vector<uint32_t>& Placer::ListUnderloadedNodes(TableCounts& table) {
  if (table.underloaded_nodes) return *table.underloaded_nodes;
  std::vector<uint32_t>& node_indexes = table.underloaded_nodes.emplace();
  const bool is_total = &table == &all_tables_;
  if (!is_total) node_indexes = ListUnderloadedNodes(all_tables_);
  const int32_t limit =
      table.max_replica_count -
      (is_total ? GetTotalTolerance : GetTableTolerance)(table.mean_replica_count);
  std::vector<std::pair<int32_t, uint32_t>> candidates;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (table.counts[index].replica_count < limit && nodes_[index].accepts_replicas &&
        std::cmp_less(nodes_[index].incoming_count, options_.max_moves_per_server) &&
        space_.StaysBelowCeiling(index, 0)) {
      candidates.emplace_back(table.counts[index].replica_count, index);
    }
  }
  std::ranges::sort(candidates);
  visit_count_ += kVisitsPerLoadedCount * candidates.size();
  // A tablet's other members may rule out any one location.
  absl::flat_hash_map<uint32_t, size_t> counts_by_location;
  const size_t max_count = node_indexes.size() + kMaxUnderloadedNodeCount;
  for (const auto& [replica_count, index] : candidates) {
    if (node_indexes.size() == max_count) break;
    if (counts_by_location[nodes_[index].location_index]++ <
        kMaxUnderloadedNodeCount / (kMaxReplicationFactor + 1)) {
      node_indexes.push_back(index);
    }
  }
  return node_indexes;
}

void Placer::SummarizeCounts(TableCounts& table) const {
  if (accepting_node_count_ == 0) return;
  size_t sum = 0;
  table.min_replica_count = std::numeric_limits<int32_t>::max();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    table.max_replica_count = std::max(table.max_replica_count, table.counts[index].replica_count);
    if (!nodes_[index].accepts_replicas) continue;
    sum += table.counts[index].replica_count;
    table.min_replica_count = std::min(table.min_replica_count, table.counts[index].replica_count);
  }
  table.mean_replica_count = static_cast<int32_t>(sum / accepting_node_count_);
}

Placer::NodeIndexes Placer::ListNodes(const Configuration& configuration,
                                      ServerId excluded_id) const {
  NodeIndexes indexes;
  for (const Member& member : configuration.members) {
    const auto node = node_indexes_.find(member.id.server_id);
    if (member.id.server_id != excluded_id && node != node_indexes_.end()) {
      indexes.push_back(node->second);
    }
  }
  return indexes;
}

uint64_t Placer::GetConflictScore(const NodeIndexes& kept, uint32_t node_index) const {
  uint64_t score = 0;
  for (const uint32_t kept_index : kept) {
    if (kept_index == node_index) continue;
    if (nodes_[kept_index].location_index == nodes_[node_index].location_index) ++score;
    if (nodes_[kept_index].host_index == nodes_[node_index].host_index) score += kHostConflictScore;
  }
  return score;
}

bool Placer::IsSaturated(const Node& node) const {
  return options_.max_peer_count != 0 && node.live_peer_count >= options_.max_peer_count;
}

void Placer::AddReplica(TableCounts& table, const NodeIndexes& kept, uint32_t node_index) {
  ++table.counts[node_index].replica_count;
  ++nodes_[node_index].counts.replica_count;
  if (options_.max_peer_count == 0) return;
  const auto add_peer = [&](uint32_t index, uint32_t peer_index) {
    std::vector<uint32_t>& peers = GetLivePeers(index);
    if (nodes_[peer_index].server->IsLive() &&
        std::ranges::find(peers, peer_index) == peers.end()) {
      peers.push_back(peer_index);
      ++nodes_[index].live_peer_count;
    }
  };
  for (const uint32_t kept_index : kept) {
    add_peer(kept_index, node_index);
    add_peer(node_index, kept_index);
  }
}

}  // namespace nyala::master
