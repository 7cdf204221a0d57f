#include "replication/recovery/damage_cleaner.h"

#include <algorithm>

#include "replication/log/damaged_logs.h"
#include "wal/damaged_log.h"

namespace nyala::replication {

DamageCleaner::DamageCleaner(ReplicaSet& replicas, const DataDirectory& data)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      data_(data),
      survey_(environment_, replicas.dependencies().server_state),
      timer_(environment_.runtime.executor),
      retry_timer_(environment_.runtime.executor) {}

void DamageCleaner::Start() {
  if (std::exchange(is_started_, true)) return;
  if (data_.has_damaged_log) retained_files_ = data_.extent_store->RetainExistingFiles();
  if (data_.unreadable_block_count > 0) ScheduleReadRetry();
  unreferenced_files_ = data_.extent_store->FinishRecovery();
  if (data_.has_unconfirmed_log_end) {
    // After a failure, an export only keeps reporting that the end may be missing.
    environment_.runtime.executor.RunOnWorker(
        WorkQueue::kBackground,
        [&file_system = environment_.runtime.file_system,
         directory = absl::StrCat(GetStateDirectory(environment_.options), "/", kLogName)] {
          wal::ConfirmLogEnd(file_system, directory).IgnoreError();
        },
        nullptr);
  }
  CheckReplicas();
}

bool DamageCleaner::HasRecovered(TabletId tablet_id, LogIndex added_index) const {
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  if (replica == nullptr) return replicas_.IsDeleted(tablet_id, added_index);
  // A replica that a forced recovery is importing has no record in the log yet.
  const bool has_stored_checkpoint = replica->recovery().start_offset != 0;
  return has_stored_checkpoint && !replica->group().HasLostEntries() && !replica->is_corrupt();
}

void DamageCleaner::CheckReplicas() {
  constexpr Duration kCheckInterval = 1s;
  ServerState& server_state = replicas_.dependencies().server_state;
  const auto release_if_recovered = [&](const auto& entry) {
    if (!HasRecovered(entry.first, entry.second.added_index())) return false;
    // The entry may be the only record of the replica's last term and vote.
    if (const HostedReplica* replica = replicas_.FindReplica(entry.first)) {
      const raft::Group& group = replica->group();
      replicas_.dependencies().log.AppendHardState(entry.first, group.hard_state(), group.log());
    }
    return true;
  };
  const size_t recovered_count =
      absl::erase_if(server_state.damaged_replicas(), release_if_recovered);
  if (recovered_count > 0) server_state.AppendFullRecord();
  const auto is_log_removed = [](const auto& entry) { return entry.second.is_log_removed(); };
  if (std::ranges::all_of(server_state.damaged_replicas(), is_log_removed)) RemoveFiles();
  if (server_state.damaged_replicas().empty()) return;
  if (retained_files_ != nullptr &&
      environment_.space->status().level != space::SpaceLevel::kNormal) {
    survey_.StartIfDue(server_state.damaged_replicas(), [this] {
      environment_.runtime.logger.LogWarning(
          "Removing the damaged log and its extent files, since the disk is low on space, and "
          "other "
          "servers have a majority of intact replicas of each damaged tablet");
      RemoveFiles();
    });
  }
  timer_.Start(environment_.GetTime() + kCheckInterval, [this] { CheckReplicas(); });
}

bool DamageCleaner::HasDamagedReplicaWithoutLeader() const {
  return (!is_started_ || unreferenced_files_ != nullptr) &&
         std::ranges::any_of(
             replicas_.dependencies().server_state.damaged_replicas(), [&](const auto& entry) {
               const HostedReplica* replica = replicas_.FindReplica(entry.first);
               return replica == nullptr || !replica->GetLeaderId() || replica->is_corrupt();
             });
}

bool DamageCleaner::ShouldRestart(size_t unreadable_block_count) const {
  return unreadable_block_count < data_.unreadable_block_count && HasDamagedReplicaWithoutLeader();
}

void DamageCleaner::ScheduleReadRetry() {
  constexpr Duration kMaxRetryDelay = 5min;
  if (unreferenced_files_ == nullptr && retained_files_ == nullptr) return;
  retry_timer_.Start(environment_.GetTime() + retry_delay_, [this] { RetryReads(); });
  retry_delay_ = std::min(retry_delay_ * 3 / 2, kMaxRetryDelay);
}

void DamageCleaner::RetryReads() {
  if (!HasDamagedReplicaWithoutLeader()) return ScheduleReadRetry();
  ComputeOnWorker(
      environment_.runtime.executor, WorkQueue::kBackground,
      [&file_system = environment_.runtime.file_system,
       directory = GetStateDirectory(environment_.options)] {
        SalvagedLog log;
        return MergeDamagedLogs(file_system, directory, SalvageMode::kProvenEntries, log).ok()
                   ? log.files.unreadable_block_count
                   : SIZE_MAX;
      },
      [this](size_t unreadable_block_count) {
        if (!ShouldRestart(unreadable_block_count)) return ScheduleReadRetry();
        environment_.runtime.logger.LogWarning(
            "Restarting, since only %d of %d blocks of the damaged log are still unreadable",
            unreadable_block_count, data_.unreadable_block_count);
        environment_.runtime.process.Restart();
      });
}

std::vector<TabletId> DamageCleaner::ListAbsentTablets() const {
  std::vector<TabletId> tablet_ids;
  if (!data_.has_damaged_log || (is_started_ && unreferenced_files_ == nullptr)) return tablet_ids;
  for (const auto& [tablet_id, state] : replicas_.dependencies().server_state.damaged_replicas()) {
    if (replicas_.FindReplica(tablet_id) == nullptr && !state.is_log_removed()) {
      tablet_ids.push_back(tablet_id);
    }
  }
  return tablet_ids;
}

void DamageCleaner::OnClusterHealthy() {
  const auto has_replica = [&](const auto& entry) { return replicas_.FindReplica(entry.first); };
  if (std::ranges::none_of(replicas_.dependencies().server_state.damaged_replicas(), has_replica)) {
    RemoveFiles();
  }
}

void DamageCleaner::RemoveFiles() {
  if (unreferenced_files_ == nullptr) return;
  // These entries stay for their voting states, and must not retain a later damaged log.
  ServerState& server_state = replicas_.dependencies().server_state;
  proto::HostRecord record;
  for (auto& [tablet_id, state] : server_state.damaged_replicas()) {
    if (state.is_log_removed()) continue;
    state.set_is_log_removed(true);
    *record.add_damaged_replicas() = state;
  }
  if (record.damaged_replicas_size() > 0) replicas_.dependencies().log.AppendServerRecord(record);
  replicas_.dependencies().log.RunAfterSync(
      [this, files = std::move(unreferenced_files_), retained_files = std::move(retained_files_)] {
        const Runtime& runtime = environment_.runtime;
        runtime.executor.RunOnWorker(
            WorkQueue::kBackground,
            [&runtime, directory = GetStateDirectory(environment_.options)] {
              const absl::Status status = RemoveDamagedLogs(runtime.file_system, directory);
              if (status.ok()) return;
              runtime.logger.LogWarning("Cannot remove a damaged log: %s", status.ToString());
            },
            nullptr);
      });
}

}  // namespace nyala::replication
