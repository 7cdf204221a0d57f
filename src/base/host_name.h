// Identifies the machine behind an address.
#pragma once

#include <string>

#include "absl/strings/ascii.h"

namespace nyala {

// The host part of a HOST:PORT address, in lower case. Empty for a loopback address: a cluster on
// one machine treats each process as a machine of its own.
inline std::string GetHostName(const std::string& address) {
  std::string host = absl::AsciiStrToLower(address.substr(0, address.rfind(':')));
  if (host == "localhost" || host == "[::1]" || host.starts_with("127.")) host.clear();
  return host;
}

}  // namespace nyala
