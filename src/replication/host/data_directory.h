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
  std::vector<std::string> discarded_paths;  // Left by MoveStateAside().

  // Host::Start() consumes these.
  LogReplay replay;
  std::map<TabletId, std::vector<storage::ExtentRef>> recovered_extents;
};

// See Host::Open(). `environment` must outlive the result.
absl::StatusOr<DataDirectory> OpenDataDirectory(const HostEnvironment& environment);

// Renames the directory with all of the server's state, so that the next start is a new server's.
absl::Status MoveStateAside(const HostEnvironment& environment, std::string_view reason);

}  // namespace nyala::replication
