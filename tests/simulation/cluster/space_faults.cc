#include "simulation/cluster/space_faults.h"

#include "absl/strings/str_join.h"

namespace nyala::simulation {
namespace {

// Leaves one disk, about half of them, or all of them with little or no free space.
std::string FillDisks(FaultEnvironment& environment) {
  SeededRandom& random = environment.random();
  const uint64_t victim_percent = 50 * random.GenerateBelow(3);
  const SimulatedServer* first_victim = &environment.ChooseServer();
  const uint64_t max_free_bytes = 2 * space::SpaceOptions().min_available_bytes;
  std::vector<SimulatedDisk*> disks;
  std::vector<std::string> names;
  for (SimulatedServer* server : environment.cluster().servers()) {
    // A new or wiped disk has no reserve yet.
    if (!server->node.is_running()) continue;
    if (server != first_victim && !random.GenerateBool(victim_percent)) continue;
    SimulatedDisk& disk = *disks.emplace_back(&server->node.disk());
    disk.SetCapacity(disk.GetUsedBytes() +
                     (random.GenerateBool() ? 0 : random.GenerateBelow(max_free_bytes)));
    names.push_back(server->node.name());
  }
  if (disks.empty()) return "";
  return absl::StrJoin(names, ", ") + environment.ScheduleRecovery([disks] {
    for (SimulatedDisk* disk : disks) disk->SetCapacity(SimulatedDisk::kDefaultCapacityBytes);
  });
}

}  // namespace

std::vector<Fault> ListSpaceFaults(FaultEnvironment& environment) {
  return {{"filled_disks", 5, [&environment] { return FillDisks(environment); }}};
}

}  // namespace nyala::simulation
