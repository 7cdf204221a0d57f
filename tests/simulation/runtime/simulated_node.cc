#include "simulation/runtime/simulated_node.h"

#include <cstdio>
#include <utility>

#include "absl/strings/match.h"
#include "base/check.h"

namespace nyala::simulation {

SimulatedNode::SimulatedNode(std::string name, EventQueue& events, SimulatedNetwork& network,
                             uint64_t seed, std::optional<LogLevel> log_level)
    : Logger(log_level.value_or(LogLevel::kError)),
      events_(events),
      random_(seed),
      is_logging_enabled_(log_level.has_value()),
      clock_(events),
      executor_(events, random_, clock_),
      disk_(events, random_),
      host_(network, std::move(name), executor_),
      runtime_{clock_, executor_, host_, disk_, *this, *this, *this, metrics_, *scheduler_} {
  clock_.SetMonotonicTime(MonotonicTime(random_.GenerateDuration(1h, 1000h)));
  Start();
}

void SimulatedNode::Start() {
  NYALA_CHECK(!is_running(), "node ", name(), " is already running");
  DestroyProcess();
  if (!host_.is_powered()) {
    clock_.SetMonotonicTime(MonotonicTime(random_.GenerateDuration(10s, 100s)));
    host_.SetPowered(true);
  }
  for (const auto& [metric_name, value] : metrics_.GetValues()) {
    if (!absl::EndsWith(metric_name, "_total")) metrics_.GetMetric(metric_name).Set(0);
  }
  termination_reason_ = absl::OkStatus();
  disk_.SetAttached(true);
  executor_.Start();
  if (program_) program_();
}

void SimulatedNode::Crash(CrashKind kind) {
  EndProcess(kind);
  if (!executor_.is_inside_task()) DestroyProcess();
}

void SimulatedNode::CrashBeforeFileOperation(uint64_t operation_count, CrashKind kind) {
  disk_.RunBeforeOperation(operation_count, [this, kind] { EndProcess(kind); });
}

void SimulatedNode::Pause(bool freeze_clock) {
  if (!is_running() || is_paused()) return;
  if (freeze_clock) frozen_time_ = clock_.GetMonotonicTime();
  executor_.SetPaused(true);
}

void SimulatedNode::Resume() {
  if (const std::optional<MonotonicTime> frozen_time = std::exchange(frozen_time_, std::nullopt)) {
    clock_.SetWallSkew(clock_.wall_skew() - (clock_.GetMonotonicTime() - *frozen_time));
    clock_.SetMonotonicTime(*frozen_time);
  }
  executor_.SetPaused(false);
}

void SimulatedNode::SetCapacity(const MachineCapacity& capacity) {
  executor_.SetTaskDuration(capacity.task.per_operation);
  host_.SetCapacity(capacity);
  disk_queue_.SetCost(capacity.disk);
  // A failed start is one task, so all of its reads were charged at the former capacity.
  if (!is_running()) clock_.SetBusyEndTime(events_.now());
  disk_.SetTransferCallback([this](uint64_t byte_count) {
    clock_.SetBusyEndTime(
        std::max(clock_.GetSimulationTime(), disk_queue_.Reserve(events_.now(), byte_count)));
  });
}

uint64_t SimulatedNode::GenerateUint64() {
  NYALA_CHECK(!executor_.is_on_worker(), "a worker of node ", name(), " uses Runtime::random");
  return random_.GenerateUint64();
}

void SimulatedNode::Terminate(absl::Status reason) {
  if (!is_running()) return;
  LogWarning("process terminated: %s", reason.ToString());
  termination_reason_ = std::move(reason);
  EndProcess(CrashKind::kKill);
}

void SimulatedNode::Restart() {
  if (!is_running()) return;
  EndProcess(CrashKind::kKill);
  events_.ScheduleAfter(random_.GenerateDuration(1ms, 50ms), [this, end_count = end_count_] {
    if (end_count == end_count_ && !is_running()) Start();
  });
}

void SimulatedNode::WriteLine(LogLevel level, std::string_view line) {
  if (!is_logging_enabled_) return;
  absl::FPrintF(stderr, "%11.6f %c %-9s %s\n", std::chrono::duration<double>(events_.now()).count(),
                "DIWE"[static_cast<int>(level)], name(), std::string(line));
}

void SimulatedNode::EndProcess(CrashKind kind) {
  ++end_count_;
  executor_.Stop();
  frozen_time_.reset();
  disk_.SetAttached(false);
  disk_.RunBeforeOperation(0, nullptr);
  if (kind == CrashKind::kPowerLoss) {
    disk_.LoseUnsyncedChanges();
    host_.SetPowered(false);
  }
  host_.CloseSockets();
  events_.ScheduleAfter(0s, [this] {
    if (!is_running()) DestroyProcess();
  });
}

void SimulatedNode::DestroyProcess() {
  executor_.DropTasks();
  scheduler_->Reset();
  while (!components_.empty()) components_.pop_back();
  scheduler_->Reset();  // A component's destructor may have queued a task.
}

}  // namespace nyala::simulation
