#include "client/routing/master_client.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "proto/replication.pb.h"

namespace nyala::client {
namespace {

constexpr Duration kElectionPollInterval = 50ms;

}  // namespace

MasterClient::MasterClient(CoreContext& context)
    : context_(context),
      request_count_(context.runtime().metrics.GetMetric("master_requests_total")),
      addresses_(context.options().master_addresses),
      any_master_index_(
          context.runtime().random.GenerateBelow(std::max<size_t>(addresses_.size(), 1))) {}

void MasterClient::StartAttempt(const CallRef& call) {
  const Duration remaining = call->deadline - context_.scheduler().GetTime();
  if (remaining <= Duration::zero() && call->is_held_by_leader) {
    return call->Fail(absl::UnavailableError(
        absl::StrCat("the leader master ", addresses_[call->master_index],
                     " has not finished the operation in time, and it may "
                     "still take effect; `nyala cluster check` shows what it waits for")));
  }
  if (remaining <= Duration::zero() || addresses_.empty()) {
    call->Fail(absl::UnavailableError(absl::StrCat("no leader among the masters ",
                                                   absl::StrJoin(addresses_, ","),
                                                   " answered in time: ", call->last_error)));
    return;
  }
  if (call->fallback && call->retry.failure_count >= addresses_.size()) {
    call->request = std::move(call->fallback);
  }
  // The other masters name a silent leader until they suspect it too.
  const MonotonicTime now = context_.scheduler().GetTime();
  if (size_t& index = GetNextIndex(*call);
      index == call->silent_master_index && now < call->silent_master_retry_time) {
    index = (index + 1) % addresses_.size();
    context_.scheduler().ScheduleTimer(now + std::min(remaining, kElectionPollInterval),
                                       [this, call] { StartAttempt(call); });
    return;
  }
  call->attempt_start_time = now;
  call->master_index = GetNextIndex(*call);
  const Duration attempt_timeout =
      context_.options().attempt_timeout * (1 + call->retry.failure_count / addresses_.size());
  const rpc::CallOptions options{.address = addresses_[call->master_index],
                                 .cluster_id = context_.cluster_id(),
                                 .timeout = std::min(remaining, attempt_timeout)};
  request_count_.Add();
  if (context_.cluster_id()) {
    call->Send(*this, options, call);
  } else {
    DiscoverCluster(call, options);
  }
}

// Table and tablet IDs are only unique within a cluster, so every later request names the cluster.
void MasterClient::DiscoverCluster(const CallRef& call, const rpc::CallOptions& options) {
  using Response = proto::GetServerStatusResponse;
  context_.rpc_client().Call<Response>(
      options, proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [this, call](absl::StatusOr<rpc::Reply<Response>> reply) {
        if (!reply.ok()) {
          call->uninitialized_indexes.clear();
          HandleStatus(call, reply.status());
        } else if (!reply->message.is_master()) {
          call->Fail(absl::InvalidArgumentError(
              absl::StrCat(addresses_[call->master_index], " is a tablet server, not a master")));
        } else if (reply->message.cluster_id() != 0) {
          if (!context_.cluster_id())
            context_.set_cluster_id(ClusterId(reply->message.cluster_id()));
          StartAttempt(call);
        } else {
          HandleUninitializedMaster(call);
        }
      });
}

void MasterClient::HandleUninitializedMaster(const CallRef& call) {
  call->uninitialized_indexes.insert(call->master_index);
  if (call->uninitialized_indexes.size() < addresses_.size()) {
    return RetryOnNextMaster(call, "it belongs to no cluster");
  }
  call->Fail(absl::FailedPreconditionError(
      absl::StrCat("the masters ", absl::StrJoin(addresses_, ","),
                   " belong to no cluster; run `nyala cluster init` once")));
}

void MasterClient::HandleStatus(const CallRef& call, const absl::Status& status) {
  call->is_held_by_leader &= absl::IsDeadlineExceeded(status);
  if (call->is_held_by_leader) return RetryCall(call, status.message());
  const MonotonicTime now = context_.scheduler().GetTime();
  const Duration silence_timeout = context_.options().rpc.silence_timeout;
  if (absl::IsUnavailable(status) && addresses_.size() > 1 &&
      now - call->attempt_start_time >= silence_timeout) {
    call->silent_master_index = call->master_index;
    call->silent_master_retry_time = now + silence_timeout;
  }
  // One master's address may have been taken over by a server of another cluster.
  const bool may_be_foreign =
      absl::IsPermissionDenied(status) && call->retry.failure_count < addresses_.size();
  if (IsTransient(status) || may_be_foreign) {
    RetryOnNextMaster(call, status.message());
  } else {
    call->Fail(status);
  }
}

void MasterClient::HandleRedirect(const CallRef& call, const proto::TabletError& error) {
  call->is_held_by_leader = false;
  const absl::string_view cause =
      error.message().empty() ? "it is not the leader" : absl::string_view(error.message());
  // After the first round, hints alternate with rotation: a hint may name an unreachable leader.
  const bool follows_hint =
      call->retry.failure_count < addresses_.size() || call->retry.failure_count % 2 == 0;
  for (const proto::ServerAddress& voter : error.hint().voters()) {
    if (voter.server_id() != error.hint().leader_id() || voter.address().empty()) continue;
    const size_t index = std::ranges::find(addresses_, voter.address()) - addresses_.begin();
    if (index == addresses_.size()) addresses_.push_back(voter.address());
    if (index == call->master_index || !follows_hint) break;
    leader_index_ = index;
    call->accepts_follower = false;  // This follower's catalog is behind.
    RetryCall(call, cause);
    return;
  }
  RetryOnNextMaster(call, cause);
}

void MasterClient::RetryOnNextMaster(const CallRef& call, absl::string_view cause) {
  size_t& index = GetNextIndex(*call);
  if (index == call->master_index) index = (index + 1) % addresses_.size();
  RetryCall(call, cause);
}

void MasterClient::RetryCall(const CallRef& call, absl::string_view cause) {
  call->last_error = AddAddress(addresses_[call->master_index], cause);
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.RecordFailure(call->retry);
  if (call->retry.failure_count % (addresses_.size() + 1) != 0) {
    StartAttempt(call);
  } else {
    scheduler.ScheduleRetry(call->retry, [this, call] { StartAttempt(call); });
  }
}

}  // namespace nyala::client
