// The logger of a real process.
#pragma once

#include <memory>

#include "base/logger.h"

namespace nyala::posix {

// Writes lines of the form "2027-01-06T14:30:45.123456Z info text" to standard error.
std::unique_ptr<Logger> CreateStderrLogger(LogLevel minimum_level);

}  // namespace nyala::posix
