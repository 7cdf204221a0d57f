// Sends one request for many tablets of a leader, without a TabletCall for each. A scan of more
// tablets than its window makes its first attempts this way; see
// journal/decisions/location-cache.md.
#pragma once

#include <string>
#include <utility>

#include "client/core_context.h"
#include "client/routing/server_directory.h"

namespace nyala::client {

inline std::string DescribeBulkDelay(size_t request_count) {
  return std::to_string(request_count) + " requests to tablet leaders have not been answered";
}

// Neither retries nor hedges. The caller dispatches a call for each tablet that gets no answer.
class BulkSender {
 public:
  BulkSender(CoreContext& context, ServerDirectory& servers)
      : context_(context), servers_(servers) {}

  // `on_reply` takes each rpc::Reply<Response>. A failure gives an empty, last one.
  template <typename Response, typename Message, typename OnReply>
  void SendRequest(Server& leader, proto::Method method, rpc::Lane lane, Message& message,
                   OnReply on_reply) {
    context_.runtime().metrics.CountEvent("tserver_requests_total");
    message.mutable_header()->set_supports_splits(true);
    message.mutable_header()->set_observed_timestamp(
        std::max<Timestamp>(message.header().observed_timestamp(), context_.observed_timestamp()));
    rpc::CallOptions options =
        servers_.prober().PrepareRequest(leader, context_.options().attempt_timeout);
    options.lane = lane;
    options.excludes_transfer_time = true;
    context_.rpc_client().Call<Response>(
        options, method, message, {},
        [this, &leader, relay = leader.relay, on_reply = std::move(on_reply)](
            const absl::StatusOr<rpc::Reply<Response>>& reply) mutable {
          if (!reply.ok()) {
            if (IsConnectionFailure(reply.status())) {
              servers_.prober().RecordConnectionFailure(leader, relay);
            }
            return on_reply(rpc::Reply<Response>());
          }
          context_.ObserveTimestamp(reply->message.durable_timestamp());
          context_.ObserveServerClock(reply->message.server_timestamp());
          servers_.prober().RecordResponse(leader);
          on_reply(*reply);
        });
  }

 private:
  CoreContext& context_;
  ServerDirectory& servers_;
};

}  // namespace nyala::client
