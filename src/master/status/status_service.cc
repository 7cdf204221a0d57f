#include "master/status/status_service.h"

#include <utility>

#include "master/access/page_access.h"
#include "master/status/master_metrics.h"
#include "master/status/status_page.h"

namespace nyala::master {
namespace {

constexpr Duration kProgressInterval = 1s;
// A slow tablet server must not make a page look as if its master had stopped.
constexpr Duration kPageSurveyTimeout = 700ms;

}  // namespace

StatusService::StatusService(MasterContext& context, const std::optional<Leader>& leader,
                             rpc::RpcServer& rpc_server)
    : context_(context), leader_(leader) {
  rpc_server.RegisterMethod<proto::GetTableNamesRequest>(
      proto::METHOD_GET_TABLE_NAMES, [this](const auto& request, rpc::ServerCallPtr call) {
        proto::GetTableNamesResponse response;
        const auto& tables = context_.catalog.tables();
        for (const uint64_t table_id : request.table_ids()) {
          const auto table = tables.find(TableId(table_id));
          response.add_names(table == tables.end() ? "" : GetShownInfo(table->second).name());
        }
        call->Respond(response);
      });
}

void StatusService::RunTick() {
  const RepairPlanner* planner = leader_ ? &leader_->replica_manager.repair_planner() : nullptr;
  UpdateGauges(context_, planner);
  master_monitor_.RunTick();
  const Duration now = context_.view.running_time();
  if (now < next_progress_time_) return;
  next_progress_time_ = now + kProgressInterval;
  surveyor_.RemoveOldSurveys();
  if (planner != nullptr) {
    const size_t move_count =
        leader_->replica_manager.replica_balancer().EstimateUnplannedMoveCount();
    copy_progress_.RecordBacklog(
        now, MeasureCopyBacklog(context_.catalog, context_.view, *planner, move_count));
  } else {
    copy_progress_ = {};
  }
}

void StatusService::GetVerdict(VerdictFetcher::Callback on_done) {
  if (leader_) return on_done(diagnosis::AssessCluster(leader_->admin_service.DescribeCluster()));
  if (const proto::ServerStatus* leader = FindLeaderMaster(context_)) {
    return verdict_fetcher_.FetchVerdict(leader->server(), std::move(on_done));
  }
  std::string message = "this master knows no leader; DDL and repair wait for one";
  if (context_.FindCatalogReplica() == nullptr) {
    message = context_.MakeNotLeaderError().message();
  } else if (!context_.host.IsActive()) {
    message = context_.host.DescribeInactivity();
  }
  diagnosis::HealthSummary verdict;
  verdict.AddFinding(diagnosis::FindingKind::kNoLeaderMaster, std::move(message));
  on_done(verdict);
}

bool StatusService::ServePage(const HttpRequest& request, HttpResponder& respond) {
  if (std::optional<HttpResponse> asset = FindAsset(request.path)) {
    respond(*std::move(asset));
    return true;
  }
  if (!IsPagePath(request.path)) return false;
  if (request.user_name && request.path == "/") {
    return ServePage({"/tables", request.parameters, request.user_name}, respond);
  }
  if (std::optional<HttpResponse> refusal = FindPageRefusal(context_.catalog, request)) {
    respond(*std::move(refusal));
    return true;
  }
  GetVerdict([this, request, respond = std::move(respond)](const auto& verdict) mutable {
    auto render = [this, request, verdict,
                   respond = std::move(respond)](const Survey* survey) mutable {
      respond(RenderPage({context_, leader_ ? &leader_->replica_manager.repair_planner() : nullptr,
                          verdict, copy_progress_, request, survey}));
    };
    if (const std::optional<SurveyScope> scope = GetSurveyScope(context_, request)) {
      surveyor_.GetSurvey(*scope, kPageSurveyTimeout, std::move(render));
    } else {
      render(nullptr);
    }
  });
  return true;
}

MetricValues StatusService::GetLeaderMetrics() const {
  if (!leader_) return {};
  MetricValues values =
      GetTableMetrics(context_.catalog, leader_->replica_manager.repair_planner());
  const proto::GetClusterStatusResponse cluster = leader_->admin_service.DescribeCluster();
  values.merge(GetStandbyMetrics(cluster));
  values.merge(GetHealthMetrics(diagnosis::AssessCluster(cluster)));
  return values;
}

}  // namespace nyala::master
