// Joins one Raft group to its state machine and to the host's shared log and connections.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "raft/group.h"
#include "replication/replica.h"
#include "replication/replicas/replica_dependencies.h"
#include "replication/transport/message_coding.h"
#include "storage/pod_buffer.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

class ReplicaSet;

// What a replica needs on disk in order to restart. The Checkpointer maintains it.
struct RecoveryState {
  std::vector<storage::ExtentRef> extents;  // Of the latest checkpoint.
  wal::LogOffset start_offset = 0;          // No earlier record is needed.
  // At or before the first command that no checkpoint covers. Zero if there is none.
  wal::LogOffset first_command_offset = 0;
  LogIndex last_command_index = 0;
  uint64_t replay_bytes = 0;   // EstimateReplayBytes() of the entries that no checkpoint covers.
  uint64_t rewrite_bytes = 0;  // What moving start_offset forward cost last time.
};

class HostedReplica final : public Replica, private raft::Environment {
 public:
  HostedReplica(ReplicaSet& replicas, TabletId tablet_id, LogIndex added_index,
                raft::HardState hard_state, raft::SnapshotPosition position,
                std::vector<raft::Entry> entries = {}, LogIndex commit_index = 0);

  // Creates the state machine, after destroying the previous one.
  absl::Status RestoreStateMachine(Snapshot snapshot);

  // Fails all waiting callbacks, and releases the replica's peers.
  void Close();

  const raft::Group& group() const { return group_; }

  // Schedules Process(), since the caller is about to give the group an input.
  raft::Group& GetGroupForInput();

  void ReceiveMessage(const raft::ReplicaId& sender, Term term, const raft::Message& message);

  // Applies committed entries, sends what is due, and calls the state machine and the callbacks.
  void Process();

  // Continues PrefetchState() with what Process() accesses. Called with each `depth` below
  // kPrefetchDepthCount in turn.
  static constexpr int kPrefetchDepthCount = 1 + StateMachine::kPrefetchDepthCount;
  void PrefetchForProcessing(int depth) const;
  bool HasUnappliedEntries() const { return group_.applied_index() < group_.commit_index(); }

  // See StateMachine::StageCommand(). The three steps cover the commands that Process() would apply
  // first. The estimate, of work in payload bytes, is zero if nothing may be staged.
  using StagedCommands = absl::InlinedVector<Task, 2>;
  uint64_t EstimateStagingBytes() const;
  StagedCommands StageCommands();  // On any thread.
  void FinishStagedCommands(StagedCommands& commands);

  RecoveryState& recovery() { return recovery_; }

  bool is_corrupt() const { return integrity_ != Integrity::kIntact; }
  // Whether it is corrupt because of a read, and not of a command that it does not know.
  bool has_failed_read() const { return integrity_ == Integrity::kFailedRead; }

  // Called when a reason for raft::Group::SetAvoidsLeadership() has changed.
  void UpdateLeadershipAvoidance();
  // Also tells the leader, which would not learn of the change while it is idle.
  void AnnounceLeadershipAvoidance();
  void ClearCorruption();

  // Keeps the applied index from passing the copy that is being fetched to replace corrupt data.
  // Unapplied commands stay in memory, so the replica logs only a limited amount meanwhile.
  void SetApplyPaused(bool is_paused);

  // Starts the election that FailoverScheduler may have postponed, if the leader's server is
  // suspect.
  void AbandonSuspectLeader();

  // When a follower last had a sign of a client's request.
  MonotonicTime last_request_time() const { return last_request_time_; }

  // The deadline under which the ReplicaSet has queued this replica.
  MonotonicTime& queued_deadline() { return queued_deadline_; }

  // Replica:
  TabletId GetTabletId() const override { return tablet_id_; }
  StateMachine& GetStateMachine() override { return *state_machine_; }
  void PrefetchState() const override { storage::PrefetchBytes(this, sizeof(*this)); }
  void PrefetchGroup() const override;
  bool IsReadyLeader() const override;
  bool IsThrottled() const override {
    return throttle_index_ != 0 && group_.log().last_index() >= throttle_index_ &&
           environment_.GetTime() < throttle_end_time_;
  }
  bool HasAppendQuorum() const override { return !group_.is_leader() || group_.HasAppendQuorum(); }
  ServerId GetLeaderId() const override { return group_.leader_id(); }
  Term GetTerm() const override { return group_.term(); }
  absl::StatusOr<Proposal> ProposePrepared(PreparedCommand command) override;
  void ConfirmRead(IndexCallback on_done) override;
  void ConfirmMajority(IndexCallback on_done) override;
  void FenceTimestamp(Timestamp timestamp, IndexCallback on_done) override;
  Timestamp GetAppliedTimestamp() const override { return group_.applied_timestamp(); }
  AppliedEntry GetAppliedEntry() const override {
    return {group_.applied_index(), group_.applied_timestamp()};
  }
  void BroadcastCommitIndex() override {
    if (IsReadyLeader()) group_.BroadcastCommitIndex();
  }
  Timestamp GetCompleteTimestamp() const override {
    return std::max(group_.applied_timestamp(), fenced_timestamp_);
  }
  void WaitUntilApplied(LogIndex index, IndexCallback on_done) override;
  void RequestCheckpoint() override;
  void RequestSnapshot(SnapshotCallback on_done) override;
  void ForceCommit(IndexCallback on_done) override;
  bool HasFailedRead() const override { return has_failed_read(); }
  absl::StatusOr<std::vector<ServerId>> ListSettledVoters() const override;
  void ReportCorruption(const absl::Status& cause) override;
  absl::Status ReplaceReplica(
      const proto::ReplaceReplicaRequest::Replacement& replacement) override;
  proto::ReplicaStatus GetStatus() const override;
  void ProbeLeader() override;
  void RecordRequest() override;
  void ScheduleFirstElection(Duration delay) override {
    GetGroupForInput().ScheduleFirstElection(delay);
  }
  absl::Status CheckDiskSpace() override;
  proto::TabletError MakeNotLeaderError() const override;

  // While set, GetStatus() omits the configuration, which a power loss could still undo.
  void SetConfigurationUnsynced(bool is_unsynced) { is_configuration_unsynced_ = is_unsynced; }

  // Makes IsThrottled() true once the log has reached `index`, until `end_time`. Zero ends that.
  void ThrottleProposals(LogIndex index, MonotonicTime end_time) {
    throttle_index_ = index;
    throttle_end_time_ = end_time;
  }

 private:
  enum class Integrity : uint8_t {
    kIntact,
    kFailedRead,  // An extent is unreadable or damaged, which may pass. The rest can be copied.
    kInvalidState,
  };

  using ServerIdList = absl::InlinedVector<ServerId, 2>;

  struct Waiter {
    LogIndex index = 0;
    uint64_t round = 0;  // Zero if the waiter needs no leadership.
    Term term;           // In which the round was requested.
    Timestamp fence = 0;
    IndexCallback on_done;
    bool accepts_plain_majority = false;
  };

  void WaitForConfirmation(Timestamp fence, LogIndex index, IndexCallback on_done);
  void CompleteWaiters();
  void FailWaiters();
  bool AdmitDuringApplyPause(const raft::ReplicaId& sender, Term term,
                             const raft::Message& message);
  void EndApplyPause();
  bool IsApplyDeferred() const;
  void ApplyCommittedEntries();
  void UpdateLeaderStall();
  void RecordAppliedEntry(const raft::Entry& entry);
  bool HasUnreportedLeadership() const;
  void LearnAddressOfLearner(const raft::Entry& entry);
  void ReportLeadership();
  void ReportFailedVoter();
  void SetPeers(ServerIdList peer_ids);
  ServerIdList ListPeers() const;
  MessageHeader MakeHeader(const raft::ReplicaId& recipient) const;

  // raft::Environment:
  const raft::GroupOptions& GetOptions() const override { return environment_.options.group; }
  MonotonicTime GetTime() const override { return environment_.GetTime(); }
  // A tick just precedes a write round, so that they share frames.
  Duration GetTickOffset() const override { return environment_.rounds.clock_offset() + 1ns; }
  Duration ScaleElectionTimeout(Duration mean) override;
  Timestamp IssueTimestamp() override { return environment_.hybrid_clock.IssueTimestamp(); }
  bool IsReachable(ServerId server_id) const override;
  bool MayMissHandover(ServerId server_id) const override;
  bool IsDiskFull(ServerId server_id) const override;
  bool IsOutOfService(ServerId server_id) const override;
  void StoreHardState(raft::HardState hard_state) override;
  void StoreEntry(LogIndex index, raft::Entry& entry) override;
  bool StoreFence(Timestamp fence) override;
  void Send(const raft::ReplicaId& recipient, const raft::Message& message) override;
  void SendAfterSync(const raft::ReplicaId& recipient, const raft::Message& message) override;
  void SendAfterWitnessing(const raft::ReplicaId& recipient, const raft::Message& message) override;
  raft::StragglerTracker& GetStragglerTracker() override;
  uint64_t BeginStragglerWait() override;
  uint64_t GetSendWindow(ServerId server_id) const override;
  void DeferSending(ServerId server_id) override;
  void CountEvent(std::string_view name) override { environment_.runtime.metrics.CountEvent(name); }

  ReplicaSet& replicas_;
  const ReplicaDependencies& dependencies_;
  HostEnvironment& environment_;
  const TabletId tablet_id_;
  raft::Group group_;
  RecoveryState recovery_;
  ServerIdList peer_ids_;
  std::vector<Waiter> waiters_;
  Timestamp fenced_timestamp_ = 0;  // The highest of any completed waiter.
  MonotonicTime queued_deadline_ = raft::kNoDeadline;
  // What the state machine was last told. The term is zero unless this replica is a ready leader.
  ServerId reported_leader_id_;
  ServerId reported_failed_voter_id_;
  Term reported_ready_term_;
  LogIndex throttle_index_ = 0;
  MonotonicTime throttle_end_time_;
  MonotonicTime last_request_time_ = MonotonicTime::min();
  uint64_t paused_command_bytes_ = 0;  // Its part of ReplicaSet::paused_command_bytes().
  bool is_scheduled_ = false;
  Integrity integrity_ = Integrity::kIntact;
  // From a new leader's wait for memory until the replica has applied all committed entries.
  bool has_stalled_as_leader_ = false;
  bool is_configuration_unsynced_ = false;
  bool is_apply_paused_ = false;
  std::unique_ptr<StateMachine> state_machine_;  // Last, since its destructor may use the replica.
};

}  // namespace nyala::replication
