#include "rpc/forwarding.h"

#include "absl/strings/str_format.h"
#include "proto/master.pb.h"

namespace nyala::rpc {

void ForwardRequest(RpcClient& client, std::string_view known_address, const RequestHeader& header,
                    std::string_view request, ServerCallPtr call) {
  const std::string address(header.target_address.empty() ? known_address : header.target_address);
  if (address.empty()) {
    return call->RespondWithError(absl::UnavailableError(
        absl::StrFormat("the relay knows no address of server %016x", header.server_id.value())));
  }
  proto::EncodedMessage message;
  if (!RpcServer::ParseRequest(request, message, *call)) return;
  const SharedBuffer attachment = call->attachment();
  Lane lane = attachment.size() >= kMinBulkRequestBytes ? Lane::kBulk : Lane::kInteractive;
  if (header.method == proto::METHOD_SCAN) lane = Lane::kBackground;
  client.Call<proto::EncodedMessage>(
      {.address = address,
       .cluster_id = header.cluster_id,
       .server_id = header.server_id,
       .timeout = header.timeout,
       .lane = lane,
       .route = Route::kFromRelay,
       .original_caller_id = header.caller_id},
      static_cast<proto::Method>(header.method), message, {attachment},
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

}  // namespace nyala::rpc
