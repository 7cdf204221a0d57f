#include "master/status/status_page.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_replace.h"
#include "rpc/degradation.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxListedTabletCount = 10;
constexpr size_t kMaxListedTableCount = 1000;

constexpr char kPageHead[] = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><title>Nyala</title>
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="refresh" content="2">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
:root{color-scheme:light dark;--good:#1a7f37;--warn:#9a6700;--bad:#cf222e;--line:#8884}
@media(prefers-color-scheme:dark){:root{--good:#3fb950;--warn:#d29922;--bad:#f85149}}
body{font:15px/1.45 system-ui,sans-serif;max-width:68em;margin:1.5em auto;padding:0 1em}
h1{font-size:1.4em;margin:0}h2{font-size:1.1em;margin:1.6em 0 .4em}
small,th,dt{color:GrayText;font-weight:400}
table{border-collapse:collapse;width:100%}
@media(max-width:44em){table{display:block;overflow-x:auto;white-space:nowrap}}
th,td{text-align:left;padding:.25em .8em .25em 0;border-bottom:1px solid var(--line);
overflow-wrap:anywhere}
.number{text-align:right;font-variant-numeric:tabular-nums}
.good{color:var(--good)}.warn{color:var(--warn)}.bad{color:var(--bad)}
#health{font-size:1.2em;font-weight:600;border-left:6px solid;padding:.5em .8em;background:#8881}
dl{display:flex;flex-wrap:wrap;gap:.5em 3em}dd{margin:0;font-size:1.6em}
svg{width:100%;font-size:13px;fill:GrayText}
</style></head><body>
)";

std::string FormatCount(size_t count) {
  std::string digits = absl::StrCat(count);
  for (size_t end = digits.size(); end > 3; end -= 3) digits.insert(end - 3, 1, ',');
  return digits;
}

std::string FormatSeconds(Duration duration) {
  const int64_t seconds = duration / 1s;
  if (seconds < 120) return absl::StrCat(seconds, " s");
  return seconds < 7200 ? absl::StrCat(seconds / 60, " min") : absl::StrCat(seconds / 3600, " h");
}

std::string MakeNumberCell(size_t count) {
  return absl::StrCat("<td class=number>", FormatCount(count), "</td>");
}

const std::string& GetTableName(const Table& table) {
  return table.IsVisible() ? table.info.name() : table.operation->target().name();
}

void AppendHealth(const MasterContext& context, const RepairPlanner& planner, std::string& page) {
  const size_t unavailable_count = planner.CountUnavailableTablets();
  const size_t under_replicated_count = planner.under_replicated_count();
  if (unavailable_count != 0) {
    absl::StrAppend(&page, "<p id=health class=bad>Unavailable: ", FormatCount(unavailable_count),
                    " tablets have no leader</p>");
  } else if (under_replicated_count != 0) {
    absl::StrAppend(&page,
                    "<p id=health class=warn>Degraded: ", FormatCount(under_replicated_count),
                    " tablets lack a replica; all are available</p>");
  } else {
    page += "<p id=health class=good>Healthy: every tablet has a leader and all its replicas</p>";
  }
  if (const std::string reason = planner.DescribeBlockedRepair(); !reason.empty()) {
    absl::StrAppend(&page, "<p class=bad>", EscapeHtml(reason), "</p>");
  }

  size_t server_count = 0;
  size_t live_count = 0;
  for (const auto& [server_id, server] : context.view.servers()) {
    if (context.view.IsServerListed(server)) ++server_count;
    if (server.IsLive()) ++live_count;
  }
  const auto append_figure = [&](const char* label, const std::string& value) {
    absl::StrAppend(&page, "<div><dt>", label, "</dt><dd>", value, "</dd></div>");
  };
  page += "<dl>";
  append_figure("Live tablet servers",
                absl::StrCat(FormatCount(live_count), " of ", FormatCount(server_count)));
  append_figure("Tables", FormatCount(context.catalog.tables().size()));
  append_figure("Tablets", FormatCount(context.catalog.tablets().size()));
  append_figure("Under-replicated", FormatCount(under_replicated_count));
  append_figure("Unavailable", FormatCount(unavailable_count));
  page += "</dl>";
}

// Extrapolates the last 30 samples.
std::string EstimateTimeLeft(const std::deque<ReplicaManager::ProgressSample>& samples) {
  const auto& last = samples.back();
  const auto& first = samples[samples.size() - std::min<size_t>(samples.size(), 30)];
  if (first.remaining_count <= last.remaining_count) return "time left unknown";
  const auto finished_count = static_cast<int64_t>(first.remaining_count - last.remaining_count);
  const Duration time_left =
      (last.time - first.time) / finished_count * static_cast<int64_t>(last.remaining_count);
  return absl::StrCat("about ", FormatSeconds(time_left + 1s), " left");
}

void AppendProgress(const MasterContext& context, const ReplicaManager& manager,
                    std::string& page) {
  const auto& samples = manager.progress();
  if (samples.empty()) return;
  const auto& last = samples.back();
  const Duration span = std::max<Duration>(last.time - samples.front().time, 1s);
  page += "<h2>Repairs and moves</h2><p id=progress>";
  const size_t remaining_count = manager.repair_planner().CountChangingTablets();
  if (remaining_count == 0) {
    absl::StrAppend(&page, "Finished ", FormatSeconds(context.view.running_time() - last.time),
                    " ago</p>");
  } else {
    absl::StrAppend(&page, FormatCount(remaining_count), " tablets remain, ",
                    EstimateTimeLeft(samples), "</p>");
  }

  const size_t max_count =
      std::ranges::max(samples, {}, &ReplicaManager::ProgressSample::remaining_count)
          .remaining_count;
  std::string points;
  for (const auto& sample : samples) {
    absl::StrAppend(&points, 70 + 920 * (sample.time - samples.front().time).count() / span.count(),
                    ",", 130 - 120 * sample.remaining_count / std::max<size_t>(max_count, 1), " ");
  }
  absl::StrAppendFormat(
      &page,
      R"(<svg viewBox="0 0 1000 152" role="img" aria-label="Remaining tablets over time">)"
      R"(<polygon points="70,130 %s990,130" fill="#2f81f733"/>)"
      R"(<polyline points="%s" fill="none" stroke="#2f81f7" stroke-width="2"/>)"
      R"(<path d="M70 10V130H990" fill="none" stroke="#888"/>)"
      R"(<text x="62" y="15" text-anchor="end">%s</text>)"
      R"(<text x="62" y="134" text-anchor="end">0</text><text x="70" y="148">0 s</text>)"
      R"(<text x="990" y="148" text-anchor="end">%s</text></svg>)",
      points, points, FormatCount(max_count), FormatSeconds(span));
}

std::string DescribeMembers(const ClusterView& view, const Configuration& configuration) {
  std::string text;
  for (const Member& member : configuration.members) {
    const ServerView* server = view.FindServer(member.id.server_id);
    if (server == nullptr) continue;
    absl::StrAppend(&text, text.empty() ? "" : ", ",
                    server->IsLive() ? "<span>" : "<span class=bad>", EscapeHtml(server->address));
    if (!server->IsLive()) absl::StrAppend(&text, " (", DescribeServerState(server->state), ")");
    absl::StrAppend(&text, member.can_vote() ? "" : " (learner)", "</span>");
  }
  return text;
}

void AppendTabletProblems(const MasterContext& context, const RepairPlanner& planner,
                          std::string& page) {
  if (planner.problems().empty()) return;
  page += "<h2>Unhealthy and changing tablets</h2><table id=conditions>";
  page += "<tr><th>Reason</th><th class=number>Tablets</th></tr>";
  // The most severe conditions get the rows of the list.
  std::array<size_t, kTabletConditionCount> row_budgets{};
  size_t listed_count = 0;
  for (size_t index = 0; index < kTabletConditionCount; ++index) {
    const auto condition = static_cast<TabletCondition>(index);
    const size_t count = planner.CountTablets(condition);
    if (count == 0) continue;
    absl::StrAppend(&page, "<tr><td>", DescribeCondition(condition), "</td>", MakeNumberCell(count),
                    "</tr>");
    row_budgets[index] = std::min(count, kMaxListedTabletCount - listed_count);
    listed_count += row_budgets[index];
  }

  std::array<std::string, kTabletConditionCount> rows;
  for (const auto& [tablet_id, problem] : planner.problems()) {
    const auto index = static_cast<size_t>(problem.condition);
    if (row_budgets[index] == 0) continue;
    --row_budgets[index];
    const Tablet* tablet = context.catalog.tablets().Find(tablet_id);
    if (tablet == nullptr) continue;
    absl::StrAppend(&rows[index], "<tr><td>", tablet_id.value(), "</td><td>",
                    EscapeHtml(GetTableName(context.catalog.GetTable(tablet->table_id))),
                    "</td><td>", DescribeMembers(context.view, tablet->configuration), "</td><td>",
                    DescribeCondition(problem.condition), "</td></tr>");
  }
  absl::StrAppend(&page, "</table><p>The ", listed_count,
                  " most severe:</p><table id=tablets>"
                  "<tr><th>Tablet</th><th>Table</th><th>Members</th><th>Reason</th></tr>");
  for (const std::string& condition_rows : rows) page += condition_rows;
  page += "</table>";
}

void AppendMasters(const MasterContext& context, std::string& page) {
  const replication::Replica* replica = context.FindCatalogReplica();
  if (replica == nullptr) return;
  page += "<h2>Masters</h2><table id=masters><tr><th>Address</th><th>Role</th></tr>";
  for (const proto::ServerAddress& master : context.ListMasters()) {
    const bool is_leader = ServerId(master.server_id()) == replica->GetLeaderId();
    absl::StrAppend(&page, "<tr><td>", EscapeHtml(master.address()), "</td><td>",
                    is_leader ? "leader" : "member", "</td></tr>");
  }
  page += "</table>";
}

void AppendServers(const MasterContext& context, std::string& page) {
  std::vector<const ServerView*> servers;
  for (const auto& [server_id, server] : context.view.servers()) {
    if (context.view.IsServerListed(server)) servers.push_back(&server);
  }
  std::ranges::stable_sort(servers, {}, [](const ServerView* server) {
    return std::pair<bool, std::string_view>(server->AcceptsReplicas() && !server->IsDegraded(),
                                             server->address);
  });
  page +=
      "<h2>Tablet servers</h2><table id=servers><tr><th>Address</th><th>Location</th><th>State</th>"
      "<th class=number>Replicas</th><th class=number>Leaders</th><th class=number>Incoming</th>"
      "<th class=number>Peers</th><th class=number>Stored MiB</th>"
      "<th class=number>Free MiB</th></tr>";
  for (const ServerView* server : servers) {
    const ServerLoad& load = context.catalog.load().GetServerLoad(server->id);
    std::string state = DescribeServerState(server->state);
    if (!server->IsLive()) {
      absl::StrAppend(&state, ", last active ",
                      FormatSeconds(context.view.running_time() - server->silence_start_time),
                      " ago");
    }
    if (server->mode == proto::SERVER_MODE_MAINTENANCE) state += ", in maintenance";
    if (server->mode == proto::SERVER_MODE_DRAINING) {
      state += load.member_count == 0 ? ", drained" : ", draining";
    }
    const proto::DiskStatus disk = server->disk.value_or(proto::DiskStatus());
    if (disk.level() == proto::DiskStatus::LOW) state += ", low on disk space";
    if (disk.level() == proto::DiskStatus::FULL) state += ", disk full";
    if (server->IsDegraded()) {
      state += ", degraded: " + EscapeHtml(rpc::DescribeDegradation(server->degradation));
    }
    const char* live_style = server->AcceptsReplicas() && !server->IsDegraded() ? "good" : "warn";
    absl::StrAppend(
        &page, "<tr><td>", EscapeHtml(server->address), "</td><td>", EscapeHtml(server->location),
        "</td><td class=", server->IsLive() ? live_style : "bad", ">", state, "</td>",
        MakeNumberCell(load.member_count),
        MakeNumberCell(server->IsLive() ? server->leader_count : 0),
        MakeNumberCell(load.incoming_count), MakeNumberCell(load.shared_tablet_counts.size()),
        MakeNumberCell(disk.stored_bytes() / kMiB), MakeNumberCell(disk.free_bytes() / kMiB),
        "</tr>");
  }
  page += "</table>";
}

const char* DescribeOperation(const Table& table) {
  if (!table.operation) return "ready";
  if (table.operation->is_drop()) return "being dropped";
  return table.IsVisible() ? "being altered" : "being created";
}

void AppendTables(const Catalog& catalog, std::string& page) {
  page +=
      "<h2>Tables</h2><table id=tables><tr><th>Name</th><th>State</th><th class=number>Tablets</th>"
      "<th class=number>Ranges</th><th class=number>Hash buckets</th>"
      "<th class=number>Replication factor</th></tr>";
  size_t row_count = 0;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (row_count++ == kMaxListedTableCount) {
      absl::StrAppend(&page, "<tr><td colspan=6>and ",
                      FormatCount(catalog.tables().size() - kMaxListedTableCount),
                      " more</td></tr>");
      break;
    }
    absl::StrAppend(
        &page, "<tr><td>", EscapeHtml(GetTableName(table)), "</td><td>", DescribeOperation(table),
        "</td>", MakeNumberCell(table.tablet_ids.size()), MakeNumberCell(table.info.ranges_size()),
        MakeNumberCell(table.info.ranges().empty() ? 0 : table.slots.runs().back().bucket_count),
        MakeNumberCell(table.GetReplicationFactor()), "</tr>");
  }
  page += "</table>";
}

}  // namespace

std::string EscapeHtml(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string RenderStatusPage(const MasterContext& context, const ReplicaManager* replica_manager) {
  std::string page = kPageHead;
  absl::StrAppendFormat(&page, "<h1>Nyala <small>master %s, cluster %016x</small></h1>",
                        EscapeHtml(context.options.host.advertised_address),
                        context.host.GetClusterId().value());
  if (replica_manager != nullptr) {
    AppendHealth(context, replica_manager->repair_planner(), page);
    AppendProgress(context, *replica_manager, page);
    AppendTabletProblems(context, replica_manager->repair_planner(), page);
  } else {
    absl::StrAppend(&page, "<p id=health class=warn>",
                    context.FindCatalogReplica() == nullptr
                        ? EscapeHtml(context.MakeNotLeaderError().message())
                        : "This master does not lead; the leader's page shows the tablets' health",
                    "</p>");
  }
  AppendServers(context, page);
  AppendTables(context.catalog, page);
  AppendMasters(context, page);
  page += "</body></html>\n";
  return page;
}

}  // namespace nyala::master
