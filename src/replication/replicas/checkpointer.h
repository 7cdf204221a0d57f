// Records snapshots of replicas in the shared log, and releases the log files that no replica
// needs.
#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "proto/replica_storage.pb.h"
#include "replication/replicas/hosted_replica.h"

namespace nyala::replication {

struct StoredCheckpoint {
  proto::Checkpoint record;
  std::vector<storage::ExtentRef> extents;
};

class Checkpointer {
 public:
  // Gets null if the replica was deleted or replaced first.
  using Callback = absl::AnyInvocable<void(const StoredCheckpoint*)>;

  Checkpointer(const ReplicaDependencies& dependencies, ReplicaSet& replicas)
      : environment_(dependencies.environment),
        log_(dependencies.log),
        server_state_(dependencies.server_state),
        witness_service_(dependencies.witness_service),
        replicas_(replicas) {}

  // Takes a snapshot after this call. `on_done` may be null, and never runs inside this call.
  void RequestCheckpoint(TabletId tablet_id, Callback on_done = nullptr);

  // The replica's state machine is about to be destroyed.
  void CancelCheckpoints(TabletId tablet_id);

  // Brings the next release forward. The log's limit follows the size of the checkpoints, and an
  // idle server would otherwise keep what the old limit allowed.
  void OnReplicaDeleted(uint64_t rewrite_bytes);

  // Records `snapshot` as the replica's state at its applied index, for a new or copied replica.
  void StoreInitialCheckpoint(HostedReplica& replica, Snapshot snapshot);

  // Counts an entry that the replica of `recovery` has stored or replayed.
  void AddReplayBytes(RecoveryState& recovery, uint64_t byte_count) {
    recovery.replay_bytes += byte_count;
    unchecked_replay_bytes_ += byte_count;
  }

  void OnLogSynced();

  // Releases every record that was appended so far, so that no start has to replay it.
  void ReleaseDamagedLog();

  // Works towards the release of the records before `offset`, and is repeated until then. Unless
  // `drops_entries`, the entries that a member lacks delay it.
  void ForceRelease(wal::LogOffset offset, bool drops_entries);

  // Applies lowered log limits without waiting for the log to grow.
  void RequestPlan();

  // The size of the records that the last plan would write again to release the whole log.
  uint64_t rewrite_bytes() const { return rewrite_bytes_; }

 private:
  struct RunningSnapshot {
    uint64_t id = 0;
    raft::SnapshotPosition position;
    wal::LogOffset start_offset = 0;
    uint64_t rewritten_bytes = 0;
    uint64_t covered_replay_bytes = 0;
    std::vector<Callback> callbacks;
  };

  struct FinishedSnapshot {
    TabletId tablet_id;
    uint64_t id = 0;
    Snapshot snapshot;
  };

  void ScheduleRound();
  void RunRound();
  void StartRequestedSnapshots();
  void StoreFinishedSnapshots();
  RunningSnapshot CapturePosition(HostedReplica& replica);
  void StoreCheckpoint(HostedReplica& replica, RunningSnapshot running, Snapshot snapshot);
  bool IsReplayCheckDue() const;
  void LimitReplayBytes();
  bool IsPlanDue() const;
  bool NeedsFullRelease() const;
  void PlanRelease();
  void ReleaseLog();

  HostEnvironment& environment_;
  SharedLog& log_;
  ServerState& server_state_;
  WitnessService& witness_service_;
  ReplicaSet& replicas_;
  absl::btree_map<TabletId, std::vector<Callback>> requested_;
  absl::btree_map<TabletId, RunningSnapshot> running_;
  std::vector<FinishedSnapshot> finished_;
  uint64_t last_snapshot_id_ = 0;
  bool is_round_scheduled_ = false;
  wal::LogOffset planned_offset_ = 0;  // The end of the log at the last PlanRelease().
  wal::LogOffset release_target_ = 0;  // Replicas are moving their records past this offset.
  wal::LogOffset released_offset_ = 0;
  wal::LogOffset damage_end_offset_ = 0;
  wal::LogOffset forced_offset_ = 0;
  uint64_t rewrite_bytes_ = 0;
  uint64_t unchecked_replay_bytes_ = 0;  // Added since the last LimitReplayBytes().
};

}  // namespace nyala::replication
