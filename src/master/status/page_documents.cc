// The shared parts, the overview and the activity page.
#include "master/status/page_documents.h"

#include <functional>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "diagnosis/activity.h"

namespace nyala::master {
namespace {

constexpr size_t kOverviewListSize = 10;

Json DescribeTraffic(const char* kind, const proto::Traffic& traffic) {
  const auto estimate_quantile = [&](double quantile) -> Json {
    if (traffic.requests_per_second() == 0) return nullptr;
    return Histogram::EstimateQuantileSeconds(
        {traffic.latency_counts().data(), static_cast<size_t>(traffic.latency_counts_size())},
        quantile);
  };
  return {{"id", kind},
          {"requests_per_second", traffic.requests_per_second()},
          {"bytes_per_second", traffic.bytes_per_second()},
          {"median_seconds", estimate_quantile(0.5)},
          {"p99_seconds", estimate_quantile(0.99)}};
}

Json DescribeScan(const proto::ScanActivity& scan) {
  return {{"id", FormatId(scan.scan_id())},    {"caller", scan.caller()},
          {"table_id", scan.table_id()},       {"table", scan.table_name()},
          {"age_seconds", scan.age_seconds()}, {"busy_seconds", scan.busy_seconds()},
          {"byte_count", scan.byte_count()}};
}

Json DescribeClient(const proto::ClientActivity& client) {
  const proto::RequestTraffic& traffic = client.traffic();
  return {{"id", absl::StrFormat("%08x", client.client_id())},
          {"caller", client.caller()},
          {"concurrency", diagnosis::GetConcurrency(traffic)},
          {"writes_per_second", traffic.writes().requests_per_second()},
          {"gets_per_second", traffic.gets().requests_per_second()},
          {"scans_per_second", traffic.scans().requests_per_second()},
          {"bytes_per_second", diagnosis::GetBytesPerSecond(traffic)}};
}

Json RankUsages(const HttpRequest& request,
                const google::protobuf::RepeatedPtrField<proto::Usage>& usages,
                bool are_servers = false) {
  std::vector<proto::Usage> ranked(usages.begin(), usages.end());
  if (request.GetParameter("sort") == "size") {
    std::ranges::stable_sort(ranked, std::greater(), &proto::Usage::data_bytes);
  }
  ranked.resize(std::min(ranked.size(), kOverviewListSize));
  Json items = Json::array();
  for (const proto::Usage& usage : ranked) {
    items.push_back({{"id", are_servers ? FormatId(usage.id()) : absl::StrCat(usage.id())},
                     {"name", usage.name()},
                     {"table_id", usage.table_id()},
                     {"load_percent", diagnosis::GetLoadPercent(usage.load())},
                     {"data_bytes", usage.data_bytes()}});
  }
  return items;
}

Json DescribeProgress(const PageInput& input) {
  if (input.planner == nullptr) return nullptr;
  const RepairPlanner& planner = *input.planner;
  const auto& samples = input.copy_progress.samples();
  const size_t changing_count =
      std::max(planner.CountChangingTablets(), input.copy_progress.tablet_count());
  if (changing_count == 0 &&
      planner.problems().size() == planner.CountTablets(TabletCondition::kChangingLeader)) {
    if (samples.empty()) return nullptr;
    Json progress = DescribeState("Finished", HealthState::kHealthy);
    progress["age_seconds"] = ToSeconds(input.context.view.running_time() - samples.back().time);
    return progress;
  }
  if (changing_count == 0) {
    return planner.CountBlockedTablets() + planner.CountUnavailableTablets() != 0
               ? DescribeState("Blocked", HealthState::kUnavailable)
               : DescribeState("Waiting", HealthState::kDegraded);
  }
  Json progress = DescribeState("Running", HealthState::kRebalancing);
  progress["tablet_count"] = changing_count;
  if (!input.copy_progress.is_running()) return progress;
  progress["remaining_bytes"] = samples.back().remaining_bytes;
  progress["bytes_per_second"] = input.copy_progress.GetBytesPerSecond();
  if (const auto seconds = input.copy_progress.EstimateSecondsLeft()) {
    progress["seconds_left"] = *seconds;
  }
  for (const CopyProgress::Sample& sample : samples) {
    progress["samples"].push_back(sample.remaining_bytes);
  }
  return progress;
}

}  // namespace

ListPage::ListPage(const HttpRequest& request, size_t total_count, size_t page_size)
    : total_count(total_count),
      page_number(std::clamp<size_t>(ParseNumber(request.GetParameter("page")), 1,
                                     (std::max<size_t>(total_count, 1) - 1) / page_size + 1)),
      first_index((page_number - 1) * page_size),
      end_index(std::min(first_index + page_size, total_count)) {}

Json ListPage::DescribeItems(absl::FunctionRef<Json(size_t)> describe_item) const {
  Json items = Json::array();
  for (size_t index = first_index; index < end_index; ++index) {
    items.push_back(describe_item(index));
  }
  return {{"items", std::move(items)},
          {"total_count", total_count},
          {"first_number", first_index + 1},
          {"last_number", end_index},
          {"previous_page", page_number - 1},
          {"next_page", end_index < total_count ? page_number + 1 : 0}};
}

Json DescribeState(const std::string& state, HealthState severity) {
  return {{"state", state}, {"severity", GetHealthStateName(severity)}};
}

bool ContainsIgnoringCase(const std::string& text, const std::string& part) {
  return part.empty() ||
         absl::StrContains(absl::AsciiStrToLower(text), absl::AsciiStrToLower(part));
}

std::string GetSearchText(const HttpRequest& request) {
  return std::string(absl::StripAsciiWhitespace(request.GetParameter("q")));
}

uint64_t ParseNumber(const std::string& text) {
  uint64_t number = 0;
  return absl::SimpleAtoi(text, &number) ? number : 0;
}

std::string FormatId(uint64_t id) { return absl::StrFormat("%016x", id); }

Json ListMasters(const MasterContext& context) {
  Json masters = Json::array();
  const proto::ServerStatus* leader = FindLeaderMaster(context);
  for (const auto& [master_id, status] : context.master_statuses) {
    Json master = status.is_live() ? DescribeState(&status == leader ? "leader" : "follower",
                                                   HealthState::kHealthy)
                                   : DescribeState("unreachable", HealthState::kUnavailable);
    master.update({{"id", FormatId(master_id.value())},
                   {"address", status.server().address()},
                   {"http_address", status.info().http_address()},
                   {"version", status.info().version()},
                   {"free_bytes", status.has_disk() ? Json(status.disk().free_bytes()) : Json()}});
    masters.push_back(std::move(master));
  }
  std::sort(masters.begin(), masters.end(),
            [](const Json& left, const Json& right) { return left["address"] < right["address"]; });
  return masters;
}

Json DescribeSurvey(const PageInput& input) {
  if (input.survey == nullptr) return nullptr;
  const proto::GetActivityResponse& total = input.survey->total;
  Json scans = Json::array();
  for (const proto::ScanActivity& scan : total.scans()) scans.push_back(DescribeScan(scan));
  Json clients = Json::array();
  for (const auto& client : total.clients()) clients.push_back(DescribeClient(client));
  // The clients' rates cover all tables.
  if (input.request.user_name) clients.clear();
  const Duration age = input.context.runtime.clock.GetMonotonicTime() - input.survey->start_time;
  return {{"age_seconds", ToSeconds(age)},
          {"unanswered_server_count", total.unanswered_server_count()},
          {"uncounted_tablet_count", input.survey->uncounted_tablet_count},
          {"row_count", total.row_count()},
          {"stored_bytes", total.stored_bytes()},
          {"memtable_bytes", total.memtable_bytes()},
          {"written_rows_per_second", total.written_rows_per_second()},
          {"traffic", Json::array({DescribeTraffic("Writes", total.traffic().writes()),
                                   DescribeTraffic("Point reads", total.traffic().gets()),
                                   DescribeTraffic("Scans", total.traffic().scans())})},
          {"servers", RankUsages(input.request, total.servers(), /*are_servers=*/true)},
          {"tables", RankUsages(input.request, total.tables())},
          {"tablets", RankUsages(input.request, total.tablets())},
          {"scans", std::move(scans)},
          {"clients", std::move(clients)}};
}

Json BuildActivity(const PageInput& input) {
  return Json::object({{"activity", DescribeSurvey(input)}});
}

Json BuildOverview(const PageInput& input) {
  const MasterContext& context = input.context;
  size_t server_count = 0;
  size_t live_count = 0;
  uint64_t stored_bytes = 0;
  for (const auto& [server_id, server] : context.view.servers()) {
    const bool is_retired = !server.IsLive() && IsServerDrained(context, server);
    if (context.view.IsServerListed(server) && !is_retired) ++server_count;
    if (!server.IsLive()) continue;
    ++live_count;
    if (server.disk) stored_bytes += server.disk->stored_bytes();
  }
  Json overview = {{"server_count", server_count},
                   {"live_server_count", live_count},
                   {"table_count", context.catalog.tables().size()},
                   {"tablet_count", context.catalog.tablets().size()},
                   {"stored_bytes", stored_bytes},
                   {"feature_level", context.catalog.feature_level()},
                   {"progress", DescribeProgress(input)},
                   {"conditions", CountTabletsByCondition(input)},
                   {"servers", ListServers(input, kOverviewListSize)},
                   {"tables", ListTables(input, kOverviewListSize)}};
  const TabletId tablet_id(ParseNumber(GetSearchText(input.request)));
  if (context.catalog.tablets().Find(tablet_id) != nullptr) {
    overview["tablets"]["items"].push_back(SummarizeTablet(input, tablet_id));
  }
  return overview;
}

}  // namespace nyala::master
