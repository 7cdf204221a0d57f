#include "simulation/runtime/simulated_world.h"

#include <utility>

namespace nyala::simulation {

SimulatedWorld::~SimulatedWorld() {
  for (const auto& node : nodes_) node->Crash(CrashKind::kKill);
  events_.DropAllEvents();
}

SimulatedNode& SimulatedWorld::AddNode(std::string name) {
  return *nodes_.emplace_back(std::make_unique<SimulatedNode>(
      std::move(name), events_, network_, random_.GenerateUint64(), log_level_));
}

void SimulatedWorld::RunFor(Duration duration) {
  const Duration deadline = now() + duration;
  while (events_.RunNextEvent(deadline)) {
  }
}

bool SimulatedWorld::RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = now() + timeout;
  while (!predicate()) {
    if (!events_.RunNextEvent(deadline)) return predicate();
  }
  return true;
}

}  // namespace nyala::simulation
