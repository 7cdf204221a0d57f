// nyalad: runs one master, tablet server or replicator.
#include <csignal>
#include <cstdio>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "daemon/allocator.h"
#include "daemon/daemon_options.h"
#include "daemon/http_endpoint.h"
#include "daemon/http_server.h"
#include "daemon/memory_limiter.h"
#include "daemon/offline_commands.h"
#include "daemon/process_resources.h"
#include "daemon/process_usage.h"
#include "daemon/startup_signal_watcher.h"
#include "master/master.h"
#include "runtime/posix/descriptor_limit.h"
#include "runtime/posix/posix_file_system.h"
#include "runtime/posix/posix_runtime.h"
#include "tserver/tablet_server.h"

namespace nyala::daemon {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;
constexpr Duration kDirectoryLockTimeout = 2s;

absl::StatusOr<Server> StartServer(const Runtime& runtime, const DaemonOptions& options) {
  const StartupSignalWatcher signal_watcher;
  Server server;
  if (const auto* master_options = std::get_if<master::MasterOptions>(&options.role)) {
    NYALA_ASSIGN_OR_RETURN(server.master, master::Master::Start(runtime, *master_options));
  } else {
    NYALA_ASSIGN_OR_RETURN(server.tablet_server,
                           tserver::TabletServer::Start(
                               runtime, std::get<tserver::TabletServerOptions>(options.role)));
  }
  return server;
}

// Returns whether the server asked to be started again.
absl::StatusOr<bool> RunServer(const DaemonOptions& options) {
  NYALA_ASSIGN_OR_RETURN(const std::unique_ptr<posix::PosixRuntime> posix_runtime,
                         posix::PosixRuntime::Create(options.runtime));
  const Runtime& runtime = posix_runtime->GetRuntime();
  Server server;
  HttpEndpoint http_endpoint(runtime, server);
  bool is_stopping = false;
  posix_runtime->HandleTerminationSignals([&] {
    if (std::exchange(is_stopping, true)) {
      posix_runtime->Stop();
      return;
    }
    runtime.logger.LogInfo("handing over leaderships, then stopping; another signal stops at once");
    server.GetHost().HandOverLeaderships([&] { posix_runtime->Stop(); });
  });
  std::unique_ptr<HttpServer> http_server;
  if (!options.http_address.empty()) {
    NYALA_ASSIGN_OR_RETURN(
        http_server,
        HttpServer::Listen(runtime, options.http_address,
                           std::bind_front(&HttpEndpoint::HandleRequest, &http_endpoint)));
  }
  NYALA_ASSIGN_OR_RETURN(server, StartServer(runtime, options));
  const IdleMemoryReleaser memory_releaser(runtime);
  std::optional<MemoryLimiter> memory_limiter;
  if (tserver::TabletServer* tablet_server = server.tablet_server.get()) {
    memory_limiter.emplace(
        runtime, std::get<tserver::TabletServerOptions>(options.role).memory_limit_bytes,
        MemoryLimiter::Callbacks{GetResidentBytes, ReleaseFreeMemory, [=](uint32_t percent) {
                                   tablet_server->SetMemoryBudgetPercent(percent);
                                 }});
  }
  runtime.logger.LogInfo("%s %016x listens on %s%s", server.master ? "master" : "tablet server",
                         server.GetHost().GetServerId().value(), server.GetAddress(),
                         http_server ? ", and for HTTP on " + http_server->GetAddress() : "");

  const posix::RunResult result = posix_runtime->Run();
  NYALA_RETURN_IF_ERROR(result.status);
  return result.is_restart_requested && !is_stopping;
}

absl::Status RunDaemon(const DaemonOptions& options) {
  // A closed log pipe or a file size limit then gives an error instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const auto* tablet_server_options = std::get_if<tserver::TabletServerOptions>(&options.role);
  SizeAllocator(tablet_server_options != nullptr ? tablet_server_options->memory_limit_bytes : 0);
  NYALA_RETURN_IF_ERROR(posix::RaiseDescriptorLimit());
  NYALA_RETURN_IF_ERROR(posix::CreatePosixFileSystem()->CreateDirectories(options.data_directory));
  NYALA_ASSIGN_OR_RETURN(const std::unique_ptr<DirectoryLock> lock,
                         DirectoryLock::Acquire(options.data_directory, kDirectoryLockTimeout));
  for (bool should_start = true; should_start;) {
    NYALA_ASSIGN_OR_RETURN(should_start, RunServer(options));
  }
  return absl::OkStatus();
}

int ReportError(const absl::Status& status, int exit_code) {
  absl::FPrintF(stderr, "nyalad: %s\n", status.message());
  return exit_code;
}

int RunCommandLine(int argument_count, const char* const* arguments) {
  const auto command = ParseCommandLine(argument_count, arguments, ReadCgroupLimits());
  if (!command.ok()) return ReportError(command.status(), kUsageExitCode);
  if (const auto* help = std::get_if<HelpText>(&*command)) {
    absl::PrintF("%s", help->text);
    return 0;
  }
  absl::Status status;
  if (const auto* offline = std::get_if<OfflineCommand>(&*command)) {
    status = RunOfflineCommand(*offline);
  } else if (const auto* replication = std::get_if<ReplicationCommand>(&*command)) {
    status = RunReplicationCommand(*replication);
  } else {
    status = RunDaemon(std::get<DaemonOptions>(*command));
  }
  return status.ok() ? 0 : ReportError(status, kFailureExitCode);
}

}  // namespace
}  // namespace nyala::daemon

int main(int argument_count, char** arguments) {
  return nyala::daemon::RunCommandLine(argument_count, arguments);
}
