// Reads the replicas of a log that may be damaged.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "replication/log/log_replay.h"
#include "runtime/file_system.h"

namespace nyala::replication {

// Each replica of the result has a checkpoint, and the entries up to the first one that is lost.
// Blocks.
absl::StatusOr<LogReplay> SalvageReplicas(FileSystem& file_system,
                                          const std::string& log_directory);

}  // namespace nyala::replication
