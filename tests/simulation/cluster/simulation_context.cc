#include "simulation/cluster/simulation_context.h"

#include "base/check.h"

namespace nyala::simulation {

Metric& SimulationContext::GetCounter(std::string_view name) {
  return node_.metrics().GetMetric(absl::StrCat("simulator_", std::string(name), "_total"));
}

void SimulationContext::ReportFailure(const absl::Status& status) { failure_.Update(status); }

void SimulationContext::CheckWriteLatency(const std::string& table_name, Duration start_time) {
  if (now() - start_time <= max_write_latency_) return;
  ReportFailure(absl::StrCat("a write to ", table_name, " took ", (now() - start_time) / 1ms,
                             " ms; max_write_latency is ", max_write_latency_ / 1ms, " ms"));
}

absl::Status SimulationContext::RunFor(Duration duration) {
  return world_.RunUntil([this] { return !failure_.ok(); }, duration) ? failure_ : absl::OkStatus();
}

absl::Status SimulationContext::WaitUntil(absl::FunctionRef<bool()> predicate, Duration timeout,
                                          std::string_view description) {
  if (!world_.RunUntil([&] { return !failure_.ok() || predicate(); }, timeout)) {
    ReportFailure(absl::StrCat("timed out after ", timeout / 1s, " s waiting for ",
                               std::string(description)));
  }
  return failure_;
}

absl::Status SimulationContext::PollUntilOk(absl::FunctionRef<absl::Status()> check,
                                            Duration interval, Duration timeout) {
  const Duration deadline = now() + timeout;
  for (absl::Status status = check(); !status.ok(); status = check()) {
    if (now() >= deadline) {
      ReportFailure(absl::StrCat("after ", timeout / 1s, " s without faults, ", status.message()));
    }
    NYALA_RETURN_IF_ERROR(RunFor(interval));
  }
  return failure_;
}

}  // namespace nyala::simulation
