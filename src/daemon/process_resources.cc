#include "daemon/process_resources.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "absl/strings/str_format.h"

namespace nyala::daemon {
namespace {

constexpr Duration kLockRetryInterval = 10ms;

}  // namespace

absl::StatusOr<std::unique_ptr<DirectoryLock>> DirectoryLock::Acquire(const std::string& path,
                                                                      Duration timeout, Mode mode) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, "cannot open the data directory " + path);
  auto lock = std::make_unique<DirectoryLock>(descriptor);
  const int operation = (mode == Mode::kShared ? LOCK_SH : LOCK_EX) | LOCK_NB;
  for (Duration waited{}; flock(descriptor, operation) != 0; waited += kLockRetryInterval) {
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

}  // namespace nyala::daemon
