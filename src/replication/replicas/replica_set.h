// The replicas of a server: their creation and deletion, message routing, deadlines, and the flush
// that batches all of their work into one sync and one frame per peer.
#pragma once

#include <array>
#include <memory>
#include <queue>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "proto/health.pb.h"
#include "raft/straggler_tracker.h"
#include "replication/replicas/checkpointer.h"
#include "replication/replicas/failover_scheduler.h"
#include "replication/replicas/hosted_replica.h"
#include "replication/replicas/outbox.h"
#include "replication/replicas/replica_tombstones.h"
#include "replication/transport/message_coding.h"

namespace nyala::replication {

class ReplicaSet {
 public:
  using ReplicaMap = absl::btree_map<TabletId, std::unique_ptr<HostedReplica>>;

  // The work that replicas leave to copies and catch-up.
  struct Callbacks {
    absl::AnyInvocable<void(const raft::ReplicaId& leader, const MessageHeader&,
                            const raft::CopyRequest&)>
        on_copy_request;
    absl::AnyInvocable<void(const HostedReplica&)> on_replica_corrupt;
    // A forced recovery has excluded the replica, which may have the only copy of some rows. The
    // callee deletes it later.
    absl::AnyInvocable<void(const HostedReplica&)> on_replica_superseded;
    // See raft::Environment::DeferSending().
    absl::AnyInvocable<void(ServerId, TabletId)> on_sending_deferred;
  };

  ReplicaSet(const ReplicaDependencies& dependencies, Callbacks callbacks);

  void Start();

  const ReplicaDependencies& dependencies() const { return dependencies_; }
  Callbacks& callbacks() { return callbacks_; }
  Checkpointer& checkpointer() { return checkpointer_; }
  Outbox& outbox() { return outbox_; }
  const FailoverScheduler& failover_scheduler() const { return failover_scheduler_; }
  raft::StragglerTracker& stragglers() { return stragglers_; }
  // The commands that all replicas have received during their current apply pauses.
  uint64_t& paused_command_bytes() { return paused_command_bytes_; }

  HostedReplica* FindReplica(TabletId tablet_id) const;
  const ReplicaMap& replicas() const { return replicas_; }

  // The servers that vote in the latest configuration of any replica. Replicas for which
  // StateMachine::IsRetired() holds count only with `includes_retired`.
  absl::btree_set<ServerId> ListVoters(bool includes_retired) const;

  // Requires that the tablet has no replica here. The caller stores its checkpoint.
  absl::StatusOr<HostedReplica*> AddReplica(std::unique_ptr<HostedReplica> replica,
                                            Snapshot snapshot);

  // Replaces the replica's state, keeping its identity and votes. See
  // raft::Group::InstallSnapshot(). The caller stores its checkpoint.
  absl::Status ReplaceState(HostedReplica& replica, raft::SnapshotPosition position, Term term,
                            Snapshot snapshot);

  // Deletes the tablet's replica if it was added at or before `added_index`, and refuses to create
  // such a replica for the rest of this boot.
  void DeleteReplica(TabletId tablet_id, LogIndex added_index);
  bool IsDeleted(TabletId tablet_id, LogIndex added_index) const;

  // Sends the message to another server with the next flush.
  void SendMessage(ServerId server_id, const MessageHeader& header, const raft::Message& message);

  // Returns false if the frame is malformed.
  bool ReceiveMessages(ServerId sender_id, SharedBuffer messages);
  void ReceiveMessage(ServerId sender_id, const MessageHeader& header,
                      const raft::Message& message);

  // See raft::Group. Only the groups that involve the server do anything.
  void OnServerUp(ServerId server_id);
  void OnServerDown(ServerId server_id);
  void OnServerSuspected(ServerId server_id);

  // The server is stopping. Also covers the replicas that are added later.
  void AvoidLeaderships();
  // Likewise, for as long as the server is degraded, or reaches no quorum of its witnesses.
  void SetDegradationReason(proto::Degradation::Reason reason);
  proto::Degradation::Reason degradation_reason() const { return degradation_reason_; }
  void SetCutOffFromWitnesses(bool is_cut_off);
  bool AvoidsLeaderships() const {
    return is_stopping_ || degradation_reason_ != proto::Degradation::NONE || is_cut_off_;
  }

  void ScheduleProcessing(HostedReplica& replica);

  // Processes the replica again once HostDelegate::IsOverMemoryLimit() is false.
  void DeferApply(TabletId tablet_id);

  void ScheduleFlush() {
    if (!is_flush_scheduled_) PostFlush();
  }
  void Flush();

 private:
  using Deadline = std::pair<MonotonicTime, TabletId>;

  void StoreChildTombstone(TabletId tablet_id, HostedReplica* replica);
  bool AwaitsLocalCreation(const MessageHeader& copy_request_header);
  void PostFlush();
  void ScheduleMemoryCheck();
  void PrefetchScheduledReplicas(size_t position);
  void ApplyCommandsInParallel();
  void ProcessReplica(HostedReplica& replica);
  void ScheduleDeadlineTimer();
  void OnDeadlineTimer();
  void UpdateStragglerTimer();
  void ExpireStragglerWaits();
  void CheckLeaders();

  const ReplicaDependencies dependencies_;
  HostEnvironment& environment_;
  Callbacks callbacks_;
  Outbox outbox_;
  Checkpointer checkpointer_;
  ReplicaMap replicas_;
  absl::flat_hash_map<TabletId, HostedReplica*> replica_index_;  // For lookups only.
  ReplicaTombstones tombstones_;
  absl::flat_hash_map<TabletId, MonotonicTime> creation_deadlines_;  // See AwaitsLocalCreation().
  std::vector<TabletId> scheduled_tablet_ids_;
  // Element `depth` is the next replica for PrefetchForProcessing(depth), or null.
  std::array<const HostedReplica*, HostedReplica::kPrefetchDepthCount> prefetched_replicas_{};
  size_t prefetch_position_ = 0;  // The next one in `scheduled_tablet_ids_`.
  absl::btree_set<TabletId> deferred_tablet_ids_;
  // May hold outdated entries, which HostedReplica::queued_deadline() tells apart.
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
  raft::StragglerTracker stragglers_;
  Timer deadline_timer_;
  Timer straggler_timer_;
  Timer leader_check_timer_;
  Timer apply_timer_{environment_.runtime.executor};
  uint64_t paused_command_bytes_ = 0;
  bool is_flush_scheduled_ = false;
  bool is_stopping_ = false;
  FailoverScheduler failover_scheduler_{environment_, *this};
  proto::Degradation::Reason degradation_reason_ = proto::Degradation::NONE;
  bool is_cut_off_ = false;
};

}  // namespace nyala::replication
