#include "simulation/cluster/space_faults.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "absl/strings/str_cat.h"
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

// Fills one disk so far that its reserve holds no backlog. Once that server lags, stops another
// one. `is_active` keeps these faults from overlapping.
std::string FillDiskBeforeOutage(FaultEnvironment& environment,
                                 const std::shared_ptr<bool>& is_active) {
  SeededRandom& random = environment.random();
  SimulatedServer& full = *random.ChooseElement(environment.cluster().tservers());
  SimulatedServer& stopped = *random.ChooseElement(environment.cluster().tservers());
  if (*is_active || &full == &stopped || !full.node.is_running()) return "";
  *is_active = true;
  SimulatedDisk& disk = full.node.disk();
  const uint64_t reserve_bytes = full.node.metrics().GetMetric("disk_reserve_bytes").value();
  disk.SetCapacity(disk.GetUsedBytes() - std::min(disk.GetUsedBytes(), reserve_bytes / 2));
  const auto is_stopped = std::make_shared<std::optional<bool>>();
  const Duration delay = random.GenerateDuration(1s, 4s);
  environment.context().world().events().ScheduleAfter(delay, [&stopped, is_stopped] {
    if (is_stopped->has_value()) return;
    *is_stopped = true;
    ++stopped.restart_block_count;
    stopped.node.Crash(CrashKind::kKill);
  });
  const auto recover = [&disk, &stopped, is_stopped, is_active] {
    if (std::exchange(*is_stopped, false).value_or(false)) --stopped.restart_block_count;
    disk.SetCapacity(SimulatedDisk::kDefaultCapacityBytes);
    *is_active = false;
  };
  return absl::StrCat(
      full.node.name(), ", then ", stopped.node.name(),
      environment.ScheduleRecovery(delay + random.GenerateDuration(5s, 12s), recover));
}

}  // namespace

std::vector<Fault> ListSpaceFaults(FaultEnvironment& environment) {
  return {{"filled_disks", 5, [&environment] { return FillDisks(environment); }},
          {"filled_disk_in_outage", 40,
           [&environment, is_active = std::make_shared<bool>()] {
             return FillDiskBeforeOutage(environment, is_active);
           },
           /*needs_name=*/true}};
}

}  // namespace nyala::simulation
