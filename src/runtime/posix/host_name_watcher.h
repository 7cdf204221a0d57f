// Tells when the host name of an open connection no longer has the connection's IP address.
#pragma once

#include <memory>
#include <string>

#include "runtime/posix/host_resolver.h"

namespace nyala::posix {

// A connection that followed an outdated answer may have reached another server, which keeps it
// open. Such an answer expires at an unknown time, so the checks never end, but their interval
// grows with the connection's age. A failed lookup is no evidence.
class HostNameWatcher : public std::enable_shared_from_this<HostNameWatcher> {
 public:
  // `on_moved` runs at most once, and may destroy the watcher.
  HostNameWatcher(Executor& executor, HostResolver& resolver, std::string host, IpAddress address,
                  Task on_moved);

  void ScheduleCheck();

 private:
  void CheckAddresses(const absl::StatusOr<IpAddresses>& addresses);

  HostResolver& resolver_;
  const std::string host_;
  const IpAddress address_;
  Task on_moved_;
  const MonotonicTime start_time_ = std::chrono::steady_clock::now();
  Timer check_timer_;
};

}  // namespace nyala::posix
