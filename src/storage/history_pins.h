// Remembers the timestamps of recent scans, so that the history that they read is kept.
#pragma once

#include <algorithm>
#include <limits>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala::storage {

// A pin covers a whole table, because a scan reaches some of its tablets late. It lasts between one
// and about two times `duration`, provided that ExpirePins() is called regularly.
class HistoryPins {
 public:
  HistoryPins(Duration duration, MonotonicTime now) : duration_(duration), period_start_(now) {}

  void PinTimestamp(TableId table_id, Timestamp timestamp) {
    Timestamp& oldest = current_.try_emplace(table_id, timestamp).first->second;
    oldest = std::min(oldest, timestamp);
  }

  // Returns the highest timestamp if there is no pin.
  Timestamp GetOldestPin(TableId table_id) const {
    Timestamp oldest = std::numeric_limits<Timestamp>::max();
    for (const auto* pins : {&current_, &previous_}) {
      const auto found = pins->find(table_id);
      if (found != pins->end()) oldest = std::min(oldest, found->second);
    }
    return oldest;
  }

  void ExpirePins(MonotonicTime now) {
    if (now - period_start_ < duration_) return;
    previous_ = std::exchange(current_, {});
    period_start_ = now;
  }

 private:
  const Duration duration_;
  MonotonicTime period_start_;
  absl::btree_map<TableId, Timestamp> current_;
  absl::btree_map<TableId, Timestamp> previous_;
};

}  // namespace nyala::storage
