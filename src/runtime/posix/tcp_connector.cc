#include "runtime/posix/tcp_connector.h"

#include <fcntl.h>

#include <utility>

#include "absl/strings/str_cat.h"

namespace nyala::posix {
namespace {

using boost::asio::ip::tcp;

// The minimum that RFC 8305 recommends, since callers give up on a silent server after 400 ms.
constexpr Duration kAttemptDelay = 100ms;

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
  Socket& socket = attempts_.emplace_back(loop_.io_context());
  socket.async_connect(
      tcp::endpoint(addresses_[index], target_.port),
      loop_.DeferHandler([weak = weak_from_this(), index](boost::system::error_code error) {
        if (const auto self = weak.lock()) self->HandleAttemptResult(index, error);
      }));
  if (socket.is_open()) fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  if (attempts_.size() == addresses_.size()) return attempt_timer_.Cancel();
  attempt_timer_.Start(std::chrono::steady_clock::now() + kAttemptDelay,
                       [this] { StartNextAttempt(); });
}

void TcpConnector::HandleAttemptResult(size_t attempt_index, boost::system::error_code error) {
  Socket& socket = attempts_[attempt_index];
  boost::system::error_code ignored_error;
  if (!error && socket.local_endpoint(ignored_error) ==
                    tcp::endpoint(addresses_[attempt_index], target_.port)) {
    // Without a listener, TCP connects a socket to itself if it draws the same port. The reset
    // frees that port at once for the server that owns it.
    socket.set_option(Socket::linger(true, 0), ignored_error);
    error = boost::asio::error::connection_refused;
  }
  if (!error) return on_done_(std::move(socket));

  socket.close(ignored_error);
  was_refused_ |= error == boost::asio::error::connection_refused;
  if (++failure_count_ == addresses_.size()) {
    on_done_(was_refused_ ? absl::NotFoundError("connection refused")
                          : absl::UnavailableError("cannot connect: " + error.message()));
  } else if (attempts_.size() < addresses_.size()) {
    StartNextAttempt();
  }
}

}  // namespace nyala::posix
