#include "replication/recovery/quarantine_store.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/data_directory.h"
#include "replication/proto_conversion.h"
#include "replication/recovery/extent_verification.h"
#include "replication/recovery/replica_summary.h"
#include "replication/recovery/salvaged_entry_transfer.h"
#include "runtime/read_retry.h"
#include "runtime/scheduler.h"
#include "storage/zero_filling_extent.h"

namespace nyala::replication {
namespace {

// Without FinishRecovery(), the store removes no file.
absl::StatusOr<std::unique_ptr<storage::ExtentStore>> OpenExtents(const Runtime& runtime,
                                                                  const std::string& path) {
  return storage::ExtentStore::OpenForReading(runtime, path + "/extents");
}

// Fails rather than lose what an earlier read, with `max_unreadable_block_count`, has found.
absl::StatusOr<SalvagedLog> ReadLog(const Runtime& runtime, const std::string& path,
                                    size_t max_unreadable_block_count) {
  NYALA_ASSIGN_OR_RETURN(SalvagedLog log, SalvageAllLogs(runtime.file_system, path));
  if (log.files.unreadable_block_count <= max_unreadable_block_count) return log;
  return absl::UnavailableError(absl::StrFormat(
      "cannot read %d log blocks in %s; repeat the command, or restart the server to accept their "
      "loss",
      log.files.unreadable_block_count, path));
}

absl::StatusOr<RecoveredReplica> TakeReplica(LogReplay& replay, TabletId tablet_id) {
  auto node = replay.replicas().extract(tablet_id);
  if (node) return std::move(node.mapped());
  return absl::DataLossError(
      absl::StrCat("the quarantined log no longer has tablet ", tablet_id.value()));
}

std::vector<storage::ExtentLocation> ListExtents(const RecoveredReplica& replica) {
  std::vector<storage::ExtentLocation> locations;
  for (const auto& extent : replica.checkpoint->extents()) locations.push_back(FromProto(extent));
  return locations;
}

absl::Status CopyExtent(const Runtime& runtime, storage::ExtentStore& store,
                        const storage::ExtentLocation& location, bool may_be_corrupt,
                        storage::ExtentFileWriter& writer) {
  storage::ExtentRef extent = store.ReferenceLostExtent(location);  // Also reads an existing one.
  if (may_be_corrupt) extent = storage::MakeZeroFillingExtent(extent, runtime.clock);
  absl::Status status = VerifyExtent(*extent, &writer);
  writer.EndExtentWithChecksum(location.checksum);
  return may_be_corrupt && absl::IsDataLoss(status) ? absl::OkStatus() : status;
}

// Fills in `replicas`, of which only `is_corrupt` is set.
absl::StatusOr<ImportedDirectory> ImportDirectory(const Runtime& runtime, const std::string& path,
                                                  std::map<TabletId, ImportedReplica> replicas,
                                                  size_t max_unreadable_block_count,
                                                  storage::ExtentStore& target_store) {
  NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path, max_unreadable_block_count));
  NYALA_ASSIGN_OR_RETURN(const auto source_store, OpenExtents(runtime, path));
  for (auto& [tablet_id, replica] : replicas) {
    NYALA_ASSIGN_OR_RETURN(replica.recovered, TakeReplica(log.replay, tablet_id));
    const std::unique_ptr<storage::ExtentFileWriter> writer = target_store.CreateFileWriter();
    for (const storage::ExtentLocation& location : ListExtents(replica.recovered)) {
      NYALA_RETURN_IF_ERROR(
          CopyExtent(runtime, *source_store, location, replica.is_corrupt, *writer));
    }
    NYALA_ASSIGN_OR_RETURN(replica.extents, writer->Finish());
  }
  return ImportedDirectory{std::move(log.replay.server()), std::move(replicas)};
}

}  // namespace

QuarantineStore::QuarantineStore(HostEnvironment& environment, storage::ExtentStore& extent_store,
                                 DamageCleaner& damage_cleaner,
                                 const std::vector<std::string>& directory_names)
    : environment_(environment),
      extent_store_(extent_store),
      damage_cleaner_(damage_cleaner),
      unloaded_count_(directory_names.size()) {
  for (const std::string& name : directory_names) directories_.emplace_back().set_name(name);
}

std::string QuarantineStore::GetPath(const std::string& directory_name) const {
  return environment_.options.data_directory + "/" + directory_name;
}

void QuarantineStore::Start() {
  environment_.rpc_server.RegisterMethod<proto::InspectQuarantineRequest>(
      proto::METHOD_INSPECT_QUARANTINE, std::bind_front(&QuarantineStore::StartInspection, this));
  environment_.rpc_server.RegisterMethod<proto::ReadSalvagedEntriesRequest>(
      proto::METHOD_READ_SALVAGED_ENTRIES,
      std::bind_front(&QuarantineStore::ReadSalvagedEntries, this));
  for (const proto::QuarantinedDirectory& directory : directories_) LoadDirectory(directory.name());
}

void QuarantineStore::LoadDirectory(const std::string& directory_name) {
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name)] {
        return ReadLog(runtime, path, SIZE_MAX);
      },
      std::bind_front(&QuarantineStore::OnDirectoryRead, this, directory_name));
}

void QuarantineStore::OnDirectoryRead(const std::string& directory_name,
                                      absl::StatusOr<SalvagedLog> log) {
  constexpr Duration kMinRetryDelay = 1s;
  constexpr Duration kMaxRetryDelay = 10min;
  LogState& state = log_states_[directory_name];
  proto::QuarantinedDirectory& directory =
      *std::ranges::find(directories_, directory_name, &proto::QuarantinedDirectory::name);
  if (log.ok() && log->files.unreadable_block_count < state.unreadable_block_count) {
    state.unreadable_block_count = log->files.unreadable_block_count;
    AddReplicas(directory, log->replay);
  }
  if (absl::IsDataLoss(log.status()) || (log.ok() && state.unreadable_block_count > 0)) {
    const bool is_damage = RecordReadError(state.first_read_error_time);
    const MonotonicTime now = environment_.GetTime();
    environment_.runtime.executor.ScheduleTimer(
        now + std::clamp((now - state.first_read_error_time.value()) / 4, kMinRetryDelay,
                         kMaxRetryDelay),
        [this, directory_name] { LoadDirectory(directory_name); });
    if (!is_damage) return;
  } else {
    state.first_read_error_time.reset();
  }
  if (std::exchange(state.is_loaded, true)) return;
  --unloaded_count_;
  environment_.runtime.logger.LogWarning("%s holds %d readable quarantined replicas%s",
                                         GetPath(directory_name), directory.replicas_size(),
                                         log.ok() ? "" : ": " + log.status().ToString());
}

bool QuarantineStore::RecordReadError(std::optional<MonotonicTime>& first_time) const {
  if (!first_time) first_time = environment_.GetTime();
  return environment_.GetTime() - *first_time >= kReadErrorTimeout;
}

void QuarantineStore::AddReplicas(proto::QuarantinedDirectory& directory, LogReplay& replay) {
  if (const auto& identity = replay.server().identity) {
    directory.set_cluster_id(identity->cluster_id());
    directory.set_server_id(identity->server_id());
  }
  directory.clear_replicas();
  for (auto& [tablet_id, copies] : replicas_) copies.erase(directory.name());
  for (const auto& [tablet_id, replica] : replay.replicas()) {
    const proto::QuarantinedReplica& summary = *directory.add_replicas() =
        SummarizeReplica(replica);
    replicas_[tablet_id][directory.name()] = {summary, ClusterId(directory.cluster_id()),
                                              ListExtents(replica)};
  }
}

void QuarantineStore::StartInspection(proto::InspectQuarantineRequest request,
                                      rpc::ServerCallPtr call) {
  if (!IsLoaded()) {
    return call->RespondWithError(absl::UnavailableError("the quarantined logs are being read"));
  }
  std::map<std::string, std::vector<StoredReplica>> unverified;
  for (const uint64_t tablet_id : request.tablet_ids()) {
    for (auto& [name, replica] : replicas_[TabletId(tablet_id)]) {
      if (replica.integrity == Integrity::kVerifying || replica.integrity == Integrity::kIntact ||
          replica.integrity == Integrity::kCorrupt) {
        continue;
      }
      unverified[name].push_back(replica);
      replica.integrity = Integrity::kVerifying;
    }
  }
  for (auto& [name, replicas] : unverified) VerifyReplicas(name, std::move(replicas));
  inspections_.push_back({std::move(request), std::move(call)});
  std::erase_if(inspections_, std::bind_front(&QuarantineStore::AnswerInspection, this));
}

void QuarantineStore::VerifyReplicas(const std::string& directory_name,
                                     std::vector<StoredReplica> replicas) {
  const auto verify_replica = [](storage::ExtentStore& store, StoredReplica& replica) {
    for (storage::ExtentLocation& location : replica.extents) {
      const absl::StatusOr<storage::ExtentRef> extent = store.RecoverExtent(location);
      if (!extent.ok()) {
        return absl::IsDataLoss(extent.status()) ? Integrity::kUnreadable : Integrity::kUnknown;
      }
      ExtentVerifier verifier(**extent);
      const absl::Status status = verifier.ReadNextBytes(UINT64_MAX);
      if (status.ok()) continue;
      std::swap(location, replica.extents.front());  // So the next attempt fails early.
      if (!absl::IsDataLoss(status)) return Integrity::kUnknown;
      return verifier.has_read_error() ? Integrity::kUnreadable : Integrity::kCorrupt;
    }
    return Integrity::kIntact;
  };
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name), verify_replica,
       replicas = std::move(replicas)]() mutable {
        const auto store = OpenExtents(runtime, path);
        for (StoredReplica& replica : replicas) {
          replica.integrity = store.ok() ? verify_replica(**store, replica) : Integrity::kUnknown;
        }
        return std::move(replicas);
      },
      [this, directory_name](std::vector<StoredReplica> verified) {
        for (StoredReplica& replica : verified) {
          if (replica.integrity == Integrity::kUnreadable &&
              !RecordReadError(replica.first_read_error_time)) {
            replica.integrity = Integrity::kUnknown;
          }
          auto& copies = replicas_[TabletId(replica.summary.tablet_id())];
          // A later read of the log may have found another checkpoint.
          if (const auto copy = copies.find(directory_name);
              copy != copies.end() &&
              copy->second.summary.SerializeAsString() == replica.summary.SerializeAsString()) {
            copy->second = std::move(replica);
          }
        }
        std::erase_if(inspections_, std::bind_front(&QuarantineStore::AnswerInspection, this));
      });
}

void QuarantineStore::ReadSalvagedEntries(proto::ReadSalvagedEntriesRequest request,
                                          rpc::ServerCallPtr call) {
  if (!IsLoaded()) {
    return call->RespondWithError(absl::UnavailableError("the quarantined logs are being read"));
  }
  std::map<std::string, size_t> unreadable_counts;  // By path.
  for (const proto::QuarantinedDirectory& directory : directories_) {
    const size_t count = log_states_[directory.name()].unreadable_block_count;
    if (count != SIZE_MAX &&
        (directory.cluster_id() == 0 || directory.cluster_id() == request.cluster_id())) {
      unreadable_counts[GetPath(directory.name())] = count;
    }
  }
  // With the number of unreadable blocks in the damaged logs outside of quarantine.
  using Result = absl::StatusOr<std::pair<proto::ReadSalvagedEntriesResponse, size_t>>;
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, state_directory = GetStateDirectory(environment_.options),
       unreadable_counts = std::move(unreadable_counts), request = std::move(request)]() -> Result {
        SalvagedLog damaged;
        NYALA_RETURN_IF_ERROR(MergeDamagedLogs(runtime.file_system, state_directory,
                                               SalvageMode::kAllEntries, damaged)
                                  .status());
        EntryPoolMap pools;
        CollectRequestedEntries(request, damaged, pools);
        for (const auto& [path, unreadable_count] : unreadable_counts) {
          NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path, unreadable_count));
          CollectRequestedEntries(request, log, pools);
        }
        return std::pair(EncodeSalvagedEntries(pools), damaged.files.unreadable_block_count);
      },
      [this, call = std::move(call)](const Result& result) {
        if (!result.ok()) return call->RespondWithError(result.status());
        // The masters have chosen without the checkpoints that only a restart restores.
        if (damage_cleaner_.ShouldRestart(result->second)) {
          damage_cleaner_.RetryReads();
          return call->RespondWithError(
              absl::UnavailableError("the server restarts to restore its damaged log"));
        }
        if (result->second > 0 && !RecordReadError(first_damaged_log_error_time_)) {
          return call->RespondWithError(absl::UnavailableError("a damaged log gives read errors"));
        }
        call->Respond(result->first);
      });
}

bool QuarantineStore::AnswerInspection(const Inspection& inspection) {
  proto::InspectQuarantineResponse response;
  for (const uint64_t tablet_id : inspection.request.tablet_ids()) {
    for (const auto& [name, replica] : replicas_[TabletId(tablet_id)]) {
      if (replica.cluster_id && replica.cluster_id.value() != inspection.request.cluster_id()) {
        continue;
      }
      if (replica.integrity == Integrity::kVerifying) return false;
      if (replica.integrity == Integrity::kUnknown) {
        inspection.call->RespondWithError(
            absl::UnavailableError("cannot read the extents in " + GetPath(name)));
        return true;
      }
      *(replica.integrity == Integrity::kIntact ? response.add_replicas()
                                                : response.add_corrupt_replicas()) =
          replica.summary;
    }
  }
  response.set_has_unreadable_log(std::ranges::any_of(directories_, [&](const auto& directory) {
    return log_states_[directory.name()].first_read_error_time &&
           (directory.cluster_id() == 0 ||
            directory.cluster_id() == inspection.request.cluster_id());
  }));
  inspection.call->Respond(response);
  return true;
}

std::optional<std::string> QuarantineStore::FindDirectory(
    const proto::QuarantinedReplica& replica) const {
  const auto copies = replicas_.find(TabletId(replica.tablet_id()));
  if (copies == replicas_.end()) return std::nullopt;
  std::optional<std::string> found_name;
  for (const auto& [name, copy] : copies->second) {
    if (copy.IsVerified() && copy.summary.SerializeAsString() == replica.SerializeAsString() &&
        (!found_name || copy.integrity == Integrity::kIntact)) {
      found_name = name;
    }
  }
  return found_name;
}

void QuarantineStore::ImportReplicas(
    const std::string& directory_name, std::vector<TabletId> tablet_ids,
    absl::AnyInvocable<void(absl::StatusOr<ImportedDirectory>)> on_done) {
  std::map<TabletId, ImportedReplica> replicas;
  for (const TabletId id : tablet_ids) {
    replicas[id].is_corrupt = replicas_.at(id).at(directory_name).integrity != Integrity::kIntact;
  }
  ++import_count_;
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [this, path = GetPath(directory_name), replicas = std::move(replicas),
       unreadable_count = log_states_[directory_name].unreadable_block_count] {
        return ImportDirectory(environment_.runtime, path, replicas, unreadable_count,
                               extent_store_);
      },
      [this, directory_name, tablet_ids = std::move(tablet_ids),
       on_done = std::move(on_done)](absl::StatusOr<ImportedDirectory> imported) mutable {
        --import_count_;
        if (!absl::IsDataLoss(imported.status())) return on_done(std::move(imported));
        // The damage is newer than the verification, which the next inspection repeats.
        for (const TabletId id : tablet_ids) {
          if (const auto copy = replicas_[id].find(directory_name);
              copy != replicas_[id].end() && copy->second.integrity == Integrity::kIntact) {
            copy->second.integrity = Integrity::kUnknown;
          }
        }
        on_done(absl::UnavailableError(
            absl::StrCat(imported.status().message(), "; repeat the command")));
      });
}

void QuarantineStore::ReadReplica(
    const std::string& directory_name, TabletId tablet_id,
    absl::AnyInvocable<void(absl::StatusOr<ReplicaContents>)> on_done) {
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name),
       unreadable_count = log_states_[directory_name].unreadable_block_count,
       tablet_id]() -> absl::StatusOr<ReplicaContents> {
        NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path, unreadable_count));
        NYALA_ASSIGN_OR_RETURN(const RecoveredReplica replica, TakeReplica(log.replay, tablet_id));
        ReplicaContents contents{replica.checkpoint->state()};
        NYALA_ASSIGN_OR_RETURN(contents.commands,
                               DecodeCommands(replica.first_index, replica.entries));
        return contents;
      },
      std::move(on_done));
}

void QuarantineStore::ReadReplicas(
    const std::string& directory_name, bool (*keeps_command)(const CommittedCommand&),
    absl::AnyInvocable<void(absl::StatusOr<std::map<TabletId, ReplicaContents>>)> on_done) {
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name),
       unreadable_count = log_states_[directory_name].unreadable_block_count,
       keeps_command]() -> absl::StatusOr<std::map<TabletId, ReplicaContents>> {
        NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path, unreadable_count));
        std::map<TabletId, ReplicaContents> replicas;
        for (const auto& [tablet_id, replica] : log.replay.replicas()) {
          NYALA_ASSIGN_OR_RETURN(auto commands,
                                 DecodeCommands(replica.first_index, replica.entries));
          std::erase_if(commands, std::not_fn(keeps_command));
          replicas[tablet_id] = {replica.checkpoint->state(), std::move(commands)};
        }
        return replicas;
      },
      std::move(on_done));
}

void QuarantineStore::RemoveDirectory(const std::string& directory_name) {
  // A read error may have hidden replicas from the proof.
  if (log_states_[directory_name].first_read_error_time) return;
  if (!IsLoaded() || std::erase_if(directories_, [&](const auto& directory) {
                       return directory.name() == directory_name;
                     }) == 0) {
    return;
  }
  for (auto& [tablet_id, copies] : replicas_) copies.erase(directory_name);
  environment_.runtime.metrics.CountEvent("quarantined_directories_removed_total");
  environment_.runtime.executor.RunOnWorker(
      WorkQueue::kBackground,
      [&environment = environment_, directory_name] {
        environment.runtime.logger.LogInfo(
            "Removing the superseded directory %s: %s", directory_name,
            RemoveQuarantinedDirectory(environment, directory_name).ToString());
      },
      nullptr);
}

}  // namespace nyala::replication
