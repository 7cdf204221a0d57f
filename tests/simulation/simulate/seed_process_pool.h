// Runs each seed in a child process, so that an abort or an endless loop fails only that seed.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdio>
#include <map>
#include <utility>

#include "simulation/cluster/cluster_simulation.h"

namespace nyala::simulation {

class SeedProcessPool {
 public:
  SeedProcessPool(SimulationOptions options, uint32_t cpu_limit_seconds)
      : options_(std::move(options)), cpu_limit_seconds_(cpu_limit_seconds) {}

  size_t process_count() const { return children_.size(); }

  void StartSeed(uint64_t seed);

  // Blocks until a child has ended, and returns its seed and its result.
  std::pair<uint64_t, SimulationResult> WaitForResult();

 private:
  struct Child {
    uint64_t seed;
    std::FILE* result_file;
    std::FILE* error_file;
  };

  SimulationOptions options_;
  uint32_t cpu_limit_seconds_;
  std::map<pid_t, Child> children_;
};

}  // namespace nyala::simulation
