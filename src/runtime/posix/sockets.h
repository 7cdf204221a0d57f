// System calls on non-blocking TCP sockets. Failures set `errno`.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <system_error>

#include <boost/asio/ip/tcp.hpp>

#include "runtime/posix/poller.h"
#include "runtime/posix/private_sockets.h"

namespace nyala::posix {

using Endpoint = boost::asio::ip::tcp::endpoint;

inline std::string DescribeError(int error_number) {
  return std::system_category().message(error_number);
}

inline Descriptor OpenSocket(const Endpoint& endpoint) {
  return Descriptor(
      OpenPrivateSocket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC));
}

template <typename Value>
bool SetSocketOption(int descriptor, int level, int name, const Value& value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

// Makes close() discard the unsent bytes and reset the connection.
inline void ResetOnClose(int descriptor) {
  SetSocketOption(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

// `get_address` is getsockname or getpeername.
inline std::optional<Endpoint> GetEndpoint(int descriptor,
                                           int (*get_address)(int, sockaddr*, socklen_t*)) {
  Endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  if (get_address(descriptor, endpoint.data(), &size) != 0) return std::nullopt;
  return endpoint;
}

}  // namespace nyala::posix
