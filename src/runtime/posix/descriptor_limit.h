// Prepares a process for thousands of connections.
#pragma once

#include "absl/status/status.h"

namespace nyala::posix {

// Raises the soft limit on open files to the hard limit, and fails if that is too low. Must be
// called before a second thread starts.
absl::Status RaiseDescriptorLimit();

}  // namespace nyala::posix
