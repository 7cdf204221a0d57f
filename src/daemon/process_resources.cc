#include "daemon/process_resources.h"

#include <fcntl.h>
#include <malloc.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "absl/strings/str_format.h"
#include "daemon/process_usage.h"

namespace nyala::daemon {
namespace {

constexpr rlim_t kMinDescriptorCount = 1024;
constexpr Duration kLockRetryInterval = 10ms;

constexpr int kMaxArenaCount = 4;
constexpr int kMmapThresholdBytes = 32 * kMiB;  // The maximum that glibc accepts.
constexpr int kTrimThresholdBytes = 64 * kMiB;

constexpr Duration kActivityCheckInterval = 2s;
constexpr Duration kMaxIdleCpuTime = kActivityCheckInterval / 25;
// Memory is released again only after this much CPU time, or this many page faults.
constexpr Duration kMinCpuTimeBetweenReleases = 500ms;
constexpr int64_t kMinFaultsBetweenReleases = 256;

}  // namespace

absl::StatusOr<std::unique_ptr<DirectoryLock>> DirectoryLock::Acquire(const std::string& path,
                                                                      Duration timeout) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, "cannot open the data directory " + path);
  auto lock = std::make_unique<DirectoryLock>(descriptor);
  for (Duration waited{}; flock(descriptor, LOCK_EX | LOCK_NB) != 0; waited += kLockRetryInterval) {
    if (errno != EWOULDBLOCK) return absl::ErrnoToStatus(errno, "cannot lock " + path);
    if (waited >= timeout) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the data directory %s is in use by another process; stop that process, or pass another "
          "--data-dir",
          path));
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return lock;
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

absl::Status RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return absl::ErrnoToStatus(errno, "getrlimit");
  if (limit.rlim_max < kMinDescriptorCount) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the hard limit on open file descriptors is %d, and a server needs at least %d; raise it "
        "with `ulimit -Hn` or systemd's LimitNOFILE",
        limit.rlim_max, kMinDescriptorCount));
  }
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return absl::ErrnoToStatus(errno, "setrlimit");
  return absl::OkStatus();
}

void ConfigureAllocator(int core_count) {
  // Each arena keeps its own free memory. Two keep the workers off the loop's lock.
  mallopt(M_ARENA_MAX, std::clamp(core_count, 2, kMaxArenaCount));
  // Batches, frames and pages are then reused from the heap instead of being mapped each time.
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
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
    runtime_.executor.RunOnWorker(
        WorkQueue::kRead, [] { malloc_trim(0); }, nullptr);
  }
  timer_.Start(runtime_.clock.GetMonotonicTime() + kActivityCheckInterval,
               [this] { CheckActivity(); });
}

}  // namespace nyala::daemon
