// The loads of the tablets that their leaders list as their busiest. See docs/placement.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "base/units.h"
#include "proto/master.pb.h"

namespace nyala::master {

// A load of one whole core. Loads are in microseconds of estimated CPU time per second.
inline constexpr int64_t kCoreLoad = 1'000'000;
inline constexpr uint64_t kMaxLoad = 1000 * kCoreLoad;  // Of a report, so that no sum overflows.

struct TabletLoad {
  static TabletLoad FromProto(const proto::TabletLoad& message) {
    return {static_cast<int64_t>(std::min(message.replica_load(), kMaxLoad)),
            static_cast<int64_t>(std::min(message.leader_load(), kMaxLoad))};
  }

  int64_t GetLoadOnLeader() const { return replica_load + leader_load; }

  int64_t replica_load = 0;  // On each replica.
  int64_t leader_load = 0;   // On the leader, in addition.
  Duration expiry_time{};    // A running time.
};

// An entry outlasts a change of leader, so the load follows the tablet at once. The tablet may no
// longer exist.
using TabletLoads = absl::btree_map<TabletId, TabletLoad>;

}  // namespace nyala::master
