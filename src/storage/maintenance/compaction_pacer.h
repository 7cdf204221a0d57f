// Leaves a contended disk to copies. See journal/decisions/log-priority.md.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "runtime/scheduler.h"

namespace nyala::storage {

// From this backlog on, a store is compacted before the others, and compactions accelerate.
inline constexpr double kToleratedBacklog = 0.5;

// Returns the multiple of their usual rate that compactions get at `backlog`. See ChargeBytes().
double ComputeUrgencyFactor(double backlog);

// Compactions and copies share what the log leaves of the disk. Beside copies, compactions write a
// fraction of what flushes do, and more as their backlog grows.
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
