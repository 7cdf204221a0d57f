#include "client/routing/route_prober.h"

#include <algorithm>

#include "proto/replication.pb.h"

namespace nyala::client {
namespace {

// A lossy link wins most rounds, so the required count grows whenever a relay is needed again.
constexpr int kMaxRequiredDirectWinCount = 32;
constexpr Duration kRelayStateLifetime = 60s;
constexpr Duration kRelayProbeInterval = 500ms;
constexpr size_t kMaxProbedRelayCount = 3;
constexpr size_t kMaxSilentServerCount = 3;
// A server that is receiving or deferring a large request sends only keepalives. See
// RpcServerOptions::keepalive_interval.
constexpr Duration kBulkProbeAllowance = 75ms;

}  // namespace

void RouteProber::ProbeServer(Server& server, Server* relay_candidate, rpc::Lane lane,
                              Duration max_timeout) {
  const MonotonicTime now = context_.scheduler().GetTime();
  if (!server.id) relay_candidate = nullptr;
  if (const auto entry = rounds_.find({&server, lane}); entry != rounds_.end()) {
    const RoundRef round = entry->second;
    if (relay_candidate != nullptr) round->relay_candidate = relay_candidate;
    // The link to the first candidate, or to the current relay, may be degraded too.
    if (now >= round->next_relay_time) SendRelayedProbe(round);
    return;
  }
  const Duration timeout = std::min(GetProbeTimeout(), max_timeout);
  const MonotonicTime overdue_time =
      now + timeout + (lane == rpc::Lane::kBulk ? kBulkProbeAllowance : 0s);
  const auto round = std::make_shared<Round>(Round{.server = server,
                                                   .lane = lane,
                                                   .timeout = timeout,
                                                   .start_time = now,
                                                   .overdue_time = overdue_time,
                                                   .relay_candidate = relay_candidate,
                                                   .next_relay_time = overdue_time});
  rounds_[{&server, lane}] = round;
  SendProbe(round, nullptr);
  if (server.relay != nullptr) return SendProbe(round, server.relay);
  RunAfterDelay(overdue_time - now, [this, round] {
    if (round->probed_relays.empty()) SendRelayedProbe(round);
  });
  // The address of a suspect server may belong to another one now, which only a response shows.
  if (server.is_suspect) return;
  context_.rpc_client().WatchConnection(server.address, lane, [this, round] {
    context_.scheduler().Post([this, round] {
      if (!round->server.is_suspect) HandleProbeResponse(round, nullptr);
    });
  });
}

Duration RouteProber::GetProbeTimeout() const { return detector_.GetTimeout(); }

bool RouteProber::IsSilent(const Server& server, rpc::Lane lane) const {
  const auto entry = rounds_.find({&server, lane});
  return entry != rounds_.end() && !entry->second->has_relayed_response &&
         context_.scheduler().GetTime() >= entry->second->overdue_time;
}

bool RouteProber::IsSilenceCommon(MonotonicTime start_time) const {
  return rounds_.size() > kMaxSilentServerCount && last_response_time_ < start_time;
}

rpc::CallOptions RouteProber::PrepareRequest(Server& server, const Server* relay,
                                             Duration timeout) {
  const MonotonicTime now = context_.scheduler().GetTime();
  server.last_request_time = now;
  if (!relay_states_.empty() && now >= next_relay_probe_time_) ProbeRelayedServers(now);
  return MakeCallOptions(server, relay, timeout);
}

void RouteProber::ProbeRelayedServers(MonotonicTime now) {
  next_relay_probe_time_ = now + kRelayProbeInterval;
  std::erase_if(relay_states_, [&](const RelayState& state) {
    return state.server->relay == nullptr && now > state.last_win_time + kRelayStateLifetime;
  });
  for (const RelayState& state : relay_states_) {
    if (state.server->relay != nullptr) ProbeServer(*state.server, nullptr);
  }
}

void RouteProber::RecordResponse(Server& server) {
  last_response_time_ = server.last_response_time = context_.scheduler().GetTime();
  detector_.OnMessageReceived(server.last_response_time);
  if (std::exchange(server.is_suspect, false)) on_recovery_(server);
}

void RouteProber::RecordConnectionFailure(Server& server, const Server* relay) {
  if (relay != server.relay) return;
  server.relay = nullptr;
  if (!std::exchange(server.is_suspect, true)) {
    context_.runtime().metrics.CountEvent("servers_suspected_total");
  }
}

rpc::CallOptions RouteProber::MakeCallOptions(const Server& server, const Server* relay,
                                              Duration timeout) const {
  return {.address = relay != nullptr ? relay->address : server.address,
          .cluster_id = context_.cluster_id(),
          .server_id = server.is_master && relay == nullptr ? ServerId() : server.id,
          .timeout = timeout,
          .route = relay != nullptr ? rpc::Route::kToRelay : rpc::Route::kDirect};
}

void RouteProber::RunAfterDelay(Duration delay, Task task) {
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.ScheduleTimerAfterIo(scheduler.GetTime() + delay, std::move(task));
}

void RouteProber::SendProbe(const RoundRef& round, Server* relay) {
  using Response = proto::GetServerStatusResponse;
  const MonotonicTime send_time = context_.scheduler().GetTime();
  ++round->pending_probe_count;
  context_.runtime().metrics.CountEvent("server_probes_total");
  rpc::CallOptions options =
      MakeCallOptions(round->server, relay, context_.options().attempt_timeout);
  if (relay == nullptr) {
    options.lane = round->lane;
  } else {
    round->probed_relays.push_back(relay);
    round->next_relay_time = send_time + 2 * round->timeout;
  }
  context_.rpc_client().Call<Response>(
      options, proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [this, round, relay](const absl::StatusOr<rpc::Reply<Response>>& reply) {
        if (reply.ok()) return HandleProbeResponse(round, relay);
        if (round->is_finished) return;
        SendRelayedProbe(round);
        if (--round->pending_probe_count > 0) return;
        FinishRound(*round);
        if (round->server.relay != nullptr)
          RecordConnectionFailure(round->server, round->server.relay);
      });
}

void RouteProber::SendRelayedProbe(const RoundRef& round) {
  Server* relay = round->relay_candidate;
  if (relay != nullptr && !round->is_finished && !round->has_relayed_response &&
      round->probed_relays.size() < kMaxProbedRelayCount &&
      std::ranges::count(round->probed_relays, relay) == 0) {
    SendProbe(round, relay);
  }
}

// A route that is not in use must win by a probe timeout, because a server that was paused answers
// all probes at once, in any order.
void RouteProber::HandleProbeResponse(const RoundRef& round, Server* relay) {
  if (round->is_finished) return;
  const bool is_first = !round->has_direct_response && !round->has_relayed_response;
  (relay == nullptr ? round->has_direct_response : round->has_relayed_response) = true;
  if (round->has_direct_response &&
      (round->server.relay == nullptr || round->has_relayed_response)) {
    RecordDirectWin(*round);
  } else if (is_first) {
    RunAfterDelay(round->timeout, [this, round, relay] { SelectRoute(*round, relay); });
  }
}

void RouteProber::RecordDirectWin(Round& round) {
  FinishRound(round);
  Server& server = round.server;
  if (round.lane != rpc::Lane::kBulk &&
      context_.scheduler().GetTime() >= server.report_expiry_time) {
    detector_.ExpectReply(round.start_time);
  }
  if (server.relay != nullptr) {
    RelayState& state = GetRelayState(server);
    if (++state.direct_win_count >= state.required_direct_win_count) server.relay = nullptr;
  }
  RecordResponse(server);
}

void RouteProber::SelectRoute(Round& round, Server* relay) {
  if (round.is_finished) return;
  FinishRound(round);
  Server& server = round.server;
  if (relay != nullptr) {
    RelayState& state = GetRelayState(server);
    state.last_win_time = context_.scheduler().GetTime();
    state.direct_win_count = 0;
    if (server.relay == nullptr) {
      context_.runtime().metrics.CountEvent("relays_selected_total");
      state.required_direct_win_count =
          std::min(4 * state.required_direct_win_count, kMaxRequiredDirectWinCount);
    }
  }
  if (std::exchange(server.relay, relay) == relay) return;
  server.is_suspect = false;
  on_recovery_(server);
}

RouteProber::RelayState& RouteProber::GetRelayState(Server& server) {
  const auto state = std::ranges::find(relay_states_, &server, &RelayState::server);
  return state != relay_states_.end() ? *state : relay_states_.emplace_back(RelayState{&server});
}

void RouteProber::FinishRound(Round& round) {
  round.is_finished = true;
  rounds_.erase({&round.server, round.lane});
}

}  // namespace nyala::client
