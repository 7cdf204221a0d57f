#include "master/replica_load.h"

#include <algorithm>

namespace nyala::master {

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
  const ServerIds final_ids = configuration.ListFinalServers();
  TableLoad& table_load = tables_[table_id];
  for (const Member& member : configuration.members) {
    ServerLoad& load = servers_[member.server_id];
    load.member_count += delta;
    if (delta > 0) {
      load.tablet_ids.insert(load.tablet_ids.end(), tablet_id);
    } else {
      load.tablet_ids.erase(tablet_id);
    }
    if (!member.IsVoter()) load.incoming_count += delta;
    if (std::ranges::find(final_ids, member.server_id) == final_ids.end()) {
      load.outgoing_count += delta;
    } else {
      for (ReplicaCounts* counts : {&load.counts, &table_load[member.server_id]}) {
        counts->replica_count += delta;
        if (member.server_id == final_ids.front()) counts->first_member_count += delta;
      }
      for (const ServerId peer_id : final_ids) {
        if (peer_id == member.server_id) continue;
        if ((load.shared_tablet_counts[peer_id] += delta) == 0) {
          load.shared_tablet_counts.erase(peer_id);
        }
      }
    }
    if (load.member_count == 0) servers_.erase(member.server_id);
  }
}

}  // namespace nyala::master
