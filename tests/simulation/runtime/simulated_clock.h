// One node's clocks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/runtime.h"
#include "simulation/runtime/event_queue.h"

namespace nyala::simulation {

class SimulatedClock final : public Clock {
 public:
  // The wall time of an unskewed clock at the start of a simulation: 2025-01-01T00:00:00Z.
  static constexpr Duration kInitialWallTime = 1'735'689'600s;

  explicit SimulatedClock(const EventQueue& events) : events_(events) {}

  MonotonicTime GetMonotonicTime() const override {
    return MonotonicTime(GetSimulationTime() + monotonic_offset_);
  }

  uint64_t GetWallTimeNanos() const override {
    return (kInitialWallTime + GetSimulationTime() + wall_skew_).count();
  }

  // Ahead of the event queue by the time that has been charged to the running thread.
  Duration GetSimulationTime() const { return std::max(events_.now(), busy_end_time_); }
  // Returns the previous value.
  Duration SetBusyEndTime(Duration time) { return std::exchange(busy_end_time_, time); }

  Duration ConvertToSimulationTime(MonotonicTime time) const {
    return time.time_since_epoch() - monotonic_offset_;
  }

  void SetMonotonicTime(MonotonicTime time) {
    monotonic_offset_ = time.time_since_epoch() - GetSimulationTime();
  }

  // Makes the wall clock jump to the true time plus `skew`, which may be negative.
  void SetWallSkew(Duration skew) { wall_skew_ = skew; }
  Duration wall_skew() const { return wall_skew_; }

 private:
  const EventQueue& events_;
  Duration busy_end_time_{0};
  Duration monotonic_offset_{0};
  Duration wall_skew_{0};
};

}  // namespace nyala::simulation
