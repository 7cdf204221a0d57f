// Assembles the parts of a host, and connects their events.
#include "replication/host.h"

#include <limits>
#include <optional>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/copy/catch_up_sender.h"
#include "replication/copy/copy_receiver.h"
#include "replication/copy/copy_source.h"
#include "replication/entry_coding.h"
#include "replication/health/health_monitor.h"
#include "replication/host/admin_service.h"
#include "replication/host/corruption_rechecker.h"
#include "replication/host/host_eraser.h"
#include "replication/host/leadership_handover.h"
#include "replication/host/log_summarizer.h"
#include "replication/host/scrubber.h"
#include "replication/host/server_info.h"
#include "replication/host/space_controller.h"
#include "replication/liveness/liveness.h"
#include "replication/log/data_directory.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/recovery/damage_cleaner.h"
#include "replication/recovery/quarantine_store.h"
#include "replication/recovery/replica_retainer.h"
#include "replication/recovery/replica_summary.h"
#include "replication/recovery/stale_extent_remover.h"
#include "replication/recovery/tablet_rebuilder.h"
#include "replication/replicas/replica_set.h"
#include "replication/transport/peer_transport.h"
#include "replication/witness/activation.h"
#include "replication/witness/witness_reachability.h"
#include "replication/witness/witness_service.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

class AssembledHost final : public Host {
 public:
  AssembledHost(std::unique_ptr<HostEnvironment> environment, DataDirectory data)
      : owned_environment_(std::move(environment)), data_(std::move(data)) {
    log_.SetCallbacks(MakeLogCallbacks());
    replicas_.stragglers().SetDegradationCheck([this](ServerId server_id) {
      return server_id != server_state_.server_id() &&
             AreAcknowledgementsLate(health_.verdicts(), server_id);
    });
  }

  absl::Status Start(HostDelegate& delegate) override {
    environment_.delegate = &delegate;
    if (const auto shared_state = std::exchange(data_.replay.server().shared_state, {})) {
      NYALA_RETURN_IF_ERROR(delegate.MergeSharedState(*shared_state));
    }
    // The record of this boot comes first, so that no position is witnessed without it.
    server_state_.AppendFullRecord();
    for (auto& recovered = data_.replay.replicas(); !recovered.empty();) {
      auto node = recovered.extract(recovered.begin());
      NYALA_RETURN_IF_ERROR(RestoreReplica(node.key(), std::move(node.mapped())));
    }
    data_.recovered_extents.clear();
    for (const auto& [tablet_id, cause] : data_.extent_errors) {
      if (Replica* replica = FindReplica(tablet_id)) replica->ReportCorruption(cause);
    }

    environment_.rpc_server.SetIdentity(GetClusterId(), GetServerId());
    environment_.rpc_server.SetEpochValidator(
        [this](std::optional<Timestamp> epoch) { return server_state_.AdmitMasterEpoch(epoch); });
    RegisterAdminService(*this, replicas_, catch_up_sender_, data_.unreadable_block_count);
    NYALA_RETURN_IF_ERROR(retainer_.Start());
    rebuilder_.Start();
    quarantine_.Start();
    copy_source_.emplace(replicas_);
    transport_.Start();
    liveness_.Start();
    witness_service_.Start();
    publisher_.Start();
    recruiter_.ScheduleCheck();
    health_.Start();
    replicas_.Start();
    scrubber_.ScheduleRound();
    StartSpaceController(replicas_, *data_.extent_store);
    environment_.runtime.logger.LogInfo("Server %016x has %d replicas", GetServerId().value(),
                                        replicas_.replicas().size());
    return absl::OkStatus();
  }

  ServerId GetServerId() const override { return server_state_.server_id(); }
  BootId GetBootId() const override { return server_state_.boot_id(); }
  ClusterId GetClusterId() const override { return server_state_.cluster_id(); }
  HybridClock& GetHybridClock() override { return environment_.hybrid_clock; }
  size_t GetPeerCount() const override { return transport_.connections().size(); }
  RoundScheduler& GetRoundScheduler() override { return environment_.rounds; }
  storage::ExtentStore& GetExtentStore() override { return *data_.extent_store; }
  DataEraser& GetDataEraser() override { return eraser_; }
  const space::SpaceStatus& GetSpaceStatus() const override { return environment_.space->status(); }

  proto::ServerInfo GetServerInfo() override {
    proto::ServerInfo info = info_collector_.CollectInfo();
    info.set_has_quarantined_data(HasQuarantinedData());
    for (const proto::QuarantinedDirectory& directory : quarantine_.GetDirectories()) {
      info.add_quarantined_server_ids(directory.server_id());
      info.set_is_reading_quarantine(!quarantine_.IsLoaded());
    }
    info.set_retained_directory_count(retainer_.directory_count());
    info.set_missing_witnesses(activation_.DescribeMissingWitnesses());
    *info.mutable_witnesses() = recruiter_.GetStatus();
    for (const TabletId id : ListAbsentTablets()) info.add_absent_tablet_ids(id.value());
    return info;
  }

  FeatureLevel GetFeatureLevel() const override { return server_state_.GetFeatureLevel(); }
  void RaiseFeatureLevel(FeatureLevel level) override { server_state_.RaiseFeatureLevel(level); }

  Timestamp SubtractClockGaps(Timestamp time, Duration retention) override {
    return server_state_.SubtractClockGaps(time, retention);
  }

  void JoinCluster(ClusterId cluster_id) override {
    if (GetClusterId() == cluster_id) return;
    NYALA_CHECK(!GetClusterId(), "the server already belongs to another cluster");
    server_state_.SetClusterId(cluster_id);
    environment_.rpc_server.SetIdentity(cluster_id, GetServerId());
  }

  Timestamp GetMasterEpoch() const override { return server_state_.master_epoch(); }
  void RaiseMasterEpoch(Timestamp epoch) override { server_state_.RaiseMasterEpoch(epoch); }
  bool IsRelocated() const override { return server_state_.identity().is_relocated(); }
  void FinishRelocation() override { server_state_.FinishRelocation(); }
  std::string GetFormerAddress(ServerId server_id) const override {
    return server_state_.GetFormerAddress(server_id);
  }

  void RunAfterSync(Task task) override { log_.RunAfterSync(std::move(task)); }

  void HandOverLeaderships(Task on_done) override {
    StartLeadershipHandover(environment_, replicas_, std::move(on_done));
  }

  void SetOutOfService(bool is_out_of_service) override {
    transport_.SetOutOfService(is_out_of_service);
  }

  Replica* FindReplica(TabletId tablet_id) override { return replicas_.FindReplica(tablet_id); }

  std::vector<TabletId> ListTablets() const override {
    std::vector<TabletId> tablet_ids;
    tablet_ids.reserve(replicas_.replicas().size());
    for (const auto& [tablet_id, replica] : replicas_.replicas()) tablet_ids.push_back(tablet_id);
    return tablet_ids;
  }

  std::vector<TabletId> ListAbsentTablets() const override {
    return damage_cleaner_.ListAbsentTablets();
  }

  absl::Status CreateReplica(TabletId tablet_id, const proto::Configuration& configuration,
                             Snapshot snapshot) override {
    raft::SnapshotPosition position;
    NYALA_ASSIGN_OR_RETURN(position.configuration, FromProto(configuration));
    if (configuration.index() != 0 || !position.configuration.Contains({GetServerId(), 0})) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "this server is not in the first configuration of tablet %d", tablet_id.value()));
    }
    if (FindReplica(tablet_id) != nullptr || replicas_.IsDeleted(tablet_id, 0)) {
      return absl::OkStatus();
    }
    return AddFirstReplica(tablet_id, 0, std::move(position), std::move(snapshot)).status();
  }

  bool MayHaveHadChildReplica(TabletId tablet_id, Timestamp creation_timestamp) override {
    return FindReplica(tablet_id) != nullptr || replicas_.IsDeleted(tablet_id, 0) ||
           server_state_.damaged_replicas().contains(tablet_id) ||
           server_state_.child_tombstones().MayContain(tablet_id, creation_timestamp);
  }

  absl::Status CreateChildReplica(TabletId tablet_id, const proto::Configuration& configuration,
                                  Timestamp creation_timestamp, Snapshot snapshot) override {
    raft::SnapshotPosition position{.timestamp = creation_timestamp};
    NYALA_ASSIGN_OR_RETURN(position.configuration, FromProto(configuration));
    const raft::Member* self = position.configuration.FindMember(GetServerId());
    if (self == nullptr) return absl::InvalidArgumentError("its configuration lacks this server");
    const LogIndex added_index = self->id.added_index;
    NYALA_ASSIGN_OR_RETURN(
        HostedReplica * replica,
        AddFirstReplica(tablet_id, added_index, std::move(position), std::move(snapshot)));
    if (liveness_.is_serving()) replica->GetGroupForInput().AnnounceCreation();
    return absl::OkStatus();
  }

  void DeleteExcludedReplica(TabletId tablet_id,
                             const proto::Configuration& configuration) override {
    const HostedReplica* replica = replicas_.FindReplica(tablet_id);
    const absl::StatusOr<raft::Configuration> proof = FromProto(configuration);
    if (replica == nullptr || !proof.ok() || !proof->Excludes(replica->group().self())) return;
    if (HasRecoveryGap(replica->group().log().last_index(), proof->index)) {
      return retainer_.RetainAndDeleteReplica(*replica);
    }
    replicas_.DeleteReplica(tablet_id, replica->group().self().added_index);
  }

  void DeleteDroppedReplica(TabletId tablet_id) override {
    replicas_.DeleteReplica(tablet_id, std::numeric_limits<LogIndex>::max());
  }

  void SetServerAddress(ServerId server_id, const std::string& address) override {
    // The server's own hello may have supplied the address first.
    if (server_state_.GetAddress(server_id).empty() || recruiter_.HasUnprobedCandidate()) {
      recruiter_.ScheduleCheck();
    }
    transport_.SetAddress(server_id, address);
  }

  std::string GetServerAddress(ServerId server_id) const override {
    return server_state_.GetAddress(server_id);
  }

  void AllowActivation() override { activation_.AllowActivation(ActivationRule::kReachablePeers); }
  void AllowActivationByAllPeers() override {
    activation_.AllowActivation(ActivationRule::kAllPeers);
  }

  const std::vector<ServerId>& ListSuspectPeers() override { return health_.ListSuspectPeers(); }

  proto::Degradation GetDegradation(ServerId server_id) const override {
    return health_.GetDegradation(server_id);
  }

  Duration GetFrameInterval() const override { return transport_.frame_pacer().GetInterval(); }
  bool IsActive() const override { return liveness_.is_serving(); }
  std::string DescribeInactivity() const override { return activation_.DescribeInactivity(); }
  proto::BootHistory GetBootHistory() const override { return server_state_.GetBootHistory(); }

  bool IsBootConfirmed() const override { return server_state_.is_boot_confirmed(); }

  proto::HistoryCheckResult CheckBootHistory(ServerId server_id,
                                             const proto::BootHistory& history) override {
    return history_checker_.CheckBootHistory(server_id, history);
  }

  void SetDrainingServers(std::vector<ServerId> server_ids,
                          std::vector<ServerId> drained_ids) override {
    publisher_.SetDrainingServers(std::move(server_ids), std::move(drained_ids));
  }
  void DeclareServerLost(ServerId server_id) override {
    history_checker_.DeclareServerLost(server_id);
    history_checker_.BanServer(server_id);
  }
  void BanServer(ServerId server_id) override { history_checker_.BanServer(server_id); }
  proto::KnownServers ListKnownServers() const override {
    return witness_service_.ListKnownServers();
  }

  Quarantine& GetQuarantine() override { return quarantine_; }
  void OnClusterHealthy() override { damage_cleaner_.OnClusterHealthy(); }

  proto::QuarantinedReplica SummarizeReplica(TabletId tablet_id) const override {
    return replication::SummarizeReplica(*replicas_.FindReplica(tablet_id));
  }

  absl::StatusOr<std::vector<CommittedCommand>> ListUnappliedCommands(
      TabletId tablet_id) const override {
    const raft::Group& group = replicas_.FindReplica(tablet_id)->group();
    const LogIndex first_index = group.applied_index() + 1;
    return DecodeCommands(first_index, group.log().GetEntriesFrom(first_index));
  }

  absl::Status BootstrapGroup(const proto::QuarantinedReplica& origin, std::string state) override {
    return BootstrapGroupFromState(replicas_, origin, std::move(state));
  }

  void RejoinAsNewServer(const std::string& reason) override {
    if (std::exchange(is_rejoining_, true)) return;
    if (absl::Status status = QuarantineState(environment_, reason); status.ok()) {
      environment_.runtime.process.Restart();
    } else {
      environment_.runtime.process.Terminate(std::move(status));
    }
  }

 private:
  absl::StatusOr<HostedReplica*> AddFirstReplica(TabletId tablet_id, LogIndex added_index,
                                                 raft::SnapshotPosition position,
                                                 Snapshot snapshot) {
    NYALA_ASSIGN_OR_RETURN(HostedReplica * replica,
                           replicas_.AddReplica(std::make_unique<HostedReplica>(
                                                    replicas_, tablet_id, added_index,
                                                    raft::HardState(), std::move(position)),
                                                snapshot));
    replicas_.checkpointer().StoreInitialCheckpoint(*replica, std::move(snapshot));
    return replica;
  }

  // Applies the entries that are known to be committed at once, which frees their payloads.
  absl::Status RestoreReplica(TabletId tablet_id, RecoveredReplica recovered) {
    proto::Checkpoint& checkpoint = *recovered.checkpoint;
    NYALA_ASSIGN_OR_RETURN(raft::SnapshotPosition position, GetSnapshotPosition(checkpoint));
    RecoveryState recovery{.extents = std::move(data_.recovered_extents[tablet_id]),
                           .start_offset = recovered.checkpoint_location.offset,
                           .rewrite_bytes = recovered.checkpoint_location.size};
    LogIndex index = position.index;
    for (const raft::Entry& entry : recovered.entries) {
      ++index;
      replicas_.checkpointer().AddReplayBytes(recovery, EstimateReplayBytes(entry));
      recovery.start_offset = std::min(recovery.start_offset, entry.stored_offset);
      if (entry.type != raft::EntryType::kCommand) continue;
      recovery.last_command_index = index;
      if (recovery.first_command_offset == 0) recovery.first_command_offset = entry.stored_offset;
    }
    auto restored = std::make_unique<HostedReplica>(
        replicas_, tablet_id, checkpoint.added_index(), recovered.hard_state, std::move(position),
        std::move(recovered.entries), recovered.commit_index);
    Snapshot snapshot{std::move(*checkpoint.mutable_state()), recovery.extents,
                      server_state_.common_states().FindState(checkpoint.common_state_id())};
    restored->recovery() = std::move(recovery);
    NYALA_ASSIGN_OR_RETURN(HostedReplica * replica,
                           replicas_.AddReplica(std::move(restored), std::move(snapshot)));
    replica->GetGroupForInput().RestoreAppliedEntries(recovered.unreplicated_base_term,
                                                      std::move(recovered.unreplicated_entries));
    replica->Process();
    return absl::OkStatus();
  }

  SharedLog::Callbacks MakeLogCallbacks() {
    return {.schedule_flush = [this] { replicas_.ScheduleFlush(); },
            .on_sync_starting = [this] { history_checker_.AppendNewPositions(); },
            .on_synced =
                [this] {
                  witness_service_.OnLogSynced();
                  replicas_.checkpointer().OnLogSynced();
                  summarizer_.OnLogSynced();
                  replicas_.Flush();
                }};
  }

  TransportCallbacks MakeTransportCallbacks() {
    return {
        .check_hello =
            [this](const proto::PeerHello& hello) { return history_checker_.CheckHello(hello); },
        .on_rollback_detected = [this](const std::string& reason) { RejoinAsNewServer(reason); },
        .on_peer_added = [this](ServerId server_id) { liveness_.OnPeerAdded(server_id); },
        .on_session_started =
            [this](ServerId server_id, bool is_new_boot) {
              // The connections of an old memory image are dead, so it starts new sessions.
              publisher_.CheckForSuspension();
              if (is_new_boot) replicas_.outbox().DropMessagesTo(server_id);
              liveness_.OnSessionStarted(server_id, is_new_boot);
              health_.OnSessionStarted(server_id, is_new_boot);
            },
        .on_connection_refused =
            [this](ServerId server_id) { liveness_.OnConnectionRefused(server_id); },
        .on_frame_received =
            [this](ServerId server_id, const ReceivedFrame& frame) {
              history_checker_.OnFrameReceived(server_id, frame);
              liveness_.OnFrameReceived(server_id, frame);
              health_.OnFrameReceived(server_id, frame);
              if (frame.round_trip_time) {
                environment_.runtime.scheduler.RecordPeerRoundTrip(*frame.round_trip_time);
              }
              activation_.OnFrameReceived(server_id);
              witness_reachability_.OnFrameReceived();
            },
        .on_raft_messages =
            [this](ServerId server_id, SharedBuffer messages) {
              return replicas_.ReceiveMessages(server_id, std::move(messages));
            },
        .on_raft_messages_dropped = [this](ServerId server_id) { replicas_.OnServerUp(server_id); },
        .on_send_window_opened =
            [this](ServerId server_id) { catch_up_sender_.Resume(server_id); }};
  }

  Liveness::Callbacks MakeLivenessCallbacks() {
    return {.on_server_up =
                [this](ServerId server_id) {
                  if (server_id == GetServerId()) damage_cleaner_.Start();
                  replicas_.OnServerUp(server_id);
                },
            .on_server_down =
                [this](ServerId server_id) {
                  catch_up_sender_.Cancel(server_id);
                  replicas_.OnServerDown(server_id);
                },
            .on_peer_suspected =
                [this](ServerId server_id) {
                  replicas_.OnServerSuspected(server_id);
                  health_.OnPeerSuspected();
                  activation_.UpdateActivation();
                }};
  }

  PositionPublisher::Callbacks MakePublisherCallbacks() {
    return {
        .on_progress =
            [this] {
              activation_.UpdateActivation();
              replicas_.ScheduleFlush();
            },
        .on_rollback_detected = [this](const std::string& reason) { RejoinAsNewServer(reason); }};
  }

  ReplicaSet::Callbacks MakeReplicaCallbacks() {
    return {.on_copy_request =
                [this](const auto&... arguments) { copy_receiver_.OnCopyRequest(arguments...); },
            .on_replica_corrupt =
                [this](const HostedReplica& replica) {
                  copy_receiver_.RequestRestoration(replica);
                  rechecker_.AddTablet(replica.GetTabletId());
                },
            .on_replica_superseded =
                [this](const HostedReplica& replica) { retainer_.RetainAndDeleteReplica(replica); },
            .on_sending_deferred =
                [this](ServerId server_id, TabletId tablet_id) {
                  catch_up_sender_.AddTablet(server_id, tablet_id);
                }};
  }

  // Each part refers only to those before it.
  const std::unique_ptr<HostEnvironment> owned_environment_;
  HostEnvironment& environment_ = *owned_environment_;
  DataDirectory data_;
  SharedLog& log_ = *data_.log;
  ServerState server_state_{environment_, log_, data_.replay.server()};
  PeerTransport transport_{environment_, log_, server_state_, MakeTransportCallbacks()};
  Liveness liveness_{environment_, log_, server_state_, transport_, MakeLivenessCallbacks()};
  HistoryChecker history_checker_{environment_, log_, transport_,
                                  std::move(data_.replay.server().announced_positions)};
  WitnessService witness_service_{environment_,
                                  log_,
                                  server_state_,
                                  history_checker_,
                                  std::move(data_.replay.server().witness_records),
                                  [this] { return !replicas_.replicas().empty(); }};
  PositionPublisher publisher_{environment_, log_, server_state_, history_checker_,
                               MakePublisherCallbacks()};
  WitnessRecruiter recruiter_{
      environment_,
      server_state_,
      transport_,
      publisher_,
      {.has_replicas = [this] { return !replicas_.replicas().empty(); },
       .have_voters_checked = [this] { return activation_.HaveRemainingVotersChecked(); }}};
  Activation activation_{
      environment_,
      log_,
      server_state_,
      transport_,
      liveness_,
      publisher_,
      recruiter_,
      [this](bool includes_retired) { return replicas_.ListVoters(includes_retired); },
      [this]() -> LogIndex {
        if (replicas_.replicas().empty()) return 0;
        return replicas_.replicas().begin()->second->group().GetActiveConfiguration().index;
      }};
  ReplicaSet replicas_{{environment_, log_, server_state_, transport_, liveness_, history_checker_,
                        witness_service_, publisher_},
                       MakeReplicaCallbacks()};
  LogSummarizer summarizer_{replicas_};
  DamageCleaner damage_cleaner_{replicas_, data_};
  QuarantineStore quarantine_{environment_, *data_.extent_store, damage_cleaner_,
                              data_.quarantined_names};
  ReplicaRetainer retainer_{replicas_};
  TabletRebuilder rebuilder_{replicas_, quarantine_, retainer_, *data_.extent_store};
  CatchUpSender catch_up_sender_{replicas_};
  CopyReceiver copy_receiver_{replicas_, *data_.extent_store};
  StaleExtentRemover stale_extent_remover_{replicas_, *data_.extent_store, copy_receiver_};
  std::optional<CopySource> copy_source_;
  HealthMonitor health_{
      environment_,
      server_state_,
      transport_,
      liveness_,
      [this](ServerId server_id) { ApplyHealthVerdict(replicas_, health_.verdicts(), server_id); },
      [this](ServerId server_id) {
        TakeOverWithoutRivals(replicas_, health_.verdicts(), server_id);
      }};
  WitnessReachability witness_reachability_{
      environment_, liveness_, publisher_,
      [this](bool is_cut_off) { replicas_.SetCutOffFromWitnesses(is_cut_off); }};
  Scrubber scrubber_{environment_, replicas_};
  CorruptionRechecker rechecker_{replicas_};
  HostEraser eraser_{replicas_, copy_receiver_, *data_.extent_store};
  ServerInfoCollector info_collector_{replicas_};
  bool is_rejoining_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Host>> Host::Open(const Runtime& runtime, HostOptions options,
                                                 rpc::RpcServer& rpc_server,
                                                 rpc::RpcClient& rpc_client) {
  if (options.advertised_address.empty()) options.advertised_address = rpc_server.GetAddress();
  auto monitor =
      std::make_unique<space::SpaceMonitor>(runtime, options.data_directory, options.space);
  const bool is_master = options.is_master;
  std::unique_ptr<HostEnvironment> environment(new HostEnvironment{
      monitor->GetRuntime(space::WriteClass::kLog), std::move(options), rpc_server, rpc_client,
      HybridClock(runtime.clock, is_master), std::move(monitor)});
  NYALA_ASSIGN_OR_RETURN(DataDirectory data, OpenDataDirectory(*environment));
  return std::make_unique<AssembledHost>(std::move(environment), std::move(data));
}

}  // namespace nyala::replication
