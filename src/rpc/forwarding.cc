#include "rpc/forwarding.h"

#include "absl/strings/str_format.h"
#include "proto/master.pb.h"
#include "proto/replication.pb.h"

namespace nyala::rpc {
namespace {

// How long a request waits for the connection of its lane while the interactive lane has one.
constexpr Duration kLaneConnectTimeout = 30ms;

void SendRequest(RpcClient& client, const CallOptions& options, proto::Method method,
                 const proto::EncodedMessage& message, ServerCallPtr call) {
  const SharedBuffer attachment = call->attachment();
  client.Call<proto::EncodedMessage>(
      options, method, message, {attachment},
      [call = std::move(call)](absl::StatusOr<Reply<proto::EncodedMessage>> reply) {
        if (!reply.ok()) {
          // A failed handshake between the two servers is no refusal of the client's certificate.
          call->RespondWithError(WasNeverSent(reply.status())
                                     ? absl::UnavailableError(reply.status().message())
                                     : reply.status());
        } else if (reply->is_last) {
          call->Respond(reply->message, {std::move(reply->attachment)});
        } else {
          call->RespondPartially(reply->message, {std::move(reply->attachment)});
        }
      });
}

}  // namespace

void ForwardRequest(RpcClient& client, std::string_view known_address, const RequestHeader& header,
                    std::string_view request, ServerCallPtr call) {
  const std::string address(header.target_address.empty() ? known_address : header.target_address);
  if (address.empty()) {
    return call->RespondWithError(absl::UnavailableError(
        absl::StrFormat("the relay knows no address of server %016x", header.server_id.value())));
  }
  proto::EncodedMessage message;
  if (!RpcServer::ParseRequest(request, message, *call)) return;
  const auto method = static_cast<proto::Method>(header.method);
  Lane lane = call->attachment().size() >= kMinBulkRequestBytes ? Lane::kBulk : Lane::kInteractive;
  if (method == proto::METHOD_SCAN || method == proto::METHOD_READ_CHANGES)
    lane = Lane::kBackground;
  CallOptions options{.address = address,
                      .cluster_id = header.cluster_id,
                      .server_id = header.server_id,
                      .timeout = header.timeout,
                      .lane = lane,
                      .route = Route::kFromRelay,
                      .original_caller_id = header.caller_id,
                      .user_name = call->user_name().value_or("")};
  if (client.IsConnected(address, lane) || !client.IsConnected(address, Lane::kInteractive)) {
    return SendRequest(client, options, method, message, std::move(call));
  }

  // The caller has selected this relay by a probe in the interactive lane, which also succeeds if
  // the server accepts no new connection. See journal/bugs/relay-needs-a-new-connection.md.
  using Response = proto::GetServerStatusResponse;
  client.Call<Response>(
      {.address = address,
       .cluster_id = header.cluster_id,
       .server_id = header.server_id,
       .timeout = kLaneConnectTimeout,
       .lane = lane},
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [&client, options = std::move(options), method, message = std::move(message),
       call = std::move(call)](const absl::StatusOr<Reply<Response>>&) mutable {
        if (!client.IsConnected(options.address, options.lane)) options.lane = Lane::kInteractive;
        SendRequest(client, options, method, message, std::move(call));
      });
}

}  // namespace nyala::rpc
