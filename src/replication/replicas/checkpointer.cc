#include "replication/replicas/checkpointer.h"

#include <algorithm>
#include <utility>

#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// The offset of the oldest entry that is held in memory, or `end_offset`.
wal::LogOffset GetFirstEntryOffset(const raft::Log& log, wal::LogOffset end_offset) {
  return log.size() == 0 ? end_offset : log.GetEntry(log.base_index() + 1).stored_offset;
}

// Without the entries after it, a copy would be followed by another one, and so on forever. The
// leader can slow only the tablet's own writes, so the other tablets' records count only against
// the disk, of whose spare space the pinned log may take half. Returns the offset of the first
// pinned entry, or `end_offset` if there is none.
wal::LogOffset GetOffsetPinnedByCopy(const raft::Group& group, wal::LogOffset end_offset,
                                     uint64_t max_bytes, int64_t spare_bytes) {
  const std::optional<LogIndex> first_index = group.FindFirstIndexPinnedByCopy();
  if (!first_index) return end_offset;
  const std::span<const raft::Entry> entries = group.log().GetEntriesFrom(*first_index);
  if (entries.empty()) return end_offset;
  const wal::LogOffset offset = entries.front().stored_offset;
  const uint64_t pinned_bytes = end_offset - offset;
  if (pinned_bytes < max_bytes) return offset;
  if (std::cmp_greater(pinned_bytes, spare_bytes)) return end_offset;
  uint64_t entry_bytes = 0;
  for (const raft::Entry& entry : entries) entry_bytes += entry.stored_size;
  return entry_bytes < max_bytes ? offset : end_offset;
}

}  // namespace

void Checkpointer::RequestCheckpoint(TabletId tablet_id, Callback on_done) {
  std::vector<Callback>& callbacks = requested_[tablet_id];
  if (on_done) callbacks.push_back(std::move(on_done));
  ScheduleRound();
}

void Checkpointer::CancelCheckpoints(TabletId tablet_id) {
  if (auto running = running_.extract(tablet_id)) {
    for (Callback& callback : running.mapped().callbacks) callback(nullptr);
  }
  if (auto requested = requested_.extract(tablet_id)) {
    for (Callback& callback : requested.mapped()) callback(nullptr);
  }
}

void Checkpointer::OnReplicaDeleted(uint64_t rewrite_bytes) {
  planned_offset_ -= std::min(planned_offset_, rewrite_bytes);
}

void Checkpointer::ScheduleRound() {
  if (std::exchange(is_round_scheduled_, true)) return;
  environment_.runtime.executor.RunAfterIo([this] { RunRound(); });
}

void Checkpointer::RunRound() {
  is_round_scheduled_ = false;
  const bool has_finished_snapshots = !finished_.empty();
  StoreFinishedSnapshots();
  const bool is_plan_due = IsPlanDue();
  if (is_plan_due) PlanRelease();
  if (is_plan_due || (has_finished_snapshots && released_offset_ < release_target_)) ReleaseLog();
  if (IsReplayCheckDue()) LimitReplayBytes();
  StartRequestedSnapshots();
}

void Checkpointer::StartRequestedSnapshots() {
  for (auto& [tablet_id, callbacks] : std::exchange(requested_, {})) {
    HostedReplica* replica = replicas_.FindReplica(tablet_id);
    if (replica == nullptr) {
      for (Callback& callback : callbacks) callback(nullptr);
    } else if (running_.contains(tablet_id)) {
      // Started by the round that stores the running one.
      std::ranges::move(callbacks, std::back_inserter(requested_[tablet_id]));
    } else {
      RunningSnapshot& running = running_[tablet_id] = CapturePosition(*replica);
      running.callbacks = std::move(callbacks);
      replica->GetStateMachine().CreateSnapshot(
          [this, tablet_id = tablet_id, id = running.id](Snapshot snapshot) {
            finished_.push_back({tablet_id, id, std::move(snapshot)});
            ScheduleRound();
          });
    }
  }
}

Checkpointer::RunningSnapshot Checkpointer::CapturePosition(HostedReplica& replica) {
  const raft::Group& group = replica.group();
  const wal::LogOffset end_offset = log_.file_log().GetAppendedOffset();
  RunningSnapshot running{++last_snapshot_id_, group.GetAppliedPosition(), end_offset};
  const std::span<const raft::Entry> unapplied =
      group.log().GetEntriesFrom(group.applied_index() + 1);
  running.covered_replay_bytes = replica.recovery().replay_bytes;
  if (unapplied.empty()) return running;
  for (const raft::Entry& entry : unapplied) {
    running.covered_replay_bytes -=
        std::min(running.covered_replay_bytes, EstimateReplayBytes(entry));
  }
  running.start_offset = std::ranges::min(unapplied, {}, &raft::Entry::stored_offset).stored_offset;
  if (running.start_offset < release_target_) {
    // Entries that cannot commit, for lack of a majority, must not pin the log.
    environment_.runtime.metrics.CountEvent("log_tails_rewritten_total");
    replica.GetGroupForInput().RewriteUnappliedEntries();
    running.start_offset = end_offset;
    running.rewritten_bytes = log_.file_log().GetAppendedOffset() - end_offset;
  }
  return running;
}

void Checkpointer::StoreFinishedSnapshots() {
  if (finished_.empty()) return;
  server_state_.AppendSharedState();
  for (FinishedSnapshot& finished : std::exchange(finished_, {})) {
    const auto found = running_.find(finished.tablet_id);
    if (found == running_.end() || found->second.id != finished.id) continue;
    StoreCheckpoint(*replicas_.FindReplica(finished.tablet_id),
                    std::move(running_.extract(found).mapped()), std::move(finished.snapshot));
  }
}

void Checkpointer::StoreInitialCheckpoint(HostedReplica& replica, Snapshot snapshot) {
  StoreCheckpoint(replica, CapturePosition(replica), std::move(snapshot));
}

void Checkpointer::StoreCheckpoint(HostedReplica& replica, RunningSnapshot running,
                                   Snapshot snapshot) {
  const raft::Group& group = replica.group();
  StoredCheckpoint stored{.extents = std::move(snapshot.extents)};
  proto::Checkpoint& record = stored.record;
  record.set_tablet_id(replica.GetTabletId().value());
  record.set_added_index(group.self().added_index);
  record.set_term(group.term().value());
  record.set_has_voted(group.hard_state().has_voted);
  record.set_index(running.position.index);
  record.set_index_term(running.position.term.value());
  record.set_index_timestamp(running.position.timestamp);
  record.set_last_index(group.log().last_index());
  if (const LogIndex base_index = group.log().base_index(); base_index < record.index()) {
    record.set_unreplicated_entry_count(record.index() - base_index);
    record.set_unreplicated_base_term(group.log().GetTerm(base_index).value());
  }
  record.set_clock(environment_.hybrid_clock.GetLatestTimestamp());
  *record.mutable_configuration() = ToProto(running.position.configuration);
  record.set_state(std::move(snapshot.state));
  for (const storage::ExtentRef& extent : stored.extents) {
    *record.add_extents() = ToProto(extent->location());
  }
  const wal::RecordLocation location =
      server_state_.common_states().AppendCheckpoint(record, snapshot.common_state);

  RecoveryState& recovery = replica.recovery();
  recovery.start_offset = running.start_offset;
  recovery.first_command_offset =
      recovery.last_command_index > running.position.index ? running.start_offset : 0;
  recovery.rewrite_bytes = location.size + running.rewritten_bytes;
  recovery.replay_bytes -= running.covered_replay_bytes;
  if (recovery.extents != stored.extents) {
    // Until the record is durable, a restart needs the previous checkpoint's extents.
    log_.RunAfterSync([previous = std::exchange(recovery.extents, stored.extents)] {});
  }
  if (recovery.start_offset < release_target_) RequestCheckpoint(replica.GetTabletId());
  for (Callback& callback : running.callbacks) callback(&stored);
}

void Checkpointer::OnLogSynced() {
  if (IsPlanDue() || IsReplayCheckDue()) ScheduleRound();
}

bool Checkpointer::IsReplayCheckDue() const {
  return unchecked_replay_bytes_ > environment_.options.max_replay_bytes / 8;
}

// A start holds every entry that no checkpoint covers. Neither the memtables nor the log's size
// bound that memory: an entry may store no row, and a small one takes several times its size.
void Checkpointer::LimitReplayBytes() {
  unchecked_replay_bytes_ = 0;
  std::vector<std::pair<uint64_t, TabletId>> candidates;
  uint64_t total_bytes = 0;
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    const auto running = running_.find(tablet_id);
    const uint64_t byte_count =
        replica->recovery().replay_bytes -
        (running != running_.end() ? running->second.covered_replay_bytes : 0);
    total_bytes += byte_count;
    candidates.emplace_back(byte_count, tablet_id);
  }
  // The rest of the limit is for the entries until the next check, and for running snapshots.
  const uint64_t target_bytes = environment_.options.max_replay_bytes / 4 * 3;
  if (total_bytes <= target_bytes) return;
  std::ranges::sort(candidates, std::greater());
  for (const auto& [byte_count, tablet_id] : candidates) {
    if (total_bytes <= target_bytes) break;
    total_bytes -= byte_count;
    environment_.runtime.metrics.CountEvent("replay_limit_checkpoints_total");
    RequestCheckpoint(tablet_id);
  }
}

void Checkpointer::ReleaseDamagedLog() {
  damage_end_offset_ = log_.file_log().GetAppendedOffset();
  log_.file_log().EndFile();
  RequestPlan();
}

void Checkpointer::ForceRelease(wal::LogOffset offset, bool drops_entries) {
  forced_offset_ = std::max(forced_offset_, offset);
  release_target_ = std::max(release_target_, offset);
  const wal::LogOffset end_offset = log_.file_log().GetAppendedOffset();
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    if (drops_entries && !replica->group().HasCopyInProgress() &&
        GetFirstEntryOffset(replica->group().log(), end_offset) < offset) {
      replica->GetGroupForInput().DropEntriesStoredBefore(offset);
    }
    if (replica->recovery().start_offset < offset && !running_.contains(tablet_id)) {
      RequestCheckpoint(tablet_id);
    }
  }
  ReleaseLog();
}

void Checkpointer::RequestPlan() {
  planned_offset_ = 0;
  ScheduleRound();
}

bool Checkpointer::IsPlanDue() const {
  const wal::LogOffset end_offset = log_.file_log().GetAppendedOffset();
  return end_offset - planned_offset_ >= environment_.options.log_file_bytes ||
         (release_target_ == 0 && NeedsFullRelease());
}

// Each restart leaves a partly filled file, whose unused space the offsets do not show.
bool Checkpointer::NeedsFullRelease() const {
  const wal::WriteAheadLog& log = log_.file_log();
  if (log.GetStartOffset() < std::max(damage_end_offset_, log_.outdated_end_offset())) return true;
  const uint64_t used_bytes = log.GetAppendedOffset() - log.GetStartOffset();
  return (log.GetFileCount() - 1) * environment_.options.log_file_bytes >
         used_bytes + environment_.options.max_log_bytes;
}

// Chooses how much of the log to release. Records that are merely old are written again once that
// frees several times their size. Only a log over its limit forces flushes, and gives up entries
// that a lagging follower needs.
void Checkpointer::PlanRelease() {
  const HostOptions& options = environment_.options;
  const wal::LogOffset start_offset = log_.file_log().GetStartOffset();
  const wal::LogOffset end_offset = planned_offset_ = log_.file_log().GetAppendedOffset();
  wal::LogOffset first_entry_offset = end_offset;
  wal::LogOffset first_command_offset = end_offset;
  uint64_t entry_count = 0;
  uint64_t rewrite_bytes = server_state_.common_states().CountBytes();
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    const raft::Log& log = replica->group().log();
    first_entry_offset = std::min(first_entry_offset, GetFirstEntryOffset(log, end_offset));
    if (const wal::LogOffset offset = replica->recovery().first_command_offset; offset != 0) {
      first_command_offset = std::min(first_command_offset, offset);
    }
    entry_count += log.size();
    rewrite_bytes += replica->recovery().rewrite_bytes;
  }
  rewrite_bytes_ = rewrite_bytes;
  environment_.runtime.metrics.GetMetric("log_bytes")
      .Set(static_cast<int64_t>(end_offset - start_offset));

  const uint64_t worthwhile_bytes = 2 * options.log_file_bytes + 4 * rewrite_bytes;
  const uint64_t max_bytes = std::max(options.max_log_bytes, 2 * worthwhile_bytes);
  const uint64_t max_unflushed_bytes = std::max(
      std::min(options.max_unflushed_log_bytes, options.max_log_bytes / 2), 2 * worthwhile_bytes);
  const wal::LogOffset unneeded_offset = std::min(first_entry_offset, first_command_offset);
  if (unneeded_offset >= std::max(start_offset, release_target_) + worthwhile_bytes) {
    release_target_ = unneeded_offset;
  }
  if (end_offset - std::max(start_offset, release_target_) > max_unflushed_bytes) {
    release_target_ = end_offset - max_unflushed_bytes * 3 / 4;
  }
  // While an entry pins the log below the target, a higher one would free nothing. Its checkpoints
  // could make the next plan due, without end.
  const bool is_target_pinned =
      first_entry_offset < release_target_ &&
      release_target_ >= std::max(damage_end_offset_, log_.outdated_end_offset());
  if (NeedsFullRelease() && !is_target_pinned) release_target_ = end_offset;
  wal::LogOffset drop_offset =
      NeedsFullRelease() ? end_offset : end_offset - std::min(end_offset, max_bytes);
  if (entry_count > options.max_retained_entry_count) {
    drop_offset = std::max(drop_offset, first_entry_offset + (end_offset - first_entry_offset) / 4);
  }

  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    const wal::LogOffset offset = GetFirstEntryOffset(replica->group().log(), end_offset);
    if (offset < drop_offset) {
      const wal::LogOffset pinned_offset = GetOffsetPinnedByCopy(
          replica->group(), end_offset, 2 * max_bytes, environment_.space->status().spare_bytes);
      if (offset < pinned_offset) {
        replica->GetGroupForInput().DropEntriesStoredBefore(std::min(drop_offset, pinned_offset));
      }
    }
    if (replica->recovery().start_offset < release_target_ && !running_.contains(tablet_id)) {
      RequestCheckpoint(tablet_id);
    }
  }
}

void Checkpointer::ReleaseLog() {
  wal::LogOffset offset = log_.file_log().GetAppendedOffset();
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    offset = std::min({offset, replica->recovery().start_offset,
                       GetFirstEntryOffset(replica->group().log(), offset)});
  }
  const wal::LogOffset previous_offset =
      std::max(released_offset_, log_.file_log().GetStartOffset());
  const bool is_forced = previous_offset < forced_offset_ && forced_offset_ <= offset;
  const uint64_t min_released_bytes =
      is_forced || NeedsFullRelease() ? 1 : environment_.options.log_file_bytes;
  if (offset < previous_offset + min_released_bytes) return;
  released_offset_ = offset;
  environment_.runtime.metrics.CountEvent("log_releases_total");
  server_state_.AppendFullRecord();
  witness_service_.AppendFullRecord();
  log_.RunAfterSync([this, offset] { log_.file_log().ReleaseBefore(offset); });
}

}  // namespace nyala::replication
