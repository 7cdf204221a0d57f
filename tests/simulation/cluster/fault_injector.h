// Injects a seed's random selection of faults.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/disk_faults.h"
#include "simulation/cluster/membership_faults.h"
#include "simulation/cluster/network_faults.h"
#include "simulation/cluster/overload_faults.h"

namespace nyala::simulation {

class FaultInjector {
 public:
  FaultInjector(SimulationContext& context, SimulatedCluster& cluster,
                std::deque<SimulatedClient>& clients);

  // Runs the simulation through the fault phase, and then ends every fault that can end. Uses the
  // faults in `fault_names`. Without them, some seeds use every kind, and the others a subset, so
  // that one kind does not hide what another would find.
  absl::Status RunFaultPhase(const std::optional<std::set<std::string>>& fault_names);

  // Injects one of `fault_names`, and ends it within 3 s.
  absl::Status InjectBriefFault(const std::set<std::string>& fault_names);

  // Whether no flipped bit remains that a later restart or read could detect.
  bool IsAllDamageRepaired() {
    disk_faults_.UpdateState();
    return !disk_faults_.has_damaged_server();
  }

  absl::Status WaitForRecoveryFromOverload() { return overload_faults_.WaitForRecovery(); }

 private:
  absl::StatusOr<std::vector<Fault>> SelectFaults(
      const std::optional<std::set<std::string>>& fault_names);
  void InjectRandomFault(const std::vector<Fault>& faults);

  FaultEnvironment environment_;
  NetworkFaults network_faults_;
  OverloadFaults overload_faults_{environment_};
  DiskFaults disk_faults_;
  MembershipFaults membership_faults_;
};

}  // namespace nyala::simulation
