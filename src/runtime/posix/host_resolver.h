// Resolves host names without blocking the loop. See journal/decisions/name-resolution.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/asio/ip/address.hpp>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "runtime/executor.h"
#include "runtime/posix/address.h"

namespace nyala::posix {

using IpAddress = boost::asio::ip::address;
using IpAddresses = std::vector<IpAddress>;

bool IsIpAddress(const std::string& host);

// Asks the system's resolver, and blocks. A result is never empty.
absl::StatusOr<IpAddresses> ResolveAddress(const HostAndPort& address);

// Used on the loop only. A lookup outlives the connection that started it, so a caller whose
// timeout is shorter than the lookup succeeds on a later attempt.
class HostResolver {
 public:
  using Callback = absl::AnyInvocable<void(absl::StatusOr<IpAddresses>)>;

  explicit HostResolver(Executor& executor);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  ~HostResolver();  // Does not wait for running lookups.

  // Calls `on_done` inside this call for an IP address, and for a name with a recent result. An
  // older result is used if its refresh is slow, and is kept while no name server answers.
  void ResolveHost(const std::string& host, Callback on_done);

  // Moves `address` to the end of the later results for `host`.
  void DemoteAddress(const std::string& host, const IpAddress& address);

 private:
  struct Entry {
    explicit Entry(Executor& executor) : refresh_timer(executor) {}

    absl::StatusOr<IpAddresses> result;
    std::optional<MonotonicTime> result_time;
    bool is_lookup_running = false;
    std::vector<Callback> waiters;
    Timer refresh_timer;  // Pending while waiters await a refresh.
  };
  struct LookupQueue;

  void StartLookup(const std::string& host);
  void FinishLookup(const std::string& host, absl::StatusOr<IpAddresses> result);
  static void AnswerWaiters(Entry& entry);

  std::map<std::string, Entry> entries_;
  const std::shared_ptr<LookupQueue> queue_;
};

}  // namespace nyala::posix
