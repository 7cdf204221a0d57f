#include "master/placement/leader_counts.h"

#include <algorithm>

namespace nyala::master {
namespace {

constexpr size_t kMaxFailedOverCount = 4096;

}  // namespace

void LeaderCounts::NoteChanges(const ClusterChanges& changes) {
  for (const TabletId tablet_id : changes.tablet_ids) worklist_.AddTablet(tablet_id);
  if (changes.first_created_id) worklist_.AddRange(changes.first_created_id);
}

void LeaderCounts::CountChangedTablets(size_t max_count, absl::btree_set<ServerId>& server_ids) {
  worklist_.VisitTablets(max_count, [&](TabletId tablet_id) {
    CountedLeader leader;
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    if (tablet != nullptr && !catalog_.GetTable(tablet->table_id).IsCreatingTablet(tablet_id)) {
      leader = {tablet->table_id, view_.GetLeader(tablet_id).server_id};
    }
    const CountedLeader previous = SetLeader(tablet_id, leader);
    if (previous.server_id == leader.server_id) return;
    if (previous.server_id) server_ids.insert(previous.server_id);
    if (previous.server_id && !previous.is_assumed && tablet != nullptr) {
      servers_[previous.server_id].last_loss_time = view_.running_time();
      if (failed_over_ids_.size() == kMaxFailedOverCount) failed_over_ids_.clear();
      failed_over_ids_.insert(tablet_id);
    }
    if (leader.server_id) server_ids.insert(leader.server_id);
  });
}

void LeaderCounts::AssumeLeader(TabletId tablet_id, TableId table_id, ServerId server_id) {
  SetLeader(tablet_id, {table_id, server_id, /*is_assumed=*/true});
  assumed_ids_.push_back(tablet_id);
  failed_over_ids_.erase(tablet_id);
}

void LeaderCounts::RecountAssumedLeaders() {
  for (const TabletId tablet_id : std::exchange(assumed_ids_, {})) worklist_.AddTablet(tablet_id);
}

ServerId LeaderCounts::GetLeader(TabletId tablet_id) const {
  const CountedLeader* leader = leaders_.Find(tablet_id);
  return leader == nullptr ? ServerId() : leader->server_id;
}

std::pair<int64_t, int64_t> LeaderCounts::GetCounts(TableId table_id, ServerId server_id) const {
  const auto server = servers_.find(server_id);
  if (server == servers_.end()) return {};
  const auto table = server->second.table_counts.find(table_id);
  return {table == server->second.table_counts.end() ? 0 : table->second,
          server->second.total_count};
}

std::optional<Duration> LeaderCounts::GetLastLossTime(ServerId server_id) const {
  const auto server = servers_.find(server_id);
  return server == servers_.end() ? std::nullopt : server->second.last_loss_time;
}

bool LeaderCounts::LeadsAnyTable(ServerId server_id,
                                 absl::FunctionRef<bool(TableId)> predicate) const {
  const auto server = servers_.find(server_id);
  return server != servers_.end() &&
         std::ranges::any_of(server->second.table_counts,
                             [&](const auto& entry) { return predicate(entry.first); });
}

LeaderCounts::CountedLeader LeaderCounts::SetLeader(TabletId tablet_id, CountedLeader leader) {
  CountedLeader previous;
  if (leader.server_id) {
    previous = std::exchange(leaders_.FindOrInsert(tablet_id), leader);
    AddToCounts(leader, 1);
  } else if (const CountedLeader* counted = leaders_.Find(tablet_id)) {
    previous = *counted;
    leaders_.Erase(tablet_id);
  }
  if (previous.server_id) AddToCounts(previous, -1);
  return previous;
}

void LeaderCounts::AddToCounts(CountedLeader leader, int64_t delta) {
  ServerCounts& counts = servers_[leader.server_id];
  if ((counts.table_counts[leader.table_id] += delta) == 0)
    counts.table_counts.erase(leader.table_id);
  counts.total_count += delta;
}

}  // namespace nyala::master
