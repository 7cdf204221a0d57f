// What work costs on a simulated machine.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace nyala::simulation {

struct ResourceCost {
  ResourceCost operator*(int64_t factor) const {
    return {per_operation * factor, per_mib * factor};
  }

  Duration ComputeDuration(uint64_t byte_count) const {
    return per_operation + per_mib * static_cast<int64_t>(byte_count) / static_cast<int64_t>(kMiB);
  }

  Duration per_operation{0};
  Duration per_mib{0};
};

// By default, nothing takes time.
struct MachineCapacity {
  // About a server with a 10 Gbit/s link and a solid-state disk.
  static MachineCapacity CreateTypical() {
    return {.task = {5us}, .socket_call = {10us, 2ms}, .link = {100ns, 1ms}, .disk = {20us, 1ms}};
  }

  ResourceCost task;         // CPU time of each task, timer and piece of work.
  ResourceCost socket_call;  // CPU time of the loop for sending or receiving, and for the handling.
  ResourceCost link;         // Of each segment, in each direction.
  ResourceCost disk;         // Of each read and write.
};

// Serves one operation at a time, in order.
class SerialResource {
 public:
  // Operations that are already queued keep their times, but delay no later ones.
  void SetCost(ResourceCost cost) {
    cost_ = cost;
    idle_time_ = {};
  }

  // Returns the simulation time at which an operation that arrives at `now` ends.
  Duration Reserve(Duration now, uint64_t byte_count) {
    return idle_time_ = std::max(idle_time_, now) + cost_.ComputeDuration(byte_count);
  }

 private:
  ResourceCost cost_;
  Duration idle_time_{0};
};

}  // namespace nyala::simulation
