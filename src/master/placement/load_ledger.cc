#include "master/placement/load_ledger.h"

namespace nyala::master {

void LoadLedger::Recompute(const PendingReplacements& pending, const MasterOptions& options) {
  load_ = ServerBalance(options.min_excess_load);
  bytes_ = ServerBalance(options.min_excess_bytes);
  const size_t server_count = view_.CountServersAcceptingReplicas();
  load_.SetServerCount(server_count);
  bytes_.SetServerCount(server_count);
  for (const auto& [server_id, server] : view_.servers()) {
    if (!server.IsLive()) continue;
    AddUnlistedLoad(server);
    if (server.data_bytes == 0 && server.incoming_bytes == 0) continue;
    bytes_.AddAmount(server_id, static_cast<int64_t>(server.data_bytes + server.incoming_bytes -
                                                     server.outgoing_bytes));
  }

  busy_tablet_ids_.clear();
  for (const auto& [tablet_id, load] : view_.tablet_loads()) {
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    if (tablet == nullptr) continue;
    const Configuration& configuration = tablet->configuration;
    const ServerId leader_id = view_.GetLeader(tablet_id).server_id;
    for (const Member& member : configuration.members) {
      const ServerId server_id = member.id.server_id;
      if (server_id == configuration.replaced_server_id) continue;
      const bool is_incoming = member.role == Role::kLearner || member.role == Role::kIncoming;
      const bool will_lead =
          server_id == leader_id || (is_incoming && leader_id == configuration.replaced_server_id);
      load_.AddAmount(server_id, will_lead ? load.GetLoadOnLeader() : load.replica_load);
      busy_tablet_ids_[server_id].push_back(tablet_id);
    }
  }
  for (const auto& [tablet_id, replacement] : pending) {
    const Tablet* tablet = catalog_.tablets().Find(tablet_id);
    if (tablet != nullptr &&
        tablet->configuration.index == replacement.expected_configuration_index) {
      CountMove(replacement);
    }
  }
}

// The followers of those tablets are unknown, so each peer gets its share of all tablets.
void LoadLedger::AddUnlistedLoad(const ServerView& server) {
  load_.AddAmount(server.id, server.unlisted_load.GetLoadOnLeader());
  const ServerLoad& replicas = catalog_.load().GetServerLoad(server.id);
  if (server.unlisted_load.replica_load == 0 || replicas.member_count == 0) return;
  for (const auto& [peer_id, tablet_count] : replicas.shared_tablet_counts) {
    load_.AddAmount(peer_id,
                    server.unlisted_load.replica_load * tablet_count / replicas.member_count);
  }
}

const std::vector<TabletId>& LoadLedger::ListBusyTablets(ServerId server_id) const {
  static const std::vector<TabletId> kEmpty;
  const auto entry = busy_tablet_ids_.find(server_id);
  return entry == busy_tablet_ids_.end() ? kEmpty : entry->second;
}

int64_t LoadLedger::GetReplicaLoad(TabletId tablet_id, ServerId server_id) const {
  const TabletLoad load = view_.GetTabletLoad(tablet_id);
  return view_.GetLeader(tablet_id).server_id == server_id ? load.GetLoadOnLeader()
                                                           : load.replica_load;
}

bool LoadLedger::PermitsMove(TabletId tablet_id, ServerId source_id, ServerId target_id) {
  if (load_.IsHarmless(source_id, target_id, GetReplicaLoad(tablet_id, source_id)) &&
      bytes_.IsHarmless(source_id, target_id, GetReplicaBytes(tablet_id))) {
    return true;
  }
  refused_ids_.insert(source_id);
  return false;
}

bool LoadLedger::PermitsTransfer(TabletId tablet_id, ServerId source_id, ServerId target_id) {
  if (load_.IsHarmless(source_id, target_id, view_.GetTabletLoad(tablet_id).leader_load))
    return true;
  refused_ids_.insert(source_id);
  return false;
}

void LoadLedger::CountMove(const Replacement& move) {
  if (!move.old_server_id) return;
  load_.MoveAmount(move.old_server_id, move.new_server_id,
                   GetReplicaLoad(move.tablet_id, move.old_server_id));
  bytes_.MoveAmount(move.old_server_id, move.new_server_id, GetReplicaBytes(move.tablet_id));
}

void LoadLedger::CountTransfer(TabletId tablet_id, ServerId source_id, ServerId target_id) {
  load_.MoveAmount(source_id, target_id, view_.GetTabletLoad(tablet_id).leader_load);
}

}  // namespace nyala::master
