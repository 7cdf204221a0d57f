// Limits the write rate of one tablet whose compactions fall behind. See
// journal/decisions/write-stalls.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace nyala::storage {

// The rate falls exponentially with the number of excess segments, so it settles at whatever
// compaction sustains, without an estimate of that.
class WritePacer {
 public:
  // Returns zero and charges `byte_count` if the write may start, and otherwise the time until it
  // may. `excess_segment_count` is the number of live segments above the limit.
  Duration AdmitWrite(uint64_t byte_count, size_t excess_segment_count, MonotonicTime now);

 private:
  MonotonicTime next_free_time_;
};

}  // namespace nyala::storage
