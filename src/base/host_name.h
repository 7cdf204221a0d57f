// Identifies the machine behind an address.
#pragma once

#include <string>
#include <string_view>

#include "absl/strings/ascii.h"

namespace nyala {

inline std::string_view RemovePort(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

// The host part of a HOST:PORT address, in lower case. Empty for a loopback address: a cluster on
// one machine treats each process as a machine of its own.
inline std::string GetHostName(const std::string& address) {
  std::string host = absl::AsciiStrToLower(std::string(RemovePort(address)));
  if (host == "localhost" || host == "[::1]" || host.starts_with("127.")) host.clear();
  return host;
}

}  // namespace nyala
