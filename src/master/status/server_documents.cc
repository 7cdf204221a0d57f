// The documents of the server list and of one server's page.
#include <algorithm>
#include <iterator>
#include <tuple>

#include "absl/strings/numbers.h"
#include "master/status/page_documents.h"
#include "rpc/degradation.h"

namespace nyala::master {
namespace {

struct ListedServer {
  const ServerView* server = nullptr;
  std::string state;
  HealthState severity = HealthState::kHealthy;
};

ListedServer AssessServer(const MasterContext& context, const ServerView& server) {
  const bool is_drained = IsServerDrained(context, server);
  if (is_drained && !server.IsLive()) return {&server, "retired"};
  ListedServer listed{&server, "live"};
  if (!server.IsLive()) {
    listed.state = server.state == ServerState::kLost ? "lost" : "unreachable";
    listed.severity = HealthState::kUnavailable;
  }
  const auto add_state = [&](bool applies, const char* state, HealthState severity) {
    if (!applies) return;
    absl::StrAppend(&listed.state, ", ", state);
    listed.severity = std::max(listed.severity, severity);
  };
  const auto disk_level = server.disk ? server.disk->level() : proto::DiskStatus::NORMAL;
  add_state(server.mode == proto::SERVER_MODE_MAINTENANCE, "in maintenance", HealthState::kWarning);
  add_state(server.mode == proto::SERVER_MODE_DRAINING, is_drained ? "drained" : "draining",
            HealthState::kRebalancing);
  add_state(disk_level == proto::DiskStatus::LOW, "disk low", HealthState::kWarning);
  add_state(disk_level == proto::DiskStatus::FULL, "disk full", HealthState::kDegraded);
  add_state(server.IsDegraded(), "degraded", HealthState::kDegraded);
  return listed;
}

Json SummarizeServer(const MasterContext& context, const ListedServer& listed) {
  const ServerView& server = *listed.server;
  Json summary = DescribeState(listed.state, listed.severity);
  summary.update({{"id", FormatId(server.id.value())},
                  {"address", server.address},
                  {"location", server.location},
                  {"version", server.info.version()},
                  {"replica_count", context.catalog.load().GetServerLoad(server.id).member_count},
                  {"leader_count", server.IsLive() ? server.leader_count : 0}});
  if (server.disk) {
    summary["stored_bytes"] = server.disk->stored_bytes();
    summary["free_bytes"] = server.disk->free_bytes();
  }
  if (!server.IsLive()) {
    summary["silence_seconds"] = ToSeconds(context.view.running_time() - server.silence_start_time);
  }
  return summary;
}

// A server that is down may still report, as of its last heartbeat, replicas that were replaced.
std::vector<TabletId> ListCurrentReplicas(const Catalog& catalog, const ServerView& server) {
  std::vector<TabletId> tablet_ids;
  const auto add_tablet = [&](TabletId tablet_id) {
    const Tablet* tablet = catalog.tablets().Find(tablet_id);
    if (tablet != nullptr && tablet->configuration.FindMember(server.id) != nullptr) {
      tablet_ids.push_back(tablet_id);
    }
  };
  for (const auto& [tablet_id, added_index] : server.inventory) add_tablet(tablet_id);
  // Only the catalog knows the replicas of a server that this master has not heard.
  if (server.inventory.empty() && catalog.load().GetServerLoad(server.id).member_count > 0) {
    for (const auto& [table_id, table] : catalog.tables()) {
      std::ranges::for_each(table.tablet_ids, add_tablet);
    }
    std::ranges::sort(tablet_ids);
  }
  return tablet_ids;
}

}  // namespace

bool IsServerDrained(const MasterContext& context, const ServerView& server) {
  return server.mode == proto::SERVER_MODE_DRAINING &&
         context.catalog.load().GetServerLoad(server.id).member_count == 0;
}

const ServerView* FindRequestedServer(const MasterContext& context, const HttpRequest& request) {
  uint64_t id = 0;
  if (!absl::SimpleHexAtoi(request.GetParameter("id"), &id)) return nullptr;
  return context.view.FindServer(ServerId(id));
}

Json ListServers(const PageInput& input, size_t page_size) {
  const MasterContext& context = input.context;
  const std::string search_text = GetSearchText(input.request);
  const auto matches = [&](const std::string& text) {
    return ContainsIgnoringCase(text, search_text);
  };
  std::vector<ListedServer> servers;
  for (const auto& [server_id, server] : context.view.servers()) {
    if (!context.view.IsServerListed(server)) continue;
    ListedServer listed = AssessServer(context, server);
    if (matches(server.address) || matches(server.location) || matches(listed.state) ||
        matches(server.info.version()) || search_text == FormatId(server_id.value())) {
      servers.push_back(std::move(listed));
    }
  }
  const ListPage page(input.request, servers.size(), page_size);
  page.SortElements(servers, [](const ListedServer& listed) {
    return std::tuple(-static_cast<int>(listed.severity), std::string_view(listed.server->address),
                      listed.server->id);
  });
  return page.DescribeItems([&](size_t index) { return SummarizeServer(context, servers[index]); });
}

Json BuildServerList(const PageInput& input) {
  return Json::object({{"servers", ListServers(input, ListPage::kDefaultSize)}});
}

Json BuildServer(const PageInput& input) {
  const MasterContext& context = input.context;
  const ServerView* server = FindRequestedServer(context, input.request);
  if (server == nullptr) return nullptr;
  const ServerLoad& load = context.catalog.load().GetServerLoad(server->id);
  const std::vector<TabletId> tablet_ids = ListCurrentReplicas(context.catalog, *server);
  Json document = SummarizeServer(context, AssessServer(context, *server));
  document.update({{"http_address", server->info.http_address()},
                   {"degradation", rpc::DescribeDegradation(server->degradation)},
                   {"certificate_expiry_time", server->info.certificate_expiry_time()},
                   {"memory_limit_bytes", server->memory_limit_bytes},
                   {"incoming_count", load.incoming_count},
                   {"peer_count", load.shared_tablet_counts.size()},
                   {"activity", server->IsLive() ? DescribeSurvey(input) : Json()}});
  document["tablets"] = ListPage(input.request, tablet_ids.size()).DescribeItems([&](size_t index) {
    return SummarizeTablet(input, tablet_ids[index]);
  });
  return document;
}

}  // namespace nyala::master
