// The parts of a cluster's health verdict. See docs/monitoring.md.
#pragma once

#include <cstdint>
#include <string>

namespace nyala {

// In order of severity. `nyala cluster check` passes in the first two.
enum class HealthState : uint8_t { kHealthy, kWarning, kRebalancing, kDegraded, kUnavailable };

inline const char* GetHealthStateName(HealthState state) {
  constexpr const char* kNames[] = {"healthy", "warning", "rebalancing", "degraded", "unavailable"};
  return kNames[static_cast<int>(state)];
}

struct HealthFinding {
  std::string kind;  // Such as "disk_full".
  HealthState severity = HealthState::kWarning;
  std::string message;
  std::string next_step;
};

}  // namespace nyala
