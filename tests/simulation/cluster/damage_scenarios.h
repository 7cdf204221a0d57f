// Damage to a majority of a group, which the fault phase never causes.
#pragma once

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/workloads.h"

namespace nyala::simulation {

// Each scenario starts in a healthy, idle cluster, and leaves one readable copy of every write and
// of the catalog. So the histories must still pass their checks afterwards.
class DamageScenarios {
 public:
  DamageScenarios(SimulationContext& context, SimulatedCluster& cluster, Workloads& workloads,
                  FaultInjector& fault_injector)
      : context_(context),
        cluster_(cluster),
        workloads_(workloads),
        fault_injector_(fault_injector) {}

  absl::Status RunRandomScenario();

 private:
  absl::Status FlipBitInEveryLog();
  absl::Status RemoveExtentFile();
  absl::Status DestroyLogRecords();
  absl::Status QuarantineTabletMajority();
  absl::Status LoseMasterMajority();

  absl::Status RebuildMasterGroup();
  // Fails if any server quarantines its data before the cluster is fully replicated again.
  absl::Status RestartWithoutQuarantine();
  // Waits longer than a superseded directory stays. Fails unless each server still has one.
  absl::Status CheckQuarantineIsKept(const std::vector<SimulatedServer*>& servers);
  std::vector<SimulatedServer*> ChooseServers(std::vector<SimulatedServer*> candidates,
                                              size_t count);

  SimulationContext& context_;
  SimulatedCluster& cluster_;
  Workloads& workloads_;
  FaultInjector& fault_injector_;
};

}  // namespace nyala::simulation
