// What the parts of one cluster simulation share: the world, the first failure and the counters.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "simulation/runtime/simulated_world.h"

namespace nyala::simulation {

class SimulationContext {
 public:
  SimulationContext(uint64_t seed, std::optional<LogLevel> log_level)
      : world_(seed, log_level), node_(world_.AddNode("simulator")) {}

  SimulatedWorld& world() { return world_; }
  SeededRandom& random() { return world_.random(); }
  Duration now() const { return world_.now(); }
  Logger& logger() { return node_.runtime().logger; }

  // Counts under the name "simulator_<name>_total".
  void CountEvent(std::string_view name) { GetCounter(name).Add(); }
  Metric& GetCounter(std::string_view name);

  // A positive number that no other call returns.
  int64_t GenerateToken() { return ++last_token_; }

  // Keeps the first error. The methods below return it as soon as there is one.
  void ReportFailure(const absl::Status& status);
  void ReportFailure(const std::string& message) { ReportFailure(absl::InternalError(message)); }

  void SetMaxWriteLatency(Duration latency) { max_write_latency_ = latency; }
  // Reports a failure if the write to `table_name` that began at `start_time` has exceeded it.
  void CheckWriteLatency(const std::string& table_name, Duration start_time);

  absl::Status RunFor(Duration duration);
  // Fails with `description`, which names what is awaited, if `timeout` passes first.
  absl::Status WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout,
                         std::string_view description);
  // Calls `check` every `interval` until it succeeds. After `timeout`, fails with its last error.
  absl::Status PollUntilOk(absl::FunctionRef<absl::Status()> check, Duration interval,
                           Duration timeout);

  // Passes `start` a callback that takes a `Result`, and waits until it has been called.
  template <typename Result, typename Start>
  Result WaitForResult(std::string_view description, Start start) {
    auto result = std::make_shared<std::optional<Result>>();
    start([result](Result value) { result->emplace(std::move(value)); });
    absl::Status status =
        WaitUntil([&] { return result->has_value(); }, kCallbackTimeout, description);
    return status.ok() ? std::move(**result) : Result(std::move(status));
  }

 private:
  // Longer than the timeout of any operation.
  static constexpr Duration kCallbackTimeout = 15min;

  SimulatedWorld world_;
  SimulatedNode& node_;
  int64_t last_token_ = 0;
  Duration max_write_latency_ = Duration::max();
  absl::Status failure_;
};

}  // namespace nyala::simulation
