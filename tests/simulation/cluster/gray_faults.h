// Faults that degrade servers or links without stopping them.
#pragma once

#include <vector>

#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

std::vector<Fault> ListGrayFaults(FaultEnvironment& environment);

}  // namespace nyala::simulation
