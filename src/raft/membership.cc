// Membership changes by joint consensus (4.3), and leadership transfer.
//
// A replacement passes through three configurations: with a learner, joint, and final. Each records
// the whole intent, so any leader continues from its log.
#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "raft/group.h"
#include "raft/straggler_tracker.h"

namespace nyala::raft {
namespace {

Configuration MakeJointConfiguration(Configuration configuration) {
  for (Member& member : configuration.members) {
    if (member.role == Role::kLearner) member.role = Role::kIncoming;
    if (member.id.server_id == configuration.replaced_server_id) member.role = Role::kOutgoing;
  }
  return configuration;
}

// Makes voters of all members except those with `removed_role`.
Configuration MakeFinalConfiguration(const Configuration& configuration, Role removed_role) {
  Configuration result;
  for (const Member& member : configuration.members) {
    if (member.role != removed_role) result.members.push_back({member.id, Role::kVoter});
  }
  return result;
}

}  // namespace

absl::Status Group::ReplaceReplica(LogIndex expected_configuration_index, ServerId old_server_id,
                                   ServerId new_server_id, bool is_repair,
                                   std::string_view annotation) {
  // Before an entry of this term commits, another leader's change may survive elsewhere.
  if (!HasAppliedOwnEntry())
    return absl::UnavailableError("the leader has not committed in its term");
  Configuration next = GetActiveConfiguration();
  if (next.index != expected_configuration_index || next.index > applied_index_ ||
      next.HasPendingChange()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "expected the settled configuration %d, but the latest is %d%s",
        expected_configuration_index, next.index, next.HasPendingChange() ? " (pending)" : ""));
  }
  if (old_server_id ? next.FindMember(old_server_id) == nullptr : !new_server_id) {
    return absl::FailedPreconditionError(
        absl::StrFormat("server %016x is not a member", old_server_id.value()));
  }
  // A voter that is reachable but behind is brought up to date where it is, if that is possible.
  if (is_repair && old_server_id && environment_.IsReachable(old_server_id) &&
      !FindProgress(old_server_id)->has_copy_failed) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the leader can reach server %016x", old_server_id.value()));
  }

  next.replaced_server_id = old_server_id;
  next.is_repair = is_repair;
  if (new_server_id) {
    // The new replica inherits the old one's election rank.
    next.members.insert(next.members.begin() + GetPosition(old_server_id),
                        {{new_server_id, log_.last_index() + 1}, Role::kLearner});
  } else {
    next = MakeJointConfiguration(std::move(next));
  }
  if (!next.IsValid()) {
    return absl::FailedPreconditionError(
        "the change would repeat a server, leave no voter or exceed the member limit");
  }
  if (!new_server_id && !HasCaughtUpQuorum(next)) {
    return absl::FailedPreconditionError("the remaining replicas have no live majority");
  }
  environment_.CountEvent("replacements_started_total");
  AppendConfiguration(std::move(next), annotation);
  return absl::OkStatus();
}

void Group::AppendConfiguration(Configuration configuration, std::string_view annotation) {
  configuration.index = log_.last_index() + 1;
  std::string payload;
  EncodeConfiguration(configuration, payload);
  payload += annotation;
  AppendEntry({.term = term(),
               .timestamp = environment_.IssueTimestamp(),
               .payload = SharedBuffer(std::move(payload)),
               .type = EntryType::kConfiguration});
  RebuildProgress();
}

void Group::ApplyNextConfiguration() {
  const Configuration previous =
      std::exchange(applied_configuration_, std::move(unapplied_configurations_.front()));
  unapplied_configurations_.erase(unapplied_configurations_.begin());
  unapplied_configurations_.shrink_to_fit();
  is_removed_ |= applied_configuration_.Excludes(self_);
  if (!is_leader()) {
    // A leader that has removed itself is gone, and its last messages are ignored.
    const Member* leader = previous.FindMember(leader_id_);
    if (leader != nullptr && applied_configuration_.Excludes(leader->id)) OnLeaderLost();
    return;
  }

  for (const Member& member : previous.members) {
    if (member.id != self_ && applied_configuration_.Excludes(member.id)) {
      environment_.Send(member.id, RemovalNotice{});
    }
  }
  for (Progress& progress : leader_->progress) {
    // A follower can be the source of a copy only once it has applied the learner's entry.
    AnnounceCommit(progress);
    if (progress.copy_round != 0) leader_->is_round_requested = true;
  }
  if (is_removed_) StepDown();
}

void Group::AdvanceMembership() {
  if (commit_index_ < leader_->term_start_index || !unapplied_configurations_.empty()) return;
  // A leader that cannot apply its log hands over too.
  const bool should_hand_over = avoids_leadership_ || environment_.IsDiskFull(self_.server_id);
  if ((should_hand_over && HandOverLeadership()) || !HasAppliedOwnEntry()) return;
  const Configuration& configuration = applied_configuration_;
  if (configuration.IsJoint()) {
    environment_.CountEvent("replacements_finished_total");
    AppendConfiguration(MakeFinalConfiguration(configuration, Role::kOutgoing));
    return;
  }

  const Member* learner = configuration.FindLearner();
  if (learner == nullptr) return;
  if (ShouldDropLearner(*learner)) {
    environment_.CountEvent("replacements_cancelled_total");
    AppendConfiguration(MakeFinalConfiguration(configuration, Role::kLearner));
  } else if (IsCaughtUp(learner->id.server_id)) {
    if (configuration.replaced_server_id == self_.server_id && HandOverLeadership()) return;
    Configuration joint = MakeJointConfiguration(configuration);
    if (HasCaughtUpQuorum(joint)) AppendConfiguration(std::move(joint));
  }
}

bool Group::ShouldDropLearner(const Member& learner) const {
  const GroupOptions& options = environment_.GetOptions();
  const Progress& progress = *FindProgress(learner.id);
  const bool has_timed_out =
      !environment_.IsReachable(learner.id.server_id) &&
      progress.stalled_tick_count * options.leader_tick_interval >= options.learner_timeout;
  const ServerId replaced_id = applied_configuration_.replaced_server_id;
  return has_timed_out || progress.has_copy_failed ||
         (applied_configuration_.is_repair && IsCaughtUp(replaced_id) &&
          !FindProgress(replaced_id)->has_copy_failed);
}

bool Group::HasCaughtUpQuorum(const Configuration& configuration) const {
  return configuration.HasQuorum(
      [&](size_t position) { return IsCaughtUp(configuration.members[position].id.server_id); });
}

// The order follows the last entry on the same connection, so the target has the longest log.
bool Group::TransferLeadership(ServerId server_id) {
  Progress* progress = FindProgress(server_id);
  if (server_id == self_.server_id || progress == nullptr || progress->avoids_leadership ||
      !GetActiveConfiguration().IsVoter(progress->id)) {
    return false;
  }
  if (!avoids_leadership_ && environment_.IsDiskFull(server_id)) return false;
  Replicate(*progress);
  if (!IsCaughtUp(server_id) || progress->next_index <= log_.last_index()) return false;
  // A server that has gone silent is overdue long before it is down.
  const StragglerTracker& stragglers = environment_.GetStragglerTracker();
  if (stragglers.IsDegraded(server_id) ||
      (progress->match_index < commit_index_ && stragglers.IsOverdue(server_id))) {
    return false;
  }
  environment_.CountEvent("leadership_transfers_total");
  environment_.Send(progress->id, TimeoutNow{});
  ClearLeadership();
  ScheduleElectionRetry();
  return true;
}

// A voter in service is preferred, even if it must first catch up. So is one that answers in time,
// since a TimeoutNow over a link that was just cut leaves the group without a leader.
bool Group::HandOverLeadership() {
  const auto get_rank = [&](ServerId server_id) {
    return std::pair(environment_.IsOutOfService(server_id),
                     environment_.MayMissHandover(server_id));
  };
  auto best_rank = std::pair(true, true);
  for (const Progress& progress : leader_->progress) {
    const ServerId server_id = progress.id.server_id;
    if (progress.id != self_ && GetActiveConfiguration().IsVoter(progress.id) &&
        !progress.avoids_leadership && !progress.copy.IsMissingEntries() &&
        environment_.IsReachable(server_id) && !environment_.IsDiskFull(server_id) &&
        !environment_.GetStragglerTracker().IsDegraded(server_id)) {
      best_rank = std::min(best_rank, get_rank(server_id));
    }
  }
  return std::ranges::any_of(GetActiveConfiguration().members, [&](const Member& member) {
    return get_rank(member.id.server_id) <= best_rank && TransferLeadership(member.id.server_id);
  });
}

}  // namespace nyala::raft
