// Opens a server's data directory, and reads what it holds.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "replication/host_environment.h"
#include "replication/log/log_replay.h"
#include "replication/log/shared_log.h"
#include "storage/extent_store.h"

namespace nyala::replication {

struct DataDirectory {
  std::unique_ptr<storage::ExtentStore> extent_store;
  std::unique_ptr<SharedLog> log;
  std::vector<std::string> quarantined_names;  // Left by QuarantineState().
  size_t unreadable_block_count = 0;           // In the damaged logs, if a replica lacks records.
  bool has_damaged_log = false;                // On disk, and a replica lacks records.
  bool has_unconfirmed_log_end = false;        // See wal::RepairLog().

  // Host::Start() consumes these.
  LogReplay replay;
  std::map<TabletId, std::vector<storage::ExtentRef>> recovered_extents;
  std::map<TabletId, absl::Status> extent_errors;  // For missing or truncated files.
};

// All state is in one subdirectory, so that one rename quarantines it.
std::string GetStateDirectory(const HostOptions& options);

// See Host::Open(). `environment` must outlive the result.
absl::StatusOr<DataDirectory> OpenDataDirectory(const HostEnvironment& environment);

// Renames the directory with all of the server's state, so that the next start is a new server's.
absl::Status QuarantineState(const HostEnvironment& environment, std::string_view reason);

// Blocks. After a crash, the directory is either complete or removed by the next start.
absl::Status RemoveQuarantinedDirectory(const HostEnvironment& environment,
                                        const std::string& name);

}  // namespace nyala::replication
