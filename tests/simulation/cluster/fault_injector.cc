#include "simulation/cluster/fault_injector.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/cluster/gray_faults.h"
#include "simulation/cluster/process_faults.h"
#include "simulation/cluster/space_faults.h"

namespace nyala::simulation {

FaultInjector::FaultInjector(SimulationContext& context, SimulatedCluster& cluster,
                             std::deque<SimulatedClient>& clients)
    : environment_(context, cluster, clients),
      network_faults_(environment_),
      disk_faults_(environment_),
      membership_faults_(environment_) {}

absl::Status FaultInjector::RunFaultPhase(const std::optional<std::set<std::string>>& fault_names) {
  SimulationContext& context = environment_.context();
  const Scenario& scenario = environment_.cluster().scenario();
  NYALA_ASSIGN_OR_RETURN(const std::vector<Fault> faults, SelectFaults(fault_names));
  // A fault that waits for the cluster does not use up the phase.
  for (Duration elapsed = 0s; elapsed < scenario.fault_phase_duration;) {
    const Duration interval = context.random().GenerateDuration(scenario.max_fault_interval / 64,
                                                                scenario.max_fault_interval);
    elapsed += interval;
    NYALA_RETURN_IF_ERROR(context.RunFor(interval));
    disk_faults_.UpdateState();
    InjectRandomFault(faults);
  }
  NYALA_RETURN_IF_ERROR(context.RunFor(context.random().GenerateDuration(1ms, 2s)));
  environment_.RecoverFromAllFaults();
  return absl::OkStatus();
}

absl::Status FaultInjector::InjectBriefFault(const std::set<std::string>& fault_names) {
  NYALA_ASSIGN_OR_RETURN(const std::vector<Fault> faults, SelectFaults(fault_names));
  InjectRandomFault(faults);
  NYALA_RETURN_IF_ERROR(
      environment_.context().RunFor(environment_.random().GenerateDuration(1ms, 3s)));
  environment_.RecoverFromAllFaults();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Fault>> FaultInjector::SelectFaults(
    const std::optional<std::set<std::string>>& fault_names) {
  std::vector<Fault> faults;
  for (const std::vector<Fault>& group :
       {ListProcessFaults(environment_), ListSpaceFaults(environment_),
        network_faults_.ListFaults(), disk_faults_.ListFaults(), overload_faults_.ListFaults(),
        membership_faults_.ListFaults(), ListGrayFaults(environment_)}) {
    faults.insert(faults.end(), group.begin(), group.end());
  }
  if (fault_names) {
    for (const std::string& name : *fault_names) {
      if (std::ranges::count(faults, name, &Fault::name) == 0) {
        return absl::InvalidArgumentError("unknown fault " + name);
      }
    }
    std::erase_if(faults, [&](const Fault& fault) { return !fault_names->contains(fault.name); });
  } else if (SeededRandom& random = environment_.random(); random.GenerateBool(60)) {
    const uint64_t percent = random.GenerateInRange(15, 60);
    std::erase_if(faults, [&](const Fault&) { return !random.GenerateBool(percent); });
  }
  return faults;
}

void FaultInjector::InjectRandomFault(const std::vector<Fault>& faults) {
  uint64_t total_weight = 0;
  const Fault* chosen_fault = nullptr;
  for (const Fault& fault : faults) {
    total_weight += fault.weight;
    if (environment_.random().GenerateBelow(total_weight) < fault.weight) chosen_fault = &fault;
  }
  if (chosen_fault == nullptr) return;
  const std::string description = chosen_fault->inject();
  if (description.empty()) return;
  environment_.context().CountEvent(absl::StrCat("fault_", chosen_fault->name));
  environment_.context().logger().LogInfo("fault %s: %s", chosen_fault->name, description);
}

}  // namespace nyala::simulation
