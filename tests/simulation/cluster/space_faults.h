// Disks that another program fills. No server may stop because of that.
#pragma once

#include <vector>

#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

std::vector<Fault> ListSpaceFaults(FaultEnvironment& environment);

}  // namespace nyala::simulation
