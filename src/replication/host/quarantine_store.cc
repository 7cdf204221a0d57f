#include "replication/host/quarantine_store.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/host/data_directory.h"
#include "replication/host/extent_verification.h"
#include "replication/log/log_salvage.h"
#include "replication/proto_conversion.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

// Without FinishRecovery(), the store removes no file.
absl::StatusOr<std::unique_ptr<storage::ExtentStore>> OpenExtents(const Runtime& runtime,
                                                                  const std::string& path) {
  return storage::ExtentStore::Open(runtime, path + "/extents");
}

absl::StatusOr<SalvagedLog> ReadLog(const Runtime& runtime, const std::string& path) {
  return SalvageReplicas(runtime.file_system, path + "/log", SalvageMode::kAllEntries);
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

absl::Status VerifyExtents(storage::ExtentStore& store,
                           const std::vector<storage::ExtentLocation>& locations,
                           storage::ExtentFileWriter* copy_writer) {
  for (const storage::ExtentLocation& location : locations) {
    NYALA_ASSIGN_OR_RETURN(const storage::ExtentRef extent, store.RecoverExtent(location));
    NYALA_RETURN_IF_ERROR(VerifyExtent(*extent, copy_writer));
    if (copy_writer != nullptr) copy_writer->EndExtent();
  }
  return absl::OkStatus();
}

absl::StatusOr<ImportedDirectory> ImportDirectory(const Runtime& runtime, const std::string& path,
                                                  const std::vector<TabletId>& tablet_ids,
                                                  storage::ExtentStore& target_store) {
  NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path));
  NYALA_ASSIGN_OR_RETURN(const auto source_store, OpenExtents(runtime, path));
  ImportedDirectory imported{std::move(log.replay.server())};
  for (const TabletId tablet_id : tablet_ids) {
    ImportedReplica& replica = imported.replicas[tablet_id];
    NYALA_ASSIGN_OR_RETURN(replica.recovered, TakeReplica(log.replay, tablet_id));
    const std::unique_ptr<storage::ExtentFileWriter> writer = target_store.CreateFileWriter();
    NYALA_RETURN_IF_ERROR(
        VerifyExtents(*source_store, ListExtents(replica.recovered), writer.get()));
    NYALA_ASSIGN_OR_RETURN(replica.extents, writer->Finish());
  }
  return imported;
}

proto::QuarantinedReplica SummarizeReplica(const RecoveredReplica& replica) {
  const proto::Checkpoint& checkpoint = *replica.checkpoint;
  proto::QuarantinedReplica summary;
  summary.set_tablet_id(checkpoint.tablet_id());
  summary.set_added_index(checkpoint.added_index());
  *summary.mutable_configuration() = checkpoint.configuration();
  for (const raft::Entry& entry : replica.entries) {
    if (entry.type != raft::EntryType::kConfiguration) continue;
    ByteReader reader(entry.payload.view());
    *summary.mutable_configuration() = ToProto(raft::DecodeConfiguration(reader));
  }
  summary.set_last_index(checkpoint.index() + replica.entries.size());
  const bool has_entries = !replica.entries.empty();
  summary.set_last_term(has_entries ? replica.entries.back().term.value()
                                    : checkpoint.index_term());
  summary.set_last_timestamp(has_entries ? replica.entries.back().timestamp
                                         : checkpoint.index_timestamp());
  return summary;
}

}  // namespace

QuarantineStore::QuarantineStore(HostEnvironment& environment, storage::ExtentStore& extent_store,
                                 const std::vector<std::string>& directory_names)
    : environment_(environment),
      extent_store_(extent_store),
      unloaded_count_(directory_names.size()) {
  for (const std::string& name : directory_names) directories_.emplace_back().set_name(name);
}

std::string QuarantineStore::GetPath(const std::string& directory_name) const {
  return environment_.options.data_directory + "/" + directory_name;
}

void QuarantineStore::Start() {
  const Runtime& runtime = environment_.runtime;
  environment_.rpc_server.RegisterMethod<proto::InspectQuarantineRequest>(
      proto::METHOD_INSPECT_QUARANTINE, std::bind_front(&QuarantineStore::StartInspection, this));
  for (proto::QuarantinedDirectory& directory : directories_) {
    ComputeOnWorker(
        runtime.scheduler, SchedulingGroup::kRepair,
        [&runtime, path = GetPath(directory.name())] { return ReadLog(runtime, path); },
        [this, &directory](absl::StatusOr<SalvagedLog> log) {
          --unloaded_count_;
          if (log.ok()) AddReplicas(directory, log->replay);
          if (log.ok() && log->files.unreadable_block_count > 0)
            unreadable_names_.insert(directory.name());
          environment_.runtime.logger.LogWarning(
              "%s holds %d readable quarantined replicas%s", GetPath(directory.name()),
              directory.replicas_size(), log.ok() ? "" : ": " + log.status().ToString());
        });
  }
}

void QuarantineStore::AddReplicas(proto::QuarantinedDirectory& directory, LogReplay& replay) {
  if (const auto& identity = replay.server().identity) {
    directory.set_cluster_id(identity->cluster_id());
    directory.set_server_id(identity->server_id());
  }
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
      if (replica.integrity != Integrity::kUnknown) continue;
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
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name),
       replicas = std::move(replicas)]() mutable {
        const auto store = OpenExtents(runtime, path);
        for (StoredReplica& replica : replicas) {
          const absl::Status status =
              store.ok() ? VerifyExtents(**store, replica.extents, nullptr) : store.status();
          if (status.ok()) replica.integrity = Integrity::kIntact;
          if (absl::IsDataLoss(status)) replica.integrity = Integrity::kCorrupt;
        }
        return std::move(replicas);
      },
      [this, directory_name](const std::vector<StoredReplica>& verified) {
        for (const StoredReplica& replica : verified) {
          auto& copies = replicas_[TabletId(replica.summary.tablet_id())];
          if (copies.contains(directory_name)) copies[directory_name].integrity = replica.integrity;
        }
        std::erase_if(inspections_, std::bind_front(&QuarantineStore::AnswerInspection, this));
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
      if (replica.integrity == Integrity::kIntact) *response.add_replicas() = replica.summary;
      if (replica.integrity == Integrity::kUnknown) {
        inspection.call->RespondWithError(
            absl::UnavailableError("cannot read the extents in " + GetPath(name)));
        return true;
      }
    }
  }
  inspection.call->Respond(response);
  return true;
}

std::optional<std::string> QuarantineStore::FindDirectory(
    const proto::QuarantinedReplica& replica) const {
  const auto copies = replicas_.find(TabletId(replica.tablet_id()));
  if (copies == replicas_.end()) return std::nullopt;
  for (const auto& [name, copy] : copies->second) {
    if (copy.integrity == Integrity::kIntact &&
        copy.summary.SerializeAsString() == replica.SerializeAsString()) {
      return name;
    }
  }
  return std::nullopt;
}

void QuarantineStore::ImportReplicas(
    const std::string& directory_name, std::vector<TabletId> tablet_ids,
    absl::AnyInvocable<void(absl::StatusOr<ImportedDirectory>)> on_done) {
  ++import_count_;
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [this, path = GetPath(directory_name), tablet_ids = std::move(tablet_ids)] {
        return ImportDirectory(environment_.runtime, path, tablet_ids, extent_store_);
      },
      [this, on_done = std::move(on_done)](absl::StatusOr<ImportedDirectory> imported) mutable {
        --import_count_;
        on_done(std::move(imported));
      });
}

void QuarantineStore::ReadReplica(
    const std::string& directory_name, TabletId tablet_id,
    absl::AnyInvocable<void(absl::StatusOr<ReplicaContents>)> on_done) {
  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kRepair,
      [&runtime = environment_.runtime, path = GetPath(directory_name),
       tablet_id]() -> absl::StatusOr<ReplicaContents> {
        NYALA_ASSIGN_OR_RETURN(SalvagedLog log, ReadLog(runtime, path));
        NYALA_ASSIGN_OR_RETURN(const RecoveredReplica replica, TakeReplica(log.replay, tablet_id));
        ReplicaContents contents{replica.checkpoint->state()};
        NYALA_ASSIGN_OR_RETURN(contents.commands,
                               DecodeCommands(replica.first_index, replica.entries));
        return contents;
      },
      std::move(on_done));
}

void QuarantineStore::RemoveDirectory(const std::string& directory_name) {
  // A read error may have hidden replicas from the proof.
  if (unreadable_names_.contains(directory_name)) return;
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
