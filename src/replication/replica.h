// One replica of a Raft group, as its state machine and the role's services see it.
#pragma once

#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/shared_buffer.h"
#include "proto/common.pb.h"
#include "proto/replication.pb.h"
#include "replication/command_compression.h"
#include "replication/state_machine.h"

namespace nyala::replication {

struct Proposal {
  LogIndex index = 0;
  Timestamp timestamp = 0;
};

struct AppliedEntry {
  LogIndex index = 0;
  Timestamp timestamp = 0;
};

// Used on the loop only. No method calls the state machine or a callback before it returns. Code
// outside the state machine looks a replica up again after each asynchronous step.
class Replica {
 public:
  // Gets the index that has been applied, or Unavailable if leadership was lost or the replica is
  // being deleted.
  using IndexCallback = absl::AnyInvocable<void(absl::StatusOr<LogIndex>)>;

  // Gets null if the replica was deleted, or its state machine replaced.
  using SnapshotCallback = absl::AnyInvocable<void(const Snapshot*)>;

  virtual ~Replica() = default;

  virtual TabletId GetTabletId() const = 0;
  virtual StateMachine& GetStateMachine() = 0;

  // Start to load the replica, and then its group's heap memory, into the processor's cache. The
  // second reads what the first loads.
  virtual void PrefetchState() const = 0;
  virtual void PrefetchGroup() const = 0;

  // Whether this replica leads and has applied its entries of earlier terms. Every unapplied
  // command in its log is then one that it proposed in this term.
  virtual bool IsReadyLeader() const = 0;

  // Zero during an election. This server's own ID shortly before IsReadyLeader() becomes true.
  virtual ServerId GetLeaderId() const = 0;
  virtual Term GetTerm() const = 0;

  // See raft::Group::ScheduleFirstElection(). Lets many new tablets elect their leaders together.
  virtual void ScheduleFirstElection(Duration delay) = 0;

  // While true, new writes should be refused for a moment, so that a learner can catch up.
  virtual bool IsThrottled() const = 0;

  // False while too many voters wait for a copy, so that a new command could not commit.
  virtual bool HasAppendQuorum() const = 0;

  // Appends a command. It is applied with the returned index and timestamp, unless leadership is
  // lost first. Gives Unavailable, and appends nothing, unless IsReadyLeader().
  virtual absl::StatusOr<Proposal> ProposePrepared(PreparedCommand command) = 0;
  absl::StatusOr<Proposal> Propose(SharedBuffer payload) {
    return ProposePrepared(PrepareCommand(std::move(payload)));
  }

  // Confirms leadership with a quorum round that starts after this call. When `on_done` succeeds,
  // the state machine reflects every command that was committed before this call.
  virtual void ConfirmRead(IndexCallback on_done) = 0;

  // Like ConfirmRead(), but needs no witnesses. A replaced leader passes it if its majority
  // includes a superseded boot of a server, so it is for diagnostics only.
  virtual void ConfirmMajority(IndexCallback on_done) = 0;

  // Like ConfirmRead(). On success, also every command that will ever commit with a timestamp of at
  // most `timestamp` is at or below the reported index. The caller has checked `timestamp` with
  // HybridClock::ObserveClientTimestamp().
  virtual void FenceTimestamp(Timestamp timestamp, IndexCallback on_done) = 0;

  // The timestamp of the last applied entry, also if it came with a snapshot.
  virtual Timestamp GetAppliedTimestamp() const = 0;

  // Every command that will ever commit with a timestamp of at most this one has been applied here.
  // It follows from applied entries and completed fences, so it needs no leadership.
  virtual Timestamp GetCompleteTimestamp() const = 0;

  // The last entry that the state machine reflects, also if it came with a snapshot.
  virtual AppliedEntry GetAppliedEntry() const = 0;

  // Lets the followers apply what this leader has applied, without waiting for its next entry or
  // tick. Does nothing unless IsReadyLeader().
  virtual void BroadcastCommitIndex() = 0;

  // Works on followers too. The caller applies its own timeout.
  virtual void WaitUntilApplied(LogIndex index, IndexCallback on_done) = 0;

  // Takes a snapshot soon and records it in the log, which releases the previous snapshot's
  // extents. A state machine calls this to flush, and after a compaction.
  virtual void RequestCheckpoint() = 0;
  // Likewise. `on_done` follows the checkpoint's record, and never runs inside this call.
  virtual void RequestSnapshot(SnapshotCallback on_done) = 0;

  // For a forced recovery: applies every entry of the log, committed or not. Requires that the
  // group can never elect a leader again.
  virtual void ForceCommit(IndexCallback on_done) = 0;

  // The state machine's stored data is damaged. The replica gives up leadership, is never the
  // source of a copy, and is restored from another replica.
  virtual void ReportCorruption(const absl::Status& cause) = 0;
  // Whether it is corrupt because of a read, and not of a command that it does not know.
  virtual bool HasFailedRead() const = 0;

  // Returns this server, and then the other voters in election order. Gives Unavailable while a
  // membership change is in progress. Requires IsReadyLeader().
  virtual absl::StatusOr<std::vector<ServerId>> ListSettledVoters() const = 0;

  // See ReplaceReplicaRequest. Gives Unavailable unless IsReadyLeader(), and FailedPrecondition if
  // the replacement is stale or unsafe.
  virtual absl::Status ReplaceReplica(
      const proto::ReplaceReplicaRequest::Replacement& replacement) = 0;

  // Fills the fields that a heartbeat reports.
  virtual proto::ReplicaStatus GetStatus() const = 0;

  // A client's request to the leader is overdue. The leader's server becomes suspect unless it
  // answers a probe within its timeout.
  virtual void ProbeLeader() = 0;

  // A client's request needs the leader, so the replacement of a suspect one must not be postponed.
  virtual void RecordRequest() = 0;

  // Gives ResourceExhausted if full disks leave no quorum for a command that adds data. Other
  // commands are logged from the reserve.
  virtual absl::Status CheckDiskSpace() = 0;

  // NOT_LEADER, with this replica's location hint.
  virtual proto::TabletError MakeNotLeaderError() const = 0;
};

}  // namespace nyala::replication
