// Reads the logs that rebuilds have replaced. They hold the entries after a lost one, and the
// blocks that were unreadable only for a while.
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "replication/log/log_salvage.h"

namespace nyala::replication {

inline constexpr const char* kLogName = "log";
inline constexpr const char* kDamagedLogPrefix = "damaged-log-";

// All functions block. `state_directory` is the parent of the logs' directories.

bool HasMissingExtent(FileSystem& file_system, const std::string& state_directory,
                      const proto::Checkpoint& checkpoint);

// Returns their paths.
absl::StatusOr<std::vector<std::string>> ListDamagedLogs(FileSystem& file_system,
                                                         const std::string& state_directory);

// Merges the damaged logs into `log`, and adds their unreadable blocks to its count. Returns the
// number of replicas that got more entries. kProvenEntries changes only damaged replicas, and uses
// a checkpoint with a missing extent only if no block is unreadable.
absl::StatusOr<size_t> MergeDamagedLogs(FileSystem& file_system, const std::string& state_directory,
                                        SalvageMode mode, SalvagedLog& log);

// What all logs of a quarantined directory give a forced recovery.
absl::StatusOr<SalvagedLog> SalvageAllLogs(FileSystem& file_system,
                                           const std::string& state_directory);

absl::Status RemoveDamagedLogs(FileSystem& file_system, const std::string& state_directory);

}  // namespace nyala::replication
