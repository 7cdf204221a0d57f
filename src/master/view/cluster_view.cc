#include "master/view/cluster_view.h"

#include <algorithm>
#include <iterator>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "base/host_name.h"
#include "master/view/space_ledger.h"
#include "replication/replica_report.h"

namespace nyala::master {
namespace {

uint64_t SumReplicaHashes(const ServerView& server) {
  uint64_t sum = 0;
  for (const auto& [tablet_id, added_index] : server.inventory) {
    sum += HashReplica(tablet_id, added_index);
  }
  return sum;
}

}  // namespace

const char* DescribeServerState(ServerState state) {
  switch (state) {
    case ServerState::kUnknown:
      return "unknown";
    case ServerState::kLive:
      return "live";
    case ServerState::kSilent:
      return "silent";
    case ServerState::kDead:
      return "dead";
    case ServerState::kLost:
      return "lost";
  }
  return "";
}

void ClusterView::AdvanceTime(Duration elapsed) {
  running_time_ += std::min(elapsed, 2 * options_.tick_interval);
  for (auto& [server_id, server] : servers_) UpdateState(server);
  absl::erase_if(tablet_loads_,
                 [&](const auto& entry) { return entry.second.expiry_time <= running_time_; });
  has_link_failures_ = false;
  for (auto& [server_id, server] : servers_) {
    UpdateLinkFailures(server);
    has_link_failures_ |= !server.link_failures.empty();
  }
}

void ClusterView::UpdateLinkFailures(ServerView& server) {
  auto previous_links = std::exchange(server.link_failures, {});
  for (const uint64_t id : server.info.unreachable_peer_ids()) {
    const ServerId peer_id(id);
    if (!server.IsLive() || !IsServerLive(peer_id)) continue;
    const auto previous = previous_links.extract(peer_id);
    LinkFailure link = previous ? previous.mapped() : LinkFailure{running_time_};
    link.is_past_repair_delay = running_time_ - link.start_time >= options_.repair_delay;
    if (!previous || link.is_past_repair_delay != previous.mapped().is_past_repair_delay) {
      RecordServerChange(server.id);
    }
    server.link_failures.emplace(peer_id, link);
  }
  if (!previous_links.empty()) RecordServerChange(server.id);
}

void ClusterView::UpdateCorruptTablets(ServerView& server) {
  absl::btree_set<TabletId> tablet_ids;
  for (const uint64_t tablet_id : server.info.corrupt_tablet_ids()) tablet_ids.emplace(tablet_id);
  std::ranges::set_symmetric_difference(tablet_ids, server.corrupt_tablet_ids,
                                        std::back_inserter(changes_.tablet_ids));
  server.corrupt_tablet_ids = std::move(tablet_ids);
}

bool ClusterView::ApplyHeartbeat(const proto::HeartbeatRequest& request) {
  ServerView& server = FindOrAddServer(ServerId(request.server().server_id()));
  const BootId boot_id(request.boot_history().positions().rbegin()->boot_id());
  const bool is_same_boot = boot_id == server.boot_id;
  if (is_same_boot && request.sequence_number() <= server.sequence_number) return false;
  UpdateAddress(server, request);
  UpdateCorruptTablets(server);
  server.heartbeat_time = running_time_;
  server.degradation = request.degradation();
  if (request.has_disk()) UpdateDisk(server, request.disk());
  UpdateLoads(server, request.load());

  if (!is_same_boot) server.report_state = ReportState::kMissing;
  if (request.is_full_report()) {
    ClearInventory(server);
    server.report_state = ReportState::kUnfinished;
  }
  if (server.report_state == ReportState::kUnfinished && !request.is_full_report_unfinished()) {
    server.report_state = ReportState::kComplete;
  }
  server.boot_id = boot_id;
  server.sequence_number = request.sequence_number();
  server.is_active = request.is_active();
  if (server.is_active) server.silence_start_time = running_time_;
  UpdateState(server);
  if (server.report_state == ReportState::kMissing) return false;

  for (const uint64_t tablet_id : request.deleted_tablet_ids()) {
    ClearLeader(server, TabletId(tablet_id));
    server.inventory.erase(TabletId(tablet_id));
    server.unlisted_ids.erase(TabletId(tablet_id));
  }
  return ApplyReport(server, request.replica_report());
}

// A lookup in the catalog costs several cache misses. New followers without a configuration are
// most of a large report, and need none: one later check covers them all.
bool ClusterView::ApplyReport(ServerView& server, std::string_view report) {
  constexpr size_t kMinLargeReportSize = 64;
  constexpr size_t kPrefetchDistance = 8;
  replication::ReplicaReportReader reader(report);
  const std::vector<TabletId>& tablet_ids = reader.tablet_ids();
  const bool is_large = tablet_ids.size() >= kMinLargeReportSize;
  for (const TabletId id : tablet_ids)
    max_reported_tablet_id_ = std::max(max_reported_tablet_id_, id);
  bool has_unchecked_replica = false;
  for (size_t index = kPrefetchDistance; const auto* status = reader.ReadStatus(); ++index) {
    if (is_large && !status->is_leader() && status->committed_configuration().index() == 0 &&
        server.inventory.try_emplace(TabletId(status->tablet_id()), status->added_index()).second) {
      has_unchecked_replica = true;
      continue;
    }
    if (index < tablet_ids.size()) {
      catalog_.tablets().Prefetch(tablet_ids[index]);
      leaders_.Prefetch(tablet_ids[index]);
    }
    ApplyReplicaStatus(server, *status);
  }
  if (has_unchecked_replica) {
    server.needs_inventory_check = true;
    changes_.inventory_server_ids.insert(server.id);
  }
  return reader.ok();
}

void ClusterView::AddToDirectory(ServerView& server) {
  directory_.erase(server.directory_counter);
  server.directory_counter = ++directory_counter_;
  directory_[server.directory_counter] = {server.id, server.has_moved};
}

void ClusterView::UpdateAddress(ServerView& server, const proto::HeartbeatRequest& request) {
  const std::string& address = request.server().address();
  if (server.directory_counter == 0 || server.address != address) {
    server.has_moved |= !server.address.empty() && server.address != address;
    AddToDirectory(server);
    server.address = address;
    server.host = GetHostName(address);
    RecordServerChange(server.id);
  }
  if (server.location != request.location()) {
    server.location = request.location();
    RecordServerChange(server.id);
  }
  server.info = request.info();
  server.memory_limit_bytes = request.memory_limit_bytes();
  server.wall_time_ms = request.wall_time_ms();
  address_holders_[address] = server.id;
}

void ClusterView::UpdateDisk(ServerView& server, const proto::DiskStatus& disk) {
  if (!server.disk || MayAffectBalance(*server.disk, disk)) changes_.has_space_changed = true;
  const auto previous_level = server.disk ? server.disk->level() : proto::DiskStatus::NORMAL;
  server.disk = disk;
  if (disk.level() == previous_level) return;
  changes_.server_ids.insert(server.id);
  ++server_version_;
}

void ClusterView::UpdateLoads(ServerView& server, const proto::LoadReport& report) {
  // A new leader lists the tablet after its next window of 1 s, which ends with a heartbeat.
  const Duration lifetime = 1s + 2 * GetHeartbeatInterval();
  server.load = static_cast<int64_t>(std::min<uint64_t>(report.server_load(), kMaxLoad));
  server.data_bytes = report.data_bytes();
  absl::btree_set<TabletId> inflated_ids;
  for (const uint64_t tablet_id : report.inflated_tablet_ids()) inflated_ids.emplace(tablet_id);
  changes_.has_space_changed |= !std::ranges::includes(inflated_ids, server.inflated_tablet_ids);
  server.inflated_tablet_ids = std::move(inflated_ids);
  server.unlisted_load = TabletLoad::FromProto(report.unlisted());
  for (const proto::TabletLoad& message : report.tablets()) {
    TabletLoad& load = tablet_loads_[TabletId(message.tablet_id())] =
        TabletLoad::FromProto(message);
    load.expiry_time = running_time_ + lifetime;
  }
}

TabletLoad ClusterView::GetTabletLoad(TabletId tablet_id) const {
  const auto entry = tablet_loads_.find(tablet_id);
  return entry == tablet_loads_.end() ? TabletLoad() : entry->second;
}

void ClusterView::SetDataBytes(TabletId tablet_id, TabletLeader& leader, uint64_t byte_count) {
  if (byte_count >= options_.split_bytes) {
    large_tablet_ids_.insert(tablet_id);
  } else if (leader.data_bytes >= options_.split_bytes) {
    large_tablet_ids_.erase(tablet_id);
  }
  leader.data_bytes = byte_count;
}

void ClusterView::CountPendingChange(TabletId tablet_id, const Configuration& configuration) {
  const Member* learner = configuration.FindLearner();
  if (learner == nullptr) return;
  const CountedChange change{configuration.replaced_server_id, learner->id.server_id,
                             GetLeader(tablet_id).data_bytes};
  counted_changes_[tablet_id] = change;
  FindOrAddServer(change.target_id).incoming_bytes += change.byte_count;
  if (change.source_id) FindOrAddServer(change.source_id).outgoing_bytes += change.byte_count;
}

void ClusterView::UncountPendingChange(TabletId tablet_id) {
  const auto entry = counted_changes_.extract(tablet_id);
  if (!entry) return;
  const CountedChange& change = entry.mapped();
  const auto subtract_bytes = [&](ServerId server_id, uint64_t ServerView::*field) {
    const auto server = server_index_.find(server_id);
    if (server == server_index_.end()) return;
    server->second->*field -= std::min(server->second->*field, change.byte_count);
  };
  subtract_bytes(change.target_id, &ServerView::incoming_bytes);
  subtract_bytes(change.source_id, &ServerView::outgoing_bytes);
}

ServerState ClusterView::ComputeState(const ServerView& server) const {
  const auto holder = address_holders_.find(server.address);
  if ((holder != address_holders_.end() && holder->second != server.id) ||
      catalog_.lost_server_ids().contains(server.id)) {
    return ServerState::kLost;
  }
  const Duration silence = running_time_ - server.silence_start_time;
  if (silence < GetLivenessTimeout()) {
    if (server.is_active && server.report_state == ReportState::kComplete &&
        !unreachable_ids_.contains(server.id))
      return ServerState::kLive;
    return server.state == ServerState::kUnknown ? ServerState::kUnknown : ServerState::kSilent;
  }
  return silence < options_.heartbeat_interval + options_.repair_delay ? ServerState::kSilent
                                                                       : ServerState::kDead;
}

void ClusterView::UpdateState(ServerView& server) {
  const ServerState state = ComputeState(server);
  server.leadership_backoff.SetHealthy(
      state == ServerState::kLive && server.degradation.reason() == proto::Degradation::NONE,
      running_time_, options_.leader_balance_delay);
  if (state == server.state) return;
  if (std::exchange(server.state, state) == ServerState::kUnknown) --unknown_server_count_;
  server.state_start_time = running_time_;
  RecordServerChange(server.id);
  changes_.inventory_server_ids.insert(server.id);
}

void ClusterView::ApplyReplicaStatus(ServerView& server, const proto::ReplicaStatus& status) {
  const TabletId tablet_id(status.tablet_id());
  const auto [entry, is_new] = server.inventory.try_emplace(tablet_id, status.added_index());
  const Tablet* tablet = catalog_.tablets().Find(tablet_id);
  if (is_new || entry->second != status.added_index()) {
    entry->second = status.added_index();
    if (!IsListedReplica(server.id, tablet_id, status.added_index())) {
      server.unlisted_ids.insert(tablet_id);
      changes_.inventory_server_ids.insert(server.id);
    }
  }
  if (tablet == nullptr && catalog_.IsTabletRetired(tablet_id)) return;

  if (!status.is_leader()) {
    ClearLeader(server, tablet_id);
  } else if (TabletLeader& leader = leaders_.FindOrInsert(tablet_id);
             Term(status.term()) >= leader.term) {
    leader.term = Term(status.term());
    SetDataBytes(tablet_id, leader, status.data_bytes());
    SetLeader(tablet_id, leader, server.id);
    SetFailedVoter(tablet_id, ServerId(status.failed_voter_id()));
  }

  const proto::Configuration& reported = status.committed_configuration();
  if (reported.index() <= (tablet == nullptr ? 0 : tablet->configuration.index) ||
      reported.members_size() > int{kMaxReplicationFactor} + 1) {
    return;
  }
  const auto newer = newer_configurations_.find(tablet_id);
  if (newer != newer_configurations_.end() && reported.index() <= newer->second.index) return;
  absl::StatusOr<Configuration> configuration = replication::FromProto(reported);
  if (!configuration.ok()) return;
  if (newer_configurations_.insert_or_assign(tablet_id, *std::move(configuration)).second) {
    newer_configuration_ids_.insert(tablet_id);
  }
  changes_.has_newer_configuration = true;
}

void ClusterView::ClearInventory(ServerView& server) {
  for (const auto& [tablet_id, added_index] : server.inventory) ClearLeader(server, tablet_id);
  server.inventory.clear();
  server.unlisted_ids.clear();
}

void ClusterView::ClearLeader(ServerView& server, TabletId tablet_id) {
  if (server.leader_count != 0 && GetLeader(tablet_id).server_id == server.id) {
    SetLeader(tablet_id, leaders_.FindOrInsert(tablet_id), {});
  }
}

void ClusterView::SetLeader(TabletId tablet_id, TabletLeader& leader, ServerId server_id) {
  if (leader.server_id == server_id) return;
  if (leader.server_id) --server_index_.at(leader.server_id)->leader_count;
  if (server_id) ++server_index_.at(server_id)->leader_count;
  leader.server_id = server_id;
  changes_.tablet_ids.push_back(tablet_id);
}

void ClusterView::SetFailedVoter(TabletId tablet_id, ServerId server_id) {
  if (FindFailedVoter(tablet_id) == server_id) return;
  if (server_id) {
    failed_voter_ids_[tablet_id] = server_id;
  } else {
    failed_voter_ids_.erase(tablet_id);
  }
  changes_.tablet_ids.push_back(tablet_id);
}

void ClusterView::ForgetTablet(TabletId tablet_id) {
  failed_voter_ids_.erase(tablet_id);
  if (TabletLeader* leader = leaders_.Find(tablet_id)) {
    if (leader->server_id) --server_index_.at(leader->server_id)->leader_count;
    SetDataBytes(tablet_id, *leader, 0);
    leaders_.Erase(tablet_id);
  }
  EraseNewerConfiguration(tablet_id);
}

void ClusterView::EraseNewerConfiguration(TabletId tablet_id) {
  if (newer_configurations_.erase(tablet_id) != 0) newer_configuration_ids_.erase(tablet_id);
}

ServerView& ClusterView::FindOrAddServer(ServerId server_id) {
  ServerView*& server = server_index_[server_id];
  if (server == nullptr) {
    server = &servers_[server_id];
    server->id = server_id;
    ++unknown_server_count_;
    server->state_start_time = server->silence_start_time = running_time_;
    RecordServerChange(server_id);
  }
  return *server;
}

void ClusterView::RecordServerChange(ServerId server_id) {
  changes_.has_server_changed = true;
  changes_.server_ids.insert(server_id);
  ++server_version_;
}

bool ClusterView::IsListedReplica(ServerId server_id, TabletId tablet_id,
                                  LogIndex added_index) const {
  const Tablet* tablet = catalog_.tablets().Find(tablet_id);
  const Member* member = tablet == nullptr ? nullptr : tablet->configuration.FindMember(server_id);
  return member != nullptr && member->id.added_index == added_index;
}

void ClusterView::UpdateUnlistedReplicas(ServerId server_id) {
  ServerView& server = *server_index_.at(server_id);
  if (std::exchange(server.needs_inventory_check, false) &&
      SumReplicaHashes(server) != catalog_.load().GetServerLoad(server_id).replica_hash_sum) {
    for (const auto& [tablet_id, added_index] : server.inventory) {
      if (!IsListedReplica(server_id, tablet_id, added_index))
        server.unlisted_ids.insert(tablet_id);
    }
  }
  for (auto next = server.unlisted_ids.begin();
       next != server.unlisted_ids.end() &&
       IsListedReplica(server_id, *next, server.inventory.at(*next));) {
    next = server.unlisted_ids.erase(next);
  }
}

void ClusterView::RemoveServer(ServerId server_id) {
  ServerView& server = FindOrAddServer(server_id);
  ClearInventory(server);
  if (server.state == ServerState::kUnknown) --unknown_server_count_;
  directory_.erase(server.directory_counter);
  server_index_.erase(server_id);
  servers_.erase(server_id);
}

const ServerView* ClusterView::FindServer(ServerId server_id) const {
  const auto entry = server_index_.find(server_id);
  return entry == server_index_.end() ? nullptr : entry->second;
}

std::string ClusterView::GetRoutingAddress(ServerId server_id) const {
  const ServerView* server = FindServer(server_id);
  if (server == nullptr || (is_relocated_ && server->directory_counter == 0)) return "";
  return server->address;
}

bool ClusterView::HasHeardAllServers() const {
  return std::ranges::all_of(catalog_.servers(), [&](const auto& entry) {
    const ServerView* server = FindServer(entry.first);
    return server != nullptr && server->directory_counter != 0 &&
           server->address == entry.second.address();
  });
}

bool ClusterView::HasLiveServer() const {
  return std::ranges::any_of(servers(), [](const auto& entry) { return entry.second.IsLive(); });
}

const ServerView* ClusterView::FindServerByAddress(const std::string& address) const {
  for (const auto& [server_id, server] : servers_) {
    if (server.address == address && ComputeState(server) != ServerState::kLost) return &server;
  }
  return nullptr;
}

bool ClusterView::IsServerLive(ServerId server_id) const {
  const ServerView* server = FindServer(server_id);
  return server != nullptr && server->IsLive();
}

bool ClusterView::IsServerListed(const ServerView& server) const {
  return server.state != ServerState::kLost ||
         catalog_.load().GetServerLoad(server.id).member_count != 0;
}

size_t ClusterView::CountServersAcceptingReplicas() const {
  return std::ranges::count_if(servers_,
                               [](const auto& entry) { return entry.second.AcceptsReplicas(); });
}

size_t ClusterView::CountServersThatMayLead() const {
  return std::ranges::count_if(servers_, [](const auto& entry) { return entry.second.MayLead(); });
}

bool ClusterView::HasSeveralHosts() const {
  const std::string* first_host = nullptr;
  for (const auto& [server_id, server] : servers_) {
    if (server.address.empty() || !IsServerListed(server)) continue;
    // A server that was never live, such as one at an unreachable address, adds no host.
    if (!server.IsLive() && !catalog_.servers().contains(server_id)) continue;
    if (first_host == nullptr) first_host = &server.host;
    if (server.host != *first_host) return true;
  }
  return false;
}

size_t ClusterView::CountHostsAcceptingReplicas(ServerId excluded_id) const {
  const bool has_several_hosts = HasSeveralHosts();
  absl::flat_hash_set<std::string_view> hosts;
  return std::ranges::count_if(servers_, [&](const auto& entry) {
    const ServerView& server = entry.second;
    return server.AcceptsReplicas() && server.id != excluded_id &&
           (!has_several_hosts || server.host.empty() || hosts.insert(server.host).second);
  });
}

std::string ClusterView::DescribeAcceptingServers(ServerId excluded_id) const {
  size_t accepting_count = 0;
  size_t low_count = 0;
  for (const auto& [server_id, server] : servers_) {
    if (server_id == excluded_id || !server.IsInService()) continue;
    ++(server.IsLowOnSpace() ? low_count : accepting_count);
  }
  std::string text = absl::StrCat("only ", accepting_count, excluded_id ? " other" : "",
                                  " live tablet servers accept replicas");
  const size_t host_count = CountHostsAcceptingReplicas(excluded_id);
  if (host_count < accepting_count) {
    absl::StrAppend(&text, ", on ", host_count, " hosts, and servers on one host share no tablet");
  }
  const char* advice =
      excluded_id ? "start another tablet server first" : "start more tablet servers";
  if (low_count == 0) return absl::StrCat(text, "; ", advice);
  return absl::StrCat(text, ", and ", low_count, " are low on disk space; free disk space, or ",
                      advice);
}

TabletLeader ClusterView::GetLeader(TabletId tablet_id) const {
  const TabletLeader* leader = leaders_.Find(tablet_id);
  return leader == nullptr ? TabletLeader() : *leader;
}

ServerId ClusterView::FindLiveLeader(TabletId tablet_id) const {
  const ServerId server_id = GetLeader(tablet_id).server_id;
  return IsServerLive(server_id) ? server_id : ServerId();
}

ServerId ClusterView::FindFailedVoter(TabletId tablet_id) const {
  const auto entry = failed_voter_ids_.find(tablet_id);
  return entry == failed_voter_ids_.end() ? ServerId() : entry->second;
}

const LinkFailure* ClusterView::FindLinkFailure(TabletId tablet_id, ServerId server_id) const {
  const ServerView* leader = has_link_failures_ ? FindServer(FindLiveLeader(tablet_id)) : nullptr;
  if (leader == nullptr) return nullptr;
  const auto link = leader->link_failures.find(server_id);
  return link == leader->link_failures.end() ? nullptr : &link->second;
}

bool ClusterView::IsTabletStable(TabletId tablet_id, const Configuration& configuration) const {
  return !configuration.HasPendingChange() && FindLiveLeader(tablet_id) &&
         !newer_configurations_.contains(tablet_id) &&
         std::ranges::all_of(configuration.members, [&](const Member& member) {
           return IsServerLive(member.id.server_id);
         });
}

bool ClusterView::IsTabletInflated(TabletId tablet_id) const {
  const auto& members = catalog_.tablets().Find(tablet_id)->configuration.members;
  return std::ranges::any_of(members, [&](const Member& member) {
    const ServerView* server = FindServer(member.id.server_id);
    return server != nullptr && server->inflated_tablet_ids.contains(tablet_id);
  });
}

void ClusterView::OnTabletChanged(TabletId tablet_id, const Configuration& old_configuration,
                                  const Configuration* new_configuration) {
  for (const Member& member : old_configuration.members) {
    const Member* new_member =
        new_configuration == nullptr ? nullptr : new_configuration->FindMember(member.id.server_id);
    if (new_member == nullptr || new_member->id.added_index != member.id.added_index) {
      changes_.inventory_server_ids.insert(member.id.server_id);
      const auto server = server_index_.find(member.id.server_id);
      if (server != server_index_.end() && server->second->inventory.contains(tablet_id)) {
        server->second->unlisted_ids.insert(tablet_id);
      }
    }
  }
  changes_.tablet_ids.push_back(tablet_id);
  changes_.has_placement_changed = true;
  UncountPendingChange(tablet_id);
  if (new_configuration == nullptr) {
    ForgetTablet(tablet_id);
    return;
  }
  // A member that was never heard from must still be able to count as silent.
  for (const Member& member : new_configuration->members) FindOrAddServer(member.id.server_id);
  CountPendingChange(tablet_id, *new_configuration);
  const auto newer = newer_configurations_.find(tablet_id);
  if (newer != newer_configurations_.end() && newer->second.index <= new_configuration->index) {
    EraseNewerConfiguration(tablet_id);
  }
}

void ClusterView::OnServerRecordChanged(ServerId server_id) {
  RecordServerChange(server_id);
  const auto record = catalog_.servers().find(server_id);
  if (record == catalog_.servers().end()) {
    RemoveServer(server_id);
    return;
  }
  ServerView& server = FindOrAddServer(server_id);
  server.mode = record->second.mode();
  const bool has_moved = record->second.has_moved() || (server.directory_counter != 0 &&
                                                        server.address != record->second.address());
  if (has_moved && !std::exchange(server.has_moved, true) && server.directory_counter != 0) {
    AddToDirectory(server);
  }
  if (server.directory_counter == 0) {
    server.address = record->second.address();
    server.host = GetHostName(server.address);
    server.location = record->second.location();
  }
}

void ClusterView::OnTabletsCreated(TabletId first_id) {
  changes_.first_created_id =
      changes_.first_created_id ? std::min(changes_.first_created_id, first_id) : first_id;
  changes_.has_placement_changed = true;
}

void ClusterView::OnSplitsForgotten() {
  for (const auto& [server_id, server] : servers_) {
    if (!server.unlisted_ids.empty()) changes_.inventory_server_ids.insert(server_id);
  }
}

void ClusterView::OnCatalogRestored() {
  for (auto& [server_id, server] : servers_) server.needs_inventory_check = true;
  for (const auto& [server_id, record] : catalog_.servers()) OnServerRecordChanged(server_id);
  while (!counted_changes_.empty()) UncountPendingChange(counted_changes_.begin()->first);
  catalog_.tablets().VisitAll([&](TabletId tablet_id, const Tablet& tablet) {
    CountPendingChange(tablet_id, tablet.configuration);
    for (const Member& member : tablet.configuration.members) FindOrAddServer(member.id.server_id);
  });

  std::vector<TabletId> dropped_ids;
  leaders_.VisitAll([&](TabletId tablet_id, const TabletLeader&) {
    if (catalog_.IsTabletRetired(tablet_id)) dropped_ids.push_back(tablet_id);
  });
  for (const TabletId tablet_id : dropped_ids) ForgetTablet(tablet_id);
  absl::erase_if(newer_configurations_, [&](const auto& entry) {
    const Tablet* tablet = catalog_.tablets().Find(entry.first);
    return tablet == nullptr ? catalog_.IsTabletRetired(entry.first)
                             : entry.second.index <= tablet->configuration.index;
  });
  absl::erase_if(newer_configuration_ids_,
                 [&](TabletId tablet_id) { return !newer_configurations_.contains(tablet_id); });
}

}  // namespace nyala::master
