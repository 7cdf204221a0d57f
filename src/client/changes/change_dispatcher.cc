#include "client/changes/change_dispatcher.h"

#include <algorithm>
#include <utility>

namespace nyala::client {

ChangeDispatcher::ChangeDispatcher(CoreContext& context, ServerDirectory& servers)
    : TabletDispatcher(context, servers,
                       {.request_bytes = context.options().scan_page_bytes,
                        .request_call_count = context.options().request_tablet_count,
                        .server_bytes = context.options().scan_buffer_bytes}) {}

void ChangeDispatcher::SendRequest(const RequestRef& request) {
  const ChangeParameters& parameters =
      *static_cast<const ChangeCall&>(*request->calls[0]).parameters;
  proto::ReadChangesRequest message;
  message.set_schema_version(parameters.schema_version);
  message.set_consumer_index(parameters.share.index);
  message.set_consumer_count(parameters.share.count);
  // A burst then needs no second round trip.
  message.set_max_bytes(std::max(request->byte_count, context().options().scan_page_bytes / 4));
  rpc::Lane lane = rpc::Lane::kBulk;
  for (const TabletCallRef& call : request->calls) {
    const auto& change_call = static_cast<const ChangeCall&>(*call);
    *message.add_reads() = change_call.read;
    if (change_call.is_catching_up) lane = rpc::Lane::kBackground;
  }
  Send<proto::ReadChangesResponse>(
      request, proto::METHOD_READ_CHANGES, lane, message, {},
      [this, &request = *request](const auto& result, ByteReader& reader,
                                  const SharedBuffer& attachment) {
        HandleResult(request, result, attachment.Slice(reader.ReadBytes(result.batch_size())));
      });
}

void ChangeDispatcher::HandleResult(Request& request,
                                    const proto::ReadChangesResponse::TabletResult& result,
                                    const SharedBuffer& encoded_rows) {
  std::vector<ChangePage> pages;
  for (const proto::ReadChangesResponse::TabletPage& page : result.pages()) {
    if (auto call = AcceptResult<ChangeCall>(request, page.read_index(), result)) {
      pages.push_back({std::move(call), page});
    }
  }
  if (pages.empty()) return;
  // The rows cannot be divided among their tablets, so all of the calls take them, or none.
  absl::StatusOr<ColumnBatch> rows = absl::AbortedError("a call has ended");
  if (std::ssize(pages) == result.pages_size()) {
    rows = result.batch_size() == 0
               ? ColumnBatch()
               : ColumnBatch::Decode(encoded_rows, pages[0].call->parameters->types);
  }
  if (rows.ok()) return pages[0].call->OnPagesRead(pages, *std::move(rows));
  for (ChangePage& page : pages) RetryMalformedResult(request, std::move(page.call));
}

}  // namespace nyala::client
