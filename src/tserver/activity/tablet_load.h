// What the requests of one tablet cost its server. See docs/placement.md.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/units.h"
#include "tserver/activity/key_sampler.h"

namespace nyala::tserver {

// Costs come from counts, so they do not depend on the machine's speed or on its other work. Loads
// are costs in microseconds per second. Only LoadMeter changes the members.
struct TabletLoad {
  // May be called while the tablet stages rows on another thread.
  void SampleKey(std::string_view key) const {
    if (sampler) sampler->RecordKey(key);
  }

  // Of a write, the leader has as much again.
  uint64_t GetLeaderLoad() const { return uint64_t{write_load} + read_load; }
  uint64_t GetTotalLoad(bool is_leader) const {
    return write_load + (is_leader ? GetLeaderLoad() : read_load);
  }

  // In the current window.
  Duration write_cost{};  // For a follower.
  Duration read_cost{};
  // Averages over the past windows.
  uint32_t write_load = 0;
  uint32_t read_load = 0;
  bool is_active = false;               // LoadMeter visits the tablet.
  std::unique_ptr<KeySampler> sampler;  // Only for the server's busiest leaders.
};

}  // namespace nyala::tserver
