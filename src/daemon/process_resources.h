// The operating system's resources that a server process claims.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "runtime/runtime.h"

namespace nyala::daemon {

// Keeps other processes out of a directory until it is destroyed. It locks the directory itself, so
// there is no lock file to delete or restore by mistake.
class DirectoryLock {
 public:
  // Waits up to `timeout` for a previous holder that is still exiting.
  static absl::StatusOr<std::unique_ptr<DirectoryLock>> Acquire(const std::string& path,
                                                                Duration timeout);

  explicit DirectoryLock(int descriptor) : descriptor_(descriptor) {}
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

 private:
  const int descriptor_;
};

// Raises the soft limit on open files to the hard limit, and fails if that is too low for a server.
absl::Status RaiseDescriptorLimit();

// Called before any other thread starts. See journal/process-runtime.md.
void ConfigureAllocator(int core_count);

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
