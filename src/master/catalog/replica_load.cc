#include "master/catalog/replica_load.h"

#include <algorithm>
#include <iterator>

namespace nyala::master {
namespace {

// The threshold differs by server, so that a large drop does not compact all lists in one step.
void RemoveTabletId(ServerId server_id, TabletId tablet_id, ServerLoad& load) {
  load.removed_ids.push_back(tablet_id);
  const size_t max_removed_percent = 20 + server_id.value() % 41;
  if (load.removed_ids.size() * 100 <= load.tablet_ids.size() * max_removed_percent) return;
  std::ranges::sort(load.tablet_ids);
  std::ranges::sort(load.removed_ids);
  std::vector<TabletId> current_ids;
  current_ids.reserve(load.member_count);
  std::ranges::set_difference(load.tablet_ids, load.removed_ids, std::back_inserter(current_ids));
  load.tablet_ids = std::move(current_ids);
  load.removed_ids.clear();
}

}  // namespace

const ServerLoad& ReplicaLoad::GetServerLoad(ServerId server_id) const {
  const auto entry = servers_.find(server_id);
  return entry == servers_.end() ? empty_server_load_ : entry->second;
}

const ReplicaLoad::TableLoad& ReplicaLoad::GetTableLoad(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? empty_table_load_ : entry->second;
}

void ReplicaLoad::CountTablet(TabletId tablet_id, TableId table_id,
                              const Configuration& configuration, int32_t delta) {
  const ServerIds final_ids = ListFinalServers(configuration);
  TableLoad& table_load = tables_[table_id];
  for (const Member& member : configuration.members) {
    ServerLoad& load = servers_[member.id.server_id];
    load.member_count += delta;
    load.replica_hash_sum +=
        static_cast<uint64_t>(delta) * HashReplica(tablet_id, member.id.added_index);
    if (delta > 0) {
      load.tablet_ids.push_back(tablet_id);
    } else {
      RemoveTabletId(member.id.server_id, tablet_id, load);
    }
    if (!member.can_vote()) load.incoming_count += delta;
    if (std::ranges::find(final_ids, member.id.server_id) == final_ids.end()) {
      load.outgoing_count += delta;
    } else {
      for (ReplicaCounts* counts : {&load.counts, &table_load[member.id.server_id]}) {
        counts->replica_count += delta;
        if (member.id.server_id == final_ids.front()) counts->first_member_count += delta;
      }
      for (const ServerId peer_id : final_ids) {
        if (peer_id == member.id.server_id) continue;
        if ((load.shared_tablet_counts[peer_id] += delta) == 0) {
          load.shared_tablet_counts.erase(peer_id);
        }
      }
    }
    if (load.member_count == 0) servers_.erase(member.id.server_id);
  }
}

}  // namespace nyala::master
