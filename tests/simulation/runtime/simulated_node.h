// One simulated machine, which runs one process at a time.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/scheduler.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_clock.h"
#include "simulation/runtime/simulated_disk.h"
#include "simulation/runtime/simulated_executor.h"
#include "simulation/runtime/simulated_network.h"

namespace nyala::simulation {

enum class CrashKind {
  kKill,       // The page cache survives, peers see their connections close, and connects fail.
  kPowerLoss,  // Unsynced changes may be lost, and peers see only silence.
};

// A node starts in the running state. runtime() stays valid across crashes, and so do the values
// of its counters. Between Crash() and Start(), nothing done through it has an effect.
//
// The components of a process are destroyed after Crash() and before Start(). A test does that
// itself, or hands them to Own().
class SimulatedNode final : private Process, private Logger, private Random {
 public:
  // Log lines go to stderr. Without a `log_level`, there are none.
  SimulatedNode(std::string name, EventQueue& events, SimulatedNetwork& network, uint64_t seed,
                std::optional<LogLevel> log_level);

  const std::string& name() const { return host_.name(); }
  const Runtime& runtime() const { return runtime_; }
  SimulatedDisk& disk() { return disk_; }
  SimulatedClock& clock() { return clock_; }
  SimulatedExecutor& executor() { return executor_; }
  const SimulatedHost& host() const { return host_; }
  Metrics& metrics() { return metrics_; }

  bool is_running() const { return executor_.is_running(); }
  bool is_paused() const { return is_running() && executor_.is_paused(); }
  // The argument of Process::Terminate(), if that is how the last process ended, or else OK.
  const absl::Status& termination_reason() const { return termination_reason_; }

  // Keeps `component` until the process ends. Components are destroyed in reverse order, after the
  // pending tasks.
  template <typename T>
  T& Own(std::unique_ptr<T> component) {
    T& reference = *component;
    components_.emplace_back(std::move(component));
    return reference;
  }

  // `program` runs in every later Start(), including the one that follows Process::Restart().
  void SetProgram(std::function<void()> program) { program_ = std::move(program); }

  // Starts a new process. The node must be down.
  void Start();
  // May be called inside a task of this node, and on a node that is down.
  void Crash(CrashKind kind);
  // Crashes just before the `operation_count`-th next write, sync, creation, rename or removal.
  // That operation and all later ones fail, and no `on_done` runs.
  void CrashBeforeFileOperation(uint64_t operation_count, CrashKind kind);

  // The host still accepts connections and buffers bytes. With `freeze_clock`, as in a suspended
  // virtual machine, both clocks continue from where they stopped.
  void Pause(bool freeze_clock = false);
  void Resume();

  void SetCapacity(const MachineCapacity& capacity);

  // No work runs while the disk hangs.
  void SetDiskHanging(bool is_hanging) { executor_.SetWorkersBlocked(is_hanging); }
  void SetFlushesHanging(bool are_hanging) {
    executor_.SetBlockedQueue(are_hanging ? std::optional(WorkQueue::kFlush) : std::nullopt);
  }

 private:
  // Aborts on a worker, where the call would race with the loop in a real process.
  uint64_t GenerateUint64() override;
  void Terminate(absl::Status reason) override;
  void Restart() override;
  void WriteLine(LogLevel level, std::string_view line) override;
  // Leaves the destruction to a later event, since a component may be on the stack.
  void EndProcess(CrashKind kind);
  void DestroyProcess();

  EventQueue& events_;
  SeededRandom random_;
  bool is_logging_enabled_;
  Metrics metrics_;
  SimulatedClock clock_;
  SimulatedExecutor executor_;
  SimulatedDisk disk_;
  SerialResource disk_queue_;
  SimulatedHost host_;
  const std::unique_ptr<Scheduler> scheduler_ = Scheduler::Create(clock_, executor_, metrics_);
  Runtime runtime_;

  std::function<void()> program_;
  std::vector<std::shared_ptr<void>> components_;
  uint64_t end_count_ = 0;
  absl::Status termination_reason_;
  std::optional<MonotonicTime> frozen_time_;
};

}  // namespace nyala::simulation
