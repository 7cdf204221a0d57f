#include "runtime/posix/descriptor_limit.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "absl/strings/str_format.h"

namespace nyala::posix {
namespace {

constexpr rlim_t kMinDescriptorCount = 1024;
constexpr rlim_t kReservedDescriptorCount = 32768;  // 256 KiB of kernel memory.

}  // namespace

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

  // Each doubling of the descriptor table blocks a multithreaded process for an RCU grace period,
  // about 40 ms, and a failover brings new connections. See journal/decisions/event-loop-stalls.md.
  const auto last_index = static_cast<int>(std::min(limit.rlim_max, kReservedDescriptorCount) - 1);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_index));
  return absl::OkStatus();
}

}  // namespace nyala::posix
