#include "daemon/daemon_options.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>
#include <vector>

#include <CLI/CLI.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/time/time.h"
#include "base/check.h"
#include "base/host_name.h"
#include "base/release.h"
#include "master/view/tablet_loads.h"
#include "replication/scaled_timeouts.h"
#include "runtime/posix/address.h"

namespace nyala::daemon {
namespace {

// An overloaded server exceeds a limit of 32 MiB (journal/decisions/memory-limit.md).
constexpr uint64_t kMinMemoryLimitBytes = 64 * kMiB;
constexpr uint64_t kMinSplitBytes = 1 * kMiB;
// A tablet server is not live after this many of its heartbeat intervals.
constexpr int kHeartbeatsPerSuspicion = 4;
constexpr Duration kMinLivenessDuration = 5ms;

constexpr int kMaxOffloadThreadCount = 7;
// No budget covers a worker's buffers and its allocator cache. See
// journal/decisions/memory-limit.md.
constexpr uint64_t kMinMemoryBytesPerCore = 40 * kMiB;

struct Flags {
  std::string data_directory;
  std::string listen_address;
  std::string advertised_address;
  std::string http_address;
  std::string masters;
  std::string certificate_directory;
  bool is_insecure = false;
  std::vector<std::string> lost_witness_ids;
  int core_count = 1;
  std::optional<int> offload_thread_count;
  std::string log_level = "info";
  std::optional<std::string> copy_rate;
  std::string heartbeat_interval = "100ms";
  std::string suspicion_timeout;
  std::string write_round_interval = "25ms";
  std::string repair_delay = "30s";
  std::string split_size = "4GiB";
  int split_load_percent = 10;
  std::string location;
  std::string memory_limit;
};

std::map<std::string, LogLevel> GetLogLevelsByName() {
  return {{"debug", LogLevel::kDebug},
          {"info", LogLevel::kInfo},
          {"warning", LogLevel::kWarning},
          {"error", LogLevel::kError}};
}

int GetDefaultCoreCount(const CgroupLimits& limits) {
  cpu_set_t cores;
  const uint64_t core_count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return static_cast<int>(std::min(core_count, limits.core_count.value_or(core_count)));
}

// The group's limit also covers the page cache and the socket buffers.
std::string GetDefaultMemoryLimit(const CgroupLimits& limits) {
  const uint64_t limit_bytes =
      std::clamp(limits.memory_bytes.value_or(UINT64_MAX) / 4 * 3, kMinMemoryLimitBytes,
                 tserver::TabletServerOptions().memory_limit_bytes);
  return limit_bytes % kGiB == 0 ? absl::StrCat(limit_bytes / kGiB, "GiB")
                                 : absl::StrCat(limit_bytes / kMiB, "MiB");
}

template <typename T>
absl::StatusOr<T> AnnotateWithFlag(const char* flag, absl::StatusOr<T> result) {
  if (result.ok()) return result;
  return absl::InvalidArgumentError(absl::StrCat(flag, ": ", result.status().message()));
}

void AddCommonFlags(CLI::App& command, Flags& flags) {
  command.option_defaults()->always_capture_default();
  command.add_option("--data-dir", flags.data_directory, "Data directory; created if missing")
      ->type_name("DIR")
      ->required();
  command.add_option("--listen", flags.listen_address, "Address for clients and other servers")
      ->type_name("HOST:PORT");
  command.add_option("--masters", flags.masters, "Addresses of all masters")
      ->type_name("HOST:PORT,...")
      ->required();
  command
      .add_option("--advertise", flags.advertised_address,
                  "Address at which others reach this server, if not that of --listen")
      ->type_name("HOST:PORT");
  command
      .add_option("--http-listen", flags.http_address,
                  "Address for /metrics, /healthz, /readyz and a master's status page")
      ->type_name("HOST:PORT");
  CLI::Option* certificates =
      command
          .add_option("--certs-dir", flags.certificate_directory,
                      "Use mutual TLS with the ca.crt, tls.crt and tls.key in this directory")
          ->type_name("DIR");
  command.add_flag("--insecure", flags.is_insecure, "Allow non-loopback addresses without TLS")
      ->excludes(certificates);
  command
      .add_option(
          "--lost-witnesses", flags.lost_witness_ids,
          "Start without these witnesses, which are lost for good; a restored disk can then "
          "lose acknowledged writes")
      ->delimiter(',')
      ->type_name("ID,...");
  command.add_option("--location", flags.location, "Failure domain, such as a rack")
      ->type_name("NAME");
  command.add_option("--threads", flags.core_count, "Number of cores that this server may use")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--offload-threads", flags.offload_thread_count,
                  "Threads that take work from a busy event loop; by default from --threads")
      ->check(CLI::Range(0, kMaxOffloadThreadCount));
  command
      .add_option(
          "--copy-rate", flags.copy_rate,
          "Upper bound of the bytes per second of replica copies, which find their own rate")
      ->type_name("SIZE");
  command
      .add_option("--heartbeat-interval", flags.heartbeat_interval,
                  "Interval of heartbeats between servers; the same on all of them")
      ->type_name("DURATION");
  command
      .add_option("--suspicion-timeout", flags.suspicion_timeout,
                  "Least delay of a server's heartbeat after which its followers elect new leaders")
      ->type_name("DURATION");
  command
      .add_option(
          "--write-round-interval", flags.write_round_interval,
          "Interval at which a loaded tablet server replicates small writes; 0s for at once")
      ->type_name("DURATION");
  command.add_option("--log-level", flags.log_level, "Lowest level logged to standard error")
      ->transform(CLI::IsMember(GetLogLevelsByName(), CLI::ignore_case));
}

absl::StatusOr<Duration> ParseRoundInterval(const std::string& text) {
  absl::Duration interval;
  if (!absl::ParseDuration(absl::AsciiStrToLower(text), &interval) ||
      (interval != absl::ZeroDuration() &&
       (interval < absl::Milliseconds(10) || interval > absl::Milliseconds(100)))) {
    return absl::InvalidArgumentError(
        absl::StrFormat("\"%s\" is neither 0s nor a duration between 10ms and 100ms", text));
  }
  return absl::ToChronoNanoseconds(interval);
}

// Returns the scope of `address`, if this server may listen there.
absl::StatusOr<posix::AddressScope> CheckListenAddress(const Flags& flags, const char* flag,
                                                       const std::string& address) {
  NYALA_ASSIGN_OR_RETURN(const posix::AddressScope scope,
                         AnnotateWithFlag(flag, posix::GetAddressScope(address)));
  if (scope != posix::AddressScope::kLoopback && flags.certificate_directory.empty() &&
      !flags.is_insecure) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s %s is not a loopback address. Pass --certs-dir DIR for mutual TLS, or --insecure to "
        "give everyone who can reach it full access",
        flag, address));
  }
  return scope;
}

absl::Status CheckAddresses(const Flags& flags) {
  NYALA_ASSIGN_OR_RETURN(const posix::AddressScope scope,
                         CheckListenAddress(flags, "--listen", flags.listen_address));
  if (!flags.http_address.empty()) {
    NYALA_RETURN_IF_ERROR(CheckListenAddress(flags, "--http-listen", flags.http_address).status());
  }
  if (!flags.advertised_address.empty()) {
    return AnnotateWithFlag("--advertise", posix::ParseAddress(flags.advertised_address)).status();
  }
  if (scope != posix::AddressScope::kAllInterfaces) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "--listen %s names no interface. Pass --advertise HOST:PORT with the address at which other "
      "servers reach this one",
      flags.listen_address));
}

absl::StatusOr<std::vector<std::string>> ParseAddressList(const std::string& text) {
  std::vector<std::string> addresses = absl::StrSplit(text, ',', absl::SkipWhitespace());
  if (addresses.empty()) return absl::InvalidArgumentError("no address is given");
  for (std::string& address : addresses) {
    absl::StripAsciiWhitespace(&address);
    NYALA_RETURN_IF_ERROR(posix::ParseAddress(address).status());
  }
  return addresses;
}

// Others cannot connect to an address that names no interface. The flags have been validated.
std::string GetAdvertisedHttpAddress(const Flags& flags) {
  if (flags.http_address.empty() ||
      posix::GetAddressScope(flags.http_address).value() != posix::AddressScope::kAllInterfaces) {
    return flags.http_address;
  }
  posix::HostAndPort address = posix::ParseAddress(flags.http_address).value();
  address.host = posix::ParseAddress(flags.advertised_address.empty() ? flags.listen_address
                                                                      : flags.advertised_address)
                     .value()
                     .host;
  return address.ToString();
}

// Debian maps the machine's own name to 127.0.1.1, which no other machine can reach.
absl::Status CheckListenName(const Flags& flags, const std::vector<std::string>& master_addresses) {
  const auto has_scope = [](const std::string& address, posix::AddressScope expected_scope) {
    const absl::StatusOr<posix::AddressScope> scope = posix::GetAddressScope(address);
    return scope.ok() && *scope == expected_scope;
  };
  if (GetHostName(flags.listen_address).empty() ||
      !has_scope(flags.listen_address, posix::AddressScope::kLoopback)) {
    return absl::OkStatus();
  }
  for (const std::string& master_address : master_addresses) {
    if (!has_scope(master_address, posix::AddressScope::kExternal)) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "--listen %s resolves to a loopback address here (see /etc/hosts), so master %s could not "
        "reach this "
        "server. Pass --listen 0.0.0.0:%d --advertise %s",
        flags.listen_address, master_address,
        posix::ParseAddress(flags.listen_address).value().port, flags.listen_address));
  }
  return absl::OkStatus();
}

// Sets the fields that MasterOptions and TabletServerOptions have in common.
template <typename RoleOptions>
absl::StatusOr<RoleOptions> BuildRoleOptions(const Flags& flags) {
  RoleOptions options;
  options.listen_address = flags.listen_address;
  NYALA_ASSIGN_OR_RETURN(options.master_addresses,
                         AnnotateWithFlag("--masters", ParseAddressList(flags.masters)));
  NYALA_RETURN_IF_ERROR(CheckListenName(flags, options.master_addresses));
  replication::HostOptions& host = options.host;
  host.http_address = GetAdvertisedHttpAddress(flags);
  host.data_directory = flags.data_directory;
  host.advertised_address = flags.advertised_address;
  host.location = flags.location;
  // Unlike /etc/machine-id, it is equal in containers and differs between cloned disks.
  std::ifstream("/proc/sys/kernel/random/boot_id") >> host.machine_id;
  if (flags.copy_rate) {
    NYALA_ASSIGN_OR_RETURN(host.copy_bytes_per_second,
                           AnnotateWithFlag("--copy-rate", ParseByteSize(*flags.copy_rate)));
  }
  for (const std::string& text : flags.lost_witness_ids) {
    uint64_t server_id = 0;
    if (!absl::SimpleHexAtoi(text, &server_id)) {
      return absl::InvalidArgumentError(
          absl::StrCat("--lost-witnesses: '", text, "' is not a hexadecimal server ID"));
    }
    host.lost_witness_ids.emplace_back(server_id);
  }
  NYALA_ASSIGN_OR_RETURN(
      host.heartbeat_interval,
      AnnotateWithFlag("--heartbeat-interval", ParseDuration(flags.heartbeat_interval)));
  host.suspicion_timeout = std::max(host.suspicion_timeout, host.heartbeat_interval / 5);
  if (!flags.suspicion_timeout.empty()) {
    NYALA_ASSIGN_OR_RETURN(
        host.suspicion_timeout,
        AnnotateWithFlag("--suspicion-timeout", ParseDuration(flags.suspicion_timeout)));
  }
  if (std::min(host.heartbeat_interval, host.suspicion_timeout) < kMinLivenessDuration) {
    return absl::InvalidArgumentError(
        absl::StrCat("--heartbeat-interval and --suspicion-timeout must be at least ",
                     kMinLivenessDuration / 1ms, "ms"));
  }
  NYALA_ASSIGN_OR_RETURN(
      host.rounds.interval,
      AnnotateWithFlag("--write-round-interval", ParseRoundInterval(flags.write_round_interval)));
  host.down_timeout = std::max(host.down_timeout, 3 * host.heartbeat_interval);
  replication::ScaleGroupTimeouts(host);
  host.max_suspicion_timeout =
      std::max({host.max_suspicion_timeout, 2 * host.down_timeout, 2 * host.suspicion_timeout});
  return options;
}

absl::StatusOr<master::MasterOptions> BuildMasterOptions(const Flags& flags) {
  NYALA_ASSIGN_OR_RETURN(auto options, BuildRoleOptions<master::MasterOptions>(flags));
  NYALA_ASSIGN_OR_RETURN(options.repair_delay,
                         AnnotateWithFlag("--repair-delay", ParseDuration(flags.repair_delay)));
  NYALA_ASSIGN_OR_RETURN(options.split_bytes,
                         AnnotateWithFlag("--split-size", ParseByteSize(flags.split_size)));
  if (options.split_bytes < kMinSplitBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--split-size: %s is below the minimum of %dMiB", flags.split_size, kMinSplitBytes / kMiB));
  }
  options.split_load = master::kCoreLoad * flags.split_load_percent / 100;
  options.heartbeat_interval =
      std::max(options.heartbeat_interval, 2 * options.host.heartbeat_interval);
  options.liveness_timeout = kHeartbeatsPerSuspicion * options.heartbeat_interval;
  return options;
}

// The log and the flushes keep a second core busy, so offloading starts at three cores. See
// journal/decisions/one-event-loop.md.
int GetOffloadThreadCount(const Flags& flags, int core_count) {
  return flags.offload_thread_count.value_or(
      core_count < 3 ? 0 : std::min(core_count - 1, kMaxOffloadThreadCount));
}

absl::StatusOr<tserver::TabletServerOptions> BuildTabletServerOptions(const Flags& flags) {
  NYALA_ASSIGN_OR_RETURN(auto options, BuildRoleOptions<tserver::TabletServerOptions>(flags));
  options.master_heartbeat_interval =
      std::max(options.master_heartbeat_interval, 2 * options.host.heartbeat_interval);
  options.location = flags.location;
  NYALA_ASSIGN_OR_RETURN(options.memory_limit_bytes,
                         AnnotateWithFlag("--memory-limit", ParseByteSize(flags.memory_limit)));
  if (options.memory_limit_bytes < kMinMemoryLimitBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--memory-limit: %s is below the minimum of %dMiB", flags.memory_limit,
                        kMinMemoryLimitBytes / kMiB));
  }
  return options;
}

absl::StatusOr<DaemonOptions> BuildDaemonOptions(const Flags& flags, bool is_master) {
  if (flags.data_directory.empty()) return absl::InvalidArgumentError("--data-dir is empty");
  NYALA_RETURN_IF_ERROR(CheckAddresses(flags));
  DaemonOptions options;
  int compaction_job_count = 0;
  int core_count = flags.core_count;
  if (is_master) {
    NYALA_ASSIGN_OR_RETURN(options.role, BuildMasterOptions(flags));
  } else {
    NYALA_ASSIGN_OR_RETURN(auto tablet_server, BuildTabletServerOptions(flags));
    core_count = static_cast<int>(
        std::min<uint64_t>(core_count, tablet_server.memory_limit_bytes / kMinMemoryBytesPerCore));
    tablet_server.host.max_parallel_thread_count = GetOffloadThreadCount(flags, core_count) + 1;
    // These threads mostly wait for the disk.
    options.runtime.bulk_read_thread_count = std::clamp(4 * core_count, 8, 16);
    tablet_server.max_bulk_lookup_task_count = options.runtime.bulk_read_thread_count;
    uint32_t& job_count = tablet_server.storage.max_concurrent_compactions;
    job_count = std::min<uint32_t>(job_count, std::max(core_count, 2));
    compaction_job_count = static_cast<int>(job_count);
    options.role = std::move(tablet_server);
  }
  options.data_directory = flags.data_directory;
  options.http_address = flags.http_address;
  options.core_count = core_count;
  // Reads and flushes wait for the disk, so even one core needs two threads for each.
  options.runtime.read_thread_count = std::clamp(core_count, 2, 16);
  options.runtime.transfer_thread_count = std::max(core_count / 2, 2);
  // The others prepare scans and remove files.
  options.runtime.background_thread_count = compaction_job_count + 2;
  options.runtime.scan_thread_count = core_count;
  options.runtime.offload_thread_count = GetOffloadThreadCount(flags, core_count);
  options.runtime.log_level = GetLogLevelsByName().at(flags.log_level);
  options.runtime.certificate_directory = flags.certificate_directory;
  return options;
}

std::string GetDefaultReplicatorName() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  return absl::StrCat(host_name.data(), "/", getpid());
}

void AddReplicatorFlags(CLI::App& command, Flags& flags, std::string& name) {
  command.option_defaults()->always_capture_default();
  command.add_option("--masters", flags.masters, "Addresses of the standby cluster's masters")
      ->type_name("HOST:PORT,...")
      ->required();
  command.add_option("--name", name, "Name in the tables' status; by default HOST/PID")
      ->type_name("NAME");
  command.add_option("--http-listen", flags.http_address, "Address for /metrics and /healthz")
      ->type_name("HOST:PORT");
  CLI::Option* certificates =
      command
          .add_option("--certs-dir", flags.certificate_directory,
                      "Use mutual TLS with both clusters, with the files in this directory")
          ->type_name("DIR");
  command.add_flag("--insecure", flags.is_insecure, "Allow non-loopback addresses without TLS")
      ->excludes(certificates);
  command.add_option("--log-level", flags.log_level, "Lowest level logged to standard error")
      ->transform(CLI::IsMember(GetLogLevelsByName(), CLI::ignore_case));
}

struct ReplicationFlags {
  std::string action;
  std::string table_name;
  std::string source_masters;
  std::string timeout = "60s";
  standby::CreationOptions creation;
  standby::PromotionOptions promotion;
};

void AddReplicationFlags(CLI::App& command, Flags& flags, ReplicationFlags& replication) {
  command.add_option("action", replication.action)
      ->check(CLI::IsMember({"list", "create", "promote", "drop", "freeze", "unfreeze"}))
      ->required();
  command.add_option("--masters", flags.masters)->required();
  command.add_option("--certs-dir", flags.certificate_directory);
  command.add_option("--table", replication.table_name);
  command.add_option("--source-masters", replication.source_masters);
  command.add_option("--source-table", replication.creation.source_table_name);
  command.add_option("--replication-factor", replication.creation.replication_factor);
  command.add_flag("--source-lost", replication.promotion.is_source_lost);
  command.add_flag("--keep-later-changes", replication.promotion.keeps_later_changes);
  command.add_flag("--allow-missing-range", replication.promotion.allows_missing_range);
  command.add_option("--timeout", replication.timeout);
}

// Leaves the action unset.
absl::StatusOr<ReplicationCommand> BuildReplicationCommand(const Flags& flags) {
  ReplicationCommand command;
  NYALA_ASSIGN_OR_RETURN(command.options.client.master_addresses,
                         AnnotateWithFlag("--masters", ParseAddressList(flags.masters)));
  if (!flags.http_address.empty()) {
    NYALA_RETURN_IF_ERROR(CheckListenAddress(flags, "--http-listen", flags.http_address).status());
  }
  command.runtime.log_level = GetLogLevelsByName().at(flags.log_level);
  command.runtime.certificate_directory = flags.certificate_directory;
  command.runtime.discards_unsent_bytes = true;
  return command;
}

absl::Status SetReplicationAction(ReplicationFlags flags, ReplicationCommand& command) {
  if (flags.action == "list") {
    command.action = ReplicationCommand::ListTables();
  } else if (flags.action == "create") {
    NYALA_ASSIGN_OR_RETURN(
        flags.creation.source_masters,
        AnnotateWithFlag("--source-masters", ParseAddressList(flags.source_masters)));
    flags.creation.table_name = flags.table_name;
    command.action = flags.creation;
  } else if (flags.action == "promote") {
    NYALA_ASSIGN_OR_RETURN(flags.promotion.timeout,
                           AnnotateWithFlag("--timeout", ParseDuration(flags.timeout)));
    flags.promotion.table_name = flags.table_name;
    command.action = flags.promotion;
  } else if (flags.action == "drop") {
    command.action = ReplicationCommand::DropReplication{flags.table_name};
  } else {
    command.action = ReplicationCommand::SetReadOnly{flags.table_name, flags.action == "freeze"};
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Command> ParseCommandLine(int argument_count, const char* const* arguments,
                                         const CgroupLimits& limits) {
  CLI::App program("The server of Nyala, a replicated table store", "nyalad");
  program.set_version_flag("--version", absl::StrCat("nyalad ", GetRelease().version));
  program.require_subcommand(1);

  Flags master_flags{.listen_address = "127.0.0.1:7051", .core_count = GetDefaultCoreCount(limits)};
  CLI::App& master_command = *program.add_subcommand("master", "Run a master");
  AddCommonFlags(master_command, master_flags);
  master_command
      .add_option("--repair-delay", master_flags.repair_delay,
                  "Silence after which a tablet server's replicas are replaced")
      ->type_name("DURATION");
  master_command
      .add_option("--split-size", master_flags.split_size, "Size at which a tablet is split")
      ->type_name("SIZE");
  master_command
      .add_option("--split-load", master_flags.split_load_percent,
                  "Share of a core below which a tablet's load causes no split; 0 is never")
      ->type_name("PERCENT")
      ->check(CLI::Range(0, 100));

  Flags tserver_flags{.listen_address = "127.0.0.1:7050",
                      .core_count = GetDefaultCoreCount(limits),
                      .memory_limit = GetDefaultMemoryLimit(limits)};
  CLI::App& tserver_command = *program.add_subcommand("tserver", "Run a tablet server");
  AddCommonFlags(tserver_command, tserver_flags);
  tserver_command
      .add_option("--memory-limit", tserver_flags.memory_limit, "Limit of the resident memory")
      ->type_name("SIZE");

  Flags replicator_flags;
  std::string replicator_name;
  CLI::App& replicator_command =
      *program.add_subcommand("replicator", "Keep a cluster's standby tables up to date");
  AddReplicatorFlags(replicator_command, replicator_flags, replicator_name);

  // Only `nyala replication` runs this one.
  ReplicationFlags replication_flags;
  CLI::App& replication_command = *program.add_subcommand("replication")->group("");
  AddReplicationFlags(replication_command, replicator_flags, replication_flags);

  // Only `nyala replica` runs these two, so the empty group hides them from the help.
  OfflineCommand offline;
  CLI::App& list_command = *program.add_subcommand("list-replicas")->group("");
  list_command.add_option("--data-dir", offline.directory)->required();
  CLI::App& export_command = *program.add_subcommand("export-replica")->group("");
  export_command.add_option("--directory", offline.directory)->required();
  export_command
      .add_option_function<uint64_t>("--tablet",
                                     [&](uint64_t id) { offline.tablet_id.emplace(id); })
      ->required();
  export_command.add_flag("--include-stale", offline.includes_stale_rows);

  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    std::ostringstream output;
    program.exit(request, output, output);
    return HelpText{output.str()};
  } catch (const CLI::ParseError& error) {
    return absl::InvalidArgumentError(absl::StrCat(error.what(), "; see nyalad --help"));
  }
  if (list_command.parsed() || export_command.parsed()) return offline;
  if (replicator_command.parsed() || replication_command.parsed()) {
    NYALA_ASSIGN_OR_RETURN(ReplicationCommand command, BuildReplicationCommand(replicator_flags));
    command.action = ReplicationCommand::RunReplicator{
        replicator_name.empty() ? GetDefaultReplicatorName() : replicator_name,
        replicator_flags.http_address};
    if (replication_command.parsed()) {
      NYALA_RETURN_IF_ERROR(SetReplicationAction(replication_flags, command));
    }
    return command;
  }
  const bool is_master = master_command.parsed();
  return BuildDaemonOptions(is_master ? master_flags : tserver_flags, is_master);
}

absl::StatusOr<uint64_t> ParseByteSize(const std::string& text) {
  const std::map<std::string, double> bytes_per_unit = {
      {"", 1},         {"b", 1},        {"kb", 1e3},     {"mb", 1e6},    {"gb", 1e9},
      {"tb", 1e12},    {"k", 0x1p10},   {"m", 0x1p20},   {"g", 0x1p30},  {"t", 0x1p40},
      {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  const size_t unit_index = std::min(text.find_first_not_of("0123456789. "), text.size());
  const auto unit = bytes_per_unit.find(absl::AsciiStrToLower(text.substr(unit_index)));
  double count = 0;
  if (unit == bytes_per_unit.end() || !absl::SimpleAtod(text.substr(0, unit_index), &count) ||
      count * unit->second < 1 || count * unit->second > 0x1p50) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "\"%s\" is not a size between 1B and 1024TiB, such as 512MiB or 4GiB", text));
  }
  return static_cast<uint64_t>(count * unit->second);
}

absl::StatusOr<Duration> ParseDuration(const std::string& text) {
  if (absl::StrContains(absl::StrReplaceAll(text, {{"MS", ""}, {"Ms", ""}}), 'M')) {
    return absl::InvalidArgumentError(
        absl::StrFormat("\"%s\" has the unit M, which may mean months; write m for minutes", text));
  }
  absl::Duration duration;
  if (!absl::ParseDuration(absl::AsciiStrToLower(text), &duration) ||
      duration < absl::Milliseconds(1) || duration > absl::Hours(24 * 365)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "\"%s\" is not a duration between 1ms and 8760h, such as 100ms, 30s or 5m", text));
  }
  return absl::ToChronoNanoseconds(duration);
}

}  // namespace nyala::daemon
