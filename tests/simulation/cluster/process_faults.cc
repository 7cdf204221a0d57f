#include "simulation/cluster/process_faults.h"

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

std::string DelayRestart(FaultEnvironment& environment, SimulatedServer& server) {
  ++server.restart_block_count;
  return environment.ScheduleRecovery([&server] { --server.restart_block_count; });
}

std::string CrashServer(FaultEnvironment& environment, SimulatedServer& server, CrashKind kind) {
  server.node.Crash(kind);
  return server.node.name() + DelayRestart(environment, server);
}

// As nyalad does on SIGTERM.
std::string StopServerGracefully(FaultEnvironment& environment) {
  SimulatedServer& server = environment.ChooseServer();
  if (server.GetHost() == nullptr) return "";
  server.node.executor().Post([&server] {
    server.GetHost()->HandOverLeaderships([&server] { server.node.Crash(CrashKind::kKill); });
  });
  return server.node.name() + DelayRestart(environment, server);
}

std::string CutPowerOfManyServers(FaultEnvironment& environment) {
  const uint64_t percent = environment.random().GenerateBool() ? 100 : 60;
  std::string description;
  for (SimulatedServer* server : environment.cluster().servers()) {
    if (!environment.random().GenerateBool(percent)) continue;
    server->node.Crash(CrashKind::kPowerLoss);
    absl::StrAppend(&description, server->node.name(),
                    environment.random().GenerateBool(20) ? DelayRestart(environment, *server) : "",
                    "; ");
  }
  return description;
}

// A scan leaves no entry in a log, and yet every later write must land above its timestamp.
std::string RestartWithOldClocksAfterScan(FaultEnvironment& environment) {
  SimulationContext& context = environment.context();
  const Metric& scan_count = context.GetCounter("current_scans");
  const int64_t previous_count = scan_count.value();
  if (!context.world().RunUntil([&] { return scan_count.value() > previous_count; }, 1s)) return "";
  const Duration skew = -environment.random().GenerateDuration(1s, 1min);
  const std::vector<SimulatedServer*>& servers = environment.cluster().servers();
  for (SimulatedServer* server : servers) {
    server->node.Crash(CrashKind::kPowerLoss);
    server->node.clock().SetWallSkew(skew);
  }
  return absl::StrCat("by ", skew / 1ms, " ms", environment.ScheduleRecovery([&servers] {
    for (SimulatedServer* server : servers) server->node.clock().SetWallSkew(0s);
  }));
}

// Cuts the power of the next server whose `Acknowledgement` arrives. It restarts with an old clock.
template <typename Acknowledgement>
std::string CutPowerAfter(FaultEnvironment& environment) {
  SimulatedCluster& cluster = environment.cluster();
  cluster.SetMessageCallback([&environment](ServerId sender_id, const raft::Message& message) {
    const auto* grant = std::get_if<raft::VoteGrant>(&message);
    if (!std::holds_alternative<Acknowledgement>(message) || (grant && grant->is_pre_vote)) {
      return false;
    }
    for (SimulatedServer* server : environment.cluster().servers()) {
      if (server->GetHost() == nullptr || server->GetHost()->GetServerId() != sender_id) continue;
      SimulatedNode& node = server->node;
      environment.context().CountEvent("power_losses_after_acknowledgements");
      environment.context().world().events().ScheduleAfter(
          0s, [&node] { node.Crash(CrashKind::kPowerLoss); });
      node.clock().SetWallSkew(-1min);
      environment.ScheduleRecovery([&node] { node.clock().SetWallSkew(0s); });
    }
    return true;
  });
  return "armed" +
         environment.ScheduleRecovery([&cluster] { cluster.SetMessageCallback(nullptr); });
}

// With `during_recovery`, the operations counted are those of the next start.
std::string CrashAtFileOperation(FaultEnvironment& environment, bool during_recovery) {
  SeededRandom& random = environment.random();
  SimulatedNode& node = environment.ChooseServer().node;
  const auto choose_kind = [&] {
    return random.GenerateBool(70) ? CrashKind::kPowerLoss : CrashKind::kKill;
  };
  if (during_recovery) node.Crash(choose_kind());
  const uint64_t operation_count = random.GenerateInRange(1, during_recovery ? 12 : 40);
  node.CrashBeforeFileOperation(operation_count, choose_kind());
  environment.ScheduleRecovery([&node] { node.disk().RunBeforeOperation(0, nullptr); });
  return absl::StrCat(node.name(), " before operation ", operation_count);
}

std::string CrashClient(FaultEnvironment& environment) {
  auto& clients = environment.clients();
  SimulatedNode& node = clients[environment.random().GenerateInRange(1, clients.size() - 1)].node;
  if (!node.is_running()) return "";
  node.Crash(environment.random().GenerateBool() ? CrashKind::kPowerLoss : CrashKind::kKill);
  return node.name() + environment.ScheduleRecovery([&node] { node.Start(); });
}

std::string PauseNode(FaultEnvironment& environment, bool freeze_clock) {
  SimulatedNode& node = environment.ChooseNode();
  node.Pause(freeze_clock);
  return node.name() + environment.ScheduleRecovery([&node] { node.Resume(); });
}

std::string SkewClock(FaultEnvironment& environment, Duration max_skew) {
  SeededRandom& random = environment.random();
  SimulatedNode& node = environment.ChooseNode();
  const Duration skew = random.GenerateDuration(max_skew / 1000, max_skew);
  node.clock().SetWallSkew(random.GenerateBool() ? skew : -skew);
  return absl::StrCat(node.name(), " by ", node.clock().wall_skew() / 1ms, " ms",
                      environment.ScheduleRecovery([&node] { node.clock().SetWallSkew(0s); }));
}

// Always the same machine, which has a tablet server and perhaps a master, so that the other clocks
// outvote it. No timestamp may follow its clock.
std::string BootWithWrongClock(FaultEnvironment& environment) {
  SeededRandom& random = environment.random();
  std::vector<SimulatedServer*> servers = {environment.cluster().tservers().front()};
  if (random.GenerateBool()) servers.push_back(environment.cluster().masters().front());
  const Duration skew =
      random.GenerateDuration(48h, 400 * 24h) * (random.GenerateBool(75) ? 1 : -1);
  std::string description = random.GenerateBool(30) ? CutPowerOfManyServers(environment) : "";
  for (SimulatedServer* server : servers) {
    server->node.Crash(CrashKind::kPowerLoss);
    server->node.clock().SetWallSkew(skew);
    absl::StrAppend(&description, server->node.name(), " ");
  }
  return absl::StrCat(description, "by ", skew / 1h, " h", environment.ScheduleRecovery([servers] {
    for (SimulatedServer* server : servers) server->node.clock().SetWallSkew(0s);
  }));
}

}  // namespace

std::vector<Fault> ListProcessFaults(FaultEnvironment& environment) {
  return {
      {"kill", 10,
       [&] { return CrashServer(environment, environment.ChooseServer(), CrashKind::kKill); }},
      {"power_loss", 10,
       [&] { return CrashServer(environment, environment.ChooseServer(), CrashKind::kPowerLoss); }},
      {"power_loss_after_vote", 3, [&] { return CutPowerAfter<raft::VoteGrant>(environment); }},
      {"power_loss_after_append", 2, [&] { return CutPowerAfter<raft::AppendAck>(environment); }},
      {"power_loss_after_fence", 3, [&] { return CutPowerAfter<raft::ConfirmAck>(environment); }},
      {"graceful_stop", 3, [&] { return StopServerGracefully(environment); }},
      {"shared_power_loss", 3, [&] { return CutPowerOfManyServers(environment); }},
      {"crash_at_file_operation", 10, [&] { return CrashAtFileOperation(environment, false); }},
      {"crash_during_recovery", 4, [&] { return CrashAtFileOperation(environment, true); }},
      {"client_crash", 2, [&] { return CrashClient(environment); }},
      {"pause", 6, [&] { return PauseNode(environment, /*freeze_clock=*/false); }},
      {"pause_with_frozen_clock", 4, [&] { return PauseNode(environment, /*freeze_clock=*/true); }},
      {"restart_with_old_clocks", 2, [&] { return RestartWithOldClocksAfterScan(environment); }},
      {"boot_with_wrong_clock", 4, [&] { return BootWithWrongClock(environment); }},
      {"clock_skew", 4, [&] { return SkewClock(environment, 2s); }},
      {"clock_jump", 4, [&] { return SkewClock(environment, 1h); }},
  };
}

}  // namespace nyala::simulation
