#include "unit/master/model/cluster_model.h"

#include <algorithm>
#include <limits>

#include "master/placement/placement.h"
#include "master/placement/replica_balancer.h"
#include "replication/replica_report.h"
#include "space/space_status.h"

namespace nyala::master {

ClusterModel::ClusterModel(MasterOptions master_options) : options(std::move(master_options)) {
  catalog.SetObserver(view);
}

ServerId ClusterModel::AddServer(const std::string& location, const std::string& address) {
  const ServerId server_id(last_heartbeats_.size() + 1);
  proto::HeartbeatRequest& heartbeat = last_heartbeats_[server_id];
  heartbeat.mutable_server()->set_server_id(server_id.value());
  heartbeat.mutable_server()->set_address(
      address.empty() ? absl::StrCat("server", server_id.value(), ":1") : address);
  heartbeat.mutable_boot_history()->add_positions()->set_boot_id(1);
  heartbeat.set_location(location);
  heartbeat.set_is_active(true);
  proto::HeartbeatRequest first = MakeHeartbeat(server_id);
  first.set_is_full_report(true);
  NYALA_CHECK(view.ApplyHeartbeat(first));
  SetServerMode(server_id, proto::SERVER_MODE_NORMAL);
  return server_id;
}

void ClusterModel::AddServers(size_t count, size_t location_count) {
  for (size_t index = 0; index < count; ++index) {
    AddServer(location_count == 0 ? "" : absl::StrCat("zone", index % location_count));
  }
}

void ClusterModel::SetServerMode(ServerId server_id, proto::ServerMode mode) {
  proto::CatalogCommand command;
  proto::ServerRecord& record = *command.mutable_put_server();
  record.set_server_id(server_id.value());
  record.set_address(view.FindServer(server_id)->address);
  record.set_location(view.FindServer(server_id)->location);
  record.set_mode(mode);
  ApplyCommand(std::move(command));
}

void ClusterModel::StopServer(ServerId server_id) {
  stopped_ids_.insert(server_id);
  for (const auto& [tablet_id, added_index] : view.FindServer(server_id)->inventory) {
    if (view.GetLeader(tablet_id).server_id != server_id) continue;
    const auto& members = GetConfiguration(tablet_id).members;
    const auto is_running = [&](const Member& member) {
      return member.can_vote() && !stopped_ids_.contains(member.id.server_id);
    };
    if (std::cmp_greater_equal(std::ranges::count_if(members, is_running),
                               GetMajority(members.size()))) {
      ElectLeader(tablet_id, std::ranges::find_if(members, is_running)->id.server_id);
    }
  }
}

proto::HeartbeatRequest ClusterModel::MakeHeartbeat(ServerId server_id) {
  proto::HeartbeatRequest& heartbeat = last_heartbeats_.at(server_id);
  heartbeat.set_sequence_number(heartbeat.sequence_number() + 1);
  return heartbeat;
}

void ClusterModel::ReportLoads(const std::map<TabletId, TabletLoad>& loads) {
  for (auto& [server_id, heartbeat] : last_heartbeats_) {
    proto::LoadReport& report = *heartbeat.mutable_load();
    report.Clear();
    for (const auto& [tablet_id, added_index] : view.FindServer(server_id)->inventory) {
      if (tablet_bytes.contains(tablet_id)) {
        report.set_data_bytes(report.data_bytes() + tablet_bytes.at(tablet_id));
      }
      if (!loads.contains(tablet_id)) continue;
      const TabletLoad& load = loads.at(tablet_id);
      const bool is_leader = view.GetLeader(tablet_id).server_id == server_id;
      report.set_server_load(report.server_load() +
                             (is_leader ? load.GetLoadOnLeader() : load.replica_load));
      if (!is_leader) continue;
      proto::TabletLoad& output = *report.add_tablets();
      output.set_tablet_id(tablet_id.value());
      output.set_replica_load(load.replica_load);
      output.set_leader_load(load.leader_load);
    }
  }
}

void ClusterModel::MeasureDisk(ServerId server_id, uint64_t capacity_bytes) {
  space::SpaceUsage usage;
  for (const auto& [tablet_id, byte_count] : tablet_bytes) {
    if (view.FindServer(server_id)->inventory.contains(tablet_id)) usage.data_bytes += byte_count;
  }
  NYALA_CHECK(usage.data_bytes <= capacity_bytes, "server ", server_id.value(),
              " exceeds its capacity");
  proto::DiskStatus& disk = *last_heartbeats_.at(server_id).mutable_disk();
  disk = space::ToProto(space::ComputeSpaceStatus({}, usage, capacity_bytes - usage.data_bytes,
                                                  static_cast<space::SpaceLevel>(disk.level())));
}

void ClusterModel::AdvanceTime(Duration duration) {
  for (const auto& [server_id, byte_count] : capacities_) MeasureDisk(server_id, byte_count);
  for (Duration elapsed{}; elapsed < duration; elapsed += options.tick_interval) {
    view.AdvanceTime(options.tick_interval);
    for (const auto& [server_id, heartbeat] : last_heartbeats_) {
      if (!stopped_ids_.contains(server_id)) view.ApplyHeartbeat(MakeHeartbeat(server_id));
    }
  }
}

void ClusterModel::ApplyCommand(proto::CatalogCommand command) {
  command.set_format_version(kCatalogFormatVersion);
  const absl::Status status = catalog.ApplyCommand(command, ++last_timestamp);
  NYALA_CHECK(status.ok(), status.ToString());
}

std::vector<TabletId> ClusterModel::PlaceBatch(TableId table_id) {
  const Table& table = catalog.GetTable(table_id);
  const auto& slot_ids = table.operation->tablet_ids();
  Placer placer(catalog, view, pending, options, random);
  proto::CatalogCommand command;
  auto& placements = *command.mutable_place_tablets();
  placements.set_table_id(table_id.value());
  const TabletLayout layout(table.operation->target());
  int last_range_index = -1;
  const size_t batch_size = options.batch_tablet_count;
  for (int slot = 0; slot < slot_ids.size() && std::cmp_less(placements.slots_size(), batch_size);
       ++slot) {
    if (placer.HasUsedStepBudget()) break;
    if (slot_ids[slot] != 0) continue;
    const int range_index = layout.GetPosition(slot).range_index;
    if (table.IsVisible() && std::exchange(last_range_index, range_index) != range_index) {
      placer.StartAddedRange(table_id);
    }
    placements.add_slots(slot);
    for (const ServerId server_id :
         placer.PlaceTablet(table_id, table.GetReplicationFactor(), slot_ids.size())) {
      placements.add_server_ids(server_id.value());
    }
  }
  ApplyCommand(command);
  std::vector<TabletId> tablet_ids;
  for (const uint32_t slot : placements.slots()) {
    tablet_ids.emplace_back(slot_ids[static_cast<int>(slot)]);
  }
  return tablet_ids;
}

void ClusterModel::AdvanceOperation(TableId table_id) {
  proto::CatalogCommand command;
  command.mutable_advance_operation()->set_table_id(table_id.value());
  command.mutable_advance_operation()->set_stage(catalog.GetTable(table_id).operation->stage());
  command.mutable_advance_operation()->set_max_removal_count(options.batch_tablet_count);
  ApplyCommand(std::move(command));
}

void ClusterModel::FinishOperation(TableId table_id) {
  for (std::vector<TabletId> batch; !(batch = PlaceBatch(table_id)).empty();) {
    for (const TabletId tablet_id : batch) {
      const Configuration& configuration = GetConfiguration(tablet_id);
      for (const Member& member : configuration.members) {
        ReportReplica(member.id.server_id, tablet_id, configuration,
                      Term(&member == configuration.members.data() ? 1 : 0));
      }
    }
  }
  while (catalog.changing_table_ids().contains(table_id)) AdvanceOperation(table_id);
}

TableId ClusterModel::CreateTable(const std::string& name, uint32_t bucket_count, int range_count,
                                  uint32_t replication_factor) {
  const absl::StatusOr<TableId> table_id =
      BeginOperation(MakeCreateRequest(name, bucket_count, range_count, replication_factor));
  NYALA_CHECK(table_id.ok(), table_id.status().ToString());
  FinishOperation(*table_id);
  return *table_id;
}

void ClusterModel::ReserveSplit(TabletId parent_id, int64_t id) {
  proto::CatalogCommand command;
  proto::TableSplits& splits = *command.mutable_reserve_splits();
  splits.set_table_id(catalog.tablets().Find(parent_id)->table_id.value());
  splits.add_splits()->set_parent_tablet_id(parent_id.value());
  splits.mutable_splits(0)->mutable_split()->set_split_key(EncodePrimaryKey(id));
  ApplyCommand(std::move(command));
}

std::array<TabletId, 2> ClusterModel::PublishSplit(TabletId parent_id) {
  SplitRecord record = catalog.reserved_splits().at(parent_id);
  for (const Member& member : GetConfiguration(parent_id).members) {
    record.split.add_voter_ids(member.id.server_id.value());
  }
  proto::CatalogCommand command;
  proto::TableSplits& splits = *command.mutable_publish_splits();
  splits.set_table_id(record.table_id.value());
  splits.add_splits()->set_parent_tablet_id(parent_id.value());
  *splits.mutable_splits(0)->mutable_split() = record.split;
  ApplyCommand(std::move(command));
  return GetChildIds(record.split);
}

void ClusterModel::ReportReplica(ServerId server_id, TabletId tablet_id,
                                 const Configuration& configuration, Term leader_term,
                                 ServerId failed_voter_id) {
  if (stopped_ids_.contains(server_id)) return;
  proto::HeartbeatRequest heartbeat = MakeHeartbeat(server_id);
  if (const Member* member = configuration.FindMember(server_id)) {
    proto::ReplicaStatus status;
    status.set_tablet_id(tablet_id.value());
    status.set_added_index(member->id.added_index);
    status.set_term(leader_term.value());
    status.set_is_leader(static_cast<bool>(leader_term));
    status.set_failed_voter_id(failed_voter_id.value());
    if (tablet_bytes.contains(tablet_id)) status.set_data_bytes(tablet_bytes.at(tablet_id));
    *status.mutable_committed_configuration() = ToProto(configuration);
    replication::ReplicaReportWriter writer;
    writer.AddStatus(status);
    heartbeat.set_replica_report(writer.Finish());
  } else {
    heartbeat.add_deleted_tablet_ids(tablet_id.value());
  }
  NYALA_CHECK(view.ApplyHeartbeat(heartbeat));
}

void ClusterModel::ElectLeader(TabletId tablet_id, ServerId server_id) {
  ReportReplica(server_id, tablet_id, GetConfiguration(tablet_id),
                Term(view.GetLeader(tablet_id).term.value() + 1));
}

void ClusterModel::CommitConfiguration(TabletId tablet_id, Configuration configuration) {
  const Configuration previous = GetConfiguration(tablet_id);
  configuration.index = previous.index + 1;
  proto::CatalogCommand command;
  AppendVarint(*command.mutable_update_configurations(), tablet_id.value());
  ConfigurationEncoder().AppendConfiguration(*command.mutable_update_configurations(),
                                             configuration);
  ApplyCommand(std::move(command));
  pending.erase(tablet_id);

  for (const Member& member : configuration.members) {
    if (previous.FindMember(member.id.server_id) == nullptr) {
      ReportReplica(member.id.server_id, tablet_id, configuration);
    }
  }
  for (const Member& member : previous.members) {
    if (configuration.FindMember(member.id.server_id) == nullptr) {
      ReportReplica(member.id.server_id, tablet_id, configuration);
    }
  }
  if (!view.GetLeader(tablet_id).server_id) {
    ElectLeader(tablet_id, configuration.members.back().id.server_id);
  }
}

void ClusterModel::AddLearner(const Replacement& replacement) {
  Configuration configuration = GetConfiguration(replacement.tablet_id);
  NYALA_CHECK(configuration.index == replacement.expected_configuration_index);
  NYALA_CHECK(configuration.FindMember(replacement.new_server_id) == nullptr);
  configuration.replaced_server_id = replacement.old_server_id;
  configuration.is_repair = replacement.is_repair;
  configuration.members.insert(
      std::ranges::find(configuration.members, replacement.old_server_id,
                        [](const Member& member) { return member.id.server_id; }),
      {{replacement.new_server_id, configuration.index + 1}, Role::kLearner});
  CommitConfiguration(replacement.tablet_id, std::move(configuration));
}

void ClusterModel::CompleteReplacement(const Replacement& replacement) {
  if (!GetConfiguration(replacement.tablet_id).HasPendingChange()) AddLearner(replacement);
  Configuration configuration;
  for (const Member& member : GetConfiguration(replacement.tablet_id).members) {
    if (member.id.server_id != replacement.old_server_id) {
      configuration.members.push_back({member.id});
    }
  }
  CommitConfiguration(replacement.tablet_id, std::move(configuration));
}

template <typename GetCount>
CountRange ClusterModel::GetCountRange(GetCount get_count) const {
  CountRange range{std::numeric_limits<int64_t>::max(), 0};
  for (const auto& [server_id, server] : view.servers()) {
    if (!server.AcceptsReplicas()) continue;
    const auto count = static_cast<int64_t>(get_count(server));
    range = {std::min(range.minimum, count), std::max(range.maximum, count)};
  }
  return range;
}

CountRange ClusterModel::GetReplicaCountRange(TableId table_id) const {
  return GetCountRange([&](const ServerView& server) {
    if (!table_id) return catalog.load().GetServerLoad(server.id).member_count;
    const ReplicaLoad::TableLoad& load = catalog.load().GetTableLoad(table_id);
    return load.contains(server.id) ? load.at(server.id).replica_count : 0;
  });
}

CountRange ClusterModel::GetLeaderCountRange() const {
  return GetCountRange([](const ServerView& server) { return server.leader_count; });
}

CountRange ClusterModel::GetPeerCountRange() const {
  return GetCountRange([&](const ServerView& server) {
    return catalog.load().GetServerLoad(server.id).shared_tablet_counts.size();
  });
}

size_t ClusterModel::CountTabletsWithSharedLocation() const {
  size_t count = 0;
  catalog.tablets().VisitAll([&](TabletId, const Tablet& tablet) {
    std::set<std::string> locations;
    for (const Member& member : tablet.configuration.members) {
      locations.insert(view.FindServer(member.id.server_id)->location);
    }
    if (locations.size() != tablet.configuration.members.size()) ++count;
  });
  return count;
}

std::vector<Replacement> PlanAllRepairs(ClusterModel& model, RepairPlanner& planner) {
  planner.NoteChanges(model.view.TakeChanges());
  std::vector<Replacement> replacements;
  do {
    std::ranges::copy(planner.PlanReplacements(), std::back_inserter(replacements));
  } while (planner.HasBacklog());
  return replacements;
}

size_t BalanceReplicas(ClusterModel& model) {
  ReplicaBalancer balancer(model.catalog, model.view, model.pending, model.ledger, model.options,
                           model.random);
  size_t move_count = 0;
  for (int tick = 0; !balancer.IsIdle(); ++tick) {
    NYALA_CHECK(tick < 100'000, "replica balancing does not settle");
    if (!balancer.HasBacklog()) model.AdvanceTime(model.options.tick_interval);
    for (const Replacement& move : balancer.PlanMoves()) {
      model.CompleteReplacement(move);
      ++move_count;
    }
    balancer.NoteChanges(model.view.TakeChanges());
  }
  return move_count;
}

size_t BalanceLeaders(ClusterModel& model) {
  LeaderBalancer balancer(model.catalog, model.view, model.ledger, model.options, model.random);
  size_t transfer_count = 0;
  for (int tick = 0; !balancer.IsIdle(); ++tick) {
    NYALA_CHECK(tick < 100'000, "leader balancing does not settle");
    if (!balancer.IsInRound()) model.AdvanceTime(model.options.tick_interval);
    for (const LeadershipTransfer& transfer : balancer.PlanTransfers()) {
      model.ElectLeader(transfer.tablet_id, transfer.new_leader_id);
      ++transfer_count;
    }
    balancer.NoteChanges(model.view.TakeChanges());
  }
  return transfer_count;
}

}  // namespace nyala::master
