#include "replication/log/data_directory.h"

#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/log_rebuild.h"
#include "replication/proto_conversion.h"
#include "wal/damaged_log.h"
#include "wal/log_format.h"

namespace nyala::replication {
namespace {

constexpr const char* kQuarantinePrefix = "discarded-";
constexpr const char* kSupersededPrefix = "superseded-";

absl::StatusOr<DataDirectory> ReadDataDirectory(const HostEnvironment& environment) {
  DataDirectory data{.log = std::make_unique<SharedLog>(environment)};
  const std::string directory = GetStateDirectory(environment.options);
  NYALA_RETURN_IF_ERROR(environment.runtime.file_system.CreateDirectories(directory));
  NYALA_RETURN_IF_ERROR(RecoverInterruptedRebuild(environment.runtime.file_system, directory));
  const std::string log_directory = directory + "/log";
  NYALA_RETURN_IF_ERROR(data.log->Open(log_directory, data.replay));
  const RecoveredServer& server = data.replay.server();
  if (server.identity && server.identity->is_master() != environment.options.is_master) {
    return absl::FailedPreconditionError(
        absl::StrFormat("data directory %s belongs to a %s", environment.options.data_directory,
                        server.identity->is_master() ? "master" : "tablet server"));
  }
  NYALA_ASSIGN_OR_RETURN(
      data.extent_store,
      storage::ExtentStore::Open(environment.space->GetRuntime(space::WriteClass::kData),
                                 directory + "/extents"));
  FileSystem& file_system = environment.runtime.file_system;
  data.has_unconfirmed_log_end = wal::HasUnconfirmedEnd(file_system, log_directory);
  if (!server.identity) {
    NYALA_ASSIGN_OR_RETURN(const auto files, file_system.ListDirectory(directory + "/extents"));
    if (!files.empty()) return absl::DataLossError(directory + " has extent files, but no log");
  }
  if (!server.identity || !server.damaged_replicas.empty()) {
    NYALA_ASSIGN_OR_RETURN(const auto damaged_log_paths, ListDamagedLogs(file_system, directory));
    data.has_damaged_log = !damaged_log_paths.empty();
  }
  // The first record of a new server has its identity.
  const bool has_records = data.log->file_log().GetSyncedOffset() != wal::kFirstLogOffset;
  if (!server.identity && (has_records || data.has_damaged_log)) {
    return absl::DataLossError(log_directory + " has lost the record with the server's identity");
  }
  for (const auto& [tablet_id, replica] : data.replay.replicas()) {
    for (const proto::Checkpoint::Extent& extent : replica.checkpoint->extents()) {
      absl::StatusOr<storage::ExtentRef> recovered =
          data.extent_store->RecoverExtent(FromProto(extent));
      if (absl::IsDataLoss(recovered.status())) {
        data.extent_errors[tablet_id] = recovered.status();
        recovered = data.extent_store->ReferenceLostExtent(FromProto(extent));
      }
      NYALA_RETURN_IF_ERROR(recovered.status());
      data.recovered_extents[tablet_id].push_back(*std::move(recovered));
    }
  }
  const std::string& root = environment.options.data_directory;
  NYALA_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(root));
  for (const std::string& name : names) {
    if (name.starts_with(kQuarantinePrefix)) data.quarantined_names.push_back(name);
    if (name.starts_with(absl::StrCat(kSupersededPrefix, kQuarantinePrefix))) {
      NYALA_RETURN_IF_ERROR(file_system.Remove(absl::StrCat(root, "/", name)));
    }
  }
  return data;
}

}  // namespace

std::string GetStateDirectory(const HostOptions& options) {
  return options.data_directory + "/current";
}

absl::StatusOr<DataDirectory> OpenDataDirectory(const HostEnvironment& environment) {
  absl::StatusOr<DataDirectory> data = ReadDataDirectory(environment);
  const std::string directory = GetStateDirectory(environment.options);
  if (absl::IsDataLoss(data.status())) {
    environment.runtime.logger.LogWarning("Repairing the log: %s", data.status().message());
    const absl::Status status = wal::RepairLog(environment.runtime, directory + "/log");
    data = status.ok() ? ReadDataDirectory(environment) : status;
  }
  if (absl::IsDataLoss(data.status()) || absl::IsUnavailable(data.status())) {
    environment.runtime.logger.LogWarning("Reading the intact records of the log: %s",
                                          data.status().message());
    const absl::StatusOr<bool> is_rebuilt = RebuildLog(environment, directory);
    if (absl::IsUnavailable(is_rebuilt.status())) {
      if (!absl::IsUnavailable(data.status())) data = is_rebuilt.status();
    } else {
      NYALA_RETURN_IF_ERROR(is_rebuilt.status());
      if (*is_rebuilt) data = ReadDataDirectory(environment);
    }
  }
  if (data.ok() && !data->replay.server().damaged_replicas.empty()) {
    NYALA_ASSIGN_OR_RETURN(const auto restoration, RestoreLostRecords(environment, directory));
    if (restoration.is_log_replaced) data = ReadDataDirectory(environment);
    if (data.ok()) data->unreadable_block_count = restoration.unreadable_block_count;
  }
  if (absl::IsUnavailable(data.status())) {
    return absl::UnavailableError(absl::StrFormat(
        "%s. Start the server again. If the error persists, rename %s to %s1, which quarantines it",
        data.status().message(), directory, kQuarantinePrefix));
  }
  if (!absl::IsDataLoss(data.status())) return data;
  NYALA_RETURN_IF_ERROR(QuarantineState(environment, data.status().ToString()));
  return ReadDataDirectory(environment);
}

absl::Status QuarantineState(const HostEnvironment& environment, std::string_view reason) {
  const Runtime& runtime = environment.runtime;
  const HostOptions& options = environment.options;
  const std::string target = absl::StrFormat("%s/%s%016x", options.data_directory,
                                             kQuarantinePrefix, runtime.random.GenerateUint64());
  runtime.metrics.CountEvent("data_directories_discarded_total");
  runtime.logger.LogError("Rejoining as a new server: %s. The old data is quarantined in %s",
                          reason, target);
  NYALA_RETURN_IF_ERROR(runtime.file_system.Rename(GetStateDirectory(options), target));
  return runtime.file_system.SyncDirectory(options.data_directory);
}

absl::Status RemoveQuarantinedDirectory(const HostEnvironment& environment,
                                        const std::string& name) {
  FileSystem& file_system = environment.runtime.file_system;
  const std::string& root = environment.options.data_directory;
  const std::string target = absl::StrCat(root, "/", kSupersededPrefix, name);
  NYALA_RETURN_IF_ERROR(file_system.Rename(absl::StrCat(root, "/", name), target));
  NYALA_RETURN_IF_ERROR(file_system.SyncDirectory(root));
  return file_system.Remove(target);
}

}  // namespace nyala::replication
