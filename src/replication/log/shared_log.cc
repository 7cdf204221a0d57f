#include "replication/log/shared_log.h"

#include <algorithm>

#include "base/check.h"
#include "replication/entry_coding.h"

namespace nyala::replication {
namespace {

constexpr Duration kPeakLifetime = 5s;

// A release frees an eighth of the log's limit at once, and those files are the next to be written.
wal::LogOptions GetLogOptions(const HostOptions& options, const std::string& directory) {
  constexpr uint64_t kMaxSpareFileCount = 48;  // Each start reads the beginning of every spare.
  return {.directory = directory,
          .file_bytes = options.log_file_bytes,
          .max_spare_file_count = std::clamp<uint64_t>(
              options.max_log_bytes / 6 / options.log_file_bytes, 1, kMaxSpareFileCount),
          .max_prewrite_bytes = options.max_log_prewrite_bytes};
}

}  // namespace

absl::Status SharedLog::Open(const std::string& directory, LogReplay& replay) {
  NYALA_ASSIGN_OR_RETURN(log_,
                         wal::WriteAheadLog::Open(
                             environment_.runtime, GetLogOptions(environment_.options, directory),
                             [&](wal::RecordLocation location, std::string_view record) {
                               return replay.AddRecord(location, record);
                             },
                             [this] { OnSynced(); }));
  if (replay.LacksTermStart()) outdated_end_offset_ = log_->GetAppendedOffset();
  tail_.Restart(log_->GetAppendedOffset());
  log_->SetAnnotationEncoder([this](size_t max_bytes) {
    wal::Annotation annotation = tail_.EncodeSummary(
        log_->GetAppendedOffset(), environment_.hybrid_clock.GetLatestTimestamp(), max_bytes);
    // The reserve of a full disk is for the records that keep the groups working.
    if (annotation.is_archived && environment_.space->is_full()) annotation = {};
    return annotation;
  });
  return replay.CheckComplete();
}

void SharedLog::UpdateFileLimits() {
  const wal::LogOptions options = GetLogOptions(environment_.options, {});
  log_->SetFileLimits(options.file_bytes, options.max_spare_file_count);
}

wal::RecordLocation SharedLog::Append(std::string_view prefix, std::string_view body) {
  const wal::RecordLocation location = log_->Append({prefix, body});
  last_record_offset_ = location.offset;
  RecordSyncDemand(environment_.rounds.IsWorkDeferrable());
  return location;
}

void SharedLog::RecordSyncDemand(bool is_deferrable) {
  is_sync_urgent_ |= !is_deferrable;
  if (is_deferrable && !HasSyncDemand()) first_deferrable_time_ = environment_.GetTime();
  callbacks_.schedule_flush();
}

wal::RecordLocation SharedLog::AppendMessage(RecordType type,
                                             const google::protobuf::MessageLite& message) {
  return Append(EncodeRecordType(type), message.SerializeAsString());
}

void SharedLog::AppendEntry(TabletId tablet_id, LogIndex index, LogIndex commit_index,
                            raft::Entry& entry) {
  const EntryRecord record{tablet_id,  index,           commit_index,
                           entry.term, entry.timestamp, EncodeEntryKind(entry)};
  char buffer[EntryRecord::kMaxPrefixBytes];
  const wal::RecordLocation location = Append(record.EncodePrefix(buffer), entry.payload.view());
  entry.stored_offset = location.offset;
  entry.stored_size = location.size;
  tail_.AddReplicaState(tablet_id, entry.term, {entry.term.value(), index});
}

void SharedLog::AppendHardState(TabletId tablet_id, raft::HardState hard_state,
                                const raft::Log& log) {
  std::string body;
  AppendVarint(body, tablet_id.value(), hard_state.term.value(), hard_state.has_voted,
               log.last_term().value(), log.last_index());
  Append(EncodeRecordType(RecordType::kHardState), body);
  tail_.AddReplicaState(tablet_id, hard_state.term, {log.last_term().value(), log.last_index()});
}

wal::RecordLocation SharedLog::AppendCheckpoint(const proto::Checkpoint& checkpoint) {
  const wal::RecordLocation location = AppendMessage(RecordType::kCheckpoint, checkpoint);
  tail_.AddCheckpoint(location.offset, checkpoint);
  return location;
}

void SharedLog::AppendDeletion(TabletId tablet_id) {
  std::string body;
  AppendVarint(body, tablet_id.value());
  Append(EncodeRecordType(RecordType::kDeletion), body);
  tail_.AddDeletion(last_record_offset_, tablet_id);
}

void SharedLog::AppendServerRecord(const proto::HostRecord& record) {
  AppendMessage(RecordType::kServer, record);
  if (are_records_redundant_) return tail_.AddRedundantRecord(record);
  tail_.AddServerRecord(last_record_offset_, record);
}

void SharedLog::AppendWitnessRecord(const proto::HostRecord& record) {
  log_->Append({EncodeRecordType(RecordType::kServer), record.SerializeAsString()});
  tail_.AddWitnessRecord(record);
}

void SharedLog::AppendRedundantRecords(absl::FunctionRef<void()> append_records) {
  are_records_redundant_ = true;
  append_records();
  are_records_redundant_ = false;
}

void SharedLog::RunAfterSync(Task task) {
  waiting_tasks_.emplace_back(GetSyncTicket(), std::move(task));
  callbacks_.schedule_flush();
}

void SharedLog::RunDueTasks() {
  while (!waiting_tasks_.empty() && IsSynced(waiting_tasks_.front().first)) {
    Task task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task();
  }
}

void SharedLog::StartSync(bool may_defer) {
  if (!HasSyncDemand()) return;
  if (!is_sync_urgent_ && may_defer) {
    const MonotonicTime time = *first_deferrable_time_ + environment_.rounds.GetSyncDelay();
    if (environment_.GetTime() < time) {
      // The flush follows the reading of the peers' entries.
      if (!sync_timer_.is_pending()) {
        sync_timer_.Start(time, [this] { callbacks_.schedule_flush(); });
      }
      return;
    }
  }
  is_sync_urgent_ = false;
  first_deferrable_time_.reset();
  sync_timer_.Cancel();
  if (IsSynced(requested_ticket_)) sync_start_time_ = environment_.GetTime();
  requested_ticket_ = GetSyncTicket();
  callbacks_.on_sync_starting();
  log_->RequestSync();
}

void SharedLog::OnSynced() {
  if (last_record_offset_ >= position_) {
    position_ = log_->GetSyncedOffset();
    const MonotonicTime now = environment_.GetTime();
    const Duration duration = now - std::exchange(sync_start_time_, now);
    const Duration repeated_duration =
        std::min(duration, std::exchange(last_sync_duration_, duration));
    if (repeated_duration >= peak_sync_duration_ || now >= peak_expiry_time_) {
      peak_sync_duration_ = repeated_duration;
      peak_expiry_time_ = now + kPeakLifetime;
    }
  }
  callbacks_.on_synced();
}

Duration SharedLog::GetSyncLatency() const {
  return std::max(last_sync_duration_, log_->GetSyncDuration());
}

// A pause of the process lengthens one sync arbitrarily, which says nothing about the next ones.
Duration SharedLog::GetPeakSyncLatency() const {
  const Duration peak =
      environment_.GetTime() < peak_expiry_time_ ? peak_sync_duration_ : Duration();
  return std::min(std::max(peak, std::min(last_sync_duration_, log_->GetSyncDuration())),
                  environment_.options.max_suspicion_timeout / 2);
}

}  // namespace nyala::replication
