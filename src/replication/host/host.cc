// Opens a data directory, and assembles the parts of a host.
#include "replication/host.h"

#include <limits>
#include <map>
#include <optional>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "replication/copy/catch_up_sender.h"
#include "replication/copy/copy_receiver.h"
#include "replication/copy/copy_source.h"
#include "replication/host/admin_service.h"
#include "replication/host/leadership_handover.h"
#include "replication/host/recovery_service.h"
#include "replication/host/scrubber.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/checkpointer.h"
#include "replication/replicas/outbox.h"
#include "replication/replicas/replica_set.h"
#include "replication/transport/peer_transport.h"
#include "wal/directory_stamp.h"

namespace nyala::replication {
namespace {

constexpr const char* kDiscardedPrefix = "discarded-";

// All state is in one subdirectory, so that one rename discards it.
std::string GetStateDirectory(const HostOptions& options) {
  return options.data_directory + "/current";
}

absl::Status MoveStateAside(const Runtime& runtime, const HostOptions& options,
                            std::string_view reason) {
  const std::string target = absl::StrFormat("%s/%s%016x", options.data_directory, kDiscardedPrefix,
                                             runtime.random.GenerateUint64());
  runtime.metrics.CountEvent("data_directories_discarded_total");
  runtime.logger.LogError(
      "Rejoining as a new server: %s. The old data is kept in %s until all tablets are healthy",
      reason, target);
  NYALA_RETURN_IF_ERROR(runtime.file_system.Rename(GetStateDirectory(options), target));
  return runtime.file_system.SyncDirectory(options.data_directory);
}

class AssembledHost final : public Host {
 public:
  AssembledHost(const Runtime& runtime, HostOptions options, rpc::RpcServer& rpc_server,
                rpc::RpcClient& rpc_client)
      : context_{runtime, std::move(options), rpc_server, rpc_client, HybridClock(runtime.clock)} {
    context_.host = this;
    context_.log = &log_;
    context_.transport = &transport_;
    context_.outbox = &outbox_;
    context_.replicas = &replicas_;
    context_.checkpointer = &checkpointer_;
    context_.catch_up_sender = &catch_up_sender_;
    context_.copy_receiver = &copy_receiver_;
  }

  absl::Status ReadDataDirectory() {
    const std::string directory = GetStateDirectory(context_.options);
    NYALA_RETURN_IF_ERROR(context_.runtime.file_system.CreateDirectories(directory));
    const std::string log_directory = directory + "/log";
    NYALA_ASSIGN_OR_RETURN(const uint64_t directory_stamp,
                           wal::RecoverDirectoryStamp(context_.runtime.file_system, log_directory));
    NYALA_RETURN_IF_ERROR(log_.Open(log_directory, replay_));
    RecoveredServer& server = replay_.server();
    if (server.identity && server.identity->is_master() != context_.options.is_master) {
      return absl::FailedPreconditionError(
          absl::StrFormat("data directory %s belongs to a %s", context_.options.data_directory,
                          server.identity->is_master() ? "master" : "tablet server"));
    }
    NYALA_ASSIGN_OR_RETURN(extent_store_,
                           storage::ExtentStore::Open(context_.runtime, directory + "/extents"));
    context_.extent_store = extent_store_.get();
    for (const auto& [tablet_id, replica] : replay_.replicas()) {
      for (const proto::Checkpoint::Extent& extent : replica.checkpoint->extents()) {
        NYALA_ASSIGN_OR_RETURN(storage::ExtentRef recovered,
                               extent_store_->RecoverExtent(FromProto(extent)));
        recovered_extents_[tablet_id].push_back(std::move(recovered));
      }
    }
    NYALA_ASSIGN_OR_RETURN(
        const std::vector<std::string> names,
        context_.runtime.file_system.ListDirectory(context_.options.data_directory));
    for (const std::string& name : names) {
      if (name.starts_with(kDiscardedPrefix)) {
        discarded_paths_.push_back(context_.options.data_directory + "/" + name);
      }
    }
    recovered_shared_state_ = std::move(server.shared_state);
    context_.server_state = &server_state_.emplace(context_, std::move(server), directory_stamp);
    return absl::OkStatus();
  }

  absl::Status Start(HostDelegate& delegate) override {
    context_.delegate = &delegate;
    if (recovered_shared_state_) {
      NYALA_RETURN_IF_ERROR(delegate.MergeSharedState(*std::exchange(recovered_shared_state_, {})));
    }
    // The record of this boot comes first, so that no position is witnessed without it.
    server_state_->AppendFullRecord();
    for (auto& recovered = replay_.replicas(); !recovered.empty();) {
      auto node = recovered.extract(recovered.begin());
      NYALA_RETURN_IF_ERROR(RestoreReplica(node.key(), std::move(node.mapped())));
    }
    recovered_extents_.clear();
    extent_store_->FinishRecovery();

    context_.rpc_server.SetIdentity(GetClusterId(), GetServerId());
    RegisterAdminService(context_);
    RegisterRecoveryService(context_);
    copy_source_.emplace(context_);
    transport_.Start();
    replicas_.Start();
    scrubber_.ScheduleRound();
    context_.runtime.logger.LogInfo("Server %016x has %d replicas", GetServerId().value(),
                                    replicas_.replicas().size());
    return absl::OkStatus();
  }

  ServerId GetServerId() const override { return server_state_->server_id(); }
  BootId GetBootId() const override { return server_state_->boot_id(); }
  ClusterId GetClusterId() const override { return server_state_->cluster_id(); }
  HybridClock& GetHybridClock() override { return context_.hybrid_clock; }
  storage::ExtentStore& GetExtentStore() override { return *extent_store_; }

  void JoinCluster(ClusterId cluster_id) override {
    if (GetClusterId() == cluster_id) return;
    NYALA_CHECK(!GetClusterId(), "the server already belongs to another cluster");
    server_state_->SetClusterId(cluster_id);
    context_.rpc_server.SetIdentity(cluster_id, GetServerId());
  }

  void RunAfterSync(Task task) override { log_.RunAfterSync(std::move(task)); }

  void HandOverLeaderships(Task on_done) override {
    StartLeadershipHandover(context_, std::move(on_done));
  }

  Replica* FindReplica(TabletId tablet_id) override { return replicas_.FindReplica(tablet_id); }

  std::vector<TabletId> ListTablets() const override {
    std::vector<TabletId> tablet_ids;
    tablet_ids.reserve(replicas_.replicas().size());
    for (const auto& [tablet_id, replica] : replicas_.replicas()) tablet_ids.push_back(tablet_id);
    return tablet_ids;
  }

  absl::Status CreateReplica(TabletId tablet_id, const proto::Configuration& configuration,
                             std::string initial_state) override {
    raft::SnapshotPosition position;
    NYALA_ASSIGN_OR_RETURN(position.configuration, FromProto(configuration));
    if (configuration.index() != 0 || !position.configuration.Contains({GetServerId(), 0})) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "this server is not in the first configuration of tablet %d", tablet_id.value()));
    }
    if (FindReplica(tablet_id) != nullptr || replicas_.IsDeleted(tablet_id, 0)) {
      return absl::OkStatus();
    }
    Snapshot snapshot{.state = std::move(initial_state)};
    NYALA_ASSIGN_OR_RETURN(
        HostedReplica * replica,
        replicas_.AddReplica(std::make_unique<HostedReplica>(
                                 context_, tablet_id, 0, raft::HardState(), std::move(position)),
                             snapshot));
    checkpointer_.StoreInitialCheckpoint(*replica, std::move(snapshot));
    return absl::OkStatus();
  }

  void DeleteExcludedReplica(TabletId tablet_id,
                             const proto::Configuration& configuration) override {
    const HostedReplica* replica = replicas_.FindReplica(tablet_id);
    const absl::StatusOr<raft::Configuration> proof = FromProto(configuration);
    if (replica != nullptr && proof.ok() && proof->Excludes(replica->group().self())) {
      replicas_.DeleteReplica(tablet_id, replica->group().self().added_index);
    }
  }

  void DeleteDroppedReplica(TabletId tablet_id) override {
    replicas_.DeleteReplica(tablet_id, std::numeric_limits<LogIndex>::max());
  }

  void SetServerAddress(ServerId server_id, const std::string& address) override {
    transport_.SetAddress(server_id, address);
  }

  std::string GetServerAddress(ServerId server_id) const override {
    return server_state_->GetAddress(server_id);
  }

  void AllowActivation() override { transport_.AllowActivation(ActivationRule::kReachablePeers); }
  void AllowActivationByAllPeers() override {
    transport_.AllowActivation(ActivationRule::kAllPeers);
  }
  std::vector<ServerId> ListSuspectPeers() const override { return transport_.ListSuspectPeers(); }
  Duration GetFrameInterval() const override { return transport_.frame_pacer().GetInterval(); }
  bool IsActive() const override { return transport_.is_serving(); }
  std::string DescribeInactivity() const override { return transport_.DescribeInactivity(); }
  proto::BootHistory GetBootHistory() const override { return server_state_->GetBootHistory(); }

  bool WitnessServer(ServerId server_id, const proto::BootHistory& history) override {
    return server_state_->WitnessHistory(server_id, history);
  }

  void BanServer(ServerId server_id) override { transport_.BanServer(server_id); }

  bool HasDiscardedData() const override { return !discarded_paths_.empty(); }

  void RemoveDiscardedData() override {
    for (std::string& path : std::exchange(discarded_paths_, {})) {
      context_.runtime.executor.RunOnWorker(
          WorkQueue::kBackground,
          [&runtime = context_.runtime, path = std::move(path)] {
            runtime.logger.LogInfo("Removing %s: %s", path,
                                   runtime.file_system.Remove(path).ToString());
          },
          nullptr);
    }
  }

  void RejoinAsNewServer(const std::string& reason) override {
    if (std::exchange(is_rejoining_, true)) return;
    if (absl::Status status = MoveStateAside(context_.runtime, context_.options, reason);
        status.ok()) {
      context_.runtime.process.Restart();
    } else {
      context_.runtime.process.Terminate(std::move(status));
    }
  }

 private:
  // Applies the entries that are known to be committed at once, which frees their payloads.
  absl::Status RestoreReplica(TabletId tablet_id, RecoveredReplica recovered) {
    proto::Checkpoint& checkpoint = *recovered.checkpoint;
    NYALA_ASSIGN_OR_RETURN(raft::SnapshotPosition position, GetSnapshotPosition(checkpoint));
    RecoveryState recovery{.extents = std::move(recovered_extents_[tablet_id]),
                           .start_offset = recovered.checkpoint_location.offset,
                           .rewrite_bytes = recovered.checkpoint_location.size};
    LogIndex index = position.index;
    for (const raft::Entry& entry : recovered.entries) {
      ++index;
      recovery.start_offset = std::min(recovery.start_offset, entry.stored_offset);
      if (entry.type != raft::EntryType::kCommand) continue;
      recovery.last_command_index = index;
      if (recovery.first_command_offset == 0) recovery.first_command_offset = entry.stored_offset;
    }
    auto restored = std::make_unique<HostedReplica>(
        context_, tablet_id, checkpoint.added_index(), recovered.hard_state, std::move(position),
        std::move(recovered.entries), recovered.commit_index);
    Snapshot snapshot{std::move(*checkpoint.mutable_state()), recovery.extents};
    restored->recovery() = std::move(recovery);
    NYALA_ASSIGN_OR_RETURN(HostedReplica * replica,
                           replicas_.AddReplica(std::move(restored), std::move(snapshot)));
    replica->Process();
    return absl::OkStatus();
  }

  HostContext context_;
  std::unique_ptr<storage::ExtentStore> extent_store_;
  SharedLog log_{context_};
  std::optional<ServerState> server_state_;
  PeerTransport transport_{context_};
  Outbox outbox_{context_};
  Checkpointer checkpointer_{context_};
  CatchUpSender catch_up_sender_{context_};
  CopyReceiver copy_receiver_{context_};
  std::optional<CopySource> copy_source_;
  Scrubber scrubber_{context_};
  ReplicaSet replicas_{context_};
  std::vector<std::string> discarded_paths_;
  bool is_rejoining_ = false;

  // From ReadDataDirectory() until Start().
  LogReplay replay_;
  std::map<TabletId, std::vector<storage::ExtentRef>> recovered_extents_;
  std::optional<std::string> recovered_shared_state_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Host>> Host::Open(const Runtime& runtime, HostOptions options,
                                                 rpc::RpcServer& rpc_server,
                                                 rpc::RpcClient& rpc_client) {
  if (options.advertised_address.empty()) options.advertised_address = rpc_server.GetAddress();
  auto host = std::make_unique<AssembledHost>(runtime, options, rpc_server, rpc_client);
  absl::Status status = host->ReadDataDirectory();
  if (absl::IsDataLoss(status)) {
    host.reset();
    NYALA_RETURN_IF_ERROR(MoveStateAside(runtime, options, status.ToString()));
    host = std::make_unique<AssembledHost>(runtime, options, rpc_server, rpc_client);
    status = host->ReadDataDirectory();
  }
  if (!status.ok()) return status;
  return host;
}

}  // namespace nyala::replication
