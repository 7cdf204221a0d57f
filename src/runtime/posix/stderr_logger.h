// The logger of a real process.
#pragma once

#include <memory>

#include "base/logger.h"

namespace nyala::posix {

// Writes lines of the form "2027-01-06T14:30:45.123456Z info text" to standard error. A
// thread writes them, and lines are dropped while 1 MiB of them waits for it.
std::unique_ptr<Logger> CreateStderrLogger(LogLevel minimum_level);

}  // namespace nyala::posix
