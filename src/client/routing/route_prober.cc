#include "client/routing/route_prober.h"

#include "proto/replication.pb.h"

namespace nyala::client {
namespace {

// A lossy link wins most rounds.
constexpr int kRequiredDirectWinCount = 20;
constexpr Duration kMinRoundInterval = 50ms;
// A round with a working relay takes at most one probe timeout each for the direct probe, the
// relayed probe, and the wait for a late direct response.
constexpr int kRoundProbeTimeoutCount = 3;
constexpr int kMaxPendingProbeCount = 4;
// A relay that no request has used for this long is forgotten, which ends its probes.
constexpr Duration kRelayIdleTimeout = 60s;

}  // namespace

void RouteProber::ProbeServer(Server& server, Server* relay_candidate) {
  if (!server.id) relay_candidate = nullptr;
  if (const auto entry = rounds_.find(&server); entry != rounds_.end()) {
    const RoundRef round = entry->second;
    if (round->relay_candidate == nullptr) round->relay_candidate = relay_candidate;
    if (IsSilent(server)) SendRelayedProbe(round);
    // The link to the first candidate, or to the current relay, may be degraded too.
    if (relay_candidate != nullptr && relay_candidate != round->relay_candidate &&
        relay_candidate->relay == nullptr && round->pending_probe_count < kMaxPendingProbeCount &&
        context_.scheduler().GetTime() >=
            round->start_time + kRoundProbeTimeoutCount * GetProbeTimeout()) {
      round->relay_candidate = relay_candidate;
      SendProbe(round, relay_candidate);
    }
    return;
  }
  if (server.relay != nullptr) relay_candidate = server.relay;
  const auto round =
      std::make_shared<Round>(Round{server, context_.scheduler().GetTime(), relay_candidate});
  rounds_[&server] = round;
  SendProbe(round, nullptr);
  RunAfterDelay(GetProbeTimeout(), [this, round] { SendRelayedProbe(round); });
}

Duration RouteProber::GetProbeTimeout() const { return detector_.GetTimeout(); }

bool RouteProber::IsSilent(const Server& server) const {
  const auto entry = rounds_.find(&server);
  return entry != rounds_.end() && server.last_response_time <= entry->second->start_time &&
         context_.scheduler().GetTime() >= entry->second->start_time + GetProbeTimeout();
}

rpc::CallOptions RouteProber::PrepareRequest(Server& server, Duration timeout) {
  server.last_request_time = context_.scheduler().GetTime();
  return MakeCallOptions(server, server.relay, timeout);
}

void RouteProber::RecordResponse(Server& server) {
  server.last_response_time = context_.scheduler().GetTime();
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
  ++round->pending_probe_count;
  context_.runtime().metrics.CountEvent("server_probes_total");
  context_.rpc_client().Call<Response>(
      MakeCallOptions(round->server, relay, context_.options().attempt_timeout),
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [this, round, relay](const absl::StatusOr<rpc::Reply<Response>>& reply) {
        if (reply.ok()) return HandleProbeResponse(round, relay);
        SendRelayedProbe(round);
        if (--round->pending_probe_count == 0) FinishRound(*round);
      });
}

void RouteProber::SendRelayedProbe(const RoundRef& round) {
  if (round->is_finished || round->relay_candidate == nullptr) return;
  if (!std::exchange(round->has_relayed_probe, true)) SendProbe(round, round->relay_candidate);
}

void RouteProber::HandleProbeResponse(const RoundRef& round, Server* relay) {
  if (round->is_finished) return;
  if (relay == nullptr) {
    detector_.ExpectReply(round->start_time);
    return SelectRoute(*round, nullptr);
  }
  // A server that was paused answers both probes at once, in any order.
  RunAfterDelay(GetProbeTimeout(), [this, round, relay] {
    if (!round->is_finished) SelectRoute(*round, relay);
  });
}

void RouteProber::SelectRoute(Round& round, Server* relay) {
  Server& server = round.server;
  const bool is_new_relay = relay != nullptr && relay != server.relay;
  if (relay != nullptr) {
    server.relay = relay;
    relay_states_[&server].direct_win_count = 0;
  } else if (server.relay != nullptr &&
             ++relay_states_[&server].direct_win_count >= kRequiredDirectWinCount) {
    server.relay = nullptr;
  }
  if (is_new_relay) {
    context_.runtime().metrics.CountEvent("relays_selected_total");
    relay_states_[&server].retry = {};
    server.is_suspect = false;
  }
  FinishRound(round);
  RecordResponse(server);
  if (is_new_relay) on_recovery_(server);
}

void RouteProber::FinishRound(Round& round) {
  if (std::exchange(round.is_finished, true)) return;
  Server& server = round.server;
  rounds_.erase(&server);
  if (server.relay == nullptr) return;
  RelayState& state = relay_states_[&server];
  if (std::exchange(state.is_round_scheduled, true)) return;
  context_.scheduler().RecordFailure(state.retry);
  const auto start_round = [this, &server] {
    relay_states_[&server].is_round_scheduled = false;
    if (context_.scheduler().GetTime() > server.last_request_time + kRelayIdleTimeout) {
      server.relay = nullptr;
    }
    if (server.relay != nullptr) ProbeServer(server, server.relay);
  };
  context_.scheduler().ScheduleRetry(state.retry, start_round, kMinRoundInterval);
}

}  // namespace nyala::client
