#include "daemon/allocator.h"

#include "daemon/process_usage.h"

// The sanitizers bring their own allocator.
#ifdef NYALA_USES_JEMALLOC
#include <jemalloc/jemalloc.h>

// Each arena keeps its own free pages, so there are few. Free pages are returned within 10 s,
// which spares a busy loop most page faults. An idle or full server returns them at once.
// NOLINTNEXTLINE(readability-identifier-naming): jemalloc reads this symbol.
const char* malloc_conf = "narenas:2,dirty_decay_ms:10000,muzzy_decay_ms:0";
#endif

namespace nyala::daemon {
namespace {

constexpr Duration kActivityCheckInterval = 2s;
constexpr Duration kMaxIdleCpuTime = kActivityCheckInterval / 25;
// Memory is released again only after this much CPU time, or this many page faults.
constexpr Duration kMinCpuTimeBetweenReleases = 500ms;
constexpr int64_t kMinFaultsBetweenReleases = 256;

}  // namespace

void ReleaseFreeMemory() {
#ifdef NYALA_USES_JEMALLOC
  static_assert(MALLCTL_ARENAS_ALL == 4096);
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
#endif
}

IdleMemoryReleaser::IdleMemoryReleaser(const Runtime& runtime)
    : runtime_(runtime), timer_(runtime.executor) {
  CheckActivity();
}

void IdleMemoryReleaser::CheckActivity() {
  const CpuUsage usage = GetCpuUsage();
  const bool is_idle = usage.cpu_time - checked_cpu_time_ <= kMaxIdleCpuTime;
  checked_cpu_time_ = usage.cpu_time;
  if (is_idle && (usage.cpu_time - released_cpu_time_ >= kMinCpuTimeBetweenReleases ||
                  usage.page_fault_count - released_fault_count_ >= kMinFaultsBetweenReleases)) {
    released_cpu_time_ = usage.cpu_time;
    released_fault_count_ = usage.page_fault_count;
    // It holds the lock of the loop's arena, so it must not run at a low priority.
    runtime_.executor.RunOnWorker(WorkQueue::kRead, ReleaseFreeMemory, nullptr);
  }
  timer_.Start(runtime_.clock.GetMonotonicTime() + kActivityCheckInterval,
               [this] { CheckActivity(); });
}

}  // namespace nyala::daemon
