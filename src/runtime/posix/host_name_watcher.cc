#include "runtime/posix/host_name_watcher.h"

#include <algorithm>
#include <utility>

namespace nyala::posix {
namespace {

constexpr Duration kMinCheckInterval = 1s;
// A connection is checked about 90 times in its first day.
constexpr int kAgeToIntervalRatio = 8;

}  // namespace

HostNameWatcher::HostNameWatcher(Executor& executor, HostResolver& resolver, std::string host,
                                 IpAddress address, Task on_moved)
    : resolver_(resolver),
      host_(std::move(host)),
      address_(std::move(address)),
      on_moved_(std::move(on_moved)),
      check_timer_(executor) {}

void HostNameWatcher::ScheduleCheck() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const Duration interval = std::max(kMinCheckInterval, (now - start_time_) / kAgeToIntervalRatio);
  check_timer_.Start(now + interval, [this] {
    resolver_.ResolveHost(host_, [weak = weak_from_this()](const auto& addresses) {
      if (const auto self = weak.lock()) self->CheckAddresses(addresses);
    });
  });
}

void HostNameWatcher::CheckAddresses(const absl::StatusOr<IpAddresses>& addresses) {
  if (addresses.ok() && std::ranges::count(*addresses, address_) == 0) return on_moved_();
  ScheduleCheck();
}

}  // namespace nyala::posix
