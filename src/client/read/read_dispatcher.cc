#include "client/read/read_dispatcher.h"

namespace nyala::client {

ReadDispatcher::ReadDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().max_request_bytes,
                        .request_call_count = context.options().request_tablet_count,
                        .server_bytes = context.options().max_server_bytes}) {}

void ReadDispatcher::SendRequest(const RequestRef& request) {
  proto::GetRequest message;
  message.set_accepts_partial_results(true);
  for (const TabletCallRef& tablet_call : request->calls) {
    const auto& call = static_cast<const ReadCall&>(*tablet_call);
    proto::GetRequest::TabletRead& read = *message.add_reads();
    read.set_tablet_id(call.tablet->id.value());
    read.set_schema_version(call.schema_version);
    for (const std::string_view key : call.encoded_keys)
      read.add_encoded_keys(key.data(), key.size());
  }
  context().runtime().executor.ExpectReply();
  Send<proto::GetResponse>(
      request, proto::METHOD_GET, rpc::Lane::kInteractive, message, {},
      [this, &request = *request](const auto& result, ByteReader& reader, const SharedBuffer&) {
        HandleResult(request, result, reader);
      });
}

void ReadDispatcher::HandleResult(Request& request, const proto::GetResponse::TabletResult& result,
                                  ByteReader& reader) {
  absl::InlinedVector<std::optional<std::string_view>, 1> values;
  for (const int32_t row_size : result.row_sizes()) {
    values.push_back(row_size < 0 ? std::nullopt : std::optional(reader.ReadBytes(row_size)));
  }
  std::shared_ptr<ReadCall> call = AcceptResult<ReadCall>(request, result.read_index(), result);
  if (!call) return;
  if (reader.ok() && !values.empty() && values.size() <= call->encoded_keys.size()) {
    call->OnRowsRead(values);
  } else {
    RetryMalformedResult(request, std::move(call));
  }
}

}  // namespace nyala::client
