// Establishes one TCP connection to a host that may have several addresses.
#pragma once

#include <deque>
#include <memory>

#include "runtime/posix/address.h"
#include "runtime/posix/event_loop.h"
#include "runtime/posix/host_resolver.h"

namespace nyala::posix {

// Starts an attempt at the next address whenever one fails or is overdue, and takes the first that
// succeeds (RFC 8305). Destroying it cancels all of them.
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  // May run inside Start(), and releases the connector. For errors, see IsConnectionRefused().
  using Callback = absl::AnyInvocable<void(absl::StatusOr<Descriptor>)>;

  TcpConnector(EventLoop& loop, HostResolver& resolver, HostAndPort target, Callback on_done);

  void Start();

  bool is_resolving() const { return addresses_.empty(); }

 private:
  void HandleAddresses(absl::StatusOr<IpAddresses> addresses);
  void StartNextAttempt();
  void HandleAttemptResult(size_t attempt_index, int error_number);

  EventLoop& loop_;
  HostResolver& resolver_;
  const HostAndPort target_;
  Callback on_done_;
  IpAddresses addresses_;
  std::deque<WatchedDescriptor> attempts_;  // At the first of `addresses_`.
  size_t failure_count_ = 0;
  bool was_refused_ = false;
  Timer attempt_timer_;
};

}  // namespace nyala::posix
