#include "replication/recovery/stale_extent_remover.h"

#include <utility>

#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

constexpr uint64_t kMissingFileId = 0;  // The extent store never uses it.
// A checkpoint that takes longer may follow the loss of the other replicas.
constexpr Duration kMaxEvidenceAge = 5s;

uint64_t CountStoredBytes(const std::vector<storage::ExtentRef>& extents) {
  uint64_t byte_count = 0;
  for (const storage::ExtentRef& extent : extents) {
    if (extent->location().file_id != kMissingFileId) byte_count += extent->location().size;
  }
  return byte_count;
}

}  // namespace

StaleExtentRemover::StaleExtentRemover(ReplicaSet& replicas, storage::ExtentStore& extent_store,
                                       CopyReceiver& copy_receiver)
    : replicas_(replicas),
      environment_(replicas.dependencies().environment),
      extent_store_(extent_store),
      copy_receiver_(copy_receiver),
      survey_(environment_, replicas.dependencies().server_state) {
  copy_receiver_.SetSpaceHandler(std::bind_front(&StaleExtentRemover::MakeSpaceForCopy, this));
}

void StaleExtentRemover::MakeSpaceForCopy(TabletId tablet_id, uint64_t copy_bytes) {
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  if (replica == nullptr) return;
  const uint64_t stored_bytes = CountStoredBytes(replica->recovery().extents);
  if (stored_bytes == 0 ||
      copy_bytes > environment_.space->status().available_bytes + stored_bytes) {
    return;
  }
  const raft::SnapshotPosition position = replica->group().GetAppliedPosition();
  proto::VotingState state;
  state.set_last_index(position.index);
  state.set_last_term(position.term.value());
  survey_.StartIfDue({{tablet_id, state}}, [this, tablet_id] { RequestCheckpoint(tablet_id); });
}

HostedReplica* StaleExtentRemover::FindWaitingReplica(TabletId tablet_id) const {
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  return replica != nullptr && !replica->group().is_leader() &&
                 copy_receiver_.IsWaitingForRetry(tablet_id)
             ? replica
             : nullptr;
}

// The state machine is restored from that checkpoint, so the replica applies nothing meanwhile.
void StaleExtentRemover::RequestCheckpoint(TabletId tablet_id) {
  HostedReplica* paused = FindWaitingReplica(tablet_id);
  if (paused == nullptr) return;
  paused->SetApplyPaused(true);
  const auto on_stored = [this, deadline = environment_.GetTime() +
                                           kMaxEvidenceAge](const proto::Checkpoint& checkpoint) {
    const TabletId tablet_id(checkpoint.tablet_id());
    if (HostedReplica* replica = replicas_.FindReplica(tablet_id)) replica->SetApplyPaused(false);
    HostedReplica* replica = FindWaitingReplica(tablet_id);
    if (replica != nullptr && environment_.GetTime() < deadline &&
        replica->group().self().added_index == checkpoint.added_index() &&
        replica->group().applied_index() == checkpoint.index()) {
      RemoveExtents(*replica, checkpoint);
    }
  };
  replicas_.checkpointer().RequestCheckpoint(
      tablet_id, [this, on_stored](const StoredCheckpoint* checkpoint) {
        // The checkpointer is in the middle of a round.
        if (checkpoint == nullptr) return;
        environment_.runtime.executor.Post(std::bind_front(on_stored, checkpoint->record));
      });
}

// The replica then is like one whose files are missing.
void StaleExtentRemover::RemoveExtents(HostedReplica& replica, proto::Checkpoint checkpoint) {
  Snapshot snapshot{.state = std::move(*checkpoint.mutable_state()),
                    .common_state = replicas_.dependencies().server_state.common_states().FindState(
                        checkpoint.common_state_id())};
  for (const proto::Checkpoint::Extent& extent : checkpoint.extents()) {
    storage::ExtentLocation location = FromProto(extent);
    location.file_id = kMissingFileId;
    snapshot.extents.push_back(extent_store_.ReferenceLostExtent(location));
  }
  const raft::Group& group = replica.group();
  if (!replicas_.ReplaceState(replica, group.GetAppliedPosition(), group.term(), snapshot).ok()) {
    return;
  }
  environment_.runtime.metrics.CountEvent("stale_replicas_emptied_total");
  replica.ReportCorruption(absl::DataLossError(
      "its files were removed to make space for that copy; other servers have a majority of intact "
      "replicas"));
  replicas_.checkpointer().StoreInitialCheckpoint(replica, std::move(snapshot));
}

}  // namespace nyala::replication
