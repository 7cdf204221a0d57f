#include "simulation/cluster/damage_scenarios.h"

#include <algorithm>

#include "base/check.h"
#include "master/catalog/configuration.h"
#include "replication/proto_conversion.h"
#include "simulation/cluster/forced_recovery.h"
#include "simulation/cluster/log_damage.h"

namespace nyala::simulation {
namespace {

// The paths of the files in `subdirectory`, with their sizes up to the last nonzero byte.
std::map<std::string, size_t> ListFiles(SimulatedServer& server, const char* subdirectory) {
  std::map<std::string, size_t> files;
  for (const auto& [path, bytes] : server.node.disk().SaveImage().files) {
    if (path.starts_with(absl::StrCat(kStateDirectory, subdirectory)) &&
        !path.ends_with("unfinished")) {
      files[path] = bytes.find_last_not_of('\0') + 1;
    }
  }
  return files;
}

// Whether the other members of some tablet lack a quorum in the latest configuration of both
// servers. During a move, one of the two may be a learner, or vote in only one half.
bool HoldMajorityOfATablet(const SimulatedCluster& cluster, replication::Host& first,
                           replication::Host& second) {
  const auto needs_a_victim = [&](replication::Host& host, TabletId tablet_id) {
    // The rows of a split parent are in its children.
    if (host.FindReplica(tablet_id) == nullptr || cluster.HasSplit(tablet_id)) return false;
    const raft::Configuration latest =
        replication::FromProto(host.SummarizeReplica(tablet_id).configuration()).value();
    return !latest.HasQuorum([&](size_t member_index) {
      const ServerId server_id = latest.members[member_index].id.server_id;
      return server_id != first.GetServerId() && server_id != second.GetServerId();
    });
  };
  return std::ranges::any_of(first.ListTablets(), [&](TabletId tablet_id) {
    return needs_a_victim(first, tablet_id) && needs_a_victim(second, tablet_id);
  });
}

// The IDs of the tablet servers that can never return, without those that only restart.
std::vector<std::string> ListLostIdentities(const SimulatedCluster& cluster) {
  std::vector<std::string> lost_ids;
  for (SimulatedServer* server : cluster.tservers()) {
    const replication::Host* host = server->GetHost();
    for (const ServerId server_id : server->server_ids) {
      if (server->is_lost || (host != nullptr && host->GetServerId() != server_id)) {
        lost_ids.push_back(master::FormatServerId(server_id));
      }
    }
  }
  return lost_ids;
}

int64_t CountQuarantines(const SimulatedCluster& cluster) {
  int64_t count = 0;
  for (SimulatedServer* server : cluster.servers()) {
    count += server->node.metrics().GetMetric("data_directories_discarded_total").value();
  }
  return count;
}

}  // namespace

absl::Status DamageScenarios::RunRandomScenario() {
  constexpr std::array kScenarios = {
      &DamageScenarios::FlipBitInEveryLog, &DamageScenarios::RemoveExtentFile,
      &DamageScenarios::DestroyLogRecords, &DamageScenarios::QuarantineTabletMajority,
      &DamageScenarios::LoseMasterMajority};
  return (this->*context_.random().ChooseElement(kScenarios))();
}

absl::Status DamageScenarios::FlipBitInEveryLog() {
  for (SimulatedServer* server : cluster_.servers()) {
    if (server->is_lost) continue;
    server->node.Crash(CrashKind::kKill);
    const auto files = ListFiles(*server, "/log/0");  // Not the archived annotations.
    const auto& [path, size] = context_.random().ChooseElement(files);
    const uint64_t bit_index = context_.random().GenerateBelow(8 * size);
    context_.logger().LogInfo("flipping bit %d of %s on %s", bit_index, path, server->node.name());
    server->node.disk().FlipBit(path, bit_index);
  }
  context_.CountEvent("bit_flips_in_every_log");
  return RestartWithoutQuarantine();
}

absl::Status DamageScenarios::RemoveExtentFile() {
  SimulatedServer& server = *ChooseServers(cluster_.tservers(), 1).front();
  const auto files = ListFiles(server, "/extents/");
  if (files.empty()) return absl::OkStatus();
  server.node.Crash(CrashKind::kKill);
  server.has_lost_data = true;
  const std::string& path = context_.random().ChooseElement(files).first;
  context_.logger().LogInfo("removing %s from %s", path, server.node.name());
  DiskImage image = server.node.disk().SaveImage();
  image.files.erase(path);
  server.node.disk().RestoreImage(image);
  context_.CountEvent("removed_extent_files");
  return RestartWithoutQuarantine();
}

// A start continues the log in a new file, with a summary of the earlier ones.
absl::Status DamageScenarios::DestroyLogRecords() {
  SimulatedServer& server = *ChooseServers(cluster_.tservers(), 1).front();
  server.node.Crash(CrashKind::kKill);
  const LogFileSizes earlier_files = ListUsedLogFiles(server.node.disk());
  NYALA_RETURN_IF_ERROR(context_.RunFor(2s));
  server.node.Crash(CrashKind::kKill);
  server.has_lost_data = true;
  for (uint64_t count = context_.random().GenerateInRange(1, 4); count > 0; --count) {
    context_.logger().LogInfo(
        "destroying %s on %s",
        OverwriteRandomRange(server.node.disk(), earlier_files, context_.random()),
        server.node.name());
  }
  context_.CountEvent("logs_with_destroyed_records");
  return RestartWithoutQuarantine();
}

// While one server is down, two others acknowledge writes. Then one of those loses random records.
absl::Status DamageScenarios::QuarantineTabletMajority() {
  if (cluster_.scenario().replication_factor != 3) return absl::OkStatus();
  std::vector<SimulatedServer*> victims = ChooseServers(cluster_.tservers(), 3);
  SimulatedServer& lagging = *victims.back();
  victims.pop_back();
  context_.logger().LogInfo("quarantining %s and %s while %s lags", victims[0]->node.name(),
                            victims[1]->node.name(), lagging.node.name());
  ++lagging.restart_block_count;
  lagging.node.Crash(CrashKind::kKill);
  NYALA_RETURN_IF_ERROR(workloads_.WriteEverything(*workloads_.clients().front().session));

  const bool has_shared_tablet =
      HoldMajorityOfATablet(cluster_, *victims[0]->GetHost(), *victims[1]->GetHost());
  std::vector<std::string> addresses;
  cluster_.AddLostWitnesses(victims);
  for (SimulatedServer* server : victims) {
    addresses.push_back(server->address);
    server->has_lost_data = true;
    server->node.Crash(CrashKind::kKill);
  }
  OverwriteRandomRange(victims[0]->node.disk(), ListUsedLogFiles(victims[0]->node.disk()),
                       context_.random());
  QuarantineManually(victims[0]->node.disk(), context_.random());
  DestroyLastSummary(victims[1]->node.disk(), context_.random());
  --lagging.restart_block_count;
  if (!has_shared_tablet) return absl::OkStatus();

  NYALA_RETURN_IF_ERROR(CheckQuarantineIsKept(victims));
  NYALA_RETURN_IF_ERROR(
      RecoverTablets(context_, cluster_, fault_injector_, workloads_.GetFirstCore(), addresses));
  context_.CountEvent("recoveries_from_quarantine");
  return CheckQuarantineIsKept(victims);
}

absl::Status DamageScenarios::LoseMasterMajority() {
  const size_t master_count = cluster_.masters().size();
  const size_t victim_count = context_.random().GenerateInRange(master_count / 2 + 1, master_count);
  NYALA_RETURN_IF_ERROR(context_.RunFor(5s));
  // No repair replaces this server, so the operator must name it.
  const std::vector<SimulatedServer*> wiped_servers =
      ChooseServers(cluster_.tservers(), context_.random().GenerateBelow(2));
  cluster_.AddLostWitnesses(wiped_servers);
  std::vector<SimulatedServer*> copy_holders = cluster_.masters();
  for (SimulatedServer* server : ChooseServers(cluster_.masters(), victim_count)) {
    server->node.Crash(CrashKind::kKill);
    DestroyLastSummary(server->node.disk(), context_.random());
    if (copy_holders.size() > 1 && context_.random().GenerateBool()) {
      server->node.disk().Wipe();
      std::erase(copy_holders, server);
    }
  }
  context_.logger().LogInfo("rebuilding the master group after damage to %d masters", victim_count);
  for (SimulatedServer* server : cluster_.masters()) server->has_lost_data = true;
  const bool is_power_lost = context_.random().GenerateBool();
  for (SimulatedServer* server : is_power_lost ? cluster_.tservers() : wiped_servers) {
    server->node.Crash(CrashKind::kPowerLoss);
  }
  for (SimulatedServer* server : wiped_servers) {
    server->has_lost_data = true;
    server->node.disk().Wipe();
  }
  NYALA_RETURN_IF_ERROR(context_.RunFor(5s));
  NYALA_RETURN_IF_ERROR(RebuildMasterGroup());
  NYALA_RETURN_IF_ERROR(CheckQuarantineIsKept(copy_holders));

  // Only the operator removes these directories.
  for (SimulatedServer* server : copy_holders) {
    replication::Quarantine& quarantine = server->GetHost()->GetQuarantine();
    for (const auto& directory : std::vector(quarantine.GetDirectories())) {
      quarantine.RemoveDirectory(directory.name());
    }
  }
  context_.CountEvent("rebuilt_master_groups");
  return context_.RunFor(5s);
}

absl::Status DamageScenarios::RebuildMasterGroup() {
  client::ClientCore& core = workloads_.GetFirstCore();
  bool has_injected_fault = false;
  const auto recover_masters = [&] {
    absl::Status fault_status;
    const auto recovery = context_.WaitForResult<absl::StatusOr<MasterRecoveryResult>>(
        "RecoverMasters", [&](auto on_done) {
          core.RecoverMasters(ListLostIdentities(cluster_), /*is_dry_run=*/false, 2min, on_done);
          // A tablet server restarts during the survey or the bans, so the operator repeats them.
          if (!context_.random().GenerateBool()) return;
          has_injected_fault = true;
          fault_status = context_.RunFor(context_.random().GenerateDuration(100us, 100ms));
          ChooseServers(cluster_.tservers(), 1).front()->node.Crash(CrashKind::kPowerLoss);
        });
    NYALA_RETURN_IF_ERROR(fault_status);
    return recovery.status();
  };
  if (absl::Status status = recover_masters(); !status.ok()) {
    if (!has_injected_fault) return status;
    NYALA_RETURN_IF_ERROR(context_.RunFor(1s));
    NYALA_RETURN_IF_ERROR(context_.PollUntilOk(recover_masters, 1s, 2min));
  }
  for (const std::string& address : cluster_.GetMasterAddresses()) {
    const auto add_master = [&]() -> absl::Status {
      const auto is_added = context_.WaitForResult<absl::StatusOr<bool>>(
          "ChangeMasters",
          [&](auto on_done) { core.ChangeMasters(MasterChange::kAdd, address, 10s, on_done); });
      NYALA_RETURN_IF_ERROR(is_added.status());
      return *is_added ? absl::OkStatus()
                       : absl::UnavailableError(address + " is not a member yet");
    };
    NYALA_RETURN_IF_ERROR(context_.PollUntilOk(add_master, 500ms, 3min));
  }
  return absl::OkStatus();
}

absl::Status DamageScenarios::RestartWithoutQuarantine() {
  const int64_t earlier_count = CountQuarantines(cluster_);
  NYALA_RETURN_IF_ERROR(
      context_.PollUntilOk([this] { return cluster_.CheckFullyReplicated(); }, 500ms, 3min));
  if (CountQuarantines(cluster_) == earlier_count) return absl::OkStatus();
  return absl::InternalError("limited damage has quarantined a whole server");
}

absl::Status DamageScenarios::CheckQuarantineIsKept(const std::vector<SimulatedServer*>& servers) {
  const master::MasterOptions& options = cluster_.scenario().master;
  NYALA_RETURN_IF_ERROR(context_.RunFor(options.repair_delay + 2 * options.liveness_timeout + 15s));
  for (SimulatedServer* server : servers) {
    if (server->GetHost() == nullptr || !server->GetHost()->HasQuarantinedData()) {
      return absl::InternalError(server->node.name() + " has removed what may be a last copy");
    }
  }
  return absl::OkStatus();
}

std::vector<SimulatedServer*> DamageScenarios::ChooseServers(
    std::vector<SimulatedServer*> candidates, size_t count) {
  std::erase_if(candidates, [](const SimulatedServer* server) { return server->is_lost; });
  std::vector<SimulatedServer*> servers;
  while (servers.size() < count) {
    std::erase(candidates, servers.emplace_back(context_.random().ChooseElement(candidates)));
  }
  return servers;
}

}  // namespace nyala::simulation
