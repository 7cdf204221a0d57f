#include "replication/copy/backlog_skipper.h"

#include <algorithm>
#include <utility>

#include "replication/log/server_state.h"
#include "replication/proto_conversion.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

constexpr Duration kCheckInterval = 1s;
// A skip costs a copy later, which the restart of the third server is not worth.
constexpr int kMinStallCheckCount = 4;

// With three voters, the leader and one peer are a majority. That peer may have led an earlier
// term.
LogIndex GetIntactIndex(const HostedReplica& leader,
                        const raft::Group::BlockingFollower& follower) {
  const raft::Configuration& configuration = leader.group().GetActiveConfiguration();
  const HostedReplica::IntactPeer& peer = leader.intact_peer();
  const bool is_majority = peer.id != follower.id && configuration.HasQuorum([&](size_t index) {
    const raft::ReplicaId& id = configuration.members[index].id;
    return id == peer.id || id == leader.group().self();
  });
  return std::max(follower.intact_index, is_majority ? peer.index : 0);
}

}  // namespace

BacklogSkipper::BacklogSkipper(ReplicaSet& replicas)
    : replicas_(replicas),
      dependencies_(replicas.dependencies()),
      timer_(dependencies_.environment.runtime.executor) {
  dependencies_.transport.SetControlHandler<proto::SkipBacklogRequest>(
      Channel::kSkipBacklog, std::bind_front(&BacklogSkipper::OnRequest, this));
}

void BacklogSkipper::OnFrameReceived(ServerId sender_id) {
  if (timer_.is_pending() || !dependencies_.transport.IsDiskFull(sender_id) ||
      !dependencies_.server_state.MaySkipBacklogs()) {
    return;
  }
  timer_.Start(dependencies_.environment.GetTime() + kCheckInterval, [this] { CheckLeaders(); });
}

void BacklogSkipper::CheckLeaders() {
  const absl::btree_map<TabletId, Stall> previous_stalls = std::exchange(stalls_, {});
  for (const auto& [tablet_id, replica] : replicas_.replicas()) {
    // The follower may be the only one that could restore a corrupt leader.
    if (!replica->group().is_leader() || replica->is_corrupt()) continue;
    // It creates its replicas of a split's children only by applying that split.
    if (!replica->GetStateMachine().AllowsMembershipChanges()) continue;
    const auto follower = replica->group().FindBlockingFollower();
    if (!follower) continue;
    Stall& stall = stalls_[tablet_id] = {follower->id.server_id, follower->match_index};
    if (const auto previous = previous_stalls.find(tablet_id);
        previous != previous_stalls.end() && previous->second.server_id == stall.server_id &&
        previous->second.match_index == stall.match_index) {
      stall.check_count = previous->second.check_count;
    }
    if (++stall.check_count >= kMinStallCheckCount) SendRequest(*replica, *follower);
  }
  if (stalls_.empty()) return;
  timer_.Start(dependencies_.environment.GetTime() + kCheckInterval, [this] { CheckLeaders(); });
}

void BacklogSkipper::SendRequest(const HostedReplica& leader,
                                 const raft::Group::BlockingFollower& follower) {
  const raft::Group& group = leader.group();
  proto::SkipBacklogRequest request;
  request.set_tablet_id(leader.GetTabletId().value());
  request.set_recipient_added_index(follower.id.added_index);
  request.set_term(group.term().value());
  *request.mutable_position() = ToProto(group.GetAppliedPosition());
  request.set_intact_index(GetIntactIndex(leader, follower));
  for (const raft::Member& member : group.applied_configuration().members) {
    *request.add_addresses() = dependencies_.server_state.EncodeAddress(member.id.server_id);
  }
  dependencies_.transport.SendControlMessage(follower.id.server_id, Channel::kSkipBacklog, request);
}

// The answer to the leader's next probe acknowledges the position.
void BacklogSkipper::OnRequest(ServerId sender_id, const proto::SkipBacklogRequest& request) {
  HostEnvironment& environment = dependencies_.environment;
  HostedReplica* replica = replicas_.FindReplica(TabletId(request.tablet_id()));
  absl::StatusOr<raft::SnapshotPosition> position = FromProto(request.position());
  if (replica == nullptr || !position.ok() || !dependencies_.liveness.is_serving() ||
      !dependencies_.server_state.MaySkipBacklogs() || !environment.space->is_full()) {
    return;
  }
  const raft::Group& group = replica->group();
  const bool is_from_leader = group.self().added_index == request.recipient_added_index() &&
                              group.term() == Term(request.term()) &&
                              group.leader_id() == sender_id;
  // A majority of others was intact with more than this log. None of those can have skipped since,
  // which would need this replica to be ahead of it. They also have the commands that are
  // discarded.
  const bool has_intact_majority = request.intact_index() > group.log().last_index();
  if (!is_from_leader || !has_intact_majority || position->index <= group.log().last_index() ||
      !position->configuration.Contains(group.self())) {
    return;
  }
  environment.runtime.metrics.CountEvent("backlogs_skipped_total");
  environment.runtime.logger.LogWarning(
      "Tablet %d skips to entry %d, since its majority needs this server, whose disk is full; it "
      "will be copied from a peer",
      request.tablet_id(), position->index);
  for (const proto::ServerAddress& address : request.addresses()) {
    dependencies_.transport.SetAddressIfUnknown(address);
  }
  environment.hybrid_clock.ObserveTimestamp(position->timestamp);
  raft::SnapshotPosition state_position = replica->outdated_state() != nullptr
                                              ? replica->outdated_state()->position
                                              : group.GetAppliedPosition();
  replica->GetGroupForInput().InstallSnapshot(*std::move(position), group.term());
  replica->MarkOutdated(std::move(state_position));
  replicas_.checkpointer().StoreSkip(*replica);
  environment.delegate->OnReplicaChanged(replica->GetTabletId());
}

}  // namespace nyala::replication
