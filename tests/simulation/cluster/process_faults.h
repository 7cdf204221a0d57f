// Crashes, pauses and clock faults. None of them destroys synced data, so any number may overlap.
#pragma once

#include <vector>

#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

std::vector<Fault> ListProcessFaults(FaultEnvironment& environment);

}  // namespace nyala::simulation
