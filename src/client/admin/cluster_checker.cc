#include "client/admin/cluster_checker.h"

#include <algorithm>
#include <deque>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "client/admin/checksum_verifier.h"
#include "client/admin/tablet_health.h"
#include "rpc/degradation.h"

namespace nyala::client {
namespace {

// The responses in flight must not saturate this client's link, or servers would seem silent.
constexpr size_t kMaxSurveyCallCount = 48;
// One stall makes a server degraded for a few seconds, which needs no operator.
constexpr Duration kMinReportedDegradation = 10s;

class ClusterChecker : public std::enable_shared_from_this<ClusterChecker> {
 public:
  ClusterChecker(CoreContext& context, CatalogClient& catalog, const ClusterCheckOptions& options,
                 absl::AnyInvocable<void(ClusterHealth)> on_done)
      : context_(context), catalog_(catalog), options_(options), on_done_(std::move(on_done)) {}

  MonotonicTime ComputeMasterDeadline() const {
    return context_.scheduler().ComputeDeadline(options_.master_timeout);
  }

  void HandleClusterStatus(absl::StatusOr<proto::GetClusterStatusResponse> response) {
    if (!response.ok()) return Fail(response.status());
    cluster_ = *std::move(response);
    health_.status = ConvertClusterStatus(cluster_);
    catalog_.ListTables(ComputeMasterDeadline(), [self = shared_from_this()](auto tables) {
      if (!tables.ok()) return self->Fail(tables.status());
      self->tables_ = *std::move(tables);
      self->ListTablets(0);
    });
  }

 private:
  struct CheckedTablet {
    TabletId id;
    const TableDescription* table = nullptr;
  };

  struct Finding {
    CheckedTablet tablet;
    TabletHealth::State state = TabletHealth::State::kHealthy;
    bool is_mismatch = false;
    std::string reason;
  };

  struct SurveyCall {
    const proto::ServerAddress* server = nullptr;
    TabletServerStatus* tserver = nullptr;  // Null for a master.
    bool may_retry = false;
  };

  Duration GetListTimeout() const {
    return options_.master_timeout + context_.options().attempt_timeout;
  }

  void ListTablets(size_t table_index) {
    if (table_index == tables_.size()) return SurveyServers();
    const TableDescription* table = tables_[table_index].get();
    catalog_.ListTabletIds(table->id, GetListTimeout(),
                           [self = shared_from_this(), table, table_index](const auto& tablet_ids) {
                             if (tablet_ids.ok()) {
                               for (const TabletId id : *tablet_ids)
                                 self->tablets_.push_back({id, table});
                             } else if (!absl::IsNotFound(tablet_ids.status())) {
                               return self->Fail(tablet_ids.status());
                             }
                             self->ListTablets(table_index + 1);
                           });
  }

  void SurveyServers() {
    for (const proto::ServerAddress& master : cluster_.masters()) queue_.push_back({&master});
    // Where calls are queued, the survey lasts long enough to meet a live server's brief stall.
    const bool is_paced = std::cmp_greater(cluster_.tservers_size(), kMaxSurveyCallCount);
    for (int index = 0; index < cluster_.tservers_size(); ++index) {
      TabletServerStatus& tserver = health_.status.tservers[index];
      const SurveyCall call{&cluster_.tservers(index).server(), &tserver,
                            is_paced && tserver.is_live};
      ReportDegradation("tablet server " + tserver.address, cluster_.tservers(index).degradation());
      // The wait for a silent server overlaps the other calls.
      tserver.is_live ? queue_.push_back(call) : queue_.push_front(call);
    }
    ContinueSurvey();
  }

  void ReportDegradation(const std::string& server, const proto::Degradation& degradation) {
    const Duration duration = std::chrono::milliseconds(degradation.duration_ms());
    if (duration < kMinReportedDegradation) return;
    health_.problems.push_back(absl::StrCat(server, " has been degraded for ", duration / 1s,
                                            " s: ", rpc::DescribeDegradation(degradation)));
  }

  void ContinueSurvey() {
    for (; !queue_.empty() && pending_call_count_ < kMaxSurveyCallCount; queue_.pop_front()) {
      SurveyServer(queue_.front());
    }
    if (pending_call_count_ == 0) AssessTablets();
  }

  void SurveyServer(SurveyCall call) {
    const ServerId server_id(call.server->server_id());
    survey_.AddServer(server_id, call.server->address());
    proto::GetServerStatusRequest request;
    request.set_include_replicas(true);
    request.set_is_for_health_check(true);
    ++pending_call_count_;
    context_.rpc_client().Call<proto::GetServerStatusResponse>(
        {.address = call.server->address(),
         .cluster_id = context_.cluster_id(),
         .server_id = server_id},
        proto::METHOD_GET_SERVER_STATUS, request, {},
        [self = shared_from_this(), server_id, call](const auto& reply) mutable {
          if (reply.ok()) {
            self->survey_.AddReplicas(server_id, reply->message);
            if (call.tserver == nullptr) {
              self->ReportDegradation("master " + call.server->address(),
                                      reply->message.degradation());
            }
            if (reply->message.disk().level() == proto::DiskStatus::FULL) {
              self->health_.problems.push_back(absl::StrCat(
                  "the disk of ", call.tserver != nullptr ? "tablet server " : "master ",
                  call.server->address(), " is full"));
            }
          } else if (std::exchange(call.may_retry, false)) {
            self->queue_.push_back(call);
          }
          if (call.tserver != nullptr) {
            UpdateServerStatus(reply.ok() ? &reply->message : nullptr, *call.tserver);
          }
          --self->pending_call_count_;
          self->ContinueSurvey();
        });
  }

  // A server without a `response` keeps the master's count of its replicas.
  static void UpdateServerStatus(const proto::GetServerStatusResponse* response,
                                 TabletServerStatus& tserver) {
    tserver.is_live = response != nullptr && response->is_active();
    tserver.leader_count = 0;
    if (response == nullptr) return;
    tserver.replica_count = response->replicas_size();
    tserver.leader_count =
        std::ranges::count_if(response->replicas(), &proto::ReplicaStatus::is_leader);
  }

  void AssessTablets() {
    using State = TabletHealth::State;
    const TabletHealth catalog = survey_.AssessTablet(kCatalogTabletId, cluster_.masters_size());
    if (catalog.state != State::kHealthy) health_.problems.push_back("masters: " + catalog.reason);
    health_.tablet_count = tablets_.size();
    std::vector<ChecksumTarget> targets;
    std::vector<CheckedTablet> target_tablets;
    for (const CheckedTablet& tablet : tablets_) {
      TabletHealth assessed = survey_.AssessTablet(tablet.id, tablet.table->replication_factor);
      if (assessed.state != State::kHealthy) {
        findings_.push_back({tablet, assessed.state, false, std::move(assessed.reason)});
      } else if (options_.verify_checksums) {
        targets.push_back({tablet.id, std::move(assessed.live_voters)});
        target_tablets.push_back(tablet);
      }
    }
    VerifyChecksums(context_, survey_, std::move(targets), options_.checksum_timeout,
                    [self = shared_from_this(),
                     tablets = std::move(target_tablets)](std::vector<ChecksumOutcome> outcomes) {
                      self->HandleChecksums(tablets, std::move(outcomes));
                    });
  }

  void HandleChecksums(const std::vector<CheckedTablet>& tablets,
                       std::vector<ChecksumOutcome> outcomes) {
    for (size_t index = 0; index < outcomes.size(); ++index) {
      if (outcomes[index].problem.empty()) continue;
      findings_.push_back({.tablet = tablets[index],
                           .is_mismatch = outcomes[index].is_mismatch,
                           .reason = std::move(outcomes[index].problem)});
    }
    for (const Finding& finding : findings_) tables_to_list_again_.insert(finding.tablet.table->id);
    IgnoreDroppedTablets();
  }

  // A tablet that was dropped during the check has no replicas, but is not unhealthy.
  void IgnoreDroppedTablets() {
    if (tables_to_list_again_.empty()) return Finish();
    const TableId table_id = tables_to_list_again_.extract(tables_to_list_again_.begin()).value();
    catalog_.ListTabletIds(
        table_id, GetListTimeout(), [self = shared_from_this(), table_id](const auto& tablet_ids) {
          if (!tablet_ids.ok() && !absl::IsNotFound(tablet_ids.status())) return self->Finish();
          absl::flat_hash_set<TabletId> current_ids;
          if (tablet_ids.ok()) current_ids.insert(tablet_ids->begin(), tablet_ids->end());
          std::erase_if(self->findings_, [&](const Finding& finding) {
            return finding.tablet.table->id == table_id && !finding.is_mismatch &&
                   !current_ids.contains(finding.tablet.id);
          });
          self->IgnoreDroppedTablets();
        });
  }

  void Finish() {
    for (Finding& finding : findings_) {
      if (finding.state == TabletHealth::State::kUnavailable) ++health_.unavailable_count;
      if (finding.state == TabletHealth::State::kUnderReplicated) ++health_.under_replicated_count;
      if (finding.is_mismatch) ++health_.checksum_mismatch_count;
      health_.unhealthy_tablets.push_back(
          {finding.tablet.id.value(), finding.tablet.table->name, std::move(finding.reason)});
    }
    if (!health_.unhealthy_tablets.empty() && !cluster_.repair_blocked_reason().empty()) {
      health_.problems.push_back("repair waits: " + cluster_.repair_blocked_reason());
    }
    for (const std::string& line : cluster_.delayed_operations()) health_.problems.push_back(line);
    health_.is_healthy = health_.problems.empty() && health_.unhealthy_tablets.empty();
    on_done_(std::move(health_));
  }

  void Fail(const absl::Status& status) {
    health_.problems.emplace_back(status.message());
    on_done_(std::move(health_));
  }

  CoreContext& context_;
  CatalogClient& catalog_;
  const ClusterCheckOptions options_;
  absl::AnyInvocable<void(ClusterHealth)> on_done_;
  proto::GetClusterStatusResponse cluster_;
  std::vector<TableDescriptionRef> tables_;
  std::vector<CheckedTablet> tablets_;
  std::vector<Finding> findings_;
  std::set<TableId> tables_to_list_again_;
  ReplicaSurvey survey_;
  std::deque<SurveyCall> queue_;
  size_t pending_call_count_ = 0;
  ClusterHealth health_;
};

}  // namespace

ClusterStatus ConvertClusterStatus(const proto::GetClusterStatusResponse& response) {
  ClusterStatus status{.cluster_id = response.cluster_id(),
                       .repair_blocked_reason = response.repair_blocked_reason(),
                       .tablet_count = response.tablet_count(),
                       .under_replicated_count = response.under_replicated_count(),
                       .unavailable_count = response.unavailable_count()};
  for (const proto::ServerAddress& master : response.masters()) {
    status.masters.push_back(master.address());
    if (master.server_id() == response.leader_master_id()) status.leader_master = master.address();
  }
  for (const auto& tserver : response.tservers()) {
    status.tservers.push_back({.server_id = tserver.server().server_id(),
                               .address = tserver.server().address(),
                               .http_address = tserver.http_address(),
                               .location = tserver.location(),
                               .is_live = tserver.is_live(),
                               .replica_count = tserver.replica_count(),
                               .leader_count = tserver.leader_count(),
                               .mode = static_cast<ServerMode>(tserver.mode()),
                               .version = tserver.version(),
                               .stored_bytes = tserver.disk().stored_bytes(),
                               .free_bytes = tserver.disk().free_bytes(),
                               .disk_level = static_cast<DiskLevel>(tserver.disk().level()),
                               .degradation = rpc::DescribeDegradation(tserver.degradation())});
  }
  return status;
}

void CheckCluster(CoreContext& context, MasterClient& masters, CatalogClient& catalog,
                  const ClusterCheckOptions& options,
                  absl::AnyInvocable<void(ClusterHealth)> on_done) {
  const auto checker =
      std::make_shared<ClusterChecker>(context, catalog, options, std::move(on_done));
  masters.Call<proto::GetClusterStatusResponse>(
      proto::METHOD_GET_CLUSTER_STATUS, proto::GetClusterStatusRequest(),
      checker->ComputeMasterDeadline(),
      [checker](auto response) { checker->HandleClusterStatus(std::move(response)); });
}

}  // namespace nyala::client
