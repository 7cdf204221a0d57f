// One seed of the cluster simulator, from an empty cluster to an empty cluster.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/logger.h"
#include "base/units.h"
#include "simulation/runtime/machine_capacity.h"

namespace nyala::simulation {

struct SimulationOptions {
  // Log lines go to stderr, and do not change the run.
  std::optional<LogLevel> log_level;
  // The only faults to inject. Unset lets the seed choose.
  std::optional<std::set<std::string>> fault_names;
  MachineCapacity server_capacity = MachineCapacity::CreateTypical();
  // Of each server. If unset, every read and write reaches the disk.
  std::optional<uint64_t> page_cache_bytes;
  // A slower write fails the run.
  Duration max_write_latency = Duration::max();
};

struct SimulationResult {
  absl::Status status;
  Duration simulated_time{0};
  uint64_t trace_hash = 0;
  std::map<std::string, int64_t> counters;  // Summed over all nodes.
};

SimulationResult SimulateCluster(uint64_t seed, const SimulationOptions& options = {});

}  // namespace nyala::simulation
