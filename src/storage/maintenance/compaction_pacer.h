// Spreads compactions evenly over time while the disk is contended. See
// journal/decisions/write-stalls.md.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "runtime/scheduler.h"

namespace nyala::storage {

// Tablets that are written evenly all need their merges at the same time. At full speed those would
// saturate the disk, and then leave it idle. So compactions write about as fast as flushes do, and
// faster as their backlog grows.
class CompactionPacer {
 public:
  void RecordFlush(uint64_t byte_count, MonotonicTime now);

  // Charges the bytes that a compaction has written, and returns the time at which it may continue.
  // `backlog` is the highest live segment count, divided by `max_live_segment_count`.
  MonotonicTime ChargeBytes(uint64_t byte_count, double backlog, DiskContention contention,
                            MonotonicTime now);

 private:
  double GetFlushBytesPerSecond(MonotonicTime now) const;

  double flush_bytes_per_second_ = 0;  // As of `flush_time_`.
  MonotonicTime flush_time_;
  MonotonicTime next_free_time_;
};

}  // namespace nyala::storage
