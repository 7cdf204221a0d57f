#include "master/purge/purge_driver.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::master {
namespace {

using Request = proto::PurgeServerRequest;

// For each server. In a large cluster, the second limits a purge to 1,000 calls a second.
constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kPollIntervalPerServer = 1ms;
// Keeps a server that has finished a round from forgetting the purge.
constexpr Duration kIdlePollInterval = 10s;
// Outlasts a restart.
constexpr Duration kResponseTimeout = 30s;
constexpr size_t kMaxWaitingServerCount = 8;  // In a description of the remaining work.

// An operator has taken the server out of the cluster, or it never was in it.
bool HasLeftCluster(const Catalog& catalog, const ServerView& server) {
  if (server.state == ServerState::kLost) return true;
  return server.state == ServerState::kDead &&
         catalog.load().GetServerLoad(server.id).member_count == 0 &&
         (server.mode == proto::SERVER_MODE_DRAINING || !catalog.servers().contains(server.id));
}

}  // namespace

PurgeDriver::PurgeDriver(MasterContext& context, const proto::PurgeTableRequest& request)
    : context_(context),
      max_timestamp_(request.timestamp() != 0 ? request.timestamp()
                                              : std::numeric_limits<Timestamp>::max()) {
  request_.set_purge_id(context.runtime.random.GenerateUint64());
  request_.set_table_id(request.table_id());
  request_.set_forgets_deleted_keys(request.forgets_deleted_keys());
  request_.set_schema(context.catalog.GetTable(TableId(request.table_id())).info.schema());
}

void PurgeDriver::RunStep() {
  if (outcome_ || is_confirming_leadership_) return;
  UpdateServers();
  const Duration now = context_.view.running_time();
  if (IsDelayed()) {
    if (now < *delay_end_time_) return;
    StartRound(Request::REPLICAS);
  }
  bool lacks_member = false;
  for (auto& [server_id, server] : servers_) {
    if (!server.is_finished) {
      server.is_unreachable |= now - server.response_time > kResponseTimeout;
    }
    if (server.is_unreachable) {
      lacks_member |= context_.catalog.load().GetServerLoad(server_id).member_count != 0;
    } else if (!server.is_polled && now >= server.next_poll_time &&
               !(server.is_finished && request_.stage() != Request::REPLICAS)) {
      PollServer(server_id, server);
    }
  }
  // The other members would have to drop the log entries with which it can catch up.
  if (lacks_member) return SetOutcome();
  if (!IsRoundFinished()) return;
  // A deposed leader may not know of all servers.
  is_confirming_leadership_ = true;
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this](const absl::StatusOr<LogIndex>& index) {
        is_confirming_leadership_ = false;
        UpdateServers();
        if (index.ok() && IsRoundFinished()) EndRound();
        context_.request_step();
      }));
}

void PurgeDriver::UpdateServers() {
  std::erase_if(servers_, [&](const auto& entry) {
    const ServerView* server = context_.view.FindServer(entry.first);
    return server == nullptr || HasLeftCluster(context_.catalog, *server);
  });
  for (const auto& [server_id, view] : context_.view.servers()) {
    if (HasLeftCluster(context_.catalog, view)) continue;
    const auto [entry, is_new] = servers_.try_emplace(server_id);
    entry->second.address = view.address;
    if (is_new) entry->second.response_time = context_.view.running_time();
  }
}

bool PurgeDriver::IsRoundFinished() const {
  return std::ranges::all_of(servers_, [](const auto& entry) {
    return entry.second.is_finished || entry.second.is_unreachable;
  });
}

void PurgeDriver::PollServer(ServerId server_id, Server& server) {
  server.is_polled = true;
  context_.CallTabletServer<proto::PurgeServerResponse>(
      server_id, proto::METHOD_PURGE_SERVER, request_,
      guard_.Wrap([this, server_id, round = request_.round()](const auto& reply) {
        const auto entry = servers_.find(server_id);
        if (entry == servers_.end()) return;
        Server& polled = entry->second;
        polled.is_polled = false;
        if (round != request_.round()) return;
        polled.next_poll_time =
            context_.view.running_time() +
            std::max(kMinPollInterval, std::ssize(servers_) * kPollIntervalPerServer);
        if (reply.ok()) return HandleResponse(polled, reply->message);
        polled.remaining_work = absl::StrCat("not answering: ", reply.status().message());
      }));
}

void PurgeDriver::HandleResponse(Server& server, const proto::PurgeServerResponse& response) {
  server.response_time = context_.view.running_time();
  max_server_timestamp_ = std::max(max_server_timestamp_, response.server_timestamp());
  if (request_.stage() == Request::FILES && response.has_unpurged_replica()) {
    return StartRound(Request::REPLICAS);
  }
  server.remaining_work = response.remaining_work();
  server.is_finished = server.remaining_work.empty();
  server.generation = response.generation();
  server.unpurged_paths.assign(response.unpurged_paths().begin(), response.unpurged_paths().end());
  if (!server.is_finished) return;
  server.next_poll_time = server.response_time + kIdlePollInterval;
  context_.request_step();
}

void PurgeDriver::EndRound() {
  if (request_.stage() == Request::FILES) return SetOutcome();
  if (request_.stage() == Request::CLOCK) {
    // A server's clock is above every write that it has applied.
    request_.set_timestamp(std::clamp<Timestamp>(max_server_timestamp_, 1, max_timestamp_));
    delay_end_time_ = context_.view.running_time() + context_.options.purge_delay;
    return;
  }
  const bool is_stable = std::ranges::all_of(servers_, [](const auto& entry) {
    const Server& server = entry.second;
    return server.is_unreachable || server.previous_generation == server.generation;
  });
  StartRound(is_stable ? Request::FILES : Request::REPLICAS);
}

void PurgeDriver::StartRound(Request::Stage stage) {
  for (auto& [server_id, server] : servers_) {
    server.previous_generation.reset();
    if (request_.stage() == Request::REPLICAS) server.previous_generation = server.generation;
    server.is_finished = false;
    server.remaining_work.clear();
    server.response_time = server.next_poll_time = context_.view.running_time();
  }
  request_.set_stage(stage);
  request_.set_round(request_.round() + 1);
  context_.runtime.metrics.CountEvent("master_purge_rounds_total");
}

void PurgeDriver::SetOutcome() {
  std::vector<std::string> problems;
  for (const auto& [server_id, server] : servers_) {
    if (server.is_unreachable) {
      problems.push_back(absl::StrCat("tablet server ", server.address,
                                      " does not answer (start it, or drain it if it is gone)"));
    }
    for (const std::string& path : server.unpurged_paths) {
      problems.push_back(absl::StrCat("tablet server ", server.address, " keeps ", path,
                                      " (review it, and delete it)"));
    }
  }
  if (problems.empty()) {
    outcome_ = absl::OkStatus();
  } else {
    outcome_ = absl::FailedPreconditionError(absl::StrCat(
        "the purge is incomplete, and deleted values may remain: ", absl::StrJoin(problems, "; "),
        ". Then repeat the purge"));
  }
  context_.runtime.logger.LogInfo("The purge of table %d through timestamp %d has ended: %s",
                                  request_.table_id(), timestamp(), outcome_->ToString());
}

std::string PurgeDriver::DescribeRemainingWork() const {
  if (IsDelayed()) return "the master is letting change streams pass the purge's timestamp";
  std::vector<std::string> parts;
  size_t omitted_count = 0;
  for (const auto& [server_id, server] : servers_) {
    if (server.is_finished) continue;
    if (parts.size() == kMaxWaitingServerCount) {
      ++omitted_count;
    } else {
      parts.push_back(
          absl::StrCat("tablet server ", server.address, " is ",
                       server.remaining_work.empty() ? "yet to answer" : server.remaining_work));
    }
  }
  if (omitted_count != 0) parts.push_back(absl::StrCat(omitted_count, " more servers are busy"));
  return parts.empty() ? "the master is confirming its leadership" : absl::StrJoin(parts, "; ");
}

}  // namespace nyala::master
