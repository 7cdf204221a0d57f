// Replaces a log that cannot be repaired in place by one that holds what is left of it.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "replication/host_environment.h"
#include "replication/log/log_replay.h"
#include "wal/log_builder.h"

namespace nyala::replication {

// All functions block. `state_directory` is the parent of the log's directory.

// Appends the checkpoint and the entries of `replica`, which must be complete.
absl::Status WriteReplica(wal::LogBuilder& builder, TabletId tablet_id, RecoveredReplica& replica);

// Returns false, and changes nothing, unless it is known which replicas the damage has affected,
// and the disk has space. The damaged log stays in `state_directory`, under another name. Gives
// Unavailable instead of false after a read error, which may pass.
absl::StatusOr<bool> RebuildLog(const HostEnvironment& environment,
                                const std::string& state_directory);

struct RestorationResult {
  bool is_log_replaced = false;
  size_t unreadable_block_count = 0;
};

// Rebuilds the log again if the damaged logs now give a damaged replica more of its records.
absl::StatusOr<RestorationResult> RestoreLostRecords(const HostEnvironment& environment,
                                                     const std::string& state_directory);

// Completes or undoes a RebuildLog() that a crash has interrupted.
absl::Status RecoverInterruptedRebuild(FileSystem& file_system, const std::string& state_directory);

}  // namespace nyala::replication
