#include "client/admin/cluster_checker.h"

#include <algorithm>
#include <deque>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "client/admin/checksum_verifier.h"
#include "client/admin/tablet_health.h"
#include "diagnosis/health_summary.h"
#include "rpc/degradation.h"

namespace nyala::client {
namespace {

// The responses in flight must not saturate this client's link, or servers would seem silent.
constexpr size_t kMaxSurveyCallCount = 48;
constexpr int kMaxSurveyRepetitionCount = 4;
constexpr Duration kSurveyRepetitionDelay = 200ms;
// The masters' default liveness timeout, after which they too count a tablet as leaderless.
constexpr Duration kTransitionTimeout = 2s;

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
    proto::ServerStatus* facts = nullptr;
    TabletServerStatus* tserver = nullptr;  // Null for a master.
    bool may_retry = false;
  };

  Duration GetListTimeout() const {
    return options_.master_timeout + context_.options().attempt_timeout;
  }

  bool IsPaced() const { return std::cmp_greater(cluster_.tservers_size(), kMaxSurveyCallCount); }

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
    auto& statuses = *cluster_.mutable_master_statuses();
    for (const proto::ServerAddress& master : cluster_.masters()) {
      const auto facts = std::find_if(statuses.begin(), statuses.end(), [&](const auto& status) {
        return status.server().server_id() == master.server_id();
      });
      // A leader that has just started has not polled every master yet.
      proto::ServerStatus* status = facts == statuses.end() ? statuses.Add() : &*facts;
      *status->mutable_server() = master;
      queue_.push_back({&master, status});
    }
    // Where calls are queued, the survey lasts long enough to meet a live server's brief stall.
    for (int index = 0; index < cluster_.tservers_size(); ++index) {
      TabletServerStatus& tserver = health_.status.tservers[index];
      const SurveyCall call{&cluster_.tservers(index).server(), cluster_.mutable_tservers(index),
                            &tserver, IsPaced() && tserver.is_live};
      // The wait for a silent server overlaps the other calls.
      tserver.is_live ? queue_.push_back(call) : queue_.push_front(call);
    }
    ContinueSurvey();
  }

  void ContinueSurvey() {
    for (; !queue_.empty() && pending_call_count_ < kMaxSurveyCallCount; queue_.pop_front()) {
      SurveyServer(queue_.front());
    }
    if (pending_call_count_ == 0 && !RepeatSurvey()) AssessTablets();
  }

  // The survey is no snapshot, and each leadership transfer or membership change briefly leaves a
  // tablet without a leader, or with a voter that is behind. The servers of such tablets are asked
  // again for kTransitionTimeout. Queued calls reach a tablet's servers seconds apart, so there any
  // unhealthy tablet is also surveyed again, while that clears some.
  bool RepeatSurvey() {
    const MonotonicTime now = context_.scheduler().GetTime();
    if (repeated_tablets_.empty()) transition_deadline_ = now + kTransitionTimeout;
    std::vector<CheckedTablet> unhealthy;
    bool has_transition = false;
    for (const CheckedTablet& tablet : repeated_tablets_.empty() ? tablets_ : repeated_tablets_) {
      const TabletHealth health = survey_.AssessTablet(tablet.id, tablet.table->replication_factor);
      has_transition |= health.may_be_transient;
      if (IsPaced() ? health.state != TabletHealth::State::kHealthy : health.may_be_transient) {
        unhealthy.push_back(tablet);
      }
    }
    const bool is_clearing = IsPaced() && repetition_count_++ < kMaxSurveyRepetitionCount &&
                             !unhealthy.empty() && unhealthy.size() != repeated_tablets_.size();
    if (!is_clearing && (!has_transition || now >= transition_deadline_)) return false;
    repeated_tablets_ = std::move(unhealthy);

    absl::flat_hash_set<TabletId> tablet_ids;
    for (const CheckedTablet& tablet : repeated_tablets_) tablet_ids.insert(tablet.id);
    const absl::flat_hash_set<ServerId> server_ids = survey_.RestartTablets(std::move(tablet_ids));
    for (int index = 0; index < cluster_.tservers_size(); ++index) {
      TabletServerStatus& tserver = health_.status.tservers[index];
      // Where that is cheap, all are asked, since a move may have made any of them the leader.
      if (tserver.is_live && (!IsPaced() || server_ids.contains(ServerId(tserver.server_id)))) {
        queue_.push_back({&cluster_.tservers(index).server(), cluster_.mutable_tservers(index),
                          &tserver, /*may_retry=*/true});
      }
    }
    context_.scheduler().ScheduleTimer(context_.scheduler().ComputeDeadline(kSurveyRepetitionDelay),
                                       [self = shared_from_this()] { self->ContinueSurvey(); });
    return true;
  }

  void SurveyServer(SurveyCall call) {
    const ServerId server_id(call.server->server_id());
    survey_.AddServer(server_id, call.server->address());
    proto::GetServerStatusRequest request;
    request.set_include_replicas(true);
    request.set_is_for_health_check(true);
    const bool is_routable =
        std::ranges::count(cluster_.unroutable_server_ids(), server_id.value()) == 0;
    ++pending_call_count_;
    context_.rpc_client().Call<proto::GetServerStatusResponse>(
        {.address = is_routable ? call.server->address() : "",
         .cluster_id = context_.cluster_id(),
         .server_id = server_id},
        proto::METHOD_GET_SERVER_STATUS, request, {},
        [self = shared_from_this(), server_id, call](const auto& reply) mutable {
          const bool is_retried = !reply.ok() && std::exchange(call.may_retry, false);
          if (reply.ok()) {
            self->survey_.AddReplicas(server_id, reply->message);
            UpdateFacts(reply->message, *call.facts);
            if (call.tserver == nullptr) call.facts->set_is_live(reply->message.is_active());
          } else if (is_retried) {
            self->queue_.push_back(call);
          } else if (absl::IsUnauthenticated(reply.status()) &&
                     !IsConnectionFailure(reply.status())) {
            self->health_.refusal = reply.status();
          }
          if (call.tserver != nullptr && !is_retried) {
            UpdateServerStatus(reply.ok() ? &reply->message : nullptr, *call.tserver);
            // A server that either this client or the leader master cannot reach is a finding.
            if (!call.tserver->is_live) call.facts->set_is_live(false);
          }
          --self->pending_call_count_;
          self->ContinueSurvey();
        });
  }

  static void UpdateFacts(const proto::GetServerStatusResponse& response,
                          proto::ServerStatus& facts) {
    *facts.mutable_info() = response.info();
    *facts.mutable_disk() = response.disk();
    *facts.mutable_degradation() = response.degradation();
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
    cluster_.set_master_group_problem(catalog.reason);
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
      health_.refusal.Update(outcomes[index].refusal);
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
    using State = TabletHealth::State;
    const auto count_findings = [&](State state) -> uint64_t {
      return std::ranges::count(findings_, state, &Finding::state);
    };
    health_.unavailable_count = count_findings(State::kUnavailable);
    health_.under_replicated_count = count_findings(State::kUnderReplicated);
    for (Finding& finding : findings_) {
      if (finding.is_mismatch) ++health_.checksum_mismatch_count;
      health_.unhealthy_tablets.push_back(
          {finding.tablet.id.value(), finding.tablet.table->name, std::move(finding.reason)});
    }
    // The servers' own answers replace the leader's view. Only the leader knows of queued moves.
    cluster_.set_unavailable_count(health_.unavailable_count);
    cluster_.set_under_replicated_count(health_.under_replicated_count + health_.unavailable_count);
    cluster_.clear_lagging_count();
    cluster_.set_moving_count(std::max(cluster_.moving_count(), count_findings(State::kMoving)));
    diagnosis::HealthSummary verdict = diagnosis::AssessCluster(cluster_);
    if (const uint64_t count = health_.checksum_mismatch_count; count != 0) {
      verdict.AddFinding(diagnosis::FindingKind::kChecksumMismatch,
                         absl::StrCat("the replicas of ", count, " tablets differ"));
    }
    if (const uint64_t count = count_findings(State::kHealthy) - health_.checksum_mismatch_count;
        count != 0) {
      verdict.AddFinding(diagnosis::FindingKind::kUnverifiedChecksum,
                         absl::StrCat("the replicas of ", count, " tablets could not be compared"));
    }
    ReportVerdict(verdict);
  }

  void Fail(const absl::Status& status) {
    if (absl::IsUnauthenticated(status)) health_.refusal = status;
    diagnosis::HealthSummary verdict;
    verdict.AddFinding(diagnosis::FindingKind::kNoLeaderMaster, std::string(status.message()));
    ReportVerdict(verdict);
  }

  void ReportVerdict(const diagnosis::HealthSummary& verdict) {
    health_.state = verdict.GetState();
    health_.is_healthy = health_.state <= HealthState::kWarning;
    health_.findings = verdict.ListFindings();
    for (const HealthFinding& finding : health_.findings) {
      if (finding.severity > HealthState::kWarning) health_.problems.push_back(finding.message);
    }
    on_done_(std::move(health_));
  }

  CoreContext& context_;
  CatalogClient& catalog_;
  const ClusterCheckOptions options_;
  absl::AnyInvocable<void(ClusterHealth)> on_done_;
  proto::GetClusterStatusResponse cluster_;
  std::vector<TableDescriptionRef> tables_;
  std::vector<CheckedTablet> tablets_;
  std::vector<CheckedTablet> repeated_tablets_;
  int repetition_count_ = 0;
  MonotonicTime transition_deadline_;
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
                       .unavailable_count = response.unavailable_count(),
                       .feature_level = response.feature_level()};
  for (const proto::ServerAddress& master : response.masters()) {
    status.masters.push_back(master.address());
    if (master.server_id() == response.leader_master_id()) status.leader_master = master.address();
  }
  for (const auto& tserver : response.tservers()) {
    status.tservers.push_back({.server_id = tserver.server().server_id(),
                               .address = tserver.server().address(),
                               .http_address = tserver.info().http_address(),
                               .location = tserver.location(),
                               .is_live = tserver.is_live(),
                               .replica_count = tserver.replica_count(),
                               .leader_count = tserver.leader_count(),
                               .mode = static_cast<ServerMode>(tserver.mode()),
                               .version = tserver.info().version(),
                               .stored_bytes = tserver.disk().stored_bytes(),
                               .free_bytes = tserver.disk().free_bytes(),
                               .disk_level = static_cast<DiskLevel>(tserver.disk().level()),
                               .degradation = rpc::DescribeDegradation(tserver.degradation()),
                               .omitted_replica_count = tserver.omitted_replica_count(),
                               .may_have_omitted_replicas = tserver.may_have_omitted_replicas(),
                               .stop_blocked_reason = tserver.stop_blocked_reason()});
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
