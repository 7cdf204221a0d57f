#include "replication/host/data_directory.h"

#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

constexpr const char* kDiscardedPrefix = "discarded-";

// All state is in one subdirectory, so that one rename discards it.
std::string GetStateDirectory(const HostOptions& options) {
  return options.data_directory + "/current";
}

absl::StatusOr<DataDirectory> ReadDataDirectory(const HostEnvironment& environment) {
  DataDirectory data{.log = std::make_unique<SharedLog>(environment)};
  const std::string directory = GetStateDirectory(environment.options);
  NYALA_RETURN_IF_ERROR(environment.runtime.file_system.CreateDirectories(directory));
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
  for (const auto& [tablet_id, replica] : data.replay.replicas()) {
    for (const proto::Checkpoint::Extent& extent : replica.checkpoint->extents()) {
      NYALA_ASSIGN_OR_RETURN(storage::ExtentRef recovered,
                             data.extent_store->RecoverExtent(FromProto(extent)));
      data.recovered_extents[tablet_id].push_back(std::move(recovered));
    }
  }
  NYALA_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      environment.runtime.file_system.ListDirectory(environment.options.data_directory));
  for (const std::string& name : names) {
    if (name.starts_with(kDiscardedPrefix)) {
      data.discarded_paths.push_back(environment.options.data_directory + "/" + name);
    }
  }
  return data;
}

}  // namespace

absl::StatusOr<DataDirectory> OpenDataDirectory(const HostEnvironment& environment) {
  absl::StatusOr<DataDirectory> data = ReadDataDirectory(environment);
  if (!absl::IsDataLoss(data.status())) return data;
  NYALA_RETURN_IF_ERROR(MoveStateAside(environment, data.status().ToString()));
  return ReadDataDirectory(environment);
}

absl::Status MoveStateAside(const HostEnvironment& environment, std::string_view reason) {
  const Runtime& runtime = environment.runtime;
  const HostOptions& options = environment.options;
  const std::string target = absl::StrFormat("%s/%s%016x", options.data_directory, kDiscardedPrefix,
                                             runtime.random.GenerateUint64());
  runtime.metrics.CountEvent("data_directories_discarded_total");
  runtime.logger.LogError(
      "Rejoining as a new server: %s. The old data is kept in %s until all tablets are healthy",
      reason, target);
  NYALA_RETURN_IF_ERROR(runtime.file_system.Rename(GetStateDirectory(options), target));
  return runtime.file_system.SyncDirectory(options.data_directory);
}

}  // namespace nyala::replication
