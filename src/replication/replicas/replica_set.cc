#include "replication/replicas/replica_set.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "base/release.h"
#include "replication/quarantine.h"
#include "replication/replicas/absent_voter.h"

namespace nyala::replication {
namespace {

constexpr Duration kLeaderCheckInterval = 30s;
// The time by which a voter may follow the majority, in typical response times.
constexpr int kStragglerResponseTimeCount = 5;
constexpr Duration kMemoryCheckInterval = 5ms;
constexpr Duration kLocalCreationTimeout = 3s;
constexpr size_t kReplicasPerProgressReport = 16;

bool Involves(const raft::Group& group, ServerId server_id) {
  return server_id == group.self().server_id || server_id == group.leader_id() ||
         group.GetActiveConfiguration().FindMember(server_id) != nullptr;
}

bool NeedsReplica(const raft::Message& message) {
  return std::holds_alternative<raft::AppendRequest>(message) ||
         std::holds_alternative<raft::LeaderCheck>(message);
}

// Whether `message` would remove the replica of `group`, and comes from a group that a forced
// recovery has created since.
bool IsRemovalAfterRecovery(const raft::Group& group, const MessageHeader& header,
                            const raft::Message& message) {
  const LogIndex added_index = group.self().added_index;
  return ((std::holds_alternative<raft::CopyRequest>(message) &&
           added_index < header.recipient_added_index) ||
          (std::holds_alternative<raft::RemovalNotice>(message) &&
           added_index == header.recipient_added_index)) &&
         HasRecoveryGap(group.log().last_term().value(), header.term.value());
}

}  // namespace

ReplicaSet::ReplicaSet(const ReplicaDependencies& dependencies, Callbacks callbacks)
    : dependencies_(dependencies),
      environment_(dependencies.environment),
      callbacks_(std::move(callbacks)),
      outbox_(dependencies.server_state.server_id(), dependencies.log, dependencies.publisher,
              environment_.rounds, *this),
      checkpointer_(dependencies, *this),
      deadline_timer_(environment_.runtime.executor),
      straggler_timer_(environment_.runtime.executor),
      leader_check_timer_(environment_.runtime.executor) {}

void ReplicaSet::Start() {
  leader_check_timer_.Start(
      environment_.GetTime() + environment_.runtime.random.AddJitter(kLeaderCheckInterval), [this] {
        // DamageCleaner needs the tombstone in order to end the record of a damaged replica.
        tombstones_.RemoveExpiredTombstones(environment_.GetTime(), [this](TabletId tablet_id) {
          return dependencies_.server_state.damaged_replicas().contains(tablet_id);
        });
        CheckLeaders();
      });
}

void ReplicaSet::CheckLeaders() {
  for (const auto& [tablet_id, replica] : replicas_) {
    if (!replica->group().is_leader()) replica->GetGroupForInput().CheckLeader();
  }
  Start();
}

HostedReplica* ReplicaSet::FindReplica(TabletId tablet_id) const {
  const auto found = replica_index_.find(tablet_id);
  return found == replica_index_.end() ? nullptr : found->second;
}

absl::StatusOr<HostedReplica*> ReplicaSet::AddReplica(std::unique_ptr<HostedReplica> replica,
                                                      Snapshot snapshot) {
  NYALA_RETURN_IF_ERROR(replica->RestoreStateMachine(std::move(snapshot)));
  const TabletId tablet_id = replica->GetTabletId();
  HostedReplica* added = replica.get();
  NYALA_CHECK(replicas_.emplace(tablet_id, std::move(replica)).second, tablet_id.value());
  replica_index_.emplace(tablet_id, added);
  creation_deadlines_.erase(tablet_id);
  VotingStateMap& damaged = dependencies_.server_state.damaged_replicas();
  const auto found = damaged.find(tablet_id);
  if (found != damaged.end() && found->second.can_vote_while_absent()) {
    found->second.set_can_vote_while_absent(false);
    proto::HostRecord record;
    *record.add_damaged_replicas() = found->second;
    dependencies_.log.AppendServerRecord(record);
  }
  if (found != damaged.end() && found->second.added_index() == added->group().self().added_index) {
    const proto::VotingState& state = found->second;
    added->GetGroupForInput().RestoreVotingState({Term(state.term())}, Term(state.last_term()),
                                                 state.last_index());
  }
  if (dependencies_.liveness.is_serving()) {
    added->GetGroupForInput().OnServerUp(dependencies_.server_state.server_id());
  }
  environment_.delegate->OnReplicaChanged(tablet_id);
  return added;
}

absl::Status ReplicaSet::ReplaceState(HostedReplica& replica, raft::SnapshotPosition position,
                                      Term term, Snapshot snapshot) {
  checkpointer_.CancelCheckpoints(replica.GetTabletId());
  replica.GetGroupForInput().InstallSnapshot(std::move(position), term);
  if (absl::Status status = replica.RestoreStateMachine(std::move(snapshot)); !status.ok()) {
    // The previous state machine is gone. A restart recovers it from the previous checkpoint.
    environment_.runtime.process.Terminate(status);
    return status;
  }
  environment_.delegate->OnReplicaChanged(replica.GetTabletId());
  return absl::OkStatus();
}

void ReplicaSet::DeleteReplica(TabletId tablet_id, LogIndex added_index) {
  tombstones_.AddTombstone(tablet_id, added_index, environment_.GetTime());
  HostedReplica* replica = FindReplica(tablet_id);
  if (replica != nullptr && replica->group().self().added_index > added_index) return;
  creation_deadlines_.erase(tablet_id);
  StoreChildTombstone(tablet_id, replica);
  if (replica == nullptr) return;

  environment_.runtime.metrics.CountEvent("replicas_deleted_total");
  // The requests that Close() fails must not be directed back to this replica.
  replica_index_.erase(tablet_id);
  prefetched_replicas_.fill(nullptr);
  replica->Close();
  checkpointer_.CancelCheckpoints(tablet_id);
  checkpointer_.OnReplicaDeleted(replica->recovery().rewrite_bytes);
  dependencies_.log.AppendDeletion(tablet_id);
  // A crash before the sync brings the replica back, so its extents must outlive the sync.
  dependencies_.log.RunAfterSync([extents = std::move(replica->recovery().extents)] {});
  replicas_.extract(tablet_id);
  environment_.delegate->OnReplicaChanged(tablet_id);
}

void ReplicaSet::StoreChildTombstone(TabletId tablet_id, HostedReplica* replica) {
  ServerState& state = dependencies_.server_state;
  if (replica != nullptr) {
    const Timestamp timestamp = replica->GetStateMachine().GetCreationTimestamp();
    if (timestamp != 0) state.AddChildTombstone(tablet_id, timestamp);
  } else if (state.damaged_replicas().contains(tablet_id) &&
             state.GetFeatureLevel() >= kRelease06FeatureLevel) {
    // The lost checkpoint may have been that of a child.
    state.AddChildTombstone(tablet_id, environment_.hybrid_clock.GetLatestTimestamp());
  }
}

// A first replica that is missing is usually the child of a split, which this server creates
// without a copy once its replica of the parent has caught up. The leader repeats its request.
bool ReplicaSet::AwaitsLocalCreation(const MessageHeader& copy_request_header) {
  const TabletId tablet_id = copy_request_header.tablet_id;
  if (copy_request_header.recipient_added_index != 0 || replicas_.empty() ||
      replicas_.begin()->first > tablet_id ||
      dependencies_.server_state.damaged_replicas().contains(tablet_id)) {
    return false;
  }
  const MonotonicTime now = environment_.GetTime();
  return now <
         creation_deadlines_.try_emplace(tablet_id, now + kLocalCreationTimeout).first->second;
}

bool ReplicaSet::IsDeleted(TabletId tablet_id, LogIndex added_index) const {
  return tombstones_.Contains(tablet_id, added_index);
}

absl::btree_set<ServerId> ReplicaSet::ListVoters(bool includes_retired) const {
  absl::btree_set<ServerId> server_ids;
  for (const auto& [tablet_id, replica] : replicas_) {
    if (!includes_retired && replica->GetStateMachine().IsRetired()) continue;
    for (const raft::Member& member : replica->group().GetActiveConfiguration().members) {
      if (member.can_vote()) server_ids.insert(member.id.server_id);
    }
  }
  return server_ids;
}

void ReplicaSet::SendMessage(ServerId server_id, const MessageHeader& header,
                             const raft::Message& message) {
  dependencies_.transport.Send(server_id, header, message);
  ScheduleFlush();
}

bool ReplicaSet::ReceiveMessages(ServerId sender_id, SharedBuffer messages) {
  MessageReader reader(std::move(messages));
  // Messages are read ahead, so that the cache misses of their replicas overlap.
  struct PendingMessage {
    MessageHeader header;
    raft::Message message;
    const HostedReplica* replica = nullptr;  // Invalid once any message has been delivered.
  };
  std::array<PendingMessage, MessageReader::kValidMessageCount> buffer;
  for (bool has_more = true; has_more;) {
    size_t count = 0;
    while (count < buffer.size() &&
           (has_more = reader.ReadNext(buffer[count].header, buffer[count].message))) {
      replica_index_.prefetch(buffer[count++].header.tablet_id);
    }
    const std::span<PendingMessage> batch = std::span(buffer).first(count);
    for (PendingMessage& pending : batch) {
      pending.replica = FindReplica(pending.header.tablet_id);
      if (pending.replica != nullptr) pending.replica->PrefetchState();
    }
    for (const PendingMessage& pending : batch) {
      if (pending.replica != nullptr) pending.replica->PrefetchGroup();
    }
    for (const PendingMessage& pending : batch) {
      ReceiveMessage(sender_id, pending.header, pending.message);
    }
  }
  return reader.ok();
}

void ReplicaSet::ReceiveMessage(ServerId sender_id, const MessageHeader& header,
                                const raft::Message& message) {
  if (HostObserver* observer = environment_.options.observer) {
    observer->OnMessageReceived(sender_id, header, message);
  }
  const raft::ReplicaId sender{sender_id, header.sender_added_index};
  HostedReplica* replica = FindReplica(header.tablet_id);
  if (replica != nullptr && IsRemovalAfterRecovery(replica->group(), header, message)) {
    return callbacks_.on_replica_superseded(*replica);
  }
  if (const auto* order = std::get_if<raft::CopyRequest>(&message)) {
    // An order names a committed replica, so an earlier one on this server has been removed. Other
    // messages prove nothing: a deposed leader may address a replica that never commits.
    if (replica != nullptr && replica->group().self().added_index < header.recipient_added_index) {
      DeleteReplica(header.tablet_id, replica->group().self().added_index);
    }
    if (replica == nullptr && AwaitsLocalCreation(header)) return;
    callbacks_.on_copy_request(sender, header, *order);
  } else if (replica != nullptr &&
             replica->group().self().added_index == header.recipient_added_index) {
    replica->ReceiveMessage(sender, header.term, message);
  } else if (NeedsReplica(message)) {
    SendMessage(sender_id,
                {header.tablet_id, header.recipient_added_index, sender.added_index, header.term},
                raft::MissingReplicaNotice{dependencies_.server_state.boot_id()});
  } else {
    AnswerForAbsentReplica(*this, sender_id, header, message);
  }
}

void ReplicaSet::OnServerUp(ServerId server_id) {
  for (const auto& [tablet_id, replica] : replicas_) {
    if (Involves(replica->group(), server_id)) replica->GetGroupForInput().OnServerUp(server_id);
  }
  ScheduleFlush();
}

void ReplicaSet::OnServerDown(ServerId server_id) {
  for (const auto& [tablet_id, replica] : replicas_) {
    if (Involves(replica->group(), server_id)) replica->GetGroupForInput().OnServerDown(server_id);
  }
}

void ReplicaSet::OnServerSuspected(ServerId server_id) {
  stragglers_.MarkOverdue(server_id, environment_.GetTime());
  if (environment_.rounds.interval() > 0s) {
    // The open waits would last for another round.
    environment_.rounds.set_urgent_work(true);
    for (const TabletId tablet_id : stragglers_.ListWaitingTablets()) {
      if (HostedReplica* replica = FindReplica(tablet_id)) replica->GetGroupForInput();
    }
  }
  failover_scheduler_.OnServerSuspected(server_id);
}

void ReplicaSet::AvoidLeaderships() {
  is_stopping_ = true;
  SetDegradationReason(degradation_reason_);
}

void ReplicaSet::SetDegradationReason(proto::Degradation::Reason reason) {
  degradation_reason_ = reason;
  for (const auto& [tablet_id, replica] : replicas_) {
    replica->UpdateLeadershipAvoidance();
  }
}

void ReplicaSet::SetCutOffFromWitnesses(bool is_cut_off) {
  is_cut_off_ = is_cut_off;
  for (const auto& [tablet_id, replica] : replicas_) replica->AnnounceLeadershipAvoidance();
}

void ReplicaSet::ScheduleProcessing(HostedReplica& replica) {
  scheduled_tablet_ids_.push_back(replica.GetTabletId());
  ScheduleFlush();
}

void ReplicaSet::DeferApply(TabletId tablet_id) {
  environment_.has_deferred_applies = true;
  if (deferred_tablet_ids_.insert(tablet_id).second) {
    environment_.runtime.metrics.CountEvent("applies_deferred_total");
  }
  if (!apply_timer_.is_pending()) ScheduleMemoryCheck();
}

void ReplicaSet::ScheduleMemoryCheck() {
  apply_timer_.Start(environment_.GetTime() + kMemoryCheckInterval, [this] {
    if (environment_.delegate->IsOverMemoryLimit()) return ScheduleMemoryCheck();
    environment_.has_deferred_applies = false;
    for (const TabletId tablet_id : std::exchange(deferred_tablet_ids_, {})) {
      if (HostedReplica* replica = FindReplica(tablet_id)) replica->GetGroupForInput();
    }
    Flush();
  });
}

void ReplicaSet::PostFlush() {
  is_flush_scheduled_ = true;
  environment_.runtime.executor.RunAfterIo([this] {
    is_flush_scheduled_ = false;
    Flush();
  });
}

void ReplicaSet::Flush() {
  // Work that this flush causes is part of it.
  const bool was_flush_scheduled = std::exchange(is_flush_scheduled_, true);
  do {
    ApplyCommandsInParallel();
    // Processing a replica may schedule more.
    // NOLINTNEXTLINE(modernize-loop-convert)
    for (size_t position = 0; position < scheduled_tablet_ids_.size(); ++position) {
      if (position % kReplicasPerProgressReport == 0) {
        environment_.runtime.executor.ReportProgress();
      }
      PrefetchScheduledReplicas(position);
      if (HostedReplica* replica = FindReplica(scheduled_tablet_ids_[position])) {
        ProcessReplica(*replica);
      }
    }
    scheduled_tablet_ids_.clear();
    prefetch_position_ = 0;
    dependencies_.log.RunDueTasks();
    outbox_.ReleaseDueMessages();
  } while (!scheduled_tablet_ids_.empty());
  dependencies_.transport.SyncAndFlush();
  environment_.rounds.set_urgent_work(false);
  ScheduleDeadlineTimer();
  UpdateStragglerTimer();
  is_flush_scheduled_ = was_flush_scheduled;
  failover_scheduler_.CheckCompletion();
}

// Processing a replica follows a chain of pointers, each of which misses the cache on a server with
// thousands of replicas. The replicas after `position` form a pipeline, in which each advances by
// one pointer per processed replica. See journal/decisions/loop-cpu-per-row.md.
void ReplicaSet::PrefetchScheduledReplicas(size_t position) {
  if (scheduled_tablet_ids_.size() < 2) return;
  for (; prefetch_position_ <= position + prefetched_replicas_.size() + 1; ++prefetch_position_) {
    const HostedReplica* replica = prefetch_position_ < scheduled_tablet_ids_.size()
                                       ? FindReplica(scheduled_tablet_ids_[prefetch_position_])
                                       : nullptr;
    if (replica != nullptr) replica->PrefetchState();
    for (int depth = 0; depth < HostedReplica::kPrefetchDepthCount; ++depth) {
      std::swap(replica, prefetched_replicas_[depth]);
      if (replica != nullptr) replica->PrefetchForProcessing(depth);
    }
  }
}

void ReplicaSet::ApplyCommandsInParallel() {
  const HostOptions& options = environment_.options;
  if (options.max_parallel_thread_count < 2 || scheduled_tablet_ids_.size() < 2 ||
      !environment_.runtime.executor.IsSaturated()) {
    return;
  }
  std::vector<HostedReplica*> replicas;
  uint64_t total_bytes = 0;
  for (const TabletId tablet_id : scheduled_tablet_ids_) {
    HostedReplica* replica = FindReplica(tablet_id);
    const uint64_t byte_count = replica != nullptr ? replica->EstimateStagingBytes() : 0;
    // Staging cannot stop at the memory limit, so a backlog is left to Process().
    if (byte_count == 0 ||
        (!replica->IsReadyLeader() && total_bytes + byte_count > 2 * options.peer_window_bytes)) {
      continue;
    }
    replicas.push_back(replica);
    total_bytes += byte_count;
  }
  const uint32_t thread_count = options.GetParallelThreadCount(total_bytes);
  if (thread_count < 2 || replicas.size() < 2) return;

  // A tablet is listed twice if its replica was deleted and created again.
  std::ranges::sort(replicas, {}, &HostedReplica::GetTabletId);
  replicas.erase(std::unique(replicas.begin(), replicas.end()), replicas.end());
  environment_.runtime.metrics.CountEvent("parallel_applies_total");
  std::vector<HostedReplica::StagedCommands> commands(replicas.size());
  environment_.runtime.executor.RunInParallel(replicas.size(), thread_count, [&](size_t index) {
    commands[index] = replicas[index]->StageCommands();
  });
  for (size_t index = 0; index < replicas.size(); ++index) {
    replicas[index]->FinishStagedCommands(commands[index]);
  }
}

void ReplicaSet::ProcessReplica(HostedReplica& replica) {
  replica.Process();
  const raft::Group& group = replica.group();
  if (group.is_removed()) {
    DeleteReplica(replica.GetTabletId(), group.self().added_index);
  } else if (group.deadline() < replica.queued_deadline()) {
    replica.queued_deadline() = group.deadline();
    deadlines_.emplace(group.deadline(), replica.GetTabletId());
  }
}

void ReplicaSet::ScheduleDeadlineTimer() {
  if (deadlines_.empty()) return;
  const MonotonicTime deadline = deadlines_.top().first;
  if (deadline_timer_.is_pending() && deadline_timer_.deadline() <= deadline) return;
  // Replies that have already arrived come before the timeouts that they would cancel.
  deadline_timer_.Start(deadline, [this] {
    environment_.runtime.executor.RunAfterIo([this] { OnDeadlineTimer(); });
  });
}

void ReplicaSet::UpdateStragglerTimer() {
  stragglers_.SetTimeout(
      kStragglerResponseTimeCount * dependencies_.liveness.typical_response_time(),
      environment_.rounds.interval());
  const std::optional<MonotonicTime> deadline = stragglers_.GetDeadline();
  if (!deadline) return straggler_timer_.Cancel();
  if (straggler_timer_.is_pending()) return;
  straggler_timer_.Start(*deadline, [this] {
    environment_.runtime.executor.RunAfterIo([this] { ExpireStragglerWaits(); });
  });
}

void ReplicaSet::ExpireStragglerWaits() {
  const MonotonicTime now = environment_.GetTime();
  while (const auto wait = stragglers_.TakeExpiredWait(now)) {
    if (HostedReplica* replica = FindReplica(wait->tablet_id)) {
      replica->GetGroupForInput().OnStragglerWaitExpired(wait->wait_id);
    }
  }
  UpdateStragglerTimer();
}

void ReplicaSet::OnDeadlineTimer() {
  const MonotonicTime now = environment_.GetTime();
  for (; !deadlines_.empty() && deadlines_.top().first <= now; deadlines_.pop()) {
    HostedReplica* replica = FindReplica(deadlines_.top().second);
    if (replica == nullptr || replica->queued_deadline() != deadlines_.top().first) continue;
    replica->queued_deadline() = raft::kNoDeadline;
    raft::Group& group = replica->GetGroupForInput();
    if (group.deadline() <= now) group.OnDeadline();
  }
  Flush();
}

}  // namespace nyala::replication
