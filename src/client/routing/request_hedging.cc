// The part of TabletDispatcher that watches requests in flight. See journal/hedged-requests.md.
#include <algorithm>

#include "client/routing/tablet_dispatcher.h"

namespace nyala::client {
namespace {

// The latency of a scan or a large write says little about its server, so a probe decides, and does
// not wait for the usual latency.
constexpr Duration kMaxBulkCheckDelay = 50ms;

}  // namespace

void TabletDispatcher::WatchRequest(const RequestRef& request) {
  const Duration min_delay = context_.options().min_hedge_delay;
  Duration delay = latencies_.GetUpperBound().value_or(min_delay);
  if (request->is_bulk) {
    delay = std::min(delay, std::max(kMaxBulkCheckDelay, servers_.prober().GetProbeTimeout()));
  }
  request->last_check_time = request->send_time;
  request->next_check_time = request->send_time + std::max(delay, min_delay);
  if (watched_requests_.size() == watched_requests_.capacity()) {
    ForgetFinishedRequests();
    watched_requests_.reserve(2 * watched_requests_.size());
  }
  watched_requests_.push_back(request);
  hedge_budget_.RecordRequest(request->byte_count);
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
  for (const RequestRef& request : watched_requests_) {
    if (request->next_check_time <= now) CheckOverdueRequest(*request, now);
    next_time = std::min(next_time, request->next_check_time);
  }
  if (!watched_requests_.empty()) {
    ScheduleCheck(std::max(next_time, now + context_.options().min_hedge_delay / 4));
  }
}

void TabletDispatcher::CheckOverdueRequest(Request& request, MonotonicTime now) {
  RouteProber& prober = servers_.prober();
  Server& server = *request.destination.server;
  const bool has_responded =
      server.last_response_time > std::exchange(request.last_check_time, now);
  request.next_check_time = now + prober.GetCheckInterval(now - request.send_time);
  if (request.destination.suspect != nullptr) {
    return prober.ProbeServer(*request.destination.suspect, &server);
  }

  Server* alternative = nullptr;
  std::optional<uint64_t> unhedged_bytes;
  for (const TabletCallRef& call : request.calls) {
    Server* replica = call && !call->IsAbandoned() ? SelectHedgeReplica(*call, server) : nullptr;
    if (replica == nullptr) continue;
    alternative = replica;
    if (call->hedge.request == nullptr)
      unhedged_bytes = unhedged_bytes.value_or(0) + call->byte_count;
  }
  if (alternative == nullptr) return;
  if (!has_responded) prober.ProbeServer(server, alternative);
  const bool is_silent = prober.IsSilent(server) || (server.is_avoided && !has_responded);
  if (unhedged_bytes && (is_silent || !request.is_bulk) &&
      hedge_budget_.TryAcquire(*unhedged_bytes, is_silent, now)) {
    HedgeRequest(request);
  }
}

void TabletDispatcher::HedgeRequest(const Request& request) {
  Server& server = *request.destination.server;
  std::vector<RequestRef> hedges;
  absl::flat_hash_map<Server*, Request*> hedges_by_server;
  for (const TabletCallRef& call : request.calls) {
    if (!call || call->IsAbandoned() || call->hedge.request != nullptr) continue;
    Server* replica = SelectHedgeReplica(*call, server);
    if (replica == nullptr) continue;
    Request*& hedge = hedges_by_server[replica];
    if (hedge == nullptr) {
      const Request empty_hedge{.destination = {replica, &server}, .is_hedge = true};
      hedge = hedges.emplace_back(std::make_shared<Request>(empty_hedge)).get();
    }
    // The attempt that loses gets no answer.
    call->may_have_executed = true;
    ++call->hedge_count;
    AddAttempt(*hedge, call);
  }
  for (const RequestRef& hedge : hedges) StartRequest(hedge);
}

// The hint is no sign of an overload, and is applied at a bounded rate, so it needs no budget.
void TabletDispatcher::OnServerAvoided(Server& server) {
  for (const RequestRef& request : watched_requests_) {
    if (request->destination.server == &server) HedgeRequest(*request);
  }
}

// A follower may be holding calls for an election that will not come. Every call is resent,
// whatever the cache says of its leader: the recovered server may have become the leader since.
void TabletDispatcher::OnServerRecovered(Server& server) {
  for (const RequestRef& request : watched_requests_) {
    const bool has_better_route = request->destination.server == &server &&
                                  server.relay != nullptr && request->relay != server.relay;
    if (request->destination.suspect != &server && !has_better_route) continue;
    for (size_t index = 0; index < request->calls.size(); ++index) {
      if (TabletCallRef call = TakeCall(*request, index)) {
        call->may_have_executed = true;
        call->avoids_last_server = false;
        RetryOnOtherReplica(std::move(call));
      }
    }
  }
}

}  // namespace nyala::client
