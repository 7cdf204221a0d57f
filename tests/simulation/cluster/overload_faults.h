// Faults that leave machines with less capacity than their load needs.
#pragma once

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

class OverloadFaults {
 public:
  explicit OverloadFaults(FaultEnvironment& environment) : environment_(environment) {}

  std::vector<Fault> ListFaults();

  // Retries, elections and repairs must not keep up an overload after its cause has ended. So this
  // is called while the clients still run. Does nothing if there was no overload.
  absl::Status WaitForRecovery();

 private:
  std::string ReduceCapacity(const MachineCapacity& capacity, int64_t slowdown);

  FaultEnvironment& environment_;
  bool has_overloaded_ = false;
};

}  // namespace nyala::simulation
