#include "client/routing/timestamp_dispatcher.h"

namespace nyala::client {

TimestampDispatcher::TimestampDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().max_request_bytes,
                        .request_call_count = context.options().request_tablet_count,
                        .server_bytes = context.options().max_server_bytes}) {}

void TimestampDispatcher::SendRequest(const RequestRef& request) {
  proto::GetTimestampRequest message;
  Timestamp min_fence = 0;
  for (const TabletCallRef& call : request->calls) {
    message.add_tablet_ids(call->tablet->id.value());
    const auto& timestamp_call = static_cast<const TimestampCall&>(*call);
    if (timestamp_call.is_for_followers) message.set_is_for_followers(true);
    if (timestamp_call.reports_uptime) message.set_reports_uptime(true);
    min_fence = std::max(min_fence, timestamp_call.min_fence);
  }
  message.mutable_header()->set_observed_timestamp(min_fence);
  Send<proto::GetTimestampResponse>(
      request, proto::METHOD_GET_TIMESTAMP, rpc::Lane::kInteractive, message, {},
      [this, &request = *request](const auto& result, ByteReader&, const SharedBuffer&) {
        if (auto call = AcceptResult<TimestampCall>(request, result.tablet_index(), result)) {
          call->OnConfirmed(result);
        }
      });
}

}  // namespace nyala::client
