// Finds the leader master, retries requests to it, and hedges them if it is silent.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/core_context.h"
#include "client/routing/master_list_tracker.h"
#include "client/routing/route_prober.h"
#include "proto/common.pb.h"
#include "rpc/cluster_vote.h"

namespace nyala::client {

class MasterClient {
 public:
  explicit MasterClient(
      CoreContext& context, MasterListTracker::AddressLister list_tablet_servers = [] {
        return std::vector<std::string>();
      });

  // Sends the idempotent `request` until a master answers without a TabletError, or refuses it with
  // a status. Gives Unavailable at `deadline`. Once every master has been tried, `fallback` (if not
  // null) is sent instead. `on_done` never runs inside this call.
  template <typename Response, typename Request>
  void Call(proto::Method method, Request request, MonotonicTime deadline,
            ResultCallback<Response> on_done,
            std::unique_ptr<google::protobuf::MessageLite> fallback = nullptr) {
    Start<Response>(method, std::move(request), deadline, std::move(on_done)).fallback =
        std::move(fallback);
  }

  // Like Call(), for a request that followers answer too. Each client starts at a random master.
  template <typename Response, typename Request>
  void CallAnyMaster(proto::Method method, Request request, MonotonicTime deadline,
                     ResultCallback<Response> on_done) {
    Start<Response>(method, std::move(request), deadline, std::move(on_done)).accepts_follower =
        true;
  }

 private:
  struct MasterCall;
  using CallRef = std::shared_ptr<MasterCall>;

  struct Attempt {
    CallRef call;
    uint32_t number = 0;  // A hedge has the number of the attempt that it hedges.
    size_t master_index = 0;
    const Server* relay = nullptr;
    bool is_hedge = false;
    rpc::Lane lane = rpc::Lane::kInteractive;
  };

  struct MasterCall {
    virtual ~MasterCall() = default;
    virtual void Send(MasterClient& client, const rpc::CallOptions& options, Attempt attempt) = 0;
    virtual void Fail(absl::Status status) = 0;

    proto::Method method = proto::METHOD_UNSPECIFIED;
    std::unique_ptr<google::protobuf::MessageLite> request;
    std::unique_ptr<google::protobuf::MessageLite> fallback;
    MonotonicTime deadline;
    bool accepts_follower = false;
    bool is_held_by_leader = false;  // A partial response has arrived, and no failure since.
    bool is_finished = false;
    uint32_t attempt_number = 0;  // Rises when an attempt ends. Only its result then counts.
    size_t master_index = 0;      // Of the attempt that is no hedge.
    TaskScheduler::TimerKey check_timer;
    std::set<size_t> hedged_indexes;         // Of the masters with a hedge in flight.
    std::set<const Server*> used_relays;     // By the current attempt and its hedges.
    size_t extra_lane_count = 0;             // Likewise.
    std::set<size_t> uninitialized_indexes;  // Of masters without a cluster, since the last error.
    std::set<size_t> denying_indexes;  // Of masters whose cluster or certificate does not match.
    bool has_quarantined_catalog = false;  // One of the masters without a cluster.
    RetryState retry;
    std::string last_error = "no master was tried";

    // For DDL; see proto::CreateTableRequest.
    absl::AnyInvocable<void(Timestamp)> set_issue_timestamp;
    bool has_issue_timestamp = false;
    uint32_t unresolved_attempt_count = 0;  // Of the attempts that a leader may have executed.
  };

  template <typename Response>
  struct TypedCall : MasterCall {
    void Send(MasterClient& client, const rpc::CallOptions& options, Attempt attempt) override {
      if (has_issue_timestamp) ++unresolved_attempt_count;
      client.context_.rpc_client().Call<Response>(
          options, method, *request, {},
          [this, &client, attempt = std::move(attempt), is_resolvable = has_issue_timestamp](
              absl::StatusOr<rpc::Reply<Response>> reply) mutable {
            // A leader sends a partial response before it executes DDL.
            const bool is_refused =
                reply.ok() ? reply->message.has_error() : rpc::WasNeverSent(reply.status());
            if (std::exchange(is_resolvable, false) && is_refused) --unresolved_attempt_count;
            const bool is_current = client.AcceptReply(attempt, reply.status());
            if (!reply.ok() || is_finished) return;
            if constexpr (requires { reply->message.issue_timestamp(); }) {
              client.ObserveIssueTimestamp(reply->message.issue_timestamp());
            }
            if (reply->message.has_error()) {
              if (is_current) client.HandleRedirect(attempt, reply->message.error());
            } else if (reply->is_last) {
              client.HandleSuccess(attempt, is_current);
              client.ObserveFeatureLevel(reply->message);
              on_done(std::move(reply->message));
            } else if (is_current) {
              is_held_by_leader = true;
            }
          });
    }
    void Fail(absl::Status status) override { on_done(std::move(status)); }

    ResultCallback<Response> on_done;
  };

  template <typename Response, typename Request>
  MasterCall& Start(proto::Method method, Request request, MonotonicTime deadline,
                    ResultCallback<Response> on_done) {
    const auto call = std::make_shared<TypedCall<Response>>();
    call->method = method;
    call->request = std::make_unique<Request>(std::move(request));
    if constexpr (requires { request.has_issue_timestamp(); }) {
      call->set_issue_timestamp = [&message =
                                       static_cast<Request&>(*call->request)](Timestamp timestamp) {
        message.set_issue_timestamp(timestamp);
      };
      RenewIssueTimestamp(*call);
    }
    call->deadline = deadline;
    call->on_done = std::move(on_done);
    context_.scheduler().Post([this, call] { StartAttempt(call); });
    return *call;
  }

  template <typename Response>
  void ObserveFeatureLevel(const Response& response) {
    if constexpr (requires { response.has_feature_level(); }) {
      if (!response.has_feature_level()) context_.ObserveFeatureLevel(kInitialFeatureLevel);
    }
    if constexpr (requires { response.feature_level(); }) {
      context_.ObserveFeatureLevel(response.feature_level());
    }
  }

  size_t& GetNextIndex(const MasterCall& call) {
    return call.accepts_follower ? any_master_index_ : leader_index_;
  }

  void StartAttempt(const CallRef& call);
  void SendAttempt(const Attempt& attempt);
  void EndAttempt(MasterCall& call);
  void ScheduleCheck(const Attempt& attempt, MonotonicTime start_time);
  void CheckOverdueAttempt(const Attempt& attempt, MonotonicTime start_time);
  void HedgeAttempt(const Attempt& attempt);
  void HedgeOnOtherRoutes(const Attempt& attempt);
  void ProbeMaster(size_t master_index);
  void DiscoverCluster(const Attempt& attempt, const rpc::CallOptions& options);
  void HandleUninitializedMaster(const Attempt& attempt);
  void AddListedMasters();
  void ObserveIssueTimestamp(Timestamp timestamp);
  void RenewIssueTimestamp(MasterCall& call);
  void HandleExpiredRequest(const Attempt& attempt);
  // Returns whether `status` is OK and `attempt` has not ended. Handles any other reply.
  bool AcceptReply(const Attempt& attempt, const absl::Status& status);
  void HandleSuccess(const Attempt& attempt, bool is_current);
  void HandleRedirect(const Attempt& attempt, const proto::TabletError& error);
  std::optional<size_t> FindHintedLeader(const proto::LocationHint& hint);
  void FailCall(MasterCall& call, absl::Status status);
  void RetryOnNextMaster(const Attempt& attempt, absl::string_view cause);
  void RetryCall(const Attempt& attempt, absl::string_view cause);

  CoreContext& context_;
  Metric& request_count_;
  RouteProber prober_;
  std::deque<Server> masters_;  // The configured ones, then those from hints and lists.
  rpc::ClusterVote cluster_vote_;
  MasterListTracker list_tracker_;
  Timestamp issue_timestamp_ = 0;
  MonotonicTime issue_timestamp_expiry_time_ = MonotonicTime::min();
  size_t leader_index_ = 0;
  size_t any_master_index_;
};

}  // namespace nyala::client
