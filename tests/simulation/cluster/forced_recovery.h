// Destroys a majority of a healthy cluster's replicas, and runs `nyala cluster recover` under
// faults.
#pragma once

#include "simulation/cluster/fault_injector.h"

namespace nyala::simulation {

// Repeats the command until no tablet is left to recover.
absl::Status RecoverTablets(SimulationContext& context, const SimulatedCluster& cluster,
                            FaultInjector& fault_injector, client::ClientCore& core,
                            std::vector<std::string> lost_addresses);

// Requires that no client writes and that all replicas are equal, so that no write may be lost.
// Returns once the command has succeeded and the lost machines are back, with empty or old disks.
absl::Status LoseMajorityAndRecover(SimulationContext& context, SimulatedCluster& cluster,
                                    FaultInjector& fault_injector, client::ClientCore& core);

}  // namespace nyala::simulation
