#include "client/read/scan_dispatcher.h"

#include <limits>

namespace nyala::client {

// Each scan bounds its own bytes in flight.
ScanDispatcher::ScanDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().scan_page_bytes,
                        .request_call_count = context.options().scan_request_tablet_count,
                        .server_bytes = std::numeric_limits<uint64_t>::max()}) {}

void ScanDispatcher::SendRequest(const RequestRef& request) {
  const ScanParameters& parameters = *static_cast<const PageCall&>(*request->calls[0]).parameters;
  proto::ScanRequest message;
  message.set_timestamp(parameters.timestamp);
  message.set_planning_timestamp(parameters.planning_timestamp);
  message.set_is_timestamp_from_user(parameters.is_timestamp_from_user);
  message.set_schema_version(parameters.schema_version);
  message.set_scan_spec(parameters.encoded_spec);
  message.set_ordered(parameters.is_ordered);
  message.set_max_bytes(request->byte_count);
  for (const TabletCallRef& call : request->calls) {
    proto::ScanRequest::TabletScan& scan = *message.add_scans();
    scan.set_tablet_id(call->tablet->id.value());
    const auto& page_call = static_cast<const PageCall&>(*call);
    scan.set_start_key(page_call.start_key);
    if (call->IsFollowerAttempt(request->destination.server)) {
      scan.mutable_fence_entry()->set_index(page_call.fence.entry_index);
      scan.mutable_fence_entry()->set_timestamp(page_call.fence.entry_timestamp);
    }
  }
  Send<proto::ScanResponse>(request, proto::METHOD_SCAN, rpc::Lane::kBulk, message, {},
                            [this, &request = *request](const auto& result, ByteReader& reader,
                                                        const SharedBuffer& attachment) {
                              HandleResult(request, result,
                                           attachment.Slice(reader.ReadBytes(result.batch_size())));
                            });
}

void ScanDispatcher::HandleResult(Request& request, const proto::ScanResponse::TabletResult& result,
                                  const SharedBuffer& encoded_rows) {
  std::shared_ptr<PageCall> call = AcceptResult<PageCall>(request, result.scan_index(), result);
  if (!call) return;
  absl::StatusOr<ColumnBatch> rows = ColumnBatch();
  if (result.batch_size() != 0) rows = ColumnBatch::Decode(encoded_rows, call->parameters->types);
  if (!rows.ok() || (result.has_more() && result.resume_key() < call->start_key)) {
    return RetryMalformedResult(request, std::move(call));
  }
  call->OnPageRead(*std::move(rows),
                   result.has_more() ? std::optional(result.resume_key()) : std::nullopt);
}

}  // namespace nyala::client
