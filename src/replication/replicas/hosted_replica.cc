#include "replication/replicas/hosted_replica.h"

#include <algorithm>
#include <span>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/release.h"
#include "replication/command_compression.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

// The cache misses of applying an entry take about as long as this many bytes of its payload.
constexpr uint64_t kOverheadBytesPerEntry = 1 * kKiB;
// In units of `peer_window_bytes`, which is at most 1/64 of the memory limit.
constexpr uint64_t kMaxPausedWindowCount = 8;

absl::Status MakeNotLeaderStatus() { return absl::UnavailableError("not the tablet's leader"); }

void PrefetchPayload(const raft::Entry& entry) {
  storage::PrefetchBytes<2 * kKiB>(entry.payload.data(), entry.payload.size());
}

uint64_t CountCommandBytes(const raft::AppendRequest& request) {
  uint64_t byte_count = 0;
  for (const raft::Entry& entry : request.entries) {
    if (entry.type == raft::EntryType::kCommand) byte_count += entry.payload.size();
  }
  return byte_count;
}

bool IsCausedByRequest(const raft::Message& message) {
  const auto* request = std::get_if<raft::AppendRequest>(&message);
  return (request != nullptr && !request->entries.empty()) ||
         std::holds_alternative<raft::ConfirmRequest>(message);
}

// The leader sends the entries of a dropped message again after its next probe.
bool CanLogMessage(const ReplicaDependencies& dependencies, const raft::Message& message) {
  const auto* request = std::get_if<raft::AppendRequest>(&message);
  if (request == nullptr) return true;
  const uint64_t byte_count = CountCommandBytes(*request);
  const wal::WriteAheadLog& log = dependencies.log.file_log();
  const uint64_t unsynced_bytes = log.GetAppendedOffset() - log.GetSyncedOffset();
  return byte_count == 0 ||
         dependencies.environment.space->CanLogCommands(byte_count + unsynced_bytes);
}

}  // namespace

HostedReplica::HostedReplica(ReplicaSet& replicas, TabletId tablet_id, LogIndex added_index,
                             raft::HardState hard_state, raft::SnapshotPosition position,
                             std::vector<raft::Entry> entries, LogIndex commit_index)
    : replicas_(replicas),
      dependencies_(replicas.dependencies()),
      environment_(dependencies_.environment),
      tablet_id_(tablet_id),
      group_(*this, {dependencies_.server_state.server_id(), added_index}, hard_state,
             std::move(position), std::move(entries), commit_index) {}

absl::Status HostedReplica::RestoreStateMachine(Snapshot snapshot) {
  if (state_machine_ != nullptr) {
    ReportLeadership();
    FailWaiters();
    state_machine_.reset();
  }
  integrity_ = Integrity::kIntact;
  environment_.hybrid_clock.RecordDurableTimestamp(group_.applied_timestamp());
  UpdateLeadershipAvoidance();
  NYALA_ASSIGN_OR_RETURN(state_machine_,
                         environment_.delegate->CreateStateMachine(*this, std::move(snapshot)));
  SetPeers(ListPeers());
  return absl::OkStatus();
}

void HostedReplica::Close() {
  EndApplyPause();
  if (std::exchange(reported_ready_term_, Term())) state_machine_->OnLeadershipChanged();
  FailWaiters();
  SetPeers({});
}

raft::Group& HostedReplica::GetGroupForInput() {
  if (!std::exchange(is_scheduled_, true)) replicas_.ScheduleProcessing(*this);
  return group_;
}

void HostedReplica::ReceiveMessage(const raft::ReplicaId& sender, Term term,
                                   const raft::Message& message) {
  if (environment_.space->is_full() && !CanLogMessage(dependencies_, message)) {
    return CountEvent("appends_dropped_for_disk_space_total");
  }
  if (is_apply_paused_ && !AdmitDuringApplyPause(sender, term, message)) {
    return CountEvent("appends_dropped_for_restoration_total");
  }
  if (group_.is_leader() && term == group_.term() && sender != group_.self() &&
      (std::holds_alternative<raft::AppendRequest>(message) ||
       std::holds_alternative<raft::ConfirmRequest>(message))) {
    // Only rolled-back disks can elect both. Their logs may differ in entries that look equal.
    ReportCorruption(absl::FailedPreconditionError(absl::StrFormat(
        "server %016x also leads in term %d", sender.server_id.value(), term.value())));
  }
  const auto* vote_request = std::get_if<raft::VoteRequest>(&message);
  if ((vote_request != nullptr && vote_request->is_pre_vote) ||
      std::holds_alternative<raft::ElectionPrompt>(message)) {
    dependencies_.liveness.OnServerReportedDown(group_.leader_id());
    RecordRequest();
  } else if (IsCausedByRequest(message)) {
    last_request_time_ = dependencies_.transport.last_received_time();
  }
  // Confirming the known leader changes nothing in the group, so it leaves nothing to process.
  const bool is_plain_confirmation = std::holds_alternative<raft::ConfirmRequest>(message) &&
                                     term == group_.term() &&
                                     sender.server_id == group_.leader_id();
  (is_plain_confirmation ? group_ : GetGroupForInput()).Receive(sender, term, message);
}

// A probe beyond the log is dropped too, since its rejection would make the leader send the dropped
// entries again at once. The first message of a new leader is always admitted.
bool HostedReplica::AdmitDuringApplyPause(const raft::ReplicaId& sender, Term term,
                                          const raft::Message& message) {
  const auto* request = std::get_if<raft::AppendRequest>(&message);
  if (request == nullptr) return true;
  const uint64_t byte_count = CountCommandBytes(*request);
  const uint64_t max_bytes = kMaxPausedWindowCount * environment_.options.peer_window_bytes;
  if (replicas_.paused_command_bytes() >= max_bytes && term == group_.term() &&
      sender.server_id == group_.leader_id() &&
      (byte_count > 0 || request->previous_index > group_.log().last_index())) {
    return false;
  }
  paused_command_bytes_ += byte_count;
  replicas_.paused_command_bytes() += byte_count;
  return true;
}

void HostedReplica::EndApplyPause() {
  is_apply_paused_ = false;
  replicas_.paused_command_bytes() -= std::exchange(paused_command_bytes_, 0);
}

void HostedReplica::Process() {
  // A leader can neither serve nor transfer its leadership until it has applied its no-op.
  if (is_apply_paused_ && group_.is_leader()) EndApplyPause();
  ReportLeadership();
  ApplyCommittedEntries();
  UpdateLeaderStall();
  ReportLeadership();
  // Inputs from the callbacks above are covered by this flush.
  is_scheduled_ = false;
  group_.Flush();
  group_.DropReplicatedEntries();
  SetPeers(ListPeers());
  ReportLeadership();
  ReportFailedVoter();
  CompleteWaiters();
}

void HostedReplica::PrefetchGroup() const {
  const std::span<const std::byte> leader_state = group_.GetLeaderStateBytes();
  if (!leader_state.empty()) storage::PrefetchBytes(leader_state.data(), leader_state.size());
  const std::span<const raft::Entry> slots = group_.log().GetTailSlots();
  storage::PrefetchBytes(slots.data(), slots.size_bytes());
}

void HostedReplica::PrefetchForProcessing(int depth) const {
  if (depth == 0) PrefetchGroup();
  if (!HasUnappliedEntries()) return;
  const std::span<const raft::Entry> entries =
      group_.log().GetEntriesFrom(group_.applied_index() + 1);
  if (depth == 0) {
    storage::PrefetchBytes(entries.data(),
                           (group_.commit_index() - group_.applied_index()) * sizeof(raft::Entry));
    storage::PrefetchBytes(state_machine_.get(), StateMachine::kPrefetchedBytes);
    return;
  }
  const raft::Entry& entry = entries.front();
  if (depth == 1) PrefetchPayload(entry);
  const bool is_plain_command = entry.type == raft::EntryType::kCommand && !entry.is_compressed;
  state_machine_->PrefetchForApply(depth - 1, is_plain_command ? entry.payload.view() : "");
}

// Flow control counts compressed bytes, and its window depends on the sender's memory limit. One
// window can therefore expand to many times this server's limit.
bool HostedReplica::IsApplyDeferred() const {
  if (!HasUnappliedEntries() || is_apply_paused_) return false;
  const raft::Entry& next = group_.log().GetEntry(group_.applied_index() + 1);
  if (next.type != raft::EntryType::kCommand) return false;
  if (!group_.is_leader()) return environment_.delegate->IsOverMemoryLimit();
  // The tablet is unavailable until its new leader has applied them or handed over, so only the
  // commands that flow control does not bound wait.
  return next.is_compressed && next.term != group_.term() &&
         environment_.delegate->IsOverHardMemoryLimit();
}

void HostedReplica::ApplyCommittedEntries() {
  while (HasUnappliedEntries() && !is_apply_paused_) {
    if (IsApplyDeferred()) return replicas_.DeferApply(tablet_id_);
    const raft::Entry& next = group_.log().GetEntry(group_.applied_index() + 1);
    if (group_.applied_index() + 2 <= group_.commit_index()) {
      PrefetchPayload(group_.log().GetEntry(group_.applied_index() + 2));
    }
    std::optional<SharedBuffer> decompressed;
    if (next.is_compressed) decompressed = DecompressCommand(next.payload.view());
    if (next.type == raft::EntryType::kCommand &&
        (next.is_compressed != decompressed.has_value() ||
         !state_machine_->IsKnownCommand((decompressed ? *decompressed : next.payload).view()))) {
      // Skipping it would make this replica differ from the others.
      return ReportCorruption(absl::UnimplementedError(
          absl::StrCat("entry ", group_.applied_index() + 1, " is a command that release ",
                       GetRelease().version, " does not know")));
    }
    raft::Entry entry = group_.TakeNextCommittedEntry();
    if (decompressed) entry.payload = *std::move(decompressed);
    RecordAppliedEntry(entry);
    if (entry.type == raft::EntryType::kCommand) {
      state_machine_->Apply(
          {group_.applied_index(), entry.term, entry.timestamp, std::move(entry.payload)});
    } else if (entry.type == raft::EntryType::kConfiguration) {
      LearnAddressOfLearner(entry);
      environment_.delegate->OnReplicaChanged(tablet_id_);
    }
  }
}

// A flush may hang for long, and the tablet is unavailable until its leader has applied its log.
void HostedReplica::UpdateLeaderStall() {
  const bool has_stalled =
      has_stalled_as_leader_ ? HasUnappliedEntries() : group_.is_leader() && IsApplyDeferred();
  if (std::exchange(has_stalled_as_leader_, has_stalled) == has_stalled) return;
  AnnounceLeadershipAvoidance();
}

void HostedReplica::AnnounceLeadershipAvoidance() {
  UpdateLeadershipAvoidance();
  const raft::Member* leader = group_.FindLeader();
  if (leader != nullptr && !group_.is_leader()) {
    SendAfterSync(leader->id, raft::AppendAck{group_.commit_index(), group_.avoids_leadership()});
  }
}

void HostedReplica::UpdateLeadershipAvoidance() {
  GetGroupForInput().SetAvoidsLeadership(replicas_.AvoidsLeaderships() || is_corrupt() ||
                                         has_stalled_as_leader_);
}

void HostedReplica::RecordAppliedEntry(const raft::Entry& entry) {
  environment_.hybrid_clock.RecordDurableTimestamp(entry.timestamp);
  if (HostObserver* observer = environment_.options.observer) {
    observer->OnEntryApplied(group_.self().server_id, tablet_id_, group_.applied_index(), entry);
  }
}

uint64_t HostedReplica::EstimateStagingBytes() const {
  if (!HasUnappliedEntries() || is_apply_paused_ || HasUnreportedLeadership() ||
      IsApplyDeferred()) {
    return 0;
  }
  uint64_t byte_count = 0;
  for (LogIndex index = group_.applied_index() + 1; index <= group_.commit_index(); ++index) {
    const raft::Entry& entry = group_.log().GetEntry(index);
    if (entry.type != raft::EntryType::kCommand) break;
    byte_count +=
        kOverheadBytesPerEntry +
        (entry.is_compressed ? GetDecompressedSize(entry.payload.view()) : entry.payload.size());
  }
  return byte_count;
}

HostedReplica::StagedCommands HostedReplica::StageCommands() {
  StagedCommands commands;
  for (LogIndex index = group_.applied_index() + 1; index <= group_.commit_index(); ++index) {
    const raft::Entry& entry = group_.log().GetEntry(index);
    if (entry.type != raft::EntryType::kCommand) break;
    // Threads would contend for the reference count of a frame, and the entry outlives this use.
    std::optional<SharedBuffer> payload = entry.is_compressed
                                              ? DecompressCommand(entry.payload.view())
                                              : SharedBuffer(nullptr, entry.payload.view());
    if (!payload) break;
    Task finish =
        state_machine_->StageCommand({index, entry.term, entry.timestamp, *std::move(payload)});
    if (!finish) break;
    commands.push_back(std::move(finish));
  }
  return commands;
}

void HostedReplica::FinishStagedCommands(StagedCommands& commands) {
  for (Task& finish : commands) {
    raft::Entry entry = group_.TakeNextCommittedEntry();
    if (entry.is_compressed && environment_.options.observer != nullptr) {
      entry.payload = DecompressCommand(entry.payload.view()).value_or(SharedBuffer());
    }
    RecordAppliedEntry(entry);
    finish();
  }
}

// A later leader may never have heard from the learner, and no master may be there to ask.
void HostedReplica::LearnAddressOfLearner(const raft::Entry& entry) {
  // An entry from before a relocation names a server of the original cluster.
  if (entry.timestamp < dependencies_.server_state.identity().relocation_timestamp()) return;
  ByteReader reader(entry.payload.view());
  const raft::Configuration configuration = raft::DecodeConfiguration(reader);
  if (const raft::Member* learner = configuration.FindLearner()) {
    dependencies_.transport.SetAddressIfUnknown(
        MakeServerAddress(learner->id.server_id, std::string(reader.remaining())));
  }
}

bool HostedReplica::HasUnreportedLeadership() const {
  return (group_.IsReadyLeader() ? group_.term() : Term()) != reported_ready_term_ ||
         group_.leader_id() != reported_leader_id_;
}

void HostedReplica::ReportLeadership() {
  if (!HasUnreportedLeadership()) return;
  const Term ready_term = group_.IsReadyLeader() ? group_.term() : Term();
  if (environment_.options.observer != nullptr && group_.is_leader() &&
      reported_leader_id_ != group_.leader_id()) {
    environment_.options.observer->OnLeaderElected(group_.leader_id(), tablet_id_, group_.term());
  }
  reported_leader_id_ = group_.leader_id();
  if (std::exchange(reported_ready_term_, ready_term) != ready_term) {
    if (ready_term) CountEvent("elections_won_total");
    environment_.delegate->OnReplicaChanged(tablet_id_);
  }
  state_machine_->OnLeadershipChanged();
}

void HostedReplica::ReportFailedVoter() {
  const ServerId server_id = group_.FindFailedVoter();
  if (std::exchange(reported_failed_voter_id_, server_id) == server_id) return;
  if (server_id) CountEvent("failed_voters_total");
  environment_.delegate->OnReplicaChanged(tablet_id_);
}

HostedReplica::ServerIdList HostedReplica::ListPeers() const {
  ServerIdList peer_ids;
  for (const raft::Configuration* configuration :
       {&group_.GetActiveConfiguration(), &group_.applied_configuration()}) {
    for (const raft::Member& member : configuration->members) {
      const ServerId server_id = member.id.server_id;
      if (server_id != group_.self().server_id && std::ranges::count(peer_ids, server_id) == 0) {
        peer_ids.push_back(server_id);
      }
    }
    if (configuration == &group_.applied_configuration()) break;  // Usually the active one too.
  }
  return peer_ids;
}

void HostedReplica::SetPeers(ServerIdList peer_ids) {
  if (peer_ids == peer_ids_) return;
  for (const ServerId server_id : peer_ids) dependencies_.transport.AddReference(server_id);
  for (const ServerId server_id : peer_ids_) dependencies_.transport.RemoveReference(server_id);
  peer_ids_ = std::move(peer_ids);
}

void HostedReplica::SetApplyPaused(bool is_paused) {
  if (!is_paused) EndApplyPause();
  is_apply_paused_ = is_paused;
  GetGroupForInput();
}

bool HostedReplica::IsReadyLeader() const {
  return group_.is_leader() && group_.term() == reported_ready_term_;
}

absl::StatusOr<Proposal> HostedReplica::ProposePrepared(PreparedCommand command) {
  if (!IsReadyLeader()) return MakeNotLeaderStatus();
  const Timestamp timestamp =
      GetGroupForInput().Propose(std::move(command.bytes), command.is_compressed).timestamp;
  return Proposal{group_.log().last_index(), timestamp};
}

void HostedReplica::ConfirmRead(IndexCallback on_done) {
  WaitForConfirmation(0, group_.commit_index(), std::move(on_done));
}

void HostedReplica::ConfirmMajority(IndexCallback on_done) {
  ConfirmRead(std::move(on_done));
  waiters_.back().accepts_plain_majority = true;
}

void HostedReplica::FenceTimestamp(Timestamp timestamp, IndexCallback on_done) {
  environment_.hybrid_clock.ObserveTimestamp(timestamp);
  WaitForConfirmation(timestamp, group_.log().last_index(), std::move(on_done));
}

void HostedReplica::WaitForConfirmation(Timestamp fence, LogIndex index, IndexCallback on_done) {
  raft::Group& group = GetGroupForInput();
  const uint64_t round = IsReadyLeader() ? group.RequestConfirmation(fence) : 1;
  waiters_.push_back(
      {index, round, IsReadyLeader() ? group.term() : Term(), fence, std::move(on_done)});
}

void HostedReplica::WaitUntilApplied(LogIndex index, IndexCallback on_done) {
  GetGroupForInput();
  waiters_.push_back({.index = index, .on_done = std::move(on_done)});
}

void HostedReplica::ForceCommit(IndexCallback on_done) {
  GetGroupForInput().ForceCommit();
  // The replica defers applying while its server is over the memory limit.
  WaitUntilApplied(group_.log().last_index(), std::move(on_done));
  Process();
}

void HostedReplica::CompleteWaiters() {
  if (waiters_.empty()) return;
  // A callback may add waiters.
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const bool needs_leadership = waiter.round != 0;
    if (needs_leadership && (!IsReadyLeader() || waiter.term != group_.term())) {
      waiter.on_done(MakeNotLeaderStatus());
    } else if (waiter.index <= group_.applied_index() &&
               (!needs_leadership ||
                waiter.round <= (waiter.accepts_plain_majority ? group_.GetConfirmedRound()
                                                               : group_.GetFencedRound()))) {
      environment_.hybrid_clock.RecordDurableTimestamp(waiter.fence);
      fenced_timestamp_ = std::max(fenced_timestamp_, waiter.fence);
      waiter.on_done(waiter.index);
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

void HostedReplica::FailWaiters() {
  while (!waiters_.empty()) {
    for (Waiter& waiter : std::exchange(waiters_, {})) waiter.on_done(MakeNotLeaderStatus());
  }
}

void HostedReplica::RequestCheckpoint() { replicas_.checkpointer().RequestCheckpoint(tablet_id_); }

void HostedReplica::RequestSnapshot(SnapshotCallback on_done) {
  replicas_.checkpointer().RequestCheckpoint(
      tablet_id_, [&states = dependencies_.server_state.common_states(),
                   on_done = std::move(on_done)](const StoredCheckpoint* checkpoint) mutable {
        if (checkpoint == nullptr) return on_done(nullptr);
        const Snapshot snapshot{checkpoint->record.state(), checkpoint->extents,
                                states.FindState(checkpoint->record.common_state_id())};
        on_done(&snapshot);
      });
}

absl::StatusOr<std::vector<ServerId>> HostedReplica::ListSettledVoters() const {
  const raft::Configuration& configuration = group_.GetActiveConfiguration();
  if (configuration.index > group_.applied_index() || configuration.HasPendingChange()) {
    return absl::UnavailableError("a replica of the tablet is being added or removed");
  }
  std::vector<ServerId> server_ids = {group_.self().server_id};
  for (const raft::Member& member : configuration.members) {
    if (member.id != group_.self()) server_ids.push_back(member.id.server_id);
  }
  return server_ids;
}

void HostedReplica::ReportCorruption(const absl::Status& cause) {
  if (is_corrupt()) return;
  integrity_ = absl::IsDataLoss(cause) ? Integrity::kFailedRead : Integrity::kInvalidState;
  CountEvent("corrupt_replicas_total");
  environment_.runtime.logger.LogError("Tablet %d is corrupt and will be copied from a peer: %s",
                                       tablet_id_.value(), cause.ToString());
  UpdateLeadershipAvoidance();
  replicas_.callbacks().on_replica_corrupt(*this);
}

void HostedReplica::ClearCorruption() {
  integrity_ = Integrity::kIntact;
  EndApplyPause();
  CountEvent("cleared_corruptions_total");
  environment_.runtime.logger.LogWarning("Tablet %d is readable again, and passes its checksums",
                                         tablet_id_.value());
  state_machine_->OnCorruptionCleared();
  UpdateLeadershipAvoidance();
}

absl::Status HostedReplica::ReplaceReplica(
    const proto::ReplaceReplicaRequest::Replacement& replacement) {
  if (!IsReadyLeader()) return MakeNotLeaderStatus();
  if (!state_machine_->AllowsMembershipChanges()) {
    return absl::FailedPreconditionError("the tablet has logged a split");
  }
  dependencies_.transport.SetAddressIfUnknown(replacement.new_server());
  return GetGroupForInput().ReplaceReplica(
      replacement.expected_configuration_index(), ServerId(replacement.old_server_id()),
      ServerId(replacement.new_server().server_id()), replacement.is_repair(),
      replacement.new_server().address());
}

proto::ReplicaStatus HostedReplica::GetStatus() const {
  proto::ReplicaStatus status;
  status.set_tablet_id(tablet_id_.value());
  status.set_added_index(group_.self().added_index);
  status.set_term(group_.term().value());
  status.set_is_leader(IsReadyLeader());
  if (IsReadyLeader()) status.set_data_bytes(state_machine_->GetDataBytes());
  status.set_failed_voter_id(group_.FindFailedVoter().value());
  if (!is_configuration_unsynced_) {
    *status.mutable_committed_configuration() = ToProto(group_.applied_configuration());
  }
  return status;
}

void HostedReplica::ProbeLeader() { dependencies_.liveness.ProbeServer(group_.leader_id()); }

void HostedReplica::RecordRequest() {
  last_request_time_ = GetTime();
  AbandonSuspectLeader();
}

void HostedReplica::AbandonSuspectLeader() {
  const ServerId leader_id = group_.leader_id();
  if (dependencies_.liveness.IsSuspect(leader_id) &&
      !replicas_.failover_scheduler().AwaitsLongerSilence(leader_id)) {
    GetGroupForInput().OnServerDown(leader_id);
  }
}

absl::Status HostedReplica::CheckDiskSpace() {
  const ServerId server_id = group_.is_leader() ? group_.FindBlockingFullDisk() : ServerId();
  if (!server_id) return absl::OkStatus();
  GetGroupForInput();  // A leader with a full disk hands over when it is next flushed.
  return absl::ResourceExhaustedError(
      absl::StrCat("the disk of ", dependencies_.server_state.EncodeAddress(server_id).address(),
                   " is full; free disk space, drop tables or ranges, or add servers"));
}

proto::TabletError HostedReplica::MakeNotLeaderError() const {
  proto::TabletError error;
  const bool is_deleted = replicas_.FindReplica(tablet_id_) == nullptr;
  error.set_code(is_deleted ? proto::TabletError::REPLICA_NOT_FOUND
                            : proto::TabletError::NOT_LEADER);
  proto::LocationHint& hint = *error.mutable_hint();
  hint.set_term(group_.term().value());
  hint.set_leader_id(group_.leader_id().value());
  hint.set_configuration_index(group_.applied_configuration().index);
  for (const raft::Member& member : group_.applied_configuration().members) {
    const ServerId server_id = member.id.server_id;
    if (member.can_vote() || server_id == group_.leader_id()) {
      *hint.add_voters() = dependencies_.server_state.EncodeAddress(server_id);
    }
  }
  return error;
}

// An election takes four syncs in a row: the candidate's, the voter's, its witnesses' and the first
// entry's. It also takes up to three round trips, to the nearest live peer.
Duration HostedReplica::ScaleElectionTimeout(Duration mean) {
  Duration round_trip_time{};
  for (const ServerId server_id : peer_ids_) {
    const Duration peer_time = dependencies_.liveness.GetRoundTripTime(server_id);
    if (round_trip_time == 0s || (peer_time != 0s && peer_time < round_trip_time)) {
      round_trip_time = peer_time;
    }
  }
  const Duration timeout = environment_.runtime.random.AddJitter(mean) +
                           5 * dependencies_.log.GetPeakSyncLatency() + 3 * round_trip_time;
  // The timeouts of all groups end on one grid, so that their retries share wake-ups and frames.
  // Each server has its own phase, so that candidates still differ.
  const Duration step = std::max<Duration>(mean / 2, 1ns);
  const Duration phase(group_.self().server_id.value() % step.count());
  return timeout + step - (GetTime().time_since_epoch() + timeout + phase) % step;
}

bool HostedReplica::IsReachable(ServerId server_id) const {
  return dependencies_.liveness.IsReachable(server_id);
}

// The followers of a slow server still hear it, and take over in the order of the members. A
// handover to another one would split the vote.
bool HostedReplica::MayMissHandover(ServerId server_id) const {
  return replicas_.degradation_reason() != proto::Degradation::SLOW_RESPONSES &&
         (dependencies_.liveness.IsSuspect(server_id) ||
          replicas_.stragglers().IsOverdue(server_id));
}

bool HostedReplica::IsDiskFull(ServerId server_id) const {
  return dependencies_.transport.IsDiskFull(server_id);
}

bool HostedReplica::IsOutOfService(ServerId server_id) const {
  return dependencies_.transport.IsOutOfService(server_id);
}

void HostedReplica::StoreHardState(raft::HardState hard_state) {
  dependencies_.log.AppendHardState(tablet_id_, hard_state, group_.log());
}

void HostedReplica::StoreEntry(LogIndex index, raft::Entry& entry) {
  environment_.hybrid_clock.ObserveTimestamp(entry.timestamp);
  dependencies_.log.AppendEntry(tablet_id_, index, group_.commit_index(), entry);
  replicas_.checkpointer().AddReplayBytes(recovery_, EstimateReplayBytes(entry));
  if (const Term previous_term = group_.log().GetTerm(index - 1); previous_term != entry.term) {
    dependencies_.log.AppendServerRecord(
        MakeTermStartRecord(tablet_id_, index, entry.term, previous_term));
  }
  if (entry.type != raft::EntryType::kCommand) return;
  recovery_.last_command_index = std::max(recovery_.last_command_index, index);
  if (recovery_.first_command_offset == 0) recovery_.first_command_offset = entry.stored_offset;
}

bool HostedReplica::StoreFence(Timestamp fence) {
  return dependencies_.server_state.StoreFence(fence);
}

MessageHeader HostedReplica::MakeHeader(const raft::ReplicaId& recipient) const {
  return {tablet_id_, group_.self().added_index, recipient.added_index, group_.term()};
}

void HostedReplica::Send(const raft::ReplicaId& recipient, const raft::Message& message) {
  replicas_.SendMessage(recipient.server_id, MakeHeader(recipient), message);
}

void HostedReplica::SendAfterSync(const raft::ReplicaId& recipient, const raft::Message& message) {
  replicas_.outbox().SendAfterSync(recipient.server_id, MakeHeader(recipient), message);
}

void HostedReplica::SendAfterWitnessing(const raft::ReplicaId& recipient,
                                        const raft::Message& message) {
  dependencies_.transport.ExpediteSync();
  replicas_.outbox().SendAfterWitnessing(recipient.server_id, MakeHeader(recipient), message);
}

raft::StragglerTracker& HostedReplica::GetStragglerTracker() { return replicas_.stragglers(); }

uint64_t HostedReplica::BeginStragglerWait() {
  return replicas_.stragglers().BeginWait(tablet_id_, GetTime());
}

uint64_t HostedReplica::GetSendWindow(ServerId server_id) const {
  return dependencies_.transport.GetSendWindow(server_id);
}

void HostedReplica::DeferSending(ServerId server_id) {
  replicas_.callbacks().on_sending_deferred(server_id, tablet_id_);
}

}  // namespace nyala::replication
