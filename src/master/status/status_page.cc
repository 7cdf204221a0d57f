#include "master/status/status_page.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "absl/strings/str_replace.h"
#include "master/status/page_documents.h"

namespace nyala::master {
namespace {

struct View {
  std::string_view path;
  const char* template_id;  // In web/views.html.
  Json (*build_document)(const PageInput&);
};

constexpr std::array kViews = {
    View{"/", "overview", BuildOverview},   View{"/tables", "tables", BuildTableList},
    View{"/table", "table", BuildTable},    View{"/tablets", "tablets", BuildProblemList},
    View{"/tablet", "tablet", BuildTablet}, View{"/servers", "servers", BuildServerList},
    View{"/server", "server", BuildServer}, View{"/activity", "activity", BuildActivity},
};

// The build turns each file of web/ into a string literal.
constexpr char kPage[] =
#include "status/web/page.html.inc"
    ;
constexpr char kTemplates[] =
#include "status/web/parts.html.inc"
#include "status/web/views.html.inc"
    ;
constexpr char kStyles[] =
#include "status/web/status.css.inc"
    ;
constexpr char kScript[] =
#include "status/web/rendering.js.inc"
#include "status/web/status.js.inc"
    ;

Json DescribeHealth(const PageInput& input) {
  if (!input.verdict) return nullptr;
  Json findings = Json::array();
  for (const HealthFinding& finding : input.verdict->ListFindings()) {
    // A message may name any table.
    const bool is_hidden = input.request.user_name.has_value();
    findings.push_back(
        {{"kind", finding.kind},
         {"severity", GetHealthStateName(finding.severity)},
         {"message", is_hidden ? finding.kind : finding.message},
         {"next_step", is_hidden ? "The details need the role `reader`." : finding.next_step}});
  }
  return {{"state", GetHealthStateName(input.verdict->GetState())}, {"findings", findings}};
}

}  // namespace

std::optional<HttpResponse> FindAsset(const std::string& path) {
  if (path == "/status.css") return HttpResponse{200, kStyles, "text/css; charset=utf-8"};
  if (path == "/status.js") return HttpResponse{200, kScript, "text/javascript; charset=utf-8"};
  return std::nullopt;
}

bool IsPagePath(const std::string& path) {
  return std::ranges::count(kViews, path, &View::path) != 0;
}

std::optional<SurveyScope> GetSurveyScope(const MasterContext& context,
                                          const HttpRequest& request) {
  const uint64_t id = ParseNumber(request.GetParameter("id"));
  if (request.path == "/activity") return SurveyScope();
  if (request.path == "/table" && context.catalog.tables().contains(TableId(id))) {
    return SurveyScope{.table_id = TableId(id)};
  }
  if (const Tablet* tablet = context.catalog.tablets().Find(TabletId(id));
      request.path == "/tablet" && tablet != nullptr) {
    return SurveyScope{.table_id = tablet->table_id, .tablet_id = TabletId(id)};
  }
  if (const ServerView* server = FindRequestedServer(context, request);
      request.path == "/server" && server != nullptr) {
    return SurveyScope{.server_id = server->id};
  }
  return std::nullopt;
}

const proto::ServerStatus* FindLeaderMaster(const MasterContext& context) {
  const replication::Replica* replica = context.FindCatalogReplica();
  if (replica == nullptr) return nullptr;
  const auto leader = context.master_statuses.find(replica->GetLeaderId());
  return leader != context.master_statuses.end() && leader->second.is_live() ? &leader->second
                                                                             : nullptr;
}

HttpResponse RenderPage(const PageInput& input) {
  const MasterContext& context = input.context;
  const View& view = *std::ranges::find(kViews, input.request.path, &View::path);
  Json document = view.build_document(input);
  const unsigned status_code = document.is_null() ? 404 : 200;
  document["view"] = status_code == 200 ? view.template_id : "missing";
  document["master"] = context.options.host.advertised_address;
  document["cluster_id"] = FormatId(context.host.GetClusterId().value());
  document["is_leader"] = input.planner != nullptr;
  document["masters"] = ListMasters(context);
  document["health"] = DescribeHealth(input);
  if (const proto::ServerStatus* leader = FindLeaderMaster(context)) {
    document["leader"] = {{"address", leader->server().address()},
                          {"http_address", leader->info().http_address()}};
  }
  std::string text = document.dump(-1, ' ', false, Json::error_handler_t::replace);
  if (input.request.GetParameter("format") == "json") {
    return {status_code, std::move(text), "application/json"};
  }
  // Without "<", no name can end the script element that holds the document.
  absl::StrReplaceAll({{"<", "\\u003c"}}, &text);
  return {status_code,
          absl::StrReplaceAll(kPage, {{"{{templates}}", kTemplates}, {"{{document}}", text}}),
          "text/html; charset=utf-8"};
}

}  // namespace nyala::master
