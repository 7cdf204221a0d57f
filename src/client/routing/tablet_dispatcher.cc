#include "client/routing/tablet_dispatcher.h"

#include <algorithm>
#include <tuple>

#include "absl/strings/str_cat.h"
#include "rpc/envelope.h"

namespace nyala::client {
namespace {

using proto::TabletError;

constexpr uint8_t kMaxTimeoutDoublings = 4;
constexpr uint32_t kFailuresBeforeSchemaRefresh = 8;

std::string DescribeTablet(const TabletCall& call) {
  return absl::StrCat("tablet ", call.tablet->id.value(), " of table '",
                      call.table.description()->name, "'");
}

void FailCall(TabletCall& call, TabletError::Code code, absl::StatusCode status_code,
              absl::string_view cause) {
  call.OnFailure(
      {code, absl::Status(status_code, absl::StrCat(DescribeTablet(call), ": ", cause))});
}

// A client keeps its role for its lifetime, so no server has executed any attempt of such a call.
bool IsRoleRefusal(const absl::Status& status) {
  return absl::IsUnauthenticated(status) &&
         std::string(status.message()).find(rpc::kMissingRoleMessageInfix) != std::string::npos;
}

// A server of another cluster may have taken over one address, or one certificate has expired.
bool IsRefusalFinal(TabletCall& call, const absl::Status& status) {
  if (IsConnectionFailure(status) &&
      !std::ranges::all_of(call.tablet->voters, &Server::is_suspect)) {
    return false;
  }
  return ++call.denial_count > 1;
}

// Whether a replica of the call's split tablet may still report the outcome of an earlier attempt.
bool AwaitsOutcome(const TabletCall& call, MonotonicTime now) {
  if (!call.outcome_deadline || !call.may_have_executed) return false;
  return std::ranges::any_of(call.tablet->voters, [&](const Server* voter) {
    return std::ranges::count(call.servers_without_replica, voter) == 0 &&
           (!voter->is_suspect || now < call.outcome_deadline);
  });
}

}  // namespace

std::string TabletCall::DescribeDelay() const {
  if (last_server == nullptr) return absl::StrCat(DescribeTablet(*this), " has not answered");
  return absl::StrCat(DescribeTablet(*this), ": ", AddAddress(last_server->address, last_error));
}

const TabletRequest* TabletCall::FindAttempt(const Server* server) const {
  for (const auto& [request, call_index] : attempts) {
    if (request != nullptr && request->destination.server == server) return request;
  }
  return nullptr;
}

TabletDispatcher::TabletDispatcher(CoreContext& context, ServerDirectory& servers, Limits limits)
    : context_(context),
      servers_(servers),
      limits_(limits),
      request_count_(context.runtime().metrics.GetMetric("tserver_requests_total")),
      retry_count_(context.runtime().metrics.GetMetric("tablet_retries_total")),
      hedge_count_(context.runtime().metrics.GetMetric("hedged_requests_total")) {
  servers.AddObserver(*this);
}

void TabletDispatcher::Dispatch(TabletCallRef call) {
  ready_calls_.push_back(std::move(call));
  if (std::exchange(is_flush_scheduled_, true)) return;
  context_.scheduler().RunAfterIo([this] {
    is_flush_scheduled_ = false;
    Flush();
  });
}

void TabletDispatcher::Flush() {
  std::vector<RequestRef> requests;
  std::vector<TabletCallRef> retired_calls;
  absl::flat_hash_map<std::tuple<Server*, Server*, uint64_t, const CachedTable*>, Request*>
      open_requests;
  for (TabletCallRef& call : std::exchange(ready_calls_, {})) {
    if (call->IsAbandoned()) continue;
    if (call->tablet->is_dropped ||
        (call->tablet->is_split && !AwaitsOutcome(*call, context_.scheduler().GetTime()))) {
      retired_calls.push_back(std::move(call));
      continue;
    }
    const Destination destination = SelectReplica(*call);
    if (destination.server == nullptr) {
      call->table.RefreshLocation(*call->tablet);
      RetryAfterDelay(std::move(call));
      continue;
    }
    ServerLoad& load = server_loads_[destination.server];
    if (load.in_flight_bytes >= limits_.server_bytes) {
      load.blocked_calls.push_back(std::move(call));
      continue;
    }
    // A server refuses a whole request if the caller lacks a grant for one of its tables.
    const CachedTable* table = call->denial_count > 0 ? &call->table : nullptr;
    Request*& request =
        open_requests[{destination.server, destination.suspect, call->group_id, table}];
    if (request == nullptr || request->calls.size() >= limits_.request_call_count ||
        request->byte_count + call->byte_count > limits_.request_bytes) {
      request = requests.emplace_back(std::make_shared<Request>(Request{destination})).get();
    }
    AddAttempt(*request, std::move(call));
  }
  for (const RequestRef& request : requests) StartRequest(request);
  for (const TabletCallRef& call : retired_calls) {
    if (call->IsAbandoned()) continue;
    const bool is_dropped = call->tablet->is_dropped;
    FailCall(*call, is_dropped ? TabletError::TABLET_DROPPED : TabletError::TABLET_SPLIT,
             absl::StatusCode::kFailedPrecondition, is_dropped ? "it was dropped" : "it was split");
  }
}

void TabletDispatcher::StartRequest(const RequestRef& request) {
  request_count_.Add();
  SendRequest(request);
  const auto [server, suspect] = request->destination;
  if (request->is_hedge) {
    hedge_count_.Add();
  } else if (suspect != nullptr) {
    servers_.prober().ProbeServer(*suspect, server);
  }
  WatchRequest(request);
}

void TabletDispatcher::FillHeader(const Request& request, proto::RequestHeader& header) const {
  header.set_supports_splits(true);
  header.set_observed_timestamp(
      std::max(header.observed_timestamp(), context_.observed_timestamp()));
  if (const Server* suspect = request.destination.suspect) {
    header.set_suspect_server_id(suspect->id.value());
    header.set_suspect_address(suspect->address);
  }
}

rpc::CallOptions TabletDispatcher::PrepareRequest(Request& request, rpc::Lane lane) {
  if (lane == rpc::Lane::kInteractive && request.byte_count >= rpc::kMinBulkRequestBytes) {
    lane = rpc::Lane::kBulk;
  }
  uint8_t timeout_count = 0;
  for (const TabletCallRef& call : request.calls) {
    timeout_count = std::max(timeout_count, call->timeout_count);
  }
  Server& server = *request.destination.server;
  rpc::CallOptions options = servers_.prober().PrepareRequest(
      server, context_.options().attempt_timeout * (1 << timeout_count));
  options.lane = lane;
  options.excludes_transfer_time = true;
  request.relay = server.relay;
  request.lane = lane;
  request.send_time = server.last_request_time;
  return options;
}

void TabletDispatcher::AddAttempt(Request& request, TabletCallRef call) {
  *std::ranges::find(call->attempts, nullptr, &TabletCall::Attempt::request) = {
      &request, request.calls.size()};
  server_loads_[request.destination.server].in_flight_bytes += call->byte_count;
  request.byte_count += call->byte_count;
  ++request.pending_call_count;
  ++call->unrefused_attempt_count;
  request.calls.push_back(std::move(call));
}

// A result that arrives later is ignored.
TabletCallRef TabletDispatcher::EndAttempt(TabletCall::Attempt& attempt) {
  Request* request = std::exchange(attempt.request, nullptr);
  if (request == nullptr) return nullptr;
  TabletCallRef call = std::move(request->calls[attempt.call_index]);
  --request->pending_call_count;
  ServerLoad& load = server_loads_[request->destination.server];
  load.in_flight_bytes -= call->byte_count;
  ReleaseBlockedCalls(load);
  return call;
}

// Ends all attempts. Returns null if the call has been answered or abandoned.
TabletCallRef TabletDispatcher::TakeCall(Request& request, size_t call_index) {
  TabletCallRef call = request.calls[call_index];
  if (!call) return nullptr;
  for (TabletCall::Attempt& attempt : call->attempts) EndAttempt(attempt);
  return call->IsAbandoned() ? nullptr : std::move(call);
}

bool TabletDispatcher::DropOneOfSeveralAttempts(Request& request, size_t call_index) {
  auto& attempts = request.calls[call_index]->attempts;
  const bool has_other_attempt = std::ranges::any_of(attempts, [&](const auto& attempt) {
    return attempt.request != nullptr && attempt.request != &request;
  });
  if (has_other_attempt) {
    EndAttempt(*std::ranges::find(attempts, &request, &TabletCall::Attempt::request));
  }
  return has_other_attempt;
}

// The other attempts go on, unless this one has found a leader that none of them is at. One that
// names this server as its suspect would be held if this server were elected again.
bool TabletDispatcher::DropRedirectedAttempt(Request& request, size_t call_index,
                                             const TabletError& error) {
  if (error.code() != TabletError::NOT_LEADER && error.code() != TabletError::REPLICA_NOT_FOUND) {
    return false;
  }
  TabletCall& call = *request.calls[call_index];
  Tablet& tablet = *call.tablet;
  Server* server = request.destination.server;
  if (tablet.leader == server) tablet.leader = nullptr;
  tablet.ApplyHint(error.hint(), servers_);
  call.last_redirecting_server = server;
  if (tablet.is_split && error.code() == TabletError::REPLICA_NOT_FOUND &&
      std::ranges::count(call.servers_without_replica, server) == 0) {
    call.servers_without_replica.push_back(server);
  }
  const bool is_named_as_suspect = std::ranges::any_of(call.attempts, [&](const auto& attempt) {
    return attempt.request != nullptr && attempt.request->destination.suspect == server;
  });
  return (tablet.leader == nullptr ? !is_named_as_suspect
                                   : tablet.leader != server && call.HasAttemptAt(tablet.leader)) &&
         DropOneOfSeveralAttempts(request, call_index);
}

TabletCallRef TabletDispatcher::FinishAttempt(Request& request, size_t call_index,
                                              const TabletError* error, bool was_not_executed) {
  if (call_index >= request.calls.size() || !request.calls[call_index]) return nullptr;
  if (error != nullptr && DropRedirectedAttempt(request, call_index, *error)) return nullptr;
  // A former leader that has not said so itself is unlikely to answer its other calls.
  if (const Request* overtaken =
          request.calls[call_index]->FindAttempt(request.destination.suspect);
      overtaken != nullptr && overtaken->destination.suspect == nullptr) {
    servers_.ApplySuspicionHint(request.destination.suspect->id);
  }
  TabletCallRef call = TakeCall(request, call_index);
  if (!call) return nullptr;
  if (error == nullptr && request.pending_call_count == 0) RecordLatency(request);
  if (call->IsFollowerAttempt(request.destination.server)) {
    if (error == nullptr) return call;
    call->last_server = request.destination.server;
    call->last_error = TabletError::Code_Name(error->code());
    RetryOnOtherReplica(std::move(call));
    return nullptr;
  }
  if (error == nullptr) {
    call->tablet->leader = request.destination.server;
    servers_.RecordLeadership(*request.destination.server, request.send_time);
    return call;
  }
  call->may_have_executed |= !was_not_executed;
  HandleTabletError(*request.destination.server, std::move(call), *error);
  return nullptr;
}

void TabletDispatcher::HandleTabletError(Server& server, TabletCallRef call,
                                         const TabletError& error) {
  using absl::StatusCode;
  Tablet& tablet = *call->tablet;
  call->last_server = &server;
  call->avoids_last_server = false;
  constexpr Duration kMaxHandoverDuration = 3s;  // From a damaged leader to an intact replica.
  const MonotonicTime now = context_.scheduler().GetTime();
  if (error.is_data_loss() && !call->first_damage_time) call->first_damage_time = now;
  call->is_data_lost =
      error.is_data_loss() && now - call->first_damage_time.value_or(now) > kMaxHandoverDuration;
  call->last_error =
      error.message().empty() ? TabletError::Code_Name(error.code()) : error.message();
  const auto fail = [&](StatusCode status_code) {
    FailCall(*call, error.code(), status_code, call->last_error);
  };
  switch (error.code()) {
    case TabletError::REPLICA_NOT_FOUND:
    case TabletError::NOT_LEADER:
      // A server that names itself is about to become a ready leader.
      if (tablet.leader == &server) return RetryAfterDelay(std::move(call));
      // The other voters usually know the new members, so the master is asked only after them.
      if (error.code() == TabletError::REPLICA_NOT_FOUND &&
          call->retry.failure_count + 1 >= tablet.voters.size()) {
        call->table.RefreshLocation(tablet);
      }
      return RetryOnOtherReplica(std::move(call));
    case TabletError::OVERLOADED:
      context_.runtime().metrics.CountEvent("overload_retries_total");
      return RetryAfterDelay(std::move(call), std::chrono::milliseconds(error.retry_after_ms()));
    case TabletError::TIMESTAMP_IN_FUTURE:
      if (call->handles_future_timestamp) return fail(StatusCode::kInvalidArgument);
      return RetryAfterDelay(std::move(call));
    case TabletError::TABLET_DROPPED:
      // The tablet checks for a duplicate before it checks its seal.
      call->may_have_executed = false;
      call->table.MarkDropped(tablet);
      return fail(StatusCode::kFailedPrecondition);
    case TabletError::TABLET_SPLIT:
      if (!call->table.ApplySplit(tablet, error)) return RetryAfterDelay(std::move(call));
      call->may_have_executed = false;  // This answer follows the duplicate check too.
      return fail(StatusCode::kFailedPrecondition);
    case TabletError::SCHEMA_OUTDATED:
      call->may_have_executed = false;
      return fail(StatusCode::kFailedPrecondition);
    case TabletError::SCHEMA_NOT_YET_APPLIED:
      // A recovery of the masters may have lost the alteration.
      if (call->retry.failure_count >= kFailuresBeforeSchemaRefresh) {
        call->table.RefreshDescription([](const absl::Status& /*status*/) {});
      }
      return RetryAfterDelay(std::move(call));
    case TabletError::INVALID_REQUEST:
      call->may_have_executed = false;
      return fail(StatusCode::kInvalidArgument);
    case TabletError::RETRY_RECORD_EXPIRED:
    case TabletError::SNAPSHOT_EXPIRED:
      return fail(StatusCode::kOutOfRange);
    default:
      return RetryAfterDelay(std::move(call));
  }
}

void TabletDispatcher::RetryMalformedResult(const Request& request, TabletCallRef call) {
  call->last_server = request.destination.server;
  call->last_error = "malformed response";
  call->may_have_executed = true;
  RetryAfterDelay(std::move(call));
}

void TabletDispatcher::FinishResponse(Request& request, bool is_last) {
  for (size_t index = 0; is_last && index < request.calls.size(); ++index) {
    if (TabletCallRef call = TakeCall(request, index))
      RetryMalformedResult(request, std::move(call));
  }
  servers_.prober().RecordResponse(*request.destination.server);
}

void TabletDispatcher::HandleRequestFailure(Request& request, const absl::Status& status) {
  Server& server = *request.destination.server;
  const bool is_timeout = absl::IsDeadlineExceeded(status);
  const bool is_overload = absl::IsResourceExhausted(status);
  const bool is_refusal = !IsTransient(status) && !is_overload;
  const bool was_not_executed = rpc::WasNeverSent(status) || absl::IsPermissionDenied(status) ||
                                absl::IsUnauthenticated(status) || absl::IsInvalidArgument(status);
  // A server that answers pings is not suspect, but a call that timed out still tries another one.
  if (IsConnectionFailure(status)) servers_.prober().RecordConnectionFailure(server, request.relay);
  for (size_t index = 0; index < request.calls.size(); ++index) {
    if (!request.calls[index]) continue;
    if (was_not_executed) --request.calls[index]->unrefused_attempt_count;
    if (!is_timeout && DropOneOfSeveralAttempts(request, index)) continue;
    TabletCallRef call = TakeCall(request, index);
    if (!call) continue;
    call->may_have_executed |= !was_not_executed;
    call->last_server = &server;
    call->last_error = std::string(status.message());
    call->avoids_last_server = !is_overload;
    call->is_data_lost = false;
    if (is_timeout && call->timeout_count < kMaxTimeoutDoublings) ++call->timeout_count;
    if (is_refusal && IsRefusalFinal(*call, status)) {
      if (IsRoleRefusal(status) || call->unrefused_attempt_count == 0) {
        call->may_have_executed = false;
      }
      FailCall(*call, TabletError::UNSPECIFIED, status.code(), call->last_error);
    } else if (is_overload) {
      RetryAfterDelay(std::move(call));
    } else {
      RetryOnOtherReplica(std::move(call));
    }
  }
}

void TabletDispatcher::ReleaseBlockedCalls(ServerLoad& load) {
  if (load.in_flight_bytes > limits_.server_bytes / 2) return;
  for (; !load.blocked_calls.empty(); load.blocked_calls.pop_front()) {
    Dispatch(std::move(load.blocked_calls.front()));
  }
}

void TabletDispatcher::RetryOnOtherReplica(TabletCallRef call) {
  // After the budget, only a step to a known leader is immediate, and never two in a row.
  const Server* leader = call->tablet->leader;
  const bool has_leader_hint = leader != nullptr && !leader->is_suspect &&
                               leader != call->last_server && !call->was_retried_at_once;
  if (call->retry.failure_count >= context_.options().immediate_retry_count && !has_leader_hint) {
    return RetryAfterDelay(std::move(call));
  }
  retry_count_.Add();
  context_.scheduler().RecordFailure(call->retry);
  call->was_retried_at_once = call->retry.failure_count > context_.options().immediate_retry_count;
  Dispatch(std::move(call));
}

void TabletDispatcher::RetryAfterDelay(TabletCallRef call, Duration min_delay) {
  retry_count_.Add();
  call->was_retried_at_once = false;
  const Server* leader = call->tablet->leader;
  const bool has_live_leader = leader != nullptr && leader == call->last_server &&
                               !leader->is_suspect && !call->avoids_last_server;
  if (context_.scheduler().RecordFailure(call->retry) >= context_.options().lookup_delay &&
      !has_live_leader) {
    call->table.RefreshLocation(*call->tablet);
  }
  const RetryState retry = call->retry;
  context_.scheduler().ScheduleRetry(
      retry, [this, call = std::move(call)]() mutable { Dispatch(std::move(call)); }, min_delay);
}

}  // namespace nyala::client
