// A follower: appending the leader's entries, and confirming its leadership.
#include <algorithm>

#include "raft/group.h"

namespace nyala::raft {

void Group::FollowLeader(ServerId leader_id) {
  if (leader_id_ == leader_id) return;
  ClearLeadership();
  leader_id_ = leader_id;
  election_attempt_count_ = 0;
}

void Group::TruncateLogFrom(LogIndex index) {
  environment_.CountEvent("log_truncations_total");
  log_.TruncateFrom(index);
  std::erase_if(unapplied_configurations_,
                [&](const Configuration& configuration) { return configuration.index >= index; });
}

void Group::Handle(const ReplicaId& sender, const AppendRequest& request) {
  FollowLeader(sender.server_id);

  // Committed entries match those of every current leader, so their terms need no check.
  if (request.previous_index > commit_index_) {
    const bool is_beyond_log = request.previous_index > log_.last_index();
    if (is_beyond_log || log_.GetTerm(request.previous_index) != request.previous_term) {
      environment_.Send(sender, AppendRejection{request.previous_index,
                                                is_beyond_log ? log_.last_index() : commit_index_});
      return;
    }
  }

  LogIndex index = request.previous_index;
  for (const Entry& entry : request.entries) {
    if (++index <= commit_index_) continue;
    if (index <= log_.last_index()) {
      if (log_.GetTerm(index) == entry.term) continue;
      TruncateLogFrom(index);
    }
    AppendEntry(entry);
  }

  // Entries after `index` may be left over from another term, so they are not committed.
  const LogIndex match_index = std::max(index, commit_index_);
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, match_index));
  replicated_index_ = request.replicated_index;
  if (request.is_probe || !request.entries.empty()) {
    environment_.SendAfterSync(sender, AppendAck{match_index, avoids_leadership_});
  }
}

void Group::Handle(const ReplicaId& sender, const ConfirmRequest& request) {
  FollowLeader(sender.server_id);
  if (environment_.StoreFence(request.fence)) {
    environment_.Send(sender, ConfirmAck{request.round});
  } else {
    environment_.SendAfterSync(sender, ConfirmAck{request.round});
  }
}

}  // namespace nyala::raft
