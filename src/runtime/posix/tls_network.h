// Mutual TLS over another network (docs/security.md).
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/logger.h"
#include "base/metrics.h"
#include "runtime/executor.h"
#include "runtime/network.h"

namespace nyala::posix {

// A stream closes with Unauthenticated if either side refuses the other's certificate. Listen()
// needs a valid certificate with the role node, and Connect() accepts only such a server.
//
// All streams share one read buffer, so those of `transport` must call OnBytesRead() directly after
// GetReadBuffer().
absl::StatusOr<std::unique_ptr<Network>> CreateTlsNetwork(std::unique_ptr<Network> transport,
                                                          const std::string& certificate_directory,
                                                          Executor& executor, Logger& logger,
                                                          Metrics& metrics);

}  // namespace nyala::posix
