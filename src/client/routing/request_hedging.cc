// The part of TabletDispatcher that watches requests in flight. See
// journal/decisions/hedged-requests.md.
//
// A follower holds a hedge until the leader changes, so a hedge of a request that is merely slow
// gains nothing. One sample call is hedged at first, and the others once there is evidence against
// the server: it is silent, it is reported, or the sample has found another leader.
#include <algorithm>

#include "client/routing/tablet_dispatcher.h"

namespace nyala::client {
namespace {

constexpr int kHedgeDelayPerMeanLatency = 2;
// The latency of a scan or a large write says little about its server, so its first check does not
// wait for the usual latency.
constexpr Duration kMaxBulkCheckDelay = 50ms;
// In hedge delays. A request that is held for an election is first checked after this time, and any
// other may then use the reserve of the budget.
constexpr int kStallDelayFactor = 3;
// The fault that causes the election also raises the hedge delay, so the factor applies only up to
// this time. See journal/bugs/light-packet-loss-delays-scans.md.
constexpr Duration kMaxHeldCheckDelay = 40ms;
// A client without a response for this long may have missed a report, and adds little load, so it
// hedges sooner.
constexpr Duration kMinIdleDuration = 500ms;

// A request that is held because of a suspect leader is not sampled at that leader.
bool IsWorthSampling(const TabletCall& call, Server& overdue_server) {
  const Server* replica = SelectHedgeReplica(call, overdue_server).server;
  return replica != nullptr && !replica->is_suspect;
}

}  // namespace

Duration TabletDispatcher::GetHedgeDelay() const {
  const Duration mean_latency = detector_.mean_round_trip_time();
  if (mean_latency == 0s) return servers_.prober().GetProbeTimeout();
  return std::max(context_.options().min_hedge_delay, kHedgeDelayPerMeanLatency * mean_latency);
}

void TabletDispatcher::RecordLatency(const Request& request) {
  const MonotonicTime now = context_.scheduler().GetTime();
  if (request.destination.suspect == nullptr && request.relay == nullptr &&
      now >= request.destination.server->report_expiry_time) {
    // One outage at most quadruples the delay.
    detector_.RecordRoundTrip(std::min(now - request.send_time, 2 * GetHedgeDelay()), now);
  }
}

void TabletDispatcher::WatchRequest(const RequestRef& request) {
  Duration delay = GetHedgeDelay();
  if (request->destination.suspect != nullptr) {
    delay = std::clamp(kMaxHeldCheckDelay, delay, kStallDelayFactor * delay);
  } else if (request->send_time - kMinIdleDuration > servers_.prober().last_response_time()) {
    delay = std::max(context_.options().min_hedge_delay, delay * 2 / 3);
  }
  request->next_sample_hedge_time = request->send_time + delay;
  if (request->lane != rpc::Lane::kInteractive) {
    delay = std::min(delay, std::max(kMaxBulkCheckDelay, servers_.prober().GetProbeTimeout()));
  }
  request->last_check_time = request->send_time;
  request->next_check_time = request->send_time + delay;
  if (watched_requests_.size() == watched_requests_.capacity()) {
    ForgetFinishedRequests();
    watched_requests_.reserve(2 * watched_requests_.size());
  }
  watched_requests_.push_back(request);
  if (!request->is_hedge) hedge_budget_.RecordRequest(request->byte_count);
  ScheduleCheck(request->next_check_time);
}

void TabletDispatcher::ForgetFinishedRequests() {
  std::erase_if(watched_requests_,
                [](const RequestRef& request) { return request->pending_call_count == 0; });
}

void TabletDispatcher::ScheduleCheck(MonotonicTime time) {
  if (check_timer_ && check_timer_->first <= time) return;
  if (check_timer_) context_.scheduler().CancelTimer(*check_timer_);
  check_timer_ = context_.scheduler().ScheduleTimerAfterIo(time, [this] { CheckRequests(); });
}

void TabletDispatcher::CheckRequests() {
  check_timer_.reset();
  ForgetFinishedRequests();
  const MonotonicTime now = context_.scheduler().GetTime();
  MonotonicTime next_time = MonotonicTime::max();
  // Here and below, the loop uses a copy because it adds hedges.
  for (const RequestRef& request : std::vector(watched_requests_)) {
    if (request->next_check_time <= now) CheckOverdueRequest(*request, now);
    next_time = std::min(next_time, request->next_check_time);
  }
  if (!watched_requests_.empty()) {
    ScheduleCheck(std::max(next_time, now + context_.options().min_hedge_delay / 4));
  }
}

void TabletDispatcher::CheckOverdueRequest(Request& request, MonotonicTime now) {
  RouteProber& prober = servers_.prober();
  const auto [server, suspect] = request.destination;
  const Duration elapsed = now - request.send_time;
  // Responses on other connections say nothing about that of a bulk request.
  const bool has_responded =
      server->last_response_time > std::exchange(request.last_check_time, now) &&
      request.lane == rpc::Lane::kInteractive;
  request.next_check_time = now + prober.GetCheckInterval(elapsed, GetHedgeDelay());
  if (suspect != nullptr) {
    suspect->is_suspect ? prober.ProbeServer(*suspect, server) : RetryHeldCalls(request);
  }

  const Tablet* tablet = nullptr;
  std::vector<TabletCallRef> calls;  // Those that have no other attempt.
  TabletCallRef sample;
  uint64_t byte_count = 0;
  for (const TabletCallRef& call : request.calls) {
    if (!call || call->IsAbandoned()) continue;
    tablet = call->tablet.get();
    if (!sample && !call->IsFollowerAttempt(server)) sample = call;
    if (HasResponsiveAlternative(*call, request)) continue;
    calls.push_back(call);
    byte_count += call->byte_count;
  }
  if (tablet == nullptr) return;
  if (now >= server->report_expiry_time && IsInTransit(request)) return;
  if (!has_responded) {
    prober.ProbeServer(*server, SelectRelayCandidate(*tablet, *server, request.check_count++),
                       request.lane, GetHedgeDelay());
  }
  if (now < server->report_expiry_time) {
    HedgeCalls(request, calls);
  } else if (prober.IsSilent(*server, request.lane) && !prober.IsSilenceCommon(request.send_time)) {
    if (!calls.empty() && hedge_budget_.HasToken(/*is_stalled=*/true, now)) {
      hedge_budget_.RecordHedges(HedgeCalls(request, calls), byte_count);
    }
  } else if (sample && now >= request.next_sample_hedge_time &&
             !prober.IsSilenceCommon(request.send_time) &&
             (suspect != nullptr || !HasResponsiveAlternative(*sample, request)) &&
             IsWorthSampling(*sample, *server) &&
             hedge_budget_.HasToken(elapsed >= kStallDelayFactor * GetHedgeDelay(), now)) {
    request.next_sample_hedge_time = now + elapsed / 2;
    hedge_budget_.RecordHedges(HedgeCalls(request, {&sample, 1}), sample->byte_count);
  }
}

// On a slow link, a hedge or another route would only add to the bytes that the request waits for.
bool TabletDispatcher::IsInTransit(const Request& request) const {
  const Server* receiver = request.relay != nullptr ? request.relay : request.destination.server;
  return context_.rpc_client().IsTransferring(receiver->address, request.lane);
}

// Whether `call` also has an attempt at a server that is neither reported nor silent.
bool TabletDispatcher::HasResponsiveAlternative(const TabletCall& call,
                                                const Request& request) const {
  return std::ranges::any_of(call.attempts, [&](const TabletCall::Attempt& attempt) {
    if (attempt.request == nullptr || attempt.request == &request) return false;
    const Server& server = *attempt.request->destination.server;
    return context_.scheduler().GetTime() >= server.report_expiry_time &&
           !servers_.prober().IsSilent(server, attempt.request->lane);
  });
}

size_t TabletDispatcher::HedgeCalls(const Request& request, std::span<const TabletCallRef> calls) {
  Server& server = *request.destination.server;
  std::vector<RequestRef> hedges;
  absl::flat_hash_map<std::pair<Server*, Server*>, Request*> hedges_by_destination;
  for (const TabletCallRef& call : calls) {
    if (!call || call->IsAbandoned()) continue;
    const Destination destination = SelectHedgeReplica(*call, server);
    if (destination.server == nullptr) continue;
    Request*& hedge = hedges_by_destination[{destination.server, destination.suspect}];
    if (hedge == nullptr) {
      hedge =
          hedges.emplace_back(std::make_shared<Request>(Request{destination, /*is_hedge=*/true}))
              .get();
    }
    // The attempt that loses gets no answer.
    call->may_have_executed = true;
    AddAttempt(*hedge, call);
  }
  for (const RequestRef& hedge : hedges) StartRequest(hedge);
  return hedges.size();
}

// The hint is no sign of an overload, and is applied at a bounded rate, so it needs no budget.
void TabletDispatcher::OnServerAvoided(Server& server) {
  for (const RequestRef& request : std::vector(watched_requests_)) {
    if (request->destination.server != &server) continue;
    std::vector<TabletCallRef> calls = request->calls;
    std::erase_if(calls, [&](const TabletCallRef& call) {
      return !call || HasResponsiveAlternative(*call, *request);
    });
    HedgeCalls(*request, calls);
  }
}

void TabletDispatcher::OnServerRecovered(Server& server) {
  for (const RequestRef& request : std::vector(watched_requests_)) {
    if (request->destination.suspect == &server) {
      RetryHeldCalls(*request);
    } else if (request->destination.server == &server && request->relay != server.relay &&
               !IsInTransit(*request)) {
      ResendOnCurrentRoute(*request);
    }
  }
}

// A follower may be holding calls for an election that will not come. They are resent, whatever the
// cache says of their leader: the former suspect may have become the leader since.
void TabletDispatcher::RetryHeldCalls(Request& request) {
  for (size_t index = 0; index < request.calls.size(); ++index) {
    if (!request.calls[index] || request.calls[index]->HasAttemptAt(request.destination.suspect)) {
      continue;
    }
    if (TabletCallRef call = TakeCall(request, index)) {
      call->may_have_executed = true;
      call->avoids_last_server = false;
      RetryOnOtherReplica(std::move(call));
    }
  }
}

// The other attempts of its calls go on.
void TabletDispatcher::ResendOnCurrentRoute(Request& request) {
  const auto replacement =
      std::make_shared<Request>(Request{request.destination, request.is_hedge});
  for (const TabletCallRef& call : std::vector(request.calls)) {
    if (!call || call->IsAbandoned()) continue;
    call->may_have_executed = true;
    EndAttempt(*std::ranges::find(call->attempts, &request, &TabletCall::Attempt::request));
    AddAttempt(*replacement, call);
  }
  if (!replacement->calls.empty()) StartRequest(replacement);
}

}  // namespace nyala::client
