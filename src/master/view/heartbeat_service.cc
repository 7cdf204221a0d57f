#include "master/view/heartbeat_service.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/host_name.h"
#include "base/machine_values.h"
#include "master/access/policy_publisher.h"
#include "runtime/scheduler.h"

namespace nyala::master {
namespace {

// A heartbeat without credit is usually smaller, and so does not wait behind reports.
constexpr size_t kMinLargeReportBytes = 1 * kKiB;
// Only reports whose credit has expired can reach this.
constexpr size_t kMaxQueuedReportBytes = 32 * kMiB;
constexpr size_t kDirectorySampleSize = 64;
constexpr int kMaxDirectoryEntriesPerResponse = 128;

absl::Status MakeDivergenceError() {
  return absl::FailedPreconditionError(
      "one of the two servers runs on an older disk than the other has seen; if the cluster was "
      "restored from a backup, start this tablet server with an empty --data-dir");
}

void AddUnknownTabletIds(const Catalog& catalog, const proto::DirectoryVersion& known_version,
                         proto::HeartbeatResponse& response) {
  const std::vector<uint64_t>& bounds = catalog.unknown_tablet_id_bounds();
  if (bounds.empty()) return;
  response.mutable_directory_version()->set_last_unknown_tablet_id_bound(bounds.back());
  if (known_version.last_unknown_tablet_id_bound() == bounds.back()) return;
  response.mutable_unknown_tablet_id_bounds()->Assign(bounds.begin(), bounds.end());
}

}  // namespace

HeartbeatService::HeartbeatService(MasterContext& context, rpc::RpcServer& rpc_server)
    : context_(context) {
  rpc_server.RegisterRawMethod(proto::METHOD_HEARTBEAT,
                               [this](std::string_view bytes, rpc::ServerCallPtr call) {
                                 if (bytes.size() < kMinLargeReportBytes)
                                   return AnswerHeartbeat(bytes, *call);
                                 QueueHeartbeat(bytes, std::move(call));
                               });
}

// Parsing is half of the cost of a report, so it is deferred too.
void HeartbeatService::QueueHeartbeat(std::string_view encoded_request, rpc::ServerCallPtr call) {
  if (queued_report_bytes_ + encoded_request.size() > kMaxQueuedReportBytes) {
    return call->RespondWithError(absl::ResourceExhaustedError(
        absl::StrFormat("%d bytes of reports are already queued", queued_report_bytes_)));
  }
  queued_report_bytes_ += encoded_request.size();
  context_.runtime.scheduler.Post(
      SchedulingGroup::kControl,
      [this, bytes = std::string(encoded_request), call = std::move(call)] {
        queued_report_bytes_ -= bytes.size();
        if (context_.runtime.clock.GetMonotonicTime() < call->deadline())
          AnswerHeartbeat(bytes, *call);
      });
}

void HeartbeatService::AnswerHeartbeat(std::string_view encoded_request, rpc::ServerCall& call) {
  proto::HeartbeatRequest request;
  if (!rpc::RpcServer::ParseRequest(encoded_request, request, call)) return;
  // The rest of that report may have gone to an earlier boot of this master.
  if (request.directory_version().master_boot_id() != context_.host.GetBootId().value()) {
    request.set_is_full_report(false);
  }
  const absl::StatusOr<proto::HeartbeatResponse> response = HandleHeartbeat(request);
  if (response.ok()) {
    call.Respond(*response);
  } else {
    call.RespondWithError(response.status());
  }
}

absl::StatusOr<proto::HeartbeatResponse> HeartbeatService::HandleHeartbeat(
    const proto::HeartbeatRequest& request) {
  const ServerId server_id(request.server().server_id());
  const auto& positions = request.boot_history().positions();
  if (!server_id || request.server().address().empty() || positions.empty() ||
      positions.rbegin()->boot_id() == 0) {
    return absl::InvalidArgumentError("heartbeat lacks a server ID, an address or a boot ID");
  }
  proto::HeartbeatResponse response;
  const ClusterId cluster_id = context_.host.GetClusterId();
  if (!cluster_id) {
    context_.unregistered_servers[request.server().address()] = server_id;
    return response;
  }
  if (request.cluster_id() != 0 && request.cluster_id() != cluster_id.value()) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "tablet server %s belongs to cluster %016x, but master %s belongs to cluster %016x",
        request.server().address(), request.cluster_id(), context_.options.host.advertised_address,
        cluster_id.value()));
  }
  response.set_cluster_id(cluster_id.value());
  const proto::ServerInfo& info = request.info();
  NYALA_RETURN_IF_ERROR(CheckFeatureLevel(
      context_.catalog.feature_level(),
      {info.version().c_str(), {info.min_feature_level(), info.max_feature_level()}}));
  response.set_feature_level(context_.catalog.feature_level());
  if (request.is_choosing_cluster()) {
    *response.mutable_master_list() = context_.GetMasterList();
    return response;
  }
  context_.host.RaiseMasterEpoch(request.master_epoch());
  response.set_master_epoch(context_.host.GetMasterEpoch());
  if (context_.FindCatalogReplica() != nullptr &&
      response.master_epoch() > context_.catalog.recovery_timestamp()) {
    return absl::UnavailableError("`nyala master recover` has replaced this master's group");
  }

  const uint64_t boot_id = context_.host.GetBootId().value();
  if (request.rolled_back_master_boot_id() == boot_id) {
    if (context_.host.IsBootConfirmed()) return MakeDivergenceError();
    context_.host.RejoinAsNewServer(
        absl::StrFormat("tablet server %s has witnessed a log position that this disk lacks",
                        request.server().address()));
    return absl::UnavailableError("this master's disk is rolled back");
  }
  if (!first_confirmation_time_ && request.directory_version().master_boot_id() == boot_id) {
    first_confirmation_time_ = context_.view.running_time();
  }
  response.set_master_id(context_.host.GetServerId().value());
  *response.mutable_boot_history() = context_.host.GetBootHistory();

  const proto::HistoryCheckResult verdict =
      context_.catalog.lost_server_ids().contains(server_id)
          ? proto::HISTORY_ROLLED_BACK
          : context_.host.CheckBootHistory(server_id, request.boot_history());
  if (verdict == proto::HISTORY_DIVERGED) return MakeDivergenceError();
  if (verdict != proto::HISTORY_ACCEPTED) {
    context_.runtime.metrics.CountEvent("master_rolled_back_heartbeats_total");
    response.set_is_rolled_back(true);
    return response;
  }
  NYALA_RETURN_IF_ERROR(address_arbiter_.CheckClaim(server_id, request.server().address()));
  for (const uint64_t id : context_.catalog.retired_master_ids())
    response.add_retired_master_ids(id);
  context_.host.SetServerAddress(server_id, request.server().address());
  AddLeavingServers(request.directory_version(), response);
  AddUnknownTabletIds(context_.catalog, request.directory_version(), response);
  replication::HybridClock& clock = context_.host.GetHybridClock();
  clock.ObserveTimestamp(request.timestamp());
  response.set_timestamp(clock.GetLatestTimestamp());
  *response.mutable_clock_estimate() = UpdateClockEstimate(request);

  if (request.is_full_report()) context_.runtime.metrics.CountEvent("master_full_reports_total");
  response.set_needs_full_report(!context_.view.ApplyHeartbeat(request));
  response.set_report_credit(
      credit_.RenewGrant(server_id, request.unreported_count(), context_.view.running_time()));
  response.set_interval_factor(context_.view.GetHeartbeatIntervalFactor());
  if (context_.view.has_changes()) context_.request_step();
  const ServerView& server = *context_.view.FindServer(server_id);
  response.set_is_cluster_healthy(HasClusterStayedHealthy(server));
  response.set_is_out_of_service(server.mode != proto::SERVER_MODE_NORMAL);

  for (proto::ServerAddress& master : context_.ListMasters()) {
    *response.add_masters() = std::move(master);
  }
  response.set_master_configuration_index(context_.GetMasterConfiguration().index);
  AddDirectoryChanges(server_id, request.directory_version(), response);
  AddSuspectServers(response);
  AddAccessPolicy(request.access_policy_version(), response);
  return response;
}

void HeartbeatService::AddAccessPolicy(Timestamp known_version,
                                       proto::HeartbeatResponse& response) {
  const replication::Replica* replica = context_.FindCatalogReplica();
  response.set_is_from_leader(replica != nullptr && replica->IsReadyLeader());
  const Timestamp version = context_.catalog.access_policy().version();
  if (version <= known_version) return;
  if (access_policy_.version() != version)
    access_policy_ = BuildTabletServerPolicy(context_.catalog);
  *response.mutable_access_policy() = access_policy_;
}

// The count is made once per heartbeat interval, or when a server has registered.
size_t HeartbeatService::CountMachines() {
  const ClusterView& view = context_.view;
  const bool is_new_cluster = context_.catalog.tablets().size() == 0;
  const size_t address_count = context_.catalog.servers().size() +
                               (is_new_cluster ? context_.unregistered_servers.size() : 0);
  if (std::exchange(counted_address_count_, address_count) == address_count &&
      view.running_time() < next_count_time_) {
    return machine_count_;
  }
  next_count_time_ = view.running_time() + view.GetHeartbeatInterval();
  ServerValues<int> registered_servers;
  for (const auto& [server_id, record] : context_.catalog.servers()) {
    const ServerView* server = view.FindServer(server_id);
    if (server == nullptr || server->state == ServerState::kLost ||
        std::ranges::count(drained_server_ids_, server_id) != 0) {
      continue;
    }
    registered_servers.push_back({server->host, server->info.machine_id()});
  }
  // The servers that started before the cluster may not be in the catalog yet.
  ServerValues<int> unregistered_servers;
  if (is_new_cluster) {
    for (const auto& [address, server_id] : context_.unregistered_servers) {
      unregistered_servers.push_back({GetHostName(address)});
    }
  }
  machine_count_ =
      std::max(SelectValuePerMachine(registered_servers, view.spans_kernels()).size(),
               SelectValuePerMachine(unregistered_servers, view.spans_kernels()).size());
  return machine_count_;
}

proto::ClockEstimate HeartbeatService::UpdateClockEstimate(const proto::HeartbeatRequest& request) {
  const int64_t wall_time_ms = request.wall_time_ms();
  replication::ClockEstimator& estimator = context_.host.GetHybridClock().estimator();
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  const std::string& machine_id = request.info().machine_id();
  estimator.CompareMachineIds(context_.options.host.machine_id, machine_id);
  context_.view.set_spans_kernels(estimator.spans_kernels());
  if (wall_time_ms > 0 && wall_time_ms < Duration::max() / 1ms) {
    estimator.AddTabletServerSample(
        request.server().address(), wall_time_ms * 1ms - now.time_since_epoch(), now,
        {.machine_count = CountMachines(),
         .has_heard_running_servers =
             context_.host.IsActive() && first_confirmation_time_ && HaveWitnessesAnswered(),
         .is_sole_master =
             context_.FindCatalogReplica() != nullptr && context_.ListMasters().size() == 1,
         .has_tablets = context_.catalog.tablets().size() > 0,
         .max_sample_age = context_.view.GetLivenessTimeout()},
        machine_id);
  }
  proto::ClockEstimate message;
  if (const auto& estimate = estimator.estimate()) {
    message.set_time((now.time_since_epoch() + estimate->offset).count());
    message.set_max_time((now.time_since_epoch() + estimate->max_offset).count());
  }
  return message;
}

// A catalog without tablets may have no tablet servers to wait for.
bool HeartbeatService::HaveWitnessesAnswered() const {
  if (!first_confirmation_time_ && context_.catalog.tablets().size() > 0) return false;
  return context_.view.running_time() - first_confirmation_time_.value_or(Duration()) >=
         2 * context_.view.GetHeartbeatInterval();
}

// The period outlasts the liveness timeout, so it shows the loss of the server's earlier identity.
bool HeartbeatService::HasClusterStayedHealthy(const ServerView& server) const {
  if (!context_.healthy_since_time || !server.IsLive()) return false;
  const Duration start_time = std::max(*context_.healthy_since_time, server.state_start_time);
  return context_.view.running_time() - start_time >=
         std::max(context_.options.repair_delay, 2 * context_.view.GetLivenessTimeout());
}

// The list is made once per tick, so that a heartbeat's cost does not follow the number of servers.
void HeartbeatService::AddSuspectServers(proto::HeartbeatResponse& response) {
  constexpr size_t kMaxSuspectCount = 64;
  const replication::Replica* replica = context_.FindCatalogReplica();
  if (replica == nullptr || !replica->IsReadyLeader()) return;
  const Duration now = context_.view.running_time();
  if (std::exchange(suspect_list_time_, now) != now) {
    std::vector<const ServerView*> servers;
    for (const auto& [server_id, server] : context_.view.servers()) {
      if (!server.IsLive() && server.state != ServerState::kUnknown) servers.push_back(&server);
    }
    std::ranges::stable_sort(servers, std::greater(), &ServerView::silence_start_time);
    servers.resize(std::min(servers.size(), kMaxSuspectCount));
    suspect_server_ids_.clear();
    for (const ServerView* server : servers) suspect_server_ids_.push_back(server->id);
  }
  for (const ServerId id : suspect_server_ids_) response.add_suspect_server_ids(id.value());
}

void HeartbeatService::UpdateLeavingServers() {
  draining_server_ids_.clear();
  drained_server_ids_.clear();
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.mode != proto::SERVER_MODE_DRAINING) continue;
    draining_server_ids_.push_back(server_id);
    if (context_.catalog.load().GetServerLoad(server_id).member_count == 0) {
      drained_server_ids_.push_back(server_id);
    }
  }
  context_.host.SetDrainingServers(draining_server_ids_, drained_server_ids_);
  const auto& lost_ids = context_.catalog.lost_server_ids();
  if (std::exchange(declared_lost_count_, lost_ids.size()) == lost_ids.size()) return;
  for (const ServerId id : lost_ids) context_.host.DeclareServerLost(id);
}

void HeartbeatService::AddLeavingServers(const proto::DirectoryVersion& known_version,
                                         proto::HeartbeatResponse& response) const {
  for (const ServerId id : draining_server_ids_) response.add_draining_server_ids(id.value());
  for (const ServerId id : drained_server_ids_) response.add_drained_server_ids(id.value());
  const auto& lost_ids = context_.catalog.lost_server_ids();
  response.mutable_directory_version()->set_lost_server_count(lost_ids.size());
  if (known_version.master_boot_id() != context_.host.GetBootId().value() ||
      known_version.lost_server_count() != lost_ids.size()) {
    for (const ServerId id : lost_ids) response.add_lost_server_ids(id.value());
  }
}

void HeartbeatService::AddDirectoryChanges(ServerId recipient_id,
                                           const proto::DirectoryVersion& known_version,
                                           proto::HeartbeatResponse& response) const {
  proto::DirectoryVersion& version = *response.mutable_directory_version();
  version.set_master_boot_id(context_.host.GetBootId().value());
  if (known_version.master_boot_id() == version.master_boot_id()) {
    version.set_counter(known_version.counter());
  }
  const auto& directory = context_.view.directory();
  const auto& peers = context_.catalog.load().GetServerLoad(recipient_id).shared_tablet_counts;
  const auto& witness_ids = context_.view.FindServer(recipient_id)->info.witnesses().server_ids();
  const uint64_t max_sample_distance =
      UINT64_MAX / std::max<size_t>(1, directory.size() / kDirectorySampleSize);
  for (auto entry = directory.upper_bound(version.counter());
       entry != directory.end() &&
       response.changed_servers_size() < kMaxDirectoryEntriesPerResponse;
       ++entry) {
    const auto [server_id, has_moved] = entry->second;
    // Server IDs are random.
    if (has_moved || server_id.value() - recipient_id.value() <= max_sample_distance ||
        peers.contains(server_id) || std::ranges::count(witness_ids, server_id.value()) != 0) {
      *response.add_changed_servers() = context_.GetTabletServerAddress(server_id);
    }
    version.set_counter(entry->first);
  }
}

}  // namespace nyala::master
