// Sums over replicas, for gauges.
#pragma once

#include <cstdint>

#include "tserver/tablet.h"

namespace nyala::tserver {

struct ReplicaTotals {
  void AddTablet(Tablet& tablet) {
    const storage::TabletStoreStatistics statistics = tablet.store().GetStatistics();
    ++replica_count;
    leader_count += tablet.replica().IsReadyLeader() ? 1 : 0;
    stored_bytes += static_cast<int64_t>(statistics.stored_bytes);
    segment_count += static_cast<int64_t>(statistics.segment_count);
  }

  int64_t replica_count = 0;
  int64_t leader_count = 0;
  int64_t stored_bytes = 0;
  int64_t segment_count = 0;
};

}  // namespace nyala::tserver
