// Replaces a log that cannot be repaired in place by one that holds what is left of it.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "replication/host_environment.h"

namespace nyala::replication {

// All functions block. `state_directory` is the parent of the log's directory.

// Returns false, and changes nothing, unless it is known which replicas the damage has affected,
// and the disk has space. The damaged log stays in `state_directory`, under another name.
absl::StatusOr<bool> RebuildLog(const HostEnvironment& environment,
                                const std::string& state_directory);

// Completes or undoes a RebuildLog() that a crash has interrupted.
absl::Status RecoverInterruptedRebuild(FileSystem& file_system, const std::string& state_directory);

absl::Status RemoveDamagedLogs(FileSystem& file_system, const std::string& state_directory);

}  // namespace nyala::replication
