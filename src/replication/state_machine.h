// What a role (tablet server or master) implements in order to be replicated. Every method is
// called on the loop, except StageCommand().
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/ids.h"
#include "base/shared_buffer.h"
#include "proto/common.pb.h"
#include "replication/common_state.h"
#include "runtime/executor.h"
#include "storage/extent_store.h"

namespace nyala::proto {
class RecoverReplicasRequest;
}  // namespace nyala::proto

namespace nyala::replication {

class Replica;

// A state machine's whole state. A copy moves the extents to other files, so `state` refers to them
// only by their index in `extents`.
struct Snapshot {
  std::string state;
  std::vector<storage::ExtentRef> extents;
  CommonStateRef common_state = nullptr;
};

struct CommittedCommand {
  LogIndex index = 0;
  Term term;
  Timestamp timestamp = 0;  // Rises strictly in log order.
  SharedBuffer payload;     // Often a slice of a large frame: copy what is kept.
};

// The host destroys a state machine when its replica is deleted, and replaces it when a copy is
// installed; neither happens inside a call from the state machine. Callbacks that it passed to its
// Replica are then called with an error first.
class StateMachine {
 public:
  using SnapshotCallback = absl::AnyInvocable<void(Snapshot)>;
  using ReconstructionTask = absl::AnyInvocable<absl::StatusOr<Snapshot>()>;

  virtual ~StateMachine() = default;

  // Whether this program knows the command's kind and format. If not, the replica applies nothing
  // more, and is restored from a peer as if it were corrupt.
  virtual bool IsKnownCommand(std::string_view /*payload*/) const { return true; }

  // Applies the next command, deterministically and without blocking. After a restart, the commands
  // since the last snapshot are applied again.
  virtual void Apply(const CommittedCommand& command) = 0;

  // Starts to load what Apply() will access into the processor's cache. The host calls it with each
  // `depth` below kPrefetchDepthCount in turn, and a call dereferences only what the previous one
  // loaded. Before the first, that is kPrefetchedBytes of this object. `payload` is that of the
  // next command, or empty if it is compressed.
  static constexpr int kPrefetchDepthCount = 3;
  static constexpr size_t kPrefetchedBytes = 256;
  virtual void PrefetchForApply(int /*depth*/, std::string_view /*payload*/) const {}

  // An alternative to Apply() in two steps. This one runs in Executor::RunInParallel(), so it
  // changes only this state machine. The host runs the returned task on the loop, in log order,
  // before anything else can observe the state machine; the task observes no other one. Returns
  // null to leave the command, and the later ones, to Apply(). The payload is valid only during the
  // call.
  virtual Task StageCommand(const CommittedCommand& /*command*/) { return nullptr; }

  // Replica::IsReadyLeader() or Replica::GetLeaderId() has changed. Once IsReadyLeader() is false,
  // the outcome of the proposals that have not been applied is unknown. The host reports every loss
  // of leadership, before it applies another leader's command.
  virtual void OnLeadershipChanged() = 0;

  // Captures the effect of exactly the commands applied before this call, and calls `on_done`
  // (possibly inside this call) once the extents are durable. At most one runs at a time. The host
  // requests many snapshots in one loop iteration, so that they can share a file.
  virtual void CreateSnapshot(SnapshotCallback on_done) = 0;

  // `snapshots` are the last one of this state machine, and then those of other replicas at the
  // same or earlier indexes. All may have damaged extents. The task blocks, and returns an intact
  // equivalent of the first, or DataLoss.
  virtual ReconstructionTask PrepareReconstruction(const std::vector<Snapshot>& /*snapshots*/) {
    return [] { return absl::DataLossError("the state machine cannot join snapshots"); };
  }

  // After Replica::ReportCorruption(), all extents have passed their checksums.
  virtual void OnCorruptionCleared() {}

  // The timestamp of the split that created the tablet, or zero.
  virtual Timestamp GetCreationTimestamp() const { return 0; }

  // Whether other tablets have replaced this one, whose problems then concern no operator.
  virtual bool IsRetired() const { return false; }

  // Asked on a ready leader.
  virtual bool AllowsMembershipChanges() const { return true; }

  // For ReplicaStatus.data_bytes.
  virtual uint64_t GetDataBytes() const { return 0; }
};

class HostDelegate {
 public:
  virtual ~HostDelegate() = default;

  // Restores a state machine without reading extents. `replica` outlives it, and must not be called
  // before this method returns.
  virtual absl::StatusOr<std::unique_ptr<StateMachine>> CreateStateMachine(Replica& replica,
                                                                           Snapshot snapshot) = 0;

  // The replica was created or deleted, or its leadership or committed configuration changed.
  virtual void OnReplicaChanged(TabletId tablet_id) = 0;

  // See Host::GetMasterEpoch().
  virtual void OnMasterEpochRaised() {}
  virtual proto::MasterList GetMasterList() const { return {}; }

  // Returns the common state with which a forced recovery founds the group of a replica that has
  // `state`. The replica may have missed changes that took effect.
  virtual absl::StatusOr<CommonStateRef> UpdateRecoveredState(
      CommonStateRef state, const proto::RecoverReplicasRequest& /*request*/) {
    return state;
  }

  // Called for the snapshot with which a forced recovery founds a group.
  virtual void MarkSnapshotRecovered(Snapshot& /*snapshot*/) {}

  // State that all of the server's state machines share, such as writers' watermarks. The host
  // stores or ships the result of a call made after CreateSnapshot() along with every snapshot, and
  // merges it before that snapshot is restored. Merging must be idempotent and commutative.
  virtual std::string EncodeSharedState() { return {}; }
  virtual absl::Status MergeSharedState(std::string_view /*state*/) { return absl::OkStatus(); }
  // Damage has destroyed a shared state that covered commands up to `timestamp`.
  virtual void OnSharedStateLost(Timestamp /*timestamp*/) {}

  // While true, the host slows down the leaders that replicate to this server.
  virtual bool IsOverMemoryLimit() const { return false; }
  // While true, even a new leader defers its compressed backlog. Implies IsOverMemoryLimit().
  virtual bool IsOverHardMemoryLimit() const { return false; }

  // About the size of the extents that snapshots of all state machines would add.
  virtual uint64_t GetUnflushedBytes() const { return 0; }
  // While true, the server counts as degraded: its memory for writes may never be freed.
  virtual bool IsFlushHung() const { return false; }
};

}  // namespace nyala::replication
