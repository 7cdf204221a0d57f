// A seeded, single-threaded simulation of any number of nodes.
//
//   SimulatedWorld world(/*seed=*/1);
//   SimulatedNode& node = world.AddNode("server1");  // Reachable as "server1:PORT".
//   Server& server = node.Own(std::make_unique<Server>(node.runtime()));
//   ASSERT_TRUE(world.RunUntil([&] { return server.is_ready(); }));
//   node.Crash(CrashKind::kPowerLoss);
//   node.Start();
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_network.h"
#include "simulation/runtime/simulated_node.h"

namespace nyala::simulation {

// Code outside the Run methods may call components directly, as if it ran on their loops.
class SimulatedWorld {
 public:
  // The nodes log to stderr from `log_level` up. Without it, they log nothing.
  explicit SimulatedWorld(uint64_t seed, std::optional<LogLevel> log_level = std::nullopt)
      : log_level_(log_level), random_(seed), network_(events_, random_) {}
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;
  ~SimulatedWorld();

  // Returns a running node whose host name is `name`.
  SimulatedNode& AddNode(std::string name);

  void RunFor(Duration duration);
  // Evaluates `predicate` after each event. Returns false if `timeout` passes first.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);

  // The time since the start of the simulation.
  Duration now() const { return events_.now(); }
  EventQueue& events() { return events_; }
  SeededRandom& random() { return random_; }
  SimulatedNetwork& network() { return network_; }
  const std::vector<std::unique_ptr<SimulatedNode>>& nodes() const { return nodes_; }

 private:
  std::optional<LogLevel> log_level_;
  EventQueue events_;
  SeededRandom random_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace nyala::simulation
