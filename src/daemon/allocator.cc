#include "daemon/allocator.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "daemon/process_usage.h"

// The sanitizers bring their own allocator.
#ifdef NYALA_USES_JEMALLOC
#include <jemalloc/jemalloc.h>

// Each arena keeps its own free pages, so there are few. Free pages are returned within 10 s,
// which spares a busy loop most page faults. An idle or full server returns them at once.
// A thread of the allocator does that, or the first request after a pause would pay for all of it.
// Large blocks get no arena of their own; see SizeAllocator().
// NOLINTNEXTLINE(readability-identifier-naming): jemalloc reads this symbol.
const char* malloc_conf =
    "narenas:2,dirty_decay_ms:10000,muzzy_decay_ms:0,oversize_threshold:0,"
    "background_thread:true,max_background_threads:1";
#endif

namespace nyala::daemon {
namespace {

constexpr Duration kActivityCheckInterval = 2s;
constexpr Duration kMaxIdleCpuTime = kActivityCheckInterval / 25;
// Memory is released again only after this much CPU time, or this many page faults.
constexpr Duration kMinCpuTimeBetweenReleases = 500ms;
constexpr int64_t kMinFaultsBetweenReleases = 256;

}  // namespace

void SizeAllocator([[maybe_unused]] uint64_t memory_limit_bytes) {
#ifdef NYALA_USES_JEMALLOC
  size_t threshold_bytes = std::max<size_t>(memory_limit_bytes / 16, 8 * kMiB);
  // An arena exists only once a thread has used it. This thread ends in its own.
  for (unsigned arena_index : {1U, 0U}) {
    mallctl("thread.arena", nullptr, nullptr, &arena_index, sizeof(arena_index));
    mallctl(absl::StrCat("arena.", arena_index, ".oversize_threshold").c_str(), nullptr, nullptr,
            &threshold_bytes, sizeof(threshold_bytes));
  }
#endif
}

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
