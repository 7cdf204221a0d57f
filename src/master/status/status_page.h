// The masters' web pages. Each is a JSON document, which web/status.js renders and refreshes.
#pragma once

#include <optional>
#include <string>

#include "base/http_message.h"
#include "diagnosis/health_summary.h"
#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "master/status/activity_surveyor.h"
#include "master/status/copy_progress.h"

namespace nyala::master {

struct PageInput {
  const MasterContext& context;
  const RepairPlanner* planner;  // Null unless this master leads.
  std::optional<diagnosis::HealthSummary>
      verdict;  // Unset if a follower's leader has not answered.
  const CopyProgress& copy_progress;
  const HttpRequest& request;
  const Survey* survey;  // Of GetSurveyScope(). May be null.
};

std::optional<HttpResponse> FindAsset(const std::string& path);

bool IsPagePath(const std::string& path);

// Unset if the page needs nothing from the tablet servers.
std::optional<SurveyScope> GetSurveyScope(const MasterContext& context, const HttpRequest& request);

// Takes time in proportion to the number of servers and tables. Requires IsPagePath().
HttpResponse RenderPage(const PageInput& input);

// Null unless a live master is known to lead.
const proto::ServerStatus* FindLeaderMaster(const MasterContext& context);

// A table that is being created has only its target.
inline const proto::TableInfo& GetShownInfo(const Table& table) {
  return table.IsVisible() ? table.info : table.GetLatestInfo();
}

}  // namespace nyala::master
