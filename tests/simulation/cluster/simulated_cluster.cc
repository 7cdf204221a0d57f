#include "simulation/cluster/simulated_cluster.h"

#include <algorithm>
#include <map>
#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "master/master.h"
#include "tserver/tablet.h"
#include "tserver/tablet_server.h"
#include "tserver/write/logged_rows.h"

namespace nyala::simulation {
namespace {

constexpr Duration kSupervisionInterval = 50ms;
constexpr Duration kOperatorDelay = 30s;
// Above what overlapping `clock_jump` faults cause, and below the error of `boot_with_wrong_clock`.
constexpr Duration kMaxTimestampLead = 2h;

using HostMap = std::map<ServerId, replication::Host*>;

std::string FormatConfiguration(const proto::Configuration& configuration) {
  std::string text = absl::StrCat(configuration.index());
  for (const proto::Member& member : configuration.members()) {
    absl::StrAppendFormat(&text, " %016x@%d:%s", member.server_id(), member.added_index(),
                          proto::Member::Role_Name(member.role()));
  }
  return text;
}

bool HasSurvivingMajorities(const proto::Configuration& configuration, const HostMap& survivors) {
  int old_margin = 0;
  int new_margin = 0;
  for (const proto::Member& member : configuration.members()) {
    const int vote = survivors.contains(ServerId(member.server_id())) ? 1 : -1;
    const proto::Member::Role role = member.role();
    if (role == proto::Member::VOTER || role == proto::Member::OUTGOING) old_margin += vote;
    if (member.server_id() != configuration.replaced_server_id()) new_margin += vote;
  }
  return old_margin > 0 && new_margin > 0;
}

absl::Status CheckVoters(TabletId tablet_id, const proto::Configuration& configuration,
                         const HostMap& active_hosts, size_t expected_voter_count) {
  const auto make_error = [&](const std::string& problem) {
    return absl::UnavailableError(absl::StrCat("tablet ", tablet_id.value(), " in configuration ",
                                               configuration.index(), " has ", problem));
  };
  bool has_leader = false;
  for (const proto::Member& member : configuration.members()) {
    if (member.role() != proto::Member::VOTER) return make_error("a pending change");
    const auto host = active_hosts.find(ServerId(member.server_id()));
    const replication::Replica* replica =
        host == active_hosts.end() ? nullptr : host->second->FindReplica(tablet_id);
    if (replica == nullptr || replica->GetStatus().added_index() != member.added_index()) {
      return make_error(
          absl::StrCat("no active replica on server ", absl::Hex(member.server_id())));
    }
    has_leader = has_leader || replica->IsReadyLeader();
  }
  if (std::cmp_not_equal(configuration.members_size(), expected_voter_count)) {
    return make_error(absl::StrCat(configuration.members_size(), " voters"));
  }
  return has_leader ? absl::OkStatus() : make_error("no leader");
}

// Nothing proves that such a directory is superseded, so only an operator removes it.
bool IsInRetainedQuarantine(const SimulatedServer& server, const std::string& path) {
  const replication::Quarantine& quarantine = server.GetHost()->GetQuarantine();
  return quarantine.IsLoaded() &&
         std::ranges::any_of(quarantine.GetDirectories(), [&](const auto& directory) {
           return (directory.cluster_id() == 0 ||
                   server.recovered_ids.contains(ServerId(directory.server_id()))) &&
                  absl::StrContains(path, directory.name());
         });
}

struct NamedServers {
  std::vector<ServerId> lost_ids;  // Of lost machines.
  bool has_intact_server = false;  // One whose machine is not lost, and runs no successor.
  bool has_master = false;
  bool has_tserver = false;
};

// Classifies the server IDs in `message`.
NamedServers FindNamedServers(const std::string& message,
                              const std::vector<SimulatedServer*>& servers) {
  NamedServers named;
  for (const SimulatedServer* server : servers) {
    for (const ServerId id : server->server_ids) {
      if (!absl::StrContains(message, absl::StrFormat("%016x", id.value()))) continue;
      named.has_master |= server->is_master;
      named.has_tserver |= !server->is_master;
      if (server->is_lost) {
        named.lost_ids.push_back(id);
      } else if (server->GetHost() == nullptr || server->GetHost()->GetServerId() == id) {
        named.has_intact_server = true;
      }
    }
  }
  return named;
}

void RestartWithLostWitnesses(SimulatedServer& server, std::vector<ServerId> lost_ids) {
  server.lost_witness_ids = std::move(lost_ids);
  server.node.Crash(CrashKind::kKill);
}

}  // namespace

class SimulatedCluster::RaftObserver final : public replication::HostObserver {
 public:
  RaftObserver(SimulatedCluster& cluster, SimulatedServer& server)
      : cluster_(cluster),
        server_(server),
        process_name_(absl::StrCat(server.node.name(), "@", cluster.context_.now() / 1ms)) {}

  void OnLeaderElected(ServerId /*server_id*/, TabletId tablet_id, Term term) override {
    cluster_.context_.logger().LogDebug("%s leads tablet %d in term %d", process_name_,
                                        tablet_id.value(), term.value());
    cluster_.context_.ReportFailure(
        cluster_.raft_checker_.RecordLeader(process_name_, tablet_id, term));
  }

  void OnEntryApplied(ServerId /*server_id*/, TabletId tablet_id, LogIndex index,
                      const raft::Entry& entry) override {
    cluster_.context_.logger().LogDebug("%s applies entry %d of tablet %d: type %d, timestamp %d",
                                        process_name_, index, tablet_id.value(),
                                        static_cast<int>(entry.type), entry.timestamp);
    if (entry.type == raft::EntryType::kCommand) cluster_.used_tablet_ids_.insert(tablet_id);
    cluster_.context_.ReportFailure(cluster_.raft_checker_.RecordAppliedEntry(
        process_name_, tablet_id, index, entry.term, entry.timestamp, entry.payload.view()));
    const Duration true_time = SimulatedClock::kInitialWallTime + cluster_.context_.now();
    if (const Duration lead = Duration(entry.timestamp) - true_time; lead > kMaxTimestampLead) {
      cluster_.context_.ReportFailure(
          absl::InternalError(absl::StrCat("entry ", index, " of tablet ", tablet_id.value(),
                                           " is ", lead / 1h, " h in the future")));
    }
    // During a start, the replica is not yet part of a host.
    if (server_.last_host != nullptr) {
      cluster_.context_.ReportFailure(cluster_.durability_checker_.RecordAppliedEntry(
          *server_.last_host, tablet_id, index, entry));
    }
    if (tablet_id != kCatalogTabletId) {
      cluster_.context_.ReportFailure(CheckKeyOwnership(tablet_id, entry));
    }
    if (entry.type == raft::EntryType::kConfiguration && cluster_.joint_callback_) {
      ByteReader reader(entry.payload.view());
      const raft::Configuration configuration = raft::DecodeConfiguration(reader);
      if (configuration.IsJoint()) {
        std::exchange(cluster_.joint_callback_, nullptr)(server_.node.name(), configuration);
      }
    }
  }

  void OnMessageReceived(ServerId sender_id, const replication::MessageHeader& header,
                         const raft::Message& message) override {
    cluster_.context_.ReportFailure(
        cluster_.durability_checker_.RecordMessage(*server_.last_host, sender_id, header, message));
    if (cluster_.message_callback_ && cluster_.message_callback_(sender_id, message)) {
      cluster_.message_callback_ = nullptr;
    }
  }

 private:
  absl::Status CheckKeyOwnership(TabletId tablet_id, const raft::Entry& entry) {
    using Kind = tserver::TabletCommand::Kind;
    KeyOwnershipChecker& checker = cluster_.ownership_checker_;
    if (entry.type == raft::EntryType::kConfiguration)
      return checker.RecordChange(tablet_id, entry.timestamp);
    if (entry.type != raft::EntryType::kCommand) return absl::OkStatus();
    NYALA_ASSIGN_OR_RETURN(const auto command,
                           tserver::TabletCommand::Decode(entry.payload.view()));
    if (command.kind == Kind::kReleaseRows) return absl::OkStatus();
    if (command.kind == Kind::kSplit) {
      const proto::TabletSplit split = tserver::DecodeSplit(command.body, entry.timestamp)->message;
      const auto [left_id, right_id] = tserver::ListChildIds(split);
      cluster_.used_tablet_ids_.insert({left_id, right_id});
      return checker.RecordSplit(tablet_id, entry.timestamp,
                                 {split.split_key(), left_id, right_id});
    }
    absl::Status status = checker.RecordChange(tablet_id, entry.timestamp);
    // During a start, the schema of the rows is not available.
    if (command.kind != Kind::kWrite || server_.last_host == nullptr) return status;
    const auto& tablet = dynamic_cast<tserver::Tablet&>(
        server_.last_host->FindReplica(tablet_id)->GetStateMachine());
    const auto record_row = [&](std::string_view key, std::optional<std::string_view> /*value*/) {
      status.Update(checker.RecordWrite(tablet_id, entry.timestamp, key));
    };
    NYALA_RETURN_IF_ERROR(tserver::VisitLoggedRows(tablet.schema(), command, record_row).status());
    return status;
  }

  SimulatedCluster& cluster_;
  SimulatedServer& server_;
  std::string process_name_;
};

SimulatedCluster::SimulatedCluster(SimulationContext& context, const Scenario& scenario)
    : context_(context), scenario_(scenario) {
  context.world().network().options() = scenario.network;
  for (size_t index = 0; index < scenario.master_count; ++index) {
    AddServer(absl::StrCat("master", index), /*is_master=*/true);
  }
  for (size_t index = 0; index < scenario.tserver_count; ++index) {
    AddServer(absl::StrCat("tserver", index), /*is_master=*/false);
  }
  SuperviseProcesses();
}

SimulatedCluster::~SimulatedCluster() {
  for (SimulatedServer* server : servers_) server->node.Crash(CrashKind::kKill);
}

std::vector<std::string> SimulatedCluster::GetMasterAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(masters_.size());
  for (const SimulatedServer* server : masters_) addresses.push_back(server->address);
  return addresses;
}

absl::Status SimulatedCluster::CheckFullyReplicated() const {
  HostMap active_hosts;
  std::map<TabletId, proto::Configuration> configurations;
  for (const SimulatedServer* server : servers_) {
    replication::Host* host = server->GetHost();
    if (host == nullptr || !host->IsActive()) {
      if (server->is_lost) continue;
      return absl::UnavailableError(absl::StrCat(server->node.name(), " is not active"));
    }
    active_hosts.emplace(host->GetServerId(), host);
    for (const TabletId tablet_id : host->ListTablets()) {
      if (ownership_checker_.HasSplit(tablet_id)) continue;
      const proto::ReplicaStatus status = host->FindReplica(tablet_id)->GetStatus();
      proto::Configuration& configuration = configurations[tablet_id];
      if (status.committed_configuration().index() >= configuration.index()) {
        configuration = status.committed_configuration();
      }
    }
  }
  for (const auto& [tablet_id, configuration] : configurations) {
    NYALA_RETURN_IF_ERROR(CheckVoters(
        tablet_id, configuration, active_hosts,
        tablet_id == kCatalogTabletId ? scenario_.master_count : scenario_.replication_factor));
  }
  for (const auto& [server_id, host] : active_hosts) {
    for (const TabletId tablet_id : host->ListTablets()) {
      if (ownership_checker_.HasSplit(tablet_id)) continue;
      const auto& members = configurations.at(tablet_id).members();
      if (std::ranges::count(members, server_id.value(), &proto::Member::server_id) == 0) {
        return absl::UnavailableError(absl::StrCat("server ", absl::Hex(server_id.value()),
                                                   " keeps an excluded replica of tablet ",
                                                   tablet_id.value()));
      }
    }
  }
  return absl::OkStatus();
}

SimulatedCluster::IndexMap SimulatedCluster::GetAppliedIndexes() const {
  IndexMap indexes;
  for (const SimulatedServer* server : servers_) {
    replication::Host* host = server->GetHost();
    if (host == nullptr) continue;
    for (const TabletId tablet_id : host->ListTablets()) {
      if (ownership_checker_.HasSplit(tablet_id)) continue;
      LogIndex& index = indexes[tablet_id];
      index = std::max(index, host->FindReplica(tablet_id)->GetAppliedEntry().index);
    }
  }
  return indexes;
}

absl::Status SimulatedCluster::CheckApplied(const IndexMap& indexes) const {
  for (const SimulatedServer* server : servers_) {
    replication::Host* host = server->GetHost();
    for (const auto& [tablet_id, index] : indexes) {
      const replication::Replica* replica = host ? host->FindReplica(tablet_id) : nullptr;
      if (replica != nullptr && replica->GetAppliedEntry().index < index) {
        return absl::UnavailableError(absl::StrCat(server->node.name(), " lacks entry ", index,
                                                   " of tablet ", tablet_id.value()));
      }
    }
  }
  return CheckFullyReplicated();
}

void SimulatedCluster::AddLostWitnesses(const std::vector<SimulatedServer*>& victims) {
  for (const SimulatedServer* server : servers_) {
    if (!server->is_lost && std::ranges::count(victims, server) == 0) continue;
    std::ranges::copy(server->server_ids, std::back_inserter(lost_witness_ids_));
  }
}

bool SimulatedCluster::CanLoseServer(const SimulatedServer& victim) const {
  HostMap survivors;
  for (const SimulatedServer* server : servers_) {
    if (server == &victim || server->is_lost || server->is_master != victim.is_master) continue;
    if (server->GetHost() == nullptr) return false;
    survivors.emplace(server->GetHost()->GetServerId(), server->GetHost());
  }
  for (const auto& [server_id, host] : survivors) {
    for (const TabletId tablet_id : host->ListTablets()) {
      const proto::ReplicaStatus status = host->FindReplica(tablet_id)->GetStatus();
      if (!HasSurvivingMajorities(status.committed_configuration(), survivors)) return false;
    }
  }
  return true;
}

absl::Status SimulatedCluster::CheckEmpty() const {
  const bool has_forced_recovery = std::ranges::any_of(
      tservers_, [](const SimulatedServer* server) { return !server->recovered_ids.empty(); });
  for (const SimulatedServer* server : servers_) {
    replication::Host* host = server->GetHost();
    if (host == nullptr) continue;
    const auto make_error = [&](const std::string& garbage) {
      return absl::UnavailableError(absl::StrCat(server->node.name(), " keeps ", garbage));
    };
    for (const TabletId tablet_id : host->ListTablets()) {
      if (tablet_id == kCatalogTabletId) continue;
      return make_error(absl::StrCat("a replica of the dropped tablet ", tablet_id.value()));
    }
    const replication::HostOptions& options =
        server->is_master ? scenario_.master.host : scenario_.tserver.host;
    uint64_t log_bytes = 0;
    for (const auto& [path, bytes] : server->node.disk().SaveImage().files) {
      if (IsInRetainedQuarantine(*server, path)) continue;
      if (has_forced_recovery && absl::StrContains(path, "/retained-")) continue;
      if (!absl::StartsWith(path, absl::StrCat(kStateDirectory, "/log/"))) {
        return make_error(absl::StrCat("the file ", path));
      }
      log_bytes += bytes.size();
    }
    // The host raises a limit that is below a multiple of its checkpoints' size. Beside the log
    // proper, there are files that wait to be recycled.
    if (log_bytes > 2 * std::max(options.max_log_bytes, 512 * kKiB) + 8 * options.log_file_bytes) {
      return make_error(absl::StrCat(log_bytes, " bytes of log files"));
    }
  }
  return absl::OkStatus();
}

void SimulatedCluster::LogState() const {
  for (const SimulatedServer* server : servers_) {
    Logger& logger = server->node.runtime().logger;
    replication::Host* host = server->GetHost();
    if (host == nullptr) continue;
    logger.LogInfo("state: server %016x, active %d", host->GetServerId().value(), host->IsActive());
    if (!host->IsActive()) logger.LogInfo("state: %s", host->DescribeInactivity());
    for (const TabletId tablet_id : host->ListTablets()) {
      const replication::Replica& replica = *host->FindReplica(tablet_id);
      const proto::ReplicaStatus status = replica.GetStatus();
      logger.LogInfo("state: tablet %d, term %d, leader %016x, configuration %s", tablet_id.value(),
                     status.term(), replica.GetLeaderId().value(),
                     FormatConfiguration(status.committed_configuration()));
    }
    for (const auto& [path, bytes] : server->node.disk().SaveImage().files) {
      logger.LogDebug("state: file %s of %d bytes", path, bytes.size());
    }
  }
}

void SimulatedCluster::AddServer(const std::string& name, bool is_master) {
  SimulatedNode& node = context_.world().AddNode(name);
  node.executor().SetMaxWorkDelay(scenario_.max_work_delay);
  node.SetCapacity(scenario_.server_capacity);
  if (scenario_.page_cache_bytes) node.disk().EnablePageCache(*scenario_.page_cache_bytes);
  node.Crash(CrashKind::kKill);
  SimulatedServer& server = *owned_servers_.emplace_back(
      std::make_unique<SimulatedServer>(SimulatedServer{node, is_master, name + ":7050"}));
  const size_t location_index = tservers_.size() % scenario_.location_count;
  node.SetProgram([this, &server, location_index] {
    server.last_host = nullptr;
    server.may_see_disk_error = server.active_disk_fault_count > 0;
    const absl::Status status = StartProcess(server, location_index);
    if (!status.ok()) server.node.runtime().process.Terminate(status);
  });
  servers_.push_back(&server);
  (is_master ? masters_ : tservers_).push_back(&server);
}

absl::Status SimulatedCluster::StartProcess(SimulatedServer& server, size_t location_index) {
  RaftObserver& observer = server.node.Own(std::make_unique<RaftObserver>(*this, server));
  const auto start = [&]<typename Role>(auto options) -> absl::Status {
    options.listen_address = options.host.advertised_address = server.address;
    options.master_addresses = GetMasterAddresses();
    options.host.data_directory = kDataDirectory;
    options.host.lost_witness_ids = lost_witness_ids_;
    std::ranges::copy(std::exchange(server.lost_witness_ids, {}),
                      std::back_inserter(options.host.lost_witness_ids));
    options.host.observer = &observer;
    NYALA_ASSIGN_OR_RETURN(auto role, Role::Start(server.node.runtime(), std::move(options)));
    server.last_host = &server.node.Own(std::move(role)).GetHost();
    server.server_ids.insert(server.last_host->GetServerId());
    context_.logger().LogInfo("%s started as server %016x", server.node.name(),
                              server.last_host->GetServerId().value());
    CheckDurability(server);
    return absl::OkStatus();
  };
  if (server.is_master) return start.operator()<master::Master>(scenario_.master);
  tserver::TabletServerOptions options = scenario_.tserver;
  if (scenario_.location_count > 1) options.location = absl::StrCat("rack", location_index);
  return start.operator()<tserver::TabletServer>(std::move(options));
}

// A start needs three of four witnesses. If one has lost its data and the machine of another is
// gone, the operator of docs/witnesses.md names that machine in --lost-witnesses. The same goes for
// a start that has lost two witnesses, and for any after ExpectLostWitnessQuorum().
void SimulatedCluster::AssistBlockedStart(SimulatedServer& server) {
  const replication::Host* host = server.GetHost();
  if (host == nullptr || host->IsActive()) return server.blocked_start_time.reset();
  if (!server.blocked_start_time) server.blocked_start_time = context_.now();
  if (context_.now() - *server.blocked_start_time < kOperatorDelay) return;
  server.blocked_start_time.reset();
  const std::string inactivity = host->DescribeInactivity();
  // The loss of a single server never needs an operator.
  const auto has_lost_id = [](const SimulatedServer* other) {
    return other->is_lost || other->server_ids.size() > 1;
  };
  if (std::ranges::count_if(servers_, has_lost_id) < 2) return;
  const bool awaits_peers = absl::StartsWith(inactivity, "too few witnesses vouch");
  if (!awaits_peers && !absl::StartsWith(inactivity, "waiting for more of its witnesses")) return;
  NamedServers named = FindNamedServers(inactivity, servers_);
  // Otherwise the two that answer may be a pair, which confirms alone.
  const bool lacks_pair =
      server.is_master ? named.has_master || masters_.size() == 1 : named.has_tserver;
  // Another silent witness has a successor. It is not named once the masters have removed it.
  Metrics& metrics = server.node.metrics();
  const bool lacks_two_of_four = metrics.GetMetric("witnesses").value() == 4 &&
                                 metrics.GetMetric("silent_witnesses").value() >= 2 &&
                                 named.lost_ids.size() == 1 && !named.has_intact_server &&
                                 lacks_pair;
  const size_t min_lost_count =
      lacks_two_of_four || awaits_peers || may_lack_witness_quorum_ ? 1 : 2;
  if (named.lost_ids.size() < min_lost_count) return;
  context_.CountEvent("assisted_starts");
  RestartWithLostWitnesses(server, std::move(named.lost_ids));
}

// After ExpectLostWitnessQuorum(), the operator also follows the finding `missing_witnesses` of a
// server that is active, if none of the witnesses that it names can return.
void SimulatedCluster::AssistActiveServer(SimulatedServer& server) {
  replication::Host* host = server.GetHost();
  if (!may_lack_witness_quorum_ || host == nullptr || !host->IsActive() ||
      server.node.metrics().GetMetric("silent_witnesses").value() < 2) {
    return server.witness_silence_time.reset();
  }
  if (!server.witness_silence_time) server.witness_silence_time = context_.now();
  if (context_.now() - *server.witness_silence_time < kOperatorDelay) return;
  server.witness_silence_time.reset();
  NamedServers named = FindNamedServers(host->GetServerInfo().missing_witnesses(), servers_);
  if (named.lost_ids.empty() || named.has_intact_server) return;
  context_.CountEvent("assisted_active_servers");
  RestartWithLostWitnesses(server, std::move(named.lost_ids));
}

void SimulatedCluster::SuperviseProcesses() {
  for (SimulatedServer* server : servers_) {
    SimulatedNode& node = server->node;
    if (node.is_running()) {
      CheckDataIsIntact(*server);
      const int64_t copy_count = node.metrics().GetMetric("copies_installed_total").value() +
                                 node.metrics().GetMetric("child_replicas_created_total").value();
      if (std::exchange(server->checked_copy_count, copy_count) != copy_count) {
        CheckDurability(*server);
      }
      AssistBlockedStart(*server);
      AssistActiveServer(*server);
      continue;
    }
    if (!node.termination_reason().ok() && !server->may_see_disk_error) {
      context_.ReportFailure(absl::StrCat(
          node.name(), " terminated without a disk fault: ", node.termination_reason().ToString()));
    }
    // A start that fails takes time too. Otherwise a crash loop would queue unbounded disk work.
    const bool is_idle = node.clock().GetSimulationTime() <= context_.now();
    if (is_idle && server->restart_block_count == 0 && !server->is_lost) node.Start();
  }
  context_.world().events().ScheduleAfter(context_.random().AddJitter(kSupervisionInterval),
                                          [this] { SuperviseProcesses(); });
}

void SimulatedCluster::CheckDurability(SimulatedServer& server) {
  if (server.has_lost_data) {
    return durability_checker_.RecordRollback(server.last_host->GetServerId());
  }
  if (const absl::Status status = durability_checker_.CheckServer(*server.last_host);
      !status.ok()) {
    context_.ReportFailure(absl::StrCat(server.node.name(), ", ", status.message()));
  }
}

// Repair would hide that a crash or a disk error has damaged synced data.
void SimulatedCluster::CheckDataIsIntact(SimulatedServer& server) {
  if (server.has_lost_data) return;
  const replication::Host& host = *server.GetHost();
  if (!server.durable_server_id && host.GetBootHistory().positions().rbegin()->offset() != 0) {
    server.durable_server_id = host.GetServerId();
  }
  if ((server.durable_server_id && server.durable_server_id != host.GetServerId()) ||
      server.node.metrics().GetMetric("corrupt_replicas_total").value() != 0) {
    context_.ReportFailure(server.node.name() + " found its data damaged, but no fault damaged it");
  }
}

}  // namespace nyala::simulation
