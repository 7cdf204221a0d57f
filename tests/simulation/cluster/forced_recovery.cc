#include "simulation/cluster/forced_recovery.h"

#include "absl/strings/match.h"
#include "base/check.h"

namespace nyala::simulation {
namespace {

using RecoveryResult = absl::StatusOr<std::vector<TabletRecoveryResult>>;

// The masters forget a lost server once its replicas are replaced, and then refuse its address.
absl::Status RunRecovery(SimulationContext& context, client::ClientCore& core,
                         std::vector<std::string>& lost_addresses, bool is_dry_run,
                         bool accepts_loss = false) {
  if (lost_addresses.empty()) return absl::OkStatus();
  const auto result = context.WaitForResult<RecoveryResult>("RecoverTablets", [&](auto on_done) {
    core.RecoverTablets(lost_addresses, is_dry_run, 10s, on_done, accepts_loss);
  });
  if (absl::IsNotFound(result.status())) {
    std::erase_if(lost_addresses, [&](const std::string& address) {
      return absl::StrContains(result.status().message(), address);
    });
  }
  NYALA_RETURN_IF_ERROR(result.status());
  for (const TabletRecoveryResult& tablet : *result) {
    // Some of the injected read errors never end.
    if (!accepts_loss && absl::StrContains(tablet.refusal, "--accept-loss")) {
      return RunRecovery(context, core, lost_addresses, is_dry_run, /*accepts_loss=*/true);
    }
    if (is_dry_run || !tablet.refusal.empty()) {
      return absl::UnavailableError(
          absl::StrCat("tablet ", tablet.tablet_id, " is not recovered: ", tablet.refusal));
    }
  }
  return absl::OkStatus();
}

// The manual says to wait for that, since a recovery skips the quarantined data of a dead server.
absl::Status CheckRunningServersAreLive(SimulationContext& context, const SimulatedCluster& cluster,
                                        client::ClientCore& core,
                                        const std::vector<std::string>& addresses) {
  for (const SimulatedServer* server : cluster.tservers()) {
    if (server->restart_block_count != 0 || std::ranges::count(addresses, server->address) == 0) {
      continue;
    }
    const auto status = context.WaitForResult<absl::StatusOr<ClusterStatus>>(
        "GetClusterStatus", [&](auto on_done) { core.GetClusterStatus(10s, on_done); });
    NYALA_RETURN_IF_ERROR(status.status());
    if (std::ranges::none_of(status->tservers, [&](const TabletServerStatus& listed) {
          return listed.address == server->address && listed.is_live;
        })) {
      return absl::UnavailableError(server->address + " is not live");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RecoverTablets(SimulationContext& context, const SimulatedCluster& cluster,
                            FaultInjector& fault_injector, client::ClientCore& core,
                            std::vector<std::string> lost_addresses) {
  for (SimulatedServer* server : cluster.tservers()) {
    if (std::ranges::count(lost_addresses, server->address) != 0) {
      server->recovered_ids = server->server_ids;
    }
  }
  const auto check_servers = [&] {
    return CheckRunningServersAreLive(context, cluster, core, lost_addresses);
  };
  // Faults interrupt the first attempts, which the operator repeats.
  for (uint64_t count = context.random().GenerateBelow(4); count > 0; --count) {
    NYALA_RETURN_IF_ERROR(context.PollUntilOk(check_servers, 100ms, 3min));
    core.RecoverTablets(lost_addresses, /*is_dry_run=*/false, 2s, [](const RecoveryResult&) {});
    NYALA_RETURN_IF_ERROR(context.RunFor(context.random().GenerateDuration(100us, 100ms)));
    NYALA_RETURN_IF_ERROR(fault_injector.InjectBriefFault(
        {"kill", "power_loss", "shared_power_loss", "crash_at_file_operation", "pause", "partition",
         "connection_reset"}));
  }
  return context.PollUntilOk(
      [&] {
        NYALA_RETURN_IF_ERROR(check_servers());
        NYALA_RETURN_IF_ERROR(RunRecovery(context, core, lost_addresses, /*is_dry_run=*/false));
        NYALA_RETURN_IF_ERROR(context.RunFor(cluster.scenario().master.liveness_timeout + 2s));
        return RunRecovery(context, core, lost_addresses, /*is_dry_run=*/true);
      },
      1s, 3min);
}

absl::Status LoseMajorityAndRecover(SimulationContext& context, SimulatedCluster& cluster,
                                    FaultInjector& fault_injector, client::ClientCore& core) {
  SeededRandom& random = context.random();
  std::vector<SimulatedServer*> candidates = cluster.tservers();
  std::erase_if(candidates, [](const SimulatedServer* server) { return server->is_lost; });
  std::vector<SimulatedServer*> victims;
  std::vector<std::string> lost_addresses;
  while (victims.size() + 1 < cluster.scenario().replication_factor) {
    SimulatedServer* server = victims.emplace_back(random.ChooseElement(candidates));
    std::erase(candidates, server);
    context.logger().LogInfo("losing %s for a forced recovery", server->node.name());
    lost_addresses.push_back(server->address);
    server->has_lost_data = true;
    ++server->restart_block_count;
    server->node.Crash(CrashKind::kPowerLoss);
    if (random.GenerateBool()) server->node.disk().Wipe();
  }
  // A sole master that restarts has too few other witnesses.
  cluster.AddLostWitnesses(cluster.masters().size() == 1 ? victims : decltype(victims)());
  NYALA_RETURN_IF_ERROR(context.RunFor(cluster.scenario().master.liveness_timeout + 1s));

  NYALA_RETURN_IF_ERROR(
      RecoverTablets(context, cluster, fault_injector, core, std::move(lost_addresses)));
  context.CountEvent("forced_recoveries");
  for (SimulatedServer* server : victims) --server->restart_block_count;
  return absl::OkStatus();
}

}  // namespace nyala::simulation
