// The command line of nyalad.
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "absl/status/statusor.h"
#include "daemon/cgroup_limits.h"
#include "daemon/offline_commands.h"
#include "daemon/replication_commands.h"
#include "master/master_options.h"
#include "runtime/posix/posix_runtime.h"
#include "tserver/tablet_server_options.h"

namespace nyala::daemon {

struct DaemonOptions {
  std::variant<master::MasterOptions, tserver::TabletServerOptions> role;
  posix::PosixRuntimeOptions runtime;
  std::string data_directory;
  std::string http_address;  // Empty for no HTTP endpoint.
  int core_count = 1;
};

// The command line asks for this text, such as the help, instead of a server.
struct HelpText {
  std::string text;
};

using Command = std::variant<DaemonOptions, OfflineCommand, ReplicationCommand, HelpText>;

// Gives InvalidArgument, with a message for the operator. Resolves the listening addresses.
absl::StatusOr<Command> ParseCommandLine(int argument_count, const char* const* arguments,
                                         const CgroupLimits& limits = {});

// Parses sizes such as "512MiB", "1.5 GB" or "4096". The unit may be in any letter case.
absl::StatusOr<uint64_t> ParseByteSize(const std::string& text);

// Parses positive durations such as "30s", "100ms" or "1m30s".
absl::StatusOr<Duration> ParseDuration(const std::string& text);

}  // namespace nyala::daemon
