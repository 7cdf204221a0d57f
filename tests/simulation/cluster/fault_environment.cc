#include "simulation/cluster/fault_environment.h"

#include <utility>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {

SimulatedServer& FaultEnvironment::ChooseServer() {
  if (random().GenerateBool(15)) {
    for (SimulatedServer* server : cluster_.masters()) {
      replication::Host* host = server->GetHost();
      const replication::Replica* catalog = host ? host->FindReplica(kCatalogTabletId) : nullptr;
      if (catalog != nullptr && catalog->IsReadyLeader()) return *server;
    }
  }
  return *random().ChooseElement(random().GenerateBool(80) ? cluster_.tservers()
                                                           : cluster_.masters());
}

SimulatedNode& FaultEnvironment::ChooseNode() {
  return random().GenerateBool(85) ? ChooseServer().node : random().ChooseElement(clients_).node;
}

std::string FaultEnvironment::ScheduleRecovery(Task recover) {
  // Most faults end near the failure detector's timeout, and some outlast the repair delay.
  const Duration duration = random().GenerateBool(75) ? random().GenerateDuration(30ms, 3s)
                                                      : random().GenerateDuration(2s, 16s);
  const uint64_t recovery_id = context_.GenerateToken();
  pending_recoveries_.emplace(recovery_id, std::move(recover));
  context_.world().events().ScheduleAfter(duration, [this, recovery_id] { Recover(recovery_id); });
  return absl::StrCat(" for ", duration / 1ms, " ms");
}

void FaultEnvironment::RecoverFromAllFaults() {
  context_.logger().LogInfo("ending all faults");
  while (!pending_recoveries_.empty()) Recover(pending_recoveries_.begin()->first);
}

void FaultEnvironment::Recover(uint64_t recovery_id) {
  if (auto entry = pending_recoveries_.extract(recovery_id)) entry.mapped()();
}

}  // namespace nyala::simulation
