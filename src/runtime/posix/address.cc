#include "runtime/posix/address.h"

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "runtime/posix/host_resolver.h"

namespace nyala::posix {

std::string HostAndPort::ToString() const {
  return absl::StrContains(host, ':') ? absl::StrFormat("[%s]:%d", host, port)
                                      : absl::StrFormat("%s:%d", host, port);
}

absl::StatusOr<HostAndPort> ParseAddress(const std::string& address) {
  const size_t separator = address.rfind(':');
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (separator == std::string::npos || host.empty() ||
      !absl::SimpleAtoi(address.substr(separator + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        absl::StrFormat("address \"%s\" is not of the form HOST:PORT", address));
  }
  return HostAndPort{std::move(host), static_cast<uint16_t>(port)};
}

absl::StatusOr<AddressScope> GetAddressScope(const std::string& address) {
  NYALA_ASSIGN_OR_RETURN(const HostAndPort parsed, ParseAddress(address));
  NYALA_ASSIGN_OR_RETURN(const IpAddresses ip_addresses, ResolveAddress(parsed));
  for (const IpAddress& ip_address : ip_addresses) {
    if (ip_address.is_unspecified()) return AddressScope::kAllInterfaces;
    if (!ip_address.is_loopback()) return AddressScope::kExternal;
  }
  return AddressScope::kLoopback;
}

}  // namespace nyala::posix
