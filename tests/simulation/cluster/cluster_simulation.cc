#include "simulation/cluster/cluster_simulation.h"

#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "base/check.h"
#include "simulation/cluster/damage_scenarios.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/forced_recovery.h"
#include "simulation/cluster/workloads.h"

namespace nyala::simulation {
namespace {

// "A lost replica is replaced within minutes."
constexpr Duration kConvergenceTimeout = 3min;
constexpr uint64_t kForcedRecoveryPercent = 10;
constexpr uint64_t kDamageScenarioPercent = 20;

Scenario GenerateScenario(SeededRandom& random, const SimulationOptions& options) {
  Scenario scenario = Scenario::Generate(random);
  scenario.server_capacity = options.server_capacity;
  scenario.page_cache_bytes = options.page_cache_bytes;
  return scenario;
}

class ClusterSimulation {
 public:
  ClusterSimulation(SimulationContext& context, const SimulationOptions& options)
      : context_(context),
        options_(options),
        scenario_(GenerateScenario(context.random(), options)),
        cluster_(context, scenario_),
        workloads_(context, cluster_),
        fault_injector_(context, cluster_, workloads_.clients()) {}

  absl::Status Run() {
    absl::Status status = RunPhases();
    if (!status.ok()) cluster_.LogState();
    return status;
  }

 private:
  absl::Status RunPhases() {
    context_.logger().LogInfo("%s", scenario_.Format());
    NYALA_RETURN_IF_ERROR(workloads_.InitializeCluster());
    NYALA_RETURN_IF_ERROR(workloads_.CreateTables());
    workloads_.Start();
    NYALA_RETURN_IF_ERROR(fault_injector_.RunFaultPhase(options_.fault_names));
    // A wrong answer explains more than the missing convergence that may follow from it.
    const absl::Status recovery_status = VerifyRecovery();
    NYALA_RETURN_IF_ERROR(workloads_.CheckHistories());
    NYALA_RETURN_IF_ERROR(recovery_status);

    context_.logger().LogInfo("dropping all tables");
    NYALA_RETURN_IF_ERROR(workloads_.DropAllTables());
    return context_.PollUntilOk([this] { return CheckNoGarbage(); }, 1s, kConvergenceTimeout);
  }

  absl::Status VerifyRecovery() {
    const absl::Status overload_status = fault_injector_.WaitForRecoveryFromOverload();
    NYALA_RETURN_IF_ERROR(workloads_.Stop());
    NYALA_RETURN_IF_ERROR(overload_status);
    NYALA_RETURN_IF_ERROR(WaitUntilHealthy());
    for (const SimulatedClient& client : workloads_.clients()) {
      // The reads come first: a write to a tablet that was dropped may stay unknown.
      NYALA_RETURN_IF_ERROR(workloads_.ReadEverything(*client.session));
      NYALA_RETURN_IF_ERROR(workloads_.WriteEverything(*client.session));
    }
    NYALA_RETURN_IF_ERROR(workloads_.RunFinalPurge());

    if (!options_.fault_names && context_.random().GenerateBool(kForcedRecoveryPercent)) {
      NYALA_RETURN_IF_ERROR(VerifyForcedRecovery());
    }

    context_.logger().LogInfo("cutting the power of all servers");
    for (SimulatedServer* server : cluster_.servers()) server->node.Crash(CrashKind::kPowerLoss);
    NYALA_RETURN_IF_ERROR(
        workloads_.ReadEverything(*context_.random().ChooseElement(workloads_.clients()).session));
    NYALA_RETURN_IF_ERROR(WaitUntilHealthy());
    if (options_.fault_names || !context_.random().GenerateBool(kDamageScenarioPercent) ||
        !fault_injector_.IsAllDamageRepaired()) {
      return absl::OkStatus();
    }
    workloads_.ExpectRecovery();
    NYALA_RETURN_IF_ERROR(
        DamageScenarios(context_, cluster_, workloads_, fault_injector_).RunRandomScenario());
    return VerifyAvailability();
  }

  absl::Status VerifyForcedRecovery() {
    NYALA_RETURN_IF_ERROR(WaitUntilHealthy());
    if (!fault_injector_.IsAllDamageRepaired()) return absl::OkStatus();
    workloads_.ExpectRecovery();
    NYALA_RETURN_IF_ERROR(
        LoseMajorityAndRecover(context_, cluster_, fault_injector_, workloads_.GetFirstCore()));
    return VerifyAvailability();
  }

  absl::Status VerifyAvailability() {
    NYALA_RETURN_IF_ERROR(WaitUntilHealthy());
    ClientSession& session = *context_.random().ChooseElement(workloads_.clients()).session;
    NYALA_RETURN_IF_ERROR(workloads_.ReadEverything(session));
    return workloads_.WriteEverything(session);
  }

  absl::Status WaitUntilHealthy() {
    context_.logger().LogInfo("waiting until the cluster is healthy");
    return context_.PollUntilOk([this] { return CheckHealth(); }, 500ms, kConvergenceTimeout);
  }

  absl::Status CheckHealth() {
    NYALA_RETURN_IF_ERROR(cluster_.CheckFullyReplicated());
    NYALA_ASSIGN_OR_RETURN(
        const ClusterHealth health,
        context_.WaitForResult<absl::StatusOr<ClusterHealth>>("CheckCluster", [this](auto on_done) {
          workloads_.GetFirstCore().CheckCluster(
              {.verify_checksums = true, .checksum_timeout = 20s}, on_done);
        }));
    if (health.is_healthy) return absl::OkStatus();
    std::string problems = absl::StrJoin(health.problems, "; ");
    for (const ClusterHealth::UnhealthyTablet& tablet : health.unhealthy_tablets) {
      absl::StrAppend(&problems, "; tablet ", tablet.tablet_id, ": ", tablet.reason);
    }
    if (health.checksum_mismatch_count > 0) context_.ReportFailure("replicas differ: " + problems);
    return absl::UnavailableError("the cluster check reports: " + problems);
  }

  absl::Status CheckNoGarbage() {
    // A creation whose client gave up may complete late.
    NYALA_RETURN_IF_ERROR(workloads_.DropAllTables());
    NYALA_RETURN_IF_ERROR(cluster_.CheckFullyReplicated());
    return cluster_.CheckEmpty();
  }

  SimulationContext& context_;
  const SimulationOptions& options_;
  Scenario scenario_;
  SimulatedCluster cluster_;
  Workloads workloads_;
  FaultInjector fault_injector_;
};

}  // namespace

SimulationResult SimulateCluster(uint64_t seed, const SimulationOptions& options) {
  SimulationContext context(seed, options.log_level);
  context.SetMaxWriteLatency(options.max_write_latency);
  SimulationResult result{.status = ClusterSimulation(context, options).Run()};
  result.simulated_time = context.now();
  result.trace_hash = context.world().events().trace_hash();
  for (const auto& node : context.world().nodes()) {
    for (const auto& [name, value] : node->metrics().GetValues()) {
      if (absl::EndsWith(name, "_total") && value != 0) result.counters[name] += value;
    }
  }
  return result;
}

}  // namespace nyala::simulation
