// The intervals of wall time that a server has not seen pass: forward jumps of the clocks, and its
// own downtime, which looks the same. They do not count towards the age of history, so no jump
// expires any. See journal/decisions/expiry-clocks.md.
#pragma once

#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/units.h"
#include "proto/replica_storage.pb.h"

namespace nyala::replication {

class ClockGaps {
 public:
  // Beyond it, the two nearest gaps are merged.
  static constexpr int kMaxGapCount = 32;

  // The time from `list.last_time()` to the first reading is a gap. So an outdated list, such as
  // one from before a jump, only delays the expiry.
  explicit ClockGaps(proto::ClockGapList list) : list_(std::move(list)) {}

  const proto::ClockGapList& list() const { return list_; }

  // `wall_time` is 0 while it is unknown.
  void RecordReading(Timestamp wall_time, MonotonicTime now);

  // Returns `time`, but at most the last reading, minus the gaps among which the last `retention`
  // of observed time before it lies.
  Timestamp SubtractGaps(Timestamp time, Duration retention) const;

 private:
  void AddGap(Timestamp start_time, Timestamp end_time);

  proto::ClockGapList list_;
  // Wall time minus monotonic time, at the first reading or the last jump.
  std::optional<Duration> offset_;
};

}  // namespace nyala::replication
