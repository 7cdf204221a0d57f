// A leader: replicating and committing entries, and confirming its leadership.
#include <algorithm>
#include <utility>

#include "raft/group.h"

namespace nyala::raft {

// The danger of 3.6.2 is a log that ends in a term between that of an entry and the leader's. If no
// such term exists, a quorum of voters with this leader's log commits all of it.
void Group::BecomeLeader() {
  const bool may_be_ready = environment_.GetOptions().is_ready_before_first_commit;
  if (may_be_ready && log_.last_term().value() + 1 == term().value() &&
      unapplied_configurations_.empty() &&
      HasDurableVotes(/*excluded_voters=*/election_.shorter_logs)) {
    commit_index_ = log_.last_index();
  }
  ClearLeadership();
  leader_id_ = self_.server_id;
  election_attempt_count_ = 0;
  leader_ = std::make_unique<LeaderState>();
  leader_->term_start_index = log_.last_index() + 1;
  leader_->ready_index = may_be_ready && commit_index_ == log_.last_index()
                             ? commit_index_
                             : leader_->term_start_index;
  RebuildProgress();
  AppendEntry({.term = term(), .timestamp = environment_.IssueTimestamp()});
  // A voter may have gone down after it voted.
  if (!IsQuorumReachable()) StepDown();
}

void Group::StepDown() {
  for (const Progress& progress : leader_->progress) {
    if (progress.id != self_) environment_.Send(progress.id, StepDownNotice{});
  }
  ClearLeadership();
  ScheduleElectionRetry();
}

Group::Progress* Group::FindProgress(ServerId server_id) const {
  for (Progress& progress : leader_->progress) {
    if (progress.id.server_id == server_id) return &progress;
  }
  return nullptr;
}

Group::Progress* Group::FindProgress(const ReplicaId& id) const {
  Progress* progress = is_leader() ? FindProgress(id.server_id) : nullptr;
  return progress != nullptr && progress->id == id ? progress : nullptr;
}

// A new leader assumes that each follower has its whole log, which saves a round trip.
void Group::RebuildProgress() {
  absl::InlinedVector<Progress, 3> rebuilt;
  for (const Member& member : GetActiveConfiguration().members) {
    if (const Progress* existing = FindProgress(member.id)) {
      rebuilt.push_back(*existing);
    } else {
      const bool needs_probe = member.role == Role::kLearner && member.id != self_;
      rebuilt.push_back(
          {.id = member.id,
           .next_index = log_.last_index() + 1,
           .state = needs_probe ? Progress::State::kProbeDue : Progress::State::kStreaming});
    }
  }
  leader_->progress = std::move(rebuilt);
}

const Entry& Group::Propose(SharedBuffer payload, bool is_compressed) {
  return AppendEntry({.term = term(),
                      .timestamp = environment_.IssueTimestamp(),
                      .payload = std::move(payload),
                      .type = EntryType::kCommand,
                      .is_compressed = is_compressed});
}

bool Group::HasAppendQuorum() const {
  return GetActiveConfiguration().HasQuorum(
      [&](size_t member_index) { return CanAppend(leader_->progress[member_index]); });
}

void Group::FlushLeader() {
  AdvanceMembership();
  if (!is_leader()) return;
  if (leader_->is_round_requested) StartConfirmationRound();
  bool has_pending_work = avoids_leadership_ || HasUnfinishedRound() || AwaitsDurableQuorum();
  for (Progress& progress : leader_->progress) {
    Replicate(progress);
    has_pending_work |= deadline_ == kNoDeadline && HasPendingWork(progress);
  }
  UpdateWitnessing();
  if (has_pending_work && deadline_ == kNoDeadline) {
    // Ticks fall on multiples of the interval, so that all groups share one wake-up and one frame.
    const Duration interval = environment_.GetOptions().leader_tick_interval;
    const MonotonicTime earliest = environment_.GetTime() + interval / 2;
    deadline_ = earliest + interval -
                (earliest.time_since_epoch() + environment_.GetTickOffset()) % interval;
  }
}

bool Group::HasPendingWork(const Progress& progress) const {
  if (progress.id == self_) return false;
  if (!environment_.IsReachable(progress.id.server_id)) {
    return !GetActiveConfiguration().IsVoter(progress.id);
  }
  return progress.state != Progress::State::kStreaming ||
         progress.match_index < log_.last_index() || progress.sent_commit_index < commit_index_ ||
         progress.sent_replicated_index < replicated_index_;
}

void Group::TickLeader() {
  const GroupOptions& options = environment_.GetOptions();
  if (HasUnfinishedRound()) leader_->is_round_requested = true;
  TickWitnessing();
  for (Progress& progress : leader_->progress) {
    if (!HasPendingWork(progress)) continue;
    const Duration stall = ++progress.stalled_tick_count * options.leader_tick_interval;
    if (progress.is_deferred || !environment_.IsReachable(progress.id.server_id)) continue;
    if (stall >= options.probe_interval) {
      // The probe follows the entries in flight, so a slow link gets nothing twice.
      progress.state = Progress::State::kProbeDue;
      progress.stalled_tick_count = 0;
    } else {
      AnnounceCommit(progress);
    }
  }
}

void Group::Replicate(Progress& progress) {
  if (progress.id == self_) {
    // The leader's own copy counts once it is durable, and is written in parallel (10.2.1).
    if (progress.next_index <= log_.last_index()) {
      progress.next_index = log_.last_index() + 1;
      environment_.SendAfterSync(self_, AppendAck{log_.last_index()});
    }
    return;
  }
  const bool is_streaming = progress.state == Progress::State::kStreaming;
  if (progress.state == Progress::State::kProbeSent ||
      (is_streaming && (progress.is_deferred || progress.next_index > log_.last_index())) ||
      !environment_.IsReachable(progress.id.server_id)) {
    return;
  }
  if (!is_streaming || progress.next_index <= log_.base_index()) {
    progress.state = Progress::State::kProbeSent;
    progress.witness_request = {};
    progress.next_index = std::max(progress.next_index, log_.base_index() + 1);
    SendAppend(progress, {});
    return;
  }
  if (IsWithholdingCommands(progress)) return;

  const std::span<const Entry> unsent = log_.GetEntriesFrom(progress.next_index);
  const uint64_t window_bytes = environment_.GetSendWindow(progress.id.server_id);
  size_t count = 0;
  for (uint64_t bytes = 0;
       count < unsent.size() && bytes < window_bytes && !unsent[count].is_payload_released;
       ++count) {
    bytes += unsent[count].payload.size();
  }
  if (count > 0) SendAppend(progress, unsent.first(count));
  if (count < unsent.size()) {
    progress.is_deferred = true;
    environment_.DeferSending(progress.id.server_id);
  }
}

void Group::SendAppend(Progress& progress, std::span<const Entry> entries) {
  const LogIndex previous_index = progress.next_index - 1;
  environment_.Send(progress.id,
                    AppendRequest{.previous_index = previous_index,
                                  .previous_term = log_.GetTerm(previous_index),
                                  .commit_index = commit_index_,
                                  .replicated_index = replicated_index_,
                                  .is_probe = progress.state != Progress::State::kStreaming,
                                  .entries = entries});
  progress.next_index += entries.size();
  progress.sent_commit_index = std::min(commit_index_, progress.next_index - 1);
  progress.sent_replicated_index = replicated_index_;
}

void Group::AnnounceCommit(Progress& progress) {
  if (progress.id != self_ && progress.state == Progress::State::kStreaming &&
      progress.next_index > log_.last_index() &&
      (progress.sent_commit_index < commit_index_ ||
       progress.sent_replicated_index < replicated_index_)) {
    SendAppend(progress, {});
  }
}

void Group::BroadcastCommitIndex() {
  for (Progress& progress : leader_->progress) {
    if (environment_.IsReachable(progress.id.server_id)) AnnounceCommit(progress);
  }
}

std::optional<LogIndex> Group::GetDeferredIndex(ServerId server_id) const {
  const Progress* progress = FindProgress(server_id);
  if (progress == nullptr || progress->state != Progress::State::kStreaming ||
      progress->next_index <= log_.base_index() || progress->next_index > log_.last_index() ||
      IsWithholdingCommands(*progress)) {
    return std::nullopt;
  }
  return progress->next_index;
}

void Group::ResumeSending(ServerId server_id, LogIndex first_index,
                          std::span<const Entry> entries) {
  Progress* progress = FindProgress(server_id);
  if (progress == nullptr) return;
  progress->is_deferred = false;
  if (!entries.empty() && GetDeferredIndex(server_id) == first_index) {
    SendAppend(*progress, entries);
    // After a read of the log, the retained entries follow, or the next read is queued.
    if (leader_->retainable_bytes != 0 || entries.front().is_payload_released) Replicate(*progress);
  }
}

bool Group::IsCaughtUp(ServerId server_id) const {
  if (server_id == self_.server_id) return true;
  const Progress* progress = FindProgress(server_id);
  return progress != nullptr && environment_.IsReachable(server_id) &&
         progress->state == Progress::State::kStreaming && !progress->is_deferred &&
         progress->next_index > applied_index_ &&
         progress->match_index >= std::max(leader_->term_start_index, applied_configuration_.index);
}

void Group::Handle(const ReplicaId& sender, const AppendAck& ack) {
  Progress* progress = FindProgress(sender);
  if (progress == nullptr || ack.match_index > log_.last_index()) return;
  progress->match_index = std::max(progress->match_index, ack.match_index);
  progress->stalled_tick_count = 0;
  progress->avoids_leadership = ack.avoids_leadership;
  // An acknowledgement below the probe's index answers an earlier request, or reports a copy.
  const bool answers_probe =
      progress->match_index + 1 >= progress->next_index ||
      (progress->copy.IsMissingEntries() && ack.match_index >= log_.base_index());
  if (answers_probe) {
    progress->next_index = progress->match_index + 1;
    progress->copy.OnLogMatched();
    // A corrupt replica acknowledges entries while its copy fails.
    progress->has_copy_failed &= ack.avoids_leadership;
    progress->copy_round = 0;
    if (progress->state == Progress::State::kProbeSent) {
      progress->state = Progress::State::kStreaming;
    }
  }
  if (progress->copy.PinsLog() && IsCaughtUp(sender.server_id)) progress->copy.OnCaughtUp();
  AdvanceCommitIndex();
}

void Group::AdvanceCommitIndex() {
  const auto& progress = leader_->progress;
  const LogIndex quorum_index = GetActiveConfiguration().GetDurableQuorumValue(
      [&](size_t position) { return progress[position].match_index; },
      [&](size_t position) { return progress[position].witnessed.index; });
  // Only an entry of the current term commits by counting replicas (3.6.2).
  if (quorum_index >= leader_->term_start_index) {
    commit_index_ = std::max(commit_index_, quorum_index);
  }
  replicated_index_ = std::ranges::min(progress, {}, &Progress::match_index).match_index;
}

void Group::Handle(const ReplicaId& sender, const AppendRejection& rejection) {
  Progress* progress = FindProgress(sender);
  if (progress == nullptr) return;
  // No acknowledgement overtakes a rejection, so the sender's disk was rolled back.
  if (rejection.previous_index <= progress->match_index) {
    environment_.CountEvent("match_index_resets_total");
    progress->match_index = 0;
  }
  const bool is_stale = progress->state != Progress::State::kStreaming &&
                        rejection.previous_index != progress->next_index - 1;
  if (is_stale || rejection.hint_index >= progress->next_index) return;
  if (rejection.previous_index <= log_.base_index() &&
      progress->state == Progress::State::kProbeSent) {
    // The order is repeated with each probe until the copy is installed.
    progress->copy.OnEntriesMissing();
    OrderCopy(*progress, BootId());
    return;
  }
  progress->state = Progress::State::kProbeDue;
  progress->next_index = std::max(progress->match_index, rejection.hint_index) + 1;
}

uint64_t Group::RequestConfirmation(Timestamp fence) {
  leader_->fence = std::max(leader_->fence, fence);
  leader_->is_round_requested = true;
  leader_->last_fence_round = leader_->started_round + 1;
  return leader_->last_fence_round;
}

bool Group::HasUnfinishedRound() const { return leader_->fenced_round < leader_->last_fence_round; }

void Group::StartConfirmationRound() {
  leader_->is_round_requested = false;
  const ConfirmRequest request{++leader_->started_round, leader_->fence};
  for (const Member& member : GetActiveConfiguration().members) {
    if (member.can_vote() && member.id != self_) environment_.Send(member.id, request);
  }
  if (environment_.StoreFence(request.fence)) {
    Handle(self_, ConfirmAck{request.round});
  } else {
    environment_.SendAfterSync(self_, ConfirmAck{request.round});
  }
}

void Group::Handle(const ReplicaId& sender, const ConfirmAck& ack) {
  Progress* acknowledger = FindProgress(sender);
  if (acknowledger == nullptr || ack.round > leader_->started_round) return;
  acknowledger->confirmed_round = std::max(acknowledger->confirmed_round, ack.round);
  const Configuration& configuration = GetActiveConfiguration();
  const auto get_round = [&](size_t position) {
    return leader_->progress[position].confirmed_round;
  };
  leader_->confirmed_round =
      std::max(leader_->confirmed_round, configuration.GetQuorumValue(get_round));
  if (leader_->fenced_round < leader_->last_fence_round) {
    leader_->fenced_round = std::max(
        leader_->fenced_round, configuration.GetDurableQuorumValue(get_round, [&](size_t position) {
          return leader_->progress[position].witnessed.round;
        }));
  }

  for (Progress& progress : leader_->progress) {
    if (progress.copy_round != 0 && progress.copy_round <= leader_->fenced_round &&
        progress.id.added_index <= applied_index_) {
      progress.copy_round = 0;
      OrderCopy(progress, progress.copy_boot_id);
    }
  }
}

}  // namespace nyala::raft
