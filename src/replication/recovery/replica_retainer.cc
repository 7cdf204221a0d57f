#include "replication/recovery/replica_retainer.h"

#include <algorithm>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/data_directory.h"
#include "replication/log/log_rebuild.h"
#include "replication/log/log_record.h"
#include "replication/log/server_state.h"

namespace nyala::replication {
namespace {

constexpr const char* kRetainedPrefix = "retained-";
constexpr const char* kIncompletePrefix = "incomplete-retained-";
constexpr Duration kRetryDelay = 5s;
constexpr Duration kCountInterval = 2s;

// Runtime::random may only be used on the loop.
class WorkerRandom final : public Random {
 public:
  explicit WorkerRandom(uint64_t seed) : generator_(seed) {}
  uint64_t GenerateUint64() override { return generator_(); }

 private:
  std::mt19937_64 generator_;
};

// The functions in this namespace block.

absl::StatusOr<size_t> CountDirectories(const HostEnvironment& environment) {
  NYALA_ASSIGN_OR_RETURN(const auto names, environment.runtime.file_system.ListDirectory(
                                               environment.options.data_directory));
  return std::ranges::count_if(
      names, [](const std::string& name) { return name.starts_with(kRetainedPrefix); });
}

// Skips a missing file, which is damaged data or was no longer needed.
absl::Status LinkFiles(FileSystem& file_system, const std::set<std::string>& paths,
                       const std::string& target_directory) {
  NYALA_RETURN_IF_ERROR(file_system.CreateDirectories(target_directory));
  for (const std::string& path : paths) {
    absl::Status status =
        file_system.CreateHardLink(path, target_directory + path.substr(path.rfind('/')));
    if (!status.ok() && !absl::IsNotFound(status)) return status;
  }
  return file_system.SyncDirectory(target_directory);
}

absl::Status LinkDirectory(FileSystem& file_system, const std::string& source_directory,
                           const std::string& target_directory) {
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(source_directory));
  std::set<std::string> paths;
  for (const std::string& name : names) paths.insert(absl::StrCat(source_directory, "/", name));
  return LinkFiles(file_system, paths, target_directory);
}

// `write_contents` gets the path of a temporary directory, which is then renamed to `name`.
absl::Status CreateDirectoryAtomically(
    const HostEnvironment& environment, const std::string& name, uint64_t attempt_id,
    absl::FunctionRef<absl::Status(const std::string&)> write_contents) {
  FileSystem& file_system = environment.runtime.file_system;
  const std::string& root = environment.options.data_directory;
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(root));
  if (std::ranges::count(names, name) == 0) {
    const std::string path = absl::StrFormat("%s/%s%016x", root, kIncompletePrefix, attempt_id);
    absl::Status status = write_contents(path);
    if (status.ok()) status = file_system.Rename(path, absl::StrCat(root, "/", name));
    if (!status.ok()) {
      file_system.Remove(path).IgnoreError();
      return status;
    }
    environment.runtime.logger.LogWarning("Retained data for a forced recovery in %s/%s", root,
                                          name);
  }
  return file_system.SyncDirectory(root);
}

absl::Status WriteLog(FileSystem& file_system, uint64_t seed, const std::string& directory,
                      const proto::HostRecord& server_record, RecoveredReplica& replica) {
  // As in a rebuilt log, only the last record has the identity, so a salvage detects a lost end.
  proto::HostRecord first_record = server_record;
  first_record.clear_identity();
  proto::HostRecord last_record;
  *last_record.mutable_identity() = server_record.identity();
  NYALA_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  WorkerRandom random(seed);
  wal::LogBuilder builder(file_system, random, {.directory = directory, .max_prewrite_bytes = 0},
                          wal::kFirstLogOffset);
  NYALA_RETURN_IF_ERROR(builder.AppendRecord(
      {EncodeRecordType(RecordType::kServer), first_record.SerializeAsString()}));
  NYALA_RETURN_IF_ERROR(WriteReplica(builder, TabletId(replica.checkpoint->tablet_id()), replica));
  NYALA_RETURN_IF_ERROR(builder.AppendRecord(
      {EncodeRecordType(RecordType::kServer), last_record.SerializeAsString()}));
  return builder.SyncRecords();
}

absl::Status LinkDamagedLogs(const HostEnvironment& environment, uint64_t attempt_id) {
  FileSystem& file_system = environment.runtime.file_system;
  const std::string state_directory = GetStateDirectory(environment.options);
  NYALA_ASSIGN_OR_RETURN(const auto log_paths, ListDamagedLogs(file_system, state_directory));
  for (const std::string& log_path : log_paths) {
    const auto write_contents = [&](const std::string& path) -> absl::Status {
      NYALA_RETURN_IF_ERROR(LinkDirectory(file_system, log_path, path + "/" + kLogName));
      return LinkDirectory(file_system, state_directory + "/extents", path + "/extents");
    };
    NYALA_RETURN_IF_ERROR(CreateDirectoryAtomically(
        environment, absl::StrCat(kRetainedPrefix, "log", log_path.substr(log_path.rfind('-'))),
        attempt_id, write_contents));
  }
  return absl::OkStatus();
}

}  // namespace

ReplicaRetainer::ReplicaRetainer(ReplicaSet& replicas)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      count_timer_(environment_.runtime.executor) {}

absl::Status ReplicaRetainer::Start() {
  FileSystem& file_system = environment_.runtime.file_system;
  const std::string& root = environment_.options.data_directory;
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(root));
  for (const std::string& name : names) {
    if (name.starts_with(kRetainedPrefix)) ++directory_count_;
    if (!name.starts_with(kIncompletePrefix)) continue;
    NYALA_RETURN_IF_ERROR(file_system.Remove(absl::StrCat(root, "/", name)));
  }
  if (directory_count_ > 0) UpdateDirectoryCount();
  return absl::OkStatus();
}

void ReplicaRetainer::RetainAndDeleteReplica(const HostedReplica& replica) {
  const LogIndex added_index = replica.group().self().added_index;
  if (pending_tablet_ids_.insert(replica.GetTabletId()).second) {
    RequestCheckpoint(replica.GetTabletId(), added_index);
  }
}

void ReplicaRetainer::RequestCheckpoint(TabletId tablet_id, LogIndex added_index) {
  const auto on_done = [this, tablet_id, added_index](const StoredCheckpoint* checkpoint) {
    HostedReplica* replica = replicas_.FindReplica(tablet_id);
    // The masters repeat the deletion of a replica that still exists.
    if (checkpoint == nullptr || replica->group().self().added_index != added_index) {
      pending_tablet_ids_.erase(tablet_id);
    } else if (checkpoint->record.index() < replica->group().applied_index()) {
      RequestCheckpoint(tablet_id, added_index);  // Applied entries have released their payloads.
    } else {
      WriteDirectory(*replica, *checkpoint);
    }
  };
  replicas_.checkpointer().RequestCheckpoint(tablet_id, on_done);
}

void ReplicaRetainer::WriteDirectory(HostedReplica& replica, const StoredCheckpoint& checkpoint) {
  ServerState& server_state = replicas_.dependencies().server_state;
  proto::HostRecord server_record;
  *server_record.mutable_identity() = server_state.identity();
  server_record.set_shared_state(environment_.delegate->EncodeSharedState());
  if (const CommonStateRef state =
          server_state.common_states().FindState(checkpoint.record.common_state_id())) {
    server_record.add_common_states(state->bytes);
  }
  const raft::Group& group = replica.group();
  const auto entries = group.log().GetEntriesFrom(group.applied_index() + 1);
  RecoveredReplica contents{.checkpoint = checkpoint.record,
                            .hard_state = group.hard_state(),
                            .commit_index = group.commit_index(),
                            .first_index = group.applied_index() + 1,
                            .entries = {entries.begin(), entries.end()}};
  auto create_directory = [this, server_record = std::move(server_record),
                           contents = std::move(contents), extents = checkpoint.extents,
                           id = environment_.runtime.random.GenerateUint64()]() mutable {
    const auto write_contents = [&](const std::string& path) -> absl::Status {
      std::set<std::string> extent_paths;
      for (const storage::ExtentRef& extent : extents) {
        if (extent->location().IsDerived()) continue;
        extent_paths.insert(storage::GetExtentFilePath(
            GetStateDirectory(environment_.options) + "/extents", extent->location().file_id));
      }
      FileSystem& file_system =
          environment_.space->GetRuntime(space::WriteClass::kData).file_system;
      NYALA_RETURN_IF_ERROR(
          WriteLog(file_system, id, path + "/" + kLogName, server_record, contents));
      return LinkFiles(file_system, extent_paths, path + "/extents");
    };
    return CreateDirectoryAtomically(
        environment_,
        absl::StrFormat("%s%d-%016x", kRetainedPrefix, contents.checkpoint->tablet_id(), id), id,
        write_contents);
  };
  const auto on_done = [this, tablet_id = replica.GetTabletId(),
                        added_index = group.self().added_index](const absl::Status& status) {
    if (status.ok()) {
      pending_tablet_ids_.erase(tablet_id);
      environment_.runtime.metrics.CountEvent("replicas_retained_total");
      replicas_.DeleteReplica(tablet_id, added_index);
      return UpdateDirectoryCount();
    }
    environment_.runtime.logger.LogWarning("Cannot retain the superseded replica of tablet %d: %s",
                                           tablet_id.value(), status.ToString());
    environment_.runtime.executor.ScheduleTimer(
        environment_.GetTime() + kRetryDelay,
        [this, tablet_id, added_index] { RequestCheckpoint(tablet_id, added_index); });
  };
  ComputeOnWorker(environment_.runtime.executor, WorkQueue::kBackground,
                  std::move(create_directory), on_done);
}

void ReplicaRetainer::RetainDamagedLogs(absl::AnyInvocable<void(absl::Status)> on_done) {
  ComputeOnWorker(
      environment_.runtime.executor, WorkQueue::kBackground,
      [this, attempt_id = environment_.runtime.random.GenerateUint64()] {
        return LinkDamagedLogs(environment_, attempt_id);
      },
      [this, on_done = std::move(on_done)](absl::Status status) mutable {
        if (!status.ok()) {
          environment_.runtime.logger.LogError("Cannot retain a damaged log: %s",
                                               status.ToString());
        }
        UpdateDirectoryCount();
        on_done(std::move(status));
      });
}

void ReplicaRetainer::UpdateDirectoryCount() {
  ComputeOnWorker(
      environment_.runtime.executor, WorkQueue::kBackground,
      [this] { return CountDirectories(environment_); },
      [this](const absl::StatusOr<size_t>& count) {
        directory_count_ = count.value_or(directory_count_);
        if (count.ok() && *count == 0) return;
        count_timer_.Start(environment_.GetTime() + kCountInterval,
                           [this] { UpdateDirectoryCount(); });
      });
}

}  // namespace nyala::replication
