#include "replication/log/log_salvage.h"

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "base/check.h"
#include "replication/entry_coding.h"
#include "replication/log/log_record.h"
#include "replication/log/tail_summary.h"
#include "wal/log_format.h"

namespace nyala::replication {
namespace {

EntryId GetLastEntryId(const proto::VotingState& state) {
  return {state.last_term(), state.last_index()};
}

EntryId GetLastEntryId(const proto::Checkpoint& checkpoint) {
  return {checkpoint.index_term(), checkpoint.index()};
}

// Whether `entry` is a no-op whose predecessor is provably in `replica`, without a TermStart.
// Release 0.3.0 wrote none.
bool HasPredecessorOfNoOp(const RecoveredReplica& replica, const EntryRecord& entry) {
  if (entry.kind != EncodeEntryKind({.type = raft::EntryType::kNoOp}) || !replica.IsComplete() ||
      replica.ContainsEntry({entry.term.value(), entry.index})) {
    return false;
  }
  // The predecessor's term is below the no-op's, and at least that of any committed entry.
  const uint64_t previous_term = entry.term.value() - 1;
  if (entry.index > replica.GetCommitIndex() &&
      replica.FindTerm(replica.GetCommitIndex()) == previous_term) {
    return replica.ContainsEntry({previous_term, entry.index - 1});
  }
  // Every stored entry of a group's only member is committed.
  return entry.index == replica.FindLastEntryId()->index + 1 &&
         replica.checkpoint->configuration().members_size() == 1 &&
         std::ranges::count(replica.entries, raft::EntryType::kConfiguration, &raft::Entry::type) ==
             0;
}

// After a gap, every replica is unverified: it holds an earlier state of its log, which the lost
// records may have extended or truncated. Two logs with an equal entry are equal up to it, so a
// later record that names its last entry can verify it.
class GapTolerantReplay {
 public:
  explicit GapTolerantReplay(SalvageMode mode) : mode_(mode) {}

  void AddGap(wal::LogOffset offset) {
    ApplyArchivedSummaries(offset);
    OpenGap(offset);
  }

  void AddArchivedSummary(wal::LogOffset end_offset, std::string_view bytes) {
    archived_summaries_.emplace_back(end_offset, bytes);
  }

  absl::Status AddRecord(wal::RecordLocation location, std::string_view record) {
    ApplyArchivedSummaries(location.offset);
    contiguous_offset_ = std::min(contiguous_offset_, location.offset);
    end_offset_ = location.offset + wal::kRecordHeaderBytes + location.size;
    ByteReader reader(record);
    const auto type = reader.ReadFixed<RecordType>();
    if (has_gap_ && type != RecordType::kEntry) offsets_after_gap_.push_back(location.offset);
    switch (type) {
      case RecordType::kServer:
        return AddServerRecord(location, record);
      case RecordType::kEntry:
        if (const EntryRecord entry = EntryRecord::Decode(reader); !AttachEntry(entry)) {
          // AddTermStart() needs only the no-ops, which have no payload.
          if (mode_ == SalvageMode::kAllEntries || entry.payload.empty()) {
            pools_[entry.tablet_id].AddRecord(entry);
          }
          return detached_.AddRecord(location, record);
        }
        break;
      case RecordType::kCheckpoint:
        if (proto::Checkpoint checkpoint;
            checkpoint.ParseFromString(std::string(reader.remaining()))) {
          AttachCheckpoint(checkpoint);
        }
        break;
      case RecordType::kHardState:
        VerifyByHardState(reader);
        break;
      case RecordType::kDeletion:
        ForgetReplica(TabletId(reader.ReadVarint()));
        break;
    }
    return log_.replay.AddRecord(location, record);
  }

  // Called after the last record.
  void ApplyLastSummaries(const wal::SalvageResult& files) {
    ApplyArchivedSummaries(files.end_offset - std::min<uint64_t>(files.end_offset, 1));
    const bool is_archived =
        !archived_summaries_.empty() && archived_summaries_.front().first == files.end_offset;
    ApplyTailSummary(is_archived ? archived_summaries_.front().second : files.annotation,
                     files.end_offset);
    archived_summaries_.clear();
  }

  // See SalvageReplicas().
  void CheckExtents(const CheckpointPredicate& has_missing_extent, bool has_unreadable_block) {
    for (auto& [tablet_id, replica] : replicas_) {
      if (replica.checkpoint && replica.checkpoint_location.offset < contiguous_offset_ &&
          has_missing_extent(*replica.checkpoint)) {
        unverified_ids_.insert(tablet_id);
        if (has_unreadable_block) replica.checkpoint.reset();
      }
    }
  }

  bool has_identity() const { return server_.identity.has_value(); }

  SalvagedLog Finish(const wal::SalvageResult& files) && {
    for (auto& [tablet_id, state] : voting_states_) {
      const RecoveredReplica& replica = replicas_[tablet_id];
      // A rewritten entry verifies its replica, although a gap may hold later entries.
      const bool lacks_known_entry = has_gap_ && replica.FindLastEntryId() < GetLastEntryId(state);
      if (IsUsable(replica) && !unverified_ids_.contains(tablet_id) && !lacks_known_entry) continue;
      state.set_tablet_id(tablet_id.value());
      state.set_term(replica.hard_state.term.value());
      proto::VotingState& damaged = server_.damaged_replicas[tablet_id];
      // It may not have caught up since earlier damage.
      if (damaged.added_index() == state.added_index()) {
        ExtendLog(state, GetLastEntryId(damaged));
        state.set_term(std::max(state.term(), damaged.term()));
      }
      damaged = state;
      damaged.set_can_vote_while_absent(!IsUsable(replica));
    }
    for (const auto& [tablet_id, replica] : replicas_) {
      if (!IsUsable(replica)) KeepEntriesInPool(tablet_id);
    }
    std::erase_if(replicas_, [&](const auto& entry) { return !IsUsable(entry.second); });
    log_.files = files;
    log_.files.is_end_unconfirmed |= HasUnconfirmedTruncation(files);
    log_.is_damage_known = (has_summary_after_gap_ || !has_gap_) &&
                           (has_complete_summary_ || !files.lacks_oldest_file);
    return std::move(log_);
  }

 private:
  // A truncation is ignored, which only makes the replica refuse more votes.
  static void ExtendLog(proto::VotingState& state, EntryId id) {
    if (id <= GetLastEntryId(state)) return;
    state.set_last_term(id.term);
    state.set_last_index(id.index);
  }

  void OpenGap(wal::LogOffset offset) {
    if (!has_gap_ || has_summary_after_gap_) unknown_offset_ = offset;
    has_gap_ = has_gap_after_shared_state_ = true;
    has_summary_after_gap_ = false;
    contiguous_offset_ = UINT64_MAX;
    detached_ = {};
    for (const auto& [tablet_id, replica] : replicas_) unverified_ids_.insert(tablet_id);
  }

  // Applies those that end by `offset`. Each covers only the part of a gap before its end.
  void ApplyArchivedSummaries(wal::LogOffset offset) {
    for (; !archived_summaries_.empty() && archived_summaries_.front().first <= offset;
         archived_summaries_.pop_front()) {
      const auto& [end_offset, bytes] = archived_summaries_.front();
      const bool is_within_gap = contiguous_offset_ == UINT64_MAX;
      if (ApplyTailSummary(bytes, end_offset) && is_within_gap) OpenGap(end_offset);
    }
  }

  // Uses the summary in place of a LogSummary at `end_offset`, if none follows the last gap.
  // Returns whether it covers all gaps before that offset.
  bool ApplyTailSummary(std::string_view bytes, wal::LogOffset end_offset) {
    if (!has_gap_ || has_summary_after_gap_) return false;
    const std::optional<TailSummary> tail = TailSummary::Decode(bytes);
    if (!tail || !CoversAllGaps(*tail, end_offset)) return false;
    proto::LogSummary summary;
    summary.set_clock(tail->clock);
    for (const auto& [tablet_id, known_state] : voting_states_) {
      proto::VotingState& state = *summary.add_replicas() = known_state;
      state.set_tablet_id(tablet_id.value());
      state.set_term(replicas_[tablet_id].hard_state.term.value());
      const auto latest = tail->replicas.find(tablet_id);
      if (latest == tail->replicas.end()) continue;
      state.set_term(std::max(state.term(), latest->second.term));
      state.set_last_term(latest->second.last_entry_id.term);
      state.set_last_index(latest->second.last_entry_id.index);
    }
    AddReplicaStates(summary);
    has_summary_after_gap_ = AddServerRecord({}, EncodeRecordType(RecordType::kServer) +
                                                     tail->MakeServerRecord().SerializeAsString())
                                 .ok();
    return has_summary_after_gap_;
  }

  bool CoversAllGaps(const TailSummary& tail, wal::LogOffset end_offset) const {
    const auto is_known = [&](wal::LogOffset offset) {
      return offset < unknown_offset_ || std::ranges::binary_search(offsets_after_gap_, offset);
    };
    // The records of a torn batch follow `end_offset`.
    return tail.start_offset <= unknown_offset_ && unknown_offset_ <= end_offset &&
           end_offset_ <= end_offset && std::ranges::all_of(tail.required_offsets, is_known) &&
           std::ranges::all_of(tail.replicas, [&](const auto& entry) {
             return voting_states_.contains(entry.first);
           });
  }

  // Whether a start has continued the log where batches may be missing, and no witnesses have
  // confirmed that boot or a later one.
  bool HasUnconfirmedTruncation(const wal::SalvageResult& files) const {
    if (!server_.identity) return false;
    const auto& boots = server_.identity->earlier_boots();
    const int confirmed_count = static_cast<int>(server_.identity->confirmed_boot_count());
    for (int index = std::max(confirmed_count, 1) - 1; index < boots.size(); ++index) {
      if (std::ranges::count(files.unmarked_end_offsets, boots[index].offset()) > 0) return true;
    }
    return false;
  }

  bool IsUsable(const RecoveredReplica& replica) const {
    if (!replica.IsComplete()) return false;
    const uint64_t state_id = replica.checkpoint->common_state_id();
    return state_id == 0 || server_.common_states.contains(state_id);
  }

  void KeepEntriesInPool(TabletId tablet_id) {
    if (mode_ == SalvageMode::kAllEntries) pools_[tablet_id].AddEntries(replicas_[tablet_id]);
  }

  void MarkVerified(TabletId tablet_id) {
    pools_.erase(tablet_id);
    unverified_ids_.erase(tablet_id);
    detached_.replicas().erase(tablet_id);
  }

  void ForgetReplica(TabletId tablet_id) {
    MarkVerified(tablet_id);
    replicas_.erase(tablet_id);
    voting_states_.erase(tablet_id);
  }

  void VerifyByHardState(ByteReader& reader) {
    const TabletId tablet_id(reader.ReadVarint());
    reader.ReadVarint();  // The term.
    reader.ReadVarint();  // The vote.
    const EntryId last_id{reader.ReadVarint(), reader.ReadVarint()};
    if (reader.ok() && replicas_[tablet_id].FindLastEntryId() == last_id) MarkVerified(tablet_id);
  }

  // Returns false if the entry may not continue its replica's log.
  bool AttachEntry(const EntryRecord& entry) {
    proto::VotingState& state = voting_states_[entry.tablet_id];
    const bool may_be_rewrite = EntryId{entry.term.value(), entry.index} < GetLastEntryId(state);
    ExtendLog(state, {entry.term.value(), entry.index});
    server_.clock = std::max(server_.clock, entry.timestamp);
    if (!unverified_ids_.contains(entry.tablet_id)) return true;
    const RecoveredReplica& replica = replicas_[entry.tablet_id];
    // No lost record has replaced a committed predecessor.
    const bool is_attached =
        replica.FindLastEntryId() == EntryId{entry.term.value(), entry.index - 1} ||
        (replica.IsComplete() && entry.index == replica.GetCommitIndex() + 1 &&
         !replica.ContainsEntry({entry.term.value(), entry.index})) ||
        HasPredecessorOfNoOp(replica, entry);
    if (!is_attached) return false;
    // A crash may end a rewrite before it reaches the entries in the pool.
    auto pool = pools_.extract(entry.tablet_id);
    MarkVerified(entry.tablet_id);
    if (may_be_rewrite) pools_.insert(std::move(pool));
    return true;
  }

  // The record directly follows its entry, and so names the end of the log.
  void AddTermStart(const proto::TermStart& start) {
    const TabletId tablet_id(start.tablet_id());
    if (!unverified_ids_.contains(tablet_id)) return;
    EntryPool& pool = pools_[tablet_id];
    pool.AddPreviousTerm({start.term(), start.index()}, start.previous_term());
    const proto::SalvagedEntry& entry = pool.entries().at({start.index(), start.term()});
    RecoveredReplica& replica = replicas_[tablet_id];
    if (!entry.has_kind() || !replica.ContainsEntry({start.previous_term(), start.index() - 1}) ||
        replica.ContainsEntry({start.term(), start.index()})) {
      return;
    }
    replica.ReplaceEntriesFrom(start.index(), DecodeSalvagedEntry(entry));
    MarkVerified(tablet_id);
  }

  // Leaves the replica with entries that may follow `checkpoint`, or with none.
  void AttachCheckpoint(const proto::Checkpoint& checkpoint) {
    const TabletId tablet_id(checkpoint.tablet_id());
    server_.is_shared_state_outdated = has_gap_after_shared_state_ || !server_.shared_state;
    ExtendLog(GetVotingState(tablet_id, checkpoint.added_index()), GetLastEntryId(checkpoint));
    RecoveredReplica& replica = replicas_[tablet_id];
    const auto has_all_entries = [&](const RecoveredReplica& source) {
      return checkpoint.last_index() == checkpoint.index() ||
             (!source.entries.empty() && source.first_index <= checkpoint.index() + 1);
    };
    if (!unverified_ids_.contains(tablet_id) && has_all_entries(replica)) return;
    if (RecoveredReplica& detached = detached_.replicas()[tablet_id]; has_all_entries(detached)) {
      replica.first_index = detached.first_index;
      replica.entries = std::move(detached.entries);
      MarkVerified(tablet_id);
      return;
    }
    unverified_ids_.insert(tablet_id);
    KeepEntriesInPool(tablet_id);
    pools_[tablet_id].RemoveEntriesThrough(checkpoint.index());
    // The checkpoint's own last entry may have been released.
    const bool is_continued = replica.first_index == checkpoint.index() + 1 &&
                              replica.ContainsEntry({checkpoint.index_term(), replica.first_index});
    if (!is_continued && !replica.ContainsEntry(GetLastEntryId(checkpoint))) {
      replica.entries.clear();
    }
  }

  // Forgets an earlier replica of the tablet, whose deletion record is lost.
  proto::VotingState& GetVotingState(TabletId tablet_id, LogIndex added_index) {
    proto::VotingState& state = voting_states_[tablet_id];
    std::optional<proto::Checkpoint>& checkpoint = replicas_[tablet_id].checkpoint;
    if (checkpoint && checkpoint->added_index() != added_index) {
      checkpoint.reset();
      state.Clear();
    }
    state.set_added_index(added_index);
    return state;
  }

  absl::Status AddServerRecord(wal::RecordLocation location, std::string_view record) {
    if (proto::HostRecord message;
        message.ParseFromString(std::string(record.substr(sizeof(RecordType))))) {
      if (message.has_identity()) identity_offset_ = location.offset;
      if (message.has_term_start()) {
        AddTermStart(message.term_start());
        return absl::OkStatus();
      }
    }
    std::optional<std::string> shared_state = std::exchange(server_.shared_state, {});
    NYALA_RETURN_IF_ERROR(log_.replay.AddRecord(location, record));
    if (server_.shared_state) {
      server_.is_shared_state_outdated = has_gap_after_shared_state_ = false;
    } else {
      server_.shared_state = std::move(shared_state);
    }
    if (const std::optional<proto::LogSummary> summary = std::exchange(server_.summary, {})) {
      AddSummary(*summary);
    } else {
      log_.server_records.emplace_back(record);
    }
    return absl::OkStatus();
  }

  void AddSummary(const proto::LogSummary& summary) {
    // The summary's first record has the identity. Padding and a batch header may precede it.
    const bool is_complete =
        std::max(summary.start_offset(), identity_offset_) >= contiguous_offset_;
    has_summary_after_gap_ |= is_complete;
    has_complete_summary_ |= is_complete;
    AddReplicaStates(summary);
  }

  void AddReplicaStates(const proto::LogSummary& summary) {
    server_.clock = std::max(server_.clock, summary.clock());
    std::set<TabletId> deleted_ids;
    for (const auto& [tablet_id, replica] : replicas_) deleted_ids.insert(tablet_id);
    for (const proto::VotingState& state : summary.replicas()) {
      const TabletId tablet_id(state.tablet_id());
      deleted_ids.erase(tablet_id);
      GetVotingState(tablet_id, state.added_index()) = state;
      RecoveredReplica& replica = replicas_[tablet_id];
      // To assume a vote can only delay an election by one term.
      replica.hard_state = {.term = Term(state.term()), .has_voted = true};
      if (replica.FindLastEntryId() == GetLastEntryId(state)) {
        MarkVerified(tablet_id);
      } else {
        unverified_ids_.insert(tablet_id);
      }
    }
    for (const TabletId tablet_id : deleted_ids) ForgetReplica(tablet_id);
  }

  const SalvageMode mode_;
  SalvagedLog log_;
  RecoveredServer& server_ = log_.replay.server();
  std::map<TabletId, RecoveredReplica>& replicas_ = log_.replay.replicas();
  EntryPoolMap& pools_ = log_.pools;
  std::set<TabletId> unverified_ids_;
  LogReplay detached_;  // The entries that do not continue their replica's log.
  VotingStateMap voting_states_;
  wal::LogOffset contiguous_offset_ = UINT64_MAX;  // Of the first record since the last gap.
  wal::LogOffset end_offset_ = 0;                  // Of the last record.
  wal::LogOffset identity_offset_ = 0;             // Of the last record with an identity.
  wal::LogOffset unknown_offset_ = 0;  // The start of the first gap that no summary follows.
  std::vector<wal::LogOffset> offsets_after_gap_;  // Of the records other than entries.
  // The end offsets and bytes of the tail summaries that the replay has not reached.
  std::deque<std::pair<wal::LogOffset, std::string>> archived_summaries_;
  bool has_complete_summary_ = false;
  bool has_gap_ = false;
  bool has_gap_after_shared_state_ = false;
  bool has_summary_after_gap_ = false;
};

}  // namespace

absl::StatusOr<SalvagedLog> SalvageReplicas(FileSystem& file_system,
                                            const std::string& log_directory, SalvageMode mode,
                                            const CheckpointPredicate& has_missing_extent) {
  GapTolerantReplay replay(mode);
  NYALA_ASSIGN_OR_RETURN(
      const wal::SalvageResult files,
      wal::SalvageLog(file_system, log_directory,
                      std::bind_front(&GapTolerantReplay::AddRecord, &replay),
                      {.includes_torn_batch = mode == SalvageMode::kAllEntries,
                       .on_gap = std::bind_front(&GapTolerantReplay::AddGap, &replay),
                       .on_archived_annotation =
                           std::bind_front(&GapTolerantReplay::AddArchivedSummary, &replay)}));
  replay.ApplyLastSummaries(files);
  // A rebuilt or retained log has its identity in its last record.
  if (!replay.has_identity()) replay.AddGap(files.end_offset);
  if (has_missing_extent) replay.CheckExtents(has_missing_extent, files.unreadable_block_count > 0);
  return std::move(replay).Finish(files);
}

}  // namespace nyala::replication
