#include "client/routing/master_client.h"

#include <algorithm>
#include <array>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/release.h"
#include "proto/replication.pb.h"

namespace nyala::client {
namespace {

std::string JoinAddresses(const std::deque<Server>& servers) {
  return absl::StrJoin(
      servers, ",", [](std::string* text, const Server& server) { text->append(server.address); });
}

absl::Status CheckCommonFeatureLevel(const proto::ServerInfo& server) {
  const Release client = GetRelease();
  if (client.feature_levels.Overlaps({server.min_feature_level(), server.max_feature_level()})) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("a client of release ", client.version, " cannot use servers of release ",
                   server.version(), "; upgrade the older of the two"));
}

}  // namespace

MasterClient::MasterClient(CoreContext& context,
                           MasterListTracker::AddressLister list_tablet_servers)
    : context_(context),
      request_count_(context.runtime().metrics.GetMetric("master_requests_total")),
      prober_(context, [](Server&) {}),
      cluster_vote_(context.options().master_addresses),
      list_tracker_(context, std::move(list_tablet_servers)),
      any_master_index_(context.runtime().random.GenerateBelow(
          std::max<size_t>(context.options().master_addresses.size(), 1))) {
  for (const std::string& address : context.options().master_addresses) {
    masters_.push_back({.address = address, .is_master = true});
  }
}

void MasterClient::StartAttempt(const CallRef& call) {
  if (call->is_finished) return;
  const MonotonicTime now = context_.scheduler().GetTime();
  if (now >= call->deadline && call->is_held_by_leader) {
    return FailCall(*call,
                    absl::UnavailableError(absl::StrCat(
                        "the leader master ", masters_[call->master_index].address,
                        " has not finished the operation in time, and it may "
                        "still take effect; `nyala cluster check` shows what it waits for")));
  }
  if (now >= call->deadline || masters_.empty()) {
    if (!context_.cluster_id() && cluster_vote_.IsUndecided()) {
      call->last_error = cluster_vote_.DescribeResults();
    }
    return FailCall(*call, absl::UnavailableError(
                               absl::StrCat("no leader among the masters ", JoinAddresses(masters_),
                                            " answered in time: ", call->last_error)));
  }
  if (call->fallback && call->retry.failure_count >= masters_.size()) {
    call->request = std::move(call->fallback);
  }
  size_t& index = GetNextIndex(*call);
  for (size_t count = 0; count < masters_.size(); ++count) {
    const Server& master = masters_[index];
    if (call->retry.failure_count == 0 &&
        (master.is_avoided || (call->accepts_follower && master.relay != nullptr))) {
      index = (index + 1) % masters_.size();
    }
  }
  call->master_index = index;
  const Attempt attempt{call, call->attempt_number, index, masters_[index].relay};
  SendAttempt(attempt);
  // A new client has measured nothing yet, so it asks all masters and continues with the fastest.
  if (!context_.cluster_id() && call->retry.failure_count == 0) HedgeAttempt(attempt);
  ScheduleCheck(attempt, now);
}

void MasterClient::SendAttempt(const Attempt& attempt) {
  MasterCall& call = *attempt.call;
  const Duration attempt_timeout =
      context_.options().attempt_timeout * (1 + call.retry.failure_count / masters_.size());
  rpc::CallOptions options = prober_.PrepareRequest(
      masters_[attempt.master_index], attempt.relay,
      std::min(call.deadline - context_.scheduler().GetTime(), attempt_timeout));
  options.lane = attempt.lane;
  request_count_.Add();
  if (context_.cluster_id()) {
    call.Send(*this, options, attempt);
  } else {
    DiscoverCluster(attempt, options);
  }
}

void MasterClient::EndAttempt(MasterCall& call) {
  ++call.attempt_number;
  call.hedged_indexes.clear();
  call.used_relays.clear();
  call.extra_lane_count = 0;
  context_.scheduler().CancelTimer(call.check_timer);
}

void MasterClient::ScheduleCheck(const Attempt& attempt, MonotonicTime start_time) {
  const MonotonicTime now = context_.scheduler().GetTime();
  attempt.call->check_timer = context_.scheduler().ScheduleTimerAfterIo(
      now + prober_.GetCheckInterval(now - start_time),
      [this, attempt, start_time] { CheckOverdueAttempt(attempt, start_time); });
}

// DDL may take any time, so only the silence of a master causes a hedge.
void MasterClient::CheckOverdueAttempt(const Attempt& attempt, MonotonicTime start_time) {
  if (attempt.number != attempt.call->attempt_number) return;
  Server& master = masters_[attempt.master_index];
  if (master.relay != attempt.relay) {
    return RetryCall(attempt, "it answers sooner on another route");
  }
  ProbeMaster(attempt.master_index);
  if (prober_.IsSilent(master)) {
    master.is_avoided = true;
    HedgeAttempt(attempt);
    HedgeOnOtherRoutes(attempt);
  }
  ScheduleCheck(attempt, start_time);
}

// Followers only redirect a request for the leader, so all of them get it. They would each serve
// any other request, so one more gets that at each check.
void MasterClient::HedgeAttempt(const Attempt& attempt) {
  for (size_t step = 1; step < masters_.size(); ++step) {
    const size_t index = (attempt.master_index + step) % masters_.size();
    if (!attempt.call->hedged_indexes.insert(index).second) continue;
    SendAttempt({attempt.call, attempt.number, index, masters_[index].relay, /*is_hedge=*/true});
    if (attempt.call->accepts_follower) return;
  }
}

// Only the leader can answer, and each of its connections loses packets independently. See
// journal/bugs/lossy-leader-master-delays-new-clients.md.
void MasterClient::HedgeOnOtherRoutes(const Attempt& attempt) {
  MasterCall& call = *attempt.call;
  const Server& leader = masters_[attempt.master_index];
  if (call.accepts_follower || call.is_held_by_leader || !leader.id) return;
  // From the second check on. Each lane has a connection of its own.
  constexpr std::array kExtraLanes = {rpc::Lane::kBulk, rpc::Lane::kBackground};
  if (!call.used_relays.empty() && call.extra_lane_count < kExtraLanes.size()) {
    SendAttempt({attempt.call, attempt.number, attempt.master_index, /*relay=*/nullptr,
                 /*is_hedge=*/true, kExtraLanes.at(call.extra_lane_count++)});
  }
  for (const Server& relay : masters_) {
    if (&relay != &leader && &relay != attempt.relay && !relay.is_suspect &&
        call.used_relays.insert(&relay).second) {
      SendAttempt({attempt.call, attempt.number, attempt.master_index, &relay, /*is_hedge=*/true});
    }
  }
}

// The relay candidate is the other master that answered last.
void MasterClient::ProbeMaster(size_t master_index) {
  Server* candidate = nullptr;
  for (Server& master : masters_) {
    if (&master != &masters_[master_index] && !master.is_suspect &&
        (candidate == nullptr || master.last_response_time > candidate->last_response_time)) {
      candidate = &master;
    }
  }
  prober_.ProbeServer(masters_[master_index], candidate);
}

// Table and tablet IDs are only unique within a cluster, so every later request names the cluster.
void MasterClient::DiscoverCluster(const Attempt& attempt, const rpc::CallOptions& options) {
  using Response = proto::GetServerStatusResponse;
  masters_[attempt.master_index].is_avoided = true;  // Until it answers.
  proto::GetServerStatusRequest request;
  request.set_include_masters(true);
  context_.rpc_client().Call<Response>(
      options, proto::METHOD_GET_SERVER_STATUS, request, {},
      [this, attempt](absl::StatusOr<rpc::Reply<Response>> reply) {
        const std::string& address = masters_[attempt.master_index].address;
        if (reply.ok() && reply->message.is_master()) {
          cluster_vote_.RecordMaster(address, ClusterId(reply->message.cluster_id()),
                                     reply->message.master_list());
        } else {
          cluster_vote_.RecordFailure(address);
        }
        const bool is_accepted = AcceptReply(attempt, reply.status());
        if (reply.ok() && reply->message.degradation().reason() != proto::Degradation::NONE) {
          masters_[attempt.master_index].is_avoided = true;
          // Its peers have found it degraded, so one of them is about to answer.
          if (is_accepted && attempt.call->retry.failure_count == 0) {
            if (!attempt.is_hedge) RetryOnNextMaster(attempt, "it is degraded");
            return;
          }
        }
        if (!reply.ok() || attempt.call->is_finished) return;
        const Response& status = reply->message;
        const ClusterId cluster_id(status.is_master() ? status.cluster_id() : 0);
        const bool is_known = cluster_id && cluster_id == context_.options().known_cluster_id;
        const ClusterId voted_id = is_known ? cluster_id : cluster_vote_.FindMajority();
        const ClusterId chosen_id = context_.cluster_id() ? context_.cluster_id() : voted_id;
        // The answer to an earlier attempt may complete the majority.
        const bool is_deciding = cluster_id && cluster_id == chosen_id && !context_.cluster_id();
        if (!is_accepted && !is_deciding) return;
        if (cluster_id && cluster_id != chosen_id) {
          if (!chosen_id && cluster_vote_.IsTied()) {
            FailCall(*attempt.call, absl::FailedPreconditionError(cluster_vote_.DescribeResults()));
          } else if (!attempt.is_hedge) {
            RetryOnNextMaster(attempt, "it is outside the majority of the listed masters");
          }
        } else if (absl::Status support = CheckCommonFeatureLevel(status.info()); !support.ok()) {
          FailCall(*attempt.call, std::move(support));
        } else if (cluster_id) {
          if (is_deciding) {
            context_.set_cluster_id(cluster_id);
            list_tracker_.Start(address, status);
          }
          // A server also reports the initial level while a new cluster has none.
          if (const FeatureLevel level = status.info().synced_feature_level();
              level > kInitialFeatureLevel) {
            context_.ObserveFeatureLevel(level);
          }
          EndAttempt(*attempt.call);
          StartAttempt(attempt.call);
        } else if (attempt.is_hedge) {
          return;
        } else if (status.is_master()) {
          attempt.call->has_quarantined_catalog |= status.has_quarantined_data();
          HandleUninitializedMaster(attempt);
        } else {
          FailCall(*attempt.call, absl::InvalidArgumentError(
                                      absl::StrCat(address, " is a tablet server, not a master")));
        }
      });
}

void MasterClient::HandleUninitializedMaster(const Attempt& attempt) {
  MasterCall& call = *attempt.call;
  call.uninitialized_indexes.insert(attempt.master_index);
  if (call.uninitialized_indexes.size() < masters_.size()) {
    return RetryOnNextMaster(attempt, "it belongs to no cluster");
  }
  const char* advice = call.has_quarantined_catalog
                           ? ", but one holds a quarantined catalog; run `nyala master recover`"
                           : "; run `nyala cluster init` once";
  FailCall(call, absl::FailedPreconditionError(absl::StrCat("the masters ", JoinAddresses(masters_),
                                                            " belong to no cluster", advice)));
}

bool MasterClient::AcceptReply(const Attempt& attempt, const absl::Status& status) {
  Server& master = masters_[attempt.master_index];
  if (status.ok()) {
    prober_.RecordResponse(master);
    master.is_avoided = false;
  } else if (IsConnectionFailure(status)) {
    prober_.RecordConnectionFailure(master, attempt.relay);
  }
  MasterCall& call = *attempt.call;
  if (attempt.number != call.attempt_number) return false;
  call.hedged_indexes.erase(attempt.master_index);
  if (status.ok()) return true;

  call.uninitialized_indexes.clear();
  if (!attempt.is_hedge) call.is_held_by_leader &= absl::IsDeadlineExceeded(status);
  // A server of another cluster may have taken over one address, or one certificate has expired.
  const bool is_denial = IsConnectionFailure(status) && !IsTransient(status);
  if (is_denial) call.denying_indexes.insert(attempt.master_index);
  if (absl::IsPermissionDenied(status)) AddListedMasters();
  if (is_denial ? call.denying_indexes.size() > masters_.size() / 2 : !IsTransient(status)) {
    FailCall(call, status);
  } else if (!attempt.is_hedge) {
    call.is_held_by_leader ? RetryCall(attempt, status.message())
                           : RetryOnNextMaster(attempt, status.message());
  }
  return false;
}

void MasterClient::HandleSuccess(const Attempt& attempt, bool is_current) {
  if (is_current && attempt.is_hedge) GetNextIndex(*attempt.call) = attempt.master_index;
  attempt.call->is_finished = true;
  EndAttempt(*attempt.call);
}

void MasterClient::HandleRedirect(const Attempt& attempt, const proto::TabletError& error) {
  if (error.code() == proto::TabletError::RETRY_RECORD_EXPIRED)
    return HandleExpiredRequest(attempt);
  MasterCall& call = *attempt.call;
  call.is_held_by_leader &= attempt.is_hedge;
  const absl::string_view cause =
      error.message().empty() ? "it is not the leader" : absl::string_view(error.message());
  const std::optional<size_t> index = FindHintedLeader(error.hint());
  if (index && masters_[*index].is_suspect) ProbeMaster(*index);
  // The other masters name a silent leader until they suspect it too.
  if (index && *index != attempt.master_index && !masters_[*index].is_suspect &&
      !(attempt.is_hedge &&
        (*index == call.master_index || call.hedged_indexes.contains(*index)))) {
    leader_index_ = *index;
    call.accepts_follower = false;  // This follower's catalog is behind.
    RetryCall(attempt, cause);
  } else if (!attempt.is_hedge) {
    RetryOnNextMaster(attempt, cause);
  }
}

std::optional<size_t> MasterClient::FindHintedLeader(const proto::LocationHint& hint) {
  for (const proto::ServerAddress& voter : hint.voters()) {
    if (voter.server_id() != hint.leader_id() || voter.address().empty()) continue;
    const size_t index =
        std::ranges::find(masters_, voter.address(), &Server::address) - masters_.begin();
    if (index == masters_.size())
      masters_.push_back({.address = voter.address(), .is_master = true});
    masters_[index].id = ServerId(voter.server_id());
    return index;
  }
  return std::nullopt;
}

// The listed addresses may be aliases of the configured ones, and even unreachable from here, so
// they are used only once those have failed.
void MasterClient::AddListedMasters() {
  for (const std::string& address : list_tracker_.member_addresses()) {
    if (std::ranges::find(masters_, address, &Server::address) == masters_.end()) {
      masters_.push_back({.address = address, .is_master = true});
    }
  }
}

void MasterClient::ObserveIssueTimestamp(Timestamp timestamp) {
  if (timestamp == 0) return;
  issue_timestamp_ = timestamp;
  issue_timestamp_expiry_time_ =
      context_.scheduler().GetTime() + context_.options().max_issue_timestamp_age;
}

// With an old timestamp, one lost attempt could already leave the outcome unknown.
void MasterClient::RenewIssueTimestamp(MasterCall& call) {
  call.has_issue_timestamp = context_.scheduler().GetTime() < issue_timestamp_expiry_time_;
  call.set_issue_timestamp(call.has_issue_timestamp ? issue_timestamp_ : 0);
}

void MasterClient::HandleExpiredRequest(const Attempt& attempt) {
  MasterCall& call = *attempt.call;
  if (call.unresolved_attempt_count > 0 || !call.set_issue_timestamp) {
    return FailCall(
        call, absl::UnavailableError(
                  "an earlier attempt of the operation may have taken effect, but the masters no "
                  "longer have its outcome; check the table before you repeat the operation"));
  }
  RenewIssueTimestamp(call);
  leader_index_ = attempt.master_index;
  EndAttempt(call);
  StartAttempt(attempt.call);
}

void MasterClient::FailCall(MasterCall& call, absl::Status status) {
  call.is_finished = true;
  EndAttempt(call);
  call.Fail(std::move(status));
}

void MasterClient::RetryOnNextMaster(const Attempt& attempt, absl::string_view cause) {
  size_t& index = GetNextIndex(*attempt.call);
  if (index == attempt.master_index) index = (index + 1) % masters_.size();
  RetryCall(attempt, cause);
}

void MasterClient::RetryCall(const Attempt& attempt, absl::string_view cause) {
  const CallRef call = attempt.call;
  call->last_error = AddAddress(masters_[attempt.master_index].address, cause);
  EndAttempt(*call);
  TaskScheduler& scheduler = context_.scheduler();
  scheduler.RecordFailure(call->retry);
  if (call->retry.failure_count > masters_.size()) {
    list_tracker_.RefreshList();
    AddListedMasters();
  }
  if (call->retry.failure_count % (masters_.size() + 1) != 0) {
    StartAttempt(call);
  } else {
    scheduler.ScheduleRetry(call->retry, [this, call, number = call->attempt_number] {
      if (call->attempt_number == number) StartAttempt(call);
    });
  }
}

}  // namespace nyala::client
