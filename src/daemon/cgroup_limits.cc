#include "daemon/cgroup_limits.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

#include "absl/strings/str_split.h"

namespace nyala::daemon {
namespace {

using Path = std::filesystem::path;

// Returns 0 for "max", and -1 is the unlimited quota of version 1.
int64_t ReadNumber(const Path& path) {
  int64_t value = 0;
  std::ifstream(path) >> value;
  return value;
}

void LowerLimit(std::optional<uint64_t>& limit, int64_t value) {
  if (value > 0) limit = std::min<uint64_t>(limit.value_or(value), value);
}

void ReadGroupLimits(const Path& directory, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    LowerLimit(limits.memory_bytes, ReadNumber(directory / name));
  }
  int64_t quota = ReadNumber(directory / "cpu.cfs_quota_us");
  int64_t period = ReadNumber(directory / "cpu.cfs_period_us");
  std::ifstream(directory / "cpu.max") >> quota >> period;
  if (quota > 0 && period > 0) LowerLimit(limits.core_count, (quota - 1) / period + 1);
}

}  // namespace

CgroupLimits ReadCgroupLimits(const std::string& root_directory) {
  CgroupLimits limits;
  std::ifstream groups(Path(root_directory) / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The hierarchy's ID, its controllers (none in version 2), and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // A container mounts its own group in place of the hierarchy's root.
    Path directory = Path(root_directory) / "sys/fs/cgroup" / fields[1];
    ReadGroupLimits(directory, limits);
    for (const Path& name : Path(fields[2]).relative_path()) {
      ReadGroupLimits(directory /= name, limits);
    }
  }
  return limits;
}

}  // namespace nyala::daemon
