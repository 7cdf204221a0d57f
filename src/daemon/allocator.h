// Configures jemalloc, and returns its free memory. See journal/decisions/allocator.md.
#pragma once

#include "runtime/runtime.h"

namespace nyala::daemon {

// jemalloc returns a free range of 8 MiB to the kernel at once, so large log batches would fault
// their pages in each time. This raises that size to a sixteenth of `memory_limit_bytes`. Called on
// the main thread. See journal/decisions/full-load-failover.md.
void SizeAllocator(uint64_t memory_limit_bytes);

// Blocks. jemalloc's own decay takes 2 s, and advances only while the process allocates.
void ReleaseFreeMemory();

// Returns freed memory to the kernel when the process has become idle. Under load the allocator
// keeps it, because faulting the pages in again is expensive.
class IdleMemoryReleaser {
 public:
  explicit IdleMemoryReleaser(const Runtime& runtime);

 private:
  void CheckActivity();

  const Runtime runtime_;
  Timer timer_;
  Duration checked_cpu_time_{};
  Duration released_cpu_time_{};  // At the last release.
  int64_t released_fault_count_ = 0;
};

}  // namespace nyala::daemon
