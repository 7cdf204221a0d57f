// Elections, with pre-vote (9.6). The members' order ranks the candidates, so votes rarely split.
#include <algorithm>
#include <utility>

#include "raft/group.h"
#include "raft/straggler_tracker.h"

namespace nyala::raft {
namespace {

auto MakeBitReader(unsigned bits) {
  return [bits](size_t member_index) { return bits >> member_index & 1U; };
}

}  // namespace

// A voter whose removal is not committed may hold the only log that can win (4.2.2).
bool Group::CanCampaign() const {
  return !is_removed_ && !HasLostEntries() &&
         (GetActiveConfiguration().IsVoter(self_) || applied_configuration_.IsVoter(self_));
}

bool Group::IsQuorumReachable() const {
  const Configuration& configuration = GetActiveConfiguration();
  return environment_.IsReachable(self_.server_id) && configuration.HasQuorum([&](size_t position) {
    return environment_.IsReachable(configuration.members[position].id.server_id);
  });
}

// Returns the member count for a server that is not a member.
size_t Group::GetPosition(ServerId server_id) const {
  const auto& members = GetActiveConfiguration().members;
  const auto found = std::ranges::find(members, server_id,
                                       [](const Member& member) { return member.id.server_id; });
  return static_cast<size_t>(found - members.begin());
}

void Group::ScheduleRankedElection(Duration stagger, ServerId lost_leader_id) {
  if (!CanCampaign()) return;
  const Configuration& configuration = GetActiveConfiguration();
  const bool is_out_of_service = environment_.IsOutOfService(self_.server_id);
  size_t rank = avoids_leadership_ || is_out_of_service ? configuration.members.size() : 0;
  for (const Member& member : configuration.members) {
    const ServerId server_id = member.id.server_id;
    if (server_id == self_.server_id && !is_out_of_service) break;
    if (!member.can_vote() || server_id == lost_leader_id || server_id == self_.server_id) continue;
    const bool is_reachable = environment_.IsReachable(server_id);
    if (is_reachable) environment_.Send(member.id, MakeElectionPrompt());
    if ((is_reachable || !lost_leader_id) && !environment_.IsOutOfService(server_id)) ++rank;
  }
  deadline_ = environment_.GetTime() + static_cast<int>(rank) * stagger;
}

void Group::ScheduleFirstElection(Duration delay) {
  const Duration stagger = 4 * environment_.GetOptions().startup_stagger;
  if (term()) return;
  const auto rank = static_cast<int>(GetPosition(self_.server_id));
  deadline_ = environment_.GetTime() + delay + rank * stagger;
}

void Group::AnnounceCreation() {
  // That prompts the members with a higher rank.
  ScheduleRankedElection(environment_.GetOptions().election_stagger, ServerId());
  const auto& members = GetActiveConfiguration().members;
  for (size_t index = GetPosition(self_.server_id) + 1; index < members.size(); ++index) {
    environment_.Send(members[index].id, MakeElectionPrompt());
  }
}

void Group::ScheduleElectionRetry() {
  if (!CanCampaign()) return;
  const GroupOptions& options = environment_.GetOptions();
  const Duration mean = std::min(options.election_timeout * (1 << election_attempt_count_),
                                 options.max_election_timeout);
  deadline_ = environment_.GetTime() + environment_.ScaleElectionTimeout(mean);
}

void Group::OnLeaderLost() {
  const ServerId lost_leader_id = leader_id_;
  ClearLeadership();
  ScheduleRankedElection(environment_.GetOptions().election_stagger, lost_leader_id);
}

VoteRequest Group::MakeVoteRequest(bool is_pre_vote) const {
  return {is_pre_vote, log_.last_index(), log_.last_term(),
          !is_pre_vote && election_.expects_all_votes};
}

// A pre-vote that overtook a vote on a slow disk would start another election for nothing.
void Group::SendPreVoteMessage(const ReplicaId& recipient, const Message& message) {
  if (election_.is_candidate || election_.has_granted_vote) {
    environment_.SendAfterSync(recipient, message);
  } else {
    environment_.Send(recipient, message);
  }
}

// Without a reachable quorum the group sleeps until OnServerUp().
void Group::StartPreVote() {
  if (!CanCampaign() || !IsQuorumReachable()) return;
  ScheduleElectionRetry();
  constexpr uint8_t kMaxBackoffExponent = 8;
  if (election_attempt_count_ < kMaxBackoffExponent) ++election_attempt_count_;
  election_.is_pre_candidate = true;
  election_.pre_votes = 0;
  for (const Member& member : GetActiveConfiguration().members) {
    if (member.can_vote() && member.id != self_)
      SendPreVoteMessage(member.id, MakeVoteRequest(true));
  }
  Handle(self_, VoteGrant{.is_pre_vote = true});
}

// Another election would need the same witnesses, unless it can get another voter. Later attempts
// start one anyway, since a vote may have been lost.
bool Group::AwaitsWitnessedVotes() const {
  constexpr uint8_t kMaxWaitingAttemptCount = 3;
  const Configuration& configuration = GetActiveConfiguration();
  if (!election_.is_candidate || election_.expects_all_votes || election_.has_rival ||
      !configuration.HasQuorum(MakeBitReader(election_.votes))) {
    return false;
  }
  const bool has_other_voter =
      std::ranges::any_of(configuration.members, [&](const Member& member) {
        const ServerId server_id = member.id.server_id;
        return member.can_vote() && MakeBitReader(election_.votes)(GetPosition(server_id)) == 0 &&
               environment_.IsReachable(server_id);
      });
  return election_attempt_count_ <= (has_other_voter ? 1 : kMaxWaitingAttemptCount);
}

void Group::Campaign() {
  if (!is_leader() && CanCampaign() && IsQuorumReachable()) StartElection();
}

void Group::StartElection(bool expects_all_votes) {
  environment_.CountEvent("elections_started_total");
  ClearLeadership();
  hard_state_ = {.term = Term(term().value() + 1), .has_voted = true};
  environment_.StoreHardState(hard_state_);
  election_.is_candidate = true;
  election_.expects_all_votes = expects_all_votes;
  ScheduleElectionRetry();
  for (const Member& member : GetActiveConfiguration().members) {
    if (member.id == self_) {
      SendVote(self_, MakeVoteRequest(false));
    } else if (member.can_vote()) {
      environment_.SendAfterSync(member.id, MakeVoteRequest(false));
    }
  }
}

void Group::SendVote(const ReplicaId& candidate, const VoteRequest& request) {
  VoteGrant grant{.has_shorter_log = request.last_index != log_.last_index() ||
                                     request.last_term != log_.last_term()};
  environment_.SendAfterSync(candidate, grant);
  grant.is_witnessed = true;
  if (!request.expects_all_votes) environment_.SendAfterWitnessing(candidate, grant);
}

bool Group::HasDurableVotes(uint16_t excluded_voters) const {
  return GetActiveConfiguration().GetDurableQuorumValue(
             MakeBitReader(election_.votes & ~excluded_voters),
             MakeBitReader(election_.witnessed_votes & ~excluded_voters)) != 0;
}

// Both candidates need a third voter, which may be the lost leader or lack its witnesses. So they
// try again by rank, long before the election timeout.
void Group::OnVoteSplit(const ReplicaId& rival) {
  if (std::exchange(election_.has_rival, true)) return;
  environment_.CountEvent("split_votes_total");
  const int rank = GetPosition(self_.server_id) < GetPosition(rival.server_id) ? 1 : 2;
  deadline_ = std::min(
      deadline_, environment_.GetTime() + environment_.ScaleElectionTimeout(
                                              rank * environment_.GetOptions().election_stagger));
}

void Group::Handle(const ReplicaId& sender, const VoteRequest& request) {
  if (sender.server_id == leader_id_) OnLeaderLost();
  if (leader_id_) {
    // The sender has lost track of this leader, which its next request corrects.
    Progress* progress = is_leader() ? FindProgress(sender) : nullptr;
    if (progress != nullptr) progress->state = Progress::State::kProbeDue;
    return;
  }
  if (!request.is_pre_vote && election_.is_candidate) OnVoteSplit(sender);
  if (request.is_pre_vote && AwaitsWitnessedVotes()) return;
  // A suspected leader has the longest log, but would stall again after ending this election.
  // If the election needs its vote, though, only the longer log can win.
  if (request.is_pre_vote && election_.is_candidate && election_attempt_count_ <= 1 &&
      environment_.GetStragglerTracker().IsOverdue(sender.server_id) &&
      GetActiveConfiguration().HasQuorum([&](size_t member_index) {
        const ServerId server_id = GetActiveConfiguration().members[member_index].id.server_id;
        return server_id != sender.server_id && environment_.IsReachable(server_id);
      })) {
    return;
  }

  const auto comparison = std::pair(request.last_term, request.last_index) <=>
                          std::max(std::pair(log_.last_term(), log_.last_index()), lost_log_end_);
  // Two pre-votes that cross would split the vote. Only the first attempt insists on its rank,
  // because a replica that cannot win must not block the others.
  const bool outranks_sender = request.is_pre_vote && election_.is_pre_candidate &&
                               std::is_eq(comparison) &&
                               GetPosition(self_.server_id) < GetPosition(sender.server_id);
  if (std::is_lt(comparison) || (outranks_sender && election_attempt_count_ == 1)) {
    // The sender can win with other votes, unless an election of this replica ends its term first.
    // That election never finishes if this server is cut off from its witnesses.
    if (avoids_leadership_ && deadline_ != kNoDeadline) {
      if (election_attempt_count_ == 0 && !election_.is_candidate) {
        deadline_ = std::min(
            deadline_, environment_.GetTime() + environment_.ScaleElectionTimeout(
                                                    environment_.GetOptions().election_stagger));
      }
      return;
    }
    if (election_.is_pre_candidate) {
      RepeatPreVote(sender);
    } else if (!election_.is_candidate) {
      StartPreVote();
    }
    return;
  }

  if (request.is_pre_vote) {
    SendPreVoteMessage(sender, VoteGrant{.is_pre_vote = true});
    // The sender may have withdrawn for this replica, and then neither would campaign.
    if (outranks_sender) return;
    // The retries of a candidate that cannot win must not postpone this replica's own attempt.
    if (election_.has_granted_vote && !election_.is_pre_candidate && deadline_ != kNoDeadline)
      return;
  } else if (hard_state_.has_voted) {
    return;
  } else {
    hard_state_.has_voted = true;
    election_.has_granted_vote = true;
    environment_.StoreHardState(hard_state_);
    SendVote(sender, request);
  }
  election_.is_pre_candidate = false;
  ScheduleElectionRetry();
}

void Group::Handle(const ReplicaId& sender, const VoteGrant& grant) {
  if (!(grant.is_pre_vote ? election_.is_pre_candidate : election_.is_candidate)) return;
  const Configuration& configuration = GetActiveConfiguration();
  const unsigned voter_bit =
      configuration.Contains(sender) ? 1U << GetPosition(sender.server_id) : 0;
  if (grant.is_pre_vote) {
    if (AwaitsWitnessedVotes()) return;
    election_.pre_votes |= voter_bit;
    if (configuration.HasQuorum(MakeBitReader(election_.pre_votes))) StartElection();
    return;
  }
  election_.votes |= voter_bit;
  if (grant.is_witnessed) election_.witnessed_votes |= voter_bit;
  if (grant.has_shorter_log) election_.shorter_logs |= voter_bit;
  if (HasDurableVotes(/*excluded_voters=*/0)) BecomeLeader();
}

void Group::RepeatPreVote(const ReplicaId& recipient) {
  if (election_.is_pre_candidate && GetActiveConfiguration().IsVoter(recipient)) {
    SendPreVoteMessage(recipient, MakeVoteRequest(true));
  }
}

// Taking the prompt as the grant saves a round trip. Two replicas may prompt each other, so only
// the one with the higher rank does.
void Group::Handle(const ReplicaId& sender, const ElectionPrompt& prompt) {
  if (std::pair(prompt.last_term, prompt.last_index) <=
          std::pair(log_.last_term(), log_.last_index()) &&
      GetPosition(self_.server_id) < GetPosition(sender.server_id)) {
    Handle(sender, VoteGrant{.is_pre_vote = true});
  } else {
    RepeatPreVote(sender);
  }
}

void Group::Handle(const ReplicaId& sender, const TimeoutNow& /*request*/) {
  if (sender.server_id != leader_id_) return;
  if (!CanCampaign()) return OnLeaderLost();
  // No log is longer than this one. If a vote is missing anyway, the next attempt asks witnesses.
  StartElection(/*expects_all_votes=*/std::ranges::all_of(
      GetActiveConfiguration().members, [&](const Member& member) {
        return environment_.IsReachable(member.id.server_id) &&
               !environment_.GetStragglerTracker().IsOverdue(member.id.server_id);
      }));
}

}  // namespace nyala::raft
