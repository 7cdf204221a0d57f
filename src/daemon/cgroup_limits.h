// Reads the limits that Linux control groups, version 1 or 2, put on this process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace nyala::daemon {

struct CgroupLimits {
  std::optional<uint64_t> core_count;  // The CPU quota, rounded up.
  std::optional<uint64_t> memory_bytes;
};

// Returns the lowest limits of the process's group and its ancestors. A file that is missing or
// holds no number sets no limit. `root_directory` holds `proc` and `sys`.
CgroupLimits ReadCgroupLimits(const std::string& root_directory = "/");

}  // namespace nyala::daemon
