// What all roles of a group share: terms, message dispatch, server liveness and applying.
#include "raft/group.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nyala::raft {
namespace {

bool IsRequest(const Message& message) {
  return std::holds_alternative<VoteRequest>(message) ||
         std::holds_alternative<AppendRequest>(message) ||
         std::holds_alternative<ConfirmRequest>(message) ||
         std::holds_alternative<LeaderCheck>(message);
}

// Entries are validated when they are received or replayed.
Configuration DecodeConfigurationEntry(const Entry& entry) {
  ByteReader reader(entry.payload.view());
  Configuration configuration = DecodeConfiguration(reader);
  NYALA_CHECK(reader.ok(), "malformed configuration entry");
  return configuration;
}

}  // namespace

Group::Group(Environment& environment, ReplicaId self, HardState hard_state,
             SnapshotPosition position, std::vector<Entry> entries, LogIndex commit_index)
    : environment_(environment),
      self_(self),
      hard_state_(hard_state),
      log_(position.index, position.term, std::move(entries)),
      commit_index_(std::clamp(commit_index, position.index, log_.last_index())),
      applied_index_(position.index),
      applied_timestamp_(position.timestamp),
      applied_configuration_(std::move(position.configuration)) {
  for (const Entry& entry : log_.GetEntriesFrom(applied_index_ + 1)) {
    if (entry.type == EntryType::kConfiguration) {
      unapplied_configurations_.push_back(DecodeConfigurationEntry(entry));
    }
  }
  is_removed_ = applied_configuration_.Excludes(self_);
}

SnapshotPosition Group::GetAppliedPosition() const {
  return {applied_index_, log_.GetTerm(applied_index_), applied_configuration_, applied_timestamp_};
}

void Group::Receive(const ReplicaId& sender, Term term, const Message& message) {
  if (std::holds_alternative<RemovalNotice>(message)) is_removed_ = true;
  if (is_removed_) return;
  if (applied_configuration_.Excludes(sender)) {
    if (IsRequest(message)) environment_.Send(sender, RemovalNotice{});
    return;
  }
  if (term < hard_state_.term) {
    if (IsRequest(message)) environment_.Send(sender, TermNotice{});
    // See AnnounceCreation(). What this replica has sent so far has found no recipient.
    if (!term && std::holds_alternative<ElectionPrompt>(message)) {
      is_leader() ? OnServerUp(sender.server_id) : RepeatPreVote(sender);
    }
    return;
  }
  if (term > hard_state_.term) AdoptTerm(term);
  std::visit([&](const auto& body) { Handle(sender, body); }, message);
}

void Group::AdoptTerm(Term term) {
  hard_state_ = {.term = term, .has_voted = false};
  environment_.StoreHardState(hard_state_);
  ClearLeadership();
  ScheduleElectionRetry();
}

void Group::ClearLeadership() {
  leader_.reset();
  leader_id_ = ServerId();
  election_ = {};
  deadline_ = kNoDeadline;
}

Entry& Group::AppendEntry(Entry entry) {
  if (entry.type == EntryType::kConfiguration) {
    unapplied_configurations_.push_back(DecodeConfigurationEntry(entry));
    entry.payload = SharedBuffer::CopyFrom(entry.payload.view());
  }
  Entry& appended = log_.Append(std::move(entry));
  environment_.StoreEntry(log_.last_index(), appended);
  return appended;
}

void Group::OnDeadline() {
  deadline_ = kNoDeadline;
  if (is_leader()) {
    TickLeader();
  } else if (!leader_id_) {
    StartPreVote();
  }
}

void Group::OnServerUp(ServerId server_id) {
  const Member* member = GetActiveConfiguration().FindMember(server_id);
  if (is_leader()) {
    if (member == nullptr || server_id == self_.server_id) return;
    Progress& progress = *FindProgress(server_id);
    progress.state = Progress::State::kProbeDue;
    progress.is_deferred = false;
    progress.witness_request = {};
    progress.stalled_tick_count = 0;
    if (HasUnfinishedRound()) leader_->is_round_requested = true;
  } else if (leader_id_) {
    if (leader_id_ == server_id) CheckLeader();
  } else if (member != nullptr || server_id == self_.server_id) {
    if (member != nullptr && server_id != self_.server_id) {
      RepeatPreVote(member->id);
      if (member->can_vote()) environment_.Send(member->id, MakeElectionPrompt());
    }
    if (deadline_ == kNoDeadline) {
      ScheduleRankedElection(environment_.GetOptions().startup_stagger, ServerId());
    }
  }
}

void Group::OnServerDown(ServerId server_id) {
  const bool is_quorum_lost = !IsQuorumReachable();
  if (is_quorum_lost) election_attempt_count_ = 0;
  if (is_leader()) {
    if (is_quorum_lost) {
      environment_.CountEvent("quorum_losses_total");
      StepDown();
    }
  } else if (leader_id_ && (server_id == leader_id_ || server_id == self_.server_id)) {
    OnLeaderLost();
  }
}

void Group::CheckLeader() {
  if (!leader_id_ || is_leader()) return;
  if (const Member* leader = FindLeader()) {
    environment_.Send(leader->id, LeaderCheck{});
  } else {
    // The leader is removing itself, or was added by an entry that has not arrived. If it still
    // leads, the pre-vote fails and its next request restores it.
    OnLeaderLost();
  }
}

void Group::Handle(const ReplicaId& sender, const LeaderCheck& /*check*/) {
  if (!is_leader()) environment_.Send(sender, StepDownNotice{});
}

void Group::Handle(const ReplicaId& sender, const StepDownNotice& /*notice*/) {
  if (sender.server_id == leader_id_) OnLeaderLost();
}

void Group::Flush() {
  if (is_leader()) FlushLeader();
}

void Group::ForceReplaceUncommittedEntries(std::span<const Entry> entries) {
  LogIndex index = commit_index_ + 1;
  while (!entries.empty() && index <= log_.last_index() && log_.GetTerm(index) == entries[0].term) {
    entries = entries.subspan(1);
    ++index;
  }
  if (index <= log_.last_index()) TruncateLogFrom(index);
  if (!entries.empty() && entries.back().term > term()) {
    hard_state_ = {.term = entries.back().term, .has_voted = true};
    environment_.StoreHardState(hard_state_);
  }
  for (const Entry& entry : entries) AppendEntry(entry);
}

void Group::ForceCommit() {
  commit_index_ = log_.last_index();
  // A leader that was removing itself would delete the group's last replica.
  for (Configuration& configuration : unapplied_configurations_) {
    if (configuration.Excludes(self_)) configuration.members = applied_configuration_.members;
  }
}

Entry Group::TakeNextCommittedEntry() {
  NYALA_CHECK(applied_index_ < commit_index_);
  Entry& entry = log_.GetEntry(++applied_index_);
  applied_timestamp_ = entry.timestamp;
  if (entry.type == EntryType::kCommand) {
    if (is_leader() && entry.payload.size() < leader_->retainable_bytes) {
      leader_->retainable_bytes -= entry.payload.size();
      return entry;
    }
    SharedBuffer payload = std::exchange(entry.payload, {});
    Entry taken = entry;
    taken.payload = std::move(payload);
    entry.is_payload_released = true;
    return taken;
  }
  Entry taken = entry;
  if (taken.type == EntryType::kConfiguration) ApplyNextConfiguration();
  return taken;
}

void Group::RetainPayloads(uint64_t max_bytes) { leader_->retainable_bytes = max_bytes; }

void Group::ReleasePayloads(LogIndex first_index) {
  if (is_leader()) leader_->retainable_bytes = 0;
  for (LogIndex index = std::max(first_index, log_.base_index() + 1); index <= applied_index_;
       ++index) {
    Entry& entry = log_.GetEntry(index);
    if (entry.type != EntryType::kCommand) continue;
    entry.payload = {};
    entry.is_payload_released = true;
  }
}

void Group::DropReplicatedEntries() {
  log_.DropThrough(std::min(applied_index_, replicated_index_));
}

void Group::DropEntriesStoredBefore(uint64_t stored_offset) {
  LogIndex index = log_.base_index();
  while (index < applied_index_ && log_.GetEntry(index + 1).stored_offset < stored_offset) ++index;
  log_.DropThrough(index);
}

void Group::RewriteUnappliedEntries() {
  for (LogIndex index = applied_index_ + 1; index <= log_.last_index(); ++index) {
    environment_.StoreEntry(index, log_.GetEntry(index));
  }
}

}  // namespace nyala::raft
