#include "replication/log/log_rebuild.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/log/damaged_logs.h"
#include "replication/log/log_record.h"
#include "replication/log/log_salvage.h"
#include "replication/proto_conversion.h"
#include "wal/log_builder.h"

namespace nyala::replication {
namespace {

constexpr const char* kRebuiltLogName = "rebuilt-log";

std::string JoinPath(const std::string& directory, const std::string& name) {
  return absl::StrCat(directory, "/", name);
}

absl::Status RenameDurably(FileSystem& file_system, const std::string& directory,
                           const std::string& old_name, const std::string& new_name) {
  NYALA_RETURN_IF_ERROR(
      file_system.Rename(JoinPath(directory, old_name), JoinPath(directory, new_name)));
  return file_system.SyncDirectory(directory);
}

// The rebuild is a boot of its own. Otherwise its records would count towards the position of the
// last boot, and could hide a rollback from the witnesses.
proto::HostRecord MakeBootRecord(SalvagedLog& salvaged, BootId boot_id) {
  const RecoveredServer& server = salvaged.replay.server();
  proto::HostRecord record;
  proto::HostRecord::Identity& identity = *record.mutable_identity() = *server.identity;
  *identity.add_earlier_boots() = MakeLogPosition(identity.boot_id(), salvaged.files.end_offset);
  identity.set_boot_id(boot_id.value());
  record.set_clock_bound(server.clock);
  for (const auto& [id, state] : server.damaged_replicas) *record.add_damaged_replicas() = state;
  return record;
}

// Also removes the damaged replicas, which the boot record repeats.
std::string RemoveIdentity(const std::string& server_record) {
  proto::HostRecord message;
  NYALA_CHECK(message.ParseFromString(server_record.substr(sizeof(RecordType))));
  message.clear_identity();
  message.clear_damaged_replicas();
  return EncodeRecordType(RecordType::kServer) + message.SerializeAsString();
}

// No witness knows a position in the new log, so none could expose the loss of its end. Therefore
// only its last record has the identity, and no release starts from a log without one.
absl::Status WriteLog(const HostEnvironment& environment, const std::string& directory,
                      SalvagedLog& salvaged) {
  const Runtime runtime = environment.space->GetRuntime(space::WriteClass::kData);
  NYALA_RETURN_IF_ERROR(runtime.file_system.CreateDirectories(directory));
  wal::LogBuilder builder(runtime, {directory, environment.options.log_file_bytes},
                          salvaged.files.end_offset);
  const std::string boot_record =
      EncodeRecordType(RecordType::kServer) +
      MakeBootRecord(salvaged, runtime.random.GenerateId<BootId>()).SerializeAsString();
  for (const std::string& record : salvaged.server_records) {
    NYALA_RETURN_IF_ERROR(builder.AppendRecord({RemoveIdentity(record)}));
  }
  for (auto& [tablet_id, replica] : salvaged.replay.replicas()) {
    NYALA_RETURN_IF_ERROR(WriteReplica(builder, tablet_id, replica));
  }
  NYALA_RETURN_IF_ERROR(builder.AppendRecord({boot_record}));
  NYALA_RETURN_IF_ERROR(builder.SyncRecords());
  // Recovery discards a damaged last batch as a torn write, without a repair. So the last batch is
  // a redundant one, in its own file.
  NYALA_RETURN_IF_ERROR(builder.AppendRecord({boot_record}));
  return builder.SyncRecords();
}

// Returns the new path of the old log, or an empty string if the disk has no space.
absl::StatusOr<std::string> ReplaceLog(const HostEnvironment& environment,
                                       const std::string& state_directory, SalvagedLog& salvaged) {
  FileSystem& file_system = environment.runtime.file_system;
  const absl::Status status =
      WriteLog(environment, JoinPath(state_directory, kRebuiltLogName), salvaged);
  if (absl::IsResourceExhausted(status)) {
    NYALA_RETURN_IF_ERROR(RecoverInterruptedRebuild(file_system, state_directory));
    return "";
  }
  NYALA_RETURN_IF_ERROR(status);
  const std::string damaged_name =
      absl::StrFormat("%s%016x", kDamagedLogPrefix, environment.runtime.random.GenerateUint64());
  NYALA_RETURN_IF_ERROR(RenameDurably(file_system, state_directory, kLogName, damaged_name));
  NYALA_RETURN_IF_ERROR(RenameDurably(file_system, state_directory, kRebuiltLogName, kLogName));
  return JoinPath(state_directory, damaged_name);
}

absl::StatusOr<SalvagedLog> SalvageCurrentLog(const HostEnvironment& environment,
                                              const std::string& state_directory) {
  FileSystem& file_system = environment.runtime.file_system;
  return SalvageReplicas(file_system, JoinPath(state_directory, kLogName),
                         SalvageMode::kProvenEntries, [&](const proto::Checkpoint& checkpoint) {
                           return HasMissingExtent(file_system, state_directory, checkpoint);
                         });
}

}  // namespace

absl::Status WriteReplica(wal::LogBuilder& builder, TabletId tablet_id, RecoveredReplica& replica) {
  proto::Checkpoint& checkpoint = *replica.checkpoint;
  checkpoint.set_term(replica.hard_state.term.value());
  checkpoint.set_has_voted(replica.hard_state.has_voted);
  checkpoint.set_last_index(checkpoint.index() + replica.entries.size());
  NYALA_RETURN_IF_ERROR(builder.AppendRecord(
      {EncodeRecordType(RecordType::kCheckpoint), checkpoint.SerializeAsString()}));
  const LogIndex commit_index = std::min(replica.commit_index, checkpoint.last_index());
  LogIndex index = checkpoint.index();
  for (const raft::Entry& entry : replica.entries) {
    const EntryRecord record{tablet_id,  ++index,         commit_index,
                             entry.term, entry.timestamp, EncodeEntryKind(entry)};
    char buffer[EntryRecord::kMaxPrefixBytes];
    NYALA_RETURN_IF_ERROR(
        builder.AppendRecord({record.EncodePrefix(buffer), entry.payload.view()}));
    const Term previous_term(replica.FindTerm(index - 1).value());
    if (previous_term == entry.term) continue;
    NYALA_RETURN_IF_ERROR(builder.AppendRecord(
        {EncodeRecordType(RecordType::kServer),
         MakeTermStartRecord(tablet_id, index, entry.term, previous_term).SerializeAsString()}));
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> RebuildLog(const HostEnvironment& environment,
                                const std::string& state_directory) {
  const Runtime& runtime = environment.runtime;
  NYALA_ASSIGN_OR_RETURN(SalvagedLog salvaged, SalvageCurrentLog(environment, state_directory));
  const RecoveredServer& server = salvaged.replay.server();
  std::string damaged_path;
  // A master has one replica, and `nyala master recover` reads that from the quarantine.
  if (server.identity && salvaged.is_damage_known && !salvaged.files.is_end_unreadable &&
      server.identity->is_master() == environment.options.is_master &&
      (!server.identity->is_master() || server.damaged_replicas.empty())) {
    NYALA_ASSIGN_OR_RETURN(damaged_path, ReplaceLog(environment, state_directory, salvaged));
  }
  if (damaged_path.empty()) {
    if (salvaged.files.unreadable_block_count == 0) return false;
    return absl::UnavailableError(absl::StrFormat("cannot read %d blocks of %s",
                                                  salvaged.files.unreadable_block_count,
                                                  JoinPath(state_directory, kLogName)));
  }
  runtime.metrics.CountEvent("log_rebuilds_total");
  runtime.metrics.GetMetric("replicas_with_lost_records_total")
      .Add(std::ssize(server.damaged_replicas));
  runtime.logger.LogError(
      "Rebuilt a damaged log. %d replicas have lost records, and get them again from their "
      "leaders. Until then the old files stay in %s",
      server.damaged_replicas.size(), damaged_path);
  return true;
}

absl::StatusOr<RestorationResult> RestoreLostRecords(const HostEnvironment& environment,
                                                     const std::string& state_directory) {
  NYALA_ASSIGN_OR_RETURN(SalvagedLog salvaged, SalvageCurrentLog(environment, state_directory));
  const bool is_log_intact = salvaged.files.unreadable_block_count == 0 && salvaged.is_damage_known;
  NYALA_ASSIGN_OR_RETURN(const size_t restored_count,
                         MergeDamagedLogs(environment.runtime.file_system, state_directory,
                                          SalvageMode::kProvenEntries, salvaged));
  RestorationResult result{.unreadable_block_count = salvaged.files.unreadable_block_count};
  if (restored_count == 0 || !is_log_intact) return result;
  NYALA_ASSIGN_OR_RETURN(const auto path, ReplaceLog(environment, state_directory, salvaged));
  result.is_log_replaced = !path.empty();
  if (result.is_log_replaced) {
    environment.runtime.metrics.CountEvent("log_restorations_total");
    environment.runtime.logger.LogWarning(
        "Restored records of %d replicas from log blocks that are readable again", restored_count);
  } else {
    environment.runtime.logger.LogError(
        "Cannot restore records of %d replicas from the damaged logs in %s, since the disk has no "
        "space for a second log. Free space, and restart the server",
        restored_count, state_directory);
  }
  return result;
}

absl::Status RecoverInterruptedRebuild(FileSystem& file_system,
                                       const std::string& state_directory) {
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(state_directory));
  if (std::ranges::count(names, kRebuiltLogName) != 0) {
    NYALA_RETURN_IF_ERROR(file_system.SyncDirectory(state_directory));
    return std::ranges::count(names, kLogName) != 0
               ? file_system.Remove(JoinPath(state_directory, kRebuiltLogName))
               : RenameDurably(file_system, state_directory, kRebuiltLogName, kLogName);
  }
  // A killed process may have left the last rename unsynced.
  const bool has_damaged_log = std::ranges::any_of(
      names, [](const std::string& name) { return name.starts_with(kDamagedLogPrefix); });
  return has_damaged_log ? file_system.SyncDirectory(state_directory) : absl::OkStatus();
}

}  // namespace nyala::replication
