// A leader that lacks the voter beyond a majority has the majority's logs witnessed instead. See
// Configuration::GetDurableQuorumValue() and docs/witnesses.md.
#include <algorithm>
#include <utility>

#include "raft/group.h"
#include "raft/straggler_tracker.h"

namespace nyala::raft {

Group::ReplicationPosition Group::GetDurablePosition() const {
  return {commit_index_, leader_->fenced_round};
}

bool Group::AwaitsDurableQuorum() const {
  return !GetDurablePosition().Covers({log_.last_index(), leader_->last_fence_round});
}

bool Group::IsOnLargeQuorum(ReplicationPosition position) const {
  return GetActiveConfiguration().HasLargeQuorum(
      [&](size_t member_index) { return leader_->progress[member_index].HasSynced(position); });
}

// A wait also runs while witnesses are asked, and then shows whether the server is still late.
void Group::UpdateWitnessing() {
  StragglerTracker& stragglers = environment_.GetStragglerTracker();
  if (leader_->wait_id != 0 && IsOnLargeQuorum(leader_->awaited_position)) {
    stragglers.EndWait(std::exchange(leader_->wait_id, 0));
    for (const Progress& progress : leader_->progress) {
      const ServerId server_id = progress.id.server_id;
      if (stragglers.IsOverdue(server_id) && progress.HasSynced(leader_->awaited_position)) {
        stragglers.RecordTimelyAnswer(server_id, environment_.GetTime());
      }
    }
  }
  if (!AwaitsDurableQuorum()) return;
  const bool is_large_quorum_expected =
      GetActiveConfiguration().HasLargeQuorum([&](size_t member_index) {
        const Progress& progress = leader_->progress[member_index];
        const ServerId server_id = progress.id.server_id;
        return stragglers.IsAwaited(server_id) &&
               (progress.id == self_ ||
                (progress.state == Progress::State::kStreaming &&
                 progress.next_index > log_.last_index() && environment_.IsReachable(server_id)));
      });
  if (!is_large_quorum_expected) SendWitnessRequests();
  if (leader_->wait_id == 0) BeginStragglerWait();
}

void Group::BeginStragglerWait() {
  const LogIndex majority_index = GetActiveConfiguration().GetQuorumValue(
      [&](size_t member_index) { return leader_->progress[member_index].match_index; });
  leader_->awaited_position = {majority_index >= leader_->term_start_index ? majority_index : 0,
                               std::min(leader_->confirmed_round, leader_->last_fence_round)};
  if (!GetDurablePosition().Covers(leader_->awaited_position)) {
    leader_->wait_id = environment_.BeginStragglerWait();
  }
}

void Group::OnStragglerWaitExpired(uint64_t wait_id) {
  if (!is_leader() || leader_->wait_id != wait_id) return;
  leader_->wait_id = 0;
  const ReplicationPosition position = leader_->awaited_position;
  if (IsOnLargeQuorum(position)) return;
  StragglerTracker& stragglers = environment_.GetStragglerTracker();
  for (const Progress& progress : leader_->progress) {
    // A voter that was not sent the entries, such as one that awaits a copy, says nothing about its
    // server.
    if (progress.HasSynced(position) || progress.state != Progress::State::kStreaming ||
        progress.next_index <= position.index || !GetActiveConfiguration().IsVoter(progress.id)) {
      continue;
    }
    const ServerId server_id = progress.id.server_id;
    if (stragglers.IsAwaited(server_id)) environment_.CountEvent("straggler_timeouts_total");
    stragglers.MarkOverdue(server_id, environment_.GetTime());
  }
}

void Group::SendWitnessRequests() {
  for (Progress& progress : leader_->progress) {
    const bool is_streaming = progress.state == Progress::State::kStreaming;
    const ReplicationPosition sent{is_streaming ? progress.next_index - 1 : progress.match_index,
                                   leader_->last_fence_round};
    progress.witness_request.Include(GetDurablePosition());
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
  progress->witnessed.Include({ack.match_index, std::min(ack.round, leader_->started_round)});
  AdvanceCommitIndex();
  if (ack.round > leader_->fenced_round) Handle(sender, ConfirmAck{ack.round});
}

// The backstop for answers that a host has dropped while its witnesses were unreachable.
void Group::TickWitnessing() {
  const GroupOptions& options = environment_.GetOptions();
  if (++leader_->witness_tick_count * options.leader_tick_interval < options.probe_interval) return;
  leader_->witness_tick_count = 0;
  for (Progress& progress : leader_->progress) progress.witness_request = {};
}

}  // namespace nyala::raft
