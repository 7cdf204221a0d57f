// A leader that lacks the voter beyond a majority has the majority's logs witnessed instead. See
// Configuration::GetDurableQuorumValue() and docs/witnesses.md.
#include <algorithm>
#include <utility>

#include "raft/group.h"
#include "raft/straggler_tracker.h"

namespace nyala::raft {

Group::Milestone Group::GetDurableMilestone() const {
  return {commit_index_, leader_->fenced_round};
}

bool Group::AwaitsDurableQuorum() const {
  return !GetDurableMilestone().Covers({log_.last_index(), leader_->last_fence_round});
}

void Group::UpdateWitnessing() {
  StragglerTracker& stragglers = environment_.GetStragglerTracker();
  if (leader_->wait_id != 0 && GetDurableMilestone().Covers(leader_->awaited_milestone)) {
    stragglers.EndWait(std::exchange(leader_->wait_id, 0), environment_.GetTime());
  }
  leader_->is_witnessing =
      AwaitsDurableQuorum() && !GetActiveConfiguration().HasLargeQuorum([&](size_t member_index) {
        const Progress& progress = leader_->progress[member_index];
        const ServerId server_id = progress.id.server_id;
        return !stragglers.IsOverdue(server_id) &&
               (progress.id == self_ ||
                (progress.state == Progress::State::kStreaming &&
                 progress.next_index > log_.last_index() && environment_.IsReachable(server_id)));
      });
  if (leader_->is_witnessing) {
    SendWitnessRequests();
  } else if (leader_->wait_id == 0 && AwaitsDurableQuorum()) {
    BeginStragglerWait();
  }
}

void Group::BeginStragglerWait() {
  const LogIndex majority_index = GetActiveConfiguration().GetQuorumValue(
      [&](size_t member_index) { return leader_->progress[member_index].match_index; });
  leader_->awaited_milestone = {majority_index >= leader_->term_start_index ? majority_index : 0,
                                std::min(leader_->confirmed_round, leader_->last_fence_round)};
  if (!GetDurableMilestone().Covers(leader_->awaited_milestone)) {
    leader_->wait_id = environment_.BeginStragglerWait();
  }
}

void Group::OnStragglerWaitExpired(uint64_t wait_id) {
  if (!is_leader() || leader_->wait_id != wait_id) return;
  leader_->wait_id = 0;
  if (GetDurableMilestone().Covers(leader_->awaited_milestone)) return;
  environment_.CountEvent("straggler_timeouts_total");
  MarkOverdueVoters(leader_->awaited_milestone);
}

// A voter that was not sent the entries, such as one that awaits a copy, says nothing about its
// server.
void Group::MarkOverdueVoters(Milestone milestone) {
  for (const Progress& progress : leader_->progress) {
    if (!Milestone{progress.match_index, progress.confirmed_round}.Covers(milestone) &&
        progress.state == Progress::State::kStreaming && progress.next_index > milestone.index &&
        GetActiveConfiguration().IsVoter(progress.id)) {
      environment_.GetStragglerTracker().MarkOverdue(progress.id.server_id);
    }
  }
}

void Group::SendWitnessRequests() {
  for (Progress& progress : leader_->progress) {
    const bool is_streaming = progress.state == Progress::State::kStreaming;
    const Milestone sent{is_streaming ? progress.next_index - 1 : progress.match_index,
                         leader_->last_fence_round};
    progress.witness_request.Include(GetDurableMilestone());
    if (progress.witness_request.Covers(sent) || !GetActiveConfiguration().IsVoter(progress.id) ||
        !environment_.IsReachable(progress.id.server_id)) {
      continue;
    }
    progress.witness_request.Include(sent);
    if (progress.id == self_) {
      environment_.SendAfterWitnessing(self_, WitnessAck{sent.index, leader_->started_round});
    } else {
      environment_.Send(progress.id, WitnessRequest{leader_->started_round, leader_->fence});
    }
  }
}

// Only the sender creates entries of this term, so a log that ends in one is a prefix of its log.
void Group::Handle(const ReplicaId& sender, const WitnessRequest& request) {
  FollowLeader(sender.server_id);
  environment_.StoreFence(request.fence);
  environment_.SendAfterWitnessing(
      sender, WitnessAck{log_.last_term() == term() ? log_.last_index() : 0, request.round});
}

void Group::Handle(const ReplicaId& sender, const WitnessAck& ack) {
  Progress* progress = FindProgress(sender);
  if (progress == nullptr || ack.match_index > log_.last_index()) return;
  const Milestone previous = GetDurableMilestone();
  progress->witnessed.Include({ack.match_index, std::min(ack.round, leader_->started_round)});
  AdvanceCommitIndex();
  if (ack.round > previous.round) Handle(sender, ConfirmAck{ack.round});

  // The witnesses were quicker than the voters that lack what has just become durable.
  const Milestone durable = GetDurableMilestone();
  if (durable.index > previous.index) MarkOverdueVoters({.index = durable.index});
  if (std::min(durable.round, leader_->last_fence_round) > previous.round) {
    MarkOverdueVoters({.round = durable.round});
  }
}

void Group::RecordAnswer(ServerId server_id, Milestone answer) {
  if (leader_->is_witnessing && !GetDurableMilestone().Covers(answer)) {
    environment_.GetStragglerTracker().RecordTimelyAnswer(server_id, environment_.GetTime());
  }
}

// The backstop for answers that a host has dropped while its witnesses were unreachable.
void Group::TickWitnessing() {
  const GroupOptions& options = environment_.GetOptions();
  if (++leader_->witness_tick_count * options.leader_tick_interval < options.probe_interval) return;
  leader_->witness_tick_count = 0;
  for (Progress& progress : leader_->progress) progress.witness_request = {};
}

}  // namespace nyala::raft
