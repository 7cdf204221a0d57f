// One replica's part in Raft consensus, as a state machine without I/O. Section numbers refer to
// Ongaro's thesis, "Consensus: Bridging Theory and Practice".
//
// There are no per-group heartbeats. The host reports which servers are reachable, and a group has
// a deadline only while it has pending work.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/status/status.h"
#include "raft/configuration.h"
#include "raft/copy_progress.h"
#include "raft/environment.h"
#include "raft/log.h"
#include "raft/messages.h"

namespace nyala::raft {

inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

// The last entry that a snapshot includes, and the configuration in effect there.
struct SnapshotPosition {
  LogIndex index = 0;
  Term term;
  Configuration configuration;
  Timestamp timestamp = 0;
};

// After any number of inputs, the host calls Flush(), applies the entries up to commit_index(), and
// looks at deadline().
class Group {
 public:
  // `entries` follow `position`. Those up to `commit_index` are known to be committed.
  Group(Environment& environment, ReplicaId self, HardState hard_state, SnapshotPosition position,
        std::vector<Entry> entries = {}, LogIndex commit_index = 0);

  const ReplicaId& self() const { return self_; }
  HardState hard_state() const { return hard_state_; }
  Term term() const { return hard_state_.term; }
  ServerId leader_id() const { return leader_id_; }
  bool is_leader() const { return leader_ != nullptr; }
  const Log& log() const { return log_; }
  LogIndex commit_index() const { return commit_index_; }
  Timestamp applied_timestamp() const { return applied_timestamp_; }
  LogIndex applied_index() const { return applied_index_; }
  MonotonicTime deadline() const { return deadline_; }
  bool avoids_leadership() const { return avoids_leadership_; }

  // Whether a committed configuration has removed this replica, which the host then deletes.
  bool is_removed() const { return is_removed_; }

  // Leads, and has applied every entry that was committed before its election.
  bool IsReadyLeader() const { return is_leader() && applied_index_ >= leader_->ready_index; }

  const Configuration& applied_configuration() const { return applied_configuration_; }

  // The latest one in the log, committed or not (4.1).
  const Configuration& GetActiveConfiguration() const {
    return unapplied_configurations_.empty() ? applied_configuration_
                                             : unapplied_configurations_.back();
  }

  // Null unless the leader is known and in the active configuration.
  const Member* FindLeader() const { return GetActiveConfiguration().FindMember(leader_id_); }

  SnapshotPosition GetAppliedPosition() const;

  // The heap memory that most inputs of a leader access, for prefetching. Empty on a follower.
  std::span<const std::byte> GetLeaderStateBytes() const {
    return std::as_bytes(std::span(leader_.get(), is_leader() ? 1 : 0));
  }

  // Inputs. CopyRequest is for the host, which also checks the recipient.

  void Receive(const ReplicaId& sender, Term term, const Message& message);
  void OnDeadline();
  void OnStragglerWaitExpired(uint64_t wait_id);

  // The server, which may be this one, has become reachable, or messages to or from it were lost.
  void OnServerUp(ServerId server_id);

  // The server, which may be this one, is suspect or has restarted.
  void OnServerDown(ServerId server_id);

  // Asks the leader whether it still leads: the backstop for a lost StepDownNotice.
  void CheckLeader();

  // Such a replica (damaged, or about to stop) votes and logs, but leads only if no other can.
  void SetAvoidsLeadership(bool avoids_leadership) { avoids_leadership_ = avoids_leadership; }

  // At a start: the last entries of the snapshot, which a lagging member may need.
  void RestoreAppliedEntries(Term base_term, std::vector<Entry> entries) {
    log_.PrependEntries(base_term, std::move(entries));
  }

  // Damage has destroyed records of this replica, whose log ended at `last_index`. Until its log is
  // as up to date again, it votes as if it had those entries, and does not campaign.
  void RestoreVotingState(HardState hard_state, Term last_term, LogIndex last_index) {
    if (hard_state.term >= term()) hard_state_ = {hard_state.term, true};
    lost_log_end_ = {last_term, last_index};
  }
  bool HasLostEntries() const {
    return std::pair(log_.last_term(), log_.last_index()) < lost_log_end_;
  }
  std::pair<Term, LogIndex> lost_log_end() const { return lost_log_end_; }

  // Starts an election although the leader is live, as its TimeoutNow would (3.10).
  void Campaign();

  // Before the first term, moves this replica's first pre-vote to `delay` from now, plus a stagger
  // that lets the first member win on a busy machine too.
  void ScheduleFirstElection(Duration delay);

  // For a replica that a split has just created, and for whose election writes wait. The other
  // members appear at about the same time, and their earlier messages to this one were lost.
  void AnnounceCreation();

  // Sends what the inputs have made due.
  void Flush();

  // Treats the whole log as committed, except that this replica stays a member. Unsafe, unless the
  // other members are lost for good.
  void ForceCommit();
  // Precedes ForceCommit(). Makes `entries` those after the commit index.
  void ForceReplaceUncommittedEntries(std::span<const Entry> entries);

  // Applying.

  // Marks the entry after applied_index() as applied, and returns it. Requires it to be committed.
  Entry TakeNextCommittedEntry();

  // Forgets the applied entries that every member has.
  void DropReplicatedEntries();

  // The leader keeps up to `max_bytes` of the commands that it applies from now on, until
  // ReleasePayloads() is called with the index after the present applied_index().
  void RetainPayloads(uint64_t max_bytes);
  void ReleasePayloads(LogIndex first_index);

  // Forgets the applied entries that are stored before `stored_offset`, needed or not.
  void DropEntriesStoredBefore(uint64_t stored_offset);

  // Whether this replica leads, and dropping entries now would waste a member's copy.
  bool HasCopyInProgress() const { return FindFirstIndexPinnedByCopy().has_value(); }

  // No such copy needs an earlier entry. In [log().base_index() + 1, log().last_index() + 1].
  std::optional<LogIndex> FindFirstIndexPinnedByCopy() const;

  // The server of a voter whose copy keeps failing. Zero if there is none, or on a follower.
  ServerId FindFailedVoter() const;

  // Stores the unapplied entries again, so that their old records can be released.
  void RewriteUnappliedEntries();

  // Continues from a copy of another replica, whose term was `source_term`. Requires
  // position.index >= applied_index(). The host stores the result, and then calls
  // AcknowledgeCopy().
  void InstallSnapshot(SnapshotPosition position, Term source_term);
  void AcknowledgeCopy(const ReplicaId& leader);

  // Leading. All of these require is_leader().

  const Entry& Propose(SharedBuffer payload, bool is_compressed = false);

  // Returns the number of a round that starts after this call. Leadership at the time of this call
  // is proven once GetFencedRound() reaches it (6.4), and every later leader's timestamps are then
  // above `fence`. GetConfirmedRound() counts a plain majority, which may include a superseded boot
  // of a server.
  uint64_t RequestConfirmation(Timestamp fence);
  uint64_t GetConfirmedRound() const { return leader_->confirmed_round; }
  uint64_t GetFencedRound() const { return leader_->fenced_round; }

  // Sends the commit index now to the followers that would otherwise get it with the next tick.
  void BroadcastCommitIndex();

  // Starts to replace the voter on `old_server_id` by a new replica. Either ID may be zero.
  // `annotation` follows the configuration in its entry, for the host to interpret.
  absl::Status ReplaceReplica(LogIndex expected_configuration_index, ServerId old_server_id,
                              ServerId new_server_id, bool is_repair,
                              std::string_view annotation = {});

  // Steps down in favor of `server_id` if that is a caught-up voter (3.10). Returns whether it did.
  bool TransferLeadership(ServerId server_id);

  // Whether the member is reachable, has been sent every entry and has acknowledged this term.
  bool IsCaughtUp(ServerId server_id) const;

  // The server of a voter whose full disk leaves no quorum for commands that add data. Usually
  // zero.
  ServerId FindBlockingFullDisk() const;

  // Whether a quorum of this leader's voters needs no copy.
  bool HasAppendQuorum() const;

  // After Environment::DeferSending(): the index of the first entry that the server still needs
  // from the log, if there is one.
  std::optional<LogIndex> GetDeferredIndex(ServerId server_id) const;

  // Ends the deferral. `entries` are copies of those from `first_index` on, with their payloads,
  // taken in the current term; they are ignored if they are not the ones that are due.
  void ResumeSending(ServerId server_id, LogIndex first_index, std::span<const Entry> entries);

 private:
  // The entries up to `index`, and the fences of the rounds up to `round`.
  struct ReplicationPosition {
    LogIndex index = 0;
    uint64_t round = 0;

    bool Covers(ReplicationPosition other) const {
      return index >= other.index && round >= other.round;
    }
    void Include(ReplicationPosition other) {
      *this = {std::max(index, other.index), std::max(round, other.round)};
    }
  };

  // What a leader knows about one member, which may be itself.
  struct Progress {
    enum class State : uint8_t { kProbeDue, kProbeSent, kStreaming };

    bool HasSynced(ReplicationPosition position) const {
      return ReplicationPosition{match_index, confirmed_round}.Covers(position);
    }

    ReplicaId id;
    LogIndex match_index = 0;
    LogIndex next_index = 0;
    LogIndex sent_commit_index = 0;
    LogIndex sent_replicated_index = 0;
    uint64_t confirmed_round = 0;
    ReplicationPosition witness_request;  // What the member has been asked to have witnessed.
    ReplicationPosition witnessed;
    // A missing replica is ordered to copy once `copy_round` is confirmed.
    uint64_t copy_round = 0;
    BootId copy_boot_id;
    uint32_t stalled_tick_count = 0;
    State state = State::kStreaming;
    bool is_deferred = false;
    CopyProgress copy;
    bool has_copy_failed = false;  // In any state of `copy`.
    bool avoids_leadership = false;
  };

  struct LeaderState {
    uint64_t retainable_bytes = 0;
    LogIndex term_start_index = 0;
    LogIndex ready_index = 0;  // That index, or the one before it.
    uint64_t started_round = 0;
    uint64_t confirmed_round = 0;
    Timestamp fence = 0;  // The highest of this term, since a round confirms all earlier ones.
    uint64_t last_fence_round = 0;  // The last round that was requested.
    uint64_t fenced_round = 0;
    // Non-zero while a majority has `awaited_position`, and no large quorum.
    uint64_t wait_id = 0;
    ReplicationPosition awaited_position;
    uint32_t witness_tick_count = 0;
    bool is_round_requested = false;
    absl::InlinedVector<Progress, 3> progress;  // Parallel to the active members.
  };

  // Bit sets over the positions of the active members. A candidate that times out starts a new
  // pre-vote, and still counts late votes.
  struct Election {
    uint16_t pre_votes = 0;
    uint16_t votes = 0;
    uint16_t witnessed_votes = 0;
    uint16_t shorter_logs = 0;  // The voters that lack an entry of this replica.
    bool expects_all_votes = false;
    bool is_pre_candidate = false;
    bool has_granted_vote = false;
    bool is_candidate = false;
    bool has_rival = false;  // Another voter is a candidate in this term.
  };

  // group.cc
  void AdoptTerm(Term term);
  void ClearLeadership();
  Entry& AppendEntry(Entry entry);
  void Handle(const ReplicaId& sender, const LeaderCheck& check);
  void Handle(const ReplicaId& sender, const StepDownNotice& notice);
  void Handle(const ReplicaId&, const TermNotice&) {}
  void Handle(const ReplicaId&, const RemovalNotice&) {}
  void Handle(const ReplicaId&, const CopyRequest&) {}

  // election.cc
  bool CanCampaign() const;
  bool IsQuorumReachable() const;
  size_t GetPosition(ServerId server_id) const;
  void ScheduleRankedElection(Duration stagger, ServerId lost_leader_id);
  void ScheduleElectionRetry();
  void OnLeaderLost();
  ElectionPrompt MakeElectionPrompt() const { return {log_.last_index(), log_.last_term()}; }
  void RepeatPreVote(const ReplicaId& recipient);
  void StartPreVote();
  void SendPreVoteMessage(const ReplicaId& recipient, const Message& message);
  bool AwaitsWitnessedVotes() const;
  void OnVoteSplit(const ReplicaId& rival);
  bool HasDurableVotes(uint16_t excluded_voters) const;
  void StartElection(bool expects_all_votes = false);
  void SendVote(const ReplicaId& candidate, const VoteRequest& request);
  VoteRequest MakeVoteRequest(bool is_pre_vote) const;
  void Handle(const ReplicaId& sender, const VoteRequest& request);
  void Handle(const ReplicaId& sender, const VoteGrant& grant);
  void Handle(const ReplicaId& sender, const ElectionPrompt& prompt);
  void Handle(const ReplicaId& sender, const TimeoutNow& order);

  // follower.cc
  void FollowLeader(ServerId leader_id);
  void TruncateLogFrom(LogIndex index);
  void Handle(const ReplicaId& sender, const AppendRequest& request);
  void Handle(const ReplicaId& sender, const ConfirmRequest& request);

  // leader.cc
  void BecomeLeader();
  bool HasAppliedOwnEntry() const {
    return is_leader() && applied_index_ >= leader_->term_start_index;
  }
  void StepDown();
  Progress* FindProgress(ServerId server_id) const;
  Progress* FindProgress(const ReplicaId& id) const;
  void RebuildProgress();
  void FlushLeader();
  void TickLeader();
  bool HasPendingWork(const Progress& progress) const;
  void Replicate(Progress& progress);
  void SendAppend(Progress& progress, std::span<const Entry> entries);
  void AnnounceCommit(Progress& progress);
  void AdvanceCommitIndex();
  void Handle(const ReplicaId& sender, const AppendAck& ack);
  void Handle(const ReplicaId& sender, const AppendRejection& rejection);
  bool HasUnfinishedRound() const;
  void StartConfirmationRound();
  void Handle(const ReplicaId& sender, const ConfirmAck& ack);

  // witnessing.cc
  ReplicationPosition GetDurablePosition() const;
  bool AwaitsDurableQuorum() const;
  bool IsOnLargeQuorum(ReplicationPosition position) const;
  void UpdateWitnessing();
  void BeginStragglerWait();
  void SendWitnessRequests();
  void Handle(const ReplicaId& sender, const WitnessRequest& request);
  void Handle(const ReplicaId& sender, const WitnessAck& ack);
  void TickWitnessing();

  // membership.cc
  void AppendConfiguration(Configuration configuration, std::string_view annotation = {});
  void ApplyNextConfiguration();
  void AdvanceMembership();
  bool ShouldDropLearner(const Member& learner) const;
  bool HasCaughtUpQuorum(const Configuration& configuration) const;
  bool HandOverLeadership();

  // disk_space.cc
  bool CanAppend(const Progress& progress) const;
  bool IsWithholdingCommands(const Progress& progress) const;

  // copy.cc
  void OrderCopy(const Progress& progress, BootId boot_id);
  void Handle(const ReplicaId& sender, const MissingReplicaNotice& notice);
  void Handle(const ReplicaId& sender, const CopyStartNotice& notice);
  void Handle(const ReplicaId& sender, const CopyFailureNotice& notice);

  Environment& environment_;
  ReplicaId self_;
  HardState hard_state_;
  ServerId leader_id_;  // Non-zero only while that leader is believed to be live.
  Log log_;
  std::pair<Term, LogIndex> lost_log_end_;
  LogIndex commit_index_;
  LogIndex applied_index_;
  Timestamp applied_timestamp_;
  LogIndex replicated_index_ = 0;
  Configuration applied_configuration_;
  std::vector<Configuration> unapplied_configurations_;
  MonotonicTime deadline_ = kNoDeadline;
  std::unique_ptr<LeaderState> leader_;
  Election election_;
  uint8_t election_attempt_count_ = 0;
  bool avoids_leadership_ = false;
  bool is_removed_ = false;
};

}  // namespace nyala::raft
