// Spreads compaction over time while rows arrive. See journal/compaction-pacing.md.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "storage/storage_options.h"

namespace nyala::storage {

// Tablets under even traffic need their merges at the same time, and such a wave would saturate the
// disk. The allowed rate follows the flush rate, and rises with the square of the segment count. A
// merge that waits also gains inputs, so fewer bytes are rewritten.
class CompactionPacer {
 public:
  explicit CompactionPacer(const StorageOptions& options) : options_(options) {}

  void RecordFlush(uint64_t byte_count, MonotonicTime now);

  // Returns when a step of `byte_count` may start, for a tablet with `live_segment_count`.
  MonotonicTime ReserveStep(uint64_t byte_count, uint64_t live_segment_count, MonotonicTime now);

 private:
  double GetRecentFlushBytes(MonotonicTime now) const;

  const StorageOptions& options_;
  double recent_flush_bytes_ = 0;  // Decays exponentially; as of `last_flush_time_`.
  MonotonicTime last_flush_time_;
  MonotonicTime next_step_time_;
};

}  // namespace nyala::storage
