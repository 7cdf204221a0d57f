#include "replication/log/damaged_logs.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/extent_store.h"

namespace nyala::replication {
namespace {

// `earlier` is a former state of `replica`. No entry is replaced, except by a checkpoint, since the
// replica may have acknowledged it. Returns whether `replica` has changed.
bool RestoreEntries(RecoveredReplica& replica, RecoveredReplica& earlier) {
  const std::optional<EntryId> last_id = replica.FindLastEntryId();
  if (earlier.FindLastEntryId() <= last_id) return false;
  if (!last_id || earlier.checkpoint->index() > last_id->index) {
    if (last_id) earlier.hard_state = replica.hard_state;
    replica = std::move(earlier);
    return true;
  }
  if (!earlier.ContainsEntry(*last_id)) return false;
  replica.commit_index = std::max(replica.GetCommitIndex(), earlier.GetCommitIndex());
  LogIndex index = earlier.first_index;
  for (const raft::Entry& entry : earlier.entries) {
    if (index > last_id->index) replica.ReplaceEntriesFrom(index, entry);
    ++index;
  }
  return true;
}

bool IsRestorable(SalvagedLog& log, SalvageMode mode, TabletId tablet_id, LogIndex added_index) {
  if (const auto found = log.replay.replicas().find(tablet_id);
      found != log.replay.replicas().end() &&
      found->second.checkpoint->added_index() != added_index) {
    return false;
  }
  const VotingStateMap& damaged = log.replay.server().damaged_replicas;
  const auto state = damaged.find(tablet_id);
  return state != damaged.end() ? state->second.added_index() == added_index
                                : mode == SalvageMode::kAllEntries && !log.is_damage_known;
}

bool HasConfirmedBoot(const RecoveredServer& server) {
  return server.identity && std::cmp_greater(server.identity->confirmed_boot_count(),
                                             server.identity->earlier_boots_size());
}

size_t MergeLog(SalvagedLog earlier, SalvageMode mode, SalvagedLog& log) {
  RecoveredServer& server = log.replay.server();
  RecoveredServer& earlier_server = earlier.replay.server();
  log.files.unreadable_block_count += earlier.files.unreadable_block_count;
  // A rebuild ends where the damaged log seemed to end, until a later boot has been confirmed.
  log.files.is_end_unconfirmed |= earlier.files.is_end_unconfirmed && !HasConfirmedBoot(server);
  server.clock = std::max(server.clock, earlier_server.clock);
  if (!server.identity) server.identity = earlier_server.identity;
  if (!server.shared_state) {
    server.shared_state = earlier_server.shared_state;
    server.is_shared_state_outdated |= earlier_server.is_shared_state_outdated;
  }
  size_t restored_count = 0;
  for (auto& [tablet_id, replica] : earlier.replay.replicas()) {
    if (mode == SalvageMode::kAllEntries) log.pools[tablet_id].AddEntries(replica);
    const uint64_t state_id = replica.checkpoint->common_state_id();
    if (!IsRestorable(log, mode, tablet_id, replica.checkpoint->added_index()) ||
        !RestoreEntries(log.replay.replicas()[tablet_id], replica)) {
      continue;
    }
    ++restored_count;
    if (state_id == 0 || server.common_states.contains(state_id)) continue;
    const CommonStateRef& state = server.common_states[state_id] =
        earlier_server.common_states.at(state_id);
    proto::HostRecord record;
    record.add_common_states(state->bytes);
    log.server_records.push_back(EncodeRecordType(RecordType::kServer) +
                                 record.SerializeAsString());
  }
  for (const auto& [tablet_id, pool] : earlier.pools) {
    for (const auto& [key, entry] : pool.entries()) log.pools[tablet_id].AddEntry(entry);
  }
  return restored_count;
}

// Moves them from `log` to the result.
SalvagedLog ExtractReplicasWithMissingExtents(FileSystem& file_system,
                                              const std::string& state_directory,
                                              SalvagedLog& log) {
  SalvagedLog extracted;
  extracted.replay.server() = log.replay.server();
  std::map<TabletId, RecoveredReplica>& replicas = log.replay.replicas();
  for (auto next = replicas.begin(); next != replicas.end();) {
    const auto current = next++;
    if (HasMissingExtent(file_system, state_directory, *current->second.checkpoint)) {
      extracted.replay.replicas().insert(replicas.extract(current));
    }
  }
  return extracted;
}

}  // namespace

bool HasMissingExtent(FileSystem& file_system, const std::string& state_directory,
                      const proto::Checkpoint& checkpoint) {
  return std::ranges::any_of(checkpoint.extents(), [&](const proto::Checkpoint::Extent& extent) {
    if (extent.checksum() == storage::kDerivedExtentChecksum) return false;
    const std::string path =
        storage::GetExtentFilePath(state_directory + "/extents", extent.file_id());
    return absl::IsNotFound(file_system.OpenFile(path, OpenMode::kReadOnly).status());
  });
}

absl::StatusOr<std::vector<std::string>> ListDamagedLogs(FileSystem& file_system,
                                                         const std::string& state_directory) {
  NYALA_ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(state_directory));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.starts_with(kDamagedLogPrefix)) {
      paths.push_back(absl::StrCat(state_directory, "/", name));
    }
  }
  return paths;
}

absl::StatusOr<size_t> MergeDamagedLogs(FileSystem& file_system, const std::string& state_directory,
                                        SalvageMode mode, SalvagedLog& log) {
  NYALA_ASSIGN_OR_RETURN(const auto paths, ListDamagedLogs(file_system, state_directory));
  size_t restored_count = 0;
  // Another log, or an unreadable block, may have later checkpoints of these replicas.
  std::vector<SalvagedLog> deferred_logs;
  for (const std::string& path : paths) {
    absl::StatusOr<SalvagedLog> earlier = SalvageReplicas(file_system, path, mode);
    if (earlier.ok()) {
      if (mode == SalvageMode::kProvenEntries) {
        deferred_logs.push_back(
            ExtractReplicasWithMissingExtents(file_system, state_directory, *earlier));
      }
      restored_count += MergeLog(*std::move(earlier), mode, log);
    } else {
      ++log.files.unreadable_block_count;  // At least.
    }
  }
  if (log.files.unreadable_block_count > 0) return restored_count;
  for (SalvagedLog& deferred : deferred_logs) {
    restored_count += MergeLog(std::move(deferred), mode, log);
  }
  return restored_count;
}

absl::StatusOr<SalvagedLog> SalvageAllLogs(FileSystem& file_system,
                                           const std::string& state_directory) {
  constexpr SalvageMode kMode = SalvageMode::kAllEntries;
  NYALA_ASSIGN_OR_RETURN(
      SalvagedLog log,
      SalvageReplicas(file_system, absl::StrCat(state_directory, "/", kLogName), kMode));
  NYALA_RETURN_IF_ERROR(MergeDamagedLogs(file_system, state_directory, kMode, log).status());
  for (auto& [tablet_id, pool] : log.pools) {
    const auto replica = log.replay.replicas().find(tablet_id);
    if (replica == log.replay.replicas().end()) continue;
    // Another disk may prove an entry that is removed here.
    pool.AddEntries(replica->second);
    pool.ExtendLog(replica->second);
  }
  return log;
}

absl::Status RemoveDamagedLogs(FileSystem& file_system, const std::string& state_directory) {
  NYALA_ASSIGN_OR_RETURN(const auto paths, ListDamagedLogs(file_system, state_directory));
  for (const std::string& path : paths) NYALA_RETURN_IF_ERROR(file_system.Remove(path));
  return absl::OkStatus();
}

}  // namespace nyala::replication
