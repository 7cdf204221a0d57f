// Finds the leader master, and retries requests to it.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/core_context.h"
#include "proto/common.pb.h"

namespace nyala::client {

class MasterClient {
 public:
  explicit MasterClient(CoreContext& context);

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

  struct MasterCall {
    virtual ~MasterCall() = default;
    virtual void Send(MasterClient& client, const rpc::CallOptions& options, CallRef self) = 0;
    virtual void Fail(absl::Status status) = 0;

    proto::Method method = proto::METHOD_UNSPECIFIED;
    std::unique_ptr<google::protobuf::MessageLite> request;
    std::unique_ptr<google::protobuf::MessageLite> fallback;
    MonotonicTime deadline;
    bool accepts_follower = false;
    bool is_held_by_leader = false;  // A partial response has arrived, and no failure since.
    size_t master_index = 0;
    std::set<size_t> uninitialized_indexes;  // Of masters without a cluster, since the last error.
    MonotonicTime attempt_start_time;
    size_t silent_master_index = 0;  // Not tried again before `silent_master_retry_time`.
    MonotonicTime silent_master_retry_time = MonotonicTime::min();
    RetryState retry;
    std::string last_error = "no master was tried";
  };

  template <typename Response>
  struct TypedCall : MasterCall {
    void Send(MasterClient& client, const rpc::CallOptions& options, CallRef self) override {
      client.context_.rpc_client().Call<Response>(
          options, method, *request, {},
          [this, &client, self = std::move(self)](absl::StatusOr<rpc::Reply<Response>> reply) {
            if (!reply.ok()) {
              client.HandleStatus(self, reply.status());
            } else if (reply->message.has_error()) {
              client.HandleRedirect(self, reply->message.error());
            } else if (reply->is_last) {
              on_done(std::move(reply->message));
            } else {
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
    call->deadline = deadline;
    call->on_done = std::move(on_done);
    context_.scheduler().Post([this, call] { StartAttempt(call); });
    return *call;
  }

  size_t& GetNextIndex(const MasterCall& call) {
    return call.accepts_follower ? any_master_index_ : leader_index_;
  }

  void StartAttempt(const CallRef& call);
  void DiscoverCluster(const CallRef& call, const rpc::CallOptions& options);
  void HandleUninitializedMaster(const CallRef& call);
  void HandleStatus(const CallRef& call, const absl::Status& status);
  void HandleRedirect(const CallRef& call, const proto::TabletError& error);
  void RetryOnNextMaster(const CallRef& call, absl::string_view cause);
  void RetryCall(const CallRef& call, absl::string_view cause);

  CoreContext& context_;
  Metric& request_count_;
  std::vector<std::string> addresses_;  // The configured masters, then those from hints.
  size_t leader_index_ = 0;
  size_t any_master_index_;
};

}  // namespace nyala::client
