#include "simulation/cluster/overload_faults.h"

#include <utility>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

constexpr Duration kRecoveryTimeout = 3min;
constexpr Duration kStableDuration = 2s;

}  // namespace

std::vector<Fault> OverloadFaults::ListFaults() {
  const auto slow_down = [this](std::vector<ResourceCost MachineCapacity::*> costs,
                                uint64_t max_slowdown) {
    return [this, costs = std::move(costs), max_slowdown] {
      const auto slowdown = static_cast<int64_t>(
          environment_.random().GenerateLogUniform(max_slowdown / 30, max_slowdown));
      MachineCapacity capacity = environment_.cluster().scenario().server_capacity;
      for (const auto cost : costs) capacity.*cost = capacity.*cost * slowdown;
      return ReduceCapacity(capacity, slowdown);
    };
  };
  return {
      {"cpu_overload", 4,
       slow_down({&MachineCapacity::task, &MachineCapacity::socket_call}, 1'000)},
      {"link_overload", 3, slow_down({&MachineCapacity::link}, 50'000)},
      {"disk_overload", 3, slow_down({&MachineCapacity::disk}, 5'000)},
  };
}

std::string OverloadFaults::ReduceCapacity(const MachineCapacity& capacity, int64_t slowdown) {
  has_overloaded_ = true;
  std::vector<SimulatedNode*> nodes;
  if (environment_.random().GenerateBool()) {
    nodes.push_back(&environment_.ChooseServer().node);
  } else {
    for (SimulatedServer* server : environment_.cluster().servers()) nodes.push_back(&server->node);
  }
  for (SimulatedNode* node : nodes) node->SetCapacity(capacity);
  return absl::StrCat(nodes.size() == 1 ? nodes.front()->name() : "all servers", " by a factor of ",
                      slowdown, environment_.ScheduleRecovery([this, nodes] {
                        for (SimulatedNode* node : nodes) {
                          node->SetCapacity(environment_.cluster().scenario().server_capacity);
                        }
                      }));
}

absl::Status OverloadFaults::WaitForRecovery() {
  if (!has_overloaded_) return absl::OkStatus();
  SimulationContext& context = environment_.context();
  context.logger().LogInfo("waiting for the end of the overload");
  int64_t previous_count = -1;
  Duration change_time{};
  return context.PollUntilOk(
      [&] {
        int64_t suspicion_count = 0;
        for (SimulatedServer* server : environment_.cluster().servers()) {
          suspicion_count += server->node.metrics().GetMetric("peer_suspicions_total").value();
        }
        if (std::exchange(previous_count, suspicion_count) != suspicion_count) {
          change_time = context.now();
        }
        if (context.now() - change_time < kStableDuration) {
          return absl::UnavailableError("servers keep suspecting each other after an overload");
        }
        return environment_.cluster().CheckFullyReplicated();
      },
      100ms, kRecoveryTimeout);
}

}  // namespace nyala::simulation
