// Network addresses of the form HOST:PORT.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace nyala::posix {

struct HostAndPort {
  std::string host;  // A name or an IP address. IPv6 addresses are without their brackets.
  uint16_t port = 0;

  std::string ToString() const;
};

absl::StatusOr<HostAndPort> ParseAddress(const std::string& address);

enum class AddressScope { kLoopback, kAllInterfaces, kExternal };

// Resolves `address`, blocking, and tells who can reach a listener on it.
absl::StatusOr<AddressScope> GetAddressScope(const std::string& address);

}  // namespace nyala::posix
