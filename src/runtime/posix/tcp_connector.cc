#include "runtime/posix/tcp_connector.h"

#include <cerrno>
#include <utility>

#include "absl/strings/str_cat.h"
#include "runtime/posix/sockets.h"

namespace nyala::posix {
namespace {

// The minimum that RFC 8305 recommends, since callers give up on a silent server after 400 ms.
constexpr Duration kAttemptDelay = 100ms;

int TakeSocketError(int descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  return getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 ? error_number
                                                                                 : errno;
}

}  // namespace

TcpConnector::TcpConnector(EventLoop& loop, HostResolver& resolver, HostAndPort target,
                           Callback on_done)
    : loop_(loop),
      resolver_(resolver),
      target_(std::move(target)),
      on_done_(std::move(on_done)),
      attempt_timer_(loop) {}

void TcpConnector::Start() {
  resolver_.ResolveHost(target_.host, [weak = weak_from_this()](auto addresses) {
    if (const auto self = weak.lock()) self->HandleAddresses(std::move(addresses));
  });
}

void TcpConnector::HandleAddresses(absl::StatusOr<IpAddresses> addresses) {
  if (!addresses.ok()) {
    return on_done_(absl::UnavailableError(
        absl::StrCat("cannot resolve the host name: ", addresses.status().message())));
  }
  addresses_ = *std::move(addresses);
  StartNextAttempt();
}

void TcpConnector::StartNextAttempt() {
  const size_t index = attempts_.size();
  if (index > 0) resolver_.DemoteAddress(target_.host, addresses_[index - 1]);
  WatchedDescriptor& socket = attempts_.emplace_back(loop_.poller(), [this, index](uint32_t) {
    shared_from_this()->HandleAttemptResult(index, TakeSocketError(attempts_[index].number()));
  });
  const Endpoint endpoint(addresses_[index], target_.port);
  socket.Exchange(OpenSocket(endpoint));
  if (!socket.is_valid() ||
      (connect(socket.number(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) ||
      !socket.Watch(EPOLLOUT)) {
    loop_.Post([weak = weak_from_this(), index, error_number = errno] {
      if (const auto self = weak.lock()) self->HandleAttemptResult(index, error_number);
    });
  }
  if (attempts_.size() == addresses_.size()) return attempt_timer_.Cancel();
  attempt_timer_.Start(std::chrono::steady_clock::now() + kAttemptDelay,
                       [this] { StartNextAttempt(); });
}

void TcpConnector::HandleAttemptResult(size_t attempt_index, int error_number) {
  Descriptor socket = attempts_[attempt_index].Exchange(Descriptor());
  if (error_number == 0 && GetEndpoint(socket.number(), getsockname) ==
                               Endpoint(addresses_[attempt_index], target_.port)) {
    // Without a listener, TCP connects a socket to itself if it draws the same port. The reset
    // frees that port at once for the server that owns it.
    ResetOnClose(socket.number());
    error_number = ECONNREFUSED;
  }
  if (error_number == 0) return on_done_(std::move(socket));

  was_refused_ |= error_number == ECONNREFUSED;
  if (++failure_count_ == addresses_.size()) {
    on_done_(was_refused_
                 ? absl::NotFoundError("connection refused")
                 : absl::UnavailableError("cannot connect: " + DescribeError(error_number)));
  } else if (attempts_.size() < addresses_.size()) {
    StartNextAttempt();
  }
}

}  // namespace nyala::posix
