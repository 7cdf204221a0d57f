// TCP streams on the event loop.
#pragma once

#include <memory>

#include "base/logger.h"
#include "base/metrics.h"
#include "runtime/network.h"
#include "runtime/posix/event_loop.h"

namespace nyala::posix {

// Its streams call StreamHandler::OnBytesRead() directly after GetReadBuffer(), if at all.
// `discards_unsent_bytes` is as in PosixRuntimeOptions.
std::unique_ptr<Network> CreateTcpNetwork(EventLoop& loop, Logger& logger, Metrics& metrics,
                                          bool discards_unsent_bytes);

}  // namespace nyala::posix
