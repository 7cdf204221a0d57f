#include "replication/replicas/absent_voter.h"

#include <utility>
#include <variant>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// A stored term counts as a vote in that term; see raft::Group::RestoreVotingState().
void StoreTerm(SharedLog& log, Term term, proto::VotingState& state) {
  if (state.term() == term.value()) return;
  state.set_term(term.value());
  proto::HostRecord record;
  *record.add_damaged_replicas() = state;
  log.AppendServerRecord(record);
}

}  // namespace

void AnswerForAbsentReplica(ReplicaSet& replicas, ServerId sender_id, const MessageHeader& header,
                            const raft::Message& message) {
  const ReplicaDependencies& dependencies = replicas.dependencies();
  VotingStateMap& states = dependencies.server_state.damaged_replicas();
  const auto found = states.find(header.tablet_id);
  if (found == states.end() || !found->second.can_vote_while_absent() ||
      found->second.added_index() != header.recipient_added_index ||
      replicas.IsDeleted(header.tablet_id, header.recipient_added_index)) {
    return;
  }
  proto::VotingState& state = found->second;
  MessageHeader reply{header.tablet_id, state.added_index(), header.sender_added_index,
                      header.term};
  const auto* vote = std::get_if<raft::VoteRequest>(&message);
  const auto* confirmation = std::get_if<raft::ConfirmRequest>(&message);
  const auto* witnessing = std::get_if<raft::WitnessRequest>(&message);
  if (vote == nullptr && confirmation == nullptr && witnessing == nullptr) return;
  if (header.term.value() < state.term()) {
    reply.term = Term(state.term());
    return replicas.SendMessage(sender_id, reply, raft::TermNotice{});
  }
  if (vote != nullptr) {
    if (std::pair(vote->last_term.value(), vote->last_index) <
        std::pair(state.last_term(), state.last_index())) {
      return;
    }
    if (vote->is_pre_vote) {
      return replicas.outbox().SendAfterSync(sender_id, reply,
                                             raft::VoteGrant{.is_pre_vote = true});
    }
    if (header.term.value() == state.term()) return;
  }

  StoreTerm(dependencies.log, header.term, state);
  dependencies.transport.ExpediteSync();
  if (vote != nullptr) {
    dependencies.environment.runtime.metrics.CountEvent("absent_replica_votes_total");
    raft::VoteGrant grant{.has_shorter_log = true};
    replicas.outbox().SendAfterSync(sender_id, reply, grant);
    grant.is_witnessed = true;
    replicas.outbox().SendAfterWitnessing(sender_id, reply, grant);
  } else if (confirmation != nullptr) {
    dependencies.server_state.StoreFence(confirmation->fence);
    replicas.outbox().SendAfterSync(sender_id, reply, raft::ConfirmAck{confirmation->round});
  } else {
    dependencies.server_state.StoreFence(witnessing->fence);
    replicas.outbox().SendAfterWitnessing(sender_id, reply,
                                          raft::WitnessAck{.round = witnessing->round});
  }
}

}  // namespace nyala::replication
