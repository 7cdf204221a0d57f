// Writes typed records to the write-ahead log, and tracks which of them are durable.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "proto/replica_storage.pb.h"
#include "raft/environment.h"
#include "replication/host_environment.h"
#include "replication/log/log_record.h"
#include "replication/log/log_replay.h"
#include "replication/log/tail_summary.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

// Every append schedules a flush of the host, which starts one sync for all of them.
class SharedLog {
 public:
  struct Callbacks {
    Task schedule_flush;    // The host's flush must follow.
    Task on_sync_starting;  // Records that it appends are part of that sync.
    Task on_synced;
  };

  explicit SharedLog(const HostEnvironment& environment) : environment_(environment) {}

  // Must precede the first append.
  void SetCallbacks(Callbacks callbacks) { callbacks_ = std::move(callbacks); }

  // Blocks, and passes every record to `replay`.
  absl::Status Open(const std::string& directory, LogReplay& replay);

  void AppendEntry(TabletId tablet_id, LogIndex index, LogIndex commit_index, raft::Entry& entry);
  void AppendHardState(TabletId tablet_id, raft::HardState hard_state, const raft::Log& log);
  wal::RecordLocation AppendCheckpoint(const proto::Checkpoint& checkpoint);
  void AppendDeletion(TabletId tablet_id);
  void AppendServerRecord(const proto::HostRecord& record);

  // Does not advance GetPosition(), or two idle peers would witness each other forever. It is
  // written with the next sync.
  void AppendWitnessRecord(const proto::HostRecord& record);

  // The server records of `append_records` only repeat earlier ones, so their loss is harmless.
  void AppendRedundantRecords(absl::FunctionRef<void()> append_records);

  // Identifies the records appended so far, apart from witness records.
  wal::LogOffset GetSyncTicket() const { return last_record_offset_; }
  bool IsSynced(wal::LogOffset ticket) const { return ticket < log_->GetSyncedOffset(); }

  // Tasks run in order, and never inside this call.
  void RunAfterSync(Task task);

  // Called by the host's flush.
  void RunDueTasks();
  // With `may_defer`, records that are all deferrable wait for RoundScheduler::GetSyncDelay().
  void StartSync(bool may_defer);

  // Makes the host's flush start a sync, as every append does but that of a witness record.
  void RecordSyncDemand(bool is_deferrable);
  bool HasSyncDemand() const { return is_sync_urgent_ || first_deferrable_time_; }

  // The synced position that other servers witness. Zero until this boot's first sync.
  wal::LogOffset GetPosition() const { return position_; }

  // The duration of the last sync, or of the running one if that is longer.
  Duration GetSyncLatency() const;

  // The longest time that each of two successive syncs has taken in the last few seconds.
  Duration GetPeakSyncLatency() const;

  // Follows a change of the options' log limits.
  void UpdateFileLimits();

  // The records before this offset should be released: they lack TermStart records, so damage near
  // an election could cost all later entries. Usually zero.
  wal::LogOffset outdated_end_offset() const { return outdated_end_offset_; }

  wal::WriteAheadLog& file_log() { return *log_; }

 private:
  wal::RecordLocation Append(std::string_view prefix, std::string_view body);
  wal::RecordLocation AppendMessage(RecordType type, const google::protobuf::MessageLite& message);
  void OnSynced();

  const HostEnvironment& environment_;
  Callbacks callbacks_;
  std::unique_ptr<wal::WriteAheadLog> log_;
  TailSummaryBuilder tail_;
  bool are_records_redundant_ = false;
  // These two describe the records since the last request for a sync.
  bool is_sync_urgent_ = false;
  std::optional<MonotonicTime> first_deferrable_time_;
  wal::LogOffset outdated_end_offset_ = 0;
  wal::LogOffset last_record_offset_ = 0;
  wal::LogOffset requested_ticket_ = 0;
  wal::LogOffset position_ = 0;
  MonotonicTime sync_start_time_;
  Duration last_sync_duration_{};
  Duration peak_sync_duration_{};
  MonotonicTime peak_expiry_time_;
  std::deque<std::pair<wal::LogOffset, Task>> waiting_tasks_;
  Timer sync_timer_{environment_.runtime.executor};
};

}  // namespace nyala::replication
