#include "daemon/process_resources.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "absl/strings/str_format.h"

namespace nyala::daemon {
namespace {

constexpr rlim_t kMinDescriptorCount = 1024;
constexpr Duration kLockRetryInterval = 10ms;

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

}  // namespace nyala::daemon
