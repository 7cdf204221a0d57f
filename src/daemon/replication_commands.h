// `nyalad replicator`, and the subcommands of nyalad that `nyala replication` runs.
#pragma once

#include <string>
#include <variant>

#include "absl/status/status.h"
#include "runtime/posix/posix_runtime.h"
#include "standby/promotion.h"
#include "standby/standby_admin.h"

namespace nyala::daemon {

struct ReplicationCommand {
  struct RunReplicator {
    std::string name;
    std::string http_address;  // Empty for no HTTP endpoint.
  };
  struct ListTables {};
  struct DropReplication {
    std::string table_name;
  };
  struct SetReadOnly {
    std::string table_name;
    bool is_read_only = true;
  };

  std::variant<RunReplicator, ListTables, standby::CreationOptions, standby::PromotionOptions,
               DropReplication, SetReadOnly>
      action;
  standby::StandbyOptions options;
  posix::PosixRuntimeOptions runtime;
};

// Every action except RunReplicator writes one line of JSON to standard output.
absl::Status RunReplicationCommand(const ReplicationCommand& command);

}  // namespace nyala::daemon
