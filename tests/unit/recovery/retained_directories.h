// Reads the directories that forced recoveries have retained on a simulated disk.
#pragma once

#include <string>
#include <vector>

#include "replication/log/damaged_logs.h"
#include "simulation/runtime/simulated_disk.h"

namespace nyala::client {

// Returns their paths.
inline std::vector<std::string> ListRetainedDirectories(simulation::SimulatedDisk& disk) {
  std::vector<std::string> paths = disk.ListDirectory("/data").value();
  std::erase_if(paths, [](const std::string& name) { return !name.starts_with("retained-"); });
  for (std::string& path : paths) path.insert(0, "/data/");
  return paths;
}

inline replication::RecoveredReplica ReadRetainedReplica(simulation::SimulatedDisk& disk,
                                                         const std::string& path,
                                                         uint64_t tablet_id) {
  return replication::SalvageAllLogs(disk, path).value().replay.replicas().at(TabletId(tablet_id));
}

}  // namespace nyala::client
