#include "tserver/report/master_reporter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "base/release.h"
#include "replication/log/data_directory.h"

namespace nyala::tserver {
namespace {

constexpr Duration kHeartbeatTimeout = 5s;
// A lower memory limit shrinks the buffers, but does not describe a process.
constexpr uint64_t kMinProcessMemoryBytes = 32 * kMiB;
// Until the server is active, heartbeats are this many times more frequent.
constexpr int kStartupSpeedup = 5;
// Later, another cluster may have taken the former addresses of a cluster that is running.
constexpr Duration kMasterCheckDuration = 1min;

// Reports pause for this many round trips to the leader master, up to a fifth of the heartbeat
// interval. Otherwise those of a large repair take all of its loop, and starve its planning.
constexpr int kRoundTripsPerReportPause = 4;
constexpr int kMaxReportPauseDivisor = 5;

// If thousands of servers gave up on a busy master as quickly as a client does, their pings and
// reconnections would keep it busy.
rpc::RpcClientOptions MakeRpcOptions(Duration heartbeat_interval) {
  return {.ping_interval = 2 * heartbeat_interval, .silence_timeout = 4 * heartbeat_interval};
}

void ObserveMasterClock(const proto::HeartbeatResponse& response, const Clock& clock,
                        replication::Host& host) {
  replication::HybridClock& hybrid_clock = host.GetHybridClock();
  hybrid_clock.ObserveTimestamp(response.timestamp());
  const Duration now = clock.GetMonotonicTime().time_since_epoch();
  const proto::ClockEstimate& estimate = response.clock_estimate();
  if (estimate.time() != 0) {
    hybrid_clock.estimator().SetMasterEstimate(
        {Duration(estimate.time()) - now, Duration(estimate.max_time()) - now});
    host.GetRoundScheduler().RecordMasterClock(Duration(estimate.time()) - now);
  } else if (!response.has_clock_estimate()) {
    hybrid_clock.estimator().SetUnconfirmedOffset(Duration(clock.GetWallTimeNanos()) - now);
  }
}

// A removed master says so itself if it runs. Otherwise it would stay a witness for a minute, like
// a server that may return.
std::vector<ServerId> ListRemovedMasterWitnesses(const proto::HeartbeatResponse& response,
                                                 replication::Host& host) {
  const proto::WitnessStatus witnesses = host.GetServerInfo().witnesses();
  if (!witnesses.is_changing() || response.masters().empty()) return {};
  const proto::KnownServers known_servers = host.ListKnownServers();
  std::vector<ServerId> master_ids;
  for (const uint64_t id : witnesses.server_ids()) {
    const auto is_listed_in = [id](const auto& servers) {
      return std::ranges::count(servers, id, &proto::ServerAddress::server_id) != 0;
    };
    if (!is_listed_in(known_servers.tablet_servers()) && !is_listed_in(response.masters())) {
      master_ids.emplace_back(id);
    }
  }
  return master_ids;
}

}  // namespace

MasterReporter::MasterReporter(const Runtime& runtime, const TabletServerOptions& options,
                               replication::Host& host, SuspectList& suspects,
                               TabletDirectory& tablets, LoadMeter& load_meter)
    : runtime_(runtime),
      options_(options),
      host_(host),
      rpc_client_(
          rpc::RpcClient::Create(runtime, MakeRpcOptions(options.master_heartbeat_interval))),
      relaying_client_(runtime, *rpc_client_,
                       [this](const auto& /*target*/, uint32_t attempt_index) {
                         return SelectRelay(attempt_index);
                       }),
      suspects_(suspects),
      tablets_(tablets),
      load_meter_(load_meter),
      omitted_tablets_(runtime, replication::GetStateDirectory(options.host)),
      authorizer_(runtime, replication::GetStateDirectory(options.host), tablets,
                  [this] { return SendExtraHeartbeats(); }),
      heartbeat_timer_(runtime.executor),
      report_timer_(runtime.executor) {
  UpdateLinks();
}

absl::Status MasterReporter::RestoreOmittedTablets() {
  NYALA_ASSIGN_OR_RETURN(const auto tablet_ids, omitted_tablets_.ReadTabletIds());
  tablets_.RestoreOmittedTablets(tablet_ids);
  return absl::OkStatus();
}

void MasterReporter::Start() {
  heartbeat_timer_.Start(runtime_.clock.GetMonotonicTime(), [this] { OnHeartbeatTimer(); });
}

void MasterReporter::OnReplicaChanged(TabletId tablet_id) {
  for (const LinkRef& link : links_) link->reports.AddTablet(tablet_id);
  ScheduleReport();
}

std::string MasterReporter::FindReachableMaster() const {
  const std::vector<std::string> addresses = ListReachableMasters();
  return addresses.empty() ? "" : addresses.front();
}

std::vector<std::string> MasterReporter::ListReachableMasters() const {
  std::vector<std::string> addresses;
  for (const LinkRef& link : links_) {
    if (link->state == Link::State::kConfirmed) addresses.push_back(link->address);
  }
  return addresses;
}

proto::MasterList MasterReporter::GetMasterList() const {
  return master_list_epoch_ == host_.GetMasterEpoch() ? master_list_ : proto::MasterList();
}

// One timer serves all masters, so an idle server wakes once per interval.
void MasterReporter::OnHeartbeatTimer() {
  for (const LinkRef& link : links_) link->is_heartbeat_due = true;
  SendHeartbeats();
  uint32_t factor = 0;
  for (const LinkRef& link : links_) {
    if (link->state == Link::State::kConfirmed && (factor == 0 || link->interval_factor < factor))
      factor = link->interval_factor;
  }
  const Duration interval = std::max(factor, 1U) * options_.master_heartbeat_interval /
                            (host_.IsActive() ? 1 : kStartupSpeedup);
  const Duration delay = interval - interval / 10 + runtime_.random.AddJitter(interval / 10);
  heartbeat_timer_.Start(runtime_.clock.GetMonotonicTime() + delay, [this] { OnHeartbeatTimer(); });
}

bool MasterReporter::SendExtraHeartbeats() {
  for (const LinkRef& link : links_) {
    link->is_heartbeat_due |= link->state == Link::State::kConfirmed;
  }
  SendHeartbeats();
  return !FindReachableMaster().empty();
}

void MasterReporter::ScheduleCreditRequest() {
  if (credit_timer_.is_pending()) return;
  const Duration delay = runtime_.random.AddJitter(options_.master_heartbeat_interval / 2);
  credit_timer_.Start(runtime_.clock.GetMonotonicTime() + delay, [this] {
    for (const LinkRef& link : links_) {
      link->is_heartbeat_due |= link->reports.is_waiting_for_credit();
    }
    SendHeartbeats();
  });
}

void MasterReporter::ScheduleReport() {
  if (report_timer_.is_pending()) return;
  report_timer_.Start(
      std::max(runtime_.clock.GetMonotonicTime() + options_.report_delay, report_pause_end_time_),
      [this] { SendHeartbeats(); });
}

void MasterReporter::PauseReports(MonotonicTime send_time) {
  const Duration round_trip = runtime_.clock.GetMonotonicTime() - send_time;
  report_pause_end_time_ =
      send_time + std::min(kRoundTripsPerReportPause * round_trip,
                           options_.master_heartbeat_interval / kMaxReportPauseDivisor);
  if (report_timer_.is_pending() && report_timer_.deadline() < report_pause_end_time_) {
    report_timer_.Cancel();
    ScheduleReport();
  }
}

void MasterReporter::SendHeartbeats() {
  for (const LinkRef& link : links_) {
    if (!link->is_in_flight && (link->is_heartbeat_due || HasPendingReport(*link)) &&
        !IsAlias(*link)) {
      SendHeartbeat(link);
    }
  }
  // The host does not announce its activation, which follows within a round trip to its peers.
  if (is_activation_allowed_ && !host_.IsActive()) ScheduleReport();
}

// A master that did not answer is tried again only at the regular interval.
bool MasterReporter::HasPendingReport(const Link& link) const {
  return link.state == Link::State::kConfirmed &&
         ((link.reports.HasPendingReport() && !link.reports.is_waiting_for_credit()) ||
          link.has_reported_active != host_.IsActive());
}

// A master can be configured under one address and advertise another. The reports of two links to
// it could overtake each other.
bool MasterReporter::IsAlias(const Link& link) const {
  const uint64_t boot_id = link.directory_version.master_boot_id();
  for (const LinkRef& other : links_) {
    if (other.get() == &link) break;
    if (boot_id != 0 && other->state == Link::State::kConfirmed &&
        other->directory_version.master_boot_id() == boot_id) {
      return true;
    }
  }
  return false;
}

void MasterReporter::SendHeartbeat(const LinkRef& link) {
  proto::HeartbeatRequest request;
  request.set_cluster_id(host_.GetClusterId().value());
  request.set_is_choosing_cluster(!host_.GetClusterId());
  request.set_master_epoch(host_.GetMasterEpoch());
  request.mutable_server()->set_server_id(host_.GetServerId().value());
  request.mutable_server()->set_address(options_.host.advertised_address);
  *request.mutable_boot_history() = host_.GetBootHistory();
  request.set_timestamp(host_.GetHybridClock().GetLatestTimestamp());
  request.set_wall_time_ms(static_cast<int64_t>(runtime_.clock.GetWallTimeNanos() / 1'000'000));
  request.set_location(options_.location);
  *request.mutable_degradation() = host_.GetDegradation(host_.GetServerId());
  *request.mutable_info() = host_.GetServerInfo();
  *request.mutable_disk() = space::ToProto(host_.GetSpaceStatus());
  request.set_memory_limit_bytes(std::max(options_.memory_limit_bytes, kMinProcessMemoryBytes));
  if (const proto::LoadReport& load = load_meter_.UpdateReport();
      host_.GetFeatureLevel() >= kRelease06FeatureLevel) {
    *request.mutable_load() = load;
  }
  request.set_is_active(link->has_reported_active = host_.IsActive());
  request.set_sequence_number(++sequence_number_);
  *request.mutable_directory_version() = link->directory_version;
  request.set_access_policy_version(authorizer_.GetPolicyVersion());
  request.set_rolled_back_master_boot_id(link->rolled_back_boot_id);

  // An unreachable master is probed without a report. So is one whose history is unchecked: the
  // tablet IDs of a restored cluster may mean other tablets.
  if (link->state == Link::State::kConfirmed) {
    link->reports.FillRequest(host_, options_.report_count_without_credit, request);
  } else {
    link->reports.FillProbe(request);
  }
  if (request.is_full_report()) runtime_.metrics.CountEvent("full_reports_sent_total");

  link->is_in_flight = true;
  link->is_heartbeat_due = false;
  relaying_client_.Call<proto::HeartbeatResponse>(
      {.address = link->address, .cluster_id = host_.GetClusterId(), .timeout = kHeartbeatTimeout},
      proto::METHOD_HEARTBEAT, request,
      [this, link, is_choosing_cluster = request.is_choosing_cluster(),
       send_time = runtime_.clock.GetMonotonicTime()](
          const absl::StatusOr<rpc::Reply<proto::HeartbeatResponse>>& reply) {
        link->is_in_flight = false;
        if (reply.ok() && is_choosing_cluster) return RecordClusterVote(*link, reply->message);
        if (reply.ok() && reply->message.is_rolled_back() &&
            ClusterId(reply->message.cluster_id()) == host_.GetClusterId()) {
          host_.RejoinAsNewServer(absl::StrCat(
              "master ", link->address, " has witnessed a log position that this disk lacks"));
          return;
        }
        reply.ok() ? OnResponse(*link, reply->message) : OnFailure(*link, reply.status());
        if (link->state == Link::State::kConfirmed) {
          authorizer_.OnHeartbeatResponse(reply->message, send_time);
          if (reply->message.is_from_leader()) PauseReports(send_time);
        }
        UpdateLinks();
        UpdateSuspects();
        UpdateActivation();
        if (link->reports.has_credit()) SendHeartbeats();
        if (link->reports.is_waiting_for_credit()) ScheduleCreditRequest();
        if (link->is_heartbeat_due || HasPendingReport(*link)) ScheduleReport();
      });
}

// A master that answers directly, or a member of one of this server's tablets. Members are
// preferred, so that the probes for a dead master do not all go to the surviving ones. The second
// attempt, and every fourth after it, takes a master, since all members may be cut off too.
std::string MasterReporter::SelectRelay(uint32_t attempt_index) const {
  constexpr int kSampledTabletCount = 4;
  if (!options_.relays_heartbeats || !host_.GetClusterId()) return "";
  std::vector<std::string> addresses;
  for (const LinkRef& link : links_) {
    if (link->state == Link::State::kConfirmed &&
        !relaying_client_.routes().contains(link->address)) {
      addresses.push_back(link->address);
    }
  }
  const std::vector<TabletId> tablet_ids = host_.ListTablets();
  const int sample_count = attempt_index % 4 == 1 && !addresses.empty() ? 0 : kSampledTabletCount;
  for (int count = 0; count < sample_count && !tablet_ids.empty(); ++count) {
    const replication::Replica* replica =
        host_.FindReplica(tablet_ids[runtime_.random.GenerateBelow(tablet_ids.size())]);
    if (replica == nullptr) continue;
    const proto::ReplicaStatus status = replica->GetStatus();
    for (const proto::Member& member : status.committed_configuration().members()) {
      const ServerId server_id(member.server_id());
      if (server_id != host_.GetServerId()) addresses.push_back(host_.GetServerAddress(server_id));
    }
  }
  return addresses.empty() ? "" : addresses[runtime_.random.GenerateBelow(addresses.size())];
}

void MasterReporter::RecordClusterVote(Link& link, const proto::HeartbeatResponse& response) {
  if (!host_.GetClusterId()) {
    cluster_vote_.RecordMaster(link.address, ClusterId(response.cluster_id()),
                               response.master_list());
    const ClusterId cluster_id = cluster_vote_.FindMajority();
    if (!cluster_id) {
      if (std::exchange(link.state, Link::State::kFailed) == Link::State::kFailed) return;
      runtime_.logger.LogWarning("Not joining the cluster of master %s yet: %s", link.address,
                                 response.cluster_id() == 0
                                     ? "it belongs to no cluster yet; see `nyala cluster init`"
                                     : cluster_vote_.DescribeResults());
      return;
    }
    runtime_.logger.LogInfo("Joining cluster %016x", cluster_id.value());
    host_.JoinCluster(cluster_id);
    for (const LinkRef& other : links_) other->is_heartbeat_due = true;
  }
  link.is_heartbeat_due = true;
  SendHeartbeats();
}

void MasterReporter::OnResponse(Link& link, const proto::HeartbeatResponse& response) {
  const ClusterId cluster_id(response.cluster_id());
  if (!cluster_id) {
    return OnFailure(link, absl::FailedPreconditionError(
                               "it belongs to no cluster yet; see `nyala cluster init`"));
  }
  if (cluster_id != host_.GetClusterId()) {
    return OnFailure(link, absl::PermissionDeniedError(absl::StrCat(
                               "it belongs to cluster ", absl::Hex(cluster_id.value()))));
  }
  if (response.has_boot_history() &&
      host_.CheckBootHistory(ServerId(response.master_id()), response.boot_history()) !=
          proto::HISTORY_ACCEPTED) {
    const uint64_t boot_id = response.directory_version().master_boot_id();
    link.is_heartbeat_due |= std::exchange(link.rolled_back_boot_id, boot_id) != boot_id;
    return OnFailure(link, absl::DataLossError("its disk is rolled back"));
  }
  if (link.state == Link::State::kFailed) {
    runtime_.logger.LogInfo("Master %s accepts heartbeats", link.address);
  }
  ObserveMasterClock(response, runtime_.clock, host_);
  host_.RaiseFeatureLevel(response.feature_level());
  host_.RaiseMasterEpoch(response.master_epoch());
  if (response.is_cluster_healthy()) quarantine_cleaner_.OnClusterHealthy(link.address);
  for (const uint64_t master_id : response.retired_master_ids()) {
    if (banned_master_ids_.insert(master_id).second) host_.BanServer(ServerId(master_id));
  }
  const auto& unknown_id_bounds = response.unknown_tablet_id_bounds();
  if (tablets_.AdoptRecoveredCatalog({unknown_id_bounds.begin(), unknown_id_bounds.end()})) {
    omitted_tablets_.SetTabletIds(tablets_.ListOmittedTablets());
  }
  omitted_tablets_.StartPendingWrite();
  // The cluster's health does not cover the tablets that a recovery of the catalog has omitted.
  if (response.is_cluster_healthy() &&
      std::ranges::none_of(host_.ListAbsentTablets(),
                           [&](TabletId id) { return tablets_.IsUnknownToCatalog(id); })) {
    host_.OnClusterHealthy();
  }
  link.state = Link::State::kConfirmed;
  link.is_in_another_cluster = false;
  link.has_been_confirmed = has_been_confirmed_ = true;
  link.reports.OnResponse(response);
  // A master that was down at its removal answers from an outdated catalog for as long as it runs.
  const bool has_latest_masters =
      response.master_configuration_index() >= GetMasterList().configuration_index();
  link.is_out_of_service = has_latest_masters && response.is_out_of_service();
  host_.SetOutOfService(std::ranges::any_of(links_, [](const LinkRef& other) {
    return other->state == Link::State::kConfirmed && other->is_out_of_service;
  }));
  link.interval_factor = std::max(response.interval_factor(), 1U);
  link.directory_version = response.directory_version();
  for (const proto::ServerAddress& server : response.changed_servers()) {
    host_.SetServerAddress(ServerId(server.server_id()), server.address());
  }
  link.suspect_server_ids.assign(response.suspect_server_ids().begin(),
                                 response.suspect_server_ids().end());
  link.listed_addresses.clear();
  for (const proto::ServerAddress& master : response.masters()) {
    if (!master.address().empty()) link.listed_addresses.push_back(master.address());
    if (master.server_id() == response.master_id()) {
      host_.SetServerAddress(ServerId(master.server_id()), master.address());
    }
  }
  if (!link.listed_addresses.empty() && has_latest_masters) {
    master_list_epoch_ = host_.GetMasterEpoch();
    master_list_.set_configuration_index(response.master_configuration_index());
    master_list_.mutable_member_addresses()->Assign(link.listed_addresses.begin(),
                                                    link.listed_addresses.end());
  }
  for (const uint64_t server_id : response.lost_server_ids()) {
    host_.DeclareServerLost(ServerId(server_id));
  }
  if (!has_latest_masters) return;
  std::vector<ServerId> leaving_ids = ListRemovedMasterWitnesses(response, host_);
  for (const uint64_t id : response.draining_server_ids()) leaving_ids.emplace_back(id);
  const auto& drained_ids = response.drained_server_ids();
  host_.SetDrainingServers(std::move(leaving_ids),
                           std::vector<ServerId>(drained_ids.begin(), drained_ids.end()));
}

void MasterReporter::OnFailure(Link& link, const absl::Status& status) {
  if (link.state != Link::State::kFailed) {
    runtime_.logger.LogWarning("Master %s does not accept heartbeats: %s", link.address,
                               status.message());
  }
  link.state = Link::State::kFailed;
  link.reports.OnFailure();
  link.is_in_another_cluster = absl::IsPermissionDenied(status);
  cluster_vote_.RecordFailure(link.address);
  if (link.is_in_another_cluster) CheckConfiguredMasters();
}

// One address may have passed to another cluster. A majority, at the start, is a wrong --masters,
// even if the remaining address has confirmed this server.
void MasterReporter::CheckConfiguredMasters() {
  if (has_been_confirmed_ &&
      runtime_.clock.GetMonotonicTime() >= start_time_ + kMasterCheckDuration) {
    return;
  }
  size_t configured_count = 0;
  size_t foreign_count = 0;
  for (const LinkRef& link : links_) {
    if (std::ranges::count(options_.master_addresses, link->address) == 0) continue;
    ++configured_count;
    if (link->is_in_another_cluster && !link->has_been_confirmed) ++foreign_count;
  }
  if (foreign_count > configured_count / 2) {
    runtime_.process.Terminate(absl::FailedPreconditionError(absl::StrFormat(
        "the data directory %s belongs to cluster %016x, and the masters belong to another "
        "cluster; correct --masters, or pass an empty --data-dir",
        options_.host.data_directory, host_.GetClusterId().value())));
  }
}

// Keeps a link to each configured address, and to each address that a reachable master lists.
void MasterReporter::UpdateLinks() {
  std::vector<std::string> addresses = options_.master_addresses;
  const size_t configured_count = addresses.size();
  for (const LinkRef& link : links_) {
    if (link->state != Link::State::kConfirmed) continue;
    addresses.insert(addresses.end(), link->listed_addresses.begin(), link->listed_addresses.end());
  }
  if (addresses.size() > configured_count) {
    std::erase_if(links_, [&](const LinkRef& link) {
      return std::ranges::find(addresses, link->address) == addresses.end();
    });
  }
  for (const std::string& address : addresses) {
    if (std::ranges::none_of(links_,
                             [&](const LinkRef& link) { return link->address == address; })) {
      links_.push_back(std::make_shared<Link>(Link{address}));
    }
  }
}

void MasterReporter::UpdateSuspects() {
  std::vector<uint64_t> server_ids;
  for (const LinkRef& link : links_) {
    if (link->state != Link::State::kConfirmed || IsAlias(*link)) continue;
    server_ids.insert(server_ids.end(), link->suspect_server_ids.begin(),
                      link->suspect_server_ids.end());
  }
  suspects_.SetMasterSuspects(std::move(server_ids));
}

void MasterReporter::UpdateActivation() {
  if (is_activation_allowed_ || !host_.GetClusterId()) return;
  std::set<uint64_t> confirming_boot_ids;
  size_t master_count = 0;
  bool has_untried_link = false;
  for (const LinkRef& link : links_) {
    has_untried_link |= link->state == Link::State::kUntried;
    if (link->state != Link::State::kConfirmed) continue;
    confirming_boot_ids.insert(link->directory_version.master_boot_id());
    master_count = std::max(master_count, link->listed_addresses.size());
  }
  if (master_count == 0) master_count = links_.size();
  if (confirming_boot_ids.size() <= master_count / 2) {
    if (has_untried_link || std::exchange(is_waiting_for_peers_, true)) return;
    runtime_.logger.LogWarning(
        "Most masters are unreachable; serving starts when they are back, or when every peer has "
        "checked this disk");
    host_.AllowActivationByAllPeers();
    return;
  }
  is_activation_allowed_ = true;
  host_.AllowActivation();
  ScheduleReport();
}

}  // namespace nyala::tserver
