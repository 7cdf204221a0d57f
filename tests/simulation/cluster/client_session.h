// One process of a client node: a client core, and the loops that send it operations.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "client/client_core.h"
#include "simulation/cluster/simulation_context.h"

namespace nyala::simulation {

// Outlasts any fault phase, so an operation with this timeout gets a definite result.
inline constexpr Duration kLongTimeout = 10min;

// Survives the crashes of its processes.
struct SimulatedClient {
  SimulatedNode& node;
  class ClientSession* session = nullptr;  // Valid while `node` is running.
  // Since this time, the client can reach only a minority of every Raft group.
  std::optional<Duration> isolation_time;
};

class ClientSession {
 public:
  // Runs one operation, and passes its status to the callback.
  using Step = std::function<void(client::StatusCallback)>;

  ClientSession(SimulationContext& context, SimulatedClient& client, client::CoreOptions options)
      : context_(context),
        client_(client),
        id_(context.GenerateToken()),
        core_(client.node.runtime(), std::move(options)) {}

  SimulationContext& context() { return context_; }
  client::ClientCore& core() { return core_; }
  uint64_t id() const { return id_; }
  Logger& logger() { return client_.node.runtime().logger; }

  // Repeats `step` until StopLoops(), with a random delay of up to `max_delay` before each.
  void StartLoop(const char* name, Duration max_delay, Step step);
  void StopLoops() { are_loops_stopped_ = true; }
  bool are_loops_stopped() const { return are_loops_stopped_; }
  // Names a loop that is still running, if there is one.
  absl::Status CheckLoopsEnded() const;

  void RunAfterDelay(Duration max_delay, Task task);

  // Short enough to pass during a fault; long once the loops were stopped.
  Duration GenerateTimeout();

  // Opens the table on first use. Later calls keep the handle, and so its stale caches.
  void GetTable(const std::string& name, client::ResultCallback<client::TableHandleRef> on_done);

  // Keeps an object until it is removed or the process ends.
  void AddObject(std::shared_ptr<void> object) { objects_.push_back(std::move(object)); }
  void RemoveObject(const void* object) {
    objects_.remove_if([&](const auto& entry) { return entry.get() == object; });
  }

  // Reports a failure if the operation both started and succeeded without a majority.
  void CheckMajorityWasReachable(Duration start_time, const char* operation_name);

  // Reports a failure unless `status` is that of a timeout.
  void CheckIsTimeout(const absl::Status& status, const char* operation_name);
  // A read that times out on a leader with a damaged disk may also say so.
  void CheckIsReadTimeout(const absl::Status& status, const char* operation_name);

 private:
  struct Loop {
    const char* name;
    Duration max_delay;
    Step step;
    bool has_ended = false;
  };

  void ContinueLoop(Loop& loop);

  SimulationContext& context_;
  SimulatedClient& client_;
  uint64_t id_;
  std::list<Loop> loops_;
  bool are_loops_stopped_ = false;
  client::ClientCore core_;
  std::map<std::string, client::TableHandleRef> tables_;
  std::list<std::shared_ptr<void>> objects_;
};

}  // namespace nyala::simulation
